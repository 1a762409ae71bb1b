//! How the gateway learns whether a take's caller is still there.

use gavel_gateway::HasGone;
use tokio::sync::{mpsc, oneshot};

tokio::task_local! {
    /// Of the request that is being served, if that is a take.
    pub(crate) static PRESENCE: Option<Presence>;
}

#[derive(Clone)]
pub(crate) struct Presence {
    /// Whether its connection has closed.
    pub(crate) has_gone: HasGone,
    /// For a caller that can also give up without closing that.
    pub(crate) questions: Option<Questions>,
}

/// Asks another task whether it is still there.
#[derive(Clone)]
pub(crate) struct Questions(mpsc::Sender<oneshot::Sender<()>>);

impl Questions {
    /// So many can share one look at a busy connection. Any more wait their turn.
    pub(crate) const AT_ONCE: usize = 256;

    pub(crate) fn new() -> (Self, mpsc::Receiver<oneshot::Sender<()>>) {
        let (questions, asked) = mpsc::channel(Self::AT_ONCE);
        (Self(questions), asked)
    }

    pub(crate) async fn ask(&self) -> bool {
        let (question, answer) = oneshot::channel();
        self.0.send(question).await.is_ok() && answer.await.is_ok()
    }
}
