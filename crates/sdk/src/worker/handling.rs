//! One attempt's handler, which runs on the program's runtime, and what it shares with the session.

use std::{
    any::Any,
    future::{self, poll_fn},
    panic::{AssertUnwindSafe, catch_unwind},
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    task::Poll,
    time::Duration,
};

use bytes::Bytes;
use gavel_proto::worker_report::{Stopped, ending::Outcome};
use tokio::{
    sync::Notify,
    task::AbortHandle,
    time::{Instant, sleep, sleep_until},
};

use super::{
    Attempt, AttemptId, Failure,
    ending::{Running, is_completing, outcome},
};
use crate::connection::Mailbox;

/// How often an attempt that is past its timeout, but may be being completed, is looked at again.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Each handling's serial, and how it ended. Each sends exactly one.
pub(super) type Endings = Mailbox<(u64, Outcome)>;

tokio::task_local! {
    static CURRENT: Hold;
}

/// A dispatch that the worker has accepted.
pub(super) struct Handling {
    /// Unlike dispatches' numbers, serials do not begin again with each session.
    serial: u64,
    id: AttemptId,
    timeout: Option<Duration>,
    start_by: Option<Instant>,
    endings: Arc<Endings>,
    /// For a program, which only the session times out: tells that of a timeout that is due.
    due: Option<Arc<Notify>>,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    stage: Stage,
    task: Option<AbortHandle>,
    /// From its handler's call until its ending, which a [`Hold`] can put off.
    running: Option<Running>,
    /// When the handler began its work, from which its timeout counts.
    began: Option<Instant>,
    /// It is not timed out before this.
    spared_until: Option<Instant>,
}

#[derive(Default)]
enum Stage {
    /// None of the program's code has seen it.
    #[default]
    Queued,
    Called,
    /// Its handler is being dropped, after which this is reported.
    Stopping(Outcome),
    Ended,
}

impl Handling {
    pub(super) fn new(
        serial: u64,
        id: AttemptId,
        timeout: Option<Duration>,
        start_by: Option<Instant>,
        endings: Arc<Endings>,
        due: Option<Arc<Notify>>,
    ) -> Self {
        Self { serial, id, timeout, start_by, endings, due, progress: Mutex::default() }
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("nothing panics under this lock")
    }

    pub(super) fn has_begun(&self) -> bool {
        self.progress().began.is_some()
    }

    /// Whether its handler has been called, and what that returned has yet to get a thread.
    fn awaits_thread(&self) -> bool {
        let progress = self.progress();
        matches!(progress.stage, Stage::Called) && progress.began.is_none()
    }

    pub(super) fn is_stopping(&self) -> bool {
        matches!(self.progress().stage, Stage::Stopping(_))
    }

    /// When its handler is due to be dropped, if it has begun and has a timeout.
    pub(super) fn deadline(&self) -> Option<Instant> {
        let timeout = self.timeout?;
        if is_completing(self.id) {
            // Its work is done, and the cluster's backstop bounds the wait.
            self.spare_until(Instant::now() + LOOK_AGAIN_AFTER);
        }
        let progress = self.progress();
        let deadline = progress.began?.checked_add(timeout)?;
        Some(progress.spared_until.map_or(deadline, |spared_until| spared_until.max(deadline)))
    }

    pub(super) fn spare_until(&self, until: Instant) {
        let mut progress = self.progress();
        progress.spared_until = progress.spared_until.max(Some(until));
    }

    /// Reports it as not started, if it has not been called and may no longer be.
    pub(super) fn withdraw_if_late(&self, now: Instant) {
        if self.start_by.is_some_and(|start_by| now >= start_by) {
            self.withdraw(&mut self.progress(), "the worker was too busy to start it in time");
        }
    }

    fn withdraw(&self, progress: &mut Progress, why: &str) {
        if matches!(progress.stage, Stage::Queued) {
            progress.stage = Stage::Ended;
            self.endings.push((self.serial, outcome(Failure::not_started(why))));
        }
    }

    /// Drops the handler, and reports `then` once it has stopped. If it was never called, it is not started, for `why`.
    pub(super) fn stop(&self, then: Outcome, why: &str) {
        let mut progress = self.progress();
        self.withdraw(&mut progress, why);
        if matches!(progress.stage, Stage::Called) {
            progress.stage = Stage::Stopping(then);
            progress.running.as_ref().inspect(|running| running.stop());
        }
        let task = progress.task.take();
        drop(progress);
        task.inspect(|task| task.abort());
    }

