//! Finds out whether a take over HTTP/2 has been reset.
//!
//! Its connection stays open, so the kernel cannot say. The reset may be among the bytes that have not been read yet, as
//! after a pause. So a question goes to the call's task, on to the connection's, and back. It is answered only if the call
//! outlives all that had arrived when it was asked.

use std::{os::fd::BorrowedFd, time::Duration};

use tokio::{
    sync::{mpsc, oneshot},
    task::yield_now,
    time::sleep,
};

use crate::gateway::Questions;

const LOOK_EVERY: Duration = Duration::from_millis(1);

pub(super) type Asked = mpsc::Receiver<oneshot::Sender<()>>;

/// Must run in the connection's own task. Between two polls, that has acted on all that it has read.
pub(super) async fn answer_for_connection<'a>(mut asked: Asked, socket: impl Fn() -> BorrowedFd<'a>) {
    let mut answers = Vec::new();
    while asked.recv_many(&mut answers, Questions::AT_ONCE).await > 0 {
        while rustix::io::ioctl_fionread(socket()).is_ok_and(|unread| unread > 0) {
            sleep(LOOK_EVERY).await;
        }
        answers.drain(..).for_each(|answer| _ = answer.send(()));
    }
}

/// Must run in the future that hyper polls. Returns if the connection has ended.
pub(super) async fn answer_for_call(mut asked: Asked, connection: Questions) {
    while let Some(answer) = asked.recv().await {
        if !connection.ask().await {
            return;
        }
        // Hyper looks for a reset whenever the call is pending, and then drops it.
        yield_now().await;
        _ = answer.send(());
    }
    std::future::pending().await
}
