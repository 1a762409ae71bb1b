//! Which deliveries are done, what may run next, and what is owed to the cluster. Nothing here does I/O.
//!
//! It holds only unfinished parts, so the cluster's cap on a shard's backlog bounds it.

mod branches;
mod conflicts;
mod inventory;
mod waits;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Instant,
};

use gavel_sdk::{
    Vote,
    proto::{Deliveries, Delivery, delivery::Step, limits, shard_report::PartVote},
    shard::HeldPart,
};
use rangemap::RangeSet;

use super::{Error, Mode, branches::Question, call::Call, turns::Turns};
pub use conflicts::Conflict;

/// What a yes vote leaves in the database until its decision.
#[derive(Clone, Debug)]
pub struct Hold {
    pub call: Arc<Call>,
    pub mode: Mode,
}

/// A part that has been voted on and awaits its decision.
#[derive(Clone, Debug)]
pub struct Voted {
    pub part: u64,
    pub transaction: String,
    /// That of its prepare, for an inventory.
    pub context: Vec<u8>,
    pub vote: Vote,
    pub hold: Option<Hold>,
    pub prepared_xid: Option<i64>,
}

/// If it `is_hurried`, it should hardly wait for a lock.
#[derive(Debug)]
pub enum Task {
    Prepare { part: u64, transaction: String, context: Vec<u8>, hold: Hold, is_hurried: bool },
    Settle { part: u64, transaction: String, hold: Hold, commit: bool, is_hurried: bool },
}

/// What one checkpoint must save, and the answers that may be sent once it has.
#[derive(Debug, Default)]
pub struct Checkpoint {
    pub done: RangeSet<u64>,
    pub position: u64,
    pub new_votes: Vec<Voted>,
    pub finished: Vec<u64>,
    pub votes_owed: Vec<PartVote>,
    pub acknowledgements_owed: Vec<u64>,
    /// One of the votes is for a transaction that was prepared earlier, so that must be seen to be still there.
    pub repeats_a_yes: bool,
}

struct Part {
    transaction: String,
    context: Vec<u8>,
    stage: Stage,
    /// What it holds or, before its vote, asks for.
    hold: Option<Hold>,
    /// What a failed try asked for. It keeps its turn until its vote is saved: the next try commits by itself, and after
    /// a crash this one would run again behind that.
    failed_try: Option<Hold>,
    decision: Option<Decision>,
    /// How often its prepare has met a conflict, and when it is to stop trying.
    conflicts: u32,
    give_up_at: Option<Instant>,
    voted_at: Option<Instant>,
    /// What has held up its vote or, since then, its decision.
    setback: waits::Setback,
}

impl Part {
    fn new(transaction: String, context: Vec<u8>, stage: Stage, hold: Option<Hold>) -> Self {
        let voted_at = matches!(stage, Stage::Voted(_)).then(Instant::now);
        Self {
            transaction,
            context,
            stage,
            hold,
            failed_try: None,
            decision: None,
            conflicts: 0,
            give_up_at: None,
            voted_at,
            setback: Default::default(),
        }
    }
}

enum Stage {
    Waiting,
    Preparing,
    /// It keeps its turn, and has nothing in the database.
    BackingOff(Conflict),
    Voted(Vote),
}

#[derive(Clone, Copy)]
struct Decision {
    /// Absent if the delivery was among data that was lost.
    delivery: Option<u64>,
    commit: bool,
}

pub struct Book {
    mode: Mode,
    accept_data_loss: bool,
    /// The decision of a part that an accepted loss took may come in any later tenure.
    pub only_logs_lost_parts: bool,
    /// Which parts it takes, beside branches: calls of functions, and questions about branches.
    pub takes_calls: bool,
    pub takes_questions: bool,
    questions: Vec<(u64, Question)>,
    /// An accepted loss may have taken deliveries up to this number. Unless the cluster says, it may have taken any.
    written_off: u64,
    /// The numbers of the deliveries that need nothing more. It is every abort's tombstone.
    done: RangeSet<u64>,
    parts: BTreeMap<u64, Part>,
    turns: Turns,
    to_prepare: BTreeSet<u64>,
    to_settle: BTreeSet<u64>,
    settles_newest_next: bool,
    /// The decisions that have failed, and prepares that have waited for a lock, that are due to be tried again.
    to_retry: VecDeque<u64>,
    /// The parts that have, or are making, a prepared transaction.
    prepared: BTreeSet<u64>,
    unsaved: Checkpoint,
}

