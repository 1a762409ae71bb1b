//! Starts the lab, a few runs at a time, and deals with privileges that are missing.

use std::{
    collections::BTreeSet,
    env, fs,
    io::{self, Write},
    path::{Path, PathBuf},
    process::{Command, Output},
    sync::{Condvar, Mutex},
    thread,
};

use serde_json::Value;

/// The promises include deadlines, so clusters must not starve each other.
const CORES_PER_RUN: usize = 4;

/// Linux shares a core equally among sessions, so a priority counts against other programs only if it is the session's.
/// Without root the run goes on at the usual one. No terminal can interrupt another session, so it ends with the test.
const AHEAD_OF_OTHERS: [&str; 7] =
    ["setsid", "setpriv", "--pdeathsig=INT", "sh", "-c", r#"echo -15 >/proc/self/autogroup; exec "$@""#, "sh"];

const LOG_LINES_SHOWN: usize = 60;

static TURNS_TAKEN: Mutex<usize> = Mutex::new(0);
static ROOM: Condvar = Condvar::new();

/// A turn on the machine, and a directory that is kept only if the test fails.
pub struct Lab {
    pub out: PathBuf,
    turns: usize,
    is_ahead_of_others: bool,
}

pub fn command() -> Command {
    Command::new(env!("CARGO_BIN_EXE_gavel-lab"))
}

pub fn workload(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads").join(name).with_extension("toml")
}

pub fn text(output: &Output) -> String {
    format!("{}{}", String::from_utf8_lossy(&output.stderr), String::from_utf8_lossy(&output.stdout))
}

fn all_turns() -> usize {
    (thread::available_parallelism().unwrap().get() / CORES_PER_RUN).max(1)
}

impl Lab {
    pub fn new() -> Self {
        Self::with_turns(1)
    }

    /// For a run with over a thousand connections, which uses about six cores.
    pub fn for_a_crowd() -> Self {
        Self::with_turns(all_turns().min(2))
    }

    /// For a run whose limits are so tight that it must never wait for a core, behind another test or any other program.
    pub fn alone() -> Self {
        let mut lab = Self::with_turns(all_turns());
        lab.is_ahead_of_others = true;
        lab
    }

    fn with_turns(turns: usize) -> Self {
        *ROOM.wait_while(TURNS_TAKEN.lock().unwrap(), |taken| *taken + turns > all_turns()).unwrap() += turns;
        let out = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap().keep();
        Self { out, turns, is_ahead_of_others: false }
    }

    pub fn run(&self, workload: &Path, flags: &[&str]) -> Command {
        let mut command = command();
        if self.is_ahead_of_others {
            let lab = std::mem::replace(&mut command, Command::new(AHEAD_OF_OTHERS[0]));
            command.args(&AHEAD_OF_OTHERS[1..]).arg(lab.get_program());
        }
        command.arg("run").arg(workload).arg("--out").arg(&self.out).args(flags);
        command
    }

    /// Runs a command as the root of a network and a process tree of its own, in this run's directory.
    pub fn in_namespaces(&self, command: &[&str]) -> Output {
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]).args(command);
        unshare.current_dir(&self.out).output().unwrap()
    }

    pub fn write_workload(&self, text: &str) -> PathBuf {
        let path = self.out.join("workload.toml");
        fs::write(&path, text).unwrap();
        path
    }

    pub fn report(&self) -> Value {
        serde_json::from_slice(&fs::read(self.out.join("report.json")).unwrap()).unwrap()
    }

    /// The output may be all that is left of a failure on a build server.
    fn show_logs(&self) {
        let list = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten().map(|file| file.path());
        let runs = list(self.out.join("shares")).chain([self.out.clone()]);
        for path in BTreeSet::from_iter(runs.flat_map(|run| list(run.join("logs")))) {
            let log = fs::read_to_string(&path).unwrap_or_default();
            let lines = Vec::from_iter(log.lines());
            let last = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
            if !last.is_empty() {
                eprintln!("--- the end of {}\n{}", path.display(), last.join("\n"));
            }
        }
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        *TURNS_TAKEN.lock().unwrap() -= self.turns;
        ROOM.notify_all();
        if thread::panicking() {
            self.show_logs();
            eprintln!("the report, history and logs are in {}", self.out.display());
        } else {
            fs::remove_dir_all(&self.out).unwrap();
        }
    }
}

/// If so, says it where the test harness cannot hide it. With `GAVEL_TEST_ALL_FAULTS` set, that is a failure.
pub fn lacked_privileges(printed: &str) -> bool {
    let Some(why) = printed.lines().find(|line| line.starts_with("error:") && line.contains("faults need root")) else {
        return false;
    };
    assert!(env::var_os("GAVEL_TEST_ALL_FAULTS").is_none(), "{why}");
    let test = thread::current();
    let warning = format!("\n*** NOT RUN: {} *** {why}\n", test.name().unwrap_or_default());
    io::stderr().write_all(warning.as_bytes()).unwrap();
    true
}
