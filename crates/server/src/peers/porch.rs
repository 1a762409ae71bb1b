//! Where connections to the peer port wait until they have shown that they are replicas.
//!
//! Each has a thread, so there are few places. A newcomer always gets one, at the cost of the oldest connection from
//! the address that has most. So strangers at other addresses cannot keep a replica out, however fast they dial.

use std::{
    cmp::Reverse,
    io,
    net::{IpAddr, Shutdown, TcpStream},
    sync::{Arc, Condvar, Mutex, MutexGuard},
};

const PLACES: usize = 64;

#[derive(Default)]
pub(super) struct Porch {
    /// Oldest first.
    waiting: Mutex<Vec<(IpAddr, Arc<TcpStream>)>>,
    left: Condvar,
}

/// Given up when dropped.
pub(super) struct Place {
    porch: Arc<Porch>,
    socket: Arc<TcpStream>,
}

impl Porch {
    fn waiting(&self) -> MutexGuard<'_, Vec<(IpAddr, Arc<TcpStream>)>> {
        self.waiting.lock().expect("nothing panics under this lock")
    }

    pub(super) fn admit(self: &Arc<Self>, socket: &TcpStream) -> io::Result<Place> {
        let (from, socket) = (socket.peer_addr()?.ip(), Arc::new(socket.try_clone()?));
        let mut waiting = self.waiting();
        if waiting.len() == PLACES {
            let count_from = |address| waiting.iter().filter(|(other, _)| *other == address).count();
            let (_, ousted) =
                waiting.iter().min_by_key(|(address, _)| Reverse(count_from(*address))).expect("it is full");
            let _ = ousted.shutdown(Shutdown::Both);
            waiting = self.left.wait_while(waiting, |waiting| waiting.len() == PLACES).expect("nothing panics");
        }
        waiting.push((from, socket.clone()));
        Ok(Place { porch: self.clone(), socket })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.porch.waiting().retain(|(_, socket)| !Arc::ptr_eq(socket, &self.socket));
        self.porch.left.notify_one();
    }
}
