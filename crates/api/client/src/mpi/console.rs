//! Acts as the terminal of an MPI job's ranks, through every restart.

use std::{collections::BTreeMap, sync::Mutex};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use gridspan_model::{
    Peer,
    mpi::{Incarnation, Printer},
};
use gridspan_protocol::{
    client_api::ApiRequest,
    gang::{Checkpoints, Console, GangId, InputBlock, Printed, Receipt, RecordKind},
    request::JobStatus,
};
use tokio::{
    io::AsyncRead,
    sync::{Notify, mpsc, watch},
};

use super::{
    input::Input,
    printed::{Positions, echo},
    rollback::Rollback,
};
use crate::{Client, Error, Submitted, gateways::Connection};

/// Once an incarnation is over, a gateway that fails this often is taken to be gone, and the
/// replicas are asked for the rest.
const LAST_ATTEMPTS: u32 = 2;

/// The state of one command that acts as an MPI job's terminal.
struct Terminal<'a, R> {
    client: &'a Client,
    id: &'a str,
    input: Input<R>,
    /// Another command submitted the job.
    is_attached: bool,
    /// Rank 0 was given other input than this.
    input_differs: Notify,
    /// Every incarnation before this one is over.
    live: watch::Sender<u32>,
    seen: Positions,
    /// The latest mark in each stream.
    marks: Mutex<BTreeMap<Printer, Checkpoints>>,
    rollback: Option<Mutex<Rollback>>,
    /// Why some output could not be written. No more is tried.
    write_error: std::sync::OnceLock<Error>,
}

impl Client {
    /// As [`watch`](Self::watch), while giving rank 0 `input`, and printing what the ranks print.
    /// It succeeds only if it has printed all that is saved of that, and if rank 0 was given no
    /// other input, as it may have been by an earlier command with the same id. Beside the job's
    /// status it returns an error if standard output holds rows that a restart has undone.
    pub async fn attach_console(
        &self,
        submitted: &Submitted,
        input: impl AsyncRead + Unpin,
        is_terminal: bool,
        observe: impl FnMut(Result<&JobStatus, &Error>),
    ) -> Result<(JobStatus, Result<(), Error>), Error> {
        let (id, is_attached) = (&*submitted.status.spec.name, submitted.attached);
        let input = Input::new(input, is_terminal && is_attached).map_err(Error::in_scratch)?;
        let terminal = &Terminal {
            client: self,
            id,
            input,
            is_attached,
            input_differs: Notify::new(),
            live: watch::Sender::new(0),
            seen: Positions::default(),
            marks: Mutex::default(),
            rollback: Rollback::of_standard_output().map(Mutex::new),
            write_error: <_>::default(),
        };
        tokio::select! {
            ended = self.serve_console(terminal, observe) => Ok((ended?, terminal.roll_back())),
            () = terminal.input_differs.notified() => Err(Error::Invalid(format!(
                "job {id} was given other standard input by another command: use another id. \
                 `gridspan logs {id}` shows what it has printed"
            ))),
        }
    }

    pub(super) async fn open_console(
        &self,
        gang: GangId,
        gateway: Peer,
        what: Console,
    ) -> Result<Connection, Error> {
        self.gateways.open(&ApiRequest::Console { gateway, gang, what }).await
    }

    async fn serve_console(
        &self,
        terminal: &Terminal<'_, impl AsyncRead + Unpin>,
        mut observe: impl FnMut(Result<&JobStatus, &Error>),
    ) -> Result<JobStatus, Error> {
        let id = terminal.id;
        let (found, mut sites) = mpsc::unbounded_channel();
        let watch = async move {
            let mut known = 0;
            let mut notice = |status: &JobStatus| terminal.notice(status, &mut known, &found);
            let ended = self
                .watch_and_serve(id, |update| observe(update.inspect(|status| notice(status))))
                .await;
            ended.iter().for_each(notice);
            terminal.live.send_replace(u32::MAX);
            ended
        };
        let serve = async {
            let mut served = FuturesUnordered::new();
            loop {
                tokio::select! {
                    Some((gang, gateway, has_input)) = sites.recv() => {
                        served.push(terminal.serve(gang, gateway, has_input));
                    }
                    Some(()) = served.next() => {}
                    else => break,
                }
            }
        };
        let status = tokio::join!(watch, serve).0?;
        let show = async |printer, printed: &Printed| terminal.show(printer, printed).await;
        while let Err(error) = self.print_unseen(id, &terminal.seen, &show).await {
            // A job that has failed says so even if its output is out of reach.
            if Self::result_of(&status).is_err() {
                break;
            } else if !error.is_transient() {
                return Err(error);
            }
            self.back_off(&error).await;
        }
        terminal.write_error.get().cloned().map_or(Ok(status), Err)
    }
}

