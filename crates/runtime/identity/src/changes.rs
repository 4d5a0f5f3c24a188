//! A membership's text, abridged for a follower that has the one before.
//!
//! The text has a part for each gateway, and a change seldom touches more than one. So a part that
//! the follower has already is sent as its place in the earlier text. No true part is a number.

use std::collections::{HashMap, HashSet};

use gridspan_transport::SEPARATOR;

pub fn abridge(text: &str, earlier: &str) -> String {
    let places: HashMap<&str, usize> = earlier.split(SEPARATOR).zip(0..).collect();
    let shorten = |part: &str| places.get(part).map_or_else(|| part.into(), usize::to_string);
    Vec::from_iter(text.split(SEPARATOR).map(shorten)).join(SEPARATOR)
}

/// `None` if it names a part that there was not, or one part twice.
pub fn restore(abridged: &str, earlier: &str) -> Option<String> {
    let mut unused = Vec::from_iter(earlier.split(SEPARATOR).map(Some));
    let parts = abridged.split(SEPARATOR).map(|part| match part.parse::<usize>() {
        Ok(place) => unused.get_mut(place)?.take(),
        Err(_) => Some(part),
    });
    Some(parts.collect::<Option<Vec<_>>>()?.join(SEPARATOR))
}

/// Whether `text` has a part that `known` has not. Merging costs a signature check for each gateway.
pub fn has_news(text: &str, known: &str) -> bool {
    let known: HashSet<&str> = known.split(SEPARATOR).collect();
    text.split(SEPARATOR).any(|part| !known.contains(part))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(parts: &str) -> String {
        parts.replace(' ', SEPARATOR)
    }

    #[test]
    fn only_changed_parts_travel_and_the_text_is_restored_exactly() {
        let texts = ["", "#c", "#c #a #b", "#c #new #a #b2", "#c2 #b"].map(text);
        for earlier in &texts {
            for later in &texts[1..] {
                assert_eq!(restore(&abridge(later, earlier), earlier).as_ref(), Some(later));
            }
        }
        assert_eq!(abridge(&texts[2], ""), texts[2]);
        assert_eq!(abridge(&texts[3], &texts[2]), text("0 #new 1 #b2"));
        assert!(has_news(&texts[3], &texts[2]) && !has_news(&texts[1], &texts[2]));
    }

    #[test]
    fn a_part_that_is_unknown_or_repeated_is_refused() {
        for abridged in ["0 2", "0 1 1"] {
            assert_eq!(restore(&text(abridged), &text("#c #a")), None);
        }
    }
}
