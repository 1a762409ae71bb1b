//! One transaction's or job's history, from its row while it is open and from its record afterwards.
//!
//! It tells only what is kept. A vote has no time, and of a job's earlier attempts only the errors are known.

use std::{
    ops::ControlFlow,
    time::{Duration, SystemTime},
};

use gavel_core::{
    Actor, Epoch, KeyId, Kind, Record, Resolution, Status, UnixMillis,
    handler::Reply,
    state::{Awaited, EncodedJob, Progress, Saved, State, Whereabouts},
};
use gavel_proto::{self as proto, Code, Event, History, JobState, Problem, TransactionState, reply, request::Body};

use super::{Monitor, words::list};
use crate::{
    api::{access::Caller, service::Result},
    wire,
};

struct Known {
    id: KeyId,
    status: Status,
    saved: Saved,
    underway: UnixMillis,
    end: End,
    /// An open job's submission.
    job: Option<EncodedJob>,
}

enum End {
    Awaits(Awaited),
    Finished(UnixMillis, Option<Epoch>),
}

fn event(kind: &str, text: impl Into<String>) -> Event {
    Event { kind: kind.into(), text: text.into(), ..Event::default() }
}

fn timed(kind: &str, text: impl Into<String>, at: UnixMillis, epoch: Option<Epoch>) -> Event {
    Event { at_ms: Some(at.0), epoch: epoch.map(|epoch| epoch.0), ..event(kind, text) }
}

fn about_job(kind: &str, text: &str, key: &str) -> Event {
    Event { job: Some(key.into()), ..event(kind, text) }
}

impl Monitor {
    pub(in crate::api) async fn history(&self, caller: &Caller, kind: Kind, key: String) -> Result<History> {
        let _turn = self.service.histories.acquire().await.expect("it is never closed");
        let known = self.find(kind, &key).await?;
        if let Status::Job(job) = &known.status {
            caller.check_queue(&job.queue)?;
        }
        let status = Reply::Status {
            key: key.as_str().into(),
            id: KeyId::new(kind, &key),
            status: known.status.clone(),
            retried_as: None,
            duplicate: false,
            is_interrupted: false,
        };
        let mut events = vec![timed("saved", "Saved in the log", known.saved.at, Some(known.saved.epoch))];
        let mut history = History::default();
        match self.service.sender.reply(status) {
            reply::Body::Transaction(transaction) => {
                tell_transaction(&transaction, &known, &mut events);
                if transaction.state() == TransactionState::Pending {
                    history.submitted = self.submitted(known.id, &transaction).await?;
                }
                history.transaction = Some(transaction);
            }
            reply::Body::Job(job) => {
                let job = with_details(job, &known);
                tell_job(&job, &known, &mut events);
                events.extend(self.resolutions(&key, &known).await?);
                let retry = events.iter().find(|event| event.kind == "retried").and_then(|event| event.job.clone());
                history.job = Some(proto::Job { retried_as: retry.unwrap_or_default(), ..job });
            }
            other => unreachable!("a status became {other:?}"),
        }
        let is_decided = history.transaction.as_ref().is_some_and(|it| it.state() != TransactionState::Pending);
        self.name_actor(&history, known.id, &mut events).await?;
        if let End::Awaits(awaited) = &known.end {
            history.causes = self.causes_of(caller, known.id, awaited).await?;
        }
        Ok(History { events, waiting: waiting(&known.end, kind, is_decided), ..history })
    }

    async fn submitted(&self, id: KeyId, transaction: &proto::Transaction) -> Result<Option<proto::TransactionSpec>> {
        let encoded = self.service.inspect_state(move |state| state.undecided_transaction(id)).await?;
        let Some(spec) = encoded.and_then(|encoded| encoded.decode()) else { return Ok(None) };
        // A body that came from format 4 does not name its shards.
        let parts = transaction.parts.iter().zip(spec.parts);
        Ok(Some(proto::TransactionSpec {
            parts: parts
                .map(|(status, part)| proto::Part { shard: status.shard.clone(), payload: part.payload })
                .collect(),
            jobs: spec.jobs.into_iter().map(wire::job_spec).collect(),
            ..Default::default()
        }))
    }

    /// Says who aborted the transaction or cancelled the job, if that is on record.
    async fn name_actor(&self, history: &History, id: KeyId, events: &mut [Event]) -> Result<()> {
        let (kind, deed) = match (&history.transaction, &history.job) {
            (Some(it), _) if it.abort_cause() == proto::AbortCause::Operator => ("decided", "Aborted"),
            (_, Some(it)) if it.state() == JobState::Cancelled => ("finished", "Cancelled"),
            _ => return Ok(()),
        };
        self.service.catch_up().await?;
        if let Some(actor) = self.actor_in(Resolution::actor_id(id)).await?
            && let Some(event) = events.iter_mut().find(|event| event.kind == kind)
        {
            event.text = format!("{deed} by {actor}");
        }
        Ok(())
    }

