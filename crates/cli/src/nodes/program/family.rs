//! A program and every process that descends from it, whatever group or session they have moved to.
//!
//! The supervisor is a *subreaper*: an orphan becomes its child, so none can leave its tree.

use std::{
    fs, io,
    os::unix::process::ExitStatusExt,
    path::Path,
    process::{Command, ExitStatus},
    time::Duration,
};

use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, set_child_subreaper, wait};
use tokio::{
    signal::unix::{self, SignalKind},
    time::{Instant, timeout},
};

use super::{filters, guards::Guards};

/// A process that has become another user's, or is stuck in the kernel, may never die.
pub const KILL_WITHIN: Duration = Duration::from_secs(5);
pub const KILL_AGAIN_AFTER: Duration = Duration::from_millis(20);

pub struct Family {
    program: Option<Pid>,
    status: Option<ExitStatus>,
    exits: unix::Signal,
    guards: Guards,
}

impl Family {
    /// One that has no program yet.
    pub fn new() -> io::Result<Self> {
        set_child_subreaper(Some(getpid()))?;
        let exits = unix::signal(SignalKind::child())?;
        Ok(Self { program: None, status: None, exits, guards: Guards::start()? })
    }

    pub fn start(&mut self, program: &mut Command) -> io::Result<()> {
        self.guards.cover(program);
        self.program = Some(Pid::from_child(&program.spawn()?));
        self.status = None;
        Ok(())
    }

    /// Whether both guards are alive, and nothing else is. A child that exits while the list is read stays in it, so
    /// no process can pass unseen from one parent to another.
    pub fn is_as_new(&mut self) -> bool {
        self.reap();
        let children = children_of_thread(Path::new("/proc/thread-self")).unwrap_or_default();
        let guards = self.guards.pids();
        children.len() == guards.len() && guards.iter().all(|guard| children.contains(guard))
    }

    /// Waits for the program itself.
    pub async fn exit(&mut self) -> ExitStatus {
        loop {
            self.reap();
            if let Some(status) = self.status {
                return status;
            }
            self.exits.recv().await;
        }
    }

    /// Returns whether any process is left.
    fn reap(&mut self) -> bool {
        loop {
            match wait(WaitOptions::NOHANG) {
                Ok(Some((pid, status))) if Some(pid) == self.program => {
                    self.status.get_or_insert(ExitStatus::from_raw(status.as_raw()));
                }
                Ok(Some(_)) => {}
                Ok(None) => return true,
                Err(_) => return false,
            }
        }
    }

    pub async fn kill(&mut self) {
        let deadline = Instant::now() + KILL_WITHIN;
        while self.reap() {
            kill_trees(children(getpid()));
            if Instant::now() >= deadline {
                return;
            }
            let _ = timeout(KILL_AGAIN_AFTER, self.exits.recv()).await;
        }
    }

    /// Once the program has exited, kills what it left in the background, but not what may have its output in hand.
    /// `input` is the inode of the payload's pipe.
    pub fn kill_all_but_filters(&self, input: u64) {
        let tree = |root| descend(vec![root], |_| {});
        let has_filter = |&root: &Pid| tree(root).into_iter().any(|pid| filters::may_be_one(pid, &tree(pid), input));
        kill_trees(children(getpid()).into_iter().filter(|root| !has_filter(root)).collect());
    }

    /// Whether anything that the program has left shows that it has work in hand.
    pub fn has_busy_filter(&self, input: u64) -> bool {
        descend(children(getpid()), |_| {}).into_iter().any(|pid| filters::is_busy(pid, input))
    }
}

/// All are stopped first, or one could take another's death for the end of its input or of its wait, and act on that.
pub fn kill_trees(roots: Vec<Pid>) {
    for pid in descend(roots, |pid| _ = kill_process(pid, Signal::STOP)) {
        let _ = kill_process(pid, Signal::KILL);
    }
}

/// Lists these processes and their descendants. Each is visited before its children are looked for.
fn descend(mut found: Vec<Pid>, visit: impl Fn(Pid)) -> Vec<Pid> {
    let mut next = 0;
    while let Some(&pid) = found.get(next) {
        visit(pid);
        found.extend(children(pid));
        next += 1;
    }
    found
}

fn children(pid: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.flat_map(|thread| children_of_thread(&thread.path()).unwrap_or_default()).collect()
}

/// Takes the thread's folder in `/proc`.
pub fn children_of_thread(thread: &Path) -> io::Result<Vec<Pid>> {
    let listed = fs::read_to_string(thread.join("children"))?;
    Ok(listed.split_whitespace().filter_map(|child| Pid::from_raw(child.parse().ok()?)).collect())
}
