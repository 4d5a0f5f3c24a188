//! A broadcast file that is passed on while it arrives, in pieces and in any order.
//!
//! On a stream, the receiver lists the pieces that it holds, and the sender those of them that it
//! wants back: a new site leader lacks what its predecessor brought in. Once these have crossed,
//! the sender sends each of the others as soon as it has it. A piece is a `u32` number, and the
//! bytes.
//!
//! The transport protects a piece in transit. On the disk it is protected by a checksum, which
//! stays in memory.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use gridspan_collective::broadcast::{Piece, Pieces};
use gridspan_transport::{Stream, wire};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    sync::watch,
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use crate::{
    tasks::BackgroundDrop,
    transfer::{INTRA_SITE_STALL, within},
};

/// In place of a piece's number: the sender has nothing new, and is not frozen.
const NOTHING_YET: u32 = u32::MAX;
const HEARTBEAT: Duration = Duration::from_secs(1);

const NUMBER_BYTES: usize = size_of::<u32>();

/// A file whose pieces are arriving. Its readers give up once it is dropped.
pub struct IncomingFile {
    /// Closed once the file is whole: a program cannot run while it is open for writing.
    writer: Mutex<Option<Arc<File>>>,
    arrivals: watch::Sender<Arrivals>,
    reader: Reader,
}

/// The side that reads the pieces which have arrived, and waits for the others.
#[derive(Clone)]
pub struct Reader {
    file: Arc<BackgroundDrop<File>>,
    pieces: Pieces,
    arrivals: watch::Receiver<Arrivals>,
    /// Set once a piece has not come back from the disk as it was stored.
    damage: CancellationToken,
}

struct Arrivals {
    order: Vec<Piece>,
    /// The checksum of each piece that is held.
    checksums: Vec<Option<u32>>,
}

impl IncomingFile {
    pub fn create(path: &Path, bytes: u64) -> io::Result<Self> {
        let (writer, pieces) = (File::create(path)?, Pieces::of(bytes));
        let (sender, arrivals) =
            watch::channel(Arrivals { order: Vec::new(), checksums: vec![None; pieces.count()] });
        let file = Arc::new(BackgroundDrop::new(File::open(path)?));
        let reader = Reader { file, pieces, arrivals, damage: CancellationToken::new() };
        let writer = Mutex::new((bytes > 0).then(|| Arc::new(writer)));
        Ok(Self { writer, arrivals: sender, reader })
    }

    pub fn reader(&self) -> Reader {
        self.reader.clone()
    }

    pub fn is_whole(&self) -> bool {
        self.writer.lock().unwrap().is_none()
    }

    /// Waits until a read finds the file damaged. It is then of no more use.
    pub async fn damaged(&self) {
        self.reader.damage.cancelled().await;
    }

    /// The length and the checksum of a whole file, as it arrived.
    pub fn checksum(&self) -> (u64, u32) {
        let (pieces, arrivals) = (self.reader.pieces, self.arrivals.borrow());
        let (mut whole, mut bytes) = (crc32fast::Hasher::new(), 0);
        for (range, checksum) in
            pieces.all().flat_map(|it| pieces.range(it)).zip(&arrivals.checksums)
        {
            let checksum = checksum.expect("the file is whole");
            whole.combine(&crc32fast::Hasher::new_with_initial_len(
                checksum,
                range.end - range.start,
            ));
            bytes = range.end;
        }
        (bytes, whole.finalize())
    }

    /// An error is this machine's disk's.
    pub fn store(&self, piece: Piece, bytes: &[u8]) -> io::Result<()> {
        let range = self.reader.pieces.range(piece).expect("the piece has been looked up");
        let Some(writer) = self.writer.lock().unwrap().clone() else { return Ok(()) };
        writer.write_all_at(bytes, range.start)?;
        let checksum = crc32fast::hash(bytes);
        self.arrivals.send_if_modified(|arrivals| {
            let is_new = arrivals.checksums[piece.0 as usize].replace(checksum).is_none();
            arrivals.order.extend(is_new.then_some(piece));
            let is_whole = arrivals.order.len() == arrivals.checksums.len();
            self.writer.lock().unwrap().take_if(|_| is_whole);
            is_new
        });
        Ok(())
    }

    pub async fn ask(&self, stream: &mut Stream) -> io::Result<()> {
        let held: Vec<_> = self.arrivals.borrow().checksums.iter().map(Option::is_some).collect();
        within(INTRA_SITE_STALL, wire::write(stream, &held)).await?;
        let wanted: Vec<Piece> = within(INTRA_SITE_STALL, wire::read(stream)).await?;
        let (mut reader, mut frame) = (self.reader(), Vec::new());
        for piece in wanted {
            within(INTRA_SITE_STALL, reader.frame(piece, &mut frame)).await?;
            within(INTRA_SITE_STALL, stream.write_all(&frame)).await?;
        }
        within(INTRA_SITE_STALL, stream.flush()).await
    }

