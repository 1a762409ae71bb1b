//! The participant's side of two-phase commit. It does no I/O but through its backend.
//!
//! Deliveries are numbered from the log, and the ledger acts only on the one after its `position`. That one number is
//! the record of every decision applied and the tombstone of every abort: a prepare at or below it is never run
//! again, and a decision cannot overtake its prepare. Only parts that await a decision need records of their own.

mod awaiting;
mod records;

use std::{io, mem};

use bytes::Bytes;
use gavel_proto::{
    Claim, Deliveries, Delivery, Inventory, OpenShard, SessionOpened, ShardReport, Vote, delivery::Step,
    inventory::Held, shard_report::PartVote,
};
use serde::Serialize;

use super::{Backend, HeldPart, Part, Receipts, Shard, Store, Writes, check_loss_accepted, store::user_key};
use crate::participant::{Fence, Rejection, Stopped};
use awaiting::Awaiting;
use records::{HEAD_KEY, Head, Record, VOTED_PREFIX, Voted, voted_key};

/// A ledger's figures, for monitoring.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LedgerStatus {
    /// The fence.
    pub epoch: u64,
    /// Parts voted for and not yet decided.
    pub prepared: usize,
    /// Messages that the fence has rejected since this process started.
    pub fenced: u64,
    /// The number of the last delivery acted on.
    pub position: u64,
}

/// A [`Shard`] together with everything that makes it safe.
pub struct Ledger<S, B> {
    shard: S,
    backend: B,
    head: Head,
    saved_head: Head,
    voted: Awaiting,
    /// Those that have been voted on or decided since the last save.
    unsaved_parts: Vec<u64>,
    unsaved: Writes,
    votes_owed: Vec<PartVote>,
    acknowledgements_owed: Vec<u64>,
    /// The word of the loss that a person has accepted, and whether that has proved to be this data's.
    accepted_word: Option<String>,
    has_accepted_loss: bool,
    /// An accepted loss may have taken parts up to this number. Until the cluster has said, it may have taken any.
    written_off: u64,
    fenced: u64,
    /// The cluster has opened a session since this started, which it does not for a disk that has lost anything.
    is_confirmed: bool,
    /// A step failed part-way, so what is in memory no longer matches what is saved.
    is_broken: bool,
}

impl<S, B> Ledger<S, B> {
    pub fn name(&self) -> &str {
        &self.head.name
    }

    /// The cluster that this data belongs to, once it has joined one. Give it to the connection, so that a
    /// misdirected shard is refused before it can take its namesake's place.
    pub fn cluster(&self) -> Option<&str> {
        self.head.fence.cluster()
    }

    pub(super) fn fence(&self) -> &Fence {
        &self.head.fence
    }

    /// The shard has stopped, and another copy of its data may be the current one from now on.
    pub(super) fn withdraw_confirmation(&mut self) {
        self.is_confirmed = false;
    }

    pub fn shard(&self) -> &S {
        &self.shard
    }

    /// The number of the last delivery acted on. Unlike [`Ledger::status`], it takes no counting.
    pub fn position(&self) -> u64 {
        self.head.position
    }

    pub fn status(&self) -> LedgerStatus {
        LedgerStatus {
            epoch: self.head.fence.epoch(),
            prepared: self.voted.iter().filter(|part| part.yes).count(),
            fenced: self.fenced,
            position: self.head.position,
        }
    }

    /// Ends a quarantine by carrying on without what the disk has forgotten. Only a person should decide this.
    ///
    /// `word` ends the text of [`Stopped::Quarantined`], and covers no other loss. With any word, a restored cluster is
    /// told not to settle its doubts by this data. It takes effect in [`serve`](super::serve) or a [`Session`](super::Session).
    pub fn accept_data_loss(self, word: impl Into<String>) -> Self {
        Self { accepted_word: Some(word.into()), ..self }
    }

    pub(super) fn may_have_lost_data(&self) -> bool {
        self.accepted_word.is_some()
    }

