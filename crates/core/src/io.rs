//! Everything that goes into a [`Replica`](crate::Replica), and everything that it asks of its host.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Advice, CallerId, ClusterVersion, Epoch, Index, KeyId, LogTime, Mail, Name, Position, Record, ReplicaId, SessionId,
    StreamId, Tagged, Ticket, UnixMillis, WriteNumber,
    consensus::{Assurance, Entry, Header, Member, Pulse, RaftMessage, Roster, SavedGenerations, Write},
    mail::{ApplierToReplica, HandlerToReplica, ReplicaToApplier},
    state::{Parcel, ShelvedJob, Snapshot},
};

#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Since any fixed moment. It never goes back.
    pub monotonic: Duration,
    pub wall: UnixMillis,
}

#[derive(Debug)]
pub enum Input {
    Peer(Envelope),
    /// More of a long message from a peer has arrived.
    PeerSending {
        peer: ReplicaId,
        message_bytes: usize,
    },
    /// A peer has sent a keepalive, which shows only that its process runs.
    PeerAlive(ReplicaId),
    /// A peer's connection was closed from its side, which usually means that its process has died.
    PeerLost(ReplicaId),
    FromHandler(StreamId, Mail<HandlerToReplica>),
    FromApplier(Mail<ApplierToReplica>),
    /// Every write up to this one is durable and witnessed.
    Written(WriteNumber),
    /// Answers [`Output::ReadLog`], with no entries if they are gone.
    LogRead(Vec<Entry>),
    /// The disk no longer holds the entries up to this one.
    Trimmed(Index),
    SnapshotSaved(Index),
    /// The disk had no room for it.
    SnapshotSkipped,
    /// The saved snapshot is damaged, or needs a damaged page that a new one would not.
    SnapshotWanted,
    /// The data directory's version mark: as it was found at the start, and then in answer to [`Output::MarkVersion`].
    VersionMarked(ClusterVersion),
    /// Answers [`Output::FetchSnapshot`]. The snapshot, and the keys that it leaves out, are on this replica's disk.
    SnapshotFetched(ReplicaId, Option<Box<Snapshot>>),
    /// To be passed to every peer's host. See [`Replica::bulletins`](crate::Replica::bulletins).
    Announce(Bytes),
    Room(Room),
    /// An operator's word that the disk is current.
    TrustDisk(Assurance),
    /// At the start, if an earlier run's [`Output::StayOut`] still stands.
    StayOut,
    /// Hand over and finish, until [`Replica::has_stopped`](crate::Replica::has_stopped).
    Stop,
}

/// What the host has lately found of the room on disks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    /// On this replica's disk.
    pub free_bytes: Option<u64>,
    /// That is no more than what is kept for finishing open work.
    pub is_in_reserve: bool,
    /// No majority has room for new work.
    pub are_disks_full: bool,
    /// How much more log the disks can take, if it is all results that must be kept.
    pub result_bytes: Option<u64>,
    /// How much they can take of failed jobs' payloads, if they may have no room for those of all open jobs.
    pub dead_letter_bytes: Option<u64>,
}

/// They are performed in order.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "writes are common, and a box would cost each an allocation")]
pub enum Output {
    /// Best sent in one packet. Each may be lost, delayed or repeated.
    Send(ReplicaId, Vec<Envelope>),
    /// The log has a new roster, which says where its members are.
    Adopt(Roster),
    /// Where to find a replica that is in no roster of this one's.
    Introduce(Member),
    /// For the [`Board`](crate::Board).
    Post(Arc<Advice>),
    ToApplier(Mail<ReplicaToApplier>),
    Write(WriteNumber, Write),
    /// They must be durable before the next write is.
    SaveGenerations(SavedGenerations),
    /// Durably mark the data directory, so that a binary which does not support this cluster version refuses it.
    MarkVersion(ClusterVersion),
    /// Durably note that the data directory is of another history than the group's, until a person says otherwise.
    StayOut,
    /// Read back a run of committed entries of one epoch. Any number from one up will do.
    ReadLog {
        from: Position,
        through: Index,
    },
    Trim(Retention),
    /// Copy a peer's snapshot, and the finished keys that go with it.
    FetchSnapshot {
        from: ReplicaId,
        need: Need,
    },
}

