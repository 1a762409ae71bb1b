//! Transactions that a lost cluster may have decided. Only proof, or a person, decides them now.

use std::{mem, ops::Bound};

use super::{Part, PartRef, Phase, Transaction};
use crate::{
    AbortCause, Decision, Detail, Fingerprint, Key, KeyId, Kind, Name, Vote,
    state::{Effect, Held, Notice, ROW_BYTES, ShardId, State, table::Slot},
};

/// A transaction in doubt, for a person to look at.
#[derive(Clone, Debug, PartialEq)]
pub struct Doubt {
    pub key: Key,
    /// Otherwise it began after the backup, and may have had parts that are not listed.
    pub is_in_backup: bool,
    pub parts: Vec<(Name, Evidence)>,
}

/// What a shard's inventory says of a part.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Evidence {
    NotReported,
    /// It voted yes, and has had no decision.
    Held,
    /// It has applied a decision, and does not remember which.
    Finished,
    /// It voted no, or was never asked.
    NotPrepared,
}

/// What an inventory shows of a part that the backup had open.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::state) enum Finding {
    Held {
        voted_yes: bool,
    },
    NeverAsked,
    Gone,
    /// It is gone from a shard that has lost data.
    MayBeForgotten,
}

impl Part {
    /// A part that was never asked counts as a no, and as applied.
    fn is_no(&self) -> bool {
        self.vote.as_ref().is_some_and(|vote| !vote.yes)
    }

    fn holds_a_no(&self) -> bool {
        self.is_no() && !self.applied
    }
}

fn vote(yes: bool) -> Option<Vote> {
    Some(Vote { yes, detail: Detail::default() })
}

impl State {
    pub(in crate::state) fn doubt_open_transactions(&mut self) {
        for (.., slot) in mem::take(&mut self.transactions.deadlines) {
            let transaction = &mut self.transactions.rows[slot];
            let Phase::Voting(voting) = &mut transaction.phase else { unreachable!("it has a deadline") };
            transaction.phase = Phase::InDoubt(mem::take(&mut voting.jobs));
            transaction.parts.iter_mut().for_each(|part| part.payload = None);
        }
    }

    /// Only a part that is held needs its decision, and that gets a number which its shard has not seen.
    pub(in crate::state) fn weigh_part(&mut self, at: PartRef, finding: Finding) {
        let transaction = &mut self.transactions.rows[at.slot];
        let part = &mut transaction.parts[usize::from(at.position)];
        if part.decision.is_some() {
            return match finding {
                // A shard logs the commit of a part that it has forgotten, so that a person can redo it.
                Finding::Held { .. } | Finding::MayBeForgotten => {
                    part.decision = Some(self.shards.next_number(part.shard));
                }
                Finding::NeverAsked | Finding::Gone => self.take_acknowledgement(at),
            };
        }
        if part.is_owed() {
            self.shards.discharge(part.shard, transaction.bytes);
        }
        match finding {
            // The vote in the backup has the shard's result.
            Finding::Held { voted_yes: true } if part.vote.is_some() => {}
            Finding::Held { voted_yes } => part.vote = vote(voted_yes),
            Finding::NeverAsked => (part.vote, part.applied) = (vote(false), true),
            Finding::Gone | Finding::MayBeForgotten => part.applied = true,
        }
        if part.applied {
            self.shards.remove_part(part.shard, part.prepare);
        }
    }

    /// Takes in a part of a transaction that began after the backup. Each gets a row of its own, under no client's key,
    /// since another shard may report the same transaction at any later time.
    pub(in crate::state) fn adopt_stray(&mut self, shard: ShardId, Held { part, key, voted_yes }: Held) {
        self.verdicts_mut().entry(KeyId::new(Kind::Transaction, &key)).or_default();
        let (serial, vote) = (self.next_operation(), vote(voted_yes));
        let slot = self.transactions.rows.insert(Transaction {
            serial,
            id: KeyId::new(Kind::Transaction, &format!("\0{serial}")),
            fingerprint: Fingerprint::of(&()),
            key,
            epoch: self.epoch(),
            saved: self.saved_now(),
            bytes: ROW_BYTES,
            parts: [Part { shard, prepare: part, payload: None, vote, decision: None, applied: false }]
                .into_iter()
                .collect(),
            job_keys: Vec::new(),
            phase: Phase::InDoubt(Vec::new()),
            trace: None,
        });
        self.index_transaction(slot);
    }

    /// Decides those that the inventories, or an earlier word of a person's, leave no choice about.
    pub(in crate::state) fn settle_the_obvious(&mut self, keys: Vec<Key>) {
        for key in keys {
            let Some(Doubt { parts, .. }) = self.doubt(&key) else { continue };
            let shows = |wanted| parts.iter().any(|&(_, evidence)| evidence == wanted);
            let was_refused = self.rows_in_doubt(&key).flat_map(|row| &row.parts).any(Part::holds_a_no);
            // A shard that the same disaster has set back also says that it was never asked. Another may have committed.
            let cannot_commit = was_refused || (shows(Evidence::NotPrepared) && !shows(Evidence::Finished));
            if let Some(commit) = self.verdict_on(&key).or(cannot_commit.then_some(false)) {
                // If a shard has yet to report, this is tried again when it does.
                let _ = self.settle(&key, commit, true);
            }
        }
    }

