//! Has the kernel hold a process's `fsync` and `fdatasync` calls until the lab lets each go on.
//!
//! This is seccomp's user notification; see `seccomp_unotify(2)`. It needs no privilege and no help from the process.
//! The crates that wrap it link to the C library libseccomp, which every build of the workspace would then need.

#![allow(unsafe_code)]

use std::{
    mem,
    os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd},
};

use anyhow::{Context, Result};
use nix::{errno::Errno, libc, sys::prctl};

/// `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`, which `libc` lacks.
const WAKE_ON_SAME_CPU: libc::c_ulong = 1;

/// Where the held calls arrive.
pub struct SyncListener(OwnedFd);

/// A call that is waiting to be let go.
pub struct HeldSync(u64);

impl SyncListener {
    /// Holds the calls of this thread, which must therefore never sync, and of every process that it starts from now on.
    pub fn install() -> Result<Self> {
        let instruction = |code: u32, k: u32, jt: u8| libc::sock_filter { code: code as u16, jt, jf: 0, k };
        let skip_if_call_is = |call, skip| instruction(libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K, call as u32, skip);
        let mut filter = [
            instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, mem::offset_of!(libc::seccomp_data, nr) as u32, 0),
            skip_if_call_is(libc::SYS_fsync, 2),
            skip_if_call_is(libc::SYS_fdatasync, 1),
            instruction(libc::BPF_RET | libc::BPF_K, libc::SECCOMP_RET_ALLOW, 0),
            instruction(libc::BPF_RET | libc::BPF_K, libc::SECCOMP_RET_USER_NOTIF, 0),
        ];
        let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
        // As with a real sync, only SIGKILL ends the wait. And the filter must not bring slower, hardened execution.
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
            | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
            | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        prctl::set_no_new_privs()?;
        // SAFETY: the program and its instructions outlive the call, which copies them.
        let result = unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) };
        let descriptor = Errno::result(result).context("slow_disk needs seccomp, and Linux 5.19 or later")? as RawFd;
        // It shortens the detour of a call that is not delayed. Before Linux 6.6 it fails, and does no harm.
        // SAFETY: the descriptor is open, and the argument is a number.
        unsafe { libc::ioctl(descriptor, libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, WAKE_ON_SAME_CPU) };
        // SAFETY: the descriptor is new, so nothing else owns it.
        Ok(Self(unsafe { OwnedFd::from_raw_fd(descriptor) }))
    }

    /// To be called when the listener is readable. `None` if a signal has since interrupted the caller.
    pub fn receive(&self) -> Option<HeldSync> {
        // SAFETY: the structure holds only integers, and the kernel demands that they are zero.
        let mut call: libc::seccomp_notif = unsafe { mem::zeroed() };
        // SAFETY: the descriptor is open, and the request writes one structure of this type.
        let result = unsafe { libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call) };
        (result == 0).then_some(HeldSync(call.id))
    }

    /// Lets the real call be made. It fails only if the caller has been killed, so the result is ignored.
    pub fn release(&self, HeldSync(id): HeldSync) {
        let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
        let mut response = libc::seccomp_notif_resp { id, val: 0, error: 0, flags };
        // SAFETY: the descriptor is open, and the request reads one structure of this type.
        unsafe { libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &mut response) };
    }
}

impl AsFd for SyncListener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
