//! Ignores some dials while a crowd has filled this replica's way out.
//!
//! Answering a dial takes about five packets, even to say no, and they share one queue with the log's. Once that
//! overflows, TCP slows the replicas' links to a crawl, fronts close, and more streams dial. A dial that is ignored costs
//! nothing: its client tries again in a second, or finds a replica that has room.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use gavel_core::Replica;
use tokio::net::{TcpListener, TcpStream};

use crate::{handle::Handle, tcp};

const TURN: Duration = Duration::from_millis(50);
/// Well short of the 200 ms after which clients send everything again, and each repeat has to be acknowledged.
const LONG_QUEUE: Duration = Duration::from_millis(100);
/// The share that is let in shrinks by the first at each turn while the queue is long, and otherwise grows by the second.
const CUT: f64 = 0.7;
const RISE: f64 = 0.04;
const LEAST_SHARE: f64 = 0.05;
/// With few let in, a turn without a dial does not show that the queue has gone.
const QUIET_TURNS: u32 = 6;

/// Time enough to connect to the other replicas through a full network, and then to elect a leader.
const HEAR_WITHIN: Duration = Duration::from_millis(700);
/// 2.5 s are promised, which must also cover reading the disk.
const SERVE_WITHIN: Duration = Duration::from_millis(1500);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// A replica that has just started may be the one that a whole crowd is dialling. It needs its network for the election.
pub(super) async fn wait_to_open(core: &Handle) {
    let started = Instant::now();
    while core.inspect(patience).await.is_some_and(|patience| started.elapsed() < patience) {
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

fn patience(replica: &Replica) -> Duration {
    match replica.refusal() {
        Some(_) if replica.is_any_mobbed() => SERVE_WITHIN,
        // The mobbed are the last to get through, and one that restarted with this one is the first.
        Some(_) if !replica.has_all_gossip() => HEAR_WITHIN,
        _ => Duration::ZERO,
    }
}

#[derive(Default)]
pub(super) struct Doorman {
    /// The quickest handshake of this turn. A far client makes only its own slow; our queue makes them all so.
    handshake: Mutex<Option<Duration>>,
}

impl Doorman {
    pub(super) fn note_arrival(&self, socket: &TcpStream) {
        let is_local = socket.peer_addr().ok().map(|it| it.ip()) == socket.local_addr().ok().map(|it| it.ip());
        if let Some(took) = tcp::round_trip(socket.into()).filter(|_| !is_local) {
            let mut handshake = self.handshake.lock().expect("nothing panics under this lock");
            *handshake = Some(handshake.map_or(took, |other| other.min(took)));
        }
    }

    /// Never returns.
    pub(super) async fn keep(&self, listener: &TcpListener, core: &Handle) {
        let (mut door, mut has_warned) = (Door::default(), false);
        loop {
            tokio::time::sleep(TURN).await;
            let handshake = self.handshake.lock().expect("nothing panics under this lock").take();
            let before = door.share;
            match door.has_long_queue(handshake) {
                // A short rush, as when one replica fails, is over sooner than an ignored dial would be repeated.
                Some(true) if core.inspect(Replica::is_any_mobbed).await == Some(true) => door.narrow(),
                Some(_) => door.widen(),
                None => {}
            }
            if door.share != before
                && let Err(error) = tcp::answer_dials(listener.into(), door.share)
                && !std::mem::replace(&mut has_warned, true)
            {
                tracing::warn!(%error, "the network is full, but dials cannot be ignored; this kernel needs CAP_NET_ADMIN for that");
            }
        }
    }
}

struct Door {
    share: f64,
    quickest_ever: Duration,
    quiet_turns: u32,
}

impl Default for Door {
    fn default() -> Self {
        Self { share: 1.0, quickest_ever: Duration::MAX, quiet_turns: 0 }
    }
}

impl Door {
    /// None if this turn does not tell.
    fn has_long_queue(&mut self, handshake: Option<Duration>) -> Option<bool> {
        let Some(took) = handshake else {
            self.quiet_turns = self.quiet_turns.saturating_add(1);
            return (self.quiet_turns >= QUIET_TURNS).then_some(false);
        };
        (self.quiet_turns, self.quickest_ever) = (0, self.quickest_ever.min(took));
        Some(took > self.quickest_ever + LONG_QUEUE)
    }

    fn narrow(&mut self) {
        self.share = (self.share * CUT).max(LEAST_SHARE);
    }

    fn widen(&mut self) {
        self.share = (self.share + RISE).min(1.0);
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    };

    use gavel_core::{
        BootId, Epoch, Index, Input, Message, Now, Output, ReplicaId, UnixMillis,
        consensus::{HardState, Identity, Member, RecoveredLog, Roster, Standing},
    };
    use socket2::{Domain, SockRef, Socket, Type};

    use super::*;

    /// That of one of three replicas, when only so many are running, and their disks have yet to answer.
    fn patience_among(running: u64, is_mobbed: bool) -> Duration {
        let now = |millis| Now { monotonic: Duration::from_millis(millis), wall: UnixMillis(0) };
        let member = |id| Member { id: ReplicaId(id), name: "a".into(), address: "a".into(), votes: true };
        let founders = Roster { members: (1..=3).map(member).collect(), ..Roster::default() };
        let mut replicas = Vec::from_iter((1..=running).map(|id| {
            let identity = Identity { id: ReplicaId(id), boot: BootId(id), founders: founders.clone() };
            let hard = HardState { term: Epoch(0), vote: None, commit: Index(0), standing: Standing::Confirmed };
            let log = RecoveredLog { hard, base: Index(0), entries: Vec::new() };
            Replica::new(&identity, Default::default(), log, None, now(0))
        }));
        for (millis, from) in (0..200).zip((0..replicas.len()).cycle()) {
            let mut outputs = Vec::new();
            replicas[from].advance(now(millis));
            replicas[from].drain(&mut |output| outputs.push(output));
            for output in outputs {
                let Output::Send(ReplicaId(to), envelopes) = output else { continue };
                for mut envelope in envelopes.into_iter().filter(|_| to <= running) {
                    if let Message::Pulse(_, gossip) = &mut envelope.message {
                        gossip.is_mobbed = is_mobbed;
                    }
                    replicas[to as usize - 1].handle(Input::Peer(envelope));
                }
            }
        }
        patience(&replicas[0])
    }

    #[test]
    fn a_replica_waits_to_listen_until_it_has_heard_from_all_and_longer_if_any_is_mobbed() {
        let (zero, hear, serve) = (Duration::ZERO, HEAR_WITHIN, SERVE_WITHIN);
        assert_eq!([1, 2, 3].map(|running| patience_among(running, true)), [hear, serve, serve]);
        assert_eq!([1, 2, 3].map(|running| patience_among(running, false)), [hear, hear, zero]);
    }

    #[test]
    fn only_a_rise_over_the_quickest_handshake_is_a_queue_and_a_short_silence_tells_nothing() {
        let (mut door, ms) = (Door::default(), |millis| Some(Duration::from_millis(millis)));
        assert_eq!([150, 240, 260].map(|millis| door.has_long_queue(ms(millis))), [false, false, true].map(Some));
        assert_eq!([(); 6].map(|()| door.has_long_queue(None)), [None, None, None, None, None, Some(false)]);
    }

    #[test]
    fn it_never_shuts_and_is_wide_open_again_within_25_turns() {
        let mut door = Door::default();
        (0..1000).for_each(|_| door.narrow());
        assert!((0.01..0.1).contains(&door.share));
        (0..25).for_each(|_| door.widen());
        assert_eq!(door.share, 1.0);
    }

    #[test]
    fn the_kernel_ignores_its_share_of_others_dials_and_nothing_else() {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        SockRef::from(&listener).listen(1024).unwrap();
        let answered = |from: u8| {
            let dials = Vec::from_iter((0..200).map(|_| {
                let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None).unwrap();
                socket.bind(&SocketAddr::from(([127, 0, 0, from], 0)).into()).unwrap();
                let _ = socket.connect(&listener.local_addr().unwrap().into());
                socket
            }));
            std::thread::sleep(Duration::from_millis(50));
            dials.iter().filter(|socket| socket.peer_addr().is_ok()).count()
        };
        match tcp::answer_dials((&listener).into(), 0.25) {
            Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => {
                return eprintln!("*** NOT RUN: this kernel lets only CAP_NET_ADMIN filter a listener");
            }
            outcome => outcome.unwrap(),
        }
        assert!((20..=100).contains(&answered(2)));
        assert_eq!(answered(1), 200);
        tcp::answer_dials((&listener).into(), 1.0).unwrap();
        assert_eq!(answered(2), 200);
    }

    #[test]
    fn a_listener_for_both_families_answers_its_own_machine_in_either() {
        let listen = || {
            let listener = Socket::new(Domain::IPV6, Type::STREAM, None)?;
            listener.set_only_v6(false)?;
            listener.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)).into())?;
            listener.listen(8)?;
            std::net::UdpSocket::bind((Ipv6Addr::LOCALHOST, 0))?;
            tcp::answer_dials((&listener).into(), 1e-9).map(|()| std::net::TcpListener::from(listener))
        };
        let listener = match listen() {
            Err(error) if error.kind() != std::io::ErrorKind::InvalidInput => {
                return eprintln!("*** NOT RUN: it needs IPv6, and the right to filter a listener: {error}");
            }
            outcome => outcome.unwrap(),
        };
        let dial = |from: IpAddr, to: IpAddr| {
            let to = SocketAddr::new(to, listener.local_addr().unwrap().port());
            let socket = Socket::new(Domain::for_address(to), Type::STREAM, None).unwrap();
            socket.bind(&SocketAddr::new(from, 0).into()).unwrap();
            socket.connect_timeout(&to.into(), Duration::from_millis(300)).map(|()| socket)
        };
        for own in [IpAddr::from(Ipv6Addr::LOCALHOST), IpAddr::from(Ipv4Addr::LOCALHOST)] {
            dial(own, own).expect("its own machine must be answered").write_all(b"x").unwrap();
            listener.accept().unwrap().0.read_exact(&mut [0]).unwrap();
        }
        assert!(dial([127, 0, 0, 2].into(), Ipv4Addr::LOCALHOST.into()).is_err());
    }
}
