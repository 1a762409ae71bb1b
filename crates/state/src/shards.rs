//! Shards: their sessions, the numbering of their deliveries, and what each still owes.

mod backlog;
mod census;
mod context;
mod forgetting;
mod inventory;
mod nonce;
mod quarantine;
mod removal;
mod trouble;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use gavel_types::{ClusterVersion, Code, Epoch, LogTime, Name, Refusal, Sequence, SessionId, UnixMillis};
use serde::{Deserialize, Serialize};

use backlog::Backlog;
pub use context::{Context, Origin};
pub(super) use context::{ORIGIN_MARK, StoredHeld};
pub(super) use forgetting::Tombstones;
use inventory::{Listed, Listing};
use quarantine::Comparison;
pub(super) use removal::Removals;
pub use removal::{Removal, RemovalMark, UnappliedPart};
pub use trouble::{Hindrance, Trouble};

use super::{
    Delivery, DeliveryKind, Dismissal, Effect, OpenShard, Participant, SavedClaim, ShardId, State, Step, Verdict,
    budget::Budget,
    collections::NameMap,
    deadline::Deadline,
    encoding::ShardReportView,
    limits,
    session::{Holder, Ruling, judge},
};

/// A shard that misses a vote is sent the abort. If it stays silent for this long too, it is taken to be gone.
const GONE_AFTER: Duration = Duration::from_secs(5);
/// A shard is usually sent no more than this at once.
const PREFETCHED_DELIVERIES: usize = 48;

/// The fields before `claimed` are those that every part touches. They are kept together, and the rare ones boxed.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(super) struct Shard {
    name: Name,
    holder: Holder,
    /// When it last claimed or reported.
    last_seen: LogTime,
    /// It has let a transaction time out since then, and is taken to be gone once this has passed.
    gone_at: Option<Box<Deadline>>,
    /// The number of its latest delivery.
    issued: Sequence,
    /// The furthest that it has said its disk had got.
    position: Sequence,
    /// The latest process to claim the name had a disk that cannot be trusted.
    quarantined: bool,
    /// Set if that disk was ahead of the cluster. Later numbers have not been sent, so no sound disk has one.
    #[serde(default)]
    issued_before_quarantine: Option<Sequence>,
    /// The latest claim that it had saved when it reported new work. Absent if its library sends no receipts.
    #[serde(default)]
    reported_claim: Option<SavedClaim>,
    /// After a restore, it is sent nothing until it has listed what it holds.
    inventory: Option<Box<Listing>>,
    /// After it has accepted a loss of data, it is sent nothing until what it was sent before has been written off.
    write_off: Option<Box<WriteOff>>,
    heard: Heard,

    /// When a claim was last granted.
    claimed: LogTime,
    /// The epoch in which a claim was last granted.
    #[serde(default)]
    claimed_in: Epoch,
    /// Set for a shard without receipts, once a later epoch has work for it. It is sent no more until it claims again.
    #[serde(default)]
    issued_before_challenge: Option<Sequence>,
    /// Its latest delivery when it last accepted a loss. Absent in a row from format 4, until the shard claims.
    #[serde(default)]
    written_off: Option<Sequence>,
    listed: Option<Listed>,
    /// How many deliveries it had seen that the backup did not have.
    lost_deliveries: u64,
    /// It then counts as quarantined too, which keeps every commit and all new work from it at no further cost.
    #[serde(default)]
    is_removed: bool,
    /// What it has last said is wrong, and when, if that was since its last claim.
    #[serde(default)]
    trouble: Option<Arc<(Trouble, UnixMillis)>>,
}

/// The deliveries that have yet to be dealt with after a shard has accepted a loss.
///
/// The shard skips every number up to the position that it had reported. Decisions among those get new numbers, so that
/// an answer raises its position, and losing that too is noticed. No undecided transaction may count on a prepare among
/// those, or on any vote from before the loss, so each is aborted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct WriteOff {
    next: Sequence,
    skipped_through: Sequence,
    /// Its latest delivery at the time. A shard that works out of order may have voted beyond its position.
    last: Sequence,
}

/// What its reports have shown. A report does not give the shard's fence, but no delivery carries an epoch older than
/// the one that made it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Heard {
    at: Option<UnixMillis>,
    fence: Epoch,
    /// The epoch of its latest delivery, and its last delivery before that epoch.
    issued_in: Epoch,
    issued_earlier: Sequence,
}