    /// Reports the outcome, or else the reason for which the handler was dropped. Only the first call counts.
    fn end(&self, returned: Option<Result<Bytes, Failure>>) {
        let (stage, running) = {
            let mut progress = self.progress();
            (std::mem::replace(&mut progress.stage, Stage::Ended), progress.running.take())
        };
        let ending = match (stage, running.zip(returned)) {
            (Stage::Ended, _) => return,
            // A handler is never told to stop, so one that has returned has done all of its work.
            (_, Some((running, returned))) => running.conclude(returned),
            (Stage::Stopping(then), None) => then,
            (_, None) => outcome(Failure::unknown("the handler was dropped, though nobody had asked it to stop")),
        };
        self.endings.push((self.serial, ending));
    }

    /// Calls the handler, and spawns what it returns, unless the dispatch has been withdrawn.
    /// The timeout counts from the first poll, unless it is a program's.
    pub(super) fn launch<F>(self: Arc<Self>, attempt: Attempt, handler: impl Fn(Attempt) -> F)
    where
        F: Future<Output = Result<Bytes, Failure>> + Send + 'static,
    {
        if self.start_by.is_some() {
            self.withdraw_if_late(Instant::now());
        }
        {
            let mut progress = self.progress();
            if !matches!(progress.stage, Stage::Queued) {
                return;
            }
            progress.stage = Stage::Called;
            progress.running = Some(Running::new(self.id));
        }

        let hold = Hold(Arc::new(Unfinished(self.clone())));
        let work = match catch_unwind(AssertUnwindSafe(|| CURRENT.sync_scope(hold.clone(), || handler(attempt)))) {
            Ok(work) => work,
            Err(panic) => return self.end(Some(Err(panicked(&*panic)))),
        };
        // The scope drops the handler before the hold.
        let task = tokio::spawn(CURRENT.scope(hold, self.clone().run(work)));

        let mut progress = self.progress();
        if matches!(progress.stage, Stage::Stopping(_)) {
            drop(progress);
            task.abort();
        } else if matches!(progress.stage, Stage::Called) {
            progress.task = Some(task.abort_handle());
        }
    }

    async fn run(self: Arc<Self>, work: impl Future<Output = Result<Bytes, Failure>>) {
        if self.due.is_none() {
            self.progress().began = Some(Instant::now());
        }
        let mut work = pin!(work);
        let work = poll_fn(|cx| {
            let polled = catch_unwind(AssertUnwindSafe(|| work.as_mut().poll(cx)));
            polled.unwrap_or_else(|panic| Poll::Ready(Err(panicked(&*panic))))
        });
        tokio::select! {
            // A handler whose neighbours have kept it from a thread may need only this poll.
            biased;
            returned = work => self.end(Some(returned)),
            () = self.time_out() => self.stop(Outcome::Stopped(Stopped {}), ""),
        }
    }

    async fn time_out(&self) {
        let Some(timeout) = self.timeout else { return future::pending().await };
        loop {
            match self.deadline() {
                None => sleep(timeout).await,
                Some(deadline) if deadline <= Instant::now() => {
                    let Some(due) = &self.due else { return };
                    due.notify_one();
                    sleep(LOOK_AGAIN_AFTER).await;
                }
                Some(deadline) => sleep_until(deadline).await,
            }
        }
    }
}

/// Returns once the runtime has had a thread to spare, since `last` got one.
///
/// A handler is called where the worker runs, as it need not be `Send`, and from then on its job may have had effects.
/// So it is not called while other handlers have every thread: until then, its job can be given back at no cost.
pub(super) async fn spare_thread(last: Option<Arc<Handling>>) {
    loop {
        let last = last.clone();
        let probe = tokio::spawn(async move { last.is_some_and(|last| last.awaits_thread()) });
        if !probe.await.unwrap_or(false) {
            return;
        }
    }
}

fn panicked(panic: &dyn Any) -> Failure {
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    format!("the handler panicked: {}", message.unwrap_or("no message")).into()
}

/// Keeps an attempt from counting as stopped, after its handler has been dropped. See [`hold`].
#[derive(Clone)]
#[must_use = "it holds the attempt only until it is dropped"]
pub struct Hold(Arc<Unfinished>);

struct Unfinished(Arc<Handling>);

impl Drop for Unfinished {
    fn drop(&mut self) {
        self.0.end(None);
    }
}

impl Hold {
    /// Starts the timeout of a worker that is [`running_programs`](super::Worker::running_programs).
    #[doc(hidden)]
    pub fn start_clock(&self) {
        self.0.0.progress().began = Some(Instant::now());
    }
}

/// For work that goes on when its handler is dropped, as in `spawn_blocking`: move this into that work.
///
/// If the attempt times out or is cancelled, the job's concurrency key and slot then stay held until the work has
/// ended, for up to 30 s, so the key's next job does not run beside it. Outside a handler, this returns `None`.
pub fn hold() -> Option<Hold> {
    CURRENT.try_with(Hold::clone).ok()
}