impl Book {
    pub fn new(mode: Mode, accept_data_loss: bool, done: RangeSet<u64>, votes: Vec<Voted>) -> Self {
        let (parts, turns, to_prepare, to_settle, settles_newest_next, to_retry, prepared, unsaved) =
            Default::default();
        let mut book = Self {
            mode,
            accept_data_loss,
            only_logs_lost_parts: accept_data_loss,
            takes_calls: true,
            takes_questions: false,
            questions: Vec::new(),
            written_off: u64::MAX,
            done,
            parts,
            turns,
            to_prepare,
            to_settle,
            settles_newest_next,
            to_retry,
            prepared,
            unsaved,
        };
        for Voted { part, transaction, context, vote, hold, .. } in votes {
            if let Some(Hold { call, mode: Mode::Prepared }) = &hold {
                book.turns.join(part, &call.keys);
                book.prepared.insert(part);
            }
            book.parts.insert(part, Part::new(transaction, context, Stage::Voted(vote), hold));
        }
        book
    }

    /// Takes the highest position ever reported.
    pub fn open(&mut self, reported: u64) -> Result<(), Error> {
        if reported > self.position() {
            if !self.accept_data_loss {
                return Err(Error::Setup("the database is behind what was reported for it; start again".into()));
            }
            tracing::warn!(lost = reported - self.position(), "carrying on without forgotten deliveries");
            // The cluster has given new numbers to those of them that it still needs answered.
            self.done.insert(1..reported + 1);
        }
        Ok(())
    }

    /// Has the next checkpoint delete a vote that the book was not given.
    pub fn forget_vote(&mut self, part: u64) {
        self.unsaved.finished.push(part);
    }

    pub fn set_written_off(&mut self, written_off: Option<u64>) {
        self.written_off = written_off.unwrap_or(u64::MAX);
    }

    fn position(&self) -> u64 {
        self.done.iter().map(|run| run.end - run.start).sum()
    }

    fn mark_done(&mut self, delivery: u64) {
        self.done.insert(delivery..delivery + 1);
    }

    /// Whether it is a decision that will get no answer until a function has returned.
    pub fn is_held_up(&self, delivery: &Delivery) -> bool {
        matches!(delivery.step, Some(Step::Commit(_)))
            && matches!(self.parts.get(&delivery.part), Some(Part { stage: Stage::Preparing, .. }))
    }

    pub fn receive(&mut self, Deliveries { floor, items, .. }: Deliveries) -> Result<(), Error> {
        self.raise_floor(floor)?;
        for delivery in items {
            if let Some(Part { transaction, hold, .. }) = self.parts.get(&delivery.part) {
                let payload = hold.as_ref().map(|hold| hold.call.json.as_bytes());
                HeldPart { transaction_key: transaction, payload }.check(&delivery)?;
            }
            let Delivery { number, part, transaction_key, step, traceparent, vote_within_ms, context, .. } = delivery;
            match step.ok_or_else(|| Error::Setup("a delivery is of an unknown kind; upgrade this shard".into()))? {
                Step::Prepare(payload) => {
                    self.take_prepare(part, transaction_key, context.into(), &payload);
                    // A repeat may bring a later time, after an outage.
                    if let Some(part) = self.parts.get_mut(&part) {
                        part.give_up_at = conflicts::give_up_time(vote_within_ms, Instant::now());
                    }
                }
                Step::Commit(_) if self.done.contains(&number) => self.unsaved.acknowledgements_owed.push(part),
                Step::Commit(commit) => {
                    self.take_decision(part, transaction_key, Decision { delivery: Some(number), commit })?;
                }
                // The abort that follows marks it done.
                Step::Skip(_) => {}
            }
            // From the decision too, since a part that was loaded from the database has none.
            if !traceparent.is_empty()
                && let Some(Part { hold: Some(hold), .. }) = self.parts.get_mut(&part)
            {
                Arc::make_mut(&mut hold.call).traceparent = traceparent;
            }
        }
        Ok(())
    }

    /// This changes nothing, unless data was lost: the cluster finishes only with what this shard has answered.
    fn raise_floor(&mut self, floor: u64) -> Result<(), Error> {
        let trusted = self.written_off.saturating_add(1)..floor;
        if !self.accept_data_loss
            && !trusted.is_empty()
            && let Some(hole) = self.done.gaps(&trusted).next()
        {
            return Err(Error::Hole(hole.start));
        }
        if floor > 1 {
            self.done.insert(1..floor);
        }
        let undecided = self.parts.range(..floor).filter(|(_, part)| part.decision.is_none());
        for number in Vec::from_iter(undecided.map(|(&number, _)| number)) {
            let payload = self.parts[&number].hold.as_ref().map(|hold| &hold.call.json);
            tracing::error!(payload, "releasing a part whose decision was lost; check its outcome");
            self.decide(number, Decision { delivery: None, commit: false });
        }
        Ok(())
    }

