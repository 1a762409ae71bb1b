//! The keys that have finished lately, at eight bytes each: 40 bits of the key's id, and the entry that finished it.
//!
//! They answer one question: may this key have finished after the entry as of which a handler found it absent? A false
//! yes only makes the handler look again, as of a later entry, so a short digest is enough, and needs no secret.
//!
//! They are kept in *generations*, which are forgotten whole. A look-up is usually milliseconds old, so only the newest
//! generation is searched, and the others cost no time and no cache.

use std::{collections::VecDeque, hash::BuildHasher, mem, time::Duration};

use bytes::{Bytes, BytesMut};
use foldhash::fast::RandomState;
use gavel_types::{Index, KeyId, LogTime};
use serde::{Deserialize, Serialize};

use crate::collections::prefetch_line;

/// A look-up stays good for this much log time, which covers a failover, unless `Settings::recent_keys` is reached.
const COVERED_TIME: Duration = Duration::from_secs(2);
/// So many full generations are kept however old they are, so that a slow cluster allows for a slow look-up.
const LEAST_GENERATIONS: usize = 2;
const GENERATION_KEYS: usize = u16::MAX as usize;
const KEY_BYTES: usize = 8;
const ENTRY_BITS: u32 = 24;
/// How many of the newest keys wait for their cells to be fetched.
const UNINDEXED_KEYS: usize = 4;

/// What a snapshot holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct KeyRows {
    full: Vec<Generation<Bytes>>,
    newest: Generation<BytesMut>,
    covers_after: Index,
}

#[derive(Debug, Default)]
pub(crate) struct RecentKeys {
    /// Oldest first.
    full: VecDeque<(Generation<Bytes>, Cells)>,
    keys_in_full: usize,
    newest: Generation<BytesMut>,
    newest_cells: Cells,
    /// Every key that finished after this entry is in some generation.
    covers_after: Index,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Generation<B> {
    /// In the order of finishing. Each is a digest, and then how many entries after `first` it finished.
    keys: B,
    first: Index,
    last: Index,
    /// The time of that entry.
    ended: LogTime,
}

/// A hash table over a generation, with linear probing. It is at most half full.
#[derive(Debug, Default)]
struct Cells {
    cells: Box<[Cell]>,
    /// How many of the generation's keys it has.
    len: usize,
    /// Seeded at random, or a client could pick keys that all collide.
    hasher: RandomState,
}

#[derive(Clone, Copy, Debug, Default)]
struct Cell {
    hash: u16,
    /// The key's position, from 1. It is 0 in an empty cell.
    number: u16,
}

/// These bytes are hash in every kind of id.
fn digest(id: KeyId) -> u64 {
    u64::from_be_bytes(*id.0.last_chunk().expect("an id is longer")) >> ENTRY_BITS
}

impl<B: AsRef<[u8]>> Generation<B> {
    fn len(&self) -> usize {
        self.keys.as_ref().len() / KEY_BYTES
    }

    /// A key's digest, and when it finished.
    fn key(&self, position: usize) -> (u64, Index) {
        let key = u64::from_le_bytes(self.keys.as_ref().as_chunks().0[position]);
        (key >> ENTRY_BITS, Index(self.first.0 + key % (1 << ENTRY_BITS)))
    }

    fn has_after(&self, cells: &Cells, digest: u64, through: Index) -> bool {
        let is_match = |position| matches!(self.key(position), (found, at) if found == digest && at > through);
        cells.candidates(digest).any(is_match) || (cells.len..self.len()).any(is_match)
    }
}

impl Cells {
    fn with_room_for(keys: usize) -> Self {
        Self { cells: vec![Cell::default(); (2 * keys).next_power_of_two()].into(), ..Self::default() }
    }

    fn of(generation: &Generation<impl AsRef<[u8]>>) -> Self {
        let mut cells = Self::default();
        cells.catch_up(generation, 0);
        cells
    }

    /// Where the search for a digest starts, and what its cell has of its hash.
    fn locate(&self, digest: u64) -> (usize, u16) {
        let hash = self.hasher.hash_one(digest);
        (self.wrap(hash as usize), (hash >> 48) as u16)
    }

