//! Reads a range of an exported file.
//!
//! Bytes are used only if the file was still unchanged after they were read, so no byte of a changed
//! file ever leaves. A site that has the range cached asks for its digest instead.

mod open_range;

use gridspan_model::{Digest, job::SiteFile};
use gridspan_protocol::{
    cache::{Terms, Version},
    call::Read,
    get::{Form, Get},
};
use gridspan_scheduler::gateway::SourceFault;
use gridspan_transport::Stream;

pub use self::open_range::{OpenRange, serve_here};
use crate::get::Answer;

pub fn out_of_reach(file: &SiteFile, why: impl std::fmt::Display) -> SourceFault {
    SourceFault::OutOfReach(format!("{}:{}: {why}", file.site, file.path.display()))
}

pub fn fatal(file: &SiteFile, why: impl std::fmt::Display) -> SourceFault {
    SourceFault::Fatal(format!("{}:{}: {why}", file.site, file.path.display()))
}

/// The digest that a range has now, of which the caller has `cached` this version.
pub async fn ask_digest(
    stream: std::io::Result<Stream>,
    request: Read,
    cached: Version,
) -> Result<(Terms, Digest), SourceFault> {
    let file = request.file.clone();
    let mut answer =
        Answer::ask(stream, Get { form: Form::Digest(cached), ..request.into() }).await?;
    let bytes = answer.take(size_of::<Digest>() as u64).await?;
    let terms = answer.terms().cloned().ok_or_else(|| out_of_reach(&file, "it has no terms"))?;
    Ok((terms, Digest(bytes.as_chunks().0[0])))
}
