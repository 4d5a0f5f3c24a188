//! A host's part in a survey's index: it reads a file's headers, unless it can vouch for an earlier reading.

use std::time::SystemTime;

use gridspan_model::{codec, job::SiteFile};
use gridspan_protocol::scans::{Scan, Scanned, Voucher};
use gridspan_sources::is_assembled;
use gridspan_storage::{
    exports,
    input::{
        FileSource,
        vouchers::{Writers, has_settled, stamp_will_show_writes},
    },
};

use crate::assembled::sources;

/// Scans the files that one machine exports.
pub struct Scanner {
    file_source: FileSource,
    writers: Writers,
}

impl Scanner {
    pub fn new(file_source: FileSource) -> Self {
        Self { file_source, writers: Writers::default() }
    }

    /// `held` came with the answer that the asker has from an earlier scan. It blocks.
    pub fn scan(
        &self,
        scan: &Scan,
        held: Option<Voucher>,
        now: SystemTime,
    ) -> Result<Scanned, String> {
        if is_assembled(&scan.file().path) {
            return scan_object(scan, held);
        }
        let before = self.voucher(scan.file(), now);
        if held.is_some() && held == before {
            return Ok(Scanned::Unchanged);
        }
        let found = match scan {
            Scan::Chunks(file, split) => {
                codec::encode(&self.file_source.divide(file.clone(), split)?)
            }
            Scan::Headers(input, split, words) => {
                codec::encode(&self.file_source.headers(input, split, words)?)
            }
        };
        let voucher = before.filter(|_| self.voucher(scan.file(), now) == before);
        Ok(Scanned::Read { found, voucher })
    }

    /// `None` if the file is no longer as it was listed, or if a write to it could go unseen.
    fn voucher(&self, listed: &SiteFile, now: SystemTime) -> Option<Voucher> {
        let file = self.file_source.open(listed).ok()?;
        let rules = exports::rules_for(&self.file_source.exports, &file).ok()?;
        if rules.verify {
            None
        } else if exports::is_in_memory(&file) {
            self.writers.quiet_spell(&file).map(Voucher::Watch)
        } else if !has_settled(&file, now) {
            None
        } else if stamp_will_show_writes(&file) {
            Some(Voucher::Stamp)
        } else {
            let is_immutable = rules.immutable && exports::has_writer(&file) != Some(true);
            is_immutable.then_some(Voucher::Immutable)
        }
    }
}

/// An object's stamp changes with its bytes, and each read is held to it.
fn scan_object(scan: &Scan, held: Option<Voucher>) -> Result<Scanned, String> {
    let found = match scan {
        _ if held == Some(Voucher::Immutable) => return Ok(Scanned::Unchanged),
        Scan::Chunks(file, split) => codec::encode(&sources().divide(file.clone(), split)?),
        Scan::Headers(input, split, words) => {
            codec::encode(&sources().headers(input, split, words)?)
        }
    };
    Ok(Scanned::Read { found, voucher: Some(Voucher::Immutable) })
}
