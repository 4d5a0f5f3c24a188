//! The wide-area tier of each collective. Nothing here touches a socket, a clock or a thread.

pub mod broadcast;
pub mod demand;
pub mod descent;
pub mod exchange;
pub mod plan;
pub mod reduce;
