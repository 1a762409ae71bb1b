//! A queue from a connection to one of its users.
//!
//! Unlike a Tokio channel, which allocates room for 32 messages at a time, it takes a few words while it is empty, and
//! one that is read promptly keeps using the same memory. A process may have one for each of 100,000 clients.

use std::{
    collections::VecDeque,
    future::poll_fn,
    sync::{Mutex, MutexGuard},
    task::{Context, Poll, Waker},
};

use tokio::task::coop::cooperative;

pub(crate) struct Mailbox<T>(Mutex<Contents<T>>);

struct Contents<T> {
    messages: VecDeque<T>,
    reader: Option<Waker>,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Self(Mutex::new(Contents { messages: VecDeque::new(), reader: None }))
    }
}

impl<T> Mailbox<T> {
    fn contents(&self) -> MutexGuard<'_, Contents<T>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Adds a message, unless `limit` are unread. Returns whether it has.
    pub(super) fn try_push(&self, message: T, limit: usize) -> bool {
        let mut contents = self.contents();
        if contents.messages.len() >= limit {
            return false;
        }
        contents.messages.push_back(message);
        let reader = contents.reader.take();
        drop(contents);
        reader.into_iter().for_each(Waker::wake);
        true
    }

    /// For a sender that bounds what it sends.
    pub(crate) fn push(&self, message: T) {
        self.try_push(message, usize::MAX);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.contents().messages.is_empty()
    }

    /// Calls `take` once there is a message.
    pub(crate) fn poll_take<R>(&self, cx: &mut Context<'_>, take: impl FnOnce(&mut VecDeque<T>) -> R) -> Poll<R> {
        let mut contents = self.contents();
        if contents.messages.is_empty() {
            contents.reader = Some(cx.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(take(&mut contents.messages))
    }

    /// Nothing is lost if the future is dropped.
    pub(crate) fn next(&self) -> impl Future<Output = T> {
        cooperative(poll_fn(|cx| self.poll_take(cx, |messages| messages.pop_front().expect("there is one"))))
    }

    /// At least one message, and at most `limit`. Nothing is lost if the future is dropped.
    pub(crate) fn next_many(&self, limit: usize) -> impl Future<Output = Vec<T>> {
        let take = move |messages: &mut VecDeque<T>| messages.drain(..limit.min(messages.len())).collect();
        cooperative(poll_fn(move |cx| self.poll_take(cx, take)))
    }
}
