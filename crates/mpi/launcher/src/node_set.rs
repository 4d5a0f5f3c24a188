//! One chunk as an MPI program on several nodes of a site: a node set.
//!
//! A node runs each of its ranks as it would a kernel. Rank 0's node leads: it has a stream to each other
//! rank, over which it joins their fences and collects their outputs. Their MPI carries the ranks'
//! own messages. A node whose rank fails tells the site's leader, which stops the others.

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    fs::File,
    io::{self, Seek, SeekFrom},
    net::{Ipv4Addr, SocketAddrV4},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use futures::{TryFutureExt, future::try_join_all};
use gridspan_executor::{
    Error, Prepared, Runner, Task,
    sandbox::{Command, Firewall},
};
use gridspan_model::mpi::{Abi, Rank};
use gridspan_transport::wire;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::mpsc::UnboundedReceiver,
};

use crate::{Interconnect, Launcher, Linkage, NodeLayout, Request, locate};

/// A stream between rank 0's node and another of the node set.
pub trait Link: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Link for T {}

/// One node's part in running a chunk on a node set.
#[derive(Clone, Copy)]
pub struct Member<'a> {
    pub runner: &'a Runner,
    pub task: &'a Task,
    /// Tells this attempt from every other in the site.
    pub attempt: u64,
    pub size: u32,
    /// Where the rest of the node set reaches this node.
    pub address: Ipv4Addr,
    pub ports: gridspan_model::ports::Ports,
    pub interconnect: &'a Interconnect,
}

/// Why a node set has no output.
#[derive(Debug)]
pub enum Fault {
    Failed(Error),
    /// One of its other nodes is gone, which is no fault of the chunk's or of this node's.
    Lost,
}

/// A message from a node to rank 0's node. A fence is answered with every node's data
/// and addresses.
#[derive(Serialize, Deserialize)]
enum Report {
    /// The MPI's own data, and where the node's rank has begun to listen.
    Fence(Bytes, Vec<SocketAddrV4>),
    /// The rank's output follows.
    Finished { stderr: String, output_bytes: u64 },
}

