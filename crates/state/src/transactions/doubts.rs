//! Transactions that a lost cluster may have decided. Only proof, or a person, decides them now.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    ops::Bound,
};

use gavel_types::{AbortCause, ClusterVersion, Decision, Detail, Fingerprint, Key, KeyId, Kind, Name, Sequence, Vote};

use super::{Body, Part, PartRef, Phase, Stage, Transaction, split_name};
use crate::{
    Context, DeliveryKind, Held, Origin, ROW_BYTES, ShardId, State, budget::Budget, collections::Slot, key_bytes,
    restoration::verdict_id, shards::ORIGIN_MARK,
};

/// The most parts that one [`Doubt`] shows. A transaction has 64 at most, but a faulty shard can list any number.
const PARTS_SHOWN: usize = 1024;
/// The most contexts that one doubt keeps, which is enough for two whole transactions.
const MOST_CONTEXTS: usize = 128;

/// A transaction in doubt, for a person to look at.
#[derive(Clone, Debug, PartialEq)]
pub struct Doubt {
    pub key: Key,
    /// Given only if another transaction has been in doubt under the same key. A verdict must then say which it is for.
    pub origin: Option<Origin>,
    /// Otherwise it began after the backup, and may have had parts that are not listed.
    pub is_in_backup: bool,
    pub parts: Vec<(Name, Evidence)>,
}

impl Doubt {
    /// What [`Order::Settle`](crate::Order::Settle) takes.
    pub fn qualified_key(&self) -> Key {
        self.origin.map_or_else(|| self.key.clone(), |origin| origin.qualify(&self.key))
    }
}

/// What a shard's inventory says of a part.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Evidence {
    NotReported,
    /// It voted yes, and has had no decision.
    Held,
    /// It has applied a decision and does not remember which, or has lost data and may have.
    Finished,
    /// It voted no, or was never asked.
    NotPrepared,
    /// The shard has been removed, and may have applied either decision.
    Removed,
}

/// What an inventory shows of a part that the backup had open.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Finding {
    Held {
        voted_yes: bool,
    },
    NeverAsked,
    Gone,
    /// It is gone from a shard that has lost data.
    MayBeForgotten,
    /// A shard that has lost data has not got as far, which is no proof that it never had.
    BeyondLostData,
}

/// The rows that are in doubt, by their doubts' [names](super::origins), oldest first.
#[derive(Debug, Default)]
pub(crate) struct Doubts {
    open: BTreeMap<Key, OpenDoubt>,
    /// These have their verdicts, which are applied row by row as due work.
    settled: BTreeMap<Key, VecDeque<Slot>>,
}

#[derive(Debug, Default)]
struct OpenDoubt {
    rows: VecDeque<Slot>,
    /// Kept up to date, so that judging a key takes the same time however many rows it has.
    counts: EvidenceCounts,
    /// The different ones among its rows, for the same reason.
    contexts: Vec<Context>,
    /// Some row has no context, or one for which there was no room.
    lacks_context: bool,
}

impl OpenDoubt {
    fn note_context(&mut self, phase: &Phase) {
        match phase {
            Phase::Stray(others) if self.contexts.contains(others) => {}
            Phase::Stray(others) if self.contexts.len() < MOST_CONTEXTS => self.contexts.push(others.clone()),
            _ => self.lacks_context = true,
        }
    }
}

/// How many of a key's parts show each kind of evidence that bears on its verdict.
#[derive(Debug, Default)]
struct EvidenceCounts {
    not_reported: isize,
    finished: isize,
    not_prepared: isize,
    /// Those among `not_prepared` that the shard holds with a vote of no.
    refused: isize,
    /// Those among `refused` that the backup does not have, which any shard can claim to hold.
    refused_strays: isize,
}

