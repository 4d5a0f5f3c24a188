//! One machine's answers about the input files that it can see.

use std::{io, path::PathBuf};

use anyhow::Context;
use gridspan_fabric::{Fabric, Home, heartbeat};
use gridspan_model::job::{Input, SiteFile, Split};
use gridspan_schedule::{
    desk::{Look, Sight, Trouble},
    exports::{Exports, Place, Volume},
};
use gridspan_store::{input::Shelf, volumes};
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::{health, tasks::blocking};

#[derive(Clone)]
pub struct Lookout {
    pub shelf: Shelf,
    /// As they were when the daemon started.
    pub exports: Exports,
}

impl Lookout {
    pub fn new(home: &Home, fabric: &Fabric) -> anyhow::Result<Self> {
        let shelf = Shelf { site: fabric.peer().site, exports: home.config.exports.clone() };
        let (host, listening) = (health::host_name(), fabric.local_address());
        let address = listening.rsplit_once(':').map_or("", |(address, _port)| address);
        let place = |folder| Place { host: host.clone(), address: address.into(), folder };
        let volumes = volumes::identify(&host, &shelf.exports).context("cannot list the mounts")?;
        let export = |(folder, digest)| (place(folder), Volume(digest));
        Ok(Self { shelf, exports: volumes.into_iter().map(export).collect() })
    }

    pub async fn serve(
        &self,
        question: Look,
        stream: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        match question {
            Look::Find(pattern) => heartbeat::answer(stream, self.find(pattern)).await,
            Look::Divide(file, split) => heartbeat::answer(stream, self.divide(file, split)).await,
        }?;
        stream.shutdown().await
    }

    pub async fn find(&self, pattern: PathBuf) -> Result<Sight, Trouble> {
        let Self { shelf, exports } = self.clone();
        let files =
            blocking(move || shelf.covers(&pattern).then(|| shelf.find(&pattern)).transpose());
        Ok(Sight { files: files.await.map_err(Trouble::Invalid)?, exports })
    }

    pub async fn divide(&self, file: SiteFile, split: Split) -> Result<Input, Trouble> {
        let shelf = self.shelf.clone();
        blocking(move || shelf.divide(file, &split)).await.map_err(Trouble::Invalid)
    }
}
