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

/// A burst may meet a site that is still starting, or a busy moment, and read far too low. So a second
/// follows soon. While the figure limits the site's plans, more follow, with pauses that double.
const FIRST_PAUSE: Duration = Duration::from_secs(5);

/// A burst after so long replaces the figure, so it can also fall.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// Unless the figure is in doubt, a burst waits until the interface carries less than this part of it.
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

/// What is known of the machine's rate, and when to measure it again.
struct Figure {
    /// Bytes a second, in and out.
    peaks: [f64; 2],
    /// `None` until the first.
    last_burst: Option<Instant>,
    /// How long after that a figure that is in doubt is measured again.
    pause: Duration,
}

impl Figure {
    const UNKNOWN: Self = Self { peaks: [0.0; 2], last_burst: None, pause: Duration::ZERO };

    /// The interface now carries what is `seen`.
    fn wants_burst(&self, now: Instant, seen: [f64; 2], limits_plans: bool) -> bool {
        let Some(last) = self.last_burst else { return true };
        let is_quiet = seen[0].max(seen[1]) <= QUIET * self.peaks[0];
        let is_in_doubt =
            limits_plans && self.pause < LONGEST_PAUSE || is_quiet && self.pause == FIRST_PAUSE;
        is_in_doubt && now - last >= self.pause || is_quiet && now - last >= LONGEST_PAUSE
    }

    /// To be followed by [`Self::raise`].
    fn note_burst(&mut self, now: Instant, rates: [f64; 2]) {
        self.pause = (2 * self.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        if self.last_burst.replace(now).is_some_and(|last| now - last >= LONGEST_PAUSE) {
            let has_halved = [0, 1].into_iter().any(|way| 2.0 * rates[way] < self.peaks[way]);
            self.pause = if has_halved { FIRST_PAUSE } else { LONGEST_PAUSE };
            self.peaks = [0.0; 2];
        }
    }

    /// Returns the figure if there is news to advertise.
    fn raise(&mut self, seen: [f64; 2]) -> Option<Throughput> {
        self.last_burst?;
        [0, 1].into_iter().find(|&way| seen[way] > self.peaks[way] * NOTABLE_RISE)?;
        self.peaks = [0, 1].map(|way| seen[way].max(self.peaks[way]));
        let [inbound, outbound] = self.peaks.map(|peak| Rate { bytes_per_second: peak * USABLE });
        Some(Throughput { inbound, outbound })
    }
}

pub async fn measure(context: Arc<Context>) {
    let (mut ticks, mut before) = (ticks(SAMPLE_INTERVAL), Counters::read());
    let mut figure = Figure::UNKNOWN;
    let first_burst = Instant::now() + FIRST_BURST;
    loop {
        ticks.tick().await;
        let now = Counters::read();
        let mut seen = now.rates_since(std::mem::replace(&mut before, now));
        let may_disturb = figure.last_burst.is_none() || !context.site_proxies.any_runs();
        if now.at >= first_burst
            && may_disturb
            && figure.wants_burst(now.at, seen, limits_plans(&context))
            && let Some(rates) = burst(&context).await
        {
            figure.note_burst(now.at, rates);
            seen = rates;
        }
        if let Some(throughput) = figure.raise(seen) {
            context.fabric.set_throughput(throughput);
        }
    }
}

/// Whether the site's gateways are taken to move less than its links do.
fn limits_plans(context: &Context) -> bool {
    let site = context.fabric.peer().site;
    let network = context.fabric.network();
    network.uplinks.get(&site).is_some_and(|uplink| {
        uplink.gateways_in == Some(network.inbound(site))
            || uplink.gateways_out == Some(network.outbound(site))
    })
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a gateway whose links carry 500 for an hour, and lists the seconds of its bursts and the
    /// peak after each. `burst` gives a burst's rate by its second.
    fn bursts(traffic: impl Fn(u64) -> f64, burst: impl Fn(u64) -> f64) -> Vec<(u64, f64)> {
        let start = Instant::now();
        let mut figure = Figure::UNKNOWN;
        let mut bursts = Vec::new();
        for second in 0..3600 {
            let now = start + Duration::from_secs(second);
            if figure.wants_burst(now, [traffic(second); 2], figure.peaks[0] < 500.0) {
                figure.note_burst(now, [burst(second); 2]);
                figure.raise([burst(second); 2]);
                bursts.push((second, figure.peaks[0]));
            }
        }
        bursts
    }

    #[test]
    fn a_first_figure_that_is_far_too_low_is_mended_although_the_gateway_is_never_quiet() {
        let while_starting = |second| if second < 20 { 28.0 } else { 1000.0 };
        assert_eq!(
            bursts(|_| 25.0, while_starting),
            [(0, 28.0), (5, 28.0), (15, 28.0), (35, 1000.0)]
        );
    }

    #[test]
    fn so_is_a_later_one() {
        let with_a_bad_moment = |second| if second == 605 { 28.0 } else { 1000.0 };
        let seen = bursts(|second| if second <= 605 { 0.0 } else { 25.0 }, with_a_bad_moment);
        assert_eq!(seen, [(0, 1000.0), (5, 1000.0), (605, 28.0), (610, 1000.0)]);
    }

    #[test]
    fn a_gateway_that_is_truly_slow_is_soon_left_to_its_work() {
        assert_eq!(bursts(|_| 90.0, |_| 100.0).last(), Some(&(635, 100.0)));
    }
}