#[derive(Debug, Default)]
pub(super) struct Shards {
    rows: Vec<Shard>,
    backlogs: Vec<Backlog>,
    by_name: NameMap<ShardId>,
    owing_inventories: BTreeSet<ShardId>,
    /// Those that are known never to have had a delivery, by when they were last claimed.
    unused: BTreeSet<(LogTime, ShardId)>,
    /// Those that this entry asks to claim again.
    challenged: Vec<SessionId>,
    /// How many rows are those of removed shards.
    removed_rows: usize,
    /// How many rows this entry has searched for one to forget.
    searched: usize,
    /// The room that all the inventories in hand take, in parts.
    listed_parts: usize,
    /// How many each token has listed, whatever has become of them.
    listed_by_token: BTreeMap<Name, usize>,
    /// Those whose latest claims have said that they end branches.
    pub(super) taking_branches: BTreeSet<ShardId>,
    /// The epoch of the entry being applied.
    epoch: Epoch,
}

#[derive(Clone, Debug)]
pub struct ShardSummary {
    pub name: Name,
    /// Parts that wait for its vote or its acknowledgement.
    pub parts: usize,
    pub bytes: usize,
    pub quarantined: bool,
    /// It is quarantined because it holds work that the cluster has lost.
    pub is_ahead: bool,
    pub is_removed: bool,
}

impl Shard {
    fn note_seen(&mut self, now: LogTime) {
        self.last_seen = now;
        self.gone_at = None;
    }

    fn note_reported_under(&mut self, claim: SavedClaim) {
        self.reported_claim = self.reported_claim.map(|earlier| earlier.max(claim));
    }

    /// Whether it may be neither sent work nor believed, until the state has caught up with what its disk holds.
    fn is_recovering(&self) -> bool {
        self.inventory.is_some() || self.write_off.is_some()
    }
}

impl Shards {
    pub(super) fn restore(rows: Vec<Shard>, epoch: Epoch) -> Self {
        let mut shards = Self { epoch, ..Self::default() };
        for shard in rows {
            shards.put(ShardId(shards.rows.len()), shard);
        }
        shards
    }

    /// Fills a vacancy. Returns the shard that was there.
    fn put(&mut self, id: ShardId, mut shard: Shard) -> Option<Shard> {
        let listed = shard.listed.take();
        self.removed_rows += usize::from(shard.is_removed);
        self.by_name.insert(shard.name.as_bytes().into(), id);
        if let Some(listing) = &mut shard.inventory {
            listing.count_contexts();
            self.owing_inventories.insert(id);
            self.listed_parts += listing.room();
        }
        let forgotten = if let Some(row) = self.rows.get(id.0) {
            self.by_name.remove(row.name.as_bytes());
            self.unused.remove(&(row.claimed, id));
            self.removed_rows -= usize::from(row.is_removed);
            self.set_listed(id, None);
            Some(mem::replace(&mut self.rows[id.0], shard))
        } else {
            self.rows.push(shard);
            self.backlogs.push(Backlog::default());
            None
        };
        self.set_listed(id, listed);
        self.note_if_unused(id);
        forgotten
    }

    fn note_if_unused(&mut self, id: ShardId) {
        let shard = &self.rows[id.0];
        if shard.issued == Sequence(0) && !shard.is_recovering() {
            self.unused.insert((shard.claimed, id));
        }
    }

    fn grant(&mut self, id: ShardId, holder: Holder, has_receipts: bool, now: LogTime) {
        let shard = &mut self.rows[id.0];
        self.unused.remove(&(shard.claimed, id));
        shard.holder = holder;
        shard.claimed = now;
        shard.note_seen(now);
        shard.claimed_in = self.epoch;
        shard.issued_before_challenge = None;
        shard.quarantined = false;
        shard.trouble = None;
        shard.issued_before_quarantine = None;
        shard.reported_claim = has_receipts.then(|| shard.reported_claim.unwrap_or_default());
        shard.written_off.get_or_insert(shard.issued);
        self.note_if_unused(id);
    }

    pub(super) fn rows(&self) -> Vec<Shard> {
        self.rows.clone()
    }

    pub(super) fn len(&self) -> usize {
        self.rows.len()
    }

    pub(super) fn open_epoch(&mut self, epoch: Epoch) {
        self.epoch = epoch;
    }

    #[inline]
    pub(super) fn named(&self, name: impl AsRef<[u8]>) -> Option<ShardId> {
        self.by_name.get(name.as_ref()).copied()
    }

    /// The least that its fence can be, and when it last reported.
    pub(super) fn heard(&self, shard: ShardId) -> (Epoch, Option<UnixMillis>) {
        let Heard { fence, at, .. } = self.rows[shard.0].heard;
        (fence, at)
    }

