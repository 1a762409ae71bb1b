//! Ignores some dials while a crowd has filled this machine's way out.
//!
//! Answering a dial takes several packets, even to say no, and they share one queue with the log's and the links'. Once
//! that overflows, TCP slows those to a crawl, service stops, and more streams dial. A dial that is ignored costs nothing:
//! its caller tries again, or finds a machine that has room.
//!
//! That holds only for streams, which search. Operators, HTTP clients and gateways' links want this very machine, so the
//! hosts that they have come from are [`Spared`].

use std::{
    collections::HashMap,
    io,
    net::IpAddr,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use gavel_gateway::{
    Stats,
    tuning::{CONGESTION_TARGET, LONGEST_FRAME_SPACING},
};
use socket2::Socket;
use tokio::net::{TcpListener, TcpStream};

use super::spared::Spared;
use crate::{gateway::GatewayHandle, tcp};

const TURN: Duration = Duration::from_millis(50);
/// Well short of the 200 ms after which callers send everything again, and each repeat has to be acknowledged.
const LONG_QUEUE: Duration = Duration::from_millis(100);
/// Once dials have filled the network, they must leave room for the rush that comes with service. It is a queue that
/// spaces frames out, so that the streams which are in make room for those which are not.
const SHORT_QUEUE: Duration = CONGESTION_TARGET.saturating_add(Duration::from_millis(10));
/// So many in an average turn are not what fills a network, and are let in unless its streams already do.
const FEW_DIALS: f64 = 3.0;
/// With frames this far apart, a gateway's streams take most of its network.
const WIDE_SPACING: Duration = Duration::from_millis(300);
/// It then takes on one stream in each turn for so many that it has, or else the least.
const STREAMS_PER_NEWCOMER: usize = 100;
const LEAST_NEWCOMERS: usize = 5;
/// How many turns a handshake speaks for, if there is no other.
const QUEUE_REMEMBERED_FOR: u32 = 4;
/// The share that is let in shrinks by the first at each turn while the queue is long, and otherwise grows by the second.
const CUT: f64 = 0.6;
const RISE: f64 = 0.01;
const LEAST_SHARE: f64 = 0.01;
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

    pub(super) fn is_short_of_packets(&self) -> bool {
        self.door().strain != Strain::None
    }

    pub(super) fn note_connection(&self, from: IpAddr, is_stream: bool, is_known: bool) {
        self.door().spared.note_connection(from, is_stream, is_known);
    }

    /// Never returns.
    pub(super) async fn keep(&self, listener: &TcpListener, gateway: &GatewayHandle) {
        let (mut twin, mut has_warned) = (None, false);
        loop {
            tokio::time::sleep(TURN).await;
            let strain = gateway.with(|gateway| Strain::of(&gateway.stats(), gateway.is_embedded()));
            let share = self.door().end_turn(strain);
            if let Err(error) = self.let_in(share, listener, &mut twin)
                && !std::mem::replace(&mut has_warned, true)
            {
                tracing::warn!(%error, "the network is full, but dials cannot be ignored");
            }
        }
    }

    fn let_in(&self, share: f64, listener: &TcpListener, twin: &mut Option<Socket>) -> io::Result<()> {
        let earlier = twin.take();
        if share < 1.0 {
            let deaf = earlier.map_or_else(|| tcp::deaf_twin(listener.into()), Ok)?;
            let spared = Vec::from_iter(self.door().spared.hosts());
            tcp::divert_dials(&deaf, share, spared.into_iter())?;
            *twin = Some(deaf);
        }
        Ok(())
    }
}

/// How the gateway is doing, by its own links.
#[derive(Clone, Copy, PartialEq)]
enum Strain {
    /// A caller can make its own handshake slow, so those count for nothing.
    None,
    Congested,
    /// Each stream that it takes on stays, and it needs time to make room, so it may take only so many in a turn.
    Crowded(usize),
    /// The same, and it can space frames out no further.
    Full(usize),
    /// It is congested and cannot serve, so it has nothing to offer. It would only collect the streams of the dead, and
    /// have no packets left for the election or the welcomes.
    OutOfAction,
}

impl Strain {
    /// Only an embedded gateway shares its network with the log, which matters more than a newcomer's prompt error.
    fn of(&Stats { frame_spacing, is_serving, streams, .. }: &Stats, is_embedded: bool) -> Self {
        let newcomers = (streams / STREAMS_PER_NEWCOMER).max(LEAST_NEWCOMERS);
        match frame_spacing {
            Duration::ZERO => Self::None,
            spacing if spacing < WIDE_SPACING || !is_embedded => Self::Congested,
            _ if !is_serving => Self::OutOfAction,
            spacing if spacing < LONGEST_FRAME_SPACING * 9 / 10 => Self::Crowded(newcomers),
            _ => Self::Full(newcomers),
        }
    }
}

