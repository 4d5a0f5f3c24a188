//! Measures what this gateway's machine can move, whether its interface or its processor sets that.
//!
//! From the wide area a slow machine looks like a slow uplink. So the gateway has a few of its own
//! site's hosts echo a burst, and after that raises the figure whenever its interface is seen to do
//! more.

use std::{io, sync::Arc, time::Duration};

use futures::future::join_all;
use gridspan_daemon::{calls, health};
use gridspan_io::{tasks::ticks, transfer::STEP_BYTES};
use gridspan_model::{Rate, Role, Throughput};
use gridspan_protocol::call::Call;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, timeout_at},
};

use super::Context;

/// Enough that together they are faster than the gateway.
const HOSTS: usize = 6;

/// A burst ends after this long or this much.
const BURST_TIME: Duration = Duration::from_millis(400);
const BURST_BYTES: u64 = 64 << 20;

/// The interface's counters are read this often.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

/// Time for the nodes to join.
const FIRST_BURST: Duration = Duration::from_secs(1);

/// The first burst may meet a site that is still starting, so a second follows soon. Each later one
/// replaces the figure, so it can also fall.
const SECOND_BURST: Duration = Duration::from_secs(10);
const LATER_BURSTS: Duration = Duration::from_secs(600);

/// A burst after the first waits until the interface carries less than this part of the figure.
const QUIET: f64 = 0.02;

/// The part of a peak, which includes headers, that counts as sustained payload. It errs low: a
/// link behind a full gateway is measured at that gateway's rate, and would otherwise be named as
/// the bottleneck.
const USABLE: f64 = 0.9;

/// A change is advertised to every member, so smaller rises are ignored.
const NOTABLE_RISE: f64 = 1.03;

/// Bytes that the host's busiest interface had received and sent at some moment.
#[derive(Clone, Copy)]
struct Counters {
    at: Instant,
    bytes: [u64; 2],
}

pub async fn measure(context: Arc<Context>) {
    let (mut ticks, mut before) = (ticks(SAMPLE_INTERVAL), Counters::read());
    let (mut known, mut bursts, mut next_burst) = ([0.0; 2], 0, Instant::now() + FIRST_BURST);
    loop {
        ticks.tick().await;
        let now = Counters::read();
        let mut seen = now.rates_since(std::mem::replace(&mut before, now));
        let is_quiet = seen[0].max(seen[1]) <= QUIET * known[0] && !context.site_proxies.any_runs();
        if now.at >= next_burst
            && (bursts == 0 || is_quiet)
            && let Some(rates) = burst(&context).await
        {
            (seen, bursts) = (rates, bursts + 1);
            next_burst = now.at + if bursts == 1 { SECOND_BURST } else { LATER_BURSTS };
            known = if bursts > 2 { [0.0; 2] } else { known };
        }
        if bursts > 0 && [0, 1].into_iter().any(|way| seen[way] > known[way] * NOTABLE_RISE) {
            known = [0, 1].map(|way| seen[way].max(known[way]));
            let [inbound, outbound] = known.map(|peak| Rate { bytes_per_second: peak * USABLE });
            context.fabric.set_throughput(Throughput { inbound, outbound });
        }
    }
}

/// Bytes a second, in and out. `None` if no host answers.
async fn burst(context: &Context) -> Option<[f64; 2]> {
    let (config, site) = (context.fabric.config(), context.fabric.peer().site);
    let nodes = context.hosts.addresses().into_iter().map(|host| (host.to_string(), Role::Node));
    let mut hosts: Vec<_> = nodes.take(HOSTS).collect();
    if hosts.is_empty() {
        // A site may only hold or relay data.
        let partners = context.partners().into_iter().filter_map(|it| config.address(site, it));
        hosts.extend(partners.map(|address| (address.to_owned(), Role::Gateway)));
    }
    let dial = |(address, role): (String, Role)| async move {
        calls::make(calls::dial_intra_site(&context.fabric, &address, role).await?, &Call::Echo)
            .await
    };
    let streams: Vec<_> =
        join_all(hosts.into_iter().map(dial)).await.into_iter().flatten().collect();
    let each_bytes = BURST_BYTES.checked_div(streams.len() as u64)?;
    let before = Counters::read();
    let echoes = streams.into_iter().map(|it| echo(it, each_bytes, before.at + BURST_TIME));
    let echoed_bytes: u64 = join_all(echoes).await.into_iter().sum();
    let after = Counters::read();
    // The interface also counts other traffic, but not that to a host on this same machine.
    let echoed = Rate::of(echoed_bytes, after.at - before.at).bytes_per_second;
    (echoed_bytes > 0).then(|| after.rates_since(before).map(|rate| rate.max(echoed)))
}

/// How many bytes came back.
async fn echo(stream: gridspan_transport::Stream, bytes: u64, deadline: Instant) -> u64 {
    let ((mut reader, mut writer), mut echoed) = (tokio::io::split(stream), 0);
    let write = async {
        let block = vec![0; STEP_BYTES as usize];
        for _ in 0..bytes / STEP_BYTES {
            writer.write_all(&block).await?;
        }
        writer.shutdown().await
    };
    let read = async {
        let mut block = vec![0; STEP_BYTES as usize];
        while let count @ 1.. = reader.read(&mut block).await? {
            echoed += count as u64;
        }
        io::Result::Ok(())
    };
    let _ = timeout_at(deadline, async { tokio::try_join!(write, read) }).await;
    echoed
}

impl Counters {
    fn read() -> Self {
        Self { at: Instant::now(), bytes: health::interface_bytes() }
    }

    fn rates_since(self, earlier: Self) -> [f64; 2] {
        let seconds = (self.at - earlier.at).max(Duration::from_millis(10)).as_secs_f64();
        [0, 1].map(|way| self.bytes[way].saturating_sub(earlier.bytes[way]) as f64 / seconds)
    }
}
