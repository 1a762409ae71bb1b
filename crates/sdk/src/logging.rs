//! Keeps a log that nobody reads from stopping a connection, a shard or a worker. A thread writes the SDK's lines.

use std::{
    sync::{
        LazyLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError, SyncSender},
    },
    thread,
    time::Duration,
};

use tracing::{Dispatch, Span, dispatcher};

/// A line that takes longer shows that the log has stalled. No more are waited for until one has been written.
const PATIENCE: Duration = Duration::from_millis(100);
/// Lines beyond these are dropped and counted.
const MOST_UNWRITTEN: usize = 1024;

type Line = Box<dyn FnOnce() + Send>;

static HAS_STALLED: AtomicBool = AtomicBool::new(false);
static DROPPED: AtomicU64 = AtomicU64::new(0);
static WRITER: LazyLock<SyncSender<Line>> = LazyLock::new(|| {
    let (writer, lines) = mpsc::sync_channel::<Line>(MOST_UNWRITTEN);
    // Without a thread, every line is dropped.
    let _ = thread::Builder::new().name("gavel-sdk-log".into()).spawn(|| lines.into_iter().for_each(|write| write()));
    writer
});

/// Takes the place of `tracing`'s macros: `log!(WARN, "what happened", name = value)`.
macro_rules! log {
    ($level:ident, $message:literal $(, $name:ident = $value:expr)*) => {
        // A program that takes these through the `log` crate has nothing enabled, and must still get the warnings.
        if tracing::Level::$level <= tracing::Level::WARN || tracing::enabled!(tracing::Level::$level) {
            $(let $name = $value.to_owned();)*
            $crate::logging::write(move || tracing::event!(tracing::Level::$level, $($name,)* $message));
        }
    };
}

/// Waits for the line while the log is being read, so that none is left behind when the program ends.
pub(crate) fn write(event: impl FnOnce() + Send + 'static) {
    let (subscriber, span) = (dispatcher::has_been_set().then(Dispatch::default), Span::current());
    let (written, wait) = mpsc::channel::<()>();
    let in_context = move || {
        span.in_scope(event);
        HAS_STALLED.store(false, Relaxed);
        drop(written);
        if let lines @ 1.. = DROPPED.swap(0, Relaxed) {
            tracing::warn!(lines, "dropped from the log, because it was not being read");
        }
    };
    let line = move || match subscriber {
        Some(subscriber) => dispatcher::with_default(&subscriber, in_context),
        None => in_context(),
    };
    if WRITER.try_send(Box::new(line)).is_err() {
        DROPPED.fetch_add(1, Relaxed);
    } else if !HAS_STALLED.load(Relaxed) && wait.recv_timeout(PATIENCE) == Err(RecvTimeoutError::Timeout) {
        HAS_STALLED.store(true, Relaxed);
    }
}
