//! Standard error, behind a bounded queue and a thread of its own.
//!
//! Whatever reads it may stall, as a container's log driver does when its collector is down. Lines are then dropped and
//! counted. A thread that waited instead would stop consensus, or a worker's heartbeats.

use std::{
    collections::VecDeque,
    io::{self, Write},
    sync::{Condvar, Mutex, MutexGuard},
    thread,
    time::Duration,
};

const QUEUE_BYTES: usize = 1 << 20;
/// How long a process that is ending waits for its last lines to be read.
pub const LAST_LINES_WITHIN: Duration = Duration::from_secs(1);

static QUEUE: Mutex<Queue> = Mutex::new(Queue { lines: VecDeque::new(), bytes: 0, dropped: 0, is_closed: false });
static QUEUED: Condvar = Condvar::new();
static DRAINED: Condvar = Condvar::new();

struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// Of those, and of the line that is being written.
    bytes: usize,
    dropped: u64,
    /// The last words have been queued. Tasks that are still running must not bury them.
    is_closed: bool,
}

const NO_PANIC: &str = "nothing panics under this lock";

fn queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().expect(NO_PANIC)
}

/// Starts the thread that writes the lines out.
pub fn start() -> io::Result<()> {
    thread::Builder::new().name("stderr".into()).spawn(write_lines).map(drop)
}

fn write_lines() {
    loop {
        let waited = QUEUED.wait_while(queue(), |queue| queue.lines.is_empty());
        let line = waited.expect(NO_PANIC).lines.pop_front().expect("it has waited for one");
        let _ = io::stderr().write_all(&line);

        let mut queue = queue();
        queue.bytes -= line.len();
        if queue.bytes == 0 {
            let dropped = std::mem::take(&mut queue.dropped);
            drop(queue);
            if dropped > 0 {
                tracing::warn!(lines = dropped, "dropped from the log, because standard error was not being read");
            }
            DRAINED.notify_all();
        }
    }
}

/// Waits until every line has been written, or the time has passed.
pub fn flush(within: Duration) {
    drop(DRAINED.wait_timeout_while(queue(), within, |queue| queue.bytes > 0));
}

/// Queues one line, whatever room is left, for the message that says why the process is ending.
pub fn last_words(text: String) {
    let mut queue = queue();
    queue.is_closed = true;
    push(queue, (text + "\n").into());
}

fn push(mut queue: MutexGuard<'_, Queue>, line: Vec<u8>) {
    queue.bytes += line.len();
    queue.lines.push_back(line);
    QUEUED.notify_one();
}

/// A writer that never waits. Each write is kept or dropped whole, so it should be a whole line.
pub struct Lossy;

impl Write for Lossy {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = queue();
        if queue.is_closed {
            return Ok(line.len());
        }
        if queue.bytes < QUEUE_BYTES {
            push(queue, line.into());
        } else {
            queue.dropped += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
