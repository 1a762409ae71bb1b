//! The process that stands between a worker and the program of one attempt. It is this binary under another name.
//!
//! It prints a byte to say that it is ready, reads the payload and one more byte from its standard input, and starts
//! the program. If that pipe then closes, the attempt has been taken away or the worker is stopping or has died. It tells how the
//! attempt ended by the rest of its output and its exit code.

use std::{
    env,
    ffi::OsString,
    io::{self, Write},
    os::fd::AsFd,
    path::Path,
    process::{self, ExitCode, ExitStatus},
    time::Duration,
};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{io::AsyncReadExt, net::unix::pipe, process::Command, runtime};

use super::{family::Family, output::Pipes};
use crate::process::{StopSignals, survive_hangups};

/// Without "gavel" in it, so that whoever kills the worker by name spares what cleans up after it.
const NAME: &str = "job-supervisor";
/// Follows the payload, so that even with an empty one nothing starts before the worker holds the pipes.
pub const START: u8 = b'\n';
/// It begins no report.
pub const READY: u8 = 0;

pub enum Ending {
    Succeeded(Vec<u8>),
    Failed(String),
    FailedForGood(String),
    NotStarted(String),
    /// A signal ended the program, or its supervisor, so nobody knows what it has done.
    Killed(String),
    Snoozed(Duration),
}

impl Ending {
    fn encode(self) -> (u8, Vec<u8>) {
        match self {
            Self::Succeeded(result) => (0, result),
            Self::Failed(error) => (10, error.into()),
            Self::FailedForGood(error) => (11, error.into()),
            Self::NotStarted(why) => (12, why.into()),
            Self::Killed(why) => (13, why.into()),
            Self::Snoozed(delay) => (14, humantime::format_duration(delay).to_string().into()),
        }
    }

    pub fn decode(status: ExitStatus, printed: Vec<u8>) -> Option<Self> {
        let text = || String::from_utf8_lossy(&printed).into_owned();
        match status.code()? {
            0 => Some(Self::Succeeded(printed)),
            10 => Some(Self::Failed(text())),
            11 => Some(Self::FailedForGood(text())),
            12 => Some(Self::NotStarted(text())),
            13 => Some(Self::Killed(text())),
            14 => humantime::parse_duration(&text()).ok().map(Self::Snoozed),
            _ => None,
        }
    }
}

pub fn command(file_limit: u64, payload_bytes: usize, program: &Path, arguments: &[OsString]) -> Command {
    // The worker's own version, even if its file has been replaced.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(NAME).args([file_limit.to_string(), payload_bytes.to_string()]).arg(program).args(arguments);
    command
}

/// Does a supervisor's work, if this process was started by `command`.
pub fn run_if_asked() -> Option<ExitCode> {
    let mut arguments = env::args_os();
    arguments.next().filter(|name| name == NAME)?;
    let mut number = || arguments.next()?.to_str()?.parse::<u64>().ok();
    let (file_limit, payload_bytes) = (number()?, number()? as usize);
    let mut program = process::Command::new(arguments.next()?);
    program.args(arguments);

    let runtime = runtime::Builder::new_current_thread().enable_all().build();
    let ending = runtime.and_then(|runtime| runtime.block_on(supervise(&mut program, file_limit, payload_bytes)));
    let name = program.get_program().display();
    let ending = ending.unwrap_or_else(|error| Ending::NotStarted(format!("cannot run {name}: {error}")));
    let (code, report) = ending.encode();
    let mut stdout = io::stdout();
    Some(stdout.write_all(&report).and_then(|()| stdout.flush()).map_or(ExitCode::FAILURE, |()| code.into()))
}

/// An error means that the program was not started.
async fn supervise(program: &mut process::Command, file_limit: u64, payload_bytes: usize) -> io::Result<Ending> {
    // A signal to all of a service's processes is for the worker and the program to act on.
    let _ignored = StopSignals::catch()?;
    survive_hangups()?;
    setrlimit(Resource::Nofile, Rlimit { current: Some(file_limit), ..getrlimit(Resource::Nofile) })?;
    let mut lifeline = pipe::Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?;
    let mut payload = vec![0; payload_bytes];
    io::stdout().write_all(&[READY]).and_then(|()| io::stdout().flush())?;
    lifeline.read_exact(&mut payload).await?;
    lifeline.read_u8().await?;

    // They outlast the family, which must not take a closed input for the end of the payload.
    let mut pipes = Pipes::attach(program)?;
    let mut family = Family::start(program)?;
    Pipes::detach(program);
    let ending = tokio::select! {
        ending = pipes.collect(&payload, &mut family) => ending,
        _ = lifeline.read_u8() => Ending::Killed("the worker was stopping".into()),
    };
    family.kill().await;
    Ok(ending)
}
