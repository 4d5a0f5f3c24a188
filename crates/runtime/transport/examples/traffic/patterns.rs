//! The kinds of traffic that a gateway can be told to make.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::Subcommand;
use gridspan_model::{Link, LinkTraffic, Priority, Rate, Site};
use serde::{Deserialize, Serialize};
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::{Call, Gateway, give, take};

/// Traffic for a gateway to generate, or a report for it to print.
#[derive(Subcommand, Serialize, Deserialize)]
pub enum TrafficPattern {
    /// Waits for the first measurement, and prints the links.
    Links,
    /// Prints what this gateway has sent and resent.
    Sent,
    /// Prints the wall-clock time at which the set of reachable members next changes.
    Watch,
    /// Round trips of a new Interactive stream each.
    Ping { to: Site, count: u32 },
    /// One Urgent stream, timed until its last byte has arrived.
    Push { to: Site, megabytes: f64 },
    /// Pulls chunks as a site that computes at this rate would, with one second's worth ahead.
    Pull {
        from: Site,
        mbit: f64,
        chunk_megabytes: f64,
        seconds: u64,
        /// At the priority of staging and repairs.
        #[arg(long)]
        spare: bool,
    },
}

/// Left out of a pull's mean, while its read-ahead fills.
const WARM_UP_SECONDS: usize = 3;

impl Gateway {
    pub async fn generate(&self, pattern: TrafficPattern) -> Result<String> {
        let outcome = match pattern {
            TrafficPattern::Links => self.links().await,
            TrafficPattern::Sent => self.sent(),
            TrafficPattern::Watch => self.watch().await?,
            TrafficPattern::Ping { to, count } => self.ping(to, count).await?,
            TrafficPattern::Push { to, megabytes } => {
                self.push(to, (megabytes * 1e6) as usize).await?
            }
            TrafficPattern::Pull { from, mbit, chunk_megabytes, seconds, spare } => {
                let from = (from, if spare { Priority::Background } else { Priority::Normal });
                let chunk_bytes = (chunk_megabytes * 1e6) as u64;
                self.pull(from, Rate::from_mbit(mbit), chunk_bytes, seconds).await?
            }
        };
        Ok(format!("{}: {outcome}", self.fabric.peer().site))
    }

    async fn links(&self) -> String {
        while !self.fabric.network().measured {
            sleep(Duration::from_millis(20)).await;
        }
        let network = self.fabric.network();
        let mut text = format!("at {:.1?}", self.started.elapsed());
        for links in network.links.chunk_by(|a, b| a.from == b.from) {
            let cell = |link: &Link| format!(" {} {:.0}", link.to, link.capacity.mbit());
            text +=
                &format!("\n  {:9}{}", links[0].from, links.iter().map(cell).collect::<String>());
            if let Some(uplink) = network.uplinks.get(&links[0].from).and_then(|up| up.outbound) {
                text += &format!(", uplink {uplink}");
            }
        }
        text
    }

    fn sent(&self) -> String {
        let cell = |(to, link): (Site, LinkTraffic)| {
            let resent = 100.0 * link.resent_bytes as f64 / link.delivered_bytes as f64;
            let (megabytes, silences) = (link.delivered_bytes / 1_000_000, link.silences);
            let over = if link.uses_tcp { " over TCP" } else { "" };
            format!(" {to} {megabytes} MB{over} ({resent:.1}% resent, {silences} silences)")
        };
        self.fabric.traffic().into_iter().map(cell).collect()
    }

    async fn watch(&self) -> Result<String> {
        let before = self.fabric.network().reachable.clone();
        while self.fabric.network().reachable == before {
            sleep(Duration::from_millis(2)).await;
        }
        Ok(format!("changed at {} ms", std::time::UNIX_EPOCH.elapsed()?.as_millis()))
    }

    async fn ping(&self, to: Site, count: u32) -> Result<String> {
        let mut times = Vec::new();
        for _ in 0..count.max(1) {
            let start = Instant::now();
            take(&mut self.call(to, Priority::Interactive, &Call::Give { bytes: 8 }).await?)
                .await?;
            times.push(start.elapsed());
        }
        times.sort();
        let (median, worst) = (times[times.len() / 2], times[times.len() - 1]);
        Ok(format!("ping {to}: median {median:.1?}, worst {worst:.1?}"))
    }

    async fn push(&self, to: Site, bytes: usize) -> Result<String> {
        let network = self.fabric.network();
        let way_back = network.link(to, self.fabric.peer().site).map(|link| link.round_trip / 2);
        let start = Instant::now();
        let mut stream = self.call(to, Priority::Urgent, &Call::Take).await?;
        give(&mut stream, bytes).await?;
        take(&mut stream).await?;
        let time = start.elapsed().saturating_sub(way_back.unwrap_or_default());
        Ok(format!("push to {to} in {time:.3?}, {}", Rate::of(bytes as u64, time)))
    }

    async fn pull(
        &self,
        (from, priority): (Site, Priority),
        rate: Rate,
        chunk_bytes: u64,
        seconds: u64,
    ) -> Result<String> {
        let ahead = (rate.bytes_in(Duration::from_secs(1)) / chunk_bytes).max(2) as usize;
        let (mut pending, mut pace) = (VecDeque::new(), interval(rate.time_for(chunk_bytes)));
        pace.set_missed_tick_behavior(MissedTickBehavior::Burst);
        let (start, mut by_second) = (Instant::now(), vec![0; seconds as usize]);
        while let Some(bytes) = by_second.get_mut(start.elapsed().as_secs() as usize) {
            *bytes += chunk_bytes;
            while pending.len() < ahead {
                let call = Call::Give { bytes: chunk_bytes as usize };
                let mut stream = self.call(from, priority, &call).await?;
                pending.push_back(tokio::spawn(async move { take(&mut stream).await }));
            }
            pending.pop_front().expect("just filled").await??;
            pace.tick().await;
        }
        pending.iter().for_each(|chunk| chunk.abort());
        let steady = &by_second[WARM_UP_SECONDS.min(by_second.len())..];
        let mean = Rate::of(steady.iter().sum(), Duration::from_secs(steady.len() as u64));
        let mbit: Vec<u64> = by_second.iter().map(|bytes| bytes / 125_000).collect();
        Ok(format!(
            "pulled {mean}, {} MB; by second {mbit:?}",
            by_second.iter().sum::<u64>() / 1_000_000
        ))
    }
}
