//! The cluster, this replica's place in it, and where the others are.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    sync::{
        OnceLock, RwLock, RwLockReadGuard, RwLockWriteGuard,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use gavel_core::{
    ClusterVersion, Lineage, Name, ReplicaId,
    consensus::{Member, Roster},
};

use crate::{peers::names::Names, trust::Trust};

/// Far more than a group has members.
const MOST_STRANGERS: usize = 256;

/// An id follows from the name, so a replica that has lost its disk still knows its own.
pub(crate) fn id_of(name: &str) -> ReplicaId {
    ReplicaId(digest(name).max(1))
}

fn digest(text: &str) -> u64 {
    u64::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
}

pub(crate) fn member(name: &str, address: &str) -> Member {
    Member { id: id_of(name), name: name.into(), address: address.into(), votes: true }
}

/// The group that these replicas would found.
pub(crate) fn founders(mut members: Vec<Member>) -> Roster {
    members.sort_by(|a, b| a.name.cmp(&b.name));
    let lineage = Lineage::of_founders(members.iter().map(|member| member.name.as_str()));
    Roster { lineage, members, removed: Vec::new() }
}

pub(crate) struct Group {
    pub(crate) cluster: String,
    pub(crate) own: Member,
    /// What `--peers` says. Its addresses come first, so that a replica can be moved.
    pub(crate) listed: Roster,
    /// Absent if it runs without security.
    pub(crate) trust: Option<Trust>,
    /// Connections are made from the address that is listened on, so that a firewall sees one address for a replica.
    pub(crate) source: OnceLock<IpAddr>,
    pub(crate) names: Names,
    learned: RwLock<Learned>,
    /// The cluster version, as far as this replica has applied the log.
    version: AtomicU32,
}

#[derive(Debug, Default)]
struct Learned {
    lineage: Option<Lineage>,
    members: Vec<Member>,
    removed: Vec<ReplicaId>,
    /// Those that have dialled this replica, or that it has been told of. A laggard's leader may be in no roster that it has.
    strangers: BTreeMap<ReplicaId, Member>,
}

impl Group {
    pub(crate) fn new(cluster: String, own: Member, listed: Roster, trust: Option<Trust>) -> Self {
        Self {
            cluster,
            own,
            listed,
            trust,
            source: OnceLock::new(),
            names: Names::default(),
            learned: RwLock::default(),
            version: ClusterVersion::FIRST.0.into(),
        }
    }

    fn read(&self) -> RwLockReadGuard<'_, Learned> {
        self.learned.read().expect("nothing panics under this lock")
    }

    fn write(&self) -> RwLockWriteGuard<'_, Learned> {
        self.learned.write().expect("nothing panics under this lock")
    }

    pub(crate) fn adopt(&self, roster: Roster) {
        let mut learned = self.write();
        (learned.lineage, learned.members, learned.removed) = (Some(roster.lineage), roster.members, roster.removed);
    }

    pub(crate) fn version(&self) -> ClusterVersion {
        ClusterVersion(self.version.load(Relaxed))
    }

    pub(crate) fn note_version(&self, version: ClusterVersion) {
        if version > self.version() {
            self.version.store(version.0, Relaxed);
        }
    }

    /// By the log or, while that has no roster, by `--peers`.
    pub(crate) fn has_member(&self, id: ReplicaId) -> bool {
        let logged = &self.read().members;
        if logged.is_empty() { &self.listed.members } else { logged }.iter().any(|member| member.id == id)
    }

    pub(crate) fn has_one_voter(&self) -> bool {
        self.read().members.iter().filter(|member| member.votes).count() == 1
    }

    /// The other members.
    pub(crate) fn others(&self) -> Vec<ReplicaId> {
        self.read().members.iter().map(|member| member.id).filter(|&id| id != self.own.id).collect()
    }

    pub(crate) fn note_stranger(&self, stranger: Member) {
        let strangers = &mut self.write().strangers;
        if strangers.len() >= MOST_STRANGERS {
            strangers.pop_first();
        }
        strangers.insert(stranger.id, stranger);
    }

    /// A replica whose disk is empty keeps to the first lineage that calls on it. Logs of two must never be mixed.
    pub(crate) fn admits(&self, lineage: Lineage) -> bool {
        *self.write().lineage.get_or_insert(lineage) == lineage
    }

    /// Whether it has its lineage only from a caller, and stores no roster of it.
    pub(crate) fn is_lineage_borrowed(&self) -> bool {
        let learned = self.read();
        learned.lineage.is_some() && learned.members.is_empty()
    }

    /// Unknown to a replica whose disk is empty, until it is called on.
    pub(crate) fn lineage(&self) -> Option<Lineage> {
        self.read().lineage
    }

    pub(crate) fn member(&self, id: ReplicaId) -> Option<Member> {
        let Learned { members, removed, strangers, .. } = &*self.read();
        // One that has been removed is sent nothing but that news, so it can be believed about where it is.
        let returned = strangers.get(&id).filter(|_| removed.contains(&id));
        returned
            .into_iter()
            .chain(&self.listed.members)
            .chain(members)
            .chain(strangers.get(&id))
            .find(|member| member.id == id)
            .cloned()
    }

    pub(crate) fn name(&self, id: ReplicaId) -> Name {
        self.member(id).map_or_else(|| id.to_string().into(), |member| member.name)
    }
}
