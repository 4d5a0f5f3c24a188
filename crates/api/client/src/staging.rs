//! Puts a survey in the sites' caches ahead of its job.

use std::{
    collections::BTreeSet,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use gridspan_model::{Needs, Site, job::Split};
use gridspan_protocol::{cache::Staging, client_api::ApiRequest};

use crate::{
    Client, Error, Location,
    options::{WantedOrder, selection},
    survey::WantedInput,
};

impl Client {
    /// Returns once every site has cached its share, or has no room for more. After a fault it
    /// carries on from what is cached by then. With no `sites`, all that have nodes take part.
    pub async fn stage(
        &self,
        (inputs, split): &(Vec<Location>, Split),
        order: WantedOrder,
        sites: BTreeSet<Site>,
        observe: impl FnMut(&Staging),
    ) -> Result<Staging, Error> {
        if let Some(unknown) = sites.iter().find(|site| !self.sites.contains(site)) {
            return Err(Error::Invalid(format!("--sites: the consortium has no site {unknown}")));
        }
        let (observe, advances) = (Mutex::new(observe), AtomicU64::new(0));
        let selection = selection(inputs, split, self.site);
        let wanted = WantedInput { order, ..WantedInput::whole(selection) };
        let attempt = || async {
            let (survey, listed) = self.survey(&wanted, None).await?;
            let mut needs = Needs { sites: sites.clone(), ..Needs::default() };
            listed.rules.confine(&mut needs).map_err(Error::Forbidden)?;
            let mut connection = self.gateways.open(&ApiRequest::Stage { survey, needs }).await?;
            loop {
                let staging: Staging = connection.answer().await?;
                let has_fetched = staging.sites.values().any(|it| it.fetched > 0);
                advances.fetch_add(has_fetched.into(), Relaxed);
                observe.lock().unwrap()(&staging);
                if staging.is_finished {
                    return Ok(staging);
                }
            }
        };
        self.retry_while_changing(attempt, || advances.load(Relaxed)).await
    }
}
