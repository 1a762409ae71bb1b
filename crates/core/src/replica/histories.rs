//! Keeps replicas of two histories apart.
//!
//! Raft matches logs by epoch and index, and those repeat once a majority has run on old disks. So each heartbeat has
//! the end of its sender's [`History`], and nothing else is taken from a peer until that has been compared. Only the
//! one that is further on can always tell, so each heartbeat also says what its sender has found.
//!
//! A replica that this leaves without a majority *stays out* until a person says otherwise. Its disk may hold the only
//! copy of lost work.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::Replica;
use crate::{
    BootId, ClusterVersion, Continuity, Envelope, Excerpt, History, Index, Message, Name, Output, PeerReport,
    ReplicaId, Tag, compression,
    consensus::{Entry, Header, Pulse},
    state::{Image, reign_named_by},
};

/// It is in no log or snapshot, and a release that does not know it skips it, so it is sent at any cluster version.
const ACCOUNT: Tag<Account> = Tag::new(ClusterVersion::EIGHTH, 221);
/// A peer that has been cut off for longer may have followed other disks meanwhile.
const COMPARED_FOR: Duration = Duration::from_secs(1);

/// What a replica tells one peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Account {
    excerpt: Excerpt,
    committed: Index,
    /// The run that the message is addressed to is of another history.
    finds_you_foreign: bool,
    stays_out: bool,
}

/// What is known of one run of a peer, from its latest heartbeat.
struct Compared {
    boot: BootId,
    written_at: Duration,
    heard_at: Duration,
    /// Absent if it runs 0.4.0.
    account: Option<Account>,
    /// By this replica's finding, or by its own.
    is_foreign: bool,
}

pub(super) struct Histories {
    /// Of the log as it has been sent to the disk, which can be a step behind consensus.
    own: History,
    committed: Index,
    peers: BTreeMap<ReplicaId, Compared>,
    pub(super) stays_out: bool,
}

impl Histories {
    pub(super) fn new(snapshot: &Image, entries: &[Entry]) -> Self {
        let own = snapshot.history();
        let mut histories = Self { committed: own.last(), own, peers: BTreeMap::new(), stays_out: false };
        histories.append(entries);
        histories
    }

    pub(super) fn append(&mut self, entries: &[Entry]) {
        for entry in entries {
            self.own.append(entry.position, || reign_named_by(&compression::expand(entry.clone())));
        }
    }

    pub(super) fn restart_from(&mut self, snapshot: &Image) {
        self.own = snapshot.history();
        self.committed = self.own.last();
    }

    /// Every entry that consensus has must have been appended.
    pub(super) fn commit(&mut self, committed: Index) {
        if std::mem::replace(&mut self.committed, committed) != committed {
            self.own.trim(committed);
        }
    }

    fn contradicts(&self, Account { excerpt, committed, .. }: &Account) -> bool {
        let is_other = match self.own.through(self.committed).continues(excerpt.latest.through(*committed)) {
            Continuity::Continues | Continuity::FallsShort => false,
            Continuity::Diverges => true,
            // An excerpt does not reach back to a laggard, so then the peer decides.
            Continuity::Unproved => self.committed >= *committed,
        };
        is_other || self.own.has_rival_in(excerpt)
    }

    /// Release 0.4.0 gives no account, so only an entry that both have committed, in different epochs, shows it up.
    fn contradicts_positions(&self, &Pulse { applied, last, .. }: &Pulse) -> bool {
        let epoch = self.own.epoch_at(applied.min(self.committed));
        epoch.is_some_and(|epoch| {
            epoch > last.epoch || (epoch < last.epoch && applied == last.index && applied <= self.committed)
        })
    }

    pub(super) fn shuns(&self, peer: ReplicaId) -> bool {
        let is_out = |peer: &Compared| peer.is_foreign || peer.account.as_ref().is_some_and(|it| it.stays_out);
        self.stays_out || self.peers.get(&peer).is_some_and(is_out)
    }

