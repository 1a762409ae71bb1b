//! Keeps a key that one lineage may have taken from being new to another, after a restore from a backup.

use std::mem;

use foldhash::HashMap;

/// At least so many of the latest keys are remembered, and at most twice as many.
const REMEMBERED: usize = 1 << 16;

/// The keys whose writes have had an unknown outcome, each with the lineage that it was first sent to.
#[derive(Default)]
pub(super) struct Unanswered {
    newer: HashMap<Box<str>, u64>,
    older: HashMap<Box<str>, u64>,
}

impl Unanswered {
    pub(super) fn lineage_of(&self, key: &str) -> Option<u64> {
        self.newer.get(key).or_else(|| self.older.get(key)).copied()
    }

    pub(super) fn note(&mut self, key: &str, lineage: u64) {
        self.newer.insert(key.into(), self.lineage_of(key).unwrap_or(lineage));
        if self.newer.len() == REMEMBERED {
            self.older = mem::take(&mut self.newer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_keeps_its_first_lineage_until_it_is_crowded_out() {
        let mut unanswered = Unanswered::default();
        unanswered.note("first", 1);
        unanswered.note("first", 2);
        for (keys, remembered) in [(0..REMEMBERED, Some(1)), (REMEMBERED..2 * REMEMBERED, None)] {
            keys.for_each(|key| unanswered.note(&key.to_string(), 2));
            assert_eq!(unanswered.lineage_of("first"), remembered);
        }
    }
}
