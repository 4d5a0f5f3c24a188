//! Reads a range of an exported file.
//!
//! Bytes are used only if the file was still unchanged after they were read, so no byte of a changed
//! file ever leaves. A site that has the range cached asks for its digest instead.

mod assembled_range;
mod exported_file;
mod open_range;
pub mod remote;

use gridspan_daemon::get::{PATIENCE, Refusal};
use gridspan_io::transfer::within;
use gridspan_model::{Digest, job::SiteFile};
use gridspan_protocol::{
    cache::{Terms, Version},
    call::{Call, Read},
    get::Get,
};
use gridspan_site::gateway::SourceFault;
use gridspan_storage::passing::is_passing;
use gridspan_transport::{Stream, wire};

pub use self::open_range::{OpenRange, serve_here};

/// The answer to a [`Call::Hash`], which heartbeats precede.
pub type Hashed = Result<(Terms, Digest), Refusal>;

pub fn out_of_reach(file: &SiteFile, why: impl std::fmt::Display) -> SourceFault {
    SourceFault::OutOfReach(format!("{}:{}: {why}", file.site, file.path.display()))
}

pub fn fatal(file: &SiteFile, why: impl std::fmt::Display) -> SourceFault {
    SourceFault::Fatal(format!("{}:{}: {why}", file.site, file.path.display()))
}

/// What it means for a job that this error kept its file from being read.
pub fn fault_of(file: &SiteFile, error: impl std::fmt::Display) -> SourceFault {
    if is_passing(&error) { out_of_reach(file, error) } else { fatal(file, error) }
}

/// The digest that a range has now, of which the caller has `cached` this version.
pub async fn ask_digest(
    stream: std::io::Result<Stream>,
    request: Read,
    cached: Version,
) -> Result<(Terms, Digest), SourceFault> {
    let name = Get::from(request.clone()).name;
    let exchange = async {
        let mut stream = stream?;
        wire::write(&mut stream, &Call::Hash(request, cached)).await?;
        loop {
            let heard: Option<Hashed> = within(PATIENCE, wire::read(&mut stream)).await?;
            if let Some(hashed) = heard {
                return std::io::Result::Ok(hashed);
            }
        }
    };
    let hashed =
        exchange.await.map_err(|error| gridspan_daemon::get::out_of_reach(&name, error))?;
    hashed.map_err(|refusal| refusal.into_fault(&name))
}