    /// Whether it is quarantined because it holds work that the cluster has lost.
    pub(super) fn is_ahead(&self, shard: ShardId) -> bool {
        self.rows[shard.0].issued_before_quarantine.is_some()
    }

    pub(super) fn name(&self, shard: ShardId) -> &Name {
        &self.rows[shard.0].name
    }

    pub(super) fn holder(&self, shard: ShardId) -> Holder {
        self.rows[shard.0].holder
    }

    pub(super) fn is_quarantined(&self, shard: ShardId) -> bool {
        self.rows[shard.0].quarantined
    }

    /// Whether its disk may lack what it has voted for.
    pub(super) fn is_suspect(&self, shard: ShardId) -> bool {
        self.rows[shard.0].quarantined || self.rows[shard.0].write_off.is_some()
    }

    pub(super) fn owes_inventory(&self, shard: ShardId) -> bool {
        self.rows[shard.0].inventory.is_some()
    }

    /// Changes only the rows, so the state must be rebuilt from its image next.
    pub(super) fn await_inventories(&mut self) {
        for shard in self.rows.iter_mut().filter(|shard| !shard.is_removed) {
            shard.holder = Holder::NOBODY;
            shard.inventory = Some(Box::default());
            shard.listed = None;
            shard.write_off = None;
            shard.issued_before_quarantine = None;
            shard.issued_before_challenge = None;
            shard.lost_deliveries = 0;
        }
    }

    #[inline(always)]
    pub(super) fn next_number(&mut self, shard: ShardId) -> Sequence {
        let Shard { issued, heard, .. } = &self.rows[shard.0];
        if heard.issued_in != self.epoch || *issued == Sequence(0) {
            self.note_first_delivery_of_epoch(shard);
        }
        let issued = &mut self.rows[shard.0].issued;
        *issued = issued.next();
        *issued
    }

    #[cold]
    fn note_first_delivery_of_epoch(&mut self, shard: ShardId) {
        if self.rows[shard.0].heard.issued_in != self.epoch {
            self.challenge_if_outdated(shard);
        }
        let Shard { issued, heard, claimed, .. } = &mut self.rows[shard.0];
        if *issued == Sequence(0) {
            self.unused.remove(&(*claimed, shard));
        }
        if heard.issued_in != self.epoch {
            heard.issued_in = self.epoch;
            heard.issued_earlier = *issued;
        }
    }

    fn summary(&self, shard: ShardId) -> ShardSummary {
        let (row, (parts, bytes)) = (&self.rows[shard.0], self.owed(shard));
        ShardSummary {
            name: row.name.clone(),
            parts,
            bytes,
            quarantined: row.quarantined,
            is_ahead: self.is_ahead(shard),
            is_removed: row.is_removed,
        }
    }
}

impl State {
    pub(super) fn open_shard(&mut self, open: OpenShard, takes_branches: bool) -> Verdict {
        if let Err(removed) = self.check_not_removed(&open.claim.name) {
            return Verdict::Dismissed(Dismissal::Quarantined(removed.detail));
        }
        let known = self.shards.named(&open.claim.name);
        let Some(id) = known.or_else(|| self.shards.vacancy(self.head.time)) else {
            let detail = format!(
                "a cluster has at most {} shards; use a name that it knows, or wait until one makes way, which takes {} \
                 minutes if it has never had work, and otherwise {} days away and no open transaction",
                limits::SHARDS,
                limits::UNUSED_SHARD_KEPT_FOR.as_secs() / 60,
                limits::SILENT_SHARD_KEPT_FOR.as_secs() / 86_400
            );
            return Verdict::Refused(Refusal::new(Code::Overloaded, detail));
        };
        let was_quarantined = known.is_some_and(|id| self.shards.is_quarantined(id));
        let holder = match self.rule_on_claim(known, &open) {
            Ok(holder) => holder,
            Err(verdict) => return verdict,
        };
        self.add_to_census(known, &open);
        if known.is_none() {
            let last_number = self.head.forgotten_shards.last_number(&open.claim.name);
            let shard = Shard {
                name: open.claim.name,
                holder,
                claimed: self.time(),
                last_seen: self.time(),
                gone_at: None,
                issued: last_number,
                position: last_number,
                quarantined: false,
                issued_before_quarantine: None,
                claimed_in: self.epoch(),
                issued_before_challenge: None,
                reported_claim: None,
                written_off: None,
                // It may have joined the lost cluster after the backup.
                inventory: self.restoration().map(|_| Box::default()),
                listed: None,
                write_off: None,
                lost_deliveries: 0,
                is_removed: false,
                trouble: None,
                heard: Heard::default(),
            };
            if let Some(forgotten) = self.shards.put(id, shard) {
                self.head.forgotten_shards.bury(&forgotten.name, forgotten.issued);
                self.out.effects.push(Effect::Dismiss(forgotten.holder.session, Dismissal::Challenged));
            }
        }
        self.shards.grant(id, holder, open.receipts.is_some(), self.time());
        if takes_branches {
            self.shards.taking_branches.insert(id);
        } else {
            self.shards.taking_branches.remove(&id);
        }
        if was_quarantined {
            self.head.returned_shards.insert(id, Sequence(0)..self.next_delivery(id));
        }
        holder.grant(Participant::Shard(id))
    }