impl EvidenceCounts {
    /// Counts a part in, or out if `change` is -1.
    fn count(&mut self, part: &Part, is_stray: bool, change: isize) {
        match part.evidence() {
            Evidence::NotReported => self.not_reported += change,
            Evidence::Finished | Evidence::Removed => self.finished += change,
            Evidence::NotPrepared => self.not_prepared += change,
            Evidence::Held => {}
        }
        if part.evidence() == Evidence::NotPrepared && part.holds_a_no() {
            self.refused += change;
            self.refused_strays += if is_stray { change } else { 0 };
        }
    }

    /// A shard that the same disaster has set back also says that it was never asked, so that is proof only if no
    /// other has finished its part.
    fn prove_abort(&self, version: ClusterVersion) -> bool {
        // Cluster version 5 takes any shard's word that it had a part.
        let unproven = if version < ClusterVersion::SIXTH { 0 } else { self.refused_strays };
        self.refused > unproven || (self.not_prepared > unproven && self.finished == 0)
    }
}

impl Doubts {
    pub(super) fn add(&mut self, name: Key, row: &Transaction, slot: Slot) {
        if let Some(rows) = self.settled.get_mut(&name) {
            return rows.push_back(slot);
        }
        let doubt = self.open.entry(name).or_default();
        doubt.rows.push_back(slot);
        doubt.note_context(&row.phase);
        for part in &row.parts {
            doubt.counts.count(part, row.is_stray(), 1);
        }
    }

    /// Changes the stage of a part of a row that is in doubt.
    pub(super) fn restage(&mut self, name: &Key, is_stray: bool, part: &mut Part, stage: Stage) {
        let mut unsettled = self.open.get_mut(name);
        unsettled.iter_mut().for_each(|doubt| doubt.counts.count(part, is_stray, -1));
        part.stage = stage;
        unsettled.iter_mut().for_each(|doubt| doubt.counts.count(part, is_stray, 1));
    }

    pub(crate) fn has_verdicts_to_apply(&self) -> bool {
        !self.settled.is_empty()
    }

    fn next_settled(&mut self) -> Option<Slot> {
        let mut first = self.settled.first_entry()?;
        let slot = first.get_mut().pop_front();
        if first.get().is_empty() {
            first.remove();
        }
        slot
    }
}

impl Part {
    /// A part that was never asked counts as a no, and as applied.
    fn is_no(&self) -> bool {
        self.vote.as_ref().is_some_and(|vote| !vote.yes)
    }

    fn holds_a_no(&self) -> bool {
        self.is_no() && self.stage != Stage::Applied
    }

    fn evidence(&self) -> Evidence {
        if self.stage == Stage::AwaitingInventory {
            Evidence::NotReported
        } else if self.is_no() {
            Evidence::NotPrepared
        } else if self.stage == Stage::WrittenOff {
            Evidence::Removed
        } else if self.is_applied() {
            Evidence::Finished
        } else {
            Evidence::Held
        }
    }
}

fn vote(yes: bool) -> Option<Vote> {
    Some(Vote::new(yes, Detail::default()))
}

impl State {
    /// Changes only the rows, so the state must be rebuilt from its image next.
    pub(crate) fn doubt_open_transactions(&mut self) {
        for slot in self.transactions.rows.slots_by_age() {
            // A no vote leaves no doubt, although its decision was still due work when the backup was taken.
            let transaction = &self.transactions.rows[slot];
            if let Phase::Voting(voting) = &transaction.phase
                && let Some(abort @ Decision::Abort(_)) = voting.decision_by_votes()
            {
                self.record_decision(slot, abort);
            } else if matches!(transaction.phase, Phase::Voting(_))
                && transaction.parts.iter().any(|part| self.shards.is_removed(part.shard()))
            {
                // Nor does a removal, after which the lost cluster could only abort it.
                self.record_decision(slot, Decision::Abort(AbortCause::ShardRemoved));
            } else if self.rules().has_branches() && transaction.is_open_question() {
                self.record_decision(slot, Decision::Abort(AbortCause::Restored));
            }

            let transaction = &mut self.transactions.rows[slot];
            if let Phase::Voting(voting) = &mut transaction.phase {
                transaction.phase = Phase::InDoubt(mem::take(&mut voting.body));
            }
            for part in &mut transaction.parts {
                part.payload = None;
                if !part.is_applied() {
                    part.stage = Stage::AwaitingInventory;
                }
            }
            if transaction.phase.is_in_doubt() {
                let name = self.transactions.doubt_name(&self.transactions.rows[slot]);
                self.restoration_mut().note_origin(&name);
            }
        }
    }

