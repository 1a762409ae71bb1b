//! Checks requests, fills in their defaults, and computes their digests.

use std::time::Duration;

use bytes::Bytes;
use gavel_core::{
    Actor, Completion, Concurrency, Few, JobSpec, Key, KeyId, Keyed, Kind, Milestone, Name, PartSpec, Resolution,
    Retries, Sequence, SessionId, Token, TransactionSpec, UnixMillis, Vote, derived_job_key, first_repeat,
    handler::{Action, Call, Request},
    state::{
        Claim, Context, Ending, Held, Intent, Inventory, OpenShard, OpenWorker, Receipts, SavedClaim, ShardReport,
        WorkerReport,
    },
};
use gavel_proto::{
    self as proto, Code, JobWait, Problem, TransactionWait, limits, request::Body, worker_report::ending::Outcome,
};

use super::{branches, takes, traceparent};

pub(super) const DEFAULT_VOTE_TIMEOUT: Duration = Duration::from_secs(30);
/// A job's attempts, and its first backoff.
const DEFAULT_RETRIES: (u32, Duration) = (10, Duration::from_secs(1));
/// What stored fingerprints have for those two where they were left out. It stays whatever the defaults become, or an
/// honest retry would get `key_reused` from the next release.
const UNSET_RETRIES_IN_FINGERPRINT: (u32, Duration) = (10, Duration::from_secs(1));
const LONGEST_MS: u64 = 10 * 366 * 86_400_000;
/// The start of the year 3000. A later `run_at_ms` is in the wrong unit.
const LATEST_MS: u64 = 32_503_680_000_000;
/// A transaction's key may be followed by the suffix that names one of its jobs.
pub(crate) const DERIVED_KEY_BYTES: usize = limits::KEY_BYTES + 16;

const _: () = assert!(limits::DETAIL_BYTES <= Vote::DETAIL_BYTES);

pub(super) type Result<T> = std::result::Result<T, Problem>;

pub(super) fn invalid(detail: impl Into<String>) -> Problem {
    Problem::new(Code::Invalid, detail)
}

pub(super) fn required<T>(field: &str, value: Option<T>) -> Result<T> {
    value.ok_or_else(|| invalid(format!("{field} is missing; set it")))
}

pub(super) fn at_most(what: &str, found: usize, limit: usize) -> Result<()> {
    let detail = || format!("{what} may be at most {limit}, and is {found}; send less");
    if found <= limit { Ok(()) } else { Err(Problem::new(Code::TooLarge, detail())) }
}

fn has_control_character(text: &str) -> bool {
    let is_plain = text.bytes().fold(true, |is_plain, byte| is_plain & (b' '..=b'~').contains(&byte));
    !is_plain && text.chars().any(char::is_control)
}

pub(super) fn text<T: for<'a> From<&'a str>>(field: &str, value: &str, limit: usize) -> Result<T> {
    if value.is_empty() || value.len() > limit || has_control_character(value) {
        return Err(invalid(format!("{field} must be 1 to {limit} bytes of text, without control characters")));
    }
    Ok(value.into())
}

pub(super) fn name(field: &str, value: &str) -> Result<Name> {
    text(field, value, limits::NAME_BYTES)
}

pub(super) fn duration(field: &str, millis: u64, least: u64) -> Result<Duration> {
    let detail = || format!("{field} must be from {least} to {LONGEST_MS} (ten years)");
    (least..=LONGEST_MS).contains(&millis).then(|| Duration::from_millis(millis)).ok_or_else(|| invalid(detail()))
}

fn timeout(field: &str, millis: Option<u64>) -> Result<Option<Duration>> {
    millis.map(|millis| duration(field, millis, 1)).transpose()
}

fn bounded(what: &str, bytes: Bytes, limit: usize) -> Result<Bytes> {
    at_most(what, bytes.len(), limit).map(|()| bytes)
}

