use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::future::join_all;
use gridspan_model::{base::block_range, folder::Kind};
use tokio::io::duplex;

use super::*;
use crate::mux;

const BLOCKS: u64 = 100;
const FILE_BYTES: u64 = BLOCKS * BLOCK_BYTES - 5;

/// A node, and how many blocks its gateway has sent it.
struct Node(Arc<Base>, Arc<AtomicU64>);

fn contents(path: &Path, block: u64) -> Bytes {
    let range = block_range(block, FILE_BYTES);
    vec![block as u8 + path.as_os_str().len() as u8; (range.end - range.start) as usize].into()
}

impl Node {
    fn under(parent: Option<&Node>) -> Self {
        let ((near, far), sent) = (duplex(1 << 20), Arc::new(AtomicU64::new(0)));
        let (mux, _, carry) = mux::start(near, yamux::Mode::Client);
        let (_, mut incoming, carry_back) = mux::start(far, yamux::Mode::Server);
        let counted = sent.clone();
        let gateway = async move {
            let (_, channel) = incoming.recv().await.unwrap().accept::<ChannelToProxy>().await?;
            let answer = |read: BlockRead| {
                counted.fetch_add(1, Relaxed);
                async move { Bulk::<Refusal>(Ok(contents(&read.path, read.block))) }
            };
            rpc::serve(channel, READS_AT_ONCE, answer).await
        };
        tokio::spawn(async { tokio::join!(carry, carry_back, gateway) });
        let parent = parent.map(|parent| {
            let (near, far) = duplex(1 << 20);
            let (caller, carry) = rpc::connect(async { Ok(near) });
            tokio::spawn(parent.0.clone().serve_child(far));
            tokio::spawn(carry);
            caller
        });
        Self(Base::new(mux, async { parent }.boxed(), CancellationToken::new()), sent)
    }

    /// All files have one stamp and one length.
    async fn read(&self, path: &str, blocks: Range<u64>) {
        let (kind, bytes, path) = (Kind::File, FILE_BYTES, Path::new(path));
        let file = Original { kind, mode: 0, bytes, modified: 0, stamp: 1, is_linked: false };
        for block in blocks {
            let bytes = self.0.read(path, &file, block_range(block, FILE_BYTES)).await.unwrap();
            assert!(bytes == contents(path, block), "block {block} of {path:?}");
        }
    }

    fn sent(&self) -> u64 {
        self.1.load(Relaxed)
    }
}

#[tokio::test]
async fn nodes_that_read_the_same_take_only_the_first_block_from_the_gateway() {
    let root = Node::under(None);
    let child = Node::under(Some(&root));
    let nodes = [&root, &child, &Node::under(Some(&child))];
    for step in (0..BLOCKS).step_by(10) {
        join_all(nodes.map(|it| it.read("a", step..step + 10))).await;
    }
    assert_eq!(nodes.map(Node::sent), [BLOCKS, 1, 1]);
}

#[tokio::test]
async fn a_parent_fetches_neither_another_file_nor_far_beyond_its_own_ranks() {
    let root = Node::under(None);
    let child = Node::under(Some(&root));
    root.read("a", 0..1).await;
    child.read("bb", 0..BLOCKS).await;
    assert_eq!([root.sent(), child.sent()], [1, BLOCKS]);
    child.read("a", 0..BLOCKS).await;
    assert_eq!([root.sent(), child.sent()], [1 + LEAD_BLOCKS, 2 * BLOCKS - LEAD_BLOCKS]);
}

#[tokio::test]
async fn a_child_turns_to_the_gateway_when_its_parent_ends() {
    let root = Node::under(None);
    let child = Node::under(Some(&root));
    tokio::join!(root.read("a", 0..10), child.read("a", 0..10));
    root.0.over.cancel();
    child.read("a", 10..BLOCKS).await;
}
