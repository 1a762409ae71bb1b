//! One TCP connection between two replicas: a greeting, and then checksummed frames.
//!
//! Releases run side by side during an upgrade, and fields are known only by their positions. So no message ever gains,
//! loses or changes one: a newer reader could not decode what an older replica sends. There are two ways to say more.
//! A heartbeat takes [`Tagged`](gavel_core::Tagged) fields. And a new kind of message may go at the end of its enum: an
//! older reader drops and counts it, so unless it is harmless to miss, it is sent only once the cluster version allows.

use std::{
    io::{self, Read},
    net::{IpAddr, Ipv4Addr, SocketAddr, TcpStream},
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, Instant},
};

use gavel_core::{
    ClusterVersion, Lineage, ReplicaId,
    consensus::{Member, OVERSIZED_BYTES},
};
use gavel_storage::frame;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use socket2::{Domain, Socket, TcpKeepalive, Type};

use super::{pacer::Pacer, pipe::Pipe};
use crate::{
    group::{self, Group},
    meters::{METERS, Source},
    tcp,
};

/// The versions of the replicas' protocol that this build speaks. What it may say follows the cluster version.
const VERSIONS: RangeInclusive<u32> = 11..=11;
const FRAME_BYTES: usize = 32 << 20;
/// The room for a frame starts at this, and doubles as it is filled. So a length alone takes no memory.
const FIRST_ROOM_BYTES: usize = 4 << 10;
/// So that a long frame on a thin link is not taken for silence.
const PROGRESS_EVERY: Duration = Duration::from_millis(5);
/// A full network can take most of this over a round trip, and that is no time to be without a link.
const CONNECT_WITHIN: Duration = Duration::from_millis(900);
/// TCP's own retries back off for minutes. A fresh connection notices a healed network much sooner.
const UNACKNOWLEDGED_FOR: Duration = Duration::from_secs(2);
const TRANSFER_STALL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Purpose {
    Messages,
    /// A snapshot, or pages of the archive.
    Transfer,
    /// Only the greeting.
    Probe,
}

#[derive(Serialize, Deserialize)]
struct Greeting {
    cluster: String,
    lineage: Option<Lineage>,
    name: String,
    /// Where the dialler listens.
    address: String,
    to: ReplicaId,
    purpose: Purpose,
    /// The cluster version, as far as the dialler has applied the log, and the newest that it supports.
    version: ClusterVersion,
    newest_version: ClusterVersion,
    /// Left out unless it is true.
    #[serde(skip_serializing_if = "std::ops::Not::not", deserialize_with = "false_if_absent")]
    is_lineage_borrowed: bool,
}

fn false_if_absent<'de, D: serde::Deserializer<'de>>(from: D) -> Result<bool, D::Error> {
    Ok(bool::deserialize(from).unwrap_or_default())
}

pub(super) struct Link {
    pub(super) pipe: Pipe,
    incoming: Vec<u8>,
    outgoing: Vec<u8>,
    pacer: Pacer,
    /// Whoever has asked for a transfer. It is sent no more once it has left the group.
    reader: Option<(ReplicaId, Arc<Group>)>,
}

impl Link {
    pub(super) fn new(pipe: Pipe) -> Self {
        let pacer = Pacer::new(pipe.socket());
        Self { pipe, incoming: vec![0; FIRST_ROOM_BYTES], outgoing: Vec::new(), pacer, reader: None }
    }

    /// Fails with [`io::ErrorKind::InvalidInput`] if the two replicas are not set up to work together.
    pub(super) fn dial(group: &Group, to: ReplicaId, purpose: Purpose) -> io::Result<Self> {
        Self::dial_member(group, &group.member(to).ok_or(io::ErrorKind::AddrNotAvailable)?, purpose)
    }