    fn verdict_on(&self, key: &str) -> Option<bool> {
        *self.restoration()?.verdicts.get(&KeyId::new(Kind::Transaction, key))?
    }

    pub(in crate::state) fn settle(&mut self, key: &Key, commit: bool, despite_silence: bool) -> Result<(), String> {
        let Some(Doubt { parts, is_in_backup, .. }) = self.doubt(key) else {
            return match self.verdict_on(key) {
                Some(verdict) if verdict == commit => Ok(()),
                Some(_) => Err(format!("{key:?} has been settled the other way, which cannot be undone")),
                None => Err(format!("{key:?} is not in doubt; see `gavel cluster doubts`")),
            };
        };
        if let Some((shard, _)) = parts.iter().find(|&&(_, evidence)| evidence == Evidence::NotReported) {
            return Err(format!("shard {shard:?} has not said what it holds of {key:?}; start it first"));
        } else if !(commit || is_in_backup || despite_silence)
            && let Some(shard) = self.shards_owing_inventories().next()
        {
            // It is not fenced yet, so a commit that the lost cluster sent it may still take effect.
            return Err(format!(
                "shard {shard:?} has not said what it holds, and may commit {key:?}; start it first or, if it can have \
                 no part of this, give --despite-silent-shards"
            ));
        }
        self.verdicts_mut().insert(KeyId::new(Kind::Transaction, key), Some(commit));
        for slot in self.transactions.doubts.remove(key).expect("it is in doubt") {
            self.conclude(slot, commit);
        }
        Ok(())
    }

    fn conclude(&mut self, slot: Slot, commit: bool) {
        let epoch = self.epoch();
        let transaction = &mut self.transactions.rows[slot];
        let commit = commit && !transaction.parts.iter().any(Part::holds_a_no);
        let decision = if commit { Decision::Commit } else { Decision::Abort(AbortCause::Restored) };
        self.head.annals.tally.count_decision(decision);
        let Phase::InDoubt(jobs) = mem::replace(&mut transaction.phase, Phase::Decided(decision, self.head.wall))
        else {
            unreachable!("a doubt is settled once");
        };
        transaction.epoch = epoch;
        for part in transaction.parts.iter_mut().filter(|part| !part.applied) {
            if !part.is_owed() {
                self.shards.charge(part.shard, transaction.bytes);
            }
            part.decision = Some(self.shards.next_number(part.shard));
            self.out.effects.push(Effect::Deliver(part.shard, Notice::Decision(part.prepare)));
        }
        self.out.effects.push(Effect::Underway(transaction.id));
        for job in jobs {
            self.transactions.reserved_job_keys.remove(&job.id);
            if commit {
                self.add_lost_job(job);
            }
        }
        self.retire_if_applied(slot);
    }

    pub(in crate::state) fn key_of(&self, at: PartRef) -> Key {
        self.transactions.rows[at.slot].key.clone()
    }

    fn rows_in_doubt(&self, key: &Key) -> impl Iterator<Item = &Transaction> {
        self.transactions.doubts.get(key).into_iter().flatten().map(|&slot| &self.transactions.rows[slot])
    }

    fn doubt(&self, key: &Key) -> Option<Doubt> {
        // The backup's own row comes before any that a shard has added.
        let is_in_backup = self.rows_in_doubt(key).next()?.id == KeyId::new(Kind::Transaction, key);
        let rows = self.rows_in_doubt(key);
        let evidence = |part: &Part| match part {
            _ if !part.applied && self.shards.owes_inventory(part.shard) => Evidence::NotReported,
            _ if part.is_no() => Evidence::NotPrepared,
            Part { applied: true, .. } => Evidence::Finished,
            _ => Evidence::Held,
        };
        let parts = rows.flat_map(|row| &row.parts).map(|part| (self.shards.name(part.shard).clone(), evidence(part)));
        Some(Doubt { key: key.clone(), is_in_backup, parts: parts.collect() })
    }

    /// In the order of their keys.
    pub fn doubts(&self) -> impl ExactSizeIterator<Item = Doubt> {
        self.transactions.doubts.keys().map(|key| self.doubt(key).expect("it is listed"))
    }

    pub fn doubts_after(&self, key: Key) -> impl Iterator<Item = Doubt> {
        let later = self.transactions.doubts.range((Bound::Excluded(key), Bound::Unbounded));
        later.map(|(key, _)| self.doubt(key).expect("it is listed"))
    }
}
