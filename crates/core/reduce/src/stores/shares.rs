//! Which pieces of which blobs the store hosts have, and for which they vouch.
//!
//! A replica holds a spread blob only while verified pieces cover it. A piece is verified by the
//! process that wrote or reread it, so a host that has restarted vouches for nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use gridspan_model::{
    ChunkSet, Peer,
    job::Blob,
    stores::{Piece, Place, Share, digest_of},
};

/// Ranges of a blob's bytes.
type ByteSet = ChunkSet;

/// The shares on the store hosts that are in touch.
#[derive(Default)]
pub struct Shares {
    /// A blob stays listed when its hosts leave, until it is removed. Its newest share is last.
    blobs: BTreeMap<Blob, Vec<Held>>,
}

struct Held {
    host: Peer,
    share: Share,
    /// One for each piece.
    states: Vec<State>,
}

/// From the best to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    Verified,
    Unverified,
    /// Its host is leaving. It is read, but never counts.
    Leaving,
    Damaged,
}

impl Held {
    fn pieces(&self, wanted: State) -> impl Iterator<Item = &Piece> {
        let all = self.share.pieces.iter().zip(&self.states);
        all.filter(move |&(_, &state)| state == wanted).map(|(piece, _)| piece)
    }

    fn place(&self, piece: &Piece) -> Place {
        let Share { file, origin, .. } = self.share;
        Place { host: self.host, file, origin, bytes: piece.bytes.clone() }
    }
}

impl Shares {
    /// A share that the host has just written, and synced with its label.
    pub fn add(&mut self, blob: Blob, host: Peer, share: Share) {
        self.insert(blob, host, share, State::Verified);
    }

    /// A share that the host had when it joined.
    pub fn find(&mut self, blob: Blob, host: Peer, share: Share) {
        self.insert(blob, host, share, State::Unverified);
    }

    /// The same for a host that is leaving.
    pub fn find_leaving(&mut self, blob: Blob, host: Peer, share: Share) {
        self.insert(blob, host, share, State::Leaving);
    }

    fn insert(&mut self, blob: Blob, host: Peer, share: Share, state: State) {
        let states = vec![state; share.pieces.len()];
        self.blobs.entry(blob).or_default().push(Held { host, share, states });
    }

    /// Returns the blobs of which the host had a share, and that are not whole without it.
    pub fn leave(&mut self, host: Peer) -> Vec<Blob> {
        let mut touched = Vec::new();
        for (&blob, all) in &mut self.blobs {
            touched.extend(all.extract_if(.., |held| held.host == host).last().map(|_| blob));
        }
        touched.retain(|&blob| self.is_broken(blob));
        touched
    }

    pub fn has(&self, blob: Blob) -> bool {
        self.held(blob).next().is_some()
    }

    /// Whether the blob is spread, and some of it is not vouched for.
    pub fn is_broken(&self, blob: Blob) -> bool {
        self.blobs.contains_key(&blob) && !self.gaps(blob).is_empty()
    }

    /// The bytes that no verified piece has.
    pub fn gaps(&self, blob: Blob) -> Vec<Range<u64>> {
        ByteSet::from_iter(self.verified(blob).map(|piece| piece.bytes.clone())).gaps(0..blob.bytes)
    }

    /// The blobs that are not vouched for, although no byte of them is known to be missing or damaged.
    pub fn readable(&self) -> BTreeSet<Blob> {
        let is_readable = |&blob: &Blob| {
            let uncounted = || {
                self.in_state(blob, State::Unverified).chain(self.in_state(blob, State::Leaving))
            };
            let all = self.verified(blob).chain(uncounted()).map(|piece| piece.bytes.clone());
            uncounted().next().is_some() && ByteSet::from_iter(all).covers(&(0..blob.bytes))
        };
        self.blobs.keys().copied().filter(is_readable).collect()
    }

    /// Whether some piece that counts, or may once it has been read, has any of these bytes.
    pub fn may_have(&self, blob: Blob, bytes: &Range<u64>) -> bool {
        let mut pieces = self.verified(blob).chain(self.in_state(blob, State::Unverified));
        pieces.any(|piece| piece.bytes.start < bytes.end && bytes.start < piece.bytes.end)
    }

    /// Whether the verified pieces' hashes make the blob's.
    pub fn is_genuine(&self, blob: Blob) -> bool {
        digest_of(blob.bytes, self.verified(blob)) == Some(blob.digest)
    }

    pub fn unverified(&self, blob: Blob) -> Vec<(Place, Piece)> {
        self.placed(blob, State::Unverified)
    }

    /// The pieces that count, however long ago they were read.
    pub fn vouched_for(&self, blob: Blob) -> Vec<(Place, Piece)> {
        self.placed(blob, State::Verified)
    }

    fn placed(&self, blob: Blob, state: State) -> Vec<(Place, Piece)> {
        let of =
            |held| Held::pieces(held, state).map(move |piece| (held.place(piece), piece.clone()));
        self.held(blob).flat_map(of).collect()
    }

    /// The host has reread the piece at this place.
    pub fn judge(&mut self, blob: Blob, place: &Place, is_sound: bool) {
        let all = self.blobs.get_mut(&blob).into_iter().flatten();
        for held in all.filter(|held| (held.host, held.share.file) == (place.host, place.file)) {
            let pieces = held.share.pieces.iter().zip(&mut held.states);
            for (_, state) in pieces.filter(|(piece, _)| piece.bytes == place.bytes) {
                *state = if is_sound { State::Verified } else { State::Damaged };
            }
        }
    }

