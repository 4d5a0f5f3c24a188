//! A replica's part in a running job: it collects partials and makes the result.

mod interface;

pub use interface::*;
