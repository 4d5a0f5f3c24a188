//! The site's accounts as Prometheus's counters, added up when they are asked for.

use std::sync::Arc;

use gridspan_model::Site;
use gridspan_protocol::usage::{Amounts, Quarter};
use prometheus::{
    CounterVec, Opts,
    core::{Collector, Desc},
    proto::MetricFamily,
};

use super::Accounts;

type Reading = fn(&Amounts) -> f64;

/// Each user's totals at one site.
#[derive(Clone)]
pub struct UsageMetrics {
    accounts: Arc<Accounts>,
    counters: [(CounterVec, Reading); 3],
}

impl UsageMetrics {
    pub fn new(accounts: Arc<Accounts>, site: Site) -> prometheus::Result<Self> {
        let counter = |name: &str, help: &str, reading: Reading| {
            let about = Opts::new(name, help).const_label("site", site.to_string());
            CounterVec::new(about, &["user"]).map(|counter| (counter, reading))
        };
        let counters = [
            counter("gridspan_core_seconds_total", "Of kernels and ranks at this site", |used| {
                used.core_microseconds as f64 / 1e6
            })?,
            counter("gridspan_gpu_seconds_total", "Of kernels and ranks at this site", |used| {
                used.gpu_microseconds as f64 / 1e6
            })?,
            counter("gridspan_wide_area_bytes_total", "Moved for the work at this site", |used| {
                used.wide_area_bytes as f64
            })?,
        ];
        Ok(Self { accounts, counters })
    }
}

impl Collector for UsageMetrics {
    fn desc(&self) -> Vec<&Desc> {
        self.counters.iter().flat_map(|(counter, _)| counter.desc()).collect()
    }

    fn collect(&self) -> Vec<MetricFamily> {
        let totals = self.accounts.totals(&(Quarter(0)..Quarter(u32::MAX)));
        let family = |(counter, reading): &(CounterVec, Reading)| {
            counter.reset();
            for (user, amounts) in &totals {
                counter.with_label_values(&[user.to_string()]).inc_by(reading(amounts));
            }
            counter.collect()
        };
        self.counters.iter().flat_map(family).collect()
    }
}
