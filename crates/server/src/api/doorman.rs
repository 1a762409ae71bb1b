//! Ignores some dials while a crowd has filled this machine's way out.
//!
//! Answering a dial takes several packets, even to say no, and they share one queue with the log's and the links'. Once
//! that overflows, TCP slows those to a crawl, service stops, and more streams dial. A dial that is ignored costs nothing:
//! its caller tries again, or finds a machine that has room.
//!
//! That holds only for streams, which search. Operators, HTTP clients and gateways' links want this very machine, so the
//! hosts that they have come from are [`Spared`], until the queue stays long in spite of everything else. An HTTP client
//! opens a connection for each call that is waiting, and repeats those that fail, so its packets rise as the links'
//! are crowded out, and no spacing of frames reaches it.

use std::{
    collections::HashMap,
    io,
    net::IpAddr,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use gavel_core::CallerId;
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
/// And by this factor too, while it lets in only a few.
const LEAP: f64 = 1.25;
const LEAST_SHARE: f64 = 0.01;
/// By so many turns of a long queue, every stream has spaced its frames out as far as it will.
const OVERFLOW_AFTER: u32 = LONGEST_FRAME_SPACING.div_duration_f64(TURN) as u32;
/// The share of everybody's dials comes back sooner, since an operator's may be waiting.
const OVERFLOW_RISE: f64 = 2.0 * RISE;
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

    /// Whether HTTP clients must dial for each call, so that ignoring their dials slows their calls.
    pub(super) fn is_overflowing(&self) -> bool {
        self.door().overflow.is_on
    }

    #[cfg(test)]
    pub(super) fn set_overflowing(&self, is_on: bool) {
        self.door().overflow.is_on = is_on;
    }

    pub(super) fn note_connection(&self, from: IpAddr, is_stream: bool, caller: Option<CallerId>) {
        self.door().spared.note_connection(from, is_stream, caller);
    }

    /// Never returns.
    pub(super) async fn keep(&self, listener: &TcpListener, gateway: &GatewayHandle) {
        let (mut twin, mut has_warned) = (None, false);
        loop {
            tokio::time::sleep(TURN).await;
            let (stats, is_embedded) = gateway.with(|gateway| (gateway.stats(), gateway.is_embedded()));
            let share = self.door().end_turn(Strain::of(&stats, is_embedded), stats.network_delay);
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
            let door = self.door();
            let (spared, spared_share) = (Vec::from_iter(door.spared.hosts()), door.overflow.share);
            drop(door);
            tcp::divert_dials(&deaf, share, &spared, spared_share)?;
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
    /// It is congested, and refuses newcomers. One that is told so stops, and one that is ignored goes on dialling.
    Refusing,
}

impl Strain {
    /// Only an embedded gateway shares its network with the log, which matters more than a newcomer's prompt error.
    fn of(&Stats { frame_spacing, is_serving, streams, is_at_stream_limit, .. }: &Stats, is_embedded: bool) -> Self {
        let newcomers = (streams / STREAMS_PER_NEWCOMER).max(LEAST_NEWCOMERS);
        match frame_spacing {
            Duration::ZERO => Self::None,
            _ if is_at_stream_limit => Self::Refusing,
            spacing if spacing < WIDE_SPACING || !is_embedded => Self::Congested,
            _ if !is_serving => Self::OutOfAction,
            spacing if spacing < LONGEST_FRAME_SPACING * 9 / 10 => Self::Crowded(newcomers),
            _ => Self::Full(newcomers),
        }
    }
}

/// The last resort, which spares nobody.
struct Overflow {
    share: f64,
    is_on: bool,
    /// For how many turns the queue has been long.
    turns: u32,
    dials: u32,
}

impl Overflow {
    fn end_turn(&mut self, queue: Duration) {
        let dials = f64::from(std::mem::take(&mut self.dials));
        self.turns = if queue > LONG_QUEUE { self.turns.saturating_add(1) } else { 0 };
        // Linux lets a connection have two packets in the queue, and small ones if it was made while that was long.
        // So a new link carries next to nothing until the queue has all but gone.
        self.is_on = self.turns > OVERFLOW_AFTER || (queue > SHORT_QUEUE && self.share < 1.0);
        let share = if self.is_on && dials > FEW_DIALS { self.share * CUT } else { self.share + OVERFLOW_RISE };
        self.share = share.clamp(LEAST_SHARE, 1.0);
    }
}

struct Door {
    share: f64,
    overflow: Overflow,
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
            overflow: Overflow { share: 1.0, is_on: false, turns: 0, dials: 0 },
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
        self.overflow.dials += 1;
        self.dials += u32::from(!self.spared.note_dial(from));
    }

    /// Returns the share of the next turn's dials that are to be answered, from hosts that are not spared.
    fn end_turn(&mut self, strain: Strain, links_queue: Option<Duration>) -> f64 {
        self.strain = strain;
        self.spared.end_turn();
        let dials = f64::from(std::mem::take(&mut self.dials));
        self.average_dials += (dials - self.average_dials) / 3.0;
        let (earlier, age) = self.last_queue;
        self.last_queue = self.queue.take().map_or((earlier, age.saturating_add(1)), |queue| (queue, 0));
        let (queue, age) = self.last_queue;
        // Callers can make their handshakes slow, and replicas their links. Only our own queue does both.
        let queue = queue.min(links_queue.unwrap_or(queue));
        let is_known = strain != Strain::None && age < QUEUE_REMEMBERED_FOR;
        self.overflow.end_turn(if is_known { queue } else { Duration::ZERO });
        let is_storm = self.average_dials > FEW_DIALS;
        let longest = if self.share < 1.0 { SHORT_QUEUE } else { LONG_QUEUE };
        let has_queue = age < QUEUE_REMEMBERED_FOR && queue > SHORT_QUEUE;
        let (cut, kept, risen) = (self.share * CUT, self.share, self.share + RISE);
        let share = match strain {
            Strain::Refusing => 1.0,
            Strain::Crowded(most) | Strain::Full(most) if dials > 2.0 * most as f64 => kept * most as f64 / dials,
            _ if !is_storm && kept == 1.0 => kept,
            Strain::Congested | Strain::Crowded(_) if is_storm && age == 0 && queue > longest => cut,
            Strain::Full(_) if has_queue && dials > 0.0 => cut,
            Strain::Full(_) if has_queue => kept,
            Strain::Crowded(most) | Strain::Full(most) if self.average_dials > most as f64 => kept,
            Strain::OutOfAction if dials > 0.0 => cut / dials,
            // Callers try seldom, so each that is kept out while there is room waits for seconds.
            Strain::Congested | Strain::Crowded(_) | Strain::Full(_) if !is_storm && !has_queue => risen * LEAP,
            _ => risen,
        };
        self.share = share.clamp(LEAST_SHARE, 1.0);
        self.share.min(self.overflow.share)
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
            door.end_turn(Strain::Congested, None)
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
            door.end_turn(Strain::OutOfAction, None)
        };
        assert_eq!([2; 20].map(&mut turn)[19], 1.0);
        assert_eq!([50; 20].map(&mut turn)[19], LEAST_SHARE);
    }

    #[test]
    fn a_gateway_at_the_limit_on_streams_answers_a_crowd_so_that_it_stops_dialling() {
        let mut door = Door::default();
        assert_eq!(turns(&mut door, 1, (NEAR, 50, 1)), 1.0);
        assert!(turns(&mut door, 5, (NEAR, 50, 150)) < 0.1);
        let idle = gavel_gateway::Gateway::new(Default::default(), 0, Duration::ZERO).stats();
        let stats = Stats { frame_spacing: WIDE_SPACING, is_serving: true, is_at_stream_limit: true, ..idle };
        assert_eq!(door.end_turn(Strain::of(&stats, true), None), 1.0);
    }

    /// P1. Nothing in a dial tells this caller from the streams of the dead, and there is no room for those.
    #[test]
    #[should_panic(expected = "a caller must get its error within 2 s")]
    fn known_issue_a_crowded_replica_that_cannot_serve_ignores_a_callers_dials() {
        let chance_of_an_answer = |is_embedded| {
            let idle = gavel_gateway::Gateway::new(Default::default(), 0, Duration::ZERO).stats();
            let stats = Stats { frame_spacing: WIDE_SPACING, is_serving: false, streams: 300, ..idle };
            let (mut door, strain) = (Door::default(), Strain::of(&stats, is_embedded));
            let shares = [(); 2].map(|()| {
                let_in(&mut door, strain, 1);
                door.share
            });
            // TCP dials again after a second, and then only when it is too late.
            1.0 - (1.0 - shares[0]) * (1.0 - shares[1])
        };
        assert_eq!(chance_of_an_answer(false), 1.0, "a gateway of its own is the control");
        assert_eq!(chance_of_an_answer(true), 1.0, "a caller must get its error within 2 s");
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
            door.end_turn(strain, None);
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
    fn the_door_is_open_a_second_after_a_storm() {
        let mut door = Door::default();
        turns(&mut door, 1, (NEAR, 1, 1));
        assert_eq!(turns(&mut door, 20, (NEAR, 50, 150)), LEAST_SHARE);
        assert_eq!(turns(&mut door, 25, (NEAR, 1, 1)), door.overflow.share);
    }

    #[test]
    fn slow_handshakes_keep_nobody_out_while_the_links_show_no_queue() {
        for strain in [Strain::Congested, Strain::Full(50)] {
            let mut door = Door::default();
            turns(&mut door, 1, (NEAR, 1, 1));
            for _ in 0..100 {
                (0..30).for_each(|_| door.note_handshake(NEAR.into(), Duration::from_millis(150)));
                assert_eq!(door.end_turn(strain, Some(Duration::from_millis(5))), 1.0);
            }
        }
    }

    /// The figures are a gateway's whose links had been crowded out: 2,000 packets a second through a queue of 500,
    /// three quarters of them taken whatever it does, and five hosts whose HTTP calls keep failing.
    #[test]
    fn spared_hosts_cannot_keep_the_queue_overflowing() {
        let mut door = Door::default();
        let hosts = [1, 2, 3, 4, 5].map(|host| IpAddr::from([10, 1, 0, host]));
        for host in hosts {
            door.note_handshake(host, Duration::ZERO);
            door.spared.note_connection(host, false, Some(CallerId::default()));
        }
        let (mut queued, mut owed) = (500.0, 0.0);
        for turn in 0..400 {
            let queue = Duration::from_secs_f64(queued / 2000.0);
            assert!(turn < 60 || queued < 400.0, "after {turn} turns the queue is still {queue:?}");
            assert!(turn > 10 || door.overflow.share == 1.0, "a burst must cost no spared host its dial");
            assert!(turn != 20 || door.overflow.is_on, "HTTP connections must be closed after their answers");
            owed += door.overflow.share;
            let callers = if owed >= 1.0 { &hosts[..] } else { &[] };
            owed %= 1.0;
            callers.iter().for_each(|&host| door.note_handshake(host, queue));
            queued = (queued + 75.0 + 6.0 * callers.len() as f64 - 100.0).clamp(0.0, 500.0);
            door.end_turn(Strain::Congested, Some(queue));
        }
        assert_eq!(turns(&mut door, 50, (NEAR, 0, 0)), 1.0);
        assert!(!door.overflow.is_on);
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
        tcp::divert_dials(&twin, 0.25, &[NEAR.into()], 1.0).unwrap();
        assert!((10..=100).contains(&answered()));
        assert!(std::net::TcpListener::bind(address).is_err());
        tcp::divert_dials(&twin, 0.0, &[NEAR.into(), address.ip()], 1.0).unwrap();
        assert_eq!(answered(), 200, "this host is spared");
        tcp::divert_dials(&twin, 0.0, &[address.ip(), NEAR.into()], 0.25).unwrap();
        assert!((10..=100).contains(&answered()));
        tcp::divert_dials(&twin, 0.0, &[], 1.0).unwrap();
        drop(twin);
        assert_eq!(answered(), 200);
    }
}
