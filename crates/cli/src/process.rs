//! How a `gavel` process panics and is told to stop.

use std::{env, io, os::unix::process::parent_id, panic, thread};

use anyhow::ensure;
use nix::sys::{
    prctl,
    signal::Signal::SIGKILL,
    stat::{Mode, umask},
};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::stderr;

/// A parent that sets this variable to its own process id takes the child with it when it dies, however it dies.
pub const PARENT_VARIABLE: &str = "GAVEL_DIE_WITH_PARENT";

/// Where OpenTelemetry's convention has a process find the trace that it is part of.
pub const TRACE_VARIABLE: &str = "TRACEPARENT";

/// A panic means a broken invariant. Stopping is safe, and carrying on with one task missing is not.
pub fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        // Writing the report waits for ever if nobody reads it, and the other threads would carry on meanwhile.
        let _ = thread::Builder::new().spawn(|| {
            thread::sleep(2 * stderr::LAST_LINES_WITHIN);
            std::process::abort();
        });
        stderr::flush(stderr::LAST_LINES_WITHIN);
        report(info);
        std::process::abort();
    }));
}

pub fn die_with_parent_if_asked() -> anyhow::Result<()> {
    if let Ok(parent) = env::var(PARENT_VARIABLE) {
        prctl::set_pdeathsig(SIGKILL)?;
        // The parent may have died before the call above.
        ensure!(parent == parent_id().to_string(), "{PARENT_VARIABLE} is {parent}, which is not the parent; unset it");
    }
    Ok(())
}

/// From now on SIGHUP does nothing. Log rotators send it, and systemd does not restart a service that it has ended.
/// It is caught and not ignored, since the programs that this process starts would inherit that.
pub fn survive_hangups() -> io::Result<()> {
    signal(SignalKind::hangup()).map(drop)
}

/// From now on, only their owner can read the files and folders that this process makes.
pub fn keep_files_private() {
    umask(Mode::S_IRWXG | Mode::S_IRWXO);
}

/// Empty if there is none.
pub fn traceparent() -> String {
    env::var(TRACE_VARIABLE).unwrap_or_default()
}

/// SIGTERM and Ctrl-C. From the moment this is made, neither ends the process by itself.
pub struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl StopSignals {
    pub fn catch() -> io::Result<Self> {
        Ok(Self { terminate: signal(SignalKind::terminate())?, interrupt: signal(SignalKind::interrupt())? })
    }

    pub async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}
