//! How a communicator's sites come to plan from the same measurements, without waiting for them.
//!
//! One site announces its own as it enters a call, if they have changed. A call is planned from
//! those that held some calls earlier, which every site has usually heard long before.

use std::{collections::BTreeMap, sync::Arc};

use gridspan_model::ChunkSet;

use super::Measurements;

/// What one site has heard from the announcing one, by the numbers of the calls.
#[derive(Debug, Default)]
pub struct Agreement {
    heard: ChunkSet,
    announced: BTreeMap<u64, Arc<Measurements>>,
}

impl Agreement {
    /// At the announcing site, which enters a call. Returns what the others must [`hear`](Self::hear).
    pub fn announce(&mut self, call: u64, fresh: Arc<Measurements>) -> Option<Arc<Measurements>> {
        let before = self.announced.range(..call).next_back();
        let news = before.is_none_or(|(_, before)| !before.resembles(&fresh)).then_some(fresh);
        self.hear(call, news.clone());
        news
    }

    /// Calls may be heard of in any order, since non-blocking ones begin on several threads.
    pub fn hear(&mut self, call: u64, news: Option<Arc<Measurements>>) {
        self.heard.insert(call..call + 1);
        self.announced.extend(news.map(|news| (call, news)));
    }

    /// The measurements that held in this call. The error is a call that has yet to be heard of.
    pub fn as_of(&self, call: u64) -> Result<Arc<Measurements>, u64> {
        if let Some(gap) = self.heard.gaps(0..call + 1).first() {
            return Err(gap.start);
        }
        let latest = self.announced.range(..=call).next_back();
        Ok(latest.map(|(_, measurements)| measurements.clone()).unwrap_or_default())
    }

    /// No earlier call will be asked about.
    pub fn forget_before(&mut self, call: u64) {
        while self.announced.range(..=call).nth(1).is_some() {
            self.announced.pop_first();
        }
    }
}
