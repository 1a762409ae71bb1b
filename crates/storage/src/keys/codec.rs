//! How the archives' items become bytes. A version's bytes must never change, or replicas' pages would differ.
//!
//! An item's *shape* is whatever seldom differs between neighbours: its kind, outcome, epochs, and numbers of parts and
//! attempts. A block spells each shape out once, and then names it in one byte. The other fields follow as differences
//! from the item before. Rare kinds of status are written with `postcard`, so a change to those types needs a version too.

use gavel_archive::{
    Codec,
    pack::{Delta, Texts, put_bytes, put_number, take_bytes, take_number},
};
use gavel_core::{
    Decision, Epoch, Few, Fingerprint, Index, JobState, JobStatus, KeyId, Name, Record, Status, Times,
    TransactionStatus, UnixMillis, Vote,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::attention::Listed;

/// An item starts with twice its shape's number, or with twice this if the shape follows. One more means that its entry
/// or its time of finishing is not that of the last.
const NEW_SHAPE: u8 = 127;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Item {
    /// The record's own fingerprint is not stored: see [`Fingerprint::tag`].
    Finished {
        tag: u64,
        record: Record,
    },
    /// A record that waits to be imported, whole.
    Staged(KeyId, Record),
    Listed(Listed),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Shape {
    Finished { expiry: Expiry, saved_in: Epoch, status: StatusShape },
    Staged,
    Listed,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Expiry {
    Never,
    AtFinish,
    Other,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum StatusShape {
    Transaction { decision: Option<Decision>, epoch: Epoch, applied: bool, votes: Few<Option<VoteShape>>, jobs: usize },
    Succeeded { attempts: u32 },
    Cancelled { attempts: u32 },
    Other,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct VoteShape {
    yes: bool,
    retryable: bool,
    truncated: Option<bool>,
}

impl StatusShape {
    fn of(status: &Status) -> Self {
        match *status {
            Status::Transaction(TransactionStatus {
                decision,
                epoch,
                applied,
                ref parts,
                ref jobs,
                written_off: 0,
            }) => {
                let shape = |&Vote { yes, retryable, truncated, detail: _ }| VoteShape { yes, retryable, truncated };
                let votes = parts.iter().map(|(_, vote)| vote.as_ref().map(shape)).collect();
                Self::Transaction { decision, epoch, applied, votes, jobs: jobs.len() }
            }
            Status::Job(JobStatus {
                ref state,
                queue: _,
                attempts,
                error: None,
                retry_of: None,
                errors: _,
                wait: _,
            }) => match state {
                JobState::Succeeded(_) => Self::Succeeded { attempts },
                JobState::Cancelled => Self::Cancelled { attempts },
                _ => Self::Other,
            },
            _ => Self::Other,
        }
    }
}

/// What one block has held so far.
#[derive(Default)]
pub(super) struct ItemCodec {
    shapes: Vec<Shape>,
    stamps: Stamps,
    shards: Texts,
    details: Texts,
    queues: Texts,
    results: Texts,
    /// The keys of one transaction's jobs usually differ only at their ends.
    job_key: Vec<u8>,
    scratch: Vec<u8>,
}

/// The last record's entry and times.
#[derive(Default)]
struct Stamps {
    finished_at: Delta,
    finished: Delta,
    /// From the finish to the expiry, from being underway to the finish, and from being saved to being underway.
    spans: [Delta; 3],
}

fn put_value(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("items always encode");
}

fn take_value<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

fn take_text<'a>(texts: &mut Texts, bytes: &mut &[u8], scratch: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    scratch.clear();
    texts.take(bytes, |piece| scratch.extend_from_slice(piece))?;
    Some(scratch)
}

fn take_name(texts: &mut Texts, bytes: &mut &[u8], scratch: &mut Vec<u8>) -> Option<Name> {
    str::from_utf8(take_text(texts, bytes, scratch)?).ok().map(Name::from)
}

/// Turns the last key into the next.
fn take_job_key(job_key: &mut Vec<u8>, bytes: &mut &[u8]) -> Option<()> {
    job_key.truncate(take_number(bytes)?.try_into().ok()?);
    job_key.extend_from_slice(take_bytes(bytes)?);
    Some(())
}

impl Codec for ItemCodec {
    type Record = Item;

    fn new(version: u8) -> Option<Self> {
        (version == 1).then(Self::default)
    }

    fn encode(&mut self, item: &Item, out: &mut Vec<u8>) {
        match item {
            Item::Finished { tag, record } => self.put_record(*tag, record, out),
            Item::Staged(id, record) => {
                self.put_shape(&Shape::Staged, false, out);
                put_value(&(id, record), out);
            }
            Item::Listed(listed) => {
                self.put_shape(&Shape::Listed, false, out);
                put_value(listed, out);
            }
        }
    }

    fn decode(&mut self, bytes: &mut &[u8]) -> Option<Item> {
        let head = *bytes.split_off_first()?;
        let shape = match head >> 1 {
            NEW_SHAPE => take_value(bytes).inspect(|shape| self.remember(shape))?,
            known => self.shapes.get(usize::from(known))?.clone(),
        };
        let (expiry, saved_in, status) = match shape {
            Shape::Finished { expiry, saved_in, status } => (expiry, saved_in, status),
            Shape::Staged => return take_value(bytes).map(|(id, record)| Item::Staged(id, record)),
            Shape::Listed => return take_value(bytes).map(Item::Listed),
        };

        let tag = self.stamps.take(head, expiry, bytes)?;
        let Stamps { finished, spans, .. } = &self.stamps;
        let finished = UnixMillis(finished.last());
        let expires = match expiry {
            Expiry::Never => None,
            Expiry::AtFinish => Some(finished),
            Expiry::Other => Some(UnixMillis(finished.0.wrapping_add(spans[0].last()))),
        };
        let underway = UnixMillis(finished.0.wrapping_sub(spans[1].last()));
        let saved = UnixMillis(underway.0.wrapping_sub(spans[2].last()));

        let record = Record {
            expires,
            finished_at: Index(self.stamps.finished_at.last()),
            fingerprint: Fingerprint::NONE,
            status: self.take_status(status, bytes)?,
            times: Times { saved_in, saved, underway, finished }.pack(expires),
        };
        Some(Item::Finished { tag, record })
    }

    fn skip(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let (&head, rest) = bytes.split_first()?;
        let Some(&Shape::Finished { expiry, ref status, .. }) = self.shapes.get(usize::from(head >> 1)) else {
            return self.decode(bytes).map(drop);
        };
        match *status {
            StatusShape::Transaction { ref votes, jobs, .. } => {
                *bytes = rest;
                self.stamps.take(head, expiry, bytes)?;
                for vote in votes {
                    self.shards.take(bytes, |_| ())?;
                    if vote.is_some() {
                        self.details.take(bytes, |_| ())?;
                    }
                }
                (0..jobs).try_for_each(|_| take_job_key(&mut self.job_key, bytes))
            }
            StatusShape::Succeeded { .. } => {
                *bytes = rest;
                self.stamps.take(head, expiry, bytes)?;
                self.queues.take(bytes, |_| ())?;
                self.results.take(bytes, |_| ())
            }
            StatusShape::Cancelled { .. } | StatusShape::Other => self.decode(bytes).map(drop),
        }
    }
}

impl Stamps {
    /// Moves on to the next record's, and returns its tag.
    fn take(&mut self, head: u8, expiry: Expiry, bytes: &mut &[u8]) -> Option<u64> {
        if head & 1 == 1 {
            self.finished_at.take(bytes)?;
            self.finished.take(bytes)?;
        }
        if expiry == Expiry::Other {
            self.spans[0].take(bytes)?;
        }
        self.spans[1].take(bytes)?;
        self.spans[2].take(bytes)?;
        Some(u64::from_le_bytes(bytes.split_off(..8)?.try_into().ok()?))
    }
}

impl ItemCodec {
    fn remember(&mut self, shape: &Shape) {
        if self.shapes.len() < usize::from(NEW_SHAPE) {
            self.shapes.push(shape.clone());
        }
    }

    fn put_shape(&mut self, shape: &Shape, is_new_entry: bool, out: &mut Vec<u8>) {
        let known = self.shapes.iter().position(|known| known == shape);
        out.push(known.map_or(NEW_SHAPE, |number| number as u8) << 1 | u8::from(is_new_entry));
        if known.is_none() {
            put_value(shape, out);
            self.remember(shape);
        }
    }

    pub(super) fn put_record(&mut self, tag: u64, record: &Record, out: &mut Vec<u8>) {
        let Record { expires, finished_at, ref status, fingerprint: _, times: _ } = *record;
        let Times { saved_in, saved, underway, finished } = record.times();
        let expiry = match expires {
            None => Expiry::Never,
            Some(time) if time == finished => Expiry::AtFinish,
            Some(_) => Expiry::Other,
        };
        let shape = StatusShape::of(status);
        let is_rare = matches!(shape, StatusShape::Other);
        let is_new_entry = (finished_at.0, finished.0) != (self.stamps.finished_at.last(), self.stamps.finished.last());
        self.put_shape(&Shape::Finished { expiry, saved_in, status: shape }, is_new_entry, out);

        if is_new_entry {
            self.stamps.finished_at.put(finished_at.0, out);
            self.stamps.finished.put(finished.0, out);
        }
        if let Some(time) = expires.filter(|_| expiry == Expiry::Other) {
            self.stamps.spans[0].put(time.0.wrapping_sub(finished.0), out);
        }
        self.stamps.spans[1].put(finished.0.wrapping_sub(underway.0), out);
        self.stamps.spans[2].put(underway.0.wrapping_sub(saved.0), out);
        out.extend_from_slice(&tag.to_le_bytes());

        match status {
            Status::Transaction(transaction) if !is_rare => self.put_transaction(transaction, out),
            Status::Job(job) if !is_rare => {
                self.queues.put(job.queue.as_bytes(), out);
                if let JobState::Succeeded(result) = &job.state {
                    self.results.put(result, out);
                }
            }
            _ => put_value(status, out),
        }
    }

    fn put_transaction(&mut self, transaction: &TransactionStatus, out: &mut Vec<u8>) {
        for (shard, vote) in &transaction.parts {
            self.shards.put(shard.as_bytes(), out);
            if let Some(vote) = vote {
                self.details.put(&vote.detail, out);
            }
        }
        for key in transaction.jobs.iter().map(|key| key.as_bytes()) {
            let shared = key.iter().zip(&self.job_key).take_while(|(new, old)| new == old).count();
            put_number(shared as u64, out);
            put_bytes(&key[shared..], out);
            key.clone_into(&mut self.job_key);
        }
    }

    fn take_status(&mut self, shape: StatusShape, bytes: &mut &[u8]) -> Option<Status> {
        let Self { shards, details, queues, results, job_key, scratch, .. } = self;
        let job = |queue, state, attempts| {
            Status::Job(JobStatus {
                state,
                queue,
                attempts,
                error: None,
                retry_of: None,
                errors: Box::default(),
                wait: None,
            })
        };
        match shape {
            StatusShape::Transaction { decision, epoch, applied, votes, jobs } => {
                let mut status =
                    TransactionStatus { decision, epoch, applied, parts: Few::new(), jobs: Vec::new(), written_off: 0 };
                for shape in votes {
                    let shard = take_name(shards, bytes, scratch)?;
                    let mut vote = None;
                    if let Some(VoteShape { yes, retryable, truncated }) = shape {
                        let detail = take_text(details, bytes, scratch)?.into();
                        vote = Some(Vote { yes, detail, retryable, truncated });
                    }
                    status.parts.push((shard, vote));
                }
                for _ in 0..jobs {
                    take_job_key(job_key, bytes)?;
                    status.jobs.push(str::from_utf8(job_key).ok()?.into());
                }
                Some(Status::Transaction(status))
            }
            StatusShape::Succeeded { attempts } => {
                let queue = take_name(queues, bytes, scratch)?;
                let result = take_text(results, bytes, scratch)?.to_vec();
                Some(job(queue, JobState::Succeeded(result.into()), attempts))
            }
            StatusShape::Cancelled { attempts } => {
                Some(job(take_name(queues, bytes, scratch)?, JobState::Cancelled, attempts))
            }
            StatusShape::Other => take_value(bytes),
        }
    }
}
