//! Chooses the address that a link comes from.
//!
//! That is the one that the gateway listens on, so that a firewall can tell the nodes of one machine apart. But a replica
//! may have no way back to an address on another interface than the one that leads to it, and has none to loopback.

use std::{
    ffi::CStr,
    net::{IpAddr, UdpSocket},
};

use tokio::net::lookup_host;

/// `None` leaves the choice to the kernel.
pub(super) async fn towards(replica: &str, listening: IpAddr) -> Option<IpAddr> {
    let replica = lookup_host(replica).await.ok()?.find(|address| address.is_ipv4() == listening.is_ipv4())?;
    // This sends nothing, and only looks the route up.
    let socket = UdpSocket::bind(if replica.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
    let routed = socket.connect(replica).and_then(|()| socket.local_addr()).ok()?.ip();
    let is_on_the_way =
        if listening.is_loopback() { routed.is_loopback() } else { interface_of(listening)? == interface_of(routed)? };
    is_on_the_way.then_some(listening)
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
