//! A bug for the checkers to catch, in test builds only.

use super::frame::{Frame, Topic};

/// Hands over the previous call's data in place of a call's own, once on each stream.
pub struct StaleMessage {
    armed: bool,
    previous: Vec<u8>,
}

impl StaleMessage {
    pub fn from_environment() -> Self {
        let armed = std::env::var("GRIDSPAN_PLANT").is_ok_and(|plant| plant == "stale-message");
        Self { armed, previous: Vec::new() }
    }

    pub fn swap(&mut self, mut frame: Frame) -> Frame {
        if self.armed
            && matches!(frame.header.topic, Topic::Whole | Topic::Value(_) | Topic::Carried(_))
        {
            let previous = std::mem::replace(&mut self.previous, frame.body.clone());
            if previous.len() == frame.body.len() && previous != frame.body {
                (frame.body, self.armed) = (previous, false);
            }
        }
        frame
    }
}