/// Why a snapshot is fetched.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Need {
    LogIsGone,
    /// The log would do too, but finished work leaves far less in a snapshot, and need not be applied.
    Shortcut,
}

#[derive(Debug)]
pub struct LookUp {
    pub ticket: Ticket,
    pub caller: CallerId,
    pub is_for_read: bool,
    /// If the key is absent, the call adds work and ends none. It may then be declined for lack of disk.
    pub is_for_new_work: bool,
    /// If the key is absent, the call ends a job, and adds others or large parts. It may use part of the disks' reserve.
    pub is_for_follow_ups: bool,
    /// How many parts such a call adds. Their votes will need room.
    pub parts: usize,
    pub key: KeyId,
    /// The keys of the jobs that a transaction would enqueue.
    pub job_keys: Vec<KeyId>,
    /// The answer must take in every key that had finished by this entry.
    pub after: Index,
}

#[derive(Debug)]
pub struct Found {
    pub ticket: Ticket,
    pub record: Option<Box<Record>>,
    /// If the record is of a job that has been retried, the key of that retry.
    pub retried_as: Option<Box<crate::Key>>,
    /// If there is no record, the key's newest row on the shelf. Only the state can tell whether the job is still there.
    pub shelved: Option<Box<ShelvedJob>>,
    /// The position of the first of the job keys that has a record, or a row on the shelf.
    pub taken_job: Option<usize>,
    /// It takes in every key that had left memory by this entry, which is no earlier than [`LookUp::after`].
    pub through: Index,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub header: Header,
    pub message: Message,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Pulse(Box<Pulse>, PeerReport),
    Raft(RaftMessage),
    /// From a handler to the leader of an epoch, and good for no other.
    ToLeader(Epoch, Relay),
    /// From the leader of an epoch to a handler: your parcels from this number on have not arrived.
    Resend(Epoch, u64),
    /// Your removal from the group is committed.
    Removed,
    /// What the sender's host says of itself.
    Bulletin(Bytes),
    /// An append of this many bytes comes next. It is sent only to replicas that support cluster version 7.
    OversizedFollows(u32),
}

/// What a replica tells the others of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerReport {
    /// Where clients reach it.
    pub address: Name,
    /// Empty if it has none.
    pub zone: Name,
    /// The time of the last entry applied.
    pub time: LogTime,
    /// What its own wall clock reads.
    pub wall: UnixMillis,
    /// A replica that has applied fewer operations than this would catch up sooner by copying the sender's snapshot.
    pub shortcut_below: u64,
    pub is_serving: bool,
    /// A gateway that is linked to it is short of packets.
    pub is_congested: bool,
    /// Its embedded gateway is, and so its own machine.
    pub is_crowded: bool,
    /// Some gateway's streams have just lost their way to it.
    pub has_lost_streams: bool,
    /// How long the oldest committed entry has waited to be applied there, if it serves any stream.
    pub apply_delay: Duration,
    /// How many streams its embedded gateway has, if that could take more.
    pub embedded_streams: Option<u32>,
    /// The newest cluster version that it supports.
    pub newest_version: ClusterVersion,
    /// What it says only at times, and whatever later releases add.
    pub tagged: Tagged,
}

/// In each, `oldest` is the number of the oldest parcel that the handler still cares about.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Relay {
    /// Their numbers are consecutive.
    Parcels { oldest: u64, parcels: Vec<Parcel> },
    /// Every parcel below `next` has been sent.
    Sent { oldest: u64, next: u64 },
    /// These workers have been heard from.
    Alive(Vec<SessionId>),
    /// These workers are on congested gateways.
    Congested(Vec<SessionId>),
}

/// Which entries may be deleted, and which of those are worth their room.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Retention {
    /// Entries up to this one may go.
    pub snapshot: Index,
    /// A follower is waiting for those after this one.
    pub wanted_after: Index,
    /// One may soon ask for those after this one.
    pub useful_after: Index,
    /// Open work needs the room, so only what a follower is waiting for is kept.
    pub is_room_needed: bool,
}

impl Retention {
    /// Nobody is waiting, and any entry may be asked for.
    pub fn within_budget(snapshot: Index) -> Self {
        Self { snapshot, wanted_after: snapshot, useful_after: Index(0), is_room_needed: false }
    }
}