    /// Tries each address of the member's host until one greets as that member. The others may be stale, or dark.
    pub(super) fn dial_member(group: &Group, member: &Member, purpose: Purpose) -> io::Result<Self> {
        let source = group.source.get().copied().unwrap_or(Ipv4Addr::UNSPECIFIED.into());
        let mut addresses = group.names.resolve(&member.address)?;
        addresses.sort_by_key(|address| address.is_ipv4() != source.is_ipv4());
        let mut errors = Vec::new();
        for address in addresses {
            match Self::dial_address(group, member, purpose, source, address) {
                Ok(link) => return Ok(link),
                Err(error) => errors.push(error),
            }
        }
        // A refusal says more than silence does.
        let most_telling = errors.into_iter().min_by_key(|error| error.kind() != io::ErrorKind::InvalidInput);
        Err(most_telling.unwrap_or(io::ErrorKind::AddrNotAvailable.into()))
    }

    fn dial_address(
        group: &Group,
        member: &Member,
        purpose: Purpose,
        source: IpAddr,
        address: SocketAddr,
    ) -> io::Result<Self> {
        let to = member.id;
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        let can_reach = address.is_ipv4() == source.is_ipv4() && (address.ip().is_loopback() || !source.is_loopback());
        if can_reach && !source.is_unspecified() {
            socket.bind(&SocketAddr::new(source, 0).into())?;
        }
        tcp::send_bursts_at_once((&socket).into());
        tcp::resend_early((&socket).into());
        socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_FOR))?;
        // Whoever fetches a snapshot only listens, and without probes could not tell a lost link from a slow sender.
        socket
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(UNACKNOWLEDGED_FOR).with_interval(UNACKNOWLEDGED_FOR))?;
        socket.connect_timeout(&address.into(), CONNECT_WITHIN)?;

        let mut link = Self::new(Pipe::dial(socket.into(), group.trust.as_ref(), &member.name)?);
        link.queue(&VERSIONS);
        let (name, address) = (group.own.name.to_string(), group.own.address.to_string());
        link.send(&Greeting {
            cluster: group.cluster.clone(),
            lineage: group.lineage(),
            name,
            address,
            to,
            purpose,
            version: group.version(),
            newest_version: ClusterVersion::NEWEST,
            is_lineage_borrowed: group.is_lineage_borrowed(),
        })?;
        let refused = |why| io::Error::new(io::ErrorKind::InvalidInput, why);
        let version = link.receive::<Result<u32, String>>()?.map_err(refused)?;
        negotiate(VERSIONS, version..=version).map_err(refused)?;
        link.pipe.end_greeting(TRANSFER_STALL)?;
        Ok(link)
    }

    /// `on_outdated` is told if a member says that the cluster's version is beyond this build's.
    pub(super) fn answer(
        socket: TcpStream,
        group: &Arc<Group>,
        on_outdated: impl FnOnce(ClusterVersion),
    ) -> io::Result<(Self, ReplicaId, Purpose)> {
        let mut link = Self::new(Pipe::answer(socket, group.trust.as_ref())?);
        let greeting = match negotiate(VERSIONS, link.receive()?) {
            Ok(version) => {
                let greeting = link.receive::<Greeting>()?;
                // Empty replicas would otherwise keep a lost cluster's lineage alive among themselves. This is no
                // refusal, so the dialler tries again soon.
                if greeting.is_lineage_borrowed && group.lineage().is_none() {
                    return Err(io::Error::other("neither replica holds a log yet"));
                }
                greeting.check(group, &link.pipe, on_outdated).map(|greeting| (version, greeting))
            }
            Err(why) => Err(why),
        };
        link.send(&greeting.as_ref().map(|(version, _)| version))?;
        link.pipe.end_greeting(TRANSFER_STALL)?;
        link.socket().set_write_timeout(Some(TRANSFER_STALL))?;
        let (_, Greeting { name, address, purpose, .. }) = greeting.map_err(io::Error::other)?;
        group.note_stranger(group::member(&name, &address));
        let id = group::id_of(&name);
        link.reader = matches!(purpose, Purpose::Transfer).then(|| (id, group.clone()));
        Ok((link, id, purpose))
    }

    pub(super) fn socket(&self) -> &TcpStream {
        self.pipe.socket()
    }

    pub(super) fn queue(&mut self, value: &impl Serialize) {
        frame::append(&mut self.outgoing, 0, value);
    }

    pub(super) fn queued_bytes(&self) -> usize {
        self.outgoing.len()
    }

    pub(super) fn flush(&mut self) -> io::Result<()> {
        if self.reader.as_ref().is_some_and(|(reader, group)| !group.has_member(*reader)) {
            return Err(io::Error::other("it has left the group"));
        }
        if self.reader.is_some() {
            return self.flush_bulk();
        }
        self.pipe.write_all(&self.outgoing)?;
        self.outgoing.clear();
        Ok(())
    }

    /// Yields the network to other traffic.
    pub(super) fn flush_bulk(&mut self) -> io::Result<()> {
        self.pacer.write_all(&mut self.pipe, &self.outgoing)?;
        self.outgoing.clear();
        Ok(())
    }

    /// Sends what it can without waiting. Unless that was all, [`Link::flush`] must follow.
    pub(super) fn try_flush(&mut self) -> io::Result<bool> {
        match self.pipe.write_at_once(&mut self.outgoing) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            written => written.map(|()| true),
        }
    }

    pub(super) fn send(&mut self, value: &impl Serialize) -> io::Result<()> {
        self.queue(value);
        self.flush()
    }

    pub(super) fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        self.receive_if_known(drop)?.ok_or_else(garbled)
    }

    /// Returns `None` for a frame that is intact, but is empty or holds something that this release does not know.
    ///
    /// While a frame is slow to arrive, `on_progress` is given its length now and then, if more of it has.
    pub(super) fn receive_if_known<T: DeserializeOwned>(
        &mut self,
        mut on_progress: impl FnMut(usize),
    ) -> io::Result<Option<T>> {
        let mut header = [0; frame::HEADER_BYTES];
        self.pipe.read_exact(&mut header)?;
        let length = frame::length(&header).filter(|&length| length <= FRAME_BYTES).ok_or_else(garbled)?;
        let mut filled = header.len();
        self.incoming[..filled].copy_from_slice(&header);
        // The rest may be a long way behind, since its copies to the other replicas begin at the same moment.
        if length > OVERSIZED_BYTES {
            on_progress(length);
        }
        let mut reported_at = Instant::now();
        while filled < length {
            if filled == self.incoming.len() {
                self.incoming.resize(2 * filled, 0);
            }
            let room = filled..length.min(self.incoming.len());
            match self.pipe.read(&mut self.incoming[room]) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                read => filled += read?,
            }
            if filled < length && reported_at.elapsed() >= PROGRESS_EVERY {
                reported_at = Instant::now();
                on_progress(length);
            }
        }
        let value = decode(&self.incoming[..length])?;
        if value.is_none() && length > frame::HEADER_BYTES {
            METERS.note_dropped(Source::Replica);
        }
        Ok(value)
    }
}