    fn wrap(&self, at: usize) -> usize {
        at & self.cells.len().wrapping_sub(1)
    }

    fn prefetch(&self, digest: u64) {
        prefetch_line(self.cells.as_ptr().wrapping_add(self.locate(digest).0));
    }

    /// The positions at which the digest may be.
    fn candidates(&self, digest: u64) -> impl Iterator<Item = usize> {
        let (home, hash) = self.locate(digest);
        let cells = (0..).map_while(move |step| self.cells.get(self.wrap(home + step)).filter(|cell| cell.number > 0));
        cells.filter(move |cell| cell.hash == hash).map(|cell| usize::from(cell.number) - 1)
    }

    /// Takes in the generation's keys, but for the newest so many.
    fn catch_up(&mut self, generation: &Generation<impl AsRef<[u8]>>, left_out: usize) {
        if self.cells.len() < 2 * generation.len() {
            *self = Self::with_room_for(generation.len());
        }
        while self.len + left_out < generation.len() {
            let (mut at, hash) = self.locate(generation.key(self.len).0);
            while self.cells[at].number > 0 {
                at = self.wrap(at + 1);
            }
            self.len += 1;
            self.cells[at] = Cell { hash, number: self.len as u16 };
        }
    }
}

impl RecentKeys {
    pub(crate) fn rows(&self) -> KeyRows {
        let full = self.full.iter().map(|(generation, _)| generation.clone()).collect();
        KeyRows { full, newest: self.newest.clone(), covers_after: self.covers_after }
    }

    pub(crate) fn restore(rows: KeyRows) -> Self {
        let KeyRows { full, newest, covers_after } = rows;
        Self {
            keys_in_full: full.iter().map(Generation::len).sum(),
            full: full.iter().map(|generation| (generation.clone(), Cells::of(generation))).collect(),
            newest_cells: Cells::of(&newest),
            newest,
            covers_after,
        }
    }

    fn full_after(&self, through: Index) -> impl Iterator<Item = &(Generation<Bytes>, Cells)> {
        self.full.iter().rev().take_while(move |(generation, _)| generation.last > through)
    }

    pub(crate) fn prefetch(&self, id: KeyId, through: Index) {
        self.newest_cells.prefetch(digest(id));
        self.full_after(through).for_each(|(_, cells)| cells.prefetch(digest(id)));
    }

    /// It is false only if the key has certainly not finished after that entry.
    pub(crate) fn may_have_finished_after(&self, id: KeyId, through: Index) -> bool {
        through < self.covers_after
            || self.newest.has_after(&self.newest_cells, digest(id), through)
            || self.full_after(through).any(|(generation, cells)| generation.has_after(cells, digest(id), through))
    }

    /// Once `enough` keys have finished after a generation, it is forgotten however recent it is.
    pub(crate) fn note_finished(&mut self, id: KeyId, at: Index, now: LogTime, enough: usize) {
        if self.newest.len() > 0 && (at.0 - self.newest.first.0) >> ENTRY_BITS > 0 {
            self.start_generation(enough);
        }
        let newest = &mut self.newest;
        if newest.len() == 0 {
            newest.first = at;
        }
        newest.last = at;
        newest.ended = now;
        newest.keys.extend_from_slice(&(digest(id) << ENTRY_BITS | (at.0 - newest.first.0)).to_le_bytes());

        self.newest_cells.catch_up(newest, UNINDEXED_KEYS);
        self.newest_cells.prefetch(digest(id));
        if newest.len() >= enough.min(GENERATION_KEYS) {
            self.start_generation(enough);
        }
    }

