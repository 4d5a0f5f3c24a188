//! Measures the fabric alone, on a bare lab. `run.sh` beside this file starts one and runs it all.
//!
//! `traffic serve` stands in for a gateway. `traffic order SITE ...` is a user, who has a
//! gateway of that site make some traffic and say how it went.

mod patterns;

use std::{path::PathBuf, time::Instant};

use anyhow::{Context, Result};
use clap::Parser;
use gridspan_model::{Peer, Priority, Route, Site};
use gridspan_transport::{Fabric, Home, Stream, dial, wire};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tracing_subscriber::EnvFilter;

use crate::patterns::TrafficPattern;

#[derive(Parser)]
enum Command {
    Serve {
        home: PathBuf,
    },
    Order {
        #[arg(long, env = "GRIDSPAN_HOME")]
        home: PathBuf,
        /// Which gateway of each site takes part.
        #[arg(long, default_value_t = 0)]
        gateway: usize,
        site: Site,
        #[command(subcommand)]
        pattern: TrafficPattern,
    },
}

#[derive(Serialize, Deserialize)]
enum Call {
    Order(Site, TrafficPattern),
    Give { bytes: usize },
    Take,
}

const BLOCK_BYTES: usize = 256 << 10;

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    tracing_subscriber::fmt().with_env_filter(EnvFilter::from_env("GRIDSPAN_LOG")).init();
    match Command::parse() {
        Command::Serve { home } => serve(Home::load(&home)?).await,
        Command::Order { home, gateway, site, pattern } => {
            let home = Home::load(&home)?;
            let here = home.config.site(home.credentials.peer().site).context("no such site")?;
            let (_, mut stream) = dial(&home.credentials, &here.gateways[gateway].inside).await?;
            wire::write(&mut stream, &Call::Order(site, pattern)).await?;
            println!("{}", wire::read::<String>(&mut stream).await?);
            Ok(())
        }
    }
}

async fn serve(home: Home) -> Result<()> {
    let (fabric, mut inbox) = Fabric::start(&home).await?;
    let gateway = Gateway { fabric, started: Instant::now() };
    while let Some((_, stream)) = inbox.streams.recv().await {
        tokio::spawn(gateway.clone().answer(stream));
    }
    Ok(())
}

#[derive(Clone)]
struct Gateway {
    fabric: Fabric,
    started: Instant,
}

impl Gateway {
    async fn call(&self, site: Site, priority: Priority, call: &Call) -> Result<Stream> {
        let peer = Peer { site, ..self.fabric.peer() };
        let mut stream = self.fabric.open(peer, priority, Route::Any)?;
        wire::write(&mut stream, call).await?;
        Ok(stream)
    }

    async fn answer(self, mut stream: Stream) -> Result<()> {
        match wire::read(&mut stream).await? {
            Call::Give { bytes } => give(&mut stream, bytes).await?,
            Call::Take => take(&mut stream).await?,
            Call::Order(site, pattern) if site == self.fabric.peer().site => {
                let outcome =
                    self.generate(pattern).await.unwrap_or_else(|error| error.to_string());
                wire::write(&mut stream, &outcome).await?;
            }
            call @ Call::Order(site, _) => {
                let mut onward = self.call(site, Priority::Interactive, &call).await?;
                tokio::io::copy(&mut onward, &mut stream).await?;
            }
        }
        Ok(stream.shutdown().await?)
    }
}

async fn give(stream: &mut Stream, bytes: usize) -> Result<()> {
    static BLOCK: [u8; BLOCK_BYTES] = [7; _];
    for start in (0..bytes).step_by(BLOCK_BYTES) {
        stream.write_all(&BLOCK[..BLOCK_BYTES.min(bytes - start)]).await?;
    }
    Ok(stream.shutdown().await?)
}

async fn take(stream: &mut Stream) -> Result<()> {
    let mut reader = BufReader::with_capacity(BLOCK_BYTES, stream);
    while let count @ 1.. = reader.fill_buf().await?.len() {
        reader.consume(count);
    }
    Ok(())
}
