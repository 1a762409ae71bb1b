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

/// Has the connections that a listener accepts wait for an answer to carry their acknowledgements.
///
/// A new connection would acknowledge each of its first packets at once, which doubles what a dial costs.
pub(crate) fn acknowledge_with_answers(listener: SockRef) {
    let _ = listener.set_tcp_quickack(false);
}

/// Has the kernel send a lost packet again well within the failure timeout, rather than after its usual 200 ms, and
/// go on doing so at least every second. Returns whether it will: Linux can since 6.15.
pub(crate) fn resend_early(socket: SockRef) -> bool {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    const TCP_RTO_MIN_US: libc::c_int = 45;
    let _ = socket.set_tcp_thin_linear_timeouts(true);
    set_option(&socket, TCP_RTO_MIN_US, 50_000) && set_option(&socket, TCP_RTO_MAX_MS, 1000)
}

#[allow(unsafe_code)]
fn set_option(socket: &SockRef, option: libc::c_int, value: libc::c_int) -> bool {
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the socket is open, and the value is an integer of that length which outlives the call.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, pointer, length) == 0 }
}
