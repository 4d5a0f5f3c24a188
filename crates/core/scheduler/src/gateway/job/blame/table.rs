//! Where a chunk that has failed may be tried again, from the evidence alone.
//!
//! A bad node fails fast and so is always free. A retry therefore waits for the node that is
//! likeliest to succeed, but not for ever.

/// What a site knows of one chunk's failures.
#[derive(Clone, Copy, Debug)]
pub struct Evidence {
    /// It has failed `MAX_FAILURES` times.
    pub is_given_up: bool,
    /// The last failure is so long ago that its cause may have passed, or no better node is coming.
    pub is_old: bool,
    /// The failures are not the fault of single nodes.
    pub is_conclusive: bool,
    /// Some node's last chunk succeeded.
    pub has_trusted: bool,
    /// The best nodes that the site has, beside those where the chunk has failed.
    pub best: Retry,
}

/// Which nodes may try the chunk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Retry {
    /// The scheduler must find another site, or condemn it.
    Nowhere,
    Trusted,
    TrustedOnOtherHost,
    OtherHost,
    OtherNode,
    Anywhere,
}

impl Evidence {
    pub fn retry(self) -> Retry {
        match self {
            Self { is_old: true, .. } => Retry::Anywhere,
            Self { is_given_up: false, best, .. } => best,
            Self { is_conclusive: false, has_trusted: true, .. } => Retry::Trusted,
            Self { .. } => Retry::Nowhere,
        }
    }
}
