//! Ignores some dials while a crowd has filled this machine's way out.
//!
//! Answering a dial takes several packets, even to say no, and they share one queue with the log's and the links'. Once
//! that overflows, TCP slows those to a crawl, service stops, and more streams dial. A dial that is ignored costs nothing:
//! its caller tries again, or finds a machine that has room.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use gavel_gateway::tuning::CONGESTION_TARGET;
use tokio::net::{TcpListener, TcpStream};

use crate::{gateway::GatewayHandle, tcp};

const TURN: Duration = Duration::from_millis(50);
/// Well short of the 200 ms after which callers send everything again, and each repeat has to be acknowledged.
const LONG_QUEUE: Duration = Duration::from_millis(100);
/// Once dials have filled the network, they must leave room for the rush that comes with service. It is a queue that
/// spaces frames out, so that the streams which are in make room for those which are not.
const SHORT_QUEUE: Duration = CONGESTION_TARGET.saturating_add(Duration::from_millis(10));
/// So many in an average turn are not what fills a network, and are always let in.
const FEW_DIALS: f64 = 3.0;
/// The share that is let in shrinks by the first at each turn while the queue is long, and otherwise grows by the second.
const CUT: f64 = 0.6;
const RISE: f64 = 0.01;
const LEAST_SHARE: f64 = 0.02;
const NETWORKS_REMEMBERED: usize = 1024;

#[derive(Default)]
pub(super) struct Doorman(Mutex<Door>);

impl Doorman {
    fn door(&self) -> MutexGuard<'_, Door> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub(super) fn note_arrival(&self, socket: &TcpStream, from: IpAddr) {
        if let Some(took) = tcp::round_trip(socket.into()) {
            self.door().note_handshake(from, took);
        }
    }

    /// Never returns. A caller can make its own handshake slow, so that counts only while the gateway's links agree.
    pub(super) async fn keep(&self, listener: &TcpListener, gateway: &GatewayHandle) {
        let (mut deaf, mut has_warned) = (Vec::new(), false);
        loop {
            tokio::time::sleep(TURN).await;
            let is_slow = self.door().queue.is_some_and(|queue| queue > SHORT_QUEUE);
            if is_slow && gateway.with(|gateway| gateway.stats().frame_spacing.is_zero()) {
                self.door().queue = None;
            }
            let wanted = (1.0 / self.door().end_turn()).round() as usize - 1;
            deaf.truncate(wanted);
            for _ in deaf.len()..wanted {
                match tcp::deaf_twin(listener.into()) {
                    Ok(twin) => deaf.push(twin),
                    Err(_) if has_warned => {}
                    Err(error) => {
                        has_warned = true;
                        tracing::warn!(%error, "the network is full, but dials cannot be ignored");
                    }
                }
            }
        }
    }
}

struct Door {
    share: f64,
    /// The quickest handshake from each network, which is its distance.
    distances: HashMap<[u8; 4], Duration>,
    /// The least that a handshake of this turn took beyond its distance. Our own queue delays them all.
    queue: Option<Duration>,
    dials: u32,
    average_dials: f64,
}

impl Default for Door {
    fn default() -> Self {
        Self { share: 1.0, distances: HashMap::new(), queue: None, dials: 0, average_dials: 0.0 }
    }
}

fn network(address: IpAddr) -> [u8; 4] {
    match address.to_canonical() {
        IpAddr::V4(address) => (address.to_bits() >> 16).to_be_bytes(),
        IpAddr::V6(address) => ((address.to_bits() >> 96) as u32).to_be_bytes(),
    }
}

impl Door {
    fn note_handshake(&mut self, from: IpAddr, took: Duration) {
        if self.distances.len() >= NETWORKS_REMEMBERED {
            self.distances.clear();
        }
        let distance = self.distances.entry(network(from)).or_insert(took);
        *distance = took.min(*distance);
        self.queue = Some(self.queue.unwrap_or(Duration::MAX).min(took - *distance));
        self.dials += 1;
    }

    /// Returns the share of the next turn's dials that are to be answered.
    fn end_turn(&mut self) -> f64 {
        self.average_dials += (f64::from(std::mem::take(&mut self.dials)) - self.average_dials) / 3.0;
        let longest = if self.share < 1.0 { SHORT_QUEUE } else { LONG_QUEUE };
        if self.queue.take().is_some_and(|queue| queue > longest) && self.average_dials > FEW_DIALS {
            self.share = (self.share * CUT).max(LEAST_SHARE);
        } else {
            self.share = (self.share + RISE).min(1.0);
        }
        self.share
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use socket2::{Domain, SockRef, Socket, Type};

    use super::*;

    const NEAR: [u8; 4] = [10, 1, 0, 1];
    const FAR: [u8; 4] = [10, 2, 0, 1];

    fn turns(door: &mut Door, count: usize, (from, dials, millis): ([u8; 4], usize, u64)) -> f64 {
        let mut turn = |_| {
            (0..dials).for_each(|_| door.note_handshake(from.into(), Duration::from_millis(millis)));
            door.end_turn()
        };
        (0..count).map(&mut turn).fold(0.0, |_, share| share)
    }

    #[test]
    fn only_a_crowd_whose_handshakes_have_slowed_is_kept_out_and_never_altogether() {
        let mut door = Door::default();
        assert_eq!(turns(&mut door, 20, (NEAR, 50, 1)), 1.0);
        assert_eq!(turns(&mut door, 20, (FAR, 50, 150)), 1.0);
        assert_eq!(turns(&mut door, 20, (NEAR, 0, 0)), 1.0);
        assert_eq!(turns(&mut door, 20, (NEAR, 2, 150)), 1.0);
        assert_eq!(turns(&mut door, 20, (NEAR, 50, 150)), LEAST_SHARE);
        assert_eq!(turns(&mut door, 110, (NEAR, 0, 0)), 1.0);
    }

    #[test]
    fn the_kernel_ignores_the_twins_share_of_dials_and_the_port_stays_taken() {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let address = listener.local_addr().unwrap();
        SockRef::from(&listener).listen(1024).unwrap();
        let answered = || {
            let dials = Vec::from_iter((0..200).map(|_| {
                let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None).unwrap();
                let _ = socket.connect(&address.into());
                socket
            }));
            std::thread::sleep(Duration::from_millis(200));
            assert!(dials.iter().all(|socket| socket.take_error().unwrap().is_none()), "none may be refused");
            dials.iter().filter(|socket| socket.peer_addr().is_ok()).count()
        };
        let twins = [(); 3].map(|()| tcp::deaf_twin((&listener).into()).unwrap());
        assert!((10..=100).contains(&answered()));
        assert!(std::net::TcpListener::bind(address).is_err());
        drop(twins);
        assert_eq!(answered(), 200);
    }
}