    fn take_prepare(&mut self, number: u64, transaction: String, context: Vec<u8>, payload: &[u8]) {
        match self.parts.get(&number) {
            Some(Part { stage: Stage::Voted(vote), .. }) => {
                self.unsaved.repeats_a_yes |= self.prepared.contains(&number);
                return self.owe_vote(number, vote.clone());
            }
            Some(_) => return,
            None if self.done.contains(&number) => return,
            None => {}
        }
        if self.takes_questions
            && let Some(question) = Question::parse(payload)
        {
            return self.take_question(number, transaction, context, question);
        }
        let call = Call::parse(payload).and_then(|call| {
            if !self.takes_calls {
                return Err("this shard takes only branches; to call functions, use PostgreSQL, and start its adapter with --schema".into());
            }
            let mut ahead = self.turns.ahead(number, &call.keys);
            if self.mode == Mode::Prepared && ahead.any(|other| self.parts[&other].transaction == transaction) {
                return Err("two parts of this transaction declare the same key; make them one call".into());
            }
            drop(ahead);
            Ok(Arc::new(call))
        });
        let hold = call.clone().ok().map(|call| Hold { call, mode: self.mode });
        self.parts.insert(number, Part::new(transaction, context, Stage::Waiting, hold));
        match call {
            Ok(call) => {
                self.turns.join(number, &call.keys);
                self.wake(number);
            }
            Err(reason) => self.voted(number, Vote::no(reason), None),
        }
    }

    fn take_decision(&mut self, number: u64, transaction: String, decision: Decision) -> Result<(), Error> {
        let part = self.parts.get_mut(&number);
        if decision.commit && !matches!(part, Some(Part { stage: Stage::Voted(Vote { yes: true, .. }), .. })) {
            self.note_loss(number, &transaction)?;
        }
        match self.parts.get_mut(&number) {
            Some(Part { decision: Some(_), .. }) => {}
            Some(_) => self.decide(number, decision),
            None => self.acknowledge(number, decision),
        }
        Ok(())
    }

    fn is_written_off(&self, part: u64) -> bool {
        self.written_off != u64::MAX && part <= self.written_off
    }

    fn note_loss(&self, part: u64, transaction: &str) -> Result<(), Error> {
        if !self.only_logs_lost_parts && !self.is_written_off(part) {
            return Err(Error::Lost(transaction.into()));
        }
        tracing::error!(transaction, "the database may lack the effect of this decision; check its rows");
        Ok(())
    }

    fn decide(&mut self, number: u64, decision: Decision) {
        let part = self.parts.get_mut(&number).expect("the caller found it");
        part.decision = Some(decision);
        match part.stage {
            Stage::Preparing => {}
            Stage::Voted(_) if part.hold.is_some() => _ = self.to_settle.insert(number),
            Stage::Voted(_) | Stage::Waiting | Stage::BackingOff(_) => self.finish(number),
        }
    }

    /// Queues a part if it is waiting and its turn has come.
    fn wake(&mut self, number: u64) {
        if let Part { stage: Stage::Waiting, hold: Some(hold), .. } = &self.parts[&number]
            && self.turns.ahead(number, &hold.call.keys).next().is_none()
        {
            self.to_prepare.insert(number);
        }
    }

    fn release(&mut self, number: u64, hold: &Hold) {
        self.prepared.remove(&number);
        for next in self.turns.leave(number, &hold.call.keys) {
            self.wake(next);
        }
    }

    /// Nothing shows that a decision is stuck until it has been tried. So that a heap of such holds up no later ones,
    /// the oldest and the newest take turns, and all are hurried while failed ones are queueing.
    pub fn next_to_settle(&mut self) -> Option<Task> {
        let part = if self.settles_newest_next { self.to_settle.pop_last() } else { self.to_settle.pop_first() }?;
        self.settles_newest_next ^= true;
        Some(self.settlement(part, !self.to_retry.is_empty()))
    }

    fn settlement(&self, part: u64, is_hurried: bool) -> Task {
        let Part { transaction, hold: Some(hold), decision: Some(decision), .. } = &self.parts[&part] else {
            unreachable!("only a decided part that holds something is settled");
        };
        Task::Settle { part, transaction: transaction.clone(), hold: hold.clone(), commit: decision.commit, is_hurried }
    }

    /// `most_prepared` is how many prepared transactions the server can hold. Some are kept for the oldest parts:
    /// otherwise later transactions could hold them all, while they wait on another shard for the oldest to end.
    fn has_slot(&self, number: u64, most_prepared: usize) -> bool {
        let kept = (most_prepared / 8).min(limits::PARTS);
        let is_among_oldest = self.parts.keys().next().is_some_and(|oldest| number - oldest < kept as u64);
        self.mode == Mode::Reserve || self.prepared.len() < most_prepared - if is_among_oldest { 0 } else { kept }
    }