    /// Reads the next piece into `bytes`, without storing it.
    pub async fn receive(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
        bytes: &mut Vec<u8>,
        stall: Duration,
    ) -> io::Result<Piece> {
        let piece = loop {
            match within(stall, stream.read_u32_le()).await? {
                NOTHING_YET => {}
                number => break Piece(number),
            }
        };
        let range = self.reader.pieces.range(piece).ok_or(io::ErrorKind::InvalidData)?;
        bytes.resize((range.end - range.start) as usize, 0);
        within(stall, stream.read_exact(bytes)).await?;
        Ok(piece)
    }
}

impl Reader {
    /// Answers [`IncomingFile::ask`], and wants nothing back.
    pub async fn serve(self, mut stream: Stream) -> io::Result<()> {
        let theirs: Vec<bool> = within(INTRA_SITE_STALL, wire::read(&mut stream)).await?;
        within(INTRA_SITE_STALL, wire::write(&mut stream, &Vec::<Piece>::new())).await?;
        self.send_all_but(&theirs, stream).await
    }

    /// Those of `theirs` that are not held here.
    pub fn lacking_among(&self, theirs: &[bool]) -> Vec<Piece> {
        let arrivals = self.arrivals.borrow();
        let pieces = self.pieces.all().zip(theirs).zip(&arrivals.checksums);
        pieces.filter(|((_, has), mine)| **has && mine.is_none()).map(|((it, _), _)| it).collect()
    }

    pub async fn send_all_but(mut self, theirs: &[bool], mut stream: Stream) -> io::Result<()> {
        let mut frame = Vec::new();
        for place in 0..self.pieces.count() {
            let piece = self.arrival(place, &mut stream).await?;
            if theirs.get(piece.0 as usize) != Some(&true) {
                self.frame(piece, &mut frame).await?;
                within(INTRA_SITE_STALL, stream.write_all(&frame)).await?;
            }
        }
        within(INTRA_SITE_STALL, stream.shutdown()).await
    }

    /// Waits for the piece, and puts it in `frame` as it travels.
    pub async fn frame(&mut self, piece: Piece, frame: &mut Vec<u8>) -> io::Result<()> {
        self.checksum_of(piece).await?;
        self.read(piece, frame)
    }

    /// Waits for the piece.
    pub async fn checksum_of(&mut self, piece: Piece) -> io::Result<u32> {
        self.pieces.range(piece).ok_or(io::ErrorKind::InvalidInput)?;
        let checksum = |arrivals: &Arrivals| arrivals.checksums[piece.0 as usize];
        let held = self.arrivals.wait_for(|arrivals| checksum(arrivals).is_some()).await;
        Ok(checksum(&*held.map_err(io::Error::other)?).expect("it was waited for"))
    }

    /// Waits until every piece is held. False if the file is given up first.
    pub async fn whole(&mut self) -> bool {
        self.arrivals.wait_for(|it| it.order.len() == it.checksums.len()).await.is_ok()
    }

    pub fn held(&self) -> Vec<Piece> {
        self.arrivals.borrow().order.clone()
    }

    /// The bare bytes of a piece that is held.
    pub fn read_held(&self, piece: Piece, bytes: &mut Vec<u8>) -> io::Result<()> {
        self.read(piece, bytes).map(|()| drop(bytes.drain(..NUMBER_BYTES)))
    }

    fn read(&self, piece: Piece, frame: &mut Vec<u8>) -> io::Result<()> {
        let range = self.pieces.range(piece).expect("the piece is held");
        let checksum = self.arrivals.borrow().checksums[piece.0 as usize];
        frame.resize(NUMBER_BYTES + (range.end - range.start) as usize, 0);
        let (number, bytes) = frame.split_at_mut(NUMBER_BYTES);
        number.copy_from_slice(&piece.0.to_le_bytes());
        let read = self.file.read_exact_at(bytes, range.start);
        if read.is_err() || Some(crc32fast::hash(bytes)) != checksum {
            self.damage.cancel();
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a piece fails its checksum"));
        }
        Ok(())
    }

    async fn arrival(&mut self, place: usize, stream: &mut Stream) -> io::Result<Piece> {
        loop {
            if let Some(&piece) = self.arrivals.borrow_and_update().order.get(place) {
                return Ok(piece);
            }
            within(INTRA_SITE_STALL, stream.flush()).await?;
            match timeout(HEARTBEAT, self.arrivals.changed()).await {
                Ok(change) => change.map_err(io::Error::other)?,
                Err(_) => within(INTRA_SITE_STALL, stream.write_u32_le(NOTHING_YET)).await?,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_piece_that_has_changed_on_the_disk_is_not_passed_on() {
        let name = tempfile::NamedTempFile::new().unwrap();
        let file = IncomingFile::create(name.path(), 4).unwrap();
        let (mut reader, mut frame) = (file.reader(), Vec::new());
        file.store(Piece(0), b"good").unwrap();
        reader.frame(Piece(0), &mut frame).await.unwrap();
        assert_eq!(frame, b"\0\0\0\0good");
        assert!(file.damaged().now_or_never().is_none());

        name.as_file().write_all_at(b"f", 0).unwrap();
        assert!(reader.frame(Piece(0), &mut frame).await.is_err());
        assert!(file.damaged().now_or_never().is_some());
    }
}