impl<R: AsyncRead + Unpin> Terminal<'_, R> {
    fn notice(
        &self,
        status: &JobStatus,
        known: &mut u32,
        found: &mpsc::UnboundedSender<(GangId, Peer, bool)>,
    ) {
        if let Some((rollback, progress)) =
            self.rollback.as_ref().zip(status.job_record.progress.mpi.as_ref())
        {
            rollback.lock().unwrap().follow(progress);
        }
        let incarnations = status.job_record.progress.mpi.iter().flat_map(|mpi| &mpi.incarnations);
        for (number, period) in (0..).zip(incarnations) {
            if period.halted.is_some() {
                self.live.send_modify(|live| *live = (*live).max(number + 1));
            }
            let gang = GangId { job: status.job, incarnation: Incarnation(number) };
            for (index, part) in period.parts.iter().enumerate().filter(|_| number >= *known) {
                let _ = found.send((gang, part.gateway, index == 0));
            }
            *known = (*known).max(number + 1);
        }
    }

    async fn serve(&self, gang: GangId, gateway: Peer, has_input: bool) {
        let mut live = self.live.subscribe();
        let send_input = async {
            while has_input && let Err(error) = self.send_input(gang, gateway).await {
                self.client.back_off(&error).await;
            }
        };
        let send_input = async {
            tokio::select! {
                () = send_input => {}
                _ = live.wait_for(|&live| live > gang.incarnation.0) => {}
            }
        };
        tokio::select! {
            () = self.print_all(gang, gateway) => {}
            () = send_input.then(|()| std::future::pending()) => {}
        }
    }

    async fn print_all(&self, gang: GangId, gateway: Peer) {
        let mut last_attempts = 0..LAST_ATTEMPTS;
        while let Err(error) = self.print(gang, gateway).await {
            if *self.live.borrow() > gang.incarnation.0 && last_attempts.next().is_none() {
                break;
            }
            self.client.back_off(&error).await;
        }
    }

    async fn print(&self, gang: GangId, gateway: Peer) -> Result<(), Error> {
        let printer = (gang.incarnation, gateway.site);
        let mut connection = self
            .client
            .open_console(gang, gateway, Console::Output(self.seen.get(printer)))
            .await?;
        while let Some(printed) = connection.answer::<Option<Printed>>().await? {
            self.show(printer, &printed).await?;
            self.seen.set(printer, printed.next);
        }
        Ok(())
    }

    /// Never returns if the record shows that rank 0 was given other input.
    async fn compare_input(&self, printed: &Printed) -> Result<(), Error> {
        if printed.kind == RecordKind::Input {
            let damaged = || Error::Unknown("the ranks' output arrived damaged".into());
            if !self.input.matches(Receipt::decode(&printed.bytes).ok_or_else(damaged)?).await {
                self.input_differs.notify_one();
                return std::future::pending().await;
            }
        }
        Ok(())
    }

    /// A failed write to the terminal does not stop the job; it is reported at the end.
    async fn show(&self, printer: Printer, printed: &Printed) -> Result<(), Error> {
        self.compare_input(printed).await?;
        let mut marks = self.marks.lock().unwrap();
        let mark = marks.entry(printer).or_default();
        let written = match (printed.kind, &self.rollback) {
            (RecordKind::Mark, _) => {
                *mark = Checkpoints::decode(&printed.bytes);
                Ok(())
            }
            _ if self.write_error.get().is_some() => Ok(()),
            (RecordKind::Output, Some(rollback)) => {
                let write = |rows: &[u8]| {
                    echo(&Printed { bytes: Bytes::copy_from_slice(rows), ..*printed })
                };
                rollback.lock().unwrap().write((printer.0.0, *mark), &printed.bytes, write)
            }
            _ => echo(printed),
        };
        if let Err(error) = written {
            let _ = self.write_error.set(error);
        }
        Ok(())
    }

    fn roll_back(&self) -> Result<(), Error> {
        let Some(rollback) = &self.rollback else { return Ok(()) };
        let flawed = |why| {
            Error::incomplete(format!("standard output is not what one run would print: {why}"))
        };
        rollback.lock().unwrap().finish().map_err(flawed)
    }

    async fn send_input(&self, gang: GangId, gateway: Peer) -> Result<(), Error> {
        let is_attached = self.is_attached;
        if is_attached && gang.incarnation.0 > 0 {
            // The checkpoint from which the ranks go on was made from what they were given before.
            let compare = async |_, printed: &Printed| self.compare_input(printed).await;
            self.client.print_unseen(self.id, &Positions::default(), &compare).await?;
        }
        let (mut connection, mut offset) =
            (self.client.open_console(gang, gateway, Console::Input { is_attached }).await?, 0);
        loop {
            let Some(bytes) = self.input.read_at(offset).await else {
                return self.client.cancel(self.id).await.map(drop);
            };
            let length = bytes.len() as u64;
            connection.send(&InputBlock { offset, bytes }).await?;
            if !connection.answer::<bool>().await? || length == 0 {
                return Ok(());
            }
            offset += length;
        }
    }
}