    #[cold]
    fn start_generation(&mut self, enough: usize) {
        self.newest_cells.catch_up(&self.newest, 0);
        self.keys_in_full += self.newest.len();
        let cells = mem::replace(&mut self.newest_cells, Cells::with_room_for(self.newest.len()));
        let Generation { ref keys, first, last, ended } = self.newest;
        self.full.push_back((Generation { keys: Bytes::copy_from_slice(keys), first, last, ended }, cells));
        self.newest.keys.clear();

        while let Some((oldest, _)) = self.full.front().filter(|_| self.full.len() > 1) {
            let is_old = self.full.len() > LEAST_GENERATIONS && ended.since(oldest.ended) > COVERED_TIME;
            if !is_old && self.keys_in_full - oldest.len() < enough {
                break;
            }
            self.covers_after = oldest.last;
            self.keys_in_full -= oldest.len();
            self.full.pop_front();
        }
    }
}

/// Format 4's recent keys.
#[derive(Deserialize)]
pub(crate) struct OldKeyRows {
    newer: Vec<KeyId>,
    older: Vec<KeyId>,
    /// When the last of `older` finished.
    older_through: Index,
    covers_after: Index,
}

impl OldKeyRows {
    /// Each key counts as having finished as late as it may have, in an image of the entry `applied`.
    pub(crate) fn convert(self, applied: Index, now: LogTime) -> KeyRows {
        let mut keys = RecentKeys { covers_after: self.covers_after, ..RecentKeys::default() };
        for (ids, through) in [(self.older, self.older_through), (self.newer, applied)] {
            ids.into_iter().for_each(|id| keys.note_finished(id, through, now, usize::MAX));
        }
        keys.rows()
    }
}

#[cfg(test)]
mod tests {
    use gavel_types::Settings;

    use super::*;

    fn id(number: u64) -> KeyId {
        let mut id = KeyId([0; KeyId::BYTES]);
        fastrand::Rng::with_seed(number).fill(&mut id.0);
        id
    }

    fn saved_and_restored(keys: &RecentKeys) -> (RecentKeys, usize) {
        let saved = postcard::to_stdvec(&keys.rows()).unwrap();
        (RecentKeys::restore(postcard::from_bytes(&saved).unwrap()), saved.len())
    }

    /// Entry n is at n milliseconds, and finishes the keys from n times `per_entry` on.
    fn after(entries: u64, per_entry: u64) -> RecentKeys {
        let (mut keys, enough) = (RecentKeys::default(), Settings::default().recent_keys);
        for number in per_entry..(entries + 1) * per_entry {
            keys.note_finished(id(number), Index(number / per_entry), LogTime(number / per_entry * 1000), enough);
        }
        keys
    }

    #[test]
    fn a_million_keys_a_second_are_remembered_for_two_seconds_at_eight_bytes_each() {
        let keys = after(3000, 1000);
        let (restored, bytes) = saved_and_restored(&keys);
        assert!(bytes < 8 * 2_200_000, "{bytes} bytes");
        for keys in [keys, restored] {
            let is_doubted = |number, through| keys.may_have_finished_after(id(number), Index(through));
            for number in (1_001_000..3_001_000).rev().step_by(97) {
                assert!(is_doubted(number, 1000) && is_doubted(number, number / 1000 - 1));
                assert!(!is_doubted(number + 2_000_000, 1000), "a look-up that is two seconds old is good enough");
            }
            assert!(is_doubted(0, 700), "nothing is known of that entry any more");
        }
    }

    #[test]
    fn a_flood_of_keys_takes_bounded_memory() {
        let (_, bytes) = saved_and_restored(&after(500, 10_000));
        assert!(bytes < 8 * (Settings::default().recent_keys + 3 * GENERATION_KEYS), "{bytes} bytes");
    }

    #[test]
    fn a_key_that_shares_a_digest_is_doubted_only_until_it_has_been_looked_up_again() {
        let mut twin = id(5);
        twin.0[8] ^= 1;
        let keys = after(100, 1);
        assert_eq!([4, 5].map(|through| keys.may_have_finished_after(twin, Index(through))), [true, false]);
    }

    #[test]
    fn keys_that_finish_many_entries_apart_keep_their_entries() {
        let mut keys = RecentKeys::default();
        let entries = [1, 1 << ENTRY_BITS, (1 << ENTRY_BITS) + 1, 1 << 40];
        entries.into_iter().for_each(|at| keys.note_finished(id(at), Index(at), LogTime(0), 100));
        for at in entries {
            assert_eq!([at - 1, at].map(|through| keys.may_have_finished_after(id(at), Index(through))), [true, false]);
        }
    }
}