    /// Keeps open each job that a doubt would complete, since a retry of it would apply a commit's parts again.
    pub(crate) fn hold_jobs_for_doubts(&mut self) {
        for slot in self.transactions.rows.slots_by_age() {
            let Transaction { id, phase: Phase::InDoubt(body), .. } = &self.transactions.rows[slot] else { continue };
            let (id, body) = (*id, body.clone());
            if let Some(completion) = body.terms().and_then(|terms| terms.completes) {
                self.hold_for_verdict(&completion, id);
            }
        }
    }

    pub(crate) fn is_in_doubt(&self, transaction: KeyId) -> bool {
        self.transactions.rows.get(transaction).is_some_and(|row| row.phase.is_in_doubt())
    }

    /// Takes in what a shard's inventory shows of a part that the backup had open. Returns how many steps that took.
    pub(crate) fn weigh_part(&mut self, at: PartRef, finding: Finding) -> usize {
        let transaction = &self.transactions.rows[at.slot];
        let steps = transaction.parts.len();
        if transaction.branch().is_some() {
            self.weigh_branch(at);
        } else if transaction.decision().is_some() {
            self.weigh_decided_part(at, finding);
        } else {
            self.weigh_undecided_part(at, finding);
        }
        steps
    }

    /// Only a part that is held needs its decision, and that gets a number which its shard has not seen.
    fn weigh_decided_part(&mut self, at: PartRef, finding: Finding) {
        let part = &mut self.transactions.rows[at.slot].parts[usize::from(at.position)];
        part.stage = Stage::Open;
        match finding {
            // A shard logs the commit of a part that it has forgotten, so that a person can redo it.
            Finding::Held { .. } | Finding::MayBeForgotten => {
                part.set_decision(self.shards.issue_decision(part.shard(), at));
            }
            Finding::NeverAsked | Finding::BeyondLostData | Finding::Gone => self.finish_decided_part(at),
        }
    }

    fn weigh_undecided_part(&mut self, at: PartRef, finding: Finding) {
        let finding = match finding {
            Finding::BeyondLostData if self.versions().current < ClusterVersion::SIXTH => Finding::NeverAsked,
            finding => finding,
        };
        let name = self.transactions.doubt_name(&self.transactions.rows[at.slot]);
        let transaction = &mut self.transactions.rows[at.slot];
        let is_stray = transaction.is_stray();
        let part = &mut transaction.parts[usize::from(at.position)];
        let doubt = self.transactions.doubts.open.get_mut(&name);
        let counts = &mut doubt.expect("no verdict is applied while a part awaits its inventory").counts;
        counts.count(part, is_stray, -1);
        if part.is_owed() {
            self.shards.discharge(part.shard(), part.share_of(transaction.bytes));
        }

        part.stage = Stage::Open;
        match finding {
            // The vote in the backup has the shard's result.
            Finding::Held { voted_yes: true } if part.vote.is_some() => {}
            Finding::Held { voted_yes } => part.vote = vote(voted_yes),
            Finding::NeverAsked => {
                part.vote = vote(false);
                part.stage = Stage::Applied;
            }
            Finding::Gone | Finding::MayBeForgotten | Finding::BeyondLostData => part.stage = Stage::Applied,
        }
        counts.count(part, is_stray, 1);
        if part.is_applied() {
            self.shards.remove_delivery(part.shard(), part.prepare, DeliveryKind::Prepare);
        }
        self.settle_if_certain(&name);
    }