impl Member<'_> {
    /// Runs rank 0, and appends the other ranks' outputs to its own. Returns their standard errors.
    pub async fn lead(
        self,
        input: &File,
        output: &File,
        mut links: Vec<Box<dyn Link>>,
    ) -> Result<String, Fault> {
        let (mut ours, theirs) = tokio::io::duplex(1 << 16);
        links.insert(0, Box::new(theirs));
        let own_part = async {
            let stderr = self.run(0, input, output, &mut ours).await.map_err(Fault::Failed)?;
            report(&mut ours, stderr, None).await.map_err(|_| Fault::Lost)
        };
        Ok(tokio::try_join!(own_part, coordinate(&mut links, output))?.1)
    }

    /// Runs every rank on this machine, each as if on a node of its own, since their sandboxes
    /// share no memory. The ranks after rank 0 write to `other_outputs`, which are then appended.
    pub async fn run_alone(
        self,
        input: &File,
        output: &File,
        other_outputs: impl Iterator<Item = &File>,
    ) -> Result<String, Error> {
        let (nothing, mut links, mut others) = (&File::open("/dev/null")?, Vec::new(), Vec::new());
        for (rank, output) in (1..self.size).zip(other_outputs) {
            let ((mut ours, theirs), output) = (tokio::io::duplex(1 << 16), output.try_clone()?);
            links.push(Box::new(theirs) as Box<dyn Link>);
            others.push(async move {
                let ran = self.run(rank, nothing, &output, &mut ours).await;
                let stderr = ran.map_err(Fault::Failed)?;
                report(&mut ours, stderr, Some(output)).await.map_err(|_| Fault::Lost)
            });
        }
        match tokio::try_join!(self.lead(input, output, links), try_join_all(others)) {
            Ok((stderr, _)) => Ok(stderr),
            Err(Fault::Failed(error)) => Err(error),
            Err(Fault::Lost) => Err(io::Error::other("a rank's output is lost").into()),
        }
    }

    /// Runs one rank. Unless it is rank 0, its success must then be [`report`]ed.
    pub async fn run(
        self,
        rank: Rank,
        input: &File,
        output: &File,
        link: &mut impl Link,
    ) -> Result<String, Error> {
        let mut kernel = self.runner.prepare(self.task).await?;
        let layout = NodeLayout {
            name: format!("gridspan-chunk-{:x}", self.attempt),
            world_size: self.size,
            ranks: vec![rank],
            programs: Default::default(),
            address: self.address,
            ports: self.ports,
            interconnect: self.interconnect.clone(),
            may_trace: false,
            spans_sites: false,
            scratch: kernel.sandbox.home(),
        };
        // Most programs do without the library, such as one that is statically linked to its MPI.
        let (linkage, warning) = match self.linkage(&kernel).await {
            Ok(linkage) => (linkage, String::new()),
            Err(error) => {
                let why = format!("a rank runs without Gridspan's MPI library: {error:#}");
                tracing::warn!("{why}");
                (None, format!("gridspan: warning: {why}\n"))
            }
        };
        let (linkage, warning) = ([(0, linkage)].into(), &warning);
        let (mut launcher, mut requests) =
            Launcher::new(layout, linkage).await.map_err(start_error)?;
        let firewall = kernel.sandbox.firewall().clone();
        kernel.command.env("GRIDSPAN_RANK", rank.to_string());
        kernel.command.env("GRIDSPAN_RANKS", self.size.to_string());
        let pmi =
            launcher.admit(rank, &kernel.sandbox, &mut kernel.command).map_err(start_error)?;
        let run =
            self.runner.run_prepared(kernel, input, output, pmi).map_err(|error| match error {
                Error::Kernel(fault) => {
                    Error::Kernel(format!("at rank {rank}, {fault}\n{warning}").trim_end().into())
                }
                other => other,
            });
        let mut inside = BTreeSet::new();
        let stderr = tokio::select! {
            // A rank's last request comes before its exit.
            biased;
            fault = serve(&mut requests, &mut inside, link, self.address, &firewall) => return Err(Error::Kernel(fault)),
            outcome = run => outcome?,
        };
        match inside.first() {
            Some(rank) => {
                Err(Error::Kernel(format!("rank {rank} exited without calling MPI_Finalize")))
            }
            None => Ok(stderr + warning),
        }
    }

    /// Gridspan's library keeps MPICH from hanging in `MPI_Finalize`. It is built for the host, so an
    /// image runs without it. So does a folder that may bring its own MPI, unless the program is seen to load MPICH.
    async fn linkage(self, kernel: &Prepared) -> anyhow::Result<Option<Linkage>> {
        if self.runner.has_own_system() {
            return Ok(None);
        }
        let found = self.find_linkage(kernel).await;
        match self.runner.may_bring_mpi() {
            true => Ok(found.ok().flatten().filter(|it| it.is_linked && it.abi == Abi::Mpich)),
            false => found,
        }
    }

    async fn find_linkage(
        self,
        Prepared { command, sandbox, .. }: &Prepared,
    ) -> anyhow::Result<Option<Linkage>> {
        let search_path =
            command.environment.get(OsStr::new("PATH")).map(|it| it.to_string_lossy());
        let (name, directory) = (command.program.to_string_lossy(), Path::new(&command.directory));
        let program = locate(&name, &search_path.unwrap_or_default(), directory)?;
        let own = gridspan_rank::libraries::library_of_environment(&program, None);
        // The loader does not search the `PATH`.
        let command = Command { program: program.clone().into(), ..command.clone() };
        let readable = |path: PathBuf| std::future::ready(sandbox.view().resolve(&path).ok());
        Linkage::of(&program, own, None, sandbox, &command, readable).await
    }
}

fn start_error(error: anyhow::Error) -> Error {
    Error::System(io::Error::other(format!("cannot start an MPI rank: {error:#}")))
}