    /// Whether a message that is no heartbeat may be taken.
    pub(super) fn admits(&self, header: Header) -> bool {
        let is_compared =
            |peer: &Compared| peer.boot == header.from_boot && header.written_at < peer.written_at + COMPARED_FOR;
        !self.shuns(header.from) && self.peers.get(&header.from).is_some_and(is_compared)
    }
}

impl Replica {
    /// Must see each heartbeat before consensus does. So whoever is addressed by its boot id has been compared.
    pub(super) fn compare_histories(&mut self, header: Header, pulse: &Pulse, report: &PeerReport) {
        let Header { from, from_boot: boot, written_at, to_boot, .. } = header;
        let last = self.histories.peers.get(&from).filter(|last| last.boot == boot);
        if last.is_some_and(|last| written_at < last.written_at) {
            return;
        }
        let (account, was_foreign) = (report.tagged.get(&ACCOUNT), last.is_some_and(|last| last.is_foreign));
        let is_foreign = match &account {
            Some(it) => self.histories.contradicts(it) || (it.finds_you_foreign && to_boot == Some(self.boot)),
            None => was_foreign || self.histories.contradicts_positions(pulse),
        };
        if is_foreign && !was_foreign {
            let replica = self.roster().member(from).map(|member| member.name.as_str());
            tracing::error!(
                replica,
                "that replica's disk holds another history than this one's; keeping apart from it"
            );
        }
        self.histories.peers.insert(from, Compared { boot, written_at, heard_at: self.uptime, account, is_foreign });
    }

    pub(super) fn send_heartbeat(&mut self, to: ReplicaId, mut report: PeerReport) {
        let Histories { own, committed, peers, stays_out } = &self.histories;
        // This replica may have got further since, and a finding that is only repeated would never end.
        let theirs = peers.get(&to).and_then(|peer| peer.account.as_ref());
        let account = Account {
            excerpt: own.excerpt(*committed),
            committed: *committed,
            finds_you_foreign: theirs.is_some_and(|it| self.histories.contradicts(it)),
            stays_out: *stays_out,
        };
        let (header, pulse) = if account.finds_you_foreign || self.histories.shuns(to) {
            self.consensus.foreign_pulse(to)
        } else {
            (self.consensus.header(to), self.consensus.pulse(to))
        };
        report.tagged = report.tagged.with(&ACCOUNT, Some(account));
        let message = Message::Pulse(Box::new(pulse), report);
        self.outgoing.entry(to).or_default().push(Envelope { header, message });
    }

    /// Is called with each heartbeat.
    pub(super) fn review_histories(&mut self, peers: &[ReplicaId], out: &mut impl FnMut(Output)) {
        self.histories.peers.retain(|peer, _| peers.contains(peer));
        if !self.histories.stays_out && !self.roster().has_majority(|voter| !self.is_foreign(voter)) {
            self.stay_out();
            out(Output::StayOut);
        }
    }

    pub(super) fn stay_out(&mut self) {
        tracing::error!("{}", super::health::OF_ANOTHER_HISTORY);
        self.histories.stays_out = true;
    }

    fn is_foreign(&self, id: ReplicaId) -> bool {
        self.histories.peers.get(&id).is_some_and(|peer| peer.is_foreign && self.uptime < peer.heard_at + COMPARED_FOR)
    }

    /// The members that are running, and are kept apart from this replica for their own disks' sake.
    pub fn of_other_histories(&self) -> Vec<Name> {
        let is_heard = |id| self.histories.peers.get(&id).is_some_and(|it| self.uptime < it.heard_at + COMPARED_FOR);
        let others = self.roster().members.iter().filter(|member| !self.stays_out() && is_heard(member.id));
        others.filter(|member| self.histories.shuns(member.id)).map(|member| member.name.clone()).collect()
    }

    /// Whether nothing may be taken from this peer.
    pub fn shuns(&self, peer: ReplicaId) -> bool {
        self.histories.shuns(peer)
    }

    pub fn stays_out(&self) -> bool {
        self.histories.stays_out
    }
}