    /// Fails unless a person has accepted the very loss that `reason` describes.
    pub(super) fn judge_loss(&mut self, reason: &str) -> Result<(), Stopped> {
        check_loss_accepted(reason, "", self.accepted_word.as_deref()).map_err(Stopped::Quarantined)?;
        self.has_accepted_loss = true;
        Ok(())
    }

    /// What a restored cluster asks for. It is true of the disk once [`Ledger::save`] has returned.
    pub fn inventory(&self) -> Vec<Inventory> {
        let held = self.voted.iter().map(|Voted { number, transaction_key, yes, context, .. }| Held {
            part: *number,
            transaction_key: transaction_key.clone(),
            voted_yes: *yes,
            context: Bytes::copy_from_slice(context),
        });
        Inventory::in_messages(self.head.position, &held.collect::<Vec<_>>())
    }

    /// The message that opens a session for this ledger.
    pub fn open_request(&self, claim: Claim) -> OpenShard {
        OpenShard {
            claim: Some(claim),
            position: self.saved_head.position,
            accept_data_loss: false,
            cluster: self.cluster().unwrap_or_default().into(),
            receipts: Some(self.saved_head.receipts.message()),
            takes_branches: false,
        }
    }

    /// The data lacks something about a part. That stops the shard, unless a person has accepted the loss.
    fn note_loss(&mut self, part: u64, key: &str, what: &str) -> io::Result<()> {
        if part > self.written_off && !self.has_accepted_loss {
            let reason = format!(
                "this data lacks {what} in transaction {key:?}, so it is not the copy that the cluster last heard from; \
                 start the shard on its current disk, or accept the loss with --accept-data-loss"
            );
            self.judge_loss(&reason).map_err(io::Error::other)?;
        }
        Ok(())
    }
}

impl<S: Shard, B: Backend> Ledger<S, B> {
    /// Carries on from what `backend` holds, which must be nothing or the data of the shard called `name`.
    pub fn open(name: &str, shard: S, backend: B) -> io::Result<Self> {
        let head = match backend.get(HEAD_KEY)? {
            Some(bytes) => Head::decode(&bytes)?,
            None => Head { name: name.into(), fence: Fence::default(), position: 0, receipts: Receipts::default() },
        };
        if head.name != name {
            let owner = head.name;
            return Err(io::Error::other(format!("this data belongs to shard {owner:?}; give {name:?} its own")));
        }
        let records = backend.scan(VOTED_PREFIX)?;
        let voted = records.iter().map(|(_, bytes)| Voted::decode(bytes));
        Ok(Self {
            voted: voted.collect::<io::Result<_>>()?,
            shard,
            backend,
            saved_head: head.clone(),
            head,
            unsaved_parts: Vec::new(),
            unsaved: Writes::new(),
            votes_owed: Vec::new(),
            acknowledgements_owed: Vec::new(),
            accepted_word: None,
            has_accepted_loss: false,
            written_off: u64::MAX,
            fenced: 0,
            is_confirmed: false,
            is_broken: false,
        })
    }

    /// Reads one of the shard's own keys, as last saved.
    ///
    /// It fails with [`io::ErrorKind::NotConnected`] until the cluster has accepted the disk, which may be an old one,
    /// and again once the shard has [`Stopped`].
    pub fn get(&self, key: impl AsRef<[u8]>) -> io::Result<Option<Bytes>> {
        self.check_confirmed()?;
        self.backend.get(&user_key(key.as_ref()))
    }

    /// Reads all of the shard's own keys that start with `prefix`, as last saved. It fails as [`Ledger::get`] does.
    pub fn scan(&self, prefix: impl AsRef<[u8]>) -> io::Result<Vec<(Vec<u8>, Bytes)>> {
        self.check_confirmed()?;
        self.inspect(prefix)
    }

    fn check_confirmed(&self) -> io::Result<()> {
        let why =
            "the cluster has not yet confirmed that this shard's data is current; try again, or check the cluster";
        if self.is_confirmed { Ok(()) } else { Err(io::Error::new(io::ErrorKind::NotConnected, why)) }
    }

