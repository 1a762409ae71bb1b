//! Shards: their sessions, the numbering of their deliveries, and what each still owes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Delivery, Dismissal, Effect, OpenShard, Participant, ROW_BYTES, ShardId, ShardReport, State, Verdict,
    session::{Holder, Ruling, judge},
    transactions::PartRef,
};
use crate::{HashMap, Name, Sequence, SessionId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Shard {
    name: Name,
    holder: Holder,
    /// The number of its latest delivery.
    issued: Sequence,
    /// The furthest that it has said its disk had got.
    position: Sequence,
    quarantine: Option<String>,
}

#[derive(Debug, Default)]
struct Backlog {
    /// Its unfinished parts, by the numbers of their prepares.
    parts: BTreeMap<Sequence, PartRef>,
    bytes: usize,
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

    pub(super) fn next_number(&mut self, shard: ShardId) -> Sequence {
        let issued = &mut self.rows[shard.0].issued;
        *issued = issued.next();
        *issued
    }

    pub(super) fn add_part(&mut self, shard: ShardId, number: Sequence, part: PartRef, bytes: usize) {
        let backlog = &mut self.backlogs[shard.0];
        backlog.parts.insert(number, part);
        backlog.bytes += bytes + ROW_BYTES;
    }

    pub(super) fn remove_part(&mut self, shard: ShardId, number: Sequence, bytes: usize) {
        let backlog = &mut self.backlogs[shard.0];
        backlog.parts.remove(&number);
        backlog.bytes -= bytes + ROW_BYTES;
    }

    fn summary(&self, shard: ShardId) -> ShardSummary {
        let (row, backlog) = (&self.rows[shard.0], &self.backlogs[shard.0]);
        ShardSummary {
            name: row.name.clone(),
            parts: backlog.parts.len(),
            bytes: backlog.bytes,
            quarantined: row.quarantine.is_some(),
        }
    }
}

impl Shard {
    /// What is wrong with a disk that has got as far as the request says.
    fn doubt(&self, open: &OpenShard) -> Option<String> {
        let Self { name, position, issued, .. } = self;
        if open.position > *issued {
            Some(format!(
                "{name} has seen {} deliveries, and this cluster has made only {issued}; check its data directory",
                open.position
            ))
        } else if open.position < *position && !open.accept_data_loss {
            Some(format!(
                "{name} had acknowledged {position} deliveries, and its disk now has {}; start it on its current \
                 disk, or accept the loss with --accept-data-loss",
                open.position
            ))
        } else {
            None
        }
    }
}

impl State {
    pub(super) fn open_shard(&mut self, open: OpenShard) -> Verdict {
        let known = self.shards.named(&open.claim.name);
        let id = match (judge(known.map(|id| self.shards.holder(id)), &open.claim), known) {
            (Err(verdict), _) => return verdict,
            (Ok(Ruling::Resume(holder)), known) => {
                let id = known.expect("it has a holder");
                self.shards.rows[id.0].holder = holder;
                self.note_moved(holder);
                id
            }
            (Ok(Ruling::Start), known) => self.start_shard(known, &open),
        };
        let shard = &self.shards.rows[id.0];
        match &shard.quarantine {
            Some(why) => Verdict::Dismissed(Dismissal::Quarantined(why.clone())),
            None => shard.holder.grant(Participant::Shard(id)),
        }
    }

    fn start_shard(&mut self, known: Option<ShardId>, open: &OpenShard) -> ShardId {
        let holder = self.start_session(&open.claim);
        let id = known.unwrap_or_else(|| {
            let name = open.claim.name.clone();
            self.shards.add(Shard { name, holder, issued: Sequence(0), position: Sequence(0), quarantine: None })
        });
        let shard = &mut self.shards.rows[id.0];
        if known.is_some() {
            self.out.effects.push(Effect::SessionEnded(shard.holder.session, Dismissal::Replaced));
        }
        shard.holder = holder;
        shard.quarantine = shard.doubt(open);
        id
    }

    pub(super) fn take_shard_report(&mut self, id: ShardId, session: SessionId, report: ShardReport) {
        let shard = &mut self.shards.rows[id.0];
        // What a replaced process says may be true of a disk that its successor does not have.
        if shard.holder.session != session {
            return;
        }
        shard.position = shard.position.max(report.position.min(shard.issued));
        for (number, vote) in report.votes {
            if let Some(&part) = self.shards.backlogs[id.0].parts.get(&number) {
                self.take_vote(part, vote);
            }
        }
        for number in report.applied {
            if let Some(&part) = self.shards.backlogs[id.0].parts.get(&number) {
                self.take_acknowledgement(part);
            }
        }
    }

    /// Every delivery to the shard that has no answer in the log, in order.
    pub fn unanswered(&self, shard: ShardId) -> Vec<Delivery> {
        let parts = self.shards.backlogs[shard.0].parts.values();
        let mut deliveries: Vec<_> = parts.flat_map(|&part| self.transactions.unanswered(part)).collect();
        deliveries.sort_by_key(|delivery| delivery.number);
        deliveries
    }

    /// No part with a lower number is unfinished.
    pub fn floor(&self, shard: ShardId) -> Sequence {
        let oldest = self.shards.backlogs[shard.0].parts.keys().next();
        oldest.copied().unwrap_or(self.shards.rows[shard.0].issued.next())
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