    /// Takes in a part of a transaction that began after the backup. Each gets a row of its own, under no client's key,
    /// since another shard may report the same transaction at any later time. It `is_repeat` if the shard also holds
    /// a part of an earlier transaction with this key.
    pub(crate) fn adopt_stray(&mut self, shard: ShardId, held: Held, is_repeat: bool) {
        let context_bytes = held.context_bytes();
        let name = held.origin().name_doubt(&held.key);
        let Held { part, key, voted_yes, context } = held;
        self.take_number_from_branch(shard, part);
        let is_repeat = is_repeat && !self.is_part_in_backup(&key, shard, part);
        let verdict = self.verdict_on(&name);
        self.restoration_mut().note_stray(&key, is_repeat);
        self.restoration_mut().note_origin(&name);
        // It is too late to refuse a verdict that has been given, so only the earlier part commits.
        let voted_yes = voted_yes && !(is_repeat && verdict == Some(true));

        let serial = self.next_operation();
        let mut part = Part::new(shard, 1, part, None);
        part.vote = vote(voted_yes);
        let slot = self.transactions.rows.insert(Transaction {
            serial,
            id: KeyId::new(Kind::Transaction, &format!("\0{serial}")),
            fingerprint: Fingerprint::NONE,
            key: key.clone(),
            epoch: self.epoch(),
            saved: self.saved_now(),
            bytes: ROW_BYTES + key_bytes(&key) + context_bytes,
            parts: [part].into_iter().collect(),
            job_keys: Box::default(),
            phase: context.map_or(Phase::InDoubt(Body::default()), Phase::Stray),
            trace: None,
        });
        self.index_transaction(slot);
        self.settle_if_certain(&name);
    }

    /// A shard that has lost data may list again a part of an open transaction that the backup has as applied.
    fn is_part_in_backup(&self, key: &Key, shard: ShardId, number: Sequence) -> bool {
        let ids = [verdict_id(key), KeyId::new(Kind::Transaction, key)];
        let rows = ids.into_iter().filter_map(|id| self.transactions.rows.get(id));
        let mut parts = rows.filter(|row| row.key == *key).flat_map(|row| &row.parts);
        parts.any(|part| part.shard() == shard && part.prepare == number)
    }

    /// Settles a doubt if the inventories, or an earlier word of a person's, leave no choice about it.
    pub(super) fn settle_if_certain(&mut self, name: &Key) {
        let Some(OpenDoubt { counts, .. }) = self.transactions.doubts.open.get(name) else { return };
        if counts.not_reported == 0
            && let Some(commit) = self.verdict_on(name).or(counts.prove_abort(self.versions().current).then_some(false))
        {
            self.record_verdict(name, commit);
        }
    }

    /// Finds again, in a state that is being rebuilt from its image, the verdicts that were being applied.
    pub(super) fn resume_verdicts(&mut self) {
        let open = self.transactions.doubts.open.keys();
        let with_verdicts: Vec<_> = open.filter(|name| self.verdict_on(name).is_some()).cloned().collect();
        for name in with_verdicts {
            self.settle_if_certain(&name);
        }
    }

    fn verdict_on(&self, name: &str) -> Option<bool> {
        self.restoration()?.verdict_on(name)
    }

    fn record_verdict(&mut self, name: &Key, commit: bool) {
        self.restoration_mut().record_verdict(name, commit);
        let Doubts { open, settled } = &mut self.transactions.doubts;
        let (name, doubt) = open.remove_entry(name).expect("it is in doubt");
        settled.insert(name, doubt.rows);
    }

    /// The names of the open doubts under this key that have origins.
    fn open_origins<'a>(&'a self, key: &'a str) -> impl Iterator<Item = &'a Key> {
        let from = Key::from(format!("{key}{ORIGIN_MARK}"));
        self.transactions
            .doubts
            .open
            .range(from..)
            .map(|(name, _)| name)
            .take_while(move |name| split_name(name).0 == key)
    }

    /// Whether several transactions have been in doubt under this key. A verdict that is given again, as from a file,
    /// must not reach one that has come to light since.
    fn is_key_shared(&self, key: &str) -> bool {
        let origins = self.restoration().map_or(0, |restoration| restoration.origins_under(key));
        let has_bare_doubt = || self.transactions.doubts.open.contains_key(key) || self.verdict_on(key).is_some();
        origins > 1 || (origins == 1 && has_bare_doubt())
    }

