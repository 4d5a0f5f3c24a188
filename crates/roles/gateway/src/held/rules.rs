//! The rules that bind kept outputs now. Their exports are asked, and the log remembers the answer, so
//! that it holds at every site while those exports are out of reach.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_model::{
    Site, User,
    export::{Access, Rules},
    job::{Divisible, Earlier, Keeping, Origin},
};
use gridspan_protocol::{
    chain::{ChainRequest, ChainStep},
    client_api::ApiError,
    request::{JobStatus, Request, Response},
};
use gridspan_store::held;
use tokio::time::timeout;

use super::hearing::{Doubts, Hearing, hear};
use crate::{Context, relay};

/// A stage is to outlast its export, whose disk may hang.
const EXPORT_PATIENCE: Duration = Duration::from_secs(5);

/// The one check before kept bytes go to a job or to a user's machine. Returns how they are kept now.
pub async fn require_released(
    context: &Context,
    earlier: &Earlier,
    reader: &Access,
) -> Result<Option<Keeping>, ApiError> {
    let keeping = present_keeping(context, reader.user, earlier).await?;
    let refusal = keeping.as_ref().and_then(|keeping| keeping.refusal(reader));
    refusal.map_or(Ok(keeping), |why| Err(ApiError::Forbidden(format!("{earlier}: {why}"))))
}

/// How the job that a reader names is kept now. A client has written the reader's own copy of that.
pub async fn present_keeping(
    context: &Context,
    user: User,
    earlier: &Earlier,
) -> Result<Option<Keeping>, ApiError> {
    let Some(named) = earlier.keeping() else { return Ok(None) };
    let (mut keeping, doubts) = (refresh(context, user, &earlier.job).await?)
        .filter(|(keeping, _)| keeping.dataset == named.dataset)
        .ok_or_else(|| ApiError::Invalid(earlier.removed()))?;
    for (exporter, Doubts { limits, mistake }) in doubts {
        if let Some(why) = mistake {
            return Err(ApiError::Forbidden(format!("{earlier}: {exporter}:{why}")));
        }
        if limits != Rules::default() {
            keeping.heard.insert(exporter, keeping.rules_from(exporter).and(limits));
        }
    }
    Ok(Some(keeping))
}

/// By the rules that are certain. `None` if the user has no kept job of this id.
pub async fn keeping_of(
    context: &Context,
    user: User,
    id: &str,
) -> Result<Option<Keeping>, ApiError> {
    Ok(refresh(context, user, id).await?.map(|(keeping, _)| keeping))
}

async fn refresh(
    context: &Context,
    user: User,
    id: &str,
) -> Result<Option<(Keeping, BTreeMap<Site, Doubts>)>, ApiError> {
    let Some(status) = find(context, user, id).await? else { return Ok(None) };
    let Some(work) = status.spec.work.divisible() else { return Ok(None) };
    let Some(mut keeping) = work.chain.keeping.clone() else { return Ok(None) };
    let mut unnoted = Rules::default();
    let _ = timeout(EXPORT_PATIENCE, add_unnoted_folders(context, user, work, &mut unnoted)).await;
    let mut doubts = BTreeMap::new();
    for (exporter, folders) in keeping.present_rules().and(unnoted).listed_in {
        let hearing = timeout(EXPORT_PATIENCE, hear(context, &keeping, exporter, &folders)).await;
        let Ok(Some(Hearing { mut rules, doubts: own_doubts })) = hearing else { continue };
        doubts.insert(exporter, own_doubts);
        // The jobs that they were found through may be removed, and later jobs inherit them.
        if keeping.rules.listed_in.get(&exporter) != Some(&folders) {
            rules.listed_in.insert(exporter, folders);
        }
        if rules != keeping.rules_from(exporter) {
            keeping.heard.insert(exporter, rules.clone());
            let step = ChainStep::Hear { job: status.job, exporter, rules };
            match ask(context, ChainRequest::Take(step)).await {
                Response::Confirmed => {}
                other => return Err(unanswered(other)),
            }
        }
    }
    Ok(Some((keeping, doubts)))
}

async fn ask(context: &Context, request: ChainRequest) -> Response {
    relay::ask(context, context.fabric.peer(), Request::Chain(request)).await
}

async fn find(context: &Context, user: User, id: &str) -> Result<Option<Box<JobStatus>>, ApiError> {
    match ask(context, ChainRequest::Find(user, id.into())).await {
        Response::Job(status) => Ok(Some(status)),
        Response::NoSuchJob => Ok(None),
        other => Err(unanswered(other)),
    }
}

fn unanswered(response: Response) -> ApiError {
    ApiError::Unavailable(match response {
        Response::Unavailable { why, .. } => why,
        _ => "the scheduler did not answer".into(),
    })
}

/// Release 0.5 noted no folders. But a job has the names of its files, and of the jobs that it has read.
async fn add_unnoted_folders(
    context: &Context,
    user: User,
    work: &Divisible,
    rules: &mut Rules,
) -> Result<(), ApiError> {
    let mut pending = vec![work.clone()];
    let mut seen = BTreeSet::new();
    while let Some(work) = pending.pop() {
        let Some(keeping) = &work.chain.keeping else { continue };
        if keeping.rules.listed_in.is_empty() {
            add_files(context, &work, rules).await?;
        }
        for earlier in work.earlier() {
            // Since 0.6 a job notes its split, and inherits the folders.
            let Some(named) = earlier.keeping().filter(|named| named.split.is_none()) else {
                continue;
            };
            if seen.insert(named.dataset)
                && let Some(status) = find(context, user, &earlier.job).await?
                && let Some(source) = status.spec.work.divisible()
                && source.chain.keeping.as_ref().is_some_and(|now| now.dataset == named.dataset)
            {
                pending.push(Divisible::clone(source));
            }
        }
    }
    Ok(())
}

async fn add_files(context: &Context, work: &Divisible, rules: &mut Rules) -> Result<(), ApiError> {
    let mut files = Vec::new();
    if work.survey.is_exported() {
        let manifest = &work.whole_survey().manifest;
        let (listing, _) = held::load_manifest(&context.fabric, manifest).await?;
        files.extend(listing.segments().flatten().map(|segment| segment.input.file));
    }
    files.extend(work.files.iter().filter_map(|file| match &file.origin {
        Origin::Exported(file) => Some(file.clone()),
        Origin::Uploaded(_) => None,
    }));
    files.sort_by_key(|file| file.site);
    for of_site in files.chunk_by(|one, other| one.site == other.site) {
        rules.add_folders(of_site[0].site, of_site.iter().map(|file| file.path.clone().into()));
    }
    Ok(())
}
