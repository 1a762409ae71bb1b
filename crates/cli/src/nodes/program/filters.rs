//! What `/proc` shows of whether a process, left behind by a program, has some of that program's output in hand.

use std::{
    fs::{self, DirEntry, File},
    os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use rustix::{io::ioctl_fionread, process::Pid};

struct PipeEnd {
    path: PathBuf,
    inode: u64,
    is_read_end: bool,
}

fn open_files(pid: Pid) -> impl Iterator<Item = DirEntry> {
    fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten()
}

fn pipe_ends(pid: Pid) -> impl Iterator<Item = PipeEnd> {
    open_files(pid).filter_map(|file| {
        let pipe = fs::metadata(file.path()).ok().filter(|target| target.file_type().is_fifo())?;
        // The link's permissions say how the file was opened.
        let is_read_end = file.metadata().ok()?.permissions().readonly();
        Some(PipeEnd { path: file.path(), inode: pipe.ino(), is_read_end })
    })
}

/// To take a filter for something else would cut a result short, so only this is none: its input is the payload, whose
/// inode is `input`, or `/dev/null`, and it reads from no pipe but those that its own `tree` of processes writes to.
pub fn may_be_one(pid: Pid, tree: &[Pid], input: u64) -> bool {
    let has_plain_input = fs::read_link(format!("/proc/{pid}/fd/0"))
        .is_ok_and(|stdin| stdin == Path::new("/dev/null") || stdin == Path::new(&format!("pipe:[{input}]")));
    if !has_plain_input {
        // A zombie has no files, and another user's cannot be seen.
        return !fs::read_dir(format!("/proc/{pid}/fd")).is_ok_and(|mut files| files.next().is_none());
    }
    let written = tree.iter().flat_map(|&pid| pipe_ends(pid)).filter(|end| !end.is_read_end);
    let own = Vec::from_iter(written.map(|end| end.inode).chain([input]));
    pipe_ends(pid).any(|end| end.is_read_end && !own.contains(&end.inode))
}

/// Whether it is computing, waits for a disk, or has something other than the payload to read.
pub fn is_busy(pid: Pid, input: u64) -> bool {
    let stat = fs::read(format!("/proc/{pid}/stat")).unwrap_or_default();
    let is_at_work = matches!(stat.rsplit(|&byte| byte == b')').next(), Some([b' ', b'R' | b'D', ..]));
    // What waits in a socket cannot be seen from outside.
    let reads_a_socket = fs::metadata(format!("/proc/{pid}/fd/0")).is_ok_and(|stdin| stdin.file_type().is_socket());
    let has_unread = |end: PipeEnd| {
        let pipe = File::options().read(true).custom_flags(nix::libc::O_NONBLOCK).open(end.path);
        pipe.is_ok_and(|pipe| ioctl_fionread(pipe).is_ok_and(|bytes| bytes > 0))
    };
    is_at_work || reads_a_socket || pipe_ends(pid).filter(|end| end.is_read_end && end.inode != input).any(has_unread)
}
