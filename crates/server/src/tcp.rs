//! What every socket of a replica needs.

use std::{io, net::IpAddr, os::fd::AsRawFd, time::Duration};

use socket2::{SockRef, Socket, TcpKeepalive, Type};

/// Has the kernel send a burst at once, and slow down only when packets are lost.
///
/// BBR, where it is the default, spreads each burst out at the connection's average rate, and all but stops a
/// connection whose round trip has grown. Our traffic is nothing but bursts that somebody is waiting for.
pub(crate) fn send_bursts_at_once(socket: SockRef) {
    // Every user may choose Reno. Should that fail, the default still works.
    let _ = socket.set_tcp_congestion(b"reno");
}

/// Has a connection, or those that a listener accepts, wait for an answer to carry an acknowledgement, until none has come.
///
/// A new connection would acknowledge each of its first packets at once, which doubles what a dial costs. One that is
/// only read would do so for ever.
pub(crate) fn acknowledge_with_answers(socket: SockRef) {
    let _ = socket.set_tcp_quickack(false);
}

/// Has the kernel send a lost packet again well within the failure timeout, rather than after its usual 200 ms.
pub(crate) fn resend_early(socket: SockRef) {
    /// Linux has had it since 6.15. Earlier kernels refuse it, which does no harm.
    const TCP_RTO_MIN_US: libc::c_int = 45;
    let _ = set_option(&socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, 50_000);
    // Nor does it wait twice as long each time, while a full queue goes on dropping them.
    let _ = socket.set_tcp_thin_linear_timeouts(true);
}

/// Has the kernel end a connection whose other machine has acknowledged nothing for 25 s, whether or not it is idle.
pub(crate) fn close_if_machine_vanishes(socket: SockRef) {
    const PROBES: TcpKeepalive =
        TcpKeepalive::new().with_time(Duration::from_secs(15)).with_interval(Duration::from_secs(2));
    // These fail only if the connection already has.
    let _ = socket.set_tcp_keepalive(&PROBES);
    let _ = socket.set_tcp_user_timeout(Some(Duration::from_secs(25)));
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

/// Another listener on the same address, which answers none of the dials that [`divert_dials`] gives it.
///
/// It asks for a time to live that no packet has (RFC 5082), which needs no privilege. Handshakes that have begun are
/// not affected.
pub(crate) fn deaf_twin(listener: SockRef) -> io::Result<Socket> {
    let address = listener.local_addr()?;
    let twin = Socket::new(address.domain(), Type::STREAM, None)?;
    set_option(&twin, libc::IPPROTO_IP, libc::IP_MINTTL, libc::c_int::from(u8::MAX))?;
    if address.is_ipv6() {
        set_option(&twin, libc::IPPROTO_IPV6, libc::IPV6_MINHOPCOUNT, libc::c_int::from(u8::MAX))?;
    }
    // The listener was bound without this, as the next process will be, so that one still finds the port taken.
    listener.set_reuse_port(true)?;
    twin.set_reuse_port(true)?;
    twin.set_reuse_address(true)?;
    twin.bind(&address)?;
    twin.listen(0)?;
    Ok(twin)
}

/// Leaves the listener `share` of the dials, but `spared_share` of the `spared` hosts'. The rest go to its twin, at random.
///
/// The kernel runs this program to choose between the two, which it numbers in the order of their opening.
pub(crate) fn divert_dials(twin: &Socket, share: f64, spared: &[IpAddr], spared_share: f64) -> io::Result<()> {
    use libc::{BPF_ABS, BPF_B, BPF_JEQ, BPF_JGE, BPF_JGT, BPF_JMP, BPF_LD, BPF_RET, BPF_W, sock_filter};
    let step = |code: u32, k, jt, jf| sock_filter { code: code as u16, k, jt, jf };
    let load = |size, offset: i32| step(BPF_LD | BPF_ABS | size, offset.cast_unsigned(), 0, 0);
    let (to_listener, to_twin) = (step(BPF_RET, 0, 0, 0), step(BPF_RET, 1, 0, 0));
    // A host is told by the last four bytes of its address, whose place depends on the version of IP.
    let mut steps = vec![
        load(BPF_B, libc::SKF_NET_OFF),
        step(BPF_JMP | BPF_JGE, 6 << 4, 2, 0),
        load(BPF_W, libc::SKF_NET_OFF + 12),
        step(BPF_JMP | libc::BPF_JA, 1, 0, 0),
        load(BPF_W, libc::SKF_NET_OFF + 20),
    ];
    let draw = |share: f64| {
        let random = load(BPF_W, libc::SKF_AD_OFF + libc::SKF_AD_RANDOM);
        [random, step(BPF_JMP | BPF_JGT, (share * f64::from(u32::MAX)) as u32, 1, 0), to_listener, to_twin]
    };
    for host in spared {
        let last_bytes = match host {
            IpAddr::V4(address) => address.to_bits(),
            IpAddr::V6(address) => address.to_bits() as u32,
        };
        let its_draw = draw(spared_share);
        steps.push(step(BPF_JMP | BPF_JEQ, last_bytes, 0, its_draw.len() as u8));
        steps.extend(its_draw);
    }
    steps.extend(draw(share));
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    set_option(twin, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, program)
}

#[allow(unsafe_code)]
fn set_option<T>(socket: &Socket, level: libc::c_int, name: libc::c_int, value: T) -> io::Result<()> {
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the socket is open, and the kernel only reads the value, which has that length and outlives the call.
    let outcome = unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, pointer, length) };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
