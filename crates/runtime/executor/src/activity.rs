//! Ends a kernel that a signal keeps stopped.

use std::{
    io,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use crate::{Error, sandbox::Sandbox};

/// A kernel is first looked at after this time, so short chunks cost nothing.
const INTERVAL: Duration = Duration::from_secs(2);

/// A kernel that a signal has kept stopped at so many looks in a row gives up its slot, since there
/// may be no other on which to repeat its chunk. Looks are counted, and not time, because the whole
/// node may have been suspended.
const MOST_STOPPED_LOOKS: u32 = 15;

/// What has been seen of one runner's kernels.
#[derive(Default)]
pub(crate) struct Activity {
    /// The next kernel gets so many more looks, since those that were ended may have paused on
    /// purpose.
    extra_looks: AtomicU32,
}

impl Activity {
    /// Watches the sandbox's programs until the `chunk` ends, or has long been stopped.
    pub(crate) async fn during<T>(
        &self,
        sandbox: &Sandbox,
        chunk: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let mut chunk = std::pin::pin!(chunk);
        let mut earlier = None;
        let mut stopped_looks = 0;
        let most_looks = MOST_STOPPED_LOOKS.saturating_add(self.extra_looks.load(Relaxed));
        while stopped_looks < most_looks {
            if let Ok(outcome) = tokio::time::timeout(INTERVAL, &mut chunk).await {
                return outcome;
            }
            let used = sandbox.processor_time();
            let change = earlier.replace(used).map(|it| used.abs_diff(it));
            let is_stopped = change == Some(Duration::ZERO) && sandbox.is_stopped();
            stopped_looks = if is_stopped { stopped_looks + 1 } else { 0 };
        }
        self.extra_looks.fetch_max(most_looks.saturating_mul(2), Relaxed);
        let seconds = (INTERVAL * most_looks).as_secs();
        Err(io::Error::other(format!("a signal has kept the kernel stopped for {seconds} s"))
            .into())
    }
}