    /// Like [`Ledger::scan`], whether or not the disk is current. It is for audits and repairs, and not for answers.
    pub fn inspect(&self, prefix: impl AsRef<[u8]>) -> io::Result<Vec<(Vec<u8>, Bytes)>> {
        let skip = user_key(b"").len();
        let entries = self.backend.scan(&user_key(prefix.as_ref()))?;
        Ok(entries.into_iter().map(|(key, value)| (key[skip..].to_vec(), value)).collect())
    }

    pub fn open_session(&mut self, opened: &SessionOpened) -> Result<(), Stopped> {
        self.head.fence.open(opened)?;
        self.head.receipts.note_opened(opened);
        self.written_off = opened.written_off.unwrap_or(u64::MAX);
        self.is_confirmed = true;
        if self.has_accepted_loss && opened.position > self.head.position {
            log!(WARN, "carrying on without forgotten deliveries", lost = opened.position - self.head.position);
            self.head.position = opened.position;
        }
        Ok(())
    }

    /// Runs a step, unless an earlier one has failed or panicked.
    fn guarded<T>(&mut self, step: impl FnOnce(&mut Self) -> io::Result<T>) -> io::Result<T> {
        if mem::replace(&mut self.is_broken, true) {
            return Err(io::Error::other("this ledger has failed before; open it again"));
        }
        step(self).inspect(|_| self.is_broken = false)
    }

    /// Acts on a message. Nothing is durable, and nothing is answered, until [`Ledger::save`].
    pub fn receive(&mut self, mut deliveries: Deliveries) -> io::Result<Result<(), Rejection>> {
        self.receive_until(&mut deliveries, &|| false)
    }

    /// If it stops because an answer `is_due`, the rest stays in the message. Otherwise nothing does.
    pub(super) fn receive_until(
        &mut self,
        deliveries: &mut Deliveries,
        is_due: &impl Fn() -> bool,
    ) -> io::Result<Result<(), Rejection>> {
        let (epoch, floor, items) = (deliveries.epoch, deliveries.floor, mem::take(&mut deliveries.items));
        if let Err(rejection) = self.head.fence.admit(&deliveries.cluster, epoch) {
            self.fenced += u64::from(rejection == Rejection::Fenced);
            return Ok(Err(rejection));
        }
        self.guarded(|ledger| {
            let prepares = items.iter().filter(|item| matches!(item.step, Some(Step::Prepare(_)))).count();
            ledger.votes_owed.reserve(prepares);
            ledger.acknowledgements_owed.reserve(items.len() - prepares);
            let mut items = items.into_iter();
            while let Some(delivery) = items.next() {
                if delivery.number > ledger.head.position + 1 {
                    return Ok(Err(Rejection::Gap));
                }
                ledger.take(delivery, epoch)?;
                if items.len() > 0 && is_due() {
                    deliveries.items = items.collect();
                    return Ok(Ok(()));
                }
            }
            // Only a shard that has accepted data loss can still hold a part that the cluster has finished with.
            while let Some(part @ &Voted { number, .. }) = ledger.voted.first().filter(|part| part.number < floor) {
                let key = part.transaction_key.clone();
                ledger.note_loss(number, &key, "the decision that it acknowledged")?;
                log!(ERROR, "releasing a part whose decision was lost; check its outcome", key = key);
                ledger.decide(number, false, epoch, String::new())?;
            }
            Ok(Ok(()))
        })
    }

