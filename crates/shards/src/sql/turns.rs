//! Parts that declare the same key take it in log order.
//!
//! Every shard sees transactions in that one order, and a part only ever waits for an earlier one. So no cycle of
//! waits can form, on one shard or across several.

use std::collections::{BTreeSet, HashMap};

type Keys = BTreeSet<String>;

/// For each key, the parts that hold it or wait for it.
#[derive(Default)]
pub struct Turns(HashMap<String, BTreeSet<u64>>);

impl Turns {
    pub fn join(&mut self, part: u64, keys: &Keys) {
        for key in keys {
            self.0.entry(key.clone()).or_default().insert(part);
        }
    }

    /// The parts that are directly ahead of this one. With none, it is its turn.
    pub fn ahead(&self, part: u64, keys: &Keys) -> impl Iterator<Item = u64> {
        keys.iter().filter_map(move |key| self.0.get(key)?.range(..part).next_back().copied())
    }

    /// A key that this part waits for, and the part that holds it.
    pub fn holder<'a>(&self, part: u64, keys: &'a Keys) -> Option<(&'a str, u64)> {
        keys.iter().find_map(|key| Some((key.as_str(), *self.0.get(key)?.range(..part).next()?)))
    }

    /// Returns the parts that are now first for one of these keys.
    pub fn leave(&mut self, part: u64, keys: &Keys) -> Vec<u64> {
        let mut firsts = Vec::new();
        for key in keys {
            let Some(queue) = self.0.get_mut(key) else { continue };
            queue.remove(&part);
            match queue.first() {
                Some(&first) => firsts.push(first),
                None => _ = self.0.remove(key),
            }
        }
        firsts
    }
}