/// `cluster` is this replica's.
pub fn request(body: Option<Body>, cluster: &str) -> Result<Request> {
    let body = body.ok_or_else(|| invalid("this request is empty, or newer than this replica; upgrade the cluster"))?;
    Ok(match body {
        Body::Hello(_) => return Err(invalid("a hello is for the gateway, which must not relay it")),
        Body::Unary(_) => return Err(invalid("the gateway is too old to serve this call; upgrade it")),
        Body::Moved(_) | Body::Reached(_) => {
            return Err(invalid("news of a search is for the gateway, which must not relay it"));
        }
        Body::SubmitTransaction(submit) => {
            let until = transaction_milestone(submit.wait, Milestone::Underway)?;
            let spec = required("transaction", submit.transaction)?;
            let completed_job = spec.completes.as_ref().map(|completion| completion.job_key.as_str().into());
            let submission = Box::new(transaction(spec)?);
            let begin = call(submission.key.clone(), submission.id, Action::Begin(submission), until, submit.wait_ms);
            Request::Call(Call { completed_job, ..begin })
        }
        Body::SubmitJob(submit) => {
            let spec = required("job", submit.job)?;
            let submission = job(text("key", &spec.key, limits::KEY_BYTES)?, spec)?;
            enqueue(submission, job_milestone(submit.wait)?, submit.wait_ms)
        }
        Body::GetTransaction(get) => about(
            Kind::Transaction,
            &get.key,
            Action::Read,
            transaction_milestone(get.wait, Milestone::Saved)?,
            get.wait_ms,
        )?,
        Body::GetJob(get) => about(Kind::Job, &get.key, Action::Read, job_milestone(get.wait)?, get.wait_ms)?,
        Body::CancelJob(cancel) => about(Kind::Job, &cancel.key, Action::Cancel, Milestone::Finished, None)?,
        Body::DoomBranch(doom) => decide(branches::doom(&doom)?),
        Body::AskAboutBranch(ask) => decide(branches::question(&ask)?),
        Body::OpenShard(open) if open.takes_branches => Request::OpenForBranches(open_shard(open, cluster)?),
        Body::OpenShard(open) => Request::OpenShard(open_shard(open, cluster)?),
        Body::ShardReport(report) => Request::ShardReport(shard_report(report)?),
        Body::Inventory(listed) => Request::Inventory(inventory(listed)?),
        Body::OpenWorker(open) => {
            let received = Sequence(open.received);
            let request = if open.ends_attempts { Request::DeclareWorker } else { Request::OpenWorker };
            request(open_worker(open)?, received)
        }
        Body::TakeJob(take) => takes::take(take)?,
        Body::ReportAttempt(report) => takes::report(report)?,
        Body::WorkerReport(report) => Request::WorkerReport(worker_report(report)?),
    })
}

/// The key of a job's retry.
pub(crate) fn retry_key(job: &str, new_key: &str) -> Result<Key> {
    text(
        "new_key",
        &if new_key.is_empty() { format!("{job}{}", gavel_core::RETRY_SUFFIX) } else { new_key.into() },
        limits::KEY_BYTES,
    )
}

pub(crate) fn retry(job: Keyed<JobSpec>, resolution: Resolution) -> Request {
    Request::Call(call(
        job.key.clone(),
        job.id,
        Action::Retry(Box::new(job), Box::new(resolution)),
        Milestone::Saved,
        None,
    ))
}

/// `job` is the key of the job that it is about.
pub(crate) fn resolve(job: Key, resolution: Resolution) -> Request {
    Request::Call(call(job, resolution.id(), Action::Resolve(Box::new(resolution)), Milestone::Saved, None))
}

pub(super) fn same_cluster(expected: &str, cluster: &str) -> Result<()> {
    let detail =
        || format!("this is cluster {cluster:?}, not \"{expected:.200}\"; check the endpoints, and any data directory");
    if expected.is_empty() || expected == cluster { Ok(()) } else { Err(invalid(detail())) }
}

pub(super) fn call(key: Key, id: KeyId, action: Action, until: Milestone, wait_ms: Option<u64>) -> Call {
    let wait = Duration::from_millis(wait_ms.unwrap_or(limits::DEFAULT_WAIT_MS));
    Call {
        key,
        id,
        action,
        until,
        wait,
        on_behalf_of: None,
        actor: None,
        relayed_bytes: 0,
        lineage: None,
        is_key_new: false,
        completed_job: None,
        queue_check: None,
    }
}

pub(super) fn decide(transaction: Keyed<TransactionSpec>) -> Request {
    let (key, id) = (transaction.key.clone(), transaction.id);
    Request::Call(call(key, id, Action::Begin(Box::new(transaction)), Milestone::Underway, None))
}

fn enqueue(job: Keyed<JobSpec>, until: Milestone, wait_ms: Option<u64>) -> Request {
    Request::Call(call(job.key.clone(), job.id, Action::Enqueue(Box::new(job)), until, wait_ms))
}

