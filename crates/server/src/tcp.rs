//! What every socket of a replica needs.

use socket2::SockRef;

/// Has the kernel send a burst at once, and slow down only when packets are lost.
///
/// BBR, where it is the default, spreads each burst out at the connection's average rate, and all but stops a
/// connection whose round trip has grown. Our traffic is nothing but bursts that somebody is waiting for.
pub(crate) fn send_bursts_at_once(socket: SockRef) {
    // Every user may choose Reno. Should that fail, the default still works.
    let _ = socket.set_tcp_congestion(b"reno");
}
