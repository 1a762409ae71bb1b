//! An SDK worker whose attempts end when and how the test says.

use gavel_sdk::{
    Bytes, Connection,
    participant::Stopped,
    worker::{Attempt, Failure, Worker},
};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::timeout,
};

use super::PATIENCE;

/// Dropping it is like a crash: it says no goodbye.
pub struct ManualWorker {
    started: mpsc::Receiver<Held>,
    _task: JoinSet<Result<(), Stopped>>,
}

pub struct Held {
    pub attempt: Attempt,
    ending: oneshot::Sender<Result<Bytes, Failure>>,
}

impl ManualWorker {
    pub fn start(connection: &Connection, queues: &[&str], slots: u32) -> Self {
        Self::run(Worker::new(connection, queues.iter().copied()).slots(slots))
    }

    pub fn run(worker: Worker) -> Self {
        let (announce, started) = mpsc::channel(1024);
        let mut task = JoinSet::new();
        task.spawn(worker.run(move |attempt| {
            let (ending, ended) = oneshot::channel();
            announce.try_send(Held { attempt, ending }).unwrap();
            async move {
                match ended.await {
                    Ok(ending) => ending,
                    Err(_) => std::future::pending().await,
                }
            }
        }));
        Self { started, _task: task }
    }

    pub async fn next(&mut self) -> Held {
        timeout(PATIENCE, self.started.recv()).await.expect("no job came").expect("the worker stopped")
    }

    /// Whether the test has taken every attempt that was started.
    pub fn has_nothing_new(&self) -> bool {
        self.started.is_empty()
    }
}

impl Held {
    pub fn succeed(self, result: &'static str) {
        self.ending.send(Ok(result.into())).expect("the attempt was revoked");
    }

    pub fn fail(self, failure: impl Into<Failure>) {
        self.ending.send(Err(failure.into())).expect("the attempt was revoked");
    }

    /// Waits until the worker drops the handler.
    pub async fn revoked(mut self) {
        timeout(PATIENCE, self.ending.closed()).await.expect("the attempt was not revoked");
    }
}
