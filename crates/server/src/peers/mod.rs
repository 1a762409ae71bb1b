//! Traffic between replicas. Each sends on a connection of its own making, and fetches snapshots on another.

mod link;
pub(crate) mod names;
mod outbound;
mod pacer;
mod pipe;
mod porch;
mod repair;
mod scrub;
mod transfer;

use std::{
    collections::BTreeMap,
    io,
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use gavel_core::{
    Envelope, Input, Message, Need, ReplicaId,
    consensus::{Member, RaftBody},
};
use tokio::sync::Semaphore;

use crate::{
    disk::KeyKeeper,
    group::Group,
    handle::{Event, Handle},
    machine::{hurry, spawn},
    tcp,
};
use link::{Link, Purpose};
use outbound::{Heartbeat, Lanes, Outbound};
use porch::{Place, Porch};

const RECONNECT_AFTER: Duration = Duration::from_millis(25);
/// It doubles to this, since the dials to several dead replicas add up on a network that is full.
const SLOWEST_RECONNECT: Duration = Duration::from_millis(100);
/// A peer is sent many pulses a second, so one that is sent nothing for this long is no longer a peer.
const IDLE_FOR: Duration = Duration::from_secs(10);
const AFTER_REFUSAL: Duration = Duration::from_secs(2);
/// Enough for each peer's messages and a transfer, with room for connections that have not yet timed out.
const MAX_CONNECTIONS: usize = 64;

pub(crate) fn bind(address: Option<SocketAddr>, group: &Group) -> anyhow::Result<TcpListener> {
    let address = address.map_or_else(|| group.own.address.to_string(), |address| address.to_string());
    let listener = TcpListener::bind(&address)
        .inspect(|listener| tcp::send_bursts_at_once(listener.into()))
        .with_context(|| format!("cannot listen for replicas on {address}; free that port, or set --peer-listen"))?;
    let _ = group.source.set(listener.local_addr()?.ip());
    Ok(listener)
}

/// Whether a replica of that name is running at that address, and would work with this one. It blocks.
pub(crate) fn probe(group: &Group, member: &Member) -> io::Result<()> {
    Link::dial_member(group, member, Purpose::Probe).map(drop)
}

/// Whether any listed replica says that the group serves without this one. It blocks.
pub(crate) fn is_spare(group: &Group) -> bool {
    let ask = |member| {
        let mut link = Link::dial_member(group, member, Purpose::Transfer)?;
        link.send(&transfer::Request::CanSpare(group.own.id))?;
        link.receive()
    };
    let mut others = group.listed.members.iter().filter(|member| member.id != group.own.id);
    others.any(|member| matches!(ask(member), Ok(transfer::Reply::End)))
}

impl Lanes for Envelope {
    fn is_bulk(&self) -> bool {
        matches!(&self.message, Message::Raft(message) if message.is_catch_up())
    }

    fn heartbeat(&self) -> Option<Heartbeat> {
        match &self.message {
            Message::Pulse(..) => Some(Heartbeat::Pulse),
            Message::Raft(raft) if matches!(raft.body, RaftBody::Heartbeat { .. }) => Some(Heartbeat::Raft),
            Message::Bulletin(_) => Some(Heartbeat::Bulletin),
            _ => None,
        }
    }

    fn try_to_overtake(&mut self, bulk: &Self) -> bool {
        match (&mut self.message, &bulk.message) {
            (Message::Pulse(pulse, _), Message::Raft(append)) => {
                pulse.overtake(append);
                true
            }
            (Message::Raft(message), _) => !message.follows_appends(),
            _ => true,
        }
    }
}

struct Shared {
    group: Arc<Group>,
    core: Handle,
    keys: KeyKeeper,
    /// Each peer's latest connection to us.
    inbound: Mutex<BTreeMap<ReplicaId, Arc<TcpStream>>>,
    /// What this replica's heartbeats say of its own gateway.
    is_crowded: AtomicBool,
}

pub(crate) struct Peers {
    shared: Arc<Shared>,
    /// Each lasts as long as its thread.
    outbound: BTreeMap<ReplicaId, Weak<Outbound<Envelope>>>,
}

impl Peers {
    pub(crate) fn start(listener: TcpListener, group: Arc<Group>, core: Handle, keys: KeyKeeper) -> Self {
        let shared = Arc::new(Shared { group, core, keys, inbound: Mutex::default(), is_crowded: false.into() });
        let acceptor = shared.clone();
        spawn("peer-accept", move || acceptor.accept(&listener));
        let mender = shared.clone();
        spawn("archive-scrub", move || _ = mender.core.check(repair::run(&mender.keys, &mender.group, &mender.core)));
        Self { shared, outbound: BTreeMap::new() }
    }

    pub(crate) fn send(&mut self, to: ReplicaId, envelopes: Vec<Envelope>) {
        let mut concerns_leader = false;
        for envelope in &envelopes {
            if let Message::Pulse(pulse, report) = &envelope.message {
                self.shared.is_crowded.store(report.is_crowded, Relaxed);
                concerns_leader = pulse.leader == Some(to) || pulse.leader == Some(envelope.header.from);
            }
        }
        let outbound = self.outbound.entry(to).or_default();
        let live = outbound.upgrade().unwrap_or_else(|| {
            let (shared, new) = (self.shared.clone(), Arc::new(Outbound::new()));
            *outbound = Arc::downgrade(&new);
            let served = new.clone();
            spawn("peer-out", move || shared.keep_sending(to, &served));
            new
        });
        live.send(envelopes, self.shared.group.lineage());
        if concerns_leader {
            live.keep_alive();
        }
    }

    pub(crate) fn fetch_snapshot(&self, from: ReplicaId, need: Need) {
        let shared = self.shared.clone();
        spawn("snapshot-fetch", move || {
            let Shared { group, core, keys, .. } = &*shared;
            let link = Link::dial(group, from, Purpose::Transfer);
            match link.and_then(|link| transfer::receive(link, need, keys, core)) {
                Ok((snapshot, received)) => keys.adopt(snapshot, received, from),
                Err(error) => {
                    tracing::warn!(from = %group.name(from), %error, "could not fetch a snapshot");
                    core.send(Input::SnapshotFetched(from, None));
                }
            }
        });
    }
}

impl Shared {
    fn keep_sending(&self, peer: ReplicaId, outbound: &Outbound<Envelope>) {
        hurry();
        let name = &*self.group.name(peer);
        let (mut wanted_at, mut pause) = (Instant::now(), Duration::ZERO);
        while wanted_at.elapsed() < IDLE_FOR {
            let lineage = self.group.lineage();
            let dialled = Link::dial(&self.group, peer, Purpose::Messages);
            // What waited for a connection is out of date.
            if outbound.discard() {
                wanted_at = Instant::now();
            }
            pause = match dialled {
                Ok(link) => {
                    let Err(error) = outbound.serve(link, lineage, || self.group.lineage(), IDLE_FOR) else { return };
                    tracing::debug!(peer = name, %error, "lost the connection to a replica");
                    wanted_at = Instant::now();
                    Duration::ZERO
                }
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                    tracing::error!(peer = name, %error, "a replica refuses to talk to this one");
                    AFTER_REFUSAL
                }
                Err(_) => (2 * pause).clamp(RECONNECT_AFTER, SLOWEST_RECONNECT),
            };
            thread::sleep(pause);
        }
    }

    fn accept(self: Arc<Self>, listener: &TcpListener) {
        let (porch, greeted) = (Arc::new(Porch::default()), Arc::new(Semaphore::new(MAX_CONNECTIONS)));
        loop {
            match listener.accept() {
                Ok((socket, _)) => {
                    let Ok(place) = porch.admit(&socket) else { continue };
                    let (shared, greeted) = (self.clone(), greeted.clone());
                    spawn("peer-in", move || {
                        if let Err(error) = shared.serve(socket, place, &greeted) {
                            tracing::debug!(%error, "a replica's connection ended");
                        }
                    });
                }
                Err(_) => thread::sleep(RECONNECT_AFTER),
            }
        }
    }

    fn serve(&self, socket: TcpStream, place: Place, greeted: &Semaphore) -> io::Result<()> {
        let stop = |version| _ = self.core.check::<()>(Err(gavel_storage::Error::TooOld(version)));
        let answered = Link::answer(socket, &self.group, stop)?;
        let _counted = greeted.try_acquire().map_err(io::Error::other)?;
        drop(place);
        match answered {
            (link, peer, Purpose::Messages) => self.receive_all(link, peer),
            (link, _, Purpose::Transfer) => transfer::send(link, &self.keys, &self.core),
            (_, _, Purpose::Probe) => Ok(()),
        }
    }

    fn receive_all(&self, mut link: Link, peer: ReplicaId) -> io::Result<()> {
        hurry();
        let inbound = || self.inbound.lock().expect("nothing panics under this lock");
        let socket = Arc::new(link.socket().try_clone()?);
        socket.set_read_timeout(None)?;
        if let Some(earlier) = inbound().insert(peer, socket.clone()) {
            let _ = earlier.shutdown(Shutdown::Both);
        }
        // So that the messages of one packet share a step.
        let has_posted = Arc::new(AtomicBool::new(false));
        let (replica, is_undelivered) = (self.core.replica.clone(), has_posted.clone());
        link.pipe.before_waiting(move || {
            if is_undelivered.swap(false, Relaxed) {
                replica.deliver();
            }
        });
        let error = loop {
            // Each message would otherwise cost this machine a packet, which is a fifth of what a crowded leader has.
            if self.is_crowded.load(Relaxed) {
                tcp::acknowledge_with_answers((&*socket).into());
            }
            match link.receive_if_known::<Envelope>(|message_bytes| {
                self.core.send(Input::PeerSending { peer, message_bytes })
            }) {
                Ok(None) => self.core.send(Input::PeerAlive(peer)),
                Ok(Some(envelope)) if envelope.header.from == peer => {
                    self.core.replica.post_with(Event::Input(Input::Peer(envelope)), false);
                    has_posted.store(true, Relaxed);
                }
                Ok(Some(_)) => break io::Error::other("a message is not from the replica that connected"),
                Err(error) => break error,
            }
        };
        let _ = socket.shutdown(Shutdown::Both);
        if inbound().get(&peer).is_some_and(|latest| Arc::ptr_eq(latest, &socket)) {
            self.core.send(Input::PeerLost(peer));
        }
        Err(error)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;
    use crate::group::{founders, member};

    const PATIENCE: Duration = Duration::from_secs(20);

    /// A replica's peer port, and a way to greet it under any name.
    fn listen() -> (impl Sized, impl Fn(&str) -> Link) {
        let (core, events) = Handle::new();
        let (directory, keys) = crate::samples::key_keeper(&core);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let listening = member("a", &address.to_string());
        let (id, roster) = (listening.id, founders(vec![listening.clone()]));
        let group = move |own| Group::new("c".into(), own, roster.clone(), None);
        let peers = Peers::start(listener, Arc::new(group(listening)), core, keys);
        let dial = move |name: &str| {
            let (group, started) = (group(member(name, "127.0.0.1:1")), Instant::now());
            // A greeting has only a second, which a busy machine can miss.
            loop {
                match Link::dial(&group, id, Purpose::Messages) {
                    Ok(link) => return link,
                    Err(error) => assert!(started.elapsed() < PATIENCE, "{error}"),
                }
            }
        };
        ((peers, events, directory), dial)
    }

    fn is_closed(link: &Link) -> bool {
        link.socket().set_nonblocking(true).unwrap();
        !link.socket().read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }

    fn until(is_so: impl Fn() -> bool) {
        let started = Instant::now();
        while !is_so() {
            assert!(started.elapsed() < PATIENCE, "it is still open");
            thread::sleep(Duration::from_millis(5));
        }
    }

    /// The kernel ends the connection once a probe has gone unanswered for the user timeout.
    #[test]
    fn a_link_that_only_listens_probes_for_its_peer() {
        let (_port, dial) = listen();
        let link = dial("b");
        let socket = socket2::SockRef::from(link.socket());
        assert!(socket.keepalive().unwrap());
        let first_probe_after = socket.tcp_keepalive_time().unwrap();
        let given_up_after = socket.tcp_user_timeout().unwrap().unwrap().max(socket.tcp_keepalive_interval().unwrap());
        assert!(first_probe_after + given_up_after <= Duration::from_secs(4));
    }

    #[test]
    fn a_message_that_cannot_be_read_is_counted_and_the_link_stays_open() {
        let (_port, dial) = listen();
        let dropped = || crate::meters::METERS.dropped(crate::meters::Source::Replica);
        let (mut link, before) = (dial("b"), dropped());
        link.send(&"a later release's").unwrap();
        until(|| dropped() > before);
        assert!(!is_closed(&link));
    }

    #[test]
    fn only_so_many_replicas_stay_connected() {
        let (_port, dial) = listen();
        let links = Vec::from_iter((0..65).map(|n| dial(&n.to_string())));
        until(|| links.iter().any(is_closed));
    }

    #[test]
    fn an_oversized_frame_is_announced_before_any_of_its_body_has_come() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        sender.write_all(&[&(1u64 << 20).to_le_bytes()[..], &[0; 4]].concat()).unwrap();
        drop(sender);
        let mut pipe = pipe::Pipe::answer(listener.accept().unwrap().0, None).unwrap();
        pipe.end_greeting(PATIENCE).unwrap();
        let mut announced = Vec::new();
        assert!(Link::new(pipe).receive_if_known::<()>(|length| announced.push(length >> 20)).is_err());
        assert_eq!(announced, [1]);
    }

    #[test]
    fn a_frame_that_is_too_long_is_not_waited_for() {
        let (_port, dial) = listen();
        let link = dial("b");
        link.socket().write_all(&[&(32u64 << 20).to_le_bytes()[..], &[0; 4]].concat()).unwrap();
        until(|| is_closed(&link));
    }
}
