//! The numbers by which Linux knows the folders of one mount point.
//!
//! Linux keeps a folder in one place only. When it finds one that another node has moved, it moves
//! its own entry, and so `..` and `getcwd` follow for those who work there. It cannot during a rename,
//! and then looks the name up once more before the call fails with ESTALE. That second look is given
//! another number, an **alias**, which leads to the same inode.
//!
//! A second look may also be a new call's, after one such as `mkdir` that ended without using the
//! number. Linux then has the folder there already, and only checks it. If it is told another number
//! than the one that it has, it looks once more. So a thread is given the two in turns until it uses
//! one: each call then ends with the number that Linux could accept.

use std::collections::HashMap;

use fuser::INodeNo;
use gridspan_folder::InodeId;

/// Far above any inode of the folder, and below the stubs.
const FIRST_ALIAS: u64 = 1 << 61;

/// Linux gives this id to any thread outside the sandbox. Those of [`super::moves`] try until Linux
/// has moved its entry, so they get no alias.
const OUTSIDE_THREAD: u32 = 0;

/// The folders that Linux has been told of.
#[derive(Default)]
pub struct Aliases {
    known: HashMap<InodeId, Known>,
    inodes: Vec<InodeId>,
    /// The threads whose call has had its one retry, so that no further lookup of it may fail, each
    /// with the folder that caused the retry.
    retrying: HashMap<u32, InodeId>,
}

/// One folder's latest number, and where Linux has it.
struct Known {
    number: INodeNo,
    /// `None` until it is seen whether Linux has moved its entry.
    parent: Option<INodeNo>,
    /// The threads that have found it in another parent, each with the last answer that it was given.
    finders: HashMap<u32, Answer>,
    /// Its alias in each such parent.
    aliases: HashMap<INodeNo, INodeNo>,
}

#[derive(Clone, Copy, PartialEq)]
struct Answer {
    number: INodeNo,
    parent: INodeNo,
}

impl Known {
    fn at(number: INodeNo, parent: INodeNo) -> Self {
        Self { number, parent: Some(parent), finders: HashMap::new(), aliases: HashMap::new() }
    }
}

impl Aliases {
    pub fn inode(&self, number: INodeNo) -> InodeId {
        let alias = number.0.checked_sub(FIRST_ALIAS).and_then(|it| self.inodes.get(it as usize));
        alias.copied().unwrap_or(InodeId(number.0))
    }

    pub fn knows(&self, folder: InodeId) -> bool {
        self.known.contains_key(&folder)
    }

    /// The number of a folder that `thread` has found in `parent`.
    pub fn number(&mut self, folder: InodeId, parent: INodeNo, thread: u32) -> INodeNo {
        let known =
            self.known.entry(folder).or_insert_with(|| Known::at(INodeNo(folder.0), parent));
        if known.parent == Some(parent) {
            return known.number;
        }
        known.parent = None;
        let kept = Answer { number: known.number, parent };
        let may_not_fail = self.retrying.get(&thread).is_some_and(|&cause| cause != folder);
        if !may_not_fail
            && (known.finders.insert(thread, kept) != Some(kept) || thread == OUTSIDE_THREAD)
        {
            self.retrying.remove(&thread);
            return known.number;
        }
        let number = *known.aliases.entry(parent).or_insert_with(|| {
            self.inodes.push(folder);
            INodeNo(FIRST_ALIAS + self.inodes.len() as u64 - 1)
        });
        if may_not_fail {
            *known = Known::at(number, parent);
        } else {
            known.finders.insert(thread, Answer { number, parent });
            self.retrying.insert(thread, folder);
        }
        number
    }

    /// A thread that goes on to use a number shows that Linux has accepted its lookup.
    pub fn note_use(&mut self, number: INodeNo, thread: u32) {
        if let Some(known) = self.known.get_mut(&self.inode(number))
            && let Some(answer) = known.finders.get(&thread).filter(|it| it.number == number)
        {
            *known = Known::at(number, answer.parent);
        }
    }

    /// The thread's call has found all of its path.
    pub fn note_arrival(&mut self, thread: u32) {
        self.retrying.remove(&thread);
    }

    /// A rank here has moved it, and so Linux moves its own entry.
    pub fn note_move(&mut self, folder: InodeId, to: INodeNo, thread: u32) {
        if let Some(known) = self.known.get_mut(&folder) {
            let number = known.finders.get(&thread).map_or(known.number, |it| it.number);
            *known = Known::at(number, to);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moved_folder_keeps_its_number_unless_the_call_that_found_it_is_tried_again() {
        let (case, inner, thread) = (InodeId(10), InodeId(11), 7);
        let [todo, running, done] = [2, 3, 4].map(INodeNo);
        let mut aliases = Aliases::default();
        let first = aliases.number(case, todo, thread);
        let inner_first = aliases.number(inner, first, thread);

        assert_eq!(aliases.number(case, running, thread), first);
        aliases.note_use(first, thread);
        assert_eq!(aliases.number(case, running, thread), first);

        assert_eq!(aliases.number(case, done, thread), first);
        let alias = aliases.number(case, done, thread);
        assert!(alias != first && aliases.inode(alias) == case);
        // What lies within has another parent now, and the call would not be tried a third time.
        assert_ne!(aliases.number(inner, alias, thread), inner_first);

        aliases.note_use(alias, thread);
        aliases.note_arrival(thread);
        assert_eq!(aliases.number(case, todo, thread), alias);
    }

    /// One call's lookups, as Linux makes them. `entry` is the number that it has at the new name.
    fn call(entry: &mut Option<INodeNo>, stuck: Option<INodeNo>, mut ask: impl FnMut() -> INodeNo) {
        for _attempt in 0..2 {
            if entry.is_none_or(|number| number != ask()) {
                *entry = Some(ask()).filter(|&number| Some(number) != stuck);
            }
            if entry.is_some() {
                return;
            }
        }
        panic!("ESTALE");
    }

    #[test]
    fn calls_that_never_use_a_moved_folder_leave_it_the_number_that_linux_has_accepted() {
        let (case, thread, [running, done, old]) = (InodeId(10), 7, [3, 4, 5].map(INodeNo));
        for is_stuck in [false, true] {
            let (mut aliases, mut entry) = (Aliases::default(), None);
            let first = aliases.number(case, running, thread);
            for _ in 0..3 {
                call(&mut entry, is_stuck.then_some(first), || aliases.number(case, done, thread));
                assert_eq!(entry != Some(first), is_stuck);
            }
            aliases.note_move(case, old, thread);
            assert_eq!(Some(aliases.number(case, old, thread)), entry);
        }
    }
}
