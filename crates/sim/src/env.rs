//! What every actor shares: time, chance, the network, and the referee.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_core::{Envelope, StreamId};

use crate::{
    clock::ms,
    fault::Fault,
    network::{Connection, Interface, PACKET_BYTES, Packet},
    profile::Profile,
    referee::Referee,
};

/// How long the server keeps a connection to a peer that acknowledges nothing.
const UNACKNOWLEDGED_FOR: Duration = ms(2000);

pub(crate) enum Event {
    Peer {
        to: usize,
        envelope: Envelope,
    },
    PeerLost {
        to: usize,
        lost: usize,
    },
    Arrive(Packet),
    Retransmit(Packet),
    Fetch {
        to: usize,
        run: u64,
        from: usize,
        give_up_at: Duration,
    },
    FetchLost {
        to: usize,
        run: u64,
        from: usize,
    },
    /// A replica asks the others for its damaged pages.
    Repair(usize),
    Fault(Fault),
    /// The operator looks at what a restore has left in doubt.
    ReviewDoubts,
    Intervene,
    ReviewLimits,
}

pub(crate) struct Env {
    pub(crate) now: Duration,
    pub(crate) random: fastrand::Rng,
    pub(crate) profile: Profile,
    pub(crate) referee: Referee,
    agenda: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
    /// The paths between nodes that lose everything, as (from, to).
    pub(crate) cut: BTreeSet<(usize, usize)>,
    /// The nodes that a party cannot reach, as (party, node).
    pub(crate) out_of_reach: BTreeSet<(usize, usize)>,
    pub(crate) loses_large_frames: Option<usize>,
    /// Until when each connection between replicas is stuck behind a frame that was lost for its size.
    stuck_until: BTreeMap<(usize, usize), Duration>,
    /// A replica whose messages keep turning up again long afterwards.
    pub(crate) echoing: Option<usize>,
    /// For each node, until when the connections that were opened to it are held back.
    pub(crate) held_until: Vec<Duration>,
    /// For each node, which run of its process new connections reach.
    pub(crate) runs: Vec<u64>,
    /// The nodes that have lost power, and have not been started since.
    pub(crate) powered_off: BTreeSet<usize>,
    pub(crate) connections: Vec<Connection>,
    pub(crate) interfaces: Vec<Interface>,
    link_clear_at: BTreeMap<(usize, usize), Duration>,
    /// When the last message between replicas that was given a long delay arrives.
    held_up_until: Duration,
    streams: u64,
}

impl Env {
    pub(crate) fn new(random: fastrand::Rng, profile: Profile) -> Self {
        let mut interface = Interface::default();
        interface.set_packet_limit(profile.packets_per_second);
        Self {
            now: Duration::ZERO,
            random,
            referee: Referee::new(&profile),
            agenda: BTreeMap::new(),
            scheduled: 0,
            cut: BTreeSet::new(),
            out_of_reach: BTreeSet::new(),
            loses_large_frames: None,
            stuck_until: BTreeMap::new(),
            echoing: None,
            held_until: vec![Duration::ZERO; profile.nodes()],
            runs: vec![0; profile.nodes()],
            powered_off: BTreeSet::new(),
            connections: Vec::new(),
            interfaces: vec![interface; profile.nodes()],
            link_clear_at: BTreeMap::new(),
            held_up_until: Duration::ZERO,
            streams: 0,
            profile,
        }
    }

    pub(crate) fn chance(&mut self, probability: f64) -> bool {
        self.random.f64() < probability
    }

    pub(crate) fn up_to(&mut self, longest: Duration) -> Duration {
        longest.mul_f64(self.random.f64())
    }

    /// About `usual`, and now and then a hundred times that.
    pub(crate) fn latency(&mut self, usual: Duration) -> Duration {
        let longest = if self.chance(self.profile.spikes) { usual * 200 } else { usual * 2 };
        self.up_to(longest)
    }

