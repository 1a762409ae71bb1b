//! What the core must not have for itself: chance, threads and the time of day.

use std::{thread, time::SystemTime};

use gavel_core::UnixMillis;

const URGENT_NICENESS: i32 = -10;

pub(crate) fn random() -> u64 {
    let (high, low) = uuid::Uuid::new_v4().as_u64_pair();
    high ^ low
}

pub(crate) fn spawn(name: &str, work: impl FnOnce() + Send + 'static) {
    thread::Builder::new().name(name.into()).spawn(work).expect("a thread can be started");
}

/// Lets this thread, and those that it starts, run ahead of the machine's other work, if that is allowed.
pub fn hurry() {
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), URGENT_NICENESS);
}

/// Undoes [`hurry`] for this thread.
pub(crate) fn stop_hurrying() {
    let thread = Some(rustix::thread::gettid());
    if rustix::process::getpriority_process(thread).is_ok_and(|niceness| niceness < 0) {
        let _ = rustix::process::setpriority_process(thread, 0);
    }
}

pub(crate) fn wall_clock() -> UnixMillis {
    UnixMillis(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}
