//! The process that stands between a worker and the program of an attempt. It is this binary under another name.
//!
//! It runs one attempt at a time, and takes another only if the last has left no trace. It has one thread.

use std::{
    env,
    ffi::{OsStr, OsString},
    fs::File,
    io::{self, Write},
    os::fd::AsFd,
    path::Path,
    process::{self, ExitCode},
};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    io::{AsyncReadExt, BufReader},
    net::unix::pipe,
    process::Command,
    runtime,
};

use super::{
    completion::Notes,
    family::Family,
    messages::{self, Ending, Order, READY, Report, TAKEN},
    output::Pipes,
};
use crate::{
    output::say,
    process::{StopSignals, survive_hangups},
};

/// Without "gavel" in it, so that whoever kills the worker by name spares what cleans up after it.
const NAME: &str = "job-supervisor";

pub fn command(file_limit: u64, program: &Path, arguments: &[OsString]) -> Command {
    // The worker's own version, even if its file has been replaced.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(NAME).arg(file_limit.to_string()).arg(program).args(arguments);
    command
}

/// Does a supervisor's work, if this process was started by `command`.
pub fn run_if_asked() -> Option<ExitCode> {
    let mut arguments = env::args_os();
    arguments.next().filter(|name| name == NAME)?;
    let file_limit = arguments.next()?.to_str()?.parse().ok()?;
    let (program, arguments) = (arguments.next()?, Vec::from_iter(arguments));

    let runtime = runtime::Builder::new_current_thread().enable_all().build();
    if let Err(error) = runtime.and_then(|runtime| runtime.block_on(run(file_limit, &program, &arguments))) {
        say(error);
        return Some(ExitCode::FAILURE);
    }
    Some(ExitCode::SUCCESS)
}

/// An error means that it could not get ready.
async fn run(file_limit: u64, program: &OsStr, arguments: &[OsString]) -> io::Result<()> {
    // A signal to all of a service's processes is for the worker and the program to act on.
    let _ignored = StopSignals::catch()?;
    survive_hangups()?;
    setrlimit(Resource::Nofile, Rlimit { current: Some(file_limit), ..getrlimit(Resource::Nofile) })?;
    let mut supervision = Supervision {
        lifeline: BufReader::new(pipe::Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?),
        worker: io::stdout().as_fd().try_clone_to_owned()?.into(),
        family: Family::new()?,
        notes: Notes::new()?,
    };

    // An error here means only that the worker has let go.
    let _ = supervision.serve(program, arguments).await;
    // The guards too, or they would search every process.
    supervision.family.kill().await;
    Ok(())
}

struct Supervision {
    lifeline: BufReader<pipe::Receiver>,
    worker: File,
    family: Family,
    notes: Notes,
}

impl Supervision {
    async fn serve(&mut self, name: &OsStr, arguments: &[OsString]) -> io::Result<()> {
        self.worker.write_all(&[READY])?;
        let mut takes_another = true;
        while takes_another {
            let Order { variables, payload } = messages::receive(&mut self.lifeline).await?;
            if !self.family.is_as_new() {
                break;
            }
            self.worker.write_all(&[TAKEN])?;

            let mut program = process::Command::new(name);
            program.envs([self.notes.variable()]);
            let mut ending;
            (ending, takes_another) = match self.attempt(program.args(arguments).envs(variables), &payload).await {
                Ok(ended) => ended,
                Err(why) => (Ending::NotStarted(format!("cannot run {}: {why}", name.display())), false),
            };
            if self.notes.take_is_missing()? && matches!(ending, Ending::Succeeded(_)) {
                ending = Ending::Uncompleted;
            }
            self.worker.write_all(&messages::encode(&Report::Ended { ending, takes_another }))?;
        }
        Ok(())
    }

    /// Returns how it ended, and whether another may follow. An error means that the program was not started.
    async fn attempt(&mut self, program: &mut process::Command, payload: &[u8]) -> io::Result<(Ending, bool)> {
        // They outlast the family, which must not take a closed input for the end of the payload.
        let mut pipes = Pipes::attach(program)?;
        self.family.start(program)?;
        Pipes::detach(program);
        let on_held = || _ = self.worker.write_all(&messages::encode(&Report::OutputHeld));
        let ending = tokio::select! {
            ending = pipes.collect(payload, &mut self.family, on_held) => ending,
            _ = self.lifeline.read_u8() => Ending::Killed("the worker was stopping".into()),
        };
        // A signal to the program's group may have yet to end the guard that leads it.
        let takes_another = !matches!(ending, Ending::Killed(_) | Ending::Crashed(_)) && self.family.is_as_new();
        if !takes_another {
            self.family.kill().await;
        }
        Ok((ending, takes_another))
    }
}