    fn take(&mut self, delivery: Delivery, epoch: u64) -> io::Result<()> {
        if let Some(Voted { transaction_key, yes, payload, .. }) = self.voted.get(delivery.part) {
            let held = HeldPart { transaction_key, payload: yes.then_some(payload) };
            held.check(&delivery).map_err(io::Error::other)?;
        }
        let is_new = delivery.number > self.head.position;
        if is_new {
            self.head.receipts.note_delivery(&delivery);
        }
        let Delivery { number, part, transaction_key, step, traceparent, context, .. } = delivery;
        match step.ok_or_else(|| io::Error::other("a delivery is of an unknown kind; upgrade this shard"))? {
            Step::Prepare(payload) => {
                if is_new {
                    self.prepare(Part { transaction_key, payload, number: part, epoch, traceparent }, &context)?;
                }
                // A repeat gets the same vote, or none if the part has since been decided.
                if let Some(voted) = self.voted.get(part) {
                    self.votes_owed.push(PartVote { part, vote: Some(voted.vote()) });
                }
            }
            Step::Commit(commit) => {
                let lacks_yes = self.voted.get(part).map_or(is_new, |voted| !voted.yes);
                if commit && lacks_yes {
                    self.note_loss(part, &transaction_key, "the yes that it voted")?;
                    log!(ERROR, "a committed part may be among the data lost; check it", key = transaction_key);
                }
                self.decide(part, commit, epoch, traceparent)?;
                self.acknowledgements_owed.push(part);
            }
            Step::Skip(_) => {}
        }
        self.head.position = self.head.position.max(number);
        Ok(())
    }

    fn prepare(&mut self, part: Part, context: &[u8]) -> io::Result<()> {
        let mut store = Store::new(&self.backend, &mut self.unsaved);
        let mut vote = self.shard.prepare(&mut store, &part)?;
        if store.has_overlong_key() {
            vote = Vote::no("the shard cannot store a key of over 64 KiB");
        }
        let Vote { yes, detail, retryable, truncated } = vote.within_limit();
        if !yes {
            store.undo();
        }
        drop(store);
        // A copy, so that a long wait for the decision does not pin the whole frame that the payload came in.
        let payload = if yes { Bytes::copy_from_slice(&part.payload) } else { Bytes::new() };
        let voted = Voted {
            number: part.number,
            transaction_key: part.transaction_key,
            yes,
            detail,
            payload,
            retryable,
            truncated,
            context: context.into(),
        };
        self.unsaved_parts.push(part.number);
        self.voted.insert(voted);
        Ok(())
    }

    /// Does nothing unless the part awaits its decision, which it does at most once.
    fn decide(&mut self, number: u64, commit: bool, epoch: u64, traceparent: String) -> io::Result<()> {
        let Some(Voted { yes, transaction_key, payload, .. }) = self.voted.remove(number) else { return Ok(()) };
        self.unsaved_parts.push(number);
        if yes {
            let part = Part { transaction_key, payload, number, epoch, traceparent };
            let mut store = Store::new(&self.backend, &mut self.unsaved);
            if commit { self.shard.commit(&mut store, &part) } else { self.shard.abort(&mut store, &part) }?;
        }
        Ok(())
    }

    /// Saves the shard's writes, the fence and the position in one atomic batch, and returns the answers now due.
    /// After an error, here or in [`Ledger::receive`], the ledger refuses all work and must be opened again.
    pub fn save(&mut self) -> io::Result<Vec<ShardReport>> {
        self.guarded(|ledger| {
            if ledger.head != ledger.saved_head || !ledger.unsaved.is_empty() || !ledger.unsaved_parts.is_empty() {
                ledger.backend.write_lazily(&mut || {
                    let mut writes = mem::take(&mut ledger.unsaved);
                    let record = |&number: &u64| (voted_key(number), ledger.voted.get(number).map(Voted::encode));
                    writes.extend(ledger.unsaved_parts.iter().map(record));
                    writes.insert(HEAD_KEY.to_vec(), Some(ledger.head.encode()));
                    writes
                })?;
                ledger.unsaved.clear();
                ledger.unsaved_parts.clear();
                ledger.saved_head.position = ledger.head.position;
                ledger.saved_head.receipts = ledger.head.receipts;
                if ledger.saved_head != ledger.head {
                    ledger.saved_head.clone_from(&ledger.head);
                }
            }
            Ok(())
        })?;
        let (votes, applied) = (mem::take(&mut self.votes_owed), mem::take(&mut self.acknowledgements_owed));
        let reports = ShardReport::in_messages(self.head.position, votes, applied);
        Ok(reports.into_iter().map(|report| self.head.receipts.attach_to(report)).collect())
    }
}

#[cfg(test)]
mod tests;