    fn rule_on_claim(&mut self, known: Option<ShardId>, open: &OpenShard) -> Result<Holder, Verdict> {
        let holder = known.map(|id| self.shards.holder(id)).filter(|holder| *holder != Holder::NOBODY);
        let nonce = known.and_then(|id| self.nonce_for(id, open));
        let ruling = judge(holder, &nonce.map_or_else(|| open.claim.clone(), |nonce| nonce.resolve(&open.claim)))?;
        let comparison = self.compare_disk(known, open, matches!(ruling, Ruling::Resume(_)));
        let has_lost_data = comparison == Comparison::Behind;
        if comparison == Comparison::Ahead || (has_lost_data && !open.accept_data_loss) {
            return Err(self.quarantine(known, open, comparison));
        }
        if let Some(nonce) = nonce {
            nonce.check(&open.claim).map_err(Verdict::Dismissed)?;
        }
        if let Ruling::Resume(holder) = ruling {
            self.note_moved(holder);
            return Ok(holder);
        }
        if let Some(id) = known {
            self.replace_shard(id, has_lost_data);
            // A backup cannot show that a disk has lost what came after it.
            if open.accept_data_loss && self.versions().current >= ClusterVersion::SIXTH {
                self.restart_inventory(id, true);
            }
        }
        Ok(self.start_session(&open.claim))
    }

    fn replace_shard(&mut self, id: ShardId, has_lost_data: bool) {
        let shard = &mut self.shards.rows[id.0];
        let acknowledged = shard.position;
        if has_lost_data {
            shard.written_off = shard.written_off.max(Some(shard.issued));
        }
        self.out.effects.push(Effect::Dismiss(shard.holder.session, Dismissal::Replaced));
        self.restart_inventory(id, has_lost_data);
        // An inventory gives every decision a number above the shard's position anyway.
        if has_lost_data && !self.shards.owes_inventory(id) {
            self.write_off(id, acknowledged);
        }
    }

    fn write_off(&mut self, id: ShardId, skipped_through: Sequence) {
        // The position stands still while a shard recovers, so a write-off that has begun covers this one.
        let Shard { write_off, issued, .. } = &mut self.shards.rows[id.0];
        if write_off.is_none() {
            *write_off = Some(Box::new(WriteOff { next: Sequence(0), skipped_through, last: *issued }));
            self.head.recovering_shards.push_back(id);
        }
    }

    /// Deals with one written-off number. Returns how many steps that took, or `None` if there is no write-off.
    fn write_off_next(&mut self, id: ShardId) -> Option<usize> {
        let write_off = self.shards.rows[id.0].write_off.take()?;
        let found = self.shards.issued_from(id, write_off.next).next().filter(|&(number, ..)| number <= write_off.last);
        let Some((number, kind, part)) = found else {
            self.out.effects.push(Effect::Deliver(id, DeliveryKind::Prepare));
            return Some(1);
        };

        self.shards.rows[id.0].write_off = Some(Box::new(WriteOff { next: number.next(), ..*write_off }));
        let is_skipped = number <= write_off.skipped_through;
        match kind {
            DeliveryKind::Prepare => return Some(self.write_off_prepare(part, is_skipped)),
            DeliveryKind::Decision if is_skipped => self.renumber_decision(part),
            DeliveryKind::Decision => {}
        }
        Some(1)
    }

    pub(super) fn recover_shards(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(&id) = self.head.recovering_shards.front()
        {
            let steps = self.reconcile_next(id).or_else(|| self.write_off_next(id));
            budget.spend(steps.expect("a shard is listed only while it has work"));
            if !self.shards.rows[id.0].is_recovering() || self.shards.is_collecting_inventory(id) {
                self.head.recovering_shards.pop_front();
            }
        }
    }

