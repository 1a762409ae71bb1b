//! A worker's runs of failures, by queue.
//!
//! Among hundreds of queues a sound worker has dozens of these, and every start and ending asks for one that is nearly
//! always absent. A search by name misses the cache several times, so a Bloom filter in the worker's row answers first.

use std::hash::BuildHasher;

use gavel_types::{LogTime, Name};
use serde::{Deserialize, Serialize, Serializer};

/// A worker is *failing* on a queue once so many of that queue's jobs have failed on it in a row.
pub(super) const FAILURES_IN_A_ROW: u32 = 3;
/// Bounds a row's size. For further queues, only each job's own memory of the worker applies.
const QUEUES_TRACKED: usize = 64;
/// The filter is made again once it has the bits of so many streaks that have ended.
const MOST_ENDED: u8 = 12;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Streak {
    pub(super) failures: u32,
    /// When one of the queue's jobs last started or failed here.
    pub(super) since: LogTime,
}

/// Only the list is stored, and nothing else shows in an answer.
#[derive(Clone, Default, Deserialize)]
#[serde(from = "Vec<(Name, Streak)>")]
pub(super) struct Streaks {
    /// For each queue whose latest job here did not succeed, in the order of their names.
    list: Vec<(Name, Streak)>,
    filter: [u64; 4],
    ended: u8,
    failing: u8,
}

/// Its word of the filter, and its three bits there.
#[inline]
fn bits_of(queue: &Name) -> (usize, u64) {
    let hash = foldhash::fast::FixedState::default().hash_one(queue.as_bytes());
    ((hash >> 62) as usize, 1 << (hash & 63) | 1 << (hash >> 6 & 63) | 1 << (hash >> 12 & 63))
}

impl Streak {
    fn is_failing(&self) -> bool {
        self.failures >= FAILURES_IN_A_ROW
    }
}

impl From<Vec<(Name, Streak)>> for Streaks {
    fn from(list: Vec<(Name, Streak)>) -> Self {
        let mut filter = [0; 4];
        list.iter().map(|(queue, _)| bits_of(queue)).for_each(|(word, bits)| filter[word] |= bits);
        let failing = list.iter().filter(|(_, streak)| streak.is_failing()).count() as u8;
        Self { list, filter, ended: 0, failing }
    }
}

impl Serialize for Streaks {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.list.serialize(serializer)
    }
}

impl std::fmt::Debug for Streaks {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.list.fmt(formatter)
    }
}

impl Streaks {
    fn search(&self, queue: &Name) -> Result<usize, usize> {
        self.list.binary_search_by(|(name, _)| name.cmp(queue))
    }

    #[inline]
    fn position(&self, queue: &Name) -> Option<usize> {
        let (word, bits) = (!self.is_empty()).then(|| bits_of(queue))?;
        if self.filter[word] & bits == bits { self.search(queue).ok() } else { None }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub(super) fn get(&self, queue: &Name) -> Option<&Streak> {
        self.position(queue).map(|at| &self.list[at].1)
    }

    #[inline]
    pub(super) fn is_failing(&self, queue: &Name) -> bool {
        self.failing > 0 && self.get(queue).is_some_and(Streak::is_failing)
    }

    pub(super) fn failing_queues(&self) -> impl Iterator<Item = &Name> {
        self.list.iter().filter(|(_, streak)| streak.is_failing()).map(|(queue, _)| queue)
    }

    pub(super) fn note_start(&mut self, queue: &Name, now: LogTime) {
        if let Some(at) = self.position(queue) {
            self.list[at].1.since = now;
        }
    }

    pub(super) fn end(&mut self, queue: &Name) {
        let Some(at) = self.position(queue) else { return };
        self.failing -= u8::from(self.list.remove(at).1.is_failing());
        self.ended += 1;
        if self.ended == MOST_ENDED {
            *self = std::mem::take(&mut self.list).into();
        }
    }

    pub(super) fn extend(&mut self, queue: &Name, failures: u32, now: LogTime) {
        let at = match self.search(queue) {
            Ok(at) => at,
            Err(at) if self.list.len() < QUEUES_TRACKED => {
                self.list.insert(at, (queue.clone(), Streak::default()));
                let (word, bits) = bits_of(queue);
                self.filter[word] |= bits;
                at
            }
            Err(_) => return,
        };
        let streak = &mut self.list[at].1;
        self.failing -= u8::from(streak.is_failing());
        *streak = Streak { failures: streak.failures.saturating_add(failures), since: now };
        self.failing += u8::from(streak.is_failing());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn the_filter_changes_no_answer() {
        let (mut streaks, mut model) = (Streaks::default(), BTreeMap::new());
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let queue = Name::from(format!("queue-{}", random.u32(..120)));
            if random.u8(..3) == 0 {
                streaks.end(&queue);
                model.remove(&queue);
            } else if model.len() < QUEUES_TRACKED || model.contains_key(&queue) {
                streaks.extend(&queue, 1, LogTime(0));
                *model.entry(queue).or_insert(0) += 1;
            }
            let asked = Name::from(format!("queue-{}", random.u32(..120)));
            assert_eq!(streaks.get(&asked).map(|streak| streak.failures), model.get(&asked).copied());
            assert_eq!(streaks.is_failing(&asked), model.get(&asked) >= Some(&FAILURES_IN_A_ROW));
        }
    }
}
