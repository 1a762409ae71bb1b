//! Holds a replica to the votes and acknowledgements that it has given this one.
//!
//! `rollback` knows only of entries that a replica has learned to be committed. But within a generation its term never
//! falls, and within a term it keeps all that it has acknowledged. Whoever later hears otherwise from it retires that
//! generation, by raising it as little as can be. `generation` then saves and spreads the news, and the disk gives way.

use std::time::Duration;

use gavel_types::{BootId, Epoch, Generation, Generations, Index, ReplicaId};

use super::{Consensus, Header, Pulse, RaftBody, RaftMessage};

#[derive(Clone, Copy, Debug)]
pub(super) struct Promise {
    generation: Generation,
    /// The term, and how much of that term's log it has stored.
    reach: (Epoch, Index),
    heard_at: Duration,
    /// The last run that is known to have kept it.
    kept_by: BootId,
}

impl Consensus {
    pub(super) fn note_promise(&mut self, header: Header, message: &RaftMessage) {
        let reach = match message.body {
            RaftBody::Appended { through } => (message.term, through),
            RaftBody::Vote { pre: false, granted: true } => (message.term, Index(0)),
            _ => return,
        };
        let Header { from, generation, from_boot: kept_by, counts, .. } = header;
        if let Some(peer) = self.peers.get_mut(&from).filter(|_| counts)
            && peer.promise.is_none_or(|last| (last.generation, last.reach) < (generation, reach))
        {
            peer.promise = Some(Promise { generation, reach, heard_at: self.now, kept_by });
        }
    }

    pub(super) fn check_promise(&mut self, header: Header, pulse: &Pulse) {
        let promise = self.peers.get_mut(&header.from).and_then(|peer| peer.promise.as_mut());
        // Only the echo shows that the pulse is the later of the two, since runs share no clock.
        let Some(promise) = promise.filter(|promise| header.you_wrote_at > Some(promise.heard_at)) else { return };
        promise.kept_by = header.from_boot;
        let is_bound = header.generation == promise.generation && pulse.confirmed && pulse.votes;
        if is_bound
            && (pulse.term, pulse.last.index) < promise.reach
            && !self.is_superseded(header.from, header.generation)
        {
            tracing::warn!("another replica has forgotten a vote or an acknowledgement; taking its disk for stale");
            let next = Generation { boot: BootId(header.generation.boot.0.saturating_add(1)), ..header.generation };
            self.learn_generations(&Generations([(header.from, next)].into()));
        }
    }

    /// Such a run is sent nothing but pulses, since a term or an entry would cover up what it has forgotten.
    pub(super) fn has_yet_to_keep_promise(&self, id: ReplicaId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.promise.is_some_and(|promise| Some(promise.kept_by) != peer.boot))
    }
}
