//! At which site a user is working. A user's certificate is good at all of them.

use std::{env, io, time::Duration};

use futures::future::select_ok;
use gridspan_model::{Role, Site, config::SiteConfig};
use gridspan_transport::Credentials;
use tokio::time::timeout;

use crate::networks::subnet_of;

const SITE_VARIABLE: &str = "GRIDSPAN_SITE";

/// The time allowed for other sites' names to be looked up, and for a gateway on this host's own
/// subnet to answer.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);

/// The site that `$GRIDSPAN_SITE` names, or else one with a gateway on this host's subnet, or else
/// the certificate's. That a gateway answers is not enough: it may do so from afar, and the user's
/// paths would then mean another site's files.
pub async fn local_site(credentials: &Credentials, sites: &[SiteConfig]) -> io::Result<Site> {
    let me = credentials.peer();
    if me.role != Role::User {
        return Ok(me.site);
    }
    if let Ok(name) = env::var(SITE_VARIABLE) {
        let named = sites.iter().map(|site| site.name).find(|site| site.to_string() == name);
        let advice = "name one of the consortium's sites, or run `gridspan renew` if it is new";
        return named.ok_or(io::Error::other(format!("{SITE_VARIABLE}={name}: {advice}")));
    }
    let gateways = sites.iter().flat_map(SiteConfig::gateway_peers);
    let (own, others): (Vec<_>, Vec<_>) = gateways.partition(|(peer, _)| peer.site == me.site);
    for (_, entry) in own {
        if subnet_of(&entry.inside).await.is_some() {
            return Ok(me.site);
        }
    }
    // Sites may use the same private addresses, so the gateway's certificate decides.
    let attempts = Vec::from_iter(others.into_iter().map(|(_, entry)| {
        Box::pin(async {
            subnet_of(&entry.inside).await.ok_or(())?;
            let (peer, _) =
                gridspan_transport::dial(credentials, &entry.inside).await.or(Err(()))?;
            Ok::<_, ()>(peer.site)
        })
    }));
    if attempts.is_empty() {
        return Ok(me.site);
    }
    let found = timeout(SEARCH_TIMEOUT, select_ok(attempts)).await;
    Ok(found.ok().and_then(Result::ok).map_or(me.site, |(site, _)| site))
}
