//! Makes an attempt cheap in packets, since in an outage a crowd's attempts can fill a gateway's network.
//!
//! Its first words leave together. If it comes to nothing it is reset, which takes one packet where a polite close takes
//! several. Such a connection has carried nothing that matters.

use std::{
    os::fd::{AsFd, OwnedFd},
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

/// Long enough for HTTP/2's task to write its settings, the headers and the hello.
const CORKED_FOR: Duration = Duration::from_millis(2);

/// Dropping it resets the connection, unless that has been kept.
pub(super) struct Trial(Option<Arc<OnceLock<OwnedFd>>>);

/// How the code that dials tells a [`Trial`] of its socket.
#[derive(Clone, Default)]
pub(super) struct SocketSlot(Weak<OnceLock<OwnedFd>>);

impl Trial {
    pub(super) fn new() -> (Self, SocketSlot) {
        let socket = Arc::default();
        let slot = SocketSlot(Arc::downgrade(&socket));
        (Self(Some(socket)), slot)
    }

    pub(super) async fn uncork_soon(&self) {
        tokio::time::sleep(CORKED_FOR).await;
        self.0.iter().for_each(|socket| set_cork(socket, false));
    }

    pub(super) fn keep(&mut self) {
        self.0 = None;
    }
}

impl SocketSlot {
    /// Without a descriptor to spare, the connection is closed in the usual way.
    pub(super) fn fill(&self, socket: impl AsFd) {
        if let Some(slot) = self.0.upgrade()
            && let Ok(copy) = socket.as_fd().try_clone_to_owned()
        {
            let _ = slot.set(copy);
        }
    }

    /// Holds back what is written until [`Trial::uncork_soon`].
    pub(super) fn cork(&self) {
        self.0.upgrade().iter().for_each(|socket| set_cork(socket, true));
    }
}

#[cfg(target_os = "linux")]
fn set_cork(socket: &OnceLock<OwnedFd>, is_corked: bool) {
    let _ = socket.get().map(|socket| rustix::net::sockopt::set_tcp_cork(socket, is_corked));
}

#[cfg(not(target_os = "linux"))]
fn set_cork(_: &OnceLock<OwnedFd>, _: bool) {}

impl Drop for Trial {
    fn drop(&mut self) {
        if let Some(socket) = self.0.as_deref().and_then(OnceLock::get) {
            let _ = rustix::net::connect_unspec(socket);
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{
        io::{ErrorKind, Read},
        net::{TcpListener, TcpStream},
    };

    use super::*;

    #[test]
    fn a_connection_is_reset_unless_it_is_kept() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        for (is_kept, end) in [(false, Err(ErrorKind::ConnectionReset)), (true, Ok(0))] {
            let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (mut gateway, _) = listener.accept().unwrap();
            let (mut trial, slot) = Trial::new();
            slot.fill(&socket);
            if is_kept {
                trial.keep();
            }
            drop((trial, socket));
            assert_eq!(gateway.read(&mut [0]).map_err(|error| error.kind()), end);
        }
    }
}
