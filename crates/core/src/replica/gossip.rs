//! What the fronts tell each other with each pulse, and what this one does about it.

use std::time::Duration;

use super::Replica;
use crate::{
    Gossip, Message, Name, Output, ReplicaId,
    consensus::Consensus,
    front::{Neighbour, Outlook},
};

const NEWS_SPREADS_WITHIN: Duration = Duration::from_millis(500);

/// What is fresh of the gossip.
pub(super) fn in_touch<'a>(
    gossip: impl IntoIterator<Item = (&'a ReplicaId, &'a Gossip)>,
    consensus: &Consensus,
) -> impl Iterator<Item = (ReplicaId, &'a Gossip)> {
    gossip.into_iter().map(|(&peer, gossip)| (peer, gossip)).filter(|&(peer, _)| consensus.is_in_touch(peer))
}

impl Replica {
    pub(super) fn exchange_gossip(&mut self, out: &mut impl FnMut(Output)) {
        let own = Gossip {
            address: self.settings.address.clone(),
            time: self.state.time(),
            shortcut_below: self.snapshots.shortcut_below,
            streams: self.front.refusal().is_none().then(|| self.front.streams()),
            census: self.front.census(),
            is_strained: self.front.is_strained(),
            is_stalled: self.front.refusal().is_some()
                || self.consensus.leader().is_none()
                || !self.consensus.has_majority(),
            waiting: self.front.waiting(),
        };
        let peers: Vec<_> = self.consensus.peers().collect();
        self.gossip.retain(|peer, _| peers.contains(peer));
        if let Some(sequencer) = &mut self.sequencer
            && (own.is_strained || in_touch(&self.gossip, &self.consensus).any(|(_, gossip)| gossip.is_strained))
        {
            sequencer.note_strain(self.now);
        }
        self.announce_addresses();
        self.survey_fronts();
        self.look_for_service();
        self.watch_for_standstill();
        self.take_any_shortcut(out);
        for peer in peers {
            self.post(peer, Message::Pulse(self.consensus.pulse(peer), own.clone()));
        }
    }

    fn survey_fronts(&mut self) {
        let leader = self.consensus.leader();
        let serving = in_touch(&self.gossip, &self.consensus).filter_map(|(peer, gossip)| {
            let Gossip { address, streams, census, .. } = gossip;
            Some(Neighbour { address, streams: (*streams)?, census, leads: leader == Some(peer) })
        });
        // During an election, nobody knows who will want to be spared.
        self.front.survey(leader == Some(self.id), &serving.filter(|_| leader.is_some()).collect::<Vec<_>>());
    }

    pub(super) fn look_for_service(&mut self) {
        // The others have probably just lost the same majority, and have yet to say so.
        let is_news = self.health.outnumbered_since.is_some_and(|since| self.uptime < since + NEWS_SPREADS_WITHIN);
        let others = || in_touch(&self.gossip, &self.consensus).map(|(_, gossip)| gossip);
        let (stalled, serving): (Vec<_>, Vec<_>) = others().partition(|gossip| gossip.is_stalled || is_news);
        let stalled = stalled.iter().map(|gossip| &gossip.address);
        // An address that two replicas give is a balancer's, and may lead to one that is serving.
        let own = &self.settings.address;
        let is_one_replicas = |address: &&Name| {
            let given = self.gossip.values().map(|gossip| &gossip.address).chain([own]);
            given.filter(|other| other == address).count() == 1
        };
        let stalled = [own].into_iter().chain(stalled).filter(is_one_replicas).cloned();
        self.front.note_outlook(Outlook {
            stalled: if is_one_replicas(&own) { stalled.collect() } else { Default::default() },
            serving: serving.len(),
            waiting: others().map(|gossip| gossip.waiting).sum(),
        });
    }

    /// Whether other fronts are serving, all with ease, and so could take this one's streams.
    pub(super) fn others_have_room(&self) -> bool {
        let mut serving = in_touch(&self.gossip, &self.consensus).filter(|(_, it)| it.streams.is_some()).peekable();
        serving.peek().is_some() && serving.all(|(_, gossip)| !gossip.is_strained)
    }
}