fn about(kind: Kind, key: &str, action: Action, until: Milestone, wait_ms: Option<u64>) -> Result<Request> {
    Ok(Request::Call(call(text("key", key, DERIVED_KEY_BYTES)?, KeyId::new(kind, key), action, until, wait_ms)))
}

fn transaction_milestone(wait: i32, default: Milestone) -> Result<Milestone> {
    Ok(match wait.try_into().map_err(|_| invalid("wait must be saved, decided or applied"))? {
        TransactionWait::Unspecified => default,
        TransactionWait::Saved => Milestone::Saved,
        TransactionWait::Decided => Milestone::Underway,
        TransactionWait::Applied => Milestone::Finished,
    })
}

fn job_milestone(wait: i32) -> Result<Milestone> {
    Ok(match wait.try_into().map_err(|_| invalid("wait must be saved, started or finished"))? {
        JobWait::Unspecified | JobWait::Saved => Milestone::Saved,
        JobWait::Started => Milestone::Underway,
        JobWait::Finished => Milestone::Finished,
    })
}

fn transaction(spec: proto::TransactionSpec) -> Result<Keyed<TransactionSpec>> {
    let key: Key = text("key", &spec.key, limits::KEY_BYTES)?;
    let most_jobs = if spec.parts.is_empty() { limits::BATCH_JOBS } else { limits::PARTS };
    if spec.parts.len() > limits::PARTS || spec.jobs.len() > most_jobs {
        return Err(invalid(limits::of_transaction()));
    }
    if spec.parts.is_empty() && spec.jobs.is_empty() && spec.completes.is_none() {
        return Err(invalid("this transaction is empty; give it parts, jobs, or a job that it completes"));
    }
    let payloads = spec.parts.iter().map(|part| &part.payload).chain(spec.jobs.iter().map(|job| &job.payload));
    at_most("the bytes of all payloads together", payloads.map(Bytes::len).sum(), limits::PAYLOAD_BYTES)?;

    let part = |part: proto::Part| Ok(PartSpec { shard: name("shard", &part.shard)?, payload: part.payload });
    let parts: Few<_> = spec.parts.into_iter().map(part).collect::<Result<_>>()?;
    let branch = branches::name_for(&spec.branch, &parts)?;
    let mut jobs: Vec<Keyed<JobSpec>> = Vec::new();
    for (position, spec) in spec.jobs.into_iter().enumerate() {
        let job_key = match spec.key.as_str() {
            "" => derived_job_key(&key, position),
            given => text("a job's key", given, limits::KEY_BYTES)?,
        };
        jobs.push(job(job_key, spec)?);
    }
    if let Some(repeat) = first_repeat(jobs.iter().map(|job| job.id)) {
        return Err(invalid(format!("two jobs have the key {:?}; give each its own", jobs[repeat].key)));
    }
    let completes = spec.completes.map(completion).transpose()?.map(Box::new);
    let vote_timeout = timeout("vote_timeout_ms", spec.vote_timeout_ms)?.unwrap_or(DEFAULT_VOTE_TIMEOUT);
    let trace = traceparent::parse(&spec.traceparent);
    Ok(Keyed {
        trace,
        ..Keyed::new(Kind::Transaction, key, TransactionSpec { parts, jobs, completes, vote_timeout, branch })
    })
}

fn completion(completion: proto::Completion) -> Result<Completion> {
    Ok(Completion {
        job: KeyId::new(Kind::Job, &text::<Key>("completes.job_key", &completion.job_key, DERIVED_KEY_BYTES)?),
        token: Token(completion.token),
        result: bounded("the bytes of a result", completion.result, limits::RESULT_BYTES)?,
    })
}

