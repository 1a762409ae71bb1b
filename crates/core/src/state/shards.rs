//! Shards: their sessions, the numbering of their deliveries, and what each still owes.

mod inventory;

use serde::{Deserialize, Serialize};

use inventory::Listing;

use super::{
    Delivery, Dismissal, Effect, Notice, OpenShard, Participant, ShardId, ShardReport, State, Step, Verdict,
    numbered::Numbered,
    session::{Holder, Ruling, judge},
    transactions::PartRef,
};
use crate::{Epoch, HashMap, Name, Sequence, SessionId, UnixMillis};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Shard {
    name: Name,
    holder: Holder,
    /// The number of its latest delivery.
    issued: Sequence,
    /// The furthest that it has said its disk had got.
    position: Sequence,
    /// The latest process to claim the name had a disk that cannot be trusted.
    quarantined: bool,
    /// After a restore, it is sent nothing until it has listed what it holds.
    inventory: Option<Listing>,
    /// How many deliveries it had seen that the backup did not have.
    lost_deliveries: u64,
    pub(super) heard: Heard,
}

/// What its reports have shown. A report does not give the shard's fence, but no delivery carries an epoch older than
/// the one that made it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Heard {
    pub(super) at: Option<UnixMillis>,
    pub(super) fence: Epoch,
    /// Its latest delivery when the current epoch opened.
    issued_earlier: Sequence,
}

#[derive(Debug, Default)]
struct Backlog {
    /// Its unfinished parts, by the numbers of their prepares.
    parts: Numbered<PartRef>,
    /// How many of them wait for this shard rather than for another, and the memory that their transactions hold.
    owed: usize,
    owed_bytes: usize,
}

#[derive(Debug, Default)]
pub(super) struct Shards {
    pub(super) rows: Vec<Shard>,
    backlogs: Vec<Backlog>,
    by_name: HashMap<Name, ShardId>,
}

#[derive(Clone, Debug)]
pub struct ShardSummary {
    pub name: Name,
    /// Parts that wait for its vote or its acknowledgement.
    pub parts: usize,
    pub bytes: usize,
    pub quarantined: bool,
}

impl Shards {
    pub(super) fn restore(rows: Vec<Shard>) -> Self {
        let mut shards = Self::default();
        for shard in rows {
            shards.add(shard);
        }
        shards
    }

    fn add(&mut self, shard: Shard) -> ShardId {
        let id = ShardId(self.rows.len());
        self.by_name.insert(shard.name.clone(), id);
        self.backlogs.push(Backlog::default());
        self.rows.push(shard);
        id
    }

    pub(super) fn named(&self, name: &str) -> Option<ShardId> {
        self.by_name.get(name).copied()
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

    pub(super) fn owes_inventory(&self, shard: ShardId) -> bool {
        self.rows[shard.0].inventory.is_some()
    }

    pub(super) fn await_inventories(&mut self) {
        for shard in &mut self.rows {
            (shard.holder, shard.inventory, shard.lost_deliveries) = (Holder::NOBODY, Some(Listing::default()), 0);
        }
    }

    pub(super) fn next_number(&mut self, shard: ShardId) -> Sequence {
        let issued = &mut self.rows[shard.0].issued;
        *issued = issued.next();
        *issued
    }

    pub(super) fn open_epoch(&mut self) {
        self.rows.iter_mut().for_each(|shard| shard.heard.issued_earlier = shard.issued);
    }

    /// Its unfinished parts, oldest first.
    pub(super) fn parts(&self, shard: ShardId) -> &Numbered<PartRef> {
        &self.backlogs[shard.0].parts
    }

    pub(super) fn add_part(&mut self, shard: ShardId, number: Sequence, part: PartRef) {
        self.backlogs[shard.0].parts.insert(number, part);
    }

    pub(super) fn remove_part(&mut self, shard: ShardId, number: Sequence) {
        self.backlogs[shard.0].parts.remove(number);
    }

    pub(super) fn charge(&mut self, shard: ShardId, bytes: usize) {
        self.backlogs[shard.0].owed += 1;
        self.backlogs[shard.0].owed_bytes += bytes;
    }

    pub(super) fn discharge(&mut self, shard: ShardId, bytes: usize) {
        self.backlogs[shard.0].owed -= 1;
        self.backlogs[shard.0].owed_bytes -= bytes;
    }

    fn summary(&self, shard: ShardId) -> ShardSummary {
        let (row, backlog) = (&self.rows[shard.0], &self.backlogs[shard.0]);
        ShardSummary {
            name: row.name.clone(),
            parts: backlog.owed,
            bytes: backlog.owed_bytes,
            quarantined: row.quarantined,
        }
    }
}

/// What is wrong with a disk that has got as far as the request says.
fn doubt(open: &OpenShard, issued: Sequence, acknowledged: Sequence) -> Option<Dismissal> {
    let (name, found) = (&open.claim.name, open.position);
    let why = if found > issued {
        format!("{name} has seen {found} deliveries, and this cluster has made only {issued}; check its data directory")
    } else if found < acknowledged && !open.accept_data_loss {
        format!(
            "{name} had acknowledged {acknowledged} deliveries, and its disk now has {found}; start it on its current \
             disk, or accept the loss with --accept-data-loss"
        )
    } else {
        return None;
    };
    Some(Dismissal::Quarantined(why))
}

impl State {
    pub(super) fn open_shard(&mut self, open: OpenShard) -> Verdict {
        let known = self.shards.named(&open.claim.name);
        let ruled =
            judge(known.map(|id| self.shards.holder(id)).filter(|holder| *holder != Holder::NOBODY), &open.claim)
                .and_then(|ruling| match ruling {
                    Ruling::Resume(holder) => {
                        self.note_moved(holder);
                        Ok(holder)
                    }
                    Ruling::Start => self.start_shard(known, &open),
                });
        let holder = match ruled {
            Ok(holder) => holder,
            Err(verdict) => return verdict,
        };
        let id = known.unwrap_or_else(|| {
            let (name, (issued, position, quarantined, lost_deliveries, heard)) = (open.claim.name, Default::default());
            // It may have joined the lost cluster after the backup.
            let inventory = self.restoration().map(|_| Listing::default());
            self.shards.add(Shard { name, holder, issued, position, quarantined, inventory, lost_deliveries, heard })
        });
        let shard = &mut self.shards.rows[id.0];
        (shard.holder, shard.quarantined) = (holder, false);
        holder.grant(Participant::Shard(id))
    }

