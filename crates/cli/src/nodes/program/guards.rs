//! Two shells that end a program if its supervisor is killed, and the worker with it. Each waits for a pipe to close.
//!
//! One kills the program's group at once. The other then looks for what has left the group, by a mark that it has
//! inherited. It cannot be the same shell, which dies with the group.
//!
//! The mark is in the environment, and is also the soft limit on file locks. Linux has ignored that limit since 2.4.25,
//! but passes it on, and shows it even for a process whose environment has been cleared, overwritten or hidden.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
};

use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};

const MARK_VARIABLE: &str = "GAVEL_SUPERVISOR";
const AWAIT_END: &str = "trap '' HUP INT TERM; read -r _";
const KILL_GROUP: &str = "kill -s KILL 0";
/// It looks again, since a process may have forked meanwhile, but not for ever, since one may be unable to die.
const KILL_MARKED: &str = r#"for _ in $(seq 100); do
    marked=$(grep -lsE "$0" /proc/[0-9]*/environ /proc/[0-9]*/limits | cut -d/ -f3)
    [ -n "$marked" ] || exit
    kill -s STOP $marked; kill -s KILL $marked
done"#;

pub struct Guards {
    of_group: Child,
    of_marked: Child,
    mark: u64,
}

impl Guards {
    /// There are none without a shell. Such a root is a container's, whose end kills all its processes.
    pub fn start() -> io::Result<Option<Self>> {
        // Random, and always of 19 digits, so that none begins with another.
        let mark = RandomState::new().hash_one(()) >> 2 | 1 << 62;
        let of_group = match shell(KILL_GROUP).spawn() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            spawned => spawned?,
        };
        let of_marked = shell(KILL_MARKED).arg(format!("({MARK_VARIABLE}=|^Max file locks +){mark}")).spawn()?;
        // After the shells have started, so that they lack it. Under a lower hard limit, the environment must do.
        let _ = setrlimit(Resource::Locks, Rlimit { current: Some(mark), ..getrlimit(Resource::Locks) });
        Ok(Some(Self { of_group, of_marked, mark }))
    }

    /// Puts a program, which has yet to be started, in their care.
    pub fn cover(&self, program: &mut Command) {
        program.process_group(self.of_group.id().cast_signed()).env(MARK_VARIABLE, self.mark.to_string());
    }

    pub fn pids(&self) -> [Pid; 2] {
        [&self.of_group, &self.of_marked].map(Pid::from_child)
    }
}

fn shell(script: &str) -> Command {
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", &format!("{AWAIT_END}; {script}")]).process_group(0);
    shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    shell
}
