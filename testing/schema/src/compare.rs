//! The rules by which a type may change from one release to the next.

use std::collections::BTreeSet;

use crate::record::{Record, Shape};

/// How a group of types may grow.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Growth {
    /// In any way, since they are never stored and a release talks only to itself.
    Sent,
    /// By fields and variants at the end.
    Free,
    /// By variants only, because the bytes are hashed or are packed without lengths.
    Fixed,
}

/// How today's types differ from a release's.
#[derive(Default)]
pub struct Comparison {
    pub objections: Vec<String>,
    pub has_new_fields: bool,
}

struct Walk<'a> {
    old: &'a Record,
    new: &'a Record,
    growth: Growth,
    seen: BTreeSet<(&'a str, &'a str)>,
    found: Comparison,
}

/// Types are matched by where they are used, so they can be moved and renamed freely.
pub fn compare(old: &Record, new: &Record, growth: Growth) -> Comparison {
    let (seen, found) = Default::default();
    let mut walk = Walk { old, new, growth, seen, found };
    for (label, was) in &old.roots {
        match new.roots.get(label) {
            Some(is) => walk.shapes(label, was, is),
            None => {
                walk.object(label, "it is gone. If it was renamed, rename it in the record too")
            }
        }
    }
    walk.found
}

impl<'a> Walk<'a> {
    fn shapes(&mut self, place: &str, was: &'a Shape, is: &'a Shape) {
        let are_types = |a: &String, b: &String| a.contains("::") && b.contains("::");
        if was.len() != is.len() || was.iter().zip(is).any(|(a, b)| a != b && !are_types(a, b)) {
            let (was, is) = (was.join(" "), is.join(" "));
            return self.object(place, &format!("it was `{was}`, and is `{is}`"));
        }
        was.iter().zip(is).filter(|(a, b)| are_types(a, b)).for_each(|(a, b)| self.types(a, b));
    }

    fn types(&mut self, old_name: &'a str, name: &'a str) {
        if !self.seen.insert((old_name, name)) {
            return;
        }
        let (was, is) = (&self.old.types[old_name], &self.new.types[name]);
        if was.is_enum != is.is_enum {
            return self.object(name, "a struct and an enum cannot stand for each other");
        }
        for (place, (old_member, old_shape)) in was.members.iter().enumerate() {
            let Some((member, shape)) = is.members.get(place).filter(|it| it.0 == *old_member)
            else {
                let why = format!(
                    "`{old_member}` is no longer number {place}. Add only at the end, and remove \
                     nothing. If it was only renamed, rename it in the record too"
                );
                return self.object(name, &why);
            };
            self.shapes(&format!("{name}.{member}"), old_shape, shape);
        }
        for (member, _) in is.members[was.members.len()..].iter().filter(|_| !is.is_enum) {
            self.found.has_new_fields = true;
            if self.growth == Growth::Fixed {
                self.object(&format!("{name}.{member}"), "no field may be added here");
            }
        }
    }

    fn object(&mut self, place: &str, why: &str) {
        self.found.objections.push(format!("{place}: {why}"));
    }
}