pub(super) fn job(key: Key, spec: proto::JobSpec) -> Result<Keyed<JobSpec>> {
    let backoff = spec.backoff_ms.map(|millis| duration("backoff_ms", millis, 0)).transpose()?;
    let up_to = |(attempts, first_wait): (u32, Duration)| Retries::UpTo {
        attempts: spec.max_attempts.unwrap_or(attempts),
        backoff: backoff.unwrap_or(first_wait),
    };
    let [retries, retries_in_fingerprint] = match (spec.at_most_once, spec.max_attempts) {
        (_, Some(0)) => return Err(invalid("max_attempts must be at least 1")),
        (true, None | Some(1)) => [Retries::AtMostOnce; 2],
        (true, Some(_)) => return Err(invalid("an at_most_once job has one attempt; leave out max_attempts")),
        (false, _) => [DEFAULT_RETRIES, UNSET_RETRIES_IN_FINGERPRINT].map(up_to),
    };
    let options = super::job_options::read(&spec)?;
    let trace = traceparent::parse(&spec.traceparent);
    let spec = JobSpec {
        queue: name("queue", &spec.queue)?,
        payload: bounded("the bytes of a payload", spec.payload, limits::PAYLOAD_BYTES)?,
        priority: spec.priority,
        delay: duration("delay_ms", spec.delay_ms, 0)?,
        timeout: timeout("timeout_ms", spec.timeout_ms)?,
        retries: retries_in_fingerprint,
        retry_of: None,
        run_at: spec.run_at_ms.map(|millis| run_at(millis, spec.delay_ms)).transpose()?,
        concurrency: concurrency(spec.concurrency_key.as_deref(), spec.concurrency_limit)?,
        options,
    };
    let mut job = Keyed { trace, ..Keyed::new(Kind::Job, key, spec) };
    job.spec.retries = retries;
    if retries == Retries::AtMostOnce
        && let Some(backoff) = backoff.filter(|&backoff| backoff != UNSET_RETRIES_IN_FINGERPRINT.1)
    {
        job.fingerprint = job.fingerprint.with(&backoff);
    }
    Ok(job)
}

fn run_at(millis: u64, delay_ms: u64) -> Result<UnixMillis> {
    if delay_ms > 0 {
        Err(invalid("a job cannot have both run_at and delay_ms; leave one out"))
    } else if millis >= LATEST_MS {
        Err(invalid("run_at must be before the year 3000; check its unit"))
    } else {
        Ok(UnixMillis(millis))
    }
}

fn concurrency(key: Option<&str>, limit: Option<u32>) -> Result<Option<Box<Concurrency>>> {
    match (key, limit) {
        (None, None) => Ok(None),
        (None, Some(_)) => {
            Err(invalid("concurrency_limit needs a concurrency_key; to limit a queue, set its max_running"))
        }
        (Some(_), Some(0)) => Err(invalid("concurrency_limit must be at least 1")),
        (Some(key), limit) => {
            let key = text("concurrency_key", key, limits::KEY_BYTES)?;
            Ok(Some(Box::new(Concurrency { key, limit: limit.unwrap_or(1) })))
        }
    }
}

pub(crate) fn queue_name(queue: &str) -> Result<Name> {
    name("queue", queue)
}

pub(crate) fn key_prefix(prefix: &str) -> Result<String> {
    text("prefix", prefix, DERIVED_KEY_BYTES)
}

/// Cancels an open job, and waits only so long for a transaction that would complete it.
pub(crate) fn cancel(job: &Keyed<JobSpec>, wait: Duration, by: Option<Actor>) -> Request {
    let id = KeyId::new(Kind::Job, &job.key);
    let mut call = Call { wait, ..call(job.key.clone(), id, Action::Cancel, Milestone::Finished, None) };
    call.set_actor(by);
    Request::Call(call)
}

fn claim(claim: Option<proto::Claim>) -> Result<Claim> {
    let claim = required("claim", claim)?;
    let intent = match claim.intent {
        None => Intent::StartIfFree,
        Some(proto::claim::Intent::Replace(session)) => Intent::Replace(SessionId(session)),
        Some(proto::claim::Intent::Resume(session)) => Intent::Resume(SessionId(session)),
    };
    Ok(Claim { name: name("name", &claim.name)?, incarnation: claim.incarnation, serial: claim.serial, intent })
}

fn open_shard(open: proto::OpenShard, cluster: &str) -> Result<OpenShard> {
    same_cluster(&open.cluster, cluster)?;
    // A position alone does not show work from a history that the cluster has lost, which its votes would commit.
    let receipts = open.receipts.ok_or_else(|| {
        invalid(
            "this shard sends no receipts, so it could commit the wrong payload; upgrade its SDK or adapter to release \
             0.2.0 or later, and start it on the same data. With Rust's `Feed`, call `with_receipts`. With your own \
             library, see docs/reference/protocol/shards.md",
        )
    })?;
    Ok(OpenShard {
        claim: claim(open.claim)?,
        position: Sequence(open.position),
        accept_data_loss: open.accept_data_loss,
        receipts: Some(Receipts {
            claim: SavedClaim { session: SessionId(receipts.session), serial: receipts.serial },
            delivery: Sequence(receipts.delivery),
            issued_at: UnixMillis(receipts.issued_at_ms),
        }),
    })
}

