//! Chooses the address that a link comes from.
//!
//! That is the one that the gateway listens on, so that a firewall can tell the nodes of one machine apart. But a replica
//! may have no way back to an address on another interface than the one that leads to it, and has none to loopback.

use std::{
    ffi::CStr,
    io::Read,
    net::{IpAddr, UdpSocket},
};

use socket2::{Domain, Socket, Type};
use tokio::net::lookup_host;

/// `None` leaves the choice to the kernel.
pub(super) async fn towards(replica: &str, listening: IpAddr) -> Option<IpAddr> {
    let replica = lookup_host(replica).await.ok()?.find(|address| address.is_ipv4() == listening.is_ipv4())?;
    // An `ip rule` may give the address routes of its own.
    if way_out(replica.ip(), Some(listening)).is_some_and(|own| Some(own) != way_out(replica.ip(), None)) {
        return Some(listening);
    }
    // This sends nothing, and only looks the route up.
    let socket = UdpSocket::bind(if replica.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
    let routed = socket.connect(replica).and_then(|()| socket.local_addr()).ok()?.ip();
    let is_on_the_way =
        if listening.is_loopback() { routed.is_loopback() } else { interface_of(listening)? == interface_of(routed)? };
    is_on_the_way.then_some(listening)
}

/// The index of the interface that `ip route get TO from FROM` names. See rtnetlink(7).
fn way_out(to: IpAddr, from: Option<IpAddr>) -> Option<u32> {
    /// An `nlmsghdr` and an `rtmsg`.
    const HEADER_BYTES: usize = 28;
    let (family, bits) = if to.is_ipv4() { (libc::AF_INET, 32) } else { (libc::AF_INET6, 128) };
    let mut request = vec![0; HEADER_BYTES];
    for (kind, address) in [(libc::RTA_DST, to)].into_iter().chain(from.map(|from| (libc::RTA_SRC, from))) {
        request.extend([4 + u16::from(bits / 8), kind].into_iter().flat_map(u16::to_ne_bytes));
        match address {
            IpAddr::V4(address) => request.extend(address.octets()),
            IpAddr::V6(address) => request.extend(address.octets()),
        }
    }
    let length = request.len() as u32;
    request[..4].copy_from_slice(&length.to_ne_bytes());
    request[4..6].copy_from_slice(&libc::RTM_GETROUTE.to_ne_bytes());
    request[6..8].copy_from_slice(&(libc::NLM_F_REQUEST as u16).to_ne_bytes());
    request[16..19].copy_from_slice(&[family as u8, bits, from.map_or(0, |_| bits)]);

    // The kernel has answered by the time that `send` returns.
    let mut kernel = Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM.nonblocking(), None).ok()?;
    let mut reply = [0; 1024];
    let length = kernel.send(&request).and_then(|_| kernel.read(&mut reply)).ok()?;
    let is_route = reply[4..6] == libc::RTM_NEWROUTE.to_ne_bytes();
    let mut attributes = reply.get(HEADER_BYTES..length).filter(|_| is_route)?;
    while attributes.get(2..4)? != libc::RTA_OIF.to_ne_bytes() {
        let length = usize::from(u16::from_ne_bytes(*attributes.first_chunk()?));
        attributes = attributes.get(length.max(4).next_multiple_of(4)..)?;
    }
    Some(u32::from_ne_bytes(*attributes[4..].first_chunk()?))
}

#[allow(unsafe_code)]
fn interface_of(address: IpAddr) -> Option<Vec<u8>> {
    let mut list = std::ptr::null_mut();
    // SAFETY: the list is read only until it is freed, and each address as the type that its family names.
    unsafe {
        if libc::getifaddrs(&mut list) != 0 {
            return None;
        }
        let address_of = |entry: &libc::ifaddrs| match entry.ifa_addr.as_ref()?.sa_family.into() {
            libc::AF_INET => Some((*entry.ifa_addr.cast::<libc::sockaddr_in>()).sin_addr.s_addr.to_ne_bytes().into()),
            libc::AF_INET6 => Some((*entry.ifa_addr.cast::<libc::sockaddr_in6>()).sin6_addr.s6_addr.into()),
            _ => None,
        };
        let found = std::iter::successors(list.as_ref(), |entry| entry.ifa_next.as_ref())
            .find(|entry| address_of(entry) == Some(address));
        // An alias is labelled as in `eth0:1`.
        let label = found.map(|entry| CStr::from_ptr(entry.ifa_name).to_bytes());
        let name = label.map(|label| label.iter().copied().take_while(|&byte| byte != b':').collect());
        libc::freeifaddrs(list);
        name
    }
}
