//! Two shells that end a program if its supervisor is killed, and the worker with it. Each waits for a pipe to close.
//!
//! One kills the program's group at once. The other then looks for what has left the group, by a mark in the
//! environment that it has inherited. It cannot be the same shell, which dies with the group.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{self, Child, Command, Stdio},
    time::SystemTime,
};

const MARK_VARIABLE: &str = "GAVEL_SUPERVISOR";
const AWAIT_END: &str = "trap '' HUP INT TERM; read -r _";
const KILL_GROUP: &str = "kill -s KILL 0";
/// It looks again, since a process may have forked meanwhile, but not for ever, since one may be unable to die.
const KILL_MARKED: &str = r#"for _ in $(seq 100); do
    marked=$(grep -lsF "$0" /proc/[0-9]*/environ | cut -d/ -f3)
    [ -n "$marked" ] || exit
    kill -s STOP $marked; kill -s KILL $marked
done"#;

pub struct Guards {
    _shells: [Child; 2],
}

impl Guards {
    /// Also puts the program, which has yet to be started, in their care.
    pub fn start(program: &mut Command) -> io::Result<Self> {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let mark = format!("{}-{:020}", process::id(), since_1970.as_nanos());
        let of_group = shell(KILL_GROUP).spawn()?;
        let of_marked = shell(KILL_MARKED).arg(format!("{MARK_VARIABLE}={mark}")).spawn()?;
        program.process_group(of_group.id().cast_signed()).env(MARK_VARIABLE, mark);
        Ok(Self { _shells: [of_group, of_marked] })
    }
}

fn shell(script: &str) -> Command {
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", &format!("{AWAIT_END}; {script}")]).process_group(0);
    shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    shell
}
