//! Converts format 4's row of an open transaction.

use std::time::Duration;

use bytes::Bytes;
use gavel_types::{
    Completion, Decision, Epoch, Few, Fingerprint, JobSpec, Key, KeyId, Keyed, LogTime, Name, PartSpec, Sequence,
    Trace, TransactionSpec, UnixMillis, Vote,
};
use serde::Deserialize;

use super::row::{Body, Part, PartOffset, Phase, Stage, Transaction, Voting};
use crate::{
    Saved, ShardId,
    deadline::Deadline,
    encoding::{Section, TransactionBody},
};

#[derive(Deserialize)]
pub(crate) struct OldTransaction {
    serial: u64,
    key: Key,
    id: KeyId,
    fingerprint: Fingerprint,
    epoch: Epoch,
    saved: Saved,
    bytes: usize,
    parts: Vec<OldPart>,
    job_keys: Box<[Key]>,
    phase: OldPhase,
    trace: Option<Box<Trace>>,
}

#[derive(Deserialize)]
enum OldPhase {
    Voting(OldVoting),
    Decided(Decision, UnixMillis),
    InDoubt(Vec<Keyed<JobSpec>>),
}

#[derive(Deserialize)]
struct OldVoting {
    timeout: Duration,
    deadline: Deadline,
    due: LogTime,
    jobs: Vec<Keyed<JobSpec>>,
    completes: Option<Box<Completion>>,
}

#[derive(Deserialize)]
struct OldPart {
    shard: ShardId,
    parts_on_shard: u8,
    prepare: Sequence,
    payload: Option<Bytes>,
    vote: Option<Vote>,
    decision: Option<Sequence>,
    applied: bool,
    awaits_inventory: bool,
}

impl From<OldTransaction> for Transaction {
    fn from(old: OldTransaction) -> Self {
        let OldTransaction { serial, key, id, fingerprint, epoch, saved, bytes, job_keys, trace, .. } = old;
        let mut parts: Few<_> = old.parts.iter().map(convert_part).collect();
        let phase = match old.phase {
            OldPhase::Voting(voting) => Phase::Voting(convert_voting(voting, &old.parts, &mut parts)),
            OldPhase::Decided(decision, at) => Phase::Decided(decision, at),
            OldPhase::InDoubt(jobs) => {
                let spec = TransactionSpec {
                    parts: Few::new(),
                    jobs,
                    completes: None,
                    vote_timeout: Duration::ZERO,
                    branch: None,
                };
                Phase::InDoubt(encode(&spec))
            }
        };
        Self { serial, key, id, fingerprint, epoch, saved, bytes, parts, job_keys, phase, trace }
    }
}

/// Leaves out the payload.
fn convert_part(old: &OldPart) -> Part {
    let mut part = Part::new(old.shard, old.parts_on_shard, old.prepare, None);
    part.vote = old.vote.clone();
    if let Some(number) = old.decision {
        part.set_decision(number);
    }
    if old.applied {
        part.stage = Stage::Applied;
    } else if old.awaits_inventory {
        part.stage = Stage::AwaitingInventory;
    }
    part
}

/// Gathers the payloads into a body, and points the `parts` at them.
fn convert_voting(old: OldVoting, old_parts: &[OldPart], parts: &mut [Part]) -> Voting {
    let OldVoting { timeout, deadline, due, jobs, completes } = old;
    let affects_jobs = completes.is_some() || !jobs.is_empty();
    // A row knows its shards by their ids, and never reads their names from its body.
    let unnamed =
        |part: &OldPart| PartSpec { shard: Name::default(), payload: part.payload.clone().unwrap_or_default() };
    let specs = old_parts.iter().map(unnamed).collect();
    let body = encode(&TransactionSpec { parts: specs, jobs, completes, vote_timeout: timeout, branch: None });

    let mut listed = Section::<TransactionBody>::of(&body.0).open().parts;
    for (part, old) in parts.iter_mut().zip(old_parts) {
        part.payload = PartOffset::of_next(&mut listed).filter(|_| old.payload.is_some());
    }
    let mut voting =
        Voting { deadline, due, body, affects_jobs, missing_yeses: parts.len() as u8, has_no: false, unused_bytes: 0 };
    parts.iter().flat_map(|part| &part.vote).for_each(|vote| _ = voting.count(vote));
    voting
}

fn encode(spec: &TransactionSpec) -> Body {
    let mut bytes = Vec::new();
    TransactionBody::write_from(spec, &mut bytes);
    Body(bytes.into_boxed_slice().into())
}