    /// Commits the transactions that had all their votes, and waited only for a quarantine to end.
    pub(super) fn resume_returned_shards(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some((id, numbers)) = self.head.returned_shards.pop_first()
        {
            let Some((number, part)) =
                self.shards.parts_from(id, numbers.start).next().filter(|(it, _)| *it < numbers.end)
            else {
                budget.spend(1);
                continue;
            };
            self.head.returned_shards.insert(id, number.next()..numbers.end);
            budget.spend(self.reconsider(part.slot));
        }
    }

    /// Takes in what a report shows of its shard. Returns whether its votes and acknowledgements count.
    pub(super) fn hear_shard(&mut self, report: &ShardReportView) -> bool {
        if self.awaits_nonce(report.shard) {
            return false;
        }
        let shard = &mut self.shards.rows[report.shard.0];
        // What a replaced process says may be true of a disk that its successor does not have.
        if shard.holder.session != report.session || shard.is_recovering() {
            return false;
        }
        let position = report.position.min(shard.issued);
        if position > shard.position {
            shard.position = position;
            shard.note_reported_under(report.claim);
        }
        shard.note_seen(self.head.time);
        shard.heard.at = Some(self.head.wall);
        if shard.position > shard.heard.issued_earlier {
            shard.heard.fence = shard.heard.fence.max(shard.heard.issued_in);
        }
        true
    }

    pub(super) fn note_missed_vote(&mut self, id: ShardId) {
        let gone_at = self.head.outages.deadline(self.time() + GONE_AFTER);
        self.shards.rows[id.0].gone_at.get_or_insert_with(|| Box::new(gone_at));
    }

    pub(super) fn is_shard_gone(&self, id: ShardId) -> bool {
        let gone_at = self.shards.rows[id.0].gone_at.as_deref();
        gone_at.is_some_and(|&due| self.head.outages.has_passed(due, GONE_AFTER, self.time()))
    }

    /// Fetches the rows that [`deliveries_from`](Self::deliveries_from) will read.
    pub fn prefetch_deliveries(&self, shard: ShardId, first: Sequence) {
        for (.., part) in self.shards.issued_from(shard, first).take(PREFETCHED_DELIVERIES) {
            self.transactions.rows().table().prefetch(part.slot);
        }
    }

    /// The numbers issued to the shard for its unfinished parts, in order, from `first` on. Each comes with its
    /// delivery, unless the log has the answer already. There are none while the shard is recovering.
    pub fn deliveries_from(
        &self,
        shard: ShardId,
        first: Sequence,
    ) -> impl Iterator<Item = (Sequence, Option<Delivery>)> {
        for (.., part) in self.shards.issued_from(shard, first).take(PREFETCHED_DELIVERIES) {
            self.transactions.prefetch_payload(part);
        }
        let issued = (!self.shards.rows[shard.0].is_recovering()).then(|| self.shards.issued_from(shard, first));
        issued.into_iter().flatten().map(|(number, kind, part)| {
            let mut delivery = self.transactions.delivery(part, kind, self.time());
            if let Some(delivery) = &mut delivery {
                delivery.issued_at = self.with_count(delivery.issued_at);
                if matches!(delivery.step, Step::Prepare(_)) && self.rules().prepares_name_their_shards() {
                    delivery.context = Some(self.context_of(part));
                }
            }
            (number, delivery)
        })
    }

    /// No part with a lower number is unfinished.
    pub fn floor(&self, shard: ShardId) -> Sequence {
        if self.shards.rows[shard.0].is_recovering() {
            return Sequence(0);
        }
        self.shards.parts_from(shard, Sequence(0)).next().map_or(self.next_delivery(shard), |(lowest, _)| lowest)
    }

    pub fn next_delivery(&self, shard: ShardId) -> Sequence {
        self.shards.rows[shard.0].issued.next()
    }

    /// The furthest that the shard has said its disk had got.
    pub fn shard_position(&self, shard: ShardId) -> Sequence {
        self.shards.rows[shard.0].position
    }

    pub fn shard(&self, name: &str) -> Option<ShardSummary> {
        self.shards.named(name).map(|id| self.shards.summary(id))
    }

    /// Including any that has been removed, and whose row has not been needed for another.
    pub fn shards(&self) -> impl ExactSizeIterator<Item = ShardSummary> {
        (0..self.shards.rows.len()).map(|id| self.shards.summary(ShardId(id)))
    }

    /// Leaves out those that have been removed.
    pub fn shard_count(&self) -> usize {
        self.shards.rows.len() - self.shards.removed_rows
    }
}
