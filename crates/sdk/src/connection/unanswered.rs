//! Keeps a key that one lineage may have taken from being new to another, after a restore from a backup.

use std::{collections::BTreeSet, mem};

use foldhash::HashMap;

use crate::client::CallRequest;

/// At least so many of the latest keys are in each table, and at most twice as many.
const REMEMBERED: usize = 1 << 16;

/// The keys whose writes have had an unknown outcome, each with the lineage that it was first sent to.
#[derive(Default)]
pub(super) struct Unanswered {
    own: Table,
    /// Those of transactions' jobs, apart so that they crowd out no call's own.
    jobs: Table,
    lineages: BTreeSet<u64>,
}

impl Unanswered {
    /// The only lineage that may take this call's keys for new.
    pub(super) fn lineage_for(&self, call: &CallRequest, latest: u64) -> u64 {
        let is_other = |lineage: &u64| ![0, latest].contains(lineage);
        if !self.lineages.iter().any(is_other) {
            return latest;
        }
        let keys = [call.key().into()].into_iter().chain(call.job_keys()).map(fold_case);
        keys.flat_map(|key| [self.own.get(&key), self.jobs.get(&key)]).flatten().find(is_other).unwrap_or(latest)
    }

    pub(super) fn note(&mut self, call: &CallRequest) {
        self.lineages.insert(call.lineage);
        self.own.note(fold_case(call.key().into()), call.lineage);
        call.job_keys().into_iter().for_each(|key| self.jobs.note(fold_case(key), call.lineage));
    }
}

/// Letter case counts in every key but a UUID, a ULID, or one of those with `.job-N`.
fn fold_case(key: String) -> String {
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let stem = key.split_once(".job-").filter(|(_, position)| is_number(position)).map_or(&*key, |(stem, _)| stem);
    let is_made_of = |digits: &str| stem.chars().all(|digit| digits.contains(digit.to_ascii_lowercase()));
    let is_uuid = stem.split('-').map(str::len).eq([8, 4, 4, 4, 12]) && is_made_of("0123456789abcdef-");
    let is_ulid = stem.len() == 26 && stem < "8" && is_made_of("0123456789abcdefghjkmnpqrstvwxyz");
    if is_uuid || is_ulid { key.to_ascii_lowercase() } else { key }
}

#[derive(Default)]
struct Table {
    newer: HashMap<Box<str>, u64>,
    older: HashMap<Box<str>, u64>,
}

impl Table {
    fn get(&self, key: &str) -> Option<u64> {
        self.newer.get(key).or_else(|| self.older.get(key)).copied()
    }

    fn note(&mut self, key: String, lineage: u64) {
        let first = self.get(&key).unwrap_or(lineage);
        self.newer.insert(key.into(), first);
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
        let mut table = Table::default();
        table.note("first".into(), 1);
        table.note("first".into(), 2);
        for (keys, remembered) in [(0..REMEMBERED, Some(1)), (REMEMBERED..2 * REMEMBERED, None)] {
            keys.for_each(|key| table.note(key.to_string(), 2));
            assert_eq!(table.get("first"), remembered);
        }
    }
}
