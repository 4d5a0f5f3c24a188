//! Answers `gridspan usage` and `gridspan chunks`, from every site's own accounts.

use std::{ops::Range, time::Duration};

use futures::future::join_all;
use gridspan_daemon::calls;
use gridspan_io::tasks::blocking;
use gridspan_model::{JobId, Peer, Role, Site};
use gridspan_protocol::{
    activity,
    call::Call,
    request::{Operation, Request, Response},
    usage::{Attempt, Attempts, Quarter, Query, REPORTING_INTERVAL, SiteTotals, Usage},
};
use gridspan_report::kernels::{SiteAttempts, summarise};
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use crate::{Context, relay};

/// A user sees their own. An operator sees all at their site, and their site's users everywhere.
pub async fn usage(context: &Context, caller: Peer, period: Range<Quarter>) -> Usage {
    let me = context.fabric.peer();
    let query = Query { period, user: (caller.role == Role::User).then(|| caller.user()) };
    let call = Call::SiteUsage(query.clone());
    let config = context.fabric.config();
    let membership = context.fabric.credentials().membership();
    let ask_site = async |site: Site| {
        let gateways = config.gateways().map(|(gateway, _)| gateway);
        let gateways = Vec::from_iter(gateways.filter(|gateway| gateway.site == site));
        // Each copies the others' accounts, so that no lost disk takes back what has been shown.
        let answers = join_all(Vec::from_iter(
            gateways.iter().map(|&at| ask::<SiteTotals>(context, at, &call)),
        ))
        .await;
        let has_joined = |&gateway: &Peer| {
            membership.as_ref().is_none_or(|known| known.member(gateway).is_some())
        };
        let silent =
            gateways.iter().zip(&answers).find(|(at, answer)| answer.is_none() && has_joined(at));
        let gap = silent.map(|(gateway, _)| format!("{gateway} does not answer"));
        let best = answers.into_iter().flatten().reduce(|mut all, other| {
            for (user, amounts) in other.users {
                let known = all.users.entry(user).or_default();
                *known = known.zip(amounts, u64::max);
            }
            SiteTotals { gap: all.gap.or(other.gap), ..all }
        });
        let best = best.map(|best| SiteTotals { gap: gap.or(best.gap), ..best });
        (site, best.unwrap_or_else(|| nothing_since("it does not answer")))
    };
    let sites = Vec::from_iter(config.sites.iter().map(|site| site.name));
    let stored = relay::ask(context, me, Request::Operate(Operation::Stored));
    let (sites, stored) = tokio::join!(join_all(sites.into_iter().map(ask_site)), stored);
    let stored_bytes = match stored {
        Response::Stored(mut all) => {
            all.retain(|owner, _| query.user.map_or(owner.site == me.site, |user| user == *owner));
            Ok(all)
        }
        Response::Unavailable { why, .. } => Err(why),
        _ => Err("the scheduler does not answer".into()),
    };
    let dismissed = dismissed_since(context, query.period.start).into_iter();
    let dismissed = dismissed.map(|site| (site, nothing_since("it has been dismissed")));
    Usage { sites: dismissed.chain(sites).collect(), stored_bytes }
}

fn nothing_since(why: &str) -> SiteTotals {
    SiteTotals { gap: Some(why.into()), ..SiteTotals::default() }
}

/// The sites that have left, and taken their accounts along. Versions follow the clock.
fn dismissed_since(context: &Context, start: Quarter) -> Vec<Site> {
    let Some(known) = context.fabric.credentials().membership() else { return Vec::new() };
    let recent = known
        .retirements
        .iter()
        .filter(|record| Quarter::at(Duration::from_millis(record.before.0)) >= start);
    recent.map(|record| record.whom.site).filter(|&site| known.has_dismissed(site)).collect()
}

pub async fn usage_here(context: &Context, caller: Peer, query: Query) -> SiteTotals {
    // The last statements of a job that has just ended are still on their way.
    sleep(2 * REPORTING_INTERVAL).await;
    let silent = super::copy_from_partners(context).await;
    let accounts = context.accounts.clone();
    let add_up = move || {
        let recovered = accounts.recover(&query.period);
        let totals = accounts.totals(&query.period);
        // So that a crash takes back nothing that has been shown.
        let _ = accounts.save();
        (totals, recovered)
    };
    let (mut totals, recovered) = blocking(add_up).await;
    let here = context.fabric.peer().site;
    totals.retain(|user, _| match query.user {
        Some(asker) => asker == *user,
        None => caller.site == here || caller.site == user.site,
    });
    let unread = recovered.err().map(|error| format!("at {}, {error}", context.fabric.peer()));
    let unheard = silent.first().map(|partner| format!("{partner} does not answer"));
    SiteTotals { users: totals, gap: unread.or(unheard) }
}

/// The attempts that were made under any of these numbers of one job.
pub async fn attempts(context: &Context, numbers: Vec<JobId>) -> Attempts {
    let call = Call::Attempts(numbers);
    let gateways = Vec::from_iter(context.fabric.config().gateways().map(|(gateway, _)| gateway));
    let asking = gateways.iter().map(|&gateway| ask::<Vec<Attempt>>(context, gateway, &call));
    let answers = join_all(Vec::from_iter(asking)).await;
    let Attempts { mut sites, mut silent } = Attempts::default();
    for (gateway, answer) in gateways.into_iter().zip(answers) {
        match answer {
            Some(attempts) => sites.entry(gateway.site).or_default().extend(attempts),
            None => silent.push(gateway),
        }
    }
    silent.retain(|gateway| !sites.contains_key(&gateway.site));
    let drop_copies = move || {
        for attempts in sites.values_mut() {
            attempts.sort_by_key(|attempt| (attempt.chunk, attempt.ended, attempt.took));
            attempts.dedup_by_key(|attempt| (attempt.chunk, attempt.ended, attempt.took));
        }
        Attempts { sites, silent }
    };
    blocking(drop_copies).await
}

pub async fn attempts_here(context: &Context, numbers: Vec<JobId>) -> Vec<Attempt> {
    sleep(2 * REPORTING_INTERVAL).await;
    let accounts = context.accounts.clone();
    blocking(move || {
        let _ = accounts.save();
        let files = accounts.files.lock().unwrap();
        numbers.into_iter().flat_map(|job| files.attempts(job)).collect()
    })
    .await
}

pub async fn kernels_here(context: &Context, query: activity::Query) -> activity::Kernels {
    // So that a chunk that was running at the period's end is heard of as it was then.
    sleep(2 * REPORTING_INTERVAL).await;
    let accounts = context.accounts.clone();
    blocking(move || {
        // An attempt that ends meanwhile is then in both lists, and not in neither.
        let unended = accounts.books.lock().unwrap().unended.of(query.job);
        let _ = accounts.save();
        let ended = accounts.files.lock().unwrap().attempts(query.job);
        summarise(&SiteAttempts { ended, ..unended }, &query.period)
    })
    .await
}

async fn ask<T: DeserializeOwned>(context: &Context, gateway: Peer, call: &Call) -> Option<T> {
    context.fabric.network().reachable.contains(&gateway).then_some(())?;
    calls::ask_in_bulk(&context.fabric, gateway, call).await.ok()
}