/// Answers the ranks' MPI, and keeps the set of those `inside` it. Returns only if a rank aborts.
async fn serve(
    requests: &mut UnboundedReceiver<Request>,
    inside: &mut BTreeSet<Rank>,
    link: &mut impl Link,
    host: Ipv4Addr,
    firewall: &Firewall,
) -> String {
    let allow = |all: Vec<SocketAddrV4>| all.into_iter().for_each(|it| firewall.allow(it));
    while let Some(request) = requests.recv().await {
        match request {
            Request::Joined(rank) => _ = inside.insert(rank),
            Request::Finalized(rank) => _ = inside.remove(&rank),
            Request::Abort { rank, code } => {
                return format!("rank {rank} called MPI_Abort with code {code}");
            }
            Request::Fence { data, answer } => {
                let ports = firewall.publish_ports(host).into_iter();
                let listeners = ports.map(|port| SocketAddrV4::new(host, port)).collect();
                let sent = wire::write(link, &Report::Fence(data, listeners)).await;
                match async { sent }.and_then(|()| wire::read(link)).await {
                    Ok((all_data, listeners)) => {
                        allow(listeners);
                        _ = answer.send(all_data);
                    }
                    // The attempt is over, and the site's leader is about to say so.
                    Err(_) => std::future::pending().await,
                }
            }
        }
    }
    std::future::pending().await
}

/// Tells rank 0's node that a rank has succeeded, and sends it the rank's `output`.
pub async fn report(link: &mut impl Link, stderr: String, output: Option<File>) -> io::Result<()> {
    let output_bytes = output.as_ref().map(File::metadata).transpose()?.map_or(0, |it| it.len());
    wire::write(link, &Report::Finished { stderr, output_bytes }).await?;
    if let Some(mut output) = output {
        output.rewind()?;
        let mut output =
            tokio::io::BufReader::with_capacity(1 << 20, tokio::fs::File::from_std(output));
        tokio::io::copy_buf(&mut output, link).await?;
    }
    link.flush().await
}

async fn coordinate(links: &mut [Box<dyn Link>], output: &File) -> Result<String, Fault> {
    loop {
        let (mut fence, mut finished) = (Vec::new(), Vec::new());
        let mut listeners = Vec::new();
        let reports = try_join_all(links.iter_mut().map(wire::read)).await;
        for (rank, report) in reports.map_err(|_| Fault::Lost)?.into_iter().enumerate() {
            match report {
                Report::Fence(data, addresses) => {
                    fence.extend(data);
                    listeners.extend(addresses);
                }
                Report::Finished { stderr, output_bytes } => {
                    finished.push((rank, stderr, output_bytes))
                }
            }
        }
        match finished.first() {
            None => {
                let all_data = (Bytes::from(fence), listeners);
                let answers = links.iter_mut().map(|link| wire::write(link, &all_data));
                try_join_all(answers).await.map_err(|_| Fault::Lost)?;
            }
            Some((rank, ..)) if finished.len() < links.len() => {
                let fault =
                    format!("rank {rank} exited without calling MPI_Init, which others called");
                return Err(Fault::Failed(Error::Kernel(fault)));
            }
            Some(_) => {
                for (link, &(_, _, bytes)) in links.iter_mut().zip(&finished) {
                    append(link, bytes, output).await?;
                }
                return Ok(finished.into_iter().map(|(_, stderr, _)| stderr).collect());
            }
        }
    }
}

async fn append(link: &mut impl Link, mut bytes: u64, mut output: &File) -> Result<(), Fault> {
    let own_fault = |error: io::Error| Fault::Failed(error.into());
    let mut buffer = vec![0; bytes.min(1 << 18) as usize];
    output.seek(SeekFrom::End(0)).map_err(own_fault)?;
    while bytes > 0 {
        let step = &mut buffer[..bytes.min(1 << 18) as usize];
        link.read_exact(step).await.map_err(|_| Fault::Lost)?;
        io::Write::write_all(&mut output, step).map_err(own_fault)?;
        bytes -= step.len() as u64;
    }
    Ok(())
}

#[cfg(test)]
gridspan_schema::keep!(node_set, Sent: Report);