fn shard_report(report: proto::ShardReport) -> Result<ShardReport> {
    let vote = |cast: proto::shard_report::PartVote| {
        let proto::Vote { yes, detail, retryable, truncated } = required("vote", cast.vote)?;
        let detail = (&bounded("the bytes of a vote", detail, limits::DETAIL_BYTES)?).into();
        Ok((Sequence(cast.part), Vote { yes, detail, retryable: retryable && !yes, truncated: Some(truncated) }))
    };
    Ok(ShardReport {
        position: Sequence(report.position),
        votes: report.votes.into_iter().map(vote).collect::<Result<_>>()?,
        applied: report.applied.into_iter().map(Sequence).collect(),
        claim: SavedClaim { session: SessionId(report.session), serial: report.serial },
    })
}

pub(crate) fn shard_name(shard: &str) -> Result<Name> {
    name("a shard's name", shard)
}

pub(crate) fn key(key: &str) -> Result<Key> {
    text("key", key, limits::KEY_BYTES)
}

fn inventory(proto::Inventory { highest, held, total }: proto::Inventory) -> Result<Inventory> {
    if highest >= 1 << 62 || held.iter().any(|held| held.part > highest) {
        return Err(invalid("an inventory's highest must be the number of a delivery, and no part's is higher"));
    } else if total > limits::INVENTORY_PARTS as u64 {
        return Err(invalid(format!("an inventory lists at most {} parts", limits::INVENTORY_PARTS)));
    }
    let held = held.into_iter().map(|proto::inventory::Held { part, transaction_key, voted_yes, context }| {
        let context = Context::from_listed(&context);
        Ok(Held { part: Sequence(part), key: key(&transaction_key)?, voted_yes, context })
    });
    let held = held.collect::<Result<_>>()?;
    Ok(Inventory { highest: Sequence(highest), held, total: total as usize, token: None })
}

fn open_worker(open: proto::OpenWorker) -> Result<OpenWorker> {
    if !(1..=limits::WORKER_QUEUES).contains(&open.queues.len()) || open.slots > limits::WORKER_SLOTS {
        let (queues, slots) = (limits::WORKER_QUEUES, limits::WORKER_SLOTS);
        return Err(invalid(format!("a worker must serve 1 to {queues} queues, with at most {slots} slots")));
    }
    let mut queues = open.queues.iter().map(|queue| name("queue", queue)).collect::<Result<Vec<_>>>()?;
    queues.sort_unstable();
    queues.dedup();
    Ok(OpenWorker { claim: claim(open.claim)?, queues, slots: open.slots })
}

pub(super) fn ending(outcome: Option<Outcome>) -> Result<Ending> {
    let why =
        |error: String| at_most("the bytes of an error", error.len(), limits::DETAIL_BYTES).map(|()| error.into());
    match required("outcome", outcome)? {
        Outcome::Result(result) => {
            bounded("the bytes of a result", result, limits::RESULT_BYTES).map(Ending::Succeeded)
        }
        Outcome::Error(error) => why(error).map(|error| Ending::Failed { error, permanent: false }),
        Outcome::PermanentError(error) => why(error).map(|error| Ending::Failed { error, permanent: true }),
        Outcome::NotStarted(error) => why(error).map(Ending::NotStarted),
        Outcome::HandedBack(error) => why(error).map(Ending::HandedBack),
        Outcome::Unknown(error) => why(error).map(Ending::Unknown),
        // A refusal would stop the worker, and with it its other jobs.
        Outcome::SnoozeMs(millis) => Ok(Ending::Snoozed(Duration::from_millis(millis.min(LONGEST_MS)))),
        Outcome::Stopped(_) => Ok(Ending::TimedOut),
        Outcome::Overran(_) => Ok(Ending::Overran),
    }
}

fn worker_report(report: proto::WorkerReport) -> Result<WorkerReport> {
    let ending = |ended: proto::worker_report::Ending| Ok((Sequence(ended.dispatch), ending(ended.outcome)?));
    Ok(WorkerReport {
        endings: report.endings.into_iter().map(ending).collect::<Result<_>>()?,
        goodbye: report.goodbye,
    })
}
