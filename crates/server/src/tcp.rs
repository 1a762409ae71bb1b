//! What every socket of a replica needs.

use std::os::fd::AsRawFd;

use socket2::SockRef;

/// Has the kernel send a burst at once, and slow down only when packets are lost.
///
/// BBR, where it is the default, spreads each burst out at the connection's average rate, and all but stops a
/// connection whose round trip has grown. Our traffic is nothing but bursts that somebody is waiting for.
pub(crate) fn send_bursts_at_once(socket: SockRef) {
    // Every user may choose Reno. Should that fail, the default still works.
    let _ = socket.set_tcp_congestion(b"reno");
}

/// Has the kernel send a lost packet again well within the failure timeout, rather than after its usual 200 ms.
#[allow(unsafe_code)]
pub(crate) fn resend_early(socket: SockRef) {
    /// Linux has had it since 6.15. Earlier kernels refuse it, which does no harm.
    const TCP_RTO_MIN_US: libc::c_int = 45;
    let microseconds: libc::c_int = 50_000;
    let (value, length) = ((&raw const microseconds).cast(), size_of_val(&microseconds) as libc::socklen_t);
    // SAFETY: the socket is open, and the value is an integer of that length which outlives the call.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, length) };
    // Nor does it wait twice as long each time, while a full queue goes on dropping them.
    let _ = socket.set_tcp_thin_linear_timeouts(true);
}
