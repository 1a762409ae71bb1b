//! What every socket of a replica needs.

use std::{io, os::fd::AsRawFd, time::Duration};

use socket2::{SockFilter, SockRef};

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

/// For a connection that has just been accepted, this is how long its handshake took.
#[allow(unsafe_code)]
pub(crate) fn round_trip(socket: SockRef) -> Option<Duration> {
    // SAFETY: it is made of integers alone.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the socket is open, and the kernel writes no more than that length. A failure leaves the zeros.
    unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length)
    };
    (info.tcpi_rtt > 0).then(|| Duration::from_micros(info.tcpi_rtt.into()))
}

/// Has a listener answer only this share of the dials from other addresses than its own, at random.
///
/// Handshakes that have begun still finish. Kernels from the middle of 2026 on allow this only with `CAP_NET_ADMIN`.
pub(crate) fn answer_dials(listener: SockRef, share: f64) -> io::Result<()> {
    use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JEQ, BPF_JGT, BPF_JMP, BPF_LD, BPF_MISC, BPF_RET, BPF_W, BPF_X};
    const FLAGS: i32 = 13;
    const SYN: u32 = 0x02;
    const ACK: u32 = 0x10;
    /// The least that such a header's first byte can be.
    const IPV6: u32 = 0x60;
    if share >= 1.0 {
        return listener.detach_filter();
    }
    let step = |code: u32, value| SockFilter::new(code as u16, 0, 0, value);
    let load = |size, offset: i32| step(BPF_LD | size | BPF_ABS, offset as u32);
    let skip = |test: u32, value, if_so, if_not| SockFilter::new((BPF_JMP | test) as u16, if_so, if_not, value);
    listener.attach_filter(&[
        load(BPF_B, FLAGS),
        step(BPF_ALU | BPF_AND, SYN | ACK),
        skip(BPF_JEQ, SYN, 0, 13),
        // It compares the last four bytes of the two addresses. An IPv6 listener gets IPv4's headers too.
        load(BPF_B, libc::SKF_NET_OFF),
        skip(libc::BPF_JGE, IPV6, 4, 0),
        load(BPF_W, libc::SKF_NET_OFF + 12),
        step(BPF_MISC | libc::BPF_TAX, 0),
        load(BPF_W, libc::SKF_NET_OFF + 16),
        step(BPF_JMP | libc::BPF_JA, 3),
        load(BPF_W, libc::SKF_NET_OFF + 20),
        step(BPF_MISC | libc::BPF_TAX, 0),
        load(BPF_W, libc::SKF_NET_OFF + 36),
        skip(BPF_JEQ | BPF_X, 0, 3, 0),
        load(BPF_W, libc::SKF_AD_OFF + libc::SKF_AD_RANDOM),
        skip(BPF_JGT, (share * f64::from(u32::MAX)) as u32, 0, 1),
        // How many bytes of the packet to keep.
        step(BPF_RET, 0),
        step(BPF_RET, u32::MAX),
    ])
}
