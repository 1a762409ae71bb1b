//! System calls that have no safe wrapper, and running a system tool.

#![allow(unsafe_code)]

use std::{
    ffi::OsStr,
    fs::File,
    io::Write,
    os::{fd::AsRawFd, unix::process::CommandExt},
    path::Path,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use nix::{
    errno::Errno,
    sched::{CpuSet, sched_setaffinity},
    sys::{prctl, signal::Signal},
    unistd::{Pid, getpid, getppid},
};

/// Has the kernel kill the child when the thread that spawns it ends, however it ends.
pub fn die_with_parent(command: &mut Command) {
    let parent = getpid();
    let arrange = move || {
        prctl::set_pdeathsig(Signal::SIGKILL)?;
        if getppid() == parent { Ok(()) } else { Err(Errno::ESRCH.into()) }
    };
    // SAFETY: between fork and exec, the closure makes two system calls and allocates nothing.
    unsafe { command.pre_exec(arrange) };
}

/// Confines the child from its first instruction, so that every thread that it starts is confined too.
pub fn start_on(command: &mut Command, cores: CpuSet) {
    // SAFETY: between fork and exec, the closure makes one system call and allocates nothing.
    unsafe { command.pre_exec(move || Ok(sched_setaffinity(Pid::from_raw(0), &cores)?)) };
}

/// Stops an ext4 file system dead, without writing its journal or any dirty page.
pub fn shut_down_without_flushing(mount_point: &Path) -> Result<()> {
    const NO_LOG_FLUSH: u32 = 2;
    nix::ioctl_read!(ext4_shutdown, b'X', 125, u32);
    let (directory, mut flags) = (File::open(mount_point)?, NO_LOG_FLUSH);
    // SAFETY: the descriptor is open, and the call reads one u32 through a pointer to one.
    unsafe { ext4_shutdown(directory.as_raw_fd(), &mut flags) }.context("cannot shut the file system down")?;
    Ok(())
}

/// Runs `line`, split at spaces, with `paths` as its last arguments. Returns what it printed.
pub fn tool(line: &str, paths: &[&Path]) -> Result<String> {
    tool_with_input(line, paths, "")
}

pub fn tool_with_input(line: &str, paths: &[&Path], input: &str) -> Result<String> {
    let mut words = line.split(' ');
    let program = words.next().expect("split always yields something");
    // Ordinary users often lack the sbin folders.
    let search_path = [&std::env::var_os("PATH").unwrap_or_default(), OsStr::new("/usr/sbin:/sbin")].join(":".as_ref());
    let mut command = Command::new(program);
    command.args(words).args(paths).env("PATH", search_path).process_group(0);
    let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut child = child.with_context(|| format!("cannot run {program}; this workload needs it installed"))?;
    child.stdin.take().expect("it was piped").write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "`{line}` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8_lossy(&output.stdout).into())
}