    fn start_shard(&mut self, known: Option<ShardId>, open: &OpenShard) -> Result<Holder, Verdict> {
        let may_know_more = known.map_or(self.restoration().is_some(), |id| self.shards.owes_inventory(id));
        let shard = known.map(|id| &mut self.shards.rows[id.0]);
        let (issued, acknowledged) = shard.as_ref().map(|shard| (shard.issued, shard.position)).unwrap_or_default();
        let doubt = doubt(open, if may_know_more { open.position } else { issued }, acknowledged);
        if let Some(shard) = shard {
            // A doubtful newcomer displaces nobody. If the holder is alive, it lifts the quarantine by claiming again.
            shard.quarantined = doubt.is_some();
            let why = if shard.quarantined { Dismissal::Challenged } else { Dismissal::Replaced };
            self.out.effects.push(Effect::Dismiss(shard.holder.session, why));
            // What its predecessor has listed may be true of another disk.
            if let Some(listing) = shard.inventory.as_mut().filter(|_| doubt.is_none()) {
                listing.held.clear();
                listing.has_lost_data |= open.position < acknowledged;
            }
        }
        if let Some(why) = doubt {
            return Err(Verdict::Dismissed(why));
        }
        if let Some(id) = known.filter(|_| open.position < acknowledged) {
            self.renumber_unanswered(id, acknowledged);
        }
        Ok(self.start_session(&open.claim))
    }

    /// A shard that accepts a loss writes off every number up to the position that it had reported. Whatever it still
    /// owes there gets a new number, so that the answer raises its position, and losing that too is noticed.
    fn renumber_unanswered(&mut self, shard: ShardId, written_off: Sequence) {
        for delivery in self.unanswered(shard).into_iter().take_while(|delivery| delivery.number <= written_off) {
            let at = self.shards.backlogs[shard.0].parts.get(delivery.part).expect("an unanswered part is unfinished");
            match delivery.step {
                Step::Prepare(_) => {
                    let number = self.shards.next_number(shard);
                    self.shards.remove_part(shard, delivery.part);
                    self.shards.add_part(shard, number, at);
                    self.transactions.renumber_prepare(at, number);
                }
                Step::Commit | Step::Abort => self.transactions.renumber_decision(at, self.shards.next_number(shard)),
                // It has no answer.
                Step::Skip => {}
            }
        }
    }

    pub(super) fn take_shard_report(&mut self, id: ShardId, session: SessionId, report: ShardReport) {
        let shard = &mut self.shards.rows[id.0];
        // What a replaced process says may be true of a disk that its successor does not have.
        if shard.holder.session != session || shard.inventory.is_some() {
            return;
        }
        shard.position = shard.position.max(report.position.min(shard.issued));
        shard.heard.at = Some(self.head.wall);
        if shard.position > shard.heard.issued_earlier {
            shard.heard.fence = self.head.applied.epoch;
        }
        for (number, vote) in report.votes {
            if let Some(part) = self.shards.backlogs[id.0].parts.get(number) {
                self.take_vote(part, vote);
            }
        }
        for number in report.applied {
            if let Some(part) = self.shards.backlogs[id.0].parts.get(number) {
                self.take_acknowledgement(part);
            }
        }
    }

    /// The delivery, unless it has an answer in the log already.
    pub fn delivery(&self, shard: ShardId, notice: Notice) -> Option<Delivery> {
        let part = |number| self.shards.backlogs[shard.0].parts.get(number);
        match notice {
            Notice::Prepare(number) => self.transactions.prepare(part(number)?),
            Notice::Decision(number) => self.transactions.decision(part(number)?),
        }
    }

    /// Every delivery to the shard that has no answer in the log, in order.
    pub fn unanswered(&self, shard: ShardId) -> Vec<Delivery> {
        let parts = self.shards.backlogs[shard.0].parts.items().filter(|_| !self.owes_inventory(shard));
        let mut deliveries: Vec<_> = parts
            .flat_map(|part| [self.transactions.prepare(part), self.transactions.decision(part)])
            .flatten()
            .collect();
        deliveries.sort_by_key(|delivery| delivery.number);
        deliveries
    }

    /// No part with a lower number is unfinished.
    pub fn floor(&self, shard: ShardId) -> Sequence {
        if self.owes_inventory(shard) {
            return Sequence(0);
        }
        self.shards.backlogs[shard.0].parts.lowest().unwrap_or(self.next_delivery(shard))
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

    pub fn shards(&self) -> impl ExactSizeIterator<Item = ShardSummary> {
        (0..self.shards.rows.len()).map(|id| self.shards.summary(ShardId(id)))
    }
}