struct Door {
    share: f64,
    strain: Strain,
    /// The quickest handshake from each network, which is its distance.
    distances: HashMap<[u8; 4], Duration>,
    /// The least that a handshake of this turn took beyond its distance. Our own queue delays them all.
    queue: Option<Duration>,
    /// That of the last turn which had any, and how many turns ago that was.
    last_queue: (Duration, u32),
    dials: u32,
    average_dials: f64,
    spared: Spared,
}

impl Default for Door {
    fn default() -> Self {
        Self {
            share: 1.0,
            strain: Strain::None,
            distances: HashMap::new(),
            queue: None,
            last_queue: (Duration::ZERO, 0),
            dials: 0,
            average_dials: 0.0,
            spared: Spared::default(),
        }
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
        self.dials += u32::from(!self.spared.note_dial(from));
    }

    /// Returns the share of the next turn's dials that are to be answered.
    fn end_turn(&mut self, strain: Strain) -> f64 {
        self.strain = strain;
        self.spared.end_turn();
        let dials = f64::from(std::mem::take(&mut self.dials));
        self.average_dials += (dials - self.average_dials) / 3.0;
        let (earlier, age) = self.last_queue;
        self.last_queue = self.queue.take().map_or((earlier, age.saturating_add(1)), |queue| (queue, 0));
        let (queue, age) = self.last_queue;
        let is_storm = self.average_dials > FEW_DIALS;
        let longest = if self.share < 1.0 { SHORT_QUEUE } else { LONG_QUEUE };
        let has_queue = age < QUEUE_REMEMBERED_FOR && queue > SHORT_QUEUE;
        let (cut, kept, risen) = (self.share * CUT, self.share, self.share + RISE);
        let share = match strain {
            Strain::Crowded(most) | Strain::Full(most) if dials > 2.0 * most as f64 => kept * most as f64 / dials,
            _ if !is_storm && kept == 1.0 => kept,
            Strain::Congested | Strain::Crowded(_) if is_storm && age == 0 && queue > longest => cut,
            Strain::Full(_) if has_queue && dials > 0.0 => cut,
            Strain::Full(_) if has_queue => kept,
            Strain::Crowded(most) | Strain::Full(most) if self.average_dials > most as f64 => kept,
            Strain::OutOfAction if dials > 0.0 => cut / dials,
            _ => risen,
        };
        self.share = share.clamp(LEAST_SHARE, 1.0);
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
            door.end_turn(Strain::Congested)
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
    fn a_congested_gateway_that_cannot_serve_keeps_a_crowd_out_before_any_queue_forms() {
        let mut door = Door::default();
        let mut turn = |dials| {
            (0..dials).for_each(|_| door.note_handshake(NEAR.into(), Duration::from_millis(1)));
            door.end_turn(Strain::OutOfAction)
        };
        assert_eq!([2; 20].map(&mut turn)[19], 1.0);
        assert_eq!([50; 20].map(&mut turn)[19], LEAST_SHARE);
    }

    /// How many get in, of a second of 800 dials whose handshakes take so long.
    fn let_in(door: &mut Door, strain: Strain, millis: u64) -> usize {
        let (mut owed, mut total) = (0.0, 0);
        for _ in 0..20 {
            owed += 40.0 * door.share;
            while owed >= 1.0 {
                door.note_handshake(NEAR.into(), Duration::from_millis(millis));
                (owed, total) = (owed - 1.0, total + 1);
            }
            door.end_turn(strain);
        }
        total
    }

    #[test]
    fn a_full_gateway_takes_streams_on_slowly_and_hardly_any_while_a_queue_stands() {
        let mut door = Door::default();
        assert_eq!(let_in(&mut door, Strain::None, 1), 800);
        assert!((80..200).contains(&let_in(&mut door, Strain::Full(5), 1)));
        let_in(&mut door, Strain::Full(5), 50);
        assert!(let_in(&mut door, Strain::Full(5), 50) < 20);
        let_in(&mut door, Strain::Full(5), 1);
        assert!((80..200).contains(&let_in(&mut door, Strain::Full(5), 1)));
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
        let twin = tcp::deaf_twin((&listener).into()).unwrap();
        tcp::divert_dials(&twin, 0.25, [NEAR.into()].into_iter()).unwrap();
        assert!((10..=100).contains(&answered()));
        assert!(std::net::TcpListener::bind(address).is_err());
        tcp::divert_dials(&twin, 0.0, [NEAR.into(), address.ip()].into_iter()).unwrap();
        assert_eq!(answered(), 200, "this host is spared");
        tcp::divert_dials(&twin, 0.0, [].into_iter()).unwrap();
        drop(twin);
        assert_eq!(answered(), 200);
    }
}