    pub(crate) fn new_stream(&mut self) -> StreamId {
        self.streams += 1;
        StreamId(self.streams)
    }

    pub(crate) fn schedule(&mut self, at: Duration, event: Event) {
        self.scheduled += 1;
        self.agenda.insert((at, self.scheduled), event);
    }

    pub(crate) fn next_event_at(&self) -> Duration {
        self.agenda.first_key_value().map_or(Duration::MAX, |(&(at, _), _)| at)
    }

    pub(crate) fn take_event(&mut self) -> Option<Event> {
        self.agenda.pop_first().map(|(_, event)| event)
    }

    /// A sender that was slow stops being so, and at worst its transfer is lost as late as the probes allow.
    pub(crate) fn end_slow_transfers(&mut self) {
        let probes_fail_at = self.now + ms(2000);
        let is_late =
            |&(at, _): &(Duration, u64), event: &mut Event| at > probes_fail_at && matches!(event, Event::Fetch { .. });
        for (_, event) in self.agenda.extract_if(.., is_late).collect::<Vec<_>>() {
            if let Event::Fetch { to, run, from, .. } = event {
                self.referee.count("slow transfers ended");
                self.schedule(probes_fail_at, Event::FetchLost { to, run, from });
            }
        }
    }

    pub(crate) fn cancel_faults(&mut self) {
        self.agenda.retain(|_, event| !matches!(event, Event::Fault(_)));
    }

    /// Replicas of a restored cluster refuse those of the lost one, so none of their messages arrives.
    pub(crate) fn drop_peer_messages(&mut self) {
        self.agenda.retain(|_, event| !matches!(event, Event::Peer { .. }));
        self.link_clear_at.clear();
        self.held_up_until = Duration::ZERO;
    }

    /// The messages share one packet.
    pub(crate) fn send_to_peer(&mut self, from: usize, to: usize, envelopes: Vec<Envelope>) {
        if self.loses_large_frames == Some(to) && gavel_storage::frame::body_bytes(&envelopes) > PACKET_BYTES {
            let until = self.stuck_until.entry((from, to)).or_default();
            if *until <= self.now {
                *until = self.now + UNACKNOWLEDGED_FOR;
                self.referee.count("peers' connections stuck behind large frames");
            }
        }
        if !self.cut.contains(&(from, to))
            && self.stuck_until.get(&(from, to)).is_none_or(|&until| until <= self.now)
            && let Some(delay) = self.pass_interfaces([from, to])
        {
            let delay = delay + self.profile.zones.delay(Some(from), to);
            envelopes.into_iter().for_each(|envelope| self.send_envelope(from, to, envelope, delay));
        }
    }

    /// Between replicas anything goes: loss, repeats, overtaking, and copies that turn up seconds later.
    fn send_envelope(&mut self, from: usize, to: usize, envelope: Envelope, delay: Duration) {
        if self.chance(self.profile.loss) {
            return;
        }
        if self.chance(self.profile.repeats) {
            let late = if self.chance(0.2) { ms(4000) } else { ms(20) };
            let at = self.now + self.up_to(late);
            self.schedule(at, Event::Peer { to, envelope: envelope.clone() });
        }
        if self.echoing == Some(from) {
            for late in (100..8000).step_by(100).map(ms) {
                self.schedule(self.now + late, Event::Peer { to, envelope: envelope.clone() });
            }
        }
        let latency = self.latency(self.profile.network);
        let mut at = self.now + delay + latency;
        if !self.profile.reorders {
            let clear_at = self.link_clear_at.entry((from, to)).or_default();
            at = at.max(*clear_at);
            *clear_at = at;
            if latency > self.profile.network * 2 {
                self.held_up_until = self.held_up_until.max(at);
            }
        }
        self.schedule(at, Event::Peer { to, envelope });
    }

    /// Whether a link between replicas is still held up behind a message that was given a long delay.
    pub(crate) fn is_a_link_held_up(&self) -> bool {
        self.held_up_until > self.now
    }
}
