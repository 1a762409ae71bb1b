//! What the fronts tell each other with each pulse, and what this one does about it.

use std::time::Duration;

use super::Replica;
use crate::{Gossip, Message, Output, ReplicaId, consensus::Consensus, front::Neighbour};

/// A full network keeps replicas out of touch for a while, and that is when their news matters most.
pub(super) const NEWS_LASTS: Duration = Duration::from_secs(2);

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
            is_swamped: self.front.is_swamped(),
            is_mobbed: self.front.is_mobbed(),
            is_stalled: self.is_stalled(),
            waiting: self.front.waiting(),
        };
        let peers: Vec<_> = self.consensus.peers().collect();
        self.gossip.retain(|peer, _| peers.contains(peer));
        if let Some(sequencer) = &mut self.sequencer
            && (own.is_strained || in_touch(&self.gossip, &self.consensus).any(|(_, gossip)| gossip.is_strained))
        {
            sequencer.note_strain(self.now);
        }
        // One may only be sick, and must not slow everybody's clients.
        self.front.follow_firm_pace(self.others_mobbed() >= 2);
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

    pub(super) fn is_any_swamped(&self) -> bool {
        self.front.is_swamped() || in_touch(&self.gossip, &self.consensus).any(|(_, gossip)| gossip.is_swamped)
    }

    /// Whether a crowd has kept any replica's network full, or is waiting to fill it. A hiccup does not count.
    pub fn is_any_mobbed(&self) -> bool {
        self.front.is_mobbed() || self.others_mobbed() > 0
    }

    fn others_mobbed(&self) -> usize {
        let mobbed = self.gossip.iter().filter(|(_, gossip)| gossip.is_mobbed);
        mobbed.filter(|(peer, _)| self.consensus.has_news_within(**peer, NEWS_LASTS)).count()
    }

    /// Whether every other replica has told this run how it is doing.
    pub fn has_all_gossip(&self) -> bool {
        self.consensus.peers().all(|peer| self.gossip.contains_key(&peer))
    }

    /// Whether other fronts are serving, all with ease, and so could take this one's streams.
    pub(super) fn others_have_room(&self) -> bool {
        let mut serving = in_touch(&self.gossip, &self.consensus).filter(|(_, it)| it.streams.is_some()).peekable();
        serving.peek().is_some() && serving.all(|(_, gossip)| !gossip.is_strained)
    }
}

#[cfg(test)]
mod tests;
