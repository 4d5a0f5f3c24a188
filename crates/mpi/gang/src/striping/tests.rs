//! Two ends of a tunnel, joined by lines that are slow, and that break or stall.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use gridspan_model::NodeId;
use gridspan_protocol::gang::SidingKey;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::io::{DuplexStream, duplex};

use super::*;

const DOOR: SidingDoor = SidingDoor { node: NodeId(1), key: SidingKey(1) };
const SIDINGS: usize = 3;
/// Each line carries so many bytes in a millisecond.
const STEP_BYTES: usize = 16 << 10;

/// What becomes of a siding after so many bytes.
#[derive(Clone, Copy)]
enum Fate {
    Lasts,
    Breaks(usize),
    Stalls(usize),
}

async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    fate: Fate,
    carried: Arc<AtomicUsize>,
) -> io::Result<()> {
    let (mut buffer, mut count) = (vec![0; STEP_BYTES], 0);
    while let read @ 1.. = from.read(&mut buffer).await? {
        count += read;
        match fate {
            Fate::Breaks(limit) if count > limit => return Ok(()),
            Fate::Stalls(limit) if count > limit => std::future::pending().await,
            _ => sleep(Duration::from_millis(1)).await,
        }
        carried.fetch_add(read, Relaxed);
        to.write_all(&buffer[..read]).await?;
    }
    to.shutdown().await
}

/// Returns the two ranks' ends, and a task for each tunnel's.
fn connect(
    fates: [Fate; SIDINGS],
    on_sidings: &Arc<AtomicUsize>,
) -> ([DuplexStream; 2], [tokio::task::JoinHandle<io::Result<()>>; 2]) {
    let tunnels = [(); 2].map(|()| Arc::new(Tunnel::new(4 << 20, SIDINGS)));
    let [(east, east_far), (west, west_far)] = [(); 2].map(|()| duplex(STEP_BYTES));
    let (from_east, to_east) = tokio::io::split(east_far);
    let (from_west, to_west) = tokio::io::split(west_far);
    tokio::spawn(carry(from_west, to_east, Fate::Lasts, Arc::default()));
    tokio::spawn(carry(from_east, to_west, Fate::Lasts, Arc::default()));
    let start = |own: usize, main_line| {
        let (rank, socket) = duplex(BLOCK_BYTES);
        let [tunnel, other] = [own, 1 - own].map(|end| tunnels[end].clone());
        let carried = on_sidings.clone();
        let dial = move |siding: usize, _| {
            let [(near, from), (to, far)] = [(); 2].map(|()| duplex(STEP_BYTES));
            tokio::spawn(carry(from, to, fates[siding], carried.clone()));
            let other = other.clone();
            tokio::spawn(async move { other.read_siding(far).await });
            async { Ok(near) }
        };
        (rank, tokio::spawn(async move { tunnel.run(socket, main_line, DOOR, dial).await }))
    };
    let [east, west] = [start(0, east), start(1, west)];
    ([east.0, west.0], [east.1, west.1])
}

fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut noise);
    noise
}

/// Writes in pieces of any size, and returns all that it has read meanwhile.
async fn trade(rank: DuplexStream, mut bytes: &[u8], seed: u64, pause: Duration) -> Vec<u8> {
    let (mut reader, mut writer) = tokio::io::split(rank);
    let mut random = StdRng::seed_from_u64(seed);
    let writing = async {
        while !bytes.is_empty() {
            let length = bytes.len().min(1 << random.random_range(0..22));
            writer.write_all(bytes.split_off(..length).unwrap()).await.unwrap();
        }
        writer.shutdown().await.unwrap();
    };
    let mut read = Vec::new();
    let reading = async {
        sleep(pause).await;
        reader.read_to_end(&mut read).await.unwrap();
    };
    tokio::join!(writing, reading);
    read
}

#[tokio::test]
async fn three_sidings_take_most_of_the_bulk_from_the_main_line() {
    let on_sidings = Arc::default();
    let ([east, west], _) = connect([Fate::Lasts; SIDINGS], &on_sidings);
    let sent = noise(0, 16 << 20);
    let (_, read) =
        tokio::join!(trade(east, &sent, 0, Duration::ZERO), trade(west, &[], 0, Duration::ZERO));
    assert!(read == sent);
    assert!(on_sidings.load(Relaxed) > sent.len() / 2);
}

#[tokio::test]
async fn both_ranks_get_every_byte_in_order_whatever_becomes_of_the_sidings() {
    let run = |seed: u64| async move {
        let random = &mut StdRng::seed_from_u64(seed);
        let fates = [(); SIDINGS].map(|()| {
            let limit = random.random_range(0..1 << 20);
            [Fate::Lasts, Fate::Breaks(limit), Fate::Stalls(limit)][random.random_range(0..3)]
        });
        let ([east, west], ends) = connect(fates, &Arc::default());
        let sent = [0, 1].map(|end| noise(2 * seed + end, random.random_range(0..8 << 20)));
        // A rank that computes for a while reads nothing.
        let pause = PATIENCE * random.random_range(0..2) * 2;
        let trading = async {
            let read = tokio::join!(
                trade(east, &sent[0], seed, Duration::ZERO),
                trade(west, &sent[1], seed, pause)
            );
            assert!(read.1 == sent[0] && read.0 == sent[1], "seed {seed}");
            for end in ends {
                end.await.unwrap().unwrap();
            }
        };
        assert!(timeout(Duration::from_secs(600), trading).await.is_ok(), "seed {seed} hangs");
    };
    join_all((0..16).map(run)).await;
}

#[test]
fn a_block_is_not_given_to_its_rank_before_the_main_line_has_told_of_it() {
    let (mut sending, mut receiving) = (Sending::new(0, 0), Receiving::default());
    let block = Bytes::from_static(b"early");
    sending.push(block.clone());
    receiving.insert(0, block.clone());
    assert_eq!(receiving.next(), None);
    receiving.hear(Status::of(&sending, &Receiving::default()));
    assert_eq!(receiving.next(), Some(block));
}
