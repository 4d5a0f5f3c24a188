//! The rules that bind kept outputs now. Their exports are asked, and the log remembers the answer, so
//! that it holds at every site while those exports are out of reach.

use std::time::Duration;

use gridspan_model::{
    Site, User,
    export::{Access, Rules},
    job::{Earlier, Keeping, Survey},
};
use gridspan_protocol::{
    chain::{ChainRequest, ChainStep},
    client_api::ApiError,
    exports::FolderRules,
    request::{Request, Response},
};
use tokio::time::timeout;

use crate::{
    gateway::{Context, export_rules, relay},
    held,
};

/// A stage is to outlast its export, whose disk may hang.
const EXPORT_PATIENCE: Duration = Duration::from_secs(5);

/// The one check before kept bytes go to a job or to a user's machine.
pub async fn require_released(
    context: &Context,
    earlier: &Earlier,
    reader: &Access,
) -> Result<(), ApiError> {
    let keeping = present_keeping(context, reader.user, earlier).await?;
    let refusal = keeping.and_then(|keeping| keeping.refusal(reader));
    refusal.map_or(Ok(()), |why| Err(ApiError::Forbidden(format!("{earlier}: {why}"))))
}

/// How the job that a reader names is kept now. A client has written the reader's own copy of that.
pub async fn present_keeping(
    context: &Context,
    user: User,
    earlier: &Earlier,
) -> Result<Option<Keeping>, ApiError> {
    let Some(named) = earlier.keeping() else { return Ok(None) };
    match keeping_of(context, user, &earlier.job).await? {
        Some(keeping) if keeping.dataset == named.dataset => Ok(Some(keeping)),
        _ => Err(ApiError::Invalid(earlier.removed())),
    }
}

/// `None` if the user has no kept job of this id.
pub async fn keeping_of(
    context: &Context,
    user: User,
    id: &str,
) -> Result<Option<Keeping>, ApiError> {
    let ask = |request| relay::ask(context, context.fabric.peer(), Request::Chain(request));
    let status = match ask(ChainRequest::Find(user, id.into())).await {
        Response::Job(status) => status,
        Response::NoSuchJob => return Ok(None),
        other => return Err(unanswered(other)),
    };
    let Some(work) = status.spec.work.divisible() else { return Ok(None) };
    let Some(mut keeping) = work.chain.keeping.clone() else { return Ok(None) };
    if keeping.rules.listed_in.is_empty() && work.survey.is_exported() {
        let _ =
            timeout(EXPORT_PATIENCE, add_folders(context, work.whole_survey(), &mut keeping.rules))
                .await;
    }
    for exporter in Vec::from_iter(keeping.rules.listed_in.keys().copied()) {
        if let Ok(Some(rules)) = timeout(EXPORT_PATIENCE, hear(context, &keeping, exporter)).await
            && rules != keeping.rules_from(exporter)
        {
            keeping.heard.insert(exporter, rules.clone());
            match ask(ChainRequest::Take(ChainStep::Hear { job: status.job, exporter, rules }))
                .await
            {
                Response::Confirmed => {}
                other => return Err(unanswered(other)),
            }
        }
    }
    Ok(Some(keeping))
}

fn unanswered(response: Response) -> ApiError {
    ApiError::Unavailable(match response {
        Response::Unavailable { why, .. } => why,
        _ => "the scheduler did not answer".into(),
    })
}

/// A folder that gives no rules loosens none. Nor does it end a stage, which may be the survey's last copy.
async fn hear(context: &Context, keeping: &Keeping, exporter: Site) -> Option<Rules> {
    let folders = Vec::from_iter(keeping.rules.listed_in[&exporter].iter().cloned());
    let answers = export_rules::ask(context, exporter, &folders).await?;
    let each = answers.into_iter().zip(&folders).map(|(answer, folder)| match answer {
        // It may be a namesake, but nothing else could ever lift a bar.
        FolderRules::Known(Rules { users, .. }) if folder.inode.is_none() => {
            Rules { users, ..keeping.rules_from(exporter) }
        }
        FolderRules::Known(rules) => keeping.binding_part(&rules),
        // Unlike the other rules, this one destroys nothing.
        FolderRules::OfNamesake(Rules { users, .. }) => {
            keeping.rules_from(exporter).and(Rules { users, ..Rules::default() })
        }
        FolderRules::Withdrawn | FolderRules::Unknown => keeping.rules_from(exporter),
    });
    each.reduce(Rules::and)
}

/// Release 0.5 noted no folders, but its list of inputs has their names.
async fn add_folders(
    context: &Context,
    survey: &Survey,
    rules: &mut Rules,
) -> Result<(), ApiError> {
    let (listing, _) = held::load_manifest(&context.fabric, &survey.manifest).await?;
    for file in listing.segments().flatten().map(|segment| segment.input.file) {
        rules.add_folders(file.site, file.path.parent().map(|folder| folder.to_owned().into()));
    }
    Ok(())
}