    /// The name of the doubt that a person means, and its verdict if it has one.
    fn find_doubt(&self, qualified_key: &str) -> Result<(Key, Option<bool>), String> {
        let name = match split_name(qualified_key) {
            (key, Some(origin)) => origin.name_doubt(key),
            (key, None) if self.is_key_shared(key) => {
                return Err(format!(
                    "several transactions have been in doubt under {key:?}, from before and after a loss; \
                     `gavel cluster doubts` gives each one's origin, so settle each by itself, with --origin"
                ));
            }
            (key, None) => match self.restoration().and_then(|restoration| restoration.verdict_on_only_origin(key)) {
                Some(verdict) => return Ok((key.into(), Some(verdict))),
                None => self.open_origins(key).next().cloned().unwrap_or_else(|| key.into()),
            },
        };
        let verdict = self.verdict_on(&name);
        Ok((name, verdict))
    }

    pub(crate) fn settle(&mut self, qualified_key: &str, commit: bool, despite_silence: bool) -> Result<(), String> {
        let (name, verdict) = self.find_doubt(qualified_key)?;
        let key = split_name(&name).0;
        match verdict {
            Some(verdict) if verdict == commit => return Ok(()),
            Some(_) => return Err(format!("{key:?} has been settled the other way, which cannot be undone")),
            None => {}
        }
        let Some(doubt) = self.transactions.doubts.open.get(&name) else {
            return Err(format!("{key:?} is not in doubt; see `gavel cluster doubts`"));
        };
        if doubt.counts.not_reported > 0 {
            let mut shown = self.parts_shown(doubt);
            let silent =
                shown.find(|part| part.stage == Stage::AwaitingInventory).map(|part| self.shards.name(part.shard()));
            let shard = silent.map_or("a shard".into(), |name| format!("shard {name:?}"));
            return Err(format!("{shard} has not said what it holds of {key:?}; start it first"));
        }
        if commit && self.restoration().is_some_and(|restoration| restoration.is_held_twice(&name)) {
            return Err(format!(
                "a shard holds {key:?} twice, from before and after a loss of data, and a commit would apply both; \
                 abort it, and if any shard has committed it, submit what is missing under a new key"
            ));
        }
        if !(commit || self.is_in_backup(doubt) || despite_silence) {
            if self.rules().prepares_name_their_shards() {
                self.check_that_its_shards_are_fenced(key, doubt)?;
            }
            self.check_that_all_shards_are_fenced(key)?;
        }
        self.record_verdict(&name, commit);
        Ok(())
    }

    /// Until a shard is, a commit that the lost cluster sent it may still take effect.
    fn check_that_its_shards_are_fenced(&self, key: &str, doubt: &OpenDoubt) -> Result<(), String> {
        if let Some(shard) = self.silent_shards_of(doubt).first() {
            return Err(format!(
                "shard {shard:?} has a part of {key:?}, has not said what it holds, and may commit it; start it first \
                 or, if it is gone for good, give --despite-silent-shards"
            ));
        }
        if doubt.lacks_context {
            return Err(format!(
                "a shard has not said which others have parts of {key:?}, as on an SDK of 0.3.0 or for a part from before \
                 cluster version 7, and any of those may commit it; see that every shard of the lost cluster is up and \
                 that `gavel cluster doubts` names none as silent, and give --despite-silent-shards"
            ));
        }
        Ok(())
    }