    /// A read of the file has failed, so its pieces must be verified again. Returns their blob.
    pub fn doubt(&mut self, host: Peer, file: Blob) -> Option<Blob> {
        self.blobs.iter_mut().find_map(|(&blob, all)| {
            let held = all.iter_mut().find(|held| (held.host, held.share.file) == (host, file))?;
            held.states.iter_mut().for_each(|state| *state = State::Unverified.max(*state));
            Some(blob)
        })
    }

    /// Where these bytes are, from their start and as far as there is no gap. A damaged piece will
    /// do if there is no other, since each block is checked as it is read.
    pub fn places(&self, blob: Blob, mut bytes: Range<u64>, most: usize) -> Vec<Place> {
        let mut places = Vec::new();
        while !bytes.is_empty() && places.len() < most {
            let candidates = self.held(blob).flat_map(|held| {
                let pieces = held.share.pieces.iter().zip(&held.states);
                let found = pieces.filter(|(piece, _)| piece.bytes.contains(&bytes.start));
                found.map(move |(piece, &state)| (state, held.place(piece)))
            });
            let Some((_, place)) = candidates.min_by_key(|&(state, _)| state) else { break };
            bytes.start = place.bytes.end;
            places.push(place);
        }
        places
    }

    /// Forgets the shares that a whole blob does not need, and returns their files to be removed.
    /// The newest stay, since an older one may have rotted since it was read.
    pub fn trim(&mut self, blob: Blob) -> Vec<(Peer, Blob)> {
        let is_whole = self.gaps(blob).is_empty();
        let Some(all) = self.blobs.get_mut(&blob).filter(|_| is_whole) else { return Vec::new() };
        all.reverse();
        let mut covered = ByteSet::default();
        let spare = all.extract_if(.., |held| {
            let before = covered.count();
            covered.extend(held.pieces(State::Verified).map(|piece| piece.bytes.clone()));
            covered.count() == before
        });
        let spare = spare.map(|held| (held.host, held.share.file)).collect();
        all.reverse();
        spare
    }

    /// Forgets the blob, and returns its files to be removed.
    pub fn remove(&mut self, blob: Blob) -> Vec<(Peer, Blob)> {
        let all = self.blobs.remove(&blob).into_iter().flatten();
        all.map(|held| (held.host, held.share.file)).collect()
    }

    fn held(&self, blob: Blob) -> impl Iterator<Item = &Held> {
        self.blobs.get(&blob).into_iter().flatten()
    }

    fn in_state(&self, blob: Blob, state: State) -> impl Iterator<Item = &Piece> {
        self.held(blob).flat_map(move |held| held.pieces(state))
    }

    fn verified(&self, blob: Blob) -> impl Iterator<Item = &Piece> {
        self.in_state(blob, State::Verified)
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::{Digest, Role};

    use super::*;

    const BLOB: Blob = Blob { digest: Digest([0; 32]), bytes: 30 };

    fn host(name: &str) -> Peer {
        Peer { site: "north".parse().unwrap(), role: Role::Store, name: name.parse().unwrap() }
    }

    /// With a piece of ten bytes from each start.
    fn share(name: u8, starts: &[u64]) -> Share {
        let piece = |&start: &u64| Piece { bytes: start..start + 10, hashes: Vec::new() };
        let file = Blob { digest: Digest([name; 32]), ..BLOB };
        Share { file, origin: 0, pieces: starts.iter().map(piece).collect() }
    }

    #[test]
    fn a_host_that_has_restarted_counts_only_for_the_pieces_that_it_has_read_again() {
        let mut shares = Shares::default();
        shares.add(BLOB, host("one"), share(1, &[0, 20]));
        shares.add(BLOB, host("two"), share(2, &[10]));
        assert!(!shares.is_broken(BLOB));
        assert_eq!(shares.leave(host("one")), [BLOB]);
        shares.find(BLOB, host("one"), share(1, &[0, 20]));
        assert_eq!(shares.gaps(BLOB), [0..10, 20..30]);
        for (place, _) in shares.unverified(BLOB) {
            shares.judge(BLOB, &place, place.bytes.start == 0);
        }
        assert_eq!(shares.gaps(BLOB), Vec::from_iter(Some(20..30)));

        shares.add(BLOB, host("two"), share(3, &[20]));
        shares.add(BLOB, host("two"), share(4, &[0]));
        assert_eq!(shares.trim(BLOB), [(host("one"), share(1, &[]).file)]);
        let files = shares.places(BLOB, 5..25, 9).into_iter().map(|place| place.file.digest.0[0]);
        assert_eq!(Vec::from_iter(files), [4, 2, 3]);
    }

    #[test]
    fn a_piece_on_a_host_that_is_leaving_is_read_but_does_not_count() {
        let mut shares = Shares::default();
        shares.find_leaving(BLOB, host("old"), share(1, &[0, 20]));
        assert!(shares.readable().is_empty());
        shares.add(BLOB, host("new"), share(2, &[10]));
        assert_eq!(shares.readable(), [BLOB].into());
        assert_eq!(shares.gaps(BLOB), [0..10, 20..30]);
        assert!(shares.unverified(BLOB).is_empty() && shares.trim(BLOB).is_empty());
        assert_eq!(shares.places(BLOB, 0..30, 9).len(), 3);
    }
}