fn garbled() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a frame is garbled")
}

fn decode<T: DeserializeOwned>(frame: &[u8]) -> io::Result<Option<T>> {
    match frame::take(&mut &frame[..], 0) {
        Some((value, _)) => Ok(Some(value)),
        None => frame::take::<()>(&mut &frame[..], 0).map(|_| None).ok_or_else(garbled),
    }
}

/// The highest version that both speak. The error is for the dialler's log.
fn negotiate(ours: RangeInclusive<u32>, theirs: RangeInclusive<u32>) -> Result<u32, String> {
    let highest = *ours.end().min(theirs.end());
    if ours.contains(&highest) && theirs.contains(&highest) {
        return Ok(highest);
    }
    Err(format!("one speaks versions {ours:?} of the replicas' protocol, and the other {theirs:?}; upgrade the older"))
}

impl Greeting {
    /// The error is for the dialler's log.
    fn check(self, group: &Group, pipe: &Pipe, on_outdated: impl FnOnce(ClusterVersion)) -> Result<Self, String> {
        if !pipe.may_be(&self.name) {
            Err(format!("it was shown a certificate that is not {}'s; check --certs", self.name))
        } else if self.cluster != group.cluster {
            Err(format!("it is in cluster {:?}, not {:?}; check --cluster and --peers", group.cluster, self.cluster))
        } else if self.to != group.own.id || self.name == group.own.name {
            Err(format!("that address is {}'s; check --peers", group.own.name))
        } else if matches!(self.purpose, Purpose::Transfer) && !group.has_member(group::id_of(&self.name)) {
            Err(format!("it gives its data only to members of its group, and does not know {} as one", self.name))
        } else if self.lineage.is_some_and(|theirs| !group.admits(theirs)) {
            Err("it was founded with other names in --peers, or only one of the two is from a restored backup; \
                 a replica that joins a running cluster needs an empty directory, and no `gavel cluster init`. \
                 An empty one keeps to whichever calls it first; if that was the wrong one, empty it again"
                .into())
        } else if self.version > ClusterVersion::NEWEST {
            if group.has_member(group::id_of(&self.name)) && !matches!(self.purpose, Purpose::Probe) {
                on_outdated(self.version);
            }
            Err(format!("the cluster is at {}; upgrade gavel on {}", self.version.beyond_this_build(), group.own.name))
        } else if self.newest_version < ClusterVersion::OF_LAST_RELEASE {
            Err(format!("it does not run beside a release from before 0.4.0; upgrade gavel on {}", self.name))
        } else if self.newest_version < group.version() {
            let (version, Self { name, newest_version, .. }) = (group.version(), self);
            Err(format!(
                "the cluster is at cluster version {version}, and {name} supports only up to {newest_version}; upgrade \
                 gavel on {name}"
            ))
        } else {
            Ok(self)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_releases_settle_on_the_highest_version_that_they_share() {
        assert_eq!(negotiate(8..=9, 9..=11), Ok(9));
        assert_eq!(negotiate(8..=11, 8..=8), Ok(8));
        assert!(negotiate(8..=9, 10..=11).is_err() && negotiate(10..=11, 8..=9).is_err());
    }

    #[test]
    fn a_replica_with_short_key_digests_is_refused() {
        assert!(negotiate(VERSIONS, 8..=8).unwrap_err().contains("upgrade the older"));
    }

    /// A message that has gained, lost or changed a field fails one way or the other.
    #[test]
    fn what_released_replicas_sent_is_read_and_would_be_written_the_same() {
        fn check<T: Serialize + DeserializeOwned>(frames: &mut &[u8]) {
            let (before, mut written) = (*frames, Vec::new());
            let (value, _) = frame::take::<T>(frames, 0).expect("see fixtures/README.md");
            frame::append(&mut written, 0, &value);
            assert_eq!(written, before[..before.len() - frames.len()], "see fixtures/README.md");
        }
        let read = |name| {
            let path = |format| format!("{}/../../fixtures/format-{format}/{name}", env!("CARGO_MANIFEST_DIR"));
            [5, 6, 7].map(|format| std::fs::read(path(format)).unwrap()).concat()
        };
        let [greetings, messages] = ["greetings", "messages"].map(read);
        let (mut greetings, mut messages) = (&greetings[..], &messages[..]);
        assert!(!greetings.is_empty() && !messages.is_empty());
        while !greetings.is_empty() {
            check::<RangeInclusive<u32>>(&mut greetings);
            check::<Greeting>(&mut greetings);
        }
        while !messages.is_empty() {
            check::<gavel_core::Envelope>(&mut messages);
        }
    }

    #[test]
    fn what_a_later_release_adds_is_ignored_and_damage_is_not() {
        #[derive(Debug, PartialEq, Deserialize)]
        enum Older {
            Known(u8),
        }
        #[derive(Serialize)]
        enum Newer {
            Known(u8, &'static str),
            Added,
        }
        let framed = |message| {
            let mut bytes = Vec::new();
            frame::append(&mut bytes, 0, &message);
            bytes
        };
        let mut extended = framed(Newer::Known(7, "a new field"));
        assert_eq!(decode(&extended).unwrap(), Some(Older::Known(7)));
        assert_eq!(decode::<Older>(&framed(Newer::Added)).unwrap(), None);
        *extended.last_mut().unwrap() ^= 1;
        assert!(decode::<Older>(&extended).is_err());
    }
}
