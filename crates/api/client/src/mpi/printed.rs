//! Reads what an MPI job's ranks printed from the replicas, resuming where a stream broke.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    os::unix::fs::FileExt,
    sync::Mutex,
};

use gridspan_model::mpi::{Incarnation, Printer, Segment, Transcript};
use gridspan_protocol::{
    client_api::ApiRequest,
    gang::{Printed, RecordKind},
};

use crate::{Client, Error, gateways::Connection};

/// How far each stream of output has been read.
#[derive(Default)]
pub(super) struct Positions(Mutex<BTreeMap<Printer, u64>>);

impl Positions {
    pub fn all(&self) -> BTreeMap<Printer, u64> {
        self.0.lock().expect("nothing panics with the lock").clone()
    }

    pub fn get(&self, printer: Printer) -> u64 {
        self.all().get(&printer).copied().unwrap_or(0)
    }

    pub fn set(&self, printer: Printer, position: u64) {
        self.0.lock().expect("nothing panics with the lock").insert(printer, position);
    }
}

impl Client {
    /// Gives `show` all that is saved of what the ranks printed, one start and one site after another.
    pub async fn printed(
        &self,
        id: &str,
        show: impl Fn(&Printed) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (seen, show) = (Positions::default(), async |_, printed: &Printed| show(printed));
        self.retry_while_changing(|| self.print_unseen(id, None, &seen, &show), || seen.all()).await
    }

    /// Leaves out the incarnations from `before` on.
    pub(super) async fn print_unseen(
        &self,
        id: &str,
        before: Option<Incarnation>,
        seen: &Positions,
        show: &impl AsyncFn(Printer, &Printed) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut connection =
            self.gateways.open(&ApiRequest::Printed { job: id.into(), seen: seen.all() }).await?;
        let transcript = connection.answer::<Transcript>().await?;
        if transcript.values().any(|segments| !segments.is_empty()) {
            self.require_same_job(id).await?;
        }
        for (printer, segments) in transcript {
            if before.is_some_and(|before| printer.0 >= before) {
                break;
            }
            for segment in segments {
                let copy = receive(&mut connection, segment).await?;
                let read_at = |bytes: &mut [u8], at| copy.read_exact_at(bytes, at - segment.offset);
                while seen.get(printer) < segment.end() {
                    let position = seen.get(printer).max(segment.offset);
                    let printed = Printed::decode(position, segment.end(), read_at)
                        .map_err(Error::in_scratch)?;
                    show(printer, &printed).await?;
                    seen.set(printer, printed.next);
                }
            }
        }
        Ok(())
    }
}

/// Nothing of a segment is shown before all of it is checked.
async fn receive(connection: &mut Connection, segment: Segment) -> Result<std::fs::File, Error> {
    let mut copy = tempfile::tempfile().map_err(Error::in_scratch)?;
    let take = |_, step: &[u8]| copy.write_all(step).map_err(Error::in_scratch);
    connection.receive_blob(segment.blob, "the ranks' output", take).await?;
    Ok(copy)
}

/// Writes to the stream that the rank wrote to. A reader that has gone, such as `head`, wants no more.
pub fn echo(printed: &Printed) -> Result<(), Error> {
    let written = match printed.kind {
        RecordKind::Input | RecordKind::Mark => Ok(()),
        RecordKind::Error => io::stderr().write_all(&printed.bytes),
        RecordKind::Output => {
            io::stdout().write_all(&printed.bytes).and_then(|()| io::stdout().flush())
        }
    };
    match written {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(Error::Failed(format!(
            "the ranks' output could not be written here: {error}. `gridspan logs` has it"
        ))),
        _ => Ok(()),
    }
}