    async fn actor_in(&self, resolution: KeyId) -> Result<Option<Actor>> {
        let record = self.service.read_keys(move |keys| keys.get(resolution)).await?;
        Ok(record.and_then(|record| if let Status::Resolution(it) = record.status { it.by } else { None }))
    }

    /// An ordinary read, which is linearizable.
    pub(in crate::api) async fn read(&self, kind: Kind, key: &str) -> Result<Reply> {
        self.service
            .call(
                &Caller::UNRESTRICTED,
                match kind {
                    Kind::Transaction => {
                        Body::GetTransaction(proto::GetTransactionRequest { key: key.into(), ..Default::default() })
                    }
                    Kind::Job => Body::GetJob(proto::GetJobRequest { key: key.into(), ..Default::default() }),
                },
            )
            .await
    }

    /// How far open work has got, whether it is in memory or on the shelf.
    async fn progress(&self, kind: Kind, key: &str, id: KeyId) -> Result<Option<Progress>> {
        if let Some(progress) = self.service.inspect_state(move |state| state.progress(id)).await? {
            return Ok(Some(progress));
        }
        loop {
            let (through, row) =
                self.service.read_keys(move |keys| Ok((keys.through(), keys.shelved_job(id)?))).await?;
            let look = move |state: &State| match (state.locate(id, row.as_ref(), through), row) {
                (Whereabouts::Shelved, Some(job)) => ControlFlow::Break(Some(state.shelved_progress(&job))),
                (Whereabouts::InMemory | Whereabouts::Absent, _) => ControlFlow::Break(state.progress(id)),
                _ => ControlFlow::Continue(()),
            };
            match self.service.inspect_state(look).await? {
                ControlFlow::Break(progress) => return Ok(progress),
                // A read waits until the job can be found where it has moved to.
                ControlFlow::Continue(()) => _ = self.read(kind, key).await?,
            }
        }
    }

    async fn find(&self, kind: Kind, key: &str) -> Result<Known> {
        let Reply::Status { id, .. } = self.read(kind, key).await? else { unreachable!("a read gets a status") };
        if let Some(Progress { status, saved, underway, waits_for, job }) = self.progress(kind, key, id).await? {
            return Ok(Known { id, status, saved, underway, end: End::Awaits(waits_for), job });
        }
        // It may have finished only since it was read. Another read waits for its record to be stored.
        self.read(kind, key).await?;
        let expired = || Problem::new(Code::KeyExpired, format!("key {key:?} has just passed the retention period"));
        let record = self.service.read_keys(move |keys| keys.get(id)).await?.ok_or_else(expired)?;
        let (times, Record { finished_at, status, .. }) = (record.times(), record);
        let epoch = self.service.inspect_state(move |state| state.epoch_at(finished_at)).await?;
        let saved = Saved { epoch: times.saved_in, at: times.saved };
        Ok(Known { id, status, saved, underway: times.underway, end: End::Finished(times.finished, epoch), job: None })
    }

    /// What people have done about a job that did not succeed.
    async fn resolutions(&self, key: &str, Known { id, status, .. }: &Known) -> Result<Vec<Event>> {
        let Status::Job(job) = status else { return Ok(Vec::new()) };
        if !(status.is_dead_letter() || job.retry_of.is_some()) {
            return Ok(Vec::new());
        }
        let (retry, dismissed) = (self.service.retry_of(key, job).await?, self.service.dismissed_at(key, job).await?);
        let retrier = self.actor_in(Resolution::retry_id(*id)).await?.unwrap_or("hand".into());
        let dismisser = self.actor_in(Resolution::dismissal_id(*id)).await?.unwrap_or("hand".into());
        let retried = retry.map(|(key, retry)| {
            let state = retry.map_or("expired".into(), |retry| wire::job(&key, retry).state().name());
            let text = format!("Retried by {retrier} ({state}) as");
            about_job("retried", &text, &key)
        });
        Ok(dismissed
            .map(|at| timed("dismissed", format!("Dismissed by {dismisser}"), at, None))
            .into_iter()
            .chain(retried)
            .collect())
    }
}

