//! How a node finds its parent in the site's tree of readers, and is found by its children.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex, Weak},
};

use futures::FutureExt;
use gridspan_protocol::call::{Call, Machine, ReaderKey};
use gridspan_transport::{Stream, rpc, wire};

use super::{
    super::{Node, RankLauncher},
    Base, Parent,
};
use crate::{
    lock,
    mux::Mux,
    protocol::{ChannelToProxy, Reader},
};

/// The base layers of a node's rank launchers. Only the nodes of one gang learn the key to each.
#[derive(Default)]
pub struct Readers(Mutex<HashMap<ReaderKey, Weak<Base>>>);

impl Readers {
    pub async fn serve(&self, key: ReaderKey, child: Stream) -> io::Result<()> {
        let base = lock(&self.0).get(&key).and_then(Weak::upgrade);
        base.ok_or(io::ErrorKind::NotFound)?.serve_child(child).await
    }
}

pub fn start(RankLauncher { node, mux, over, .. }: &RankLauncher) -> Arc<Base> {
    let me = Reader { address: node.hello.address, key: ReaderKey(rand::random()) };
    let parent = join(node.clone(), mux.clone(), me).boxed();
    let base = Base::new(mux.clone(), parent, over.clone());
    let mut readers = lock(&node.services.readers().0);
    readers.retain(|_, it| it.strong_count() > 0);
    readers.insert(me.key, Arc::downgrade(&base));
    base
}

async fn join(node: Arc<Node>, mux: Mux, me: Reader) -> Parent {
    let mut channel = mux.open(&ChannelToProxy::Parent(me)).await.ok()?;
    let Reader { address, key } = wire::read::<Option<_>>(&mut channel).await.ok()??;
    let (caller, carry) = rpc::connect(async move {
        node.services.call(Machine::Node(address), &Call::FolderBlocks(key)).await
    });
    tokio::spawn(carry);
    Some(caller)
}