    /// Those that the doubt's listed parts name, and that have yet to finish their inventories, known here or not.
    fn silent_shards_of<'a>(&self, doubt: &'a OpenDoubt) -> BTreeSet<&'a str> {
        let mut named = BTreeSet::from_iter(doubt.contexts.iter().flat_map(Context::names));
        named.retain(|name| match self.shards.named(name) {
            Some(shard) => self.shards.owes_inventory(shard),
            None => self.shard_removal(name).is_none(),
        });
        named
    }

    /// A verdict with no origin binds every such part under its key, which another lost history may have used on other
    /// shards.
    fn check_that_all_shards_are_fenced(&self, key: &str) -> Result<(), String> {
        let shard = match (self.shards_owing_inventories().next(), self.missing_shards()) {
            (Some(name), _) => format!("shard {name:?}"),
            (None, 0) => return Ok(()),
            (None, _) => "a shard that joined after the backup".into(),
        };
        Err(format!(
            "{shard} has not said what it holds, and may commit {key:?}; start it first or, if it can have no part of \
             this, give --despite-silent-shards"
        ))
    }

    pub(crate) fn apply_verdicts(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(slot) = self.transactions.doubts.next_settled()
        {
            budget.spend(self.transactions.rows[slot].steps());
            self.apply_verdict(slot);
        }
    }

    fn apply_verdict(&mut self, slot: Slot) {
        let transaction = &self.transactions.rows[slot];
        let verdict =
            self.verdict_on(&self.transactions.doubt_name(transaction)).expect("a settled doubt has a verdict");
        let job_of_stray = transaction.job_of_stray();
        let commit = verdict && !transaction.parts.iter().any(Part::holds_a_no);
        let decision = if commit { Decision::Commit } else { Decision::Abort(AbortCause::Restored) };
        let body = match self.record_decision(slot, decision) {
            Phase::InDoubt(body) => body,
            Phase::Stray(_) => Body::default(),
            Phase::Voting(_) | Phase::Decided(..) | Phase::Branches(..) => unreachable!("a doubt is settled once"),
        };

        if let Some(completion) = body.terms().and_then(|terms| terms.completes) {
            self.end_by_verdict(self.transactions.rows[slot].id, commit.then_some(completion.result));
        }
        if let Some(job) = job_of_stray {
            self.take_verdict_on_job(job, commit);
        }
        if commit {
            for job in body.jobs() {
                self.add_lost_job(job, &body.0, self.transactions.rows[slot].saved);
            }
        }
        self.retire_if_applied(slot);
    }

    /// The backup's own row comes before any that a shard has added.
    fn is_in_backup(&self, doubt: &OpenDoubt) -> bool {
        !self.transactions.rows[doubt.rows[0]].is_stray()
    }

    fn parts_shown(&self, doubt: &OpenDoubt) -> impl Iterator<Item = &Part> {
        doubt.rows.iter().flat_map(|&slot| &self.transactions.rows[slot].parts).take(PARTS_SHOWN)
    }

    fn describe_doubt(&self, (name, doubt): (&Key, &OpenDoubt)) -> Doubt {
        let parts = self.parts_shown(doubt).map(|part| (self.shards.name(part.shard()).clone(), part.evidence()));
        let mut parts = Vec::from_iter(parts);
        let mut silent = self.silent_shards_of(doubt);
        silent.retain(|name| parts.iter().all(|(listed, _)| listed != name));
        parts.extend(silent.into_iter().map(|name| (name.into(), Evidence::NotReported)));
        parts.truncate(PARTS_SHOWN);
        let (key, origin) = split_name(name);
        let origin = self.is_key_shared(key).then(|| origin.unwrap_or(Origin::UNKNOWN));
        Doubt { key: key.into(), origin, is_in_backup: self.is_in_backup(doubt), parts }
    }

    /// In the order of their keys.
    pub fn doubts(&self) -> impl ExactSizeIterator<Item = Doubt> {
        self.transactions.doubts.open.iter().map(|doubt| self.describe_doubt(doubt))
    }

    /// A bare key stands for all its origins.
    pub fn doubts_after(&self, qualified_key: Key) -> impl Iterator<Item = Doubt> {
        let (key, origin) = split_name(&qualified_key);
        let last = origin.unwrap_or(Origin(u64::MAX)).name_doubt(key);
        let later = self.transactions.doubts.open.range((Bound::Excluded(last), Bound::Unbounded));
        later.map(|doubt| self.describe_doubt(doubt))
    }
}