    pub fn next_to_prepare(&mut self, most_prepared: usize) -> Option<Task> {
        let number = *self.to_prepare.first().filter(|&&number| self.has_slot(number, most_prepared))?;
        self.to_prepare.remove(&number);
        Some(self.start(number, false))
    }

    fn start(&mut self, number: u64, is_hurried: bool) -> Task {
        self.prepared.extend((self.mode == Mode::Prepared).then_some(number));
        let part = self.parts.get_mut(&number).expect("a finished part leaves the queue");
        part.stage = Stage::Preparing;
        let hold = part.hold.clone().expect("only a call is queued");
        Task::Prepare {
            part: number,
            transaction: part.transaction.clone(),
            context: part.context.clone(),
            hold,
            is_hurried,
        }
    }

    pub fn voted(&mut self, number: u64, vote: Vote, prepared_xid: Option<i64>) {
        let vote = vote.within_limit();
        let part = self.parts.get_mut(&number).expect("a part stays while it runs");
        part.stage = Stage::Voted(vote.clone());
        part.voted_at = Some(Instant::now());
        part.setback = Default::default();
        let asked = part.hold.take();
        part.hold = asked.clone().filter(|_| vote.yes);
        let (hold, decision) = (part.hold.clone(), part.decision);

        // A reservation locks nothing, and has saved its own vote.
        let is_reserved = hold.is_some() && self.mode == Mode::Reserve;
        if !vote.yes && self.mode == Mode::Reserve {
            part.failed_try = asked;
        } else if let Some(asked) = asked.filter(|_| is_reserved || !vote.yes) {
            self.release(number, &asked);
        }
        if !is_reserved {
            let Part { transaction, context, .. } = &self.parts[&number];
            let (transaction, context) = (transaction.clone(), context.clone());
            self.unsaved.new_votes.push(Voted {
                part: number,
                transaction,
                context,
                vote: vote.clone(),
                hold,
                prepared_xid,
            });
        }
        match decision {
            Some(decision) => self.decide(number, decision),
            None => self.owe_vote(number, vote),
        }
    }

    fn owe_vote(&mut self, part: u64, vote: Vote) {
        self.mark_done(part);
        self.unsaved.votes_owed.push(PartVote { part, vote: Some(vote) });
    }

    /// `as_decided` is false if the database had already gone the other way.
    pub fn settled(&mut self, number: u64, as_decided: bool) -> Result<(), Error> {
        let part = &self.parts[&number];
        if !as_decided && part.decision.is_some_and(|decision| decision.delivery.is_some()) {
            // It was there when this tenure began, so no accepted loss covers it. The next will find it missing.
            return Err(Error::StartOver("a prepared transaction has gone"));
        }
        self.finish(number);
        Ok(())
    }

    pub fn settle_again(&mut self, number: u64) {
        self.to_retry.push_back(number);
    }

    fn finish(&mut self, number: u64) {
        let part = self.parts.remove(&number).expect("a part finishes once");
        self.to_prepare.remove(&number);
        if let Some(hold) = part.hold.as_ref().or(part.failed_try.as_ref()) {
            self.release(number, hold);
        }
        self.unsaved.finished.push(number);
        self.acknowledge(number, part.decision.expect("only a decided part finishes"));
    }

    fn acknowledge(&mut self, part: u64, decision: Decision) {
        self.mark_done(part);
        if let Some(delivery) = decision.delivery {
            self.mark_done(delivery);
            self.unsaved.acknowledgements_owed.push(part);
        }
    }

    pub fn owes_votes(&self) -> bool {
        !self.unsaved.votes_owed.is_empty()
    }

    pub fn has_unsaved(&self) -> bool {
        let Checkpoint { votes_owed, acknowledgements_owed, finished, .. } = &self.unsaved;
        !(votes_owed.is_empty() && acknowledgements_owed.is_empty() && finished.is_empty())
    }

    pub fn checkpoint(&mut self) -> Checkpoint {
        Checkpoint { done: self.done.clone(), position: self.position(), ..mem::take(&mut self.unsaved) }
    }

    pub fn note_saved(&mut self, checkpoint: &Checkpoint) {
        for voted in &checkpoint.new_votes {
            if let Some(asked) = self.parts.get_mut(&voted.part).and_then(|part| part.failed_try.take()) {
                self.release(voted.part, &asked);
            }
        }
    }
}

#[cfg(test)]
mod tests;
