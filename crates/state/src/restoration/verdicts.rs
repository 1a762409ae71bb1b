//! What is remembered of doubts for good: their keys, which are refused from then on, and their verdicts.
//!
//! Verdicts go by a doubt's name. A key that has had a doubt with an origin also has a *summary*, which repeats that
//! doubt's verdict, so that a person can go on giving the bare key for as long as it means one transaction.

use gavel_types::{KeyId, Kind};

use super::Restoration;
use crate::{Origin, transactions::split_name};

/// Two transactions from format 4 may differ only in their keys' letter case, and each needs a verdict of its own.
pub(crate) fn verdict_id(name: &str) -> KeyId {
    KeyId::as_written(Kind::Transaction, name)
}

/// No doubt has this name.
fn summary_id(key: &str) -> KeyId {
    verdict_id(&Origin::UNKNOWN.qualify(key))
}

impl Restoration {
    /// Whether a transaction with this key has been in doubt. Verdicts go by a key's exact text, as shards list it.
    pub(crate) fn has_doubted(&self, kind: Kind, key: &str) -> bool {
        kind == Kind::Transaction
            && !self.verdicts.is_empty()
            && KeyId::of_each_spelling(kind, key).iter().any(|id| self.verdicts.contains_key(id))
    }

    /// Returns whether it is new.
    fn remember(&mut self, id: KeyId) -> bool {
        let is_new = !self.verdicts.contains_key(&id);
        if is_new {
            self.verdicts.insert_mut(id, None);
        }
        is_new
    }

    /// Remembers a key that only a shard knew of. It `is_repeat` if that shard holds two transactions under it, and
    /// gives neither's origin.
    pub(crate) fn note_stray(&mut self, key: &str, is_repeat: bool) {
        // A repeat in any letter case must be refused.
        self.remember(verdict_id(key));
        self.remember(KeyId::new(Kind::Transaction, key));
        if is_repeat {
            self.held_twice.insert_mut(verdict_id(key));
        }
    }

    /// Does nothing unless the doubt with this name has an origin.
    pub(crate) fn note_origin(&mut self, name: &str) {
        if let (key, Some(_)) = split_name(name)
            && self.remember(verdict_id(name))
            && !self.remember(summary_id(key))
        {
            self.held_twice.insert_mut(summary_id(key));
        }
    }

    /// How many origins have been in doubt under this key, where 2 stands for any more.
    pub(crate) fn origins_under(&self, key: &str) -> usize {
        let id = summary_id(key);
        usize::from(self.verdicts.contains_key(&id)) + usize::from(self.held_twice.contains(&id))
    }

    pub(crate) fn is_held_twice(&self, name: &str) -> bool {
        self.held_twice.contains(&verdict_id(name))
    }

    /// Whether the doubt with this name commits, if it has been settled.
    pub(crate) fn verdict_on(&self, name: &str) -> Option<bool> {
        *self.verdicts.get(&verdict_id(name))?
    }

    /// The same for the one origin under this key.
    pub(crate) fn verdict_on_only_origin(&self, key: &str) -> Option<bool> {
        *self.verdicts.get(&summary_id(key))?
    }

    pub(crate) fn record_verdict(&mut self, name: &str, commit: bool) {
        self.verdicts.insert_mut(verdict_id(name), Some(commit));
        if let (key, Some(_)) = split_name(name) {
            self.verdicts.insert_mut(summary_id(key), Some(commit));
        }
    }

    pub fn doubts_remembered(&self) -> usize {
        self.verdicts.size()
    }
}