fn tell_transaction(transaction: &proto::Transaction, known: &Known, events: &mut Vec<Event>) {
    for proto::PartStatus { shard, vote, .. } in &transaction.parts {
        events.extend(vote.as_ref().map(|vote| {
            let (word, detail) = (if vote.yes { "yes" } else { "no" }, proto::readable(&vote.detail));
            let cut = if vote.truncated { " (cut at 4 KiB)" } else { "" };
            event("vote", format!("{shard} voted {word}{cut}{}{detail}", if detail.is_empty() { "" } else { ": " }))
        }));
    }
    let decided = |text| timed("decided", text, known.underway, Some(Epoch(transaction.epoch)));
    match transaction.state() {
        TransactionState::Committed => {
            events.push(decided("Committed".into()));
            events.extend(transaction.jobs.iter().map(|key| about_job("enqueued", "Enqueued the job", key)));
        }
        TransactionState::Aborted => {
            events.push(decided(format!("Aborted: {}", transaction.reason().unwrap_or_default())))
        }
        TransactionState::Pending | TransactionState::Unspecified => {}
    }
    for part in transaction.parts.iter().filter(|part| part.written_off) {
        events.push(event("written_off", format!("{} was removed before it had applied its part", part.shard)));
    }
    // No shard hears of a transaction that is stale from the start.
    if let End::Finished(at, epoch) = known.end
        && transaction.abort_cause() != proto::AbortCause::StaleAttempt
    {
        let (kind, text) = if transaction.applied {
            ("applied", "Applied by every shard")
        } else {
            ("finished", "Finished by the shards that are left")
        };
        events.push(timed(kind, text, at, epoch));
    }
}

fn with_details(job: proto::Job, known: &Known) -> proto::Job {
    let Status::Job(status) = &known.status else { unreachable!("it is a job's") };
    let finished = if let End::Finished(at, _) = known.end { Some(at) } else { None };
    let spec = job.spec.or_else(|| known.job.as_ref().map(|job| Box::new(wire::job_spec(job.decode()))));
    proto::Job { spec, details: Some(wire::job_details(status, known.saved.at, known.underway, finished)), ..job }
}

fn tell_job(job: &proto::Job, known: &Known, events: &mut Vec<Event>) {
    if !job.retry_of.is_empty() {
        events.push(about_job("retry_of", "As a retry of", &job.retry_of));
    }
    let is_running = job.state() == JobState::Running;
    if job.attempts > 1 {
        let earlier = job.attempts - 1;
        let text: String = if earlier == 1 {
            "Attempt 1 did not finish it".into()
        } else {
            format!("Attempts 1 to {earlier} did not finish it")
        };
        let errors = job.details.iter().flat_map(|details| &details.errors).filter(|it| it.attempt <= earlier);
        let mut errors = Vec::from_iter(errors.map(|it| (it.attempt, &it.error)));
        // The job's own error is that of the latest of them, in full.
        let latest = if is_running && !job.error.is_empty() {
            errors.pop();
            format!(", most recently: {}", job.error)
        } else {
            String::new()
        };
        let others = String::from_iter(errors.iter().map(|(attempt, error)| format!(" (attempt {attempt}: {error})")));
        events.push(event("attempts", format!("{text}{others}{latest}")));
    }
    if job.attempts > 0 {
        events.push(timed("started", format!("Attempt {} was given to a worker", job.attempts), known.underway, None));
    }
    if !job.error.is_empty() && !is_running {
        events.push(event("error", format!("Last error: {}", job.error)));
    }
    if let End::Finished(at, epoch) = known.end {
        let text = match job.state() {
            JobState::Succeeded => "Succeeded",
            JobState::Failed => "Failed for good",
            JobState::Lost => "Lost: it will not start unless a person retries it",
            _ => "Cancelled",
        };
        events.push(timed("finished", text, at, epoch));
    }
}

fn moment(time: UnixMillis) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(time.0))
}

fn waiting(end: &End, kind: Kind, is_decided: bool) -> Option<String> {
    let End::Awaits(awaited) = end else { return None };
    Some(match awaited {
        Awaited::Shards(shards) if kind == Kind::Job => {
            format!("Waiting for {} to apply the transaction that enqueued it", list(shards))
        }
        Awaited::Shards(shards) if is_decided => format!("Waiting for {} to apply the decision", list(shards)),
        Awaited::Shards(shards) => format!("Waiting for {} to vote", list(shards)),
        Awaited::Time(due) => format!("Not due to start until {}", moment(*due)),
        Awaited::Reopening(due) => format!("Due at {}, but not before `gavel cluster reopen`", moment(*due)),
        Awaited::Settlement => "In doubt since the cluster was restored; see `gavel cluster doubts`".into(),
        Awaited::ConcurrencyKey(key) => format!("Waiting for earlier jobs with the concurrency key {key:?}"),
        Awaited::QueuePaused => "Waiting for its queue, which is paused".into(),
        Awaited::QueueLimit => "Waiting for room under its queue's max_running or max_per_s".into(),
        Awaited::DiskRoom => "Waiting until the replicas' disks have room for another attempt's result".into(),
        Awaited::FreeSlot => "Waiting for a worker with a free slot".into(),
        Awaited::QuietWorker => "It has lost two workers, and waits for one that runs few other jobs, or none".into(),
        Awaited::Attempt(Some(worker), token) => format!("Running on {worker}, with the fencing token {token}"),
        Awaited::Attempt(None, _) => {
            "Its worker has gone, and a transaction that would complete it is undecided".into()
        }
    })
}
