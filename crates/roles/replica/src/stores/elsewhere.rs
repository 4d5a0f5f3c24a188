//! Reads the partials that lie on a replica's other hosts.

use std::{
    io,
    sync::{Arc, Mutex, Weak},
    time::Instant,
};

use gridspan_io::transfer::within;
use gridspan_model::{JobId, PartialId};
use gridspan_storage::partial::{Elsewhere, RemoteFile};
use tokio::{io::AsyncReadExt, runtime::Handle};

use super::{
    Context,
    link::{self, Link, MOST_READ_BYTES, Request, SILENCE},
    read_ahead::{ReadAhead, Reader},
};

/// A shorter read is of an index or a last block, which nothing follows.
const READ_AHEAD_FROM_BYTES: usize = 64 << 10;

#[derive(Debug)]
struct OtherHosts {
    context: Weak<Context>,
    runtime: Handle,
    ahead: Arc<Mutex<ReadAhead>>,
}

struct RemotePartial {
    link: Arc<Link>,
    runtime: Handle,
    job: JobId,
    id: PartialId,
    bytes: u64,
    ahead: Arc<Mutex<ReadAhead>>,
    reader: Reader,
}

pub fn other_hosts(context: &Weak<Context>) -> Arc<dyn Elsewhere> {
    Arc::new(OtherHosts {
        context: context.clone(),
        runtime: Handle::current(),
        ahead: <_>::default(),
    })
}

impl Elsewhere for OtherHosts {
    fn list(&self, job: JobId) -> Vec<PartialId> {
        let list = |context: Arc<Context>| context.stores.placement(|all| all.partials(job));
        self.context.upgrade().map(list).unwrap_or_default()
    }

    fn open(&self, job: JobId, id: PartialId) -> io::Result<Box<dyn RemoteFile>> {
        let context = self.context.upgrade().ok_or(io::ErrorKind::NotFound)?;
        let link = match &context.stores.store_host {
            Some(host) => self.runtime.block_on(host.locate(&context.fabric, job, id))?,
            None => link::locate(&context, job, id).ok_or(io::ErrorKind::NotFound)?,
        };
        let runtime = self.runtime.clone();
        let ahead = self.ahead.clone();
        let reader = ahead.lock().unwrap().open();
        let mut file = RemotePartial { link, runtime, job, id, bytes: 0, ahead, reader };
        file.bytes = file.fetch(0, 0)?.0;
        Ok(Box::new(file))
    }
}

impl RemotePartial {
    /// The file's length, and as many of these bytes as it has.
    fn fetch(&self, offset: u64, count: u64) -> io::Result<(u64, Vec<u8>)> {
        self.runtime.block_on(async {
            let request = Request::Read(self.job, self.id, offset..offset + count);
            let (length, mut stream) = self.link.exchange::<u64>(&request, &[]).await?;
            let mut body = vec![0; length.saturating_sub(offset).min(count) as usize];
            within(SILENCE, stream.read_exact(&mut body)).await?;
            self.link.keep(stream);
            Ok((length, body))
        })
    }

    fn window_at(&self, offset: u64, wanted: usize) -> io::Result<(u64, Vec<u8>)> {
        let mut ahead = self.ahead.lock().unwrap();
        if let Some(window) = ahead.take(self.reader, offset) {
            return Ok(window);
        }
        let reads_ahead = wanted >= READ_AHEAD_FROM_BYTES && ahead.has_room(Instant::now());
        drop(ahead);
        let count = if reads_ahead { MOST_READ_BYTES } else { wanted as u64 };
        match self.fetch(offset, count)? {
            (_, body) if body.is_empty() => Err(io::ErrorKind::UnexpectedEof.into()),
            (_, body) => Ok((offset, body)),
        }
    }
}

impl Drop for RemotePartial {
    fn drop(&mut self) {
        self.ahead.lock().unwrap().close(self.reader);
    }
}

impl RemoteFile for RemotePartial {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_exact_at(&self, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        while !buffer.is_empty() {
            let (start, body) = self.window_at(offset, buffer.len())?;
            let rest = &body[(offset - start) as usize..];
            let taken = io::Write::write(&mut buffer, rest)?;
            offset += taken as u64;
            if taken < rest.len() {
                self.ahead.lock().unwrap().put(Instant::now(), self.reader, start, body);
            }
        }
        Ok(())
    }
}
