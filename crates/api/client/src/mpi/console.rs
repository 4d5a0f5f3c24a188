//! Acts as the terminal of an MPI job's ranks, through every restart.

use std::{
    collections::BTreeMap,
    sync::{Mutex, OnceLock},
};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use gridspan_model::{
    Peer,
    job::Work,
    mpi::{Incarnation, Printer, Trigger},
};
use gridspan_protocol::{
    client_api::ApiRequest,
    gang::{Console, GangId, InputBlock, Printed, Receipt, RecordKind},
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
    /// The latest incarnation.
    latest: watch::Sender<u32>,
    streams: Mutex<BTreeMap<Printer, StreamState>>,
    rollback: Option<Mutex<Rollback>>,
    /// Why standard output could not be written. No more of it is tried.
    output_failure: OnceLock<Error>,
    /// The same for standard error.
    error_failure: OnceLock<Error>,
}

/// What has been read of one site's stream, and bears on its next record.
#[derive(Default)]
struct StreamState {
    /// How many checkpoints had been taken.
    mark: u64,
    /// Held back until its last line ends, so that no other site's rows cut into that.
    unfinished: Option<(RecordKind, Vec<u8>)>,
}

impl Client {
    /// As [`watch`](Self::watch), while giving rank 0 `input`, and printing what the ranks print.
    /// It fails if rank 0 was given other input, as it may have been by an earlier command with the
    /// same id. Beside the job's status it returns an error unless it has printed all that is saved,
    /// or if standard output holds rows that a restart has undone.
    pub async fn attach_console(
        &self,
        submitted: &Submitted,
        input: impl AsyncRead + Unpin,
        is_terminal: bool,
        observe: impl FnMut(Result<&JobStatus, &Error>),
    ) -> Result<(JobStatus, Result<(), Error>), Error> {
        let (id, is_attached) = (&*submitted.status.spec.name, submitted.attached);
        let input = Input::new(input, is_terminal && is_attached).map_err(Error::in_scratch)?;
        let may_repeat =
            matches!(&submitted.status.spec.work, Work::Mpi(work) if work.trigger != Trigger::Call);
        let terminal = &Terminal {
            client: self,
            id,
            input,
            is_attached,
            input_differs: Notify::new(),
            live: watch::Sender::new(0),
            seen: Positions::default(),
            latest: watch::Sender::new(0),
            streams: Mutex::default(),
            rollback: Rollback::of_standard_output(may_repeat).map(Mutex::new),
            output_failure: OnceLock::new(),
            error_failure: OnceLock::new(),
        };
        tokio::select! {
            ended = self.serve_console(terminal, observe) => ended,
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
    ) -> Result<(JobStatus, Result<(), Error>), Error> {
        let id = terminal.id;
        let (found, mut incarnations) = mpsc::unbounded_channel();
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
        // One incarnation after another, so that each rank's rows stay in order.
        let serve = async {
            while let Some((gang, gateways)) = incarnations.recv().await {
                terminal.serve(gang, gateways).await;
            }
        };
        let status = tokio::join!(watch, serve).0?;
        while let Err(error) = terminal.print_saved(None).await {
            // A job that has failed says so even if its output is out of reach.
            if Self::result_of(&status).is_err() {
                break;
            } else if !error.is_transient() {
                return Ok((status, Err(error)));
            }
            self.back_off().await;
        }
        let written = |failure: &OnceLock<Error>| failure.get().cloned().map_or(Ok(()), Err);
        let output = written(&terminal.output_failure).and_then(|()| terminal.roll_back());
        Ok((status, output.and(written(&terminal.error_failure))))
    }
}

impl<R: AsyncRead + Unpin> Terminal<'_, R> {
    fn notice(
        &self,
        status: &JobStatus,
        known: &mut u32,
        found: &mpsc::UnboundedSender<(GangId, Vec<Peer>)>,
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
            if number >= *known {
                let gang = GangId { job: status.job, incarnation: Incarnation(number) };
                let _ = found.send((gang, period.parts.iter().map(|part| part.gateway).collect()));
                self.latest.send_replace(number);
                *known = number + 1;
            }
        }
    }

    /// Returns early at a restart. The replicas then have all of this incarnation's rows that stand.
    async fn serve(&self, gang: GangId, gateways: Vec<Peer>) {
        let mut latest = self.latest.subscribe();
        let mut live = self.live.subscribe();
        let send_input = async {
            while self.send_input(gang, gateways[0]).await.is_err() {
                self.client.back_off().await;
            }
        };
        let send_input = async {
            tokio::select! {
                () = send_input => {}
                _ = live.wait_for(|&live| live > gang.incarnation.0) => {}
            }
        };
        let print = async {
            while gang.incarnation.0 > 0 && self.print_saved(Some(gang.incarnation)).await.is_err()
            {
                if *self.live.borrow() > gang.incarnation.0 {
                    return;
                }
                self.client.back_off().await;
            }
            join_all(gateways.iter().map(|&gateway| self.print_all(gang, gateway))).await;
        };
        tokio::select! {
            biased;
            _ = latest.wait_for(|&latest| latest > gang.incarnation.0) => {}
            () = print => {}
            () = send_input.then(|()| std::future::pending()) => {}
        }
    }

    /// Takes from the replicas what has not been shown, of all incarnations or of those `before` one.
    async fn print_saved(&self, before: Option<Incarnation>) -> Result<(), Error> {
        let show = async |printer, printed: &Printed| self.show(printer, printed).await;
        self.client.print_unseen(self.id, before, &self.seen, &show).await?;
        for (&printer, stream) in self.streams.lock().unwrap().iter_mut() {
            self.write_unfinished(printer, stream);
        }
        Ok(())
    }

    async fn print_all(&self, gang: GangId, gateway: Peer) {
        let mut last_attempts = 0..LAST_ATTEMPTS;
        while self.print(gang, gateway).await.is_err() {
            if *self.live.borrow() > gang.incarnation.0 && last_attempts.next().is_none() {
                break;
            }
            self.client.back_off().await;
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

    async fn show(&self, printer: Printer, printed: &Printed) -> Result<(), Error> {
        self.compare_input(printed).await?;
        let mut streams = self.streams.lock().unwrap();
        let stream = streams.entry(printer).or_default();
        if stream.unfinished.as_ref().is_some_and(|(kind, _)| *kind != printed.kind) {
            self.write_unfinished(printer, stream);
        }
        if printed.kind == RecordKind::Mark {
            stream.mark = printed.bytes[..].try_into().map_or(0, u64::from_le_bytes);
            return Ok(());
        }
        stream.unfinished.get_or_insert((printed.kind, Vec::new())).1.extend(&printed.bytes[..]);
        if !printed.is_continued() {
            self.write_unfinished(printer, stream);
        }
        Ok(())
    }

    /// A failed write to the terminal does not stop the job; it is reported at the end.
    fn write_unfinished(&self, (incarnation, _): Printer, stream: &mut StreamState) {
        let Some((kind, bytes)) = stream.unfinished.take() else { return };
        let write =
            |rows: &[u8]| echo(&Printed { kind, bytes: Bytes::copy_from_slice(rows), next: 0 });
        let failure =
            if kind == RecordKind::Error { &self.error_failure } else { &self.output_failure };
        let written = match (kind, &self.rollback) {
            _ if failure.get().is_some() => Ok(()),
            (RecordKind::Output, Some(rollback)) => {
                rollback.lock().unwrap().write(incarnation.0, stream.mark, &bytes, write)
            }
            _ => write(&bytes),
        };
        if let Err(error) = written {
            let _ = failure.set(error);
        }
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
            self.client.print_unseen(self.id, None, &Positions::default(), &compare).await?;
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
