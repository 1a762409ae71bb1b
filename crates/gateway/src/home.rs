//! Chooses the *home*: the one replica that a gateway sends its work to.
//!
//! Consensus does not wait for its slowest replica, and neither should anybody else. So the home is a replica that is
//! about as quick as the quickest, and among those one in the gateway's zone, with the fewest gateways. A home that fails is left at once;
//! one that is merely worse is left when that has lasted. A replica that is slow only under load looks quick once it has
//! been left, so it is remembered, by every gateway that saw it late, and it says so itself if its peers found it slow.
//! In an overload every home looks so, and moving only adds to the load. So each flight makes the gateway more patient.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use gavel_outlier::{Detector, SUSPECT_AFTER, is_outlier};

use crate::{
    LinkId, REPLICAS_REMEMBERED,
    link::Link,
    tuning::{AVOID_FOR, AWAIT_RETURN_FOR, FAILOVER_DELAY, LINK_TIMEOUT, MOVE_AFTER, PATIENT_FOR, PROGRESS_LASTS},
};

/// The most by which flights multiply the waits before the next move.
const GREATEST_PATIENCE: u32 = 16;

/// Which replicas a gateway would rather have as its home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum HomePolicy {
    /// A leader's failure then moves nothing, and the leader spends no time on requests.
    #[default]
    Follower,
    /// It saves a hop each way, but every election moves every session.
    Leader,
}

/// Why the home changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// There was none, or it stopped serving, or fell silent or far behind.
    Failed,
    Slow,
    /// Another suited the policy better, or had fewer gateways.
    Balance,
}

/// How much a serving replica is to be avoided. The order of the fields is their importance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Drawbacks {
    is_failing: bool,
    is_leaving: bool,
    /// It has stopped serving as the home, and again when the policy led back to it.
    keeps_closing: bool,
    is_against_policy: bool,
    is_slow: bool,
    /// A slow leader makes its followers late by turns, so the replicas' verdict outranks what a gateway remembers.
    was_found_slow: bool,
    was_slow: bool,
    is_in_other_zone: bool,
    other_gateways: u32,
}

/// A replica that was left for being slow or late, or that stopped serving while others did not.
struct Avoided {
    replica: String,
    since: Duration,
    span: Duration,
    /// How often it has stopped serving as the home, since it was last forgiven.
    closures: u32,
}

pub(crate) struct Home {
    policy: HomePolicy,
    /// The gateway's own. Empty if it has none.
    zone: String,
    pub(crate) link: Option<LinkId>,
    /// When to move, if a better replica stays better.
    move_at: Option<Duration>,
    /// The factor on its waits before a move. It doubles with each flight from a home that is late. A new home has every
    /// session to open and every backlog to read, and leaving it for that would send the work round the replicas for ever.
    patience: u32,
    /// When its home was last failing or slow.
    home_late_at: Duration,
    /// The followers that are other gateways' homes.
    others_homes: Vec<LinkId>,
    slowness: BTreeMap<LinkId, Detector>,
    measured_at: Duration,
    /// The most replicas that have lately been sound at once, and when they last were.
    full_strength: (usize, Duration),
    /// Newest first.
    avoided: VecDeque<Avoided>,
    /// The last replica to stand out as late, or to be deserted, so that gateways need not each try it in turn.
    /// There is only one, or hiccups would herd them all onto whichever had had none.
    seen_late: Option<(String, Duration)>,
    random: fastrand::Rng,
}

impl Home {
    pub(crate) fn new(policy: HomePolicy, zone: String, seed: u64) -> Self {
        Self {
            policy,
            zone,
            link: None,
            move_at: None,
            patience: 1,
            home_late_at: Duration::ZERO,
            others_homes: Vec::new(),
            slowness: BTreeMap::new(),
            measured_at: Duration::ZERO,
            full_strength: Default::default(),
            avoided: VecDeque::new(),
            seen_late: None,
            random: fastrand::Rng::with_seed(seed),
        }
    }

    /// Changes the home if that is due, and says why.
    pub(crate) fn review(&mut self, links: &BTreeMap<LinkId, Link>, slack: Duration, now: Duration) -> Option<Cause> {
        self.find_slow(links, now);
        self.count_sound_replicas(links, now);
        let deserted = self.find_deserted(links, now);
        if let Some(link) = links.values().find(|link| stands_out_as_late(link, links, now)).or(deserted) {
            self.seen_late = Some((link.directory.replica.clone(), now));
        }
        let rated = self.rate(links, now);
        let current = rated.iter().find(|&&(id, _)| Some(id) == self.link).map(|&(_, drawbacks)| drawbacks);
        let best = rated.iter().map(|&(_, drawbacks)| drawbacks).min();
        if self.is_path_thin(links, now) {
            (self.patience, self.home_late_at, self.move_at) = (GREATEST_PATIENCE, now, None);
        } else if current.is_some_and(|current| current.is_failing || current.is_slow) {
            self.home_late_at = now;
        } else if now > self.home_late_at + PATIENT_FOR {
            self.patience = 1;
        }
        if current == best && current.is_some() == self.link.is_some() {
            self.move_at = None;
            return None;
        }

        let cause = match current.zip(best) {
            Some((current, best)) => {
                let home = &links[&self.link?];
                // A far home is left for a near one, but its distance is not held against it afterwards.
                let is_far = links.values().any(|other| other.is_serving(now) && is_far_beside(home, other));
                let current = Drawbacks { is_slow: current.is_slow && !is_far, ..current };
                let cause = self.cause_to_leave(current, best, home.delay(now).saturating_sub(slack), now)?;
                if current.is_failing || current.is_slow {
                    self.avoid(home, now);
                    self.patience = GREATEST_PATIENCE.min(2 * self.patience);
                }
                cause
            }
            None => {
                // One that cannot pass work on to the leader serves again as soon as it has none.
                let home = self.link.and_then(|id| links.get(&id));
                if let Some(home) = home.filter(|home| home.is_answering(now) && best.is_some()) {
                    self.avoid(home, now);
                }
                Cause::Failed
            }
        };
        let equals: Vec<_> = rated.iter().filter(|&&(_, drawbacks)| Some(drawbacks) == best).collect();
        self.link = self.random.choice(equals).map(|&(id, _)| id);
        self.move_at = None;
        Some(cause)
    }

    /// Whether a large frame is taking long, or has caused a flight before it could show any progress. Each further move
    /// would have another copy of it share the path.
    fn is_path_thin(&self, links: &BTreeMap<LinkId, Link>, now: Duration) -> bool {
        let long = |id| if self.link == Some(id) { PROGRESS_LASTS } else { FAILOVER_DELAY / 2 };
        links.iter().any(|(&id, link)| link.transfer.lasted(now) > long(id))
    }

    /// `delay` is how late the current home is.
    fn cause_to_leave(&mut self, current: Drawbacks, best: Drawbacks, delay: Duration, now: Duration) -> Option<Cause> {
        let failover_delay = LINK_TIMEOUT.min(self.patience * FAILOVER_DELAY);
        if current.is_failing && !best.is_failing && delay > failover_delay {
            return Some(Cause::Failed);
        }
        if current.is_leaving && !best.is_leaving {
            return Some(Cause::Failed);
        }
        let move_at =
            *self.move_at.get_or_insert_with(|| now + self.patience * MOVE_AFTER.mul_f64(1.0 + self.random.f64()));
        (now >= move_at).then_some(if current.is_slow { Cause::Slow } else { Cause::Balance })
    }

    fn avoid(&mut self, home: &Link, now: Duration) {
        let replica = home.directory.replica.as_str();
        let place = self.avoided.iter().position(|avoided| avoided.replica == replica);
        let earlier = place.and_then(|place| self.avoided.remove(place));
        let earlier_closures = earlier.as_ref().filter(|it| now < it.since + 2 * it.span).map_or(0, |it| it.closures);
        let closures = earlier_closures + u32::from(!home.is_serving(now));
        let span = match earlier {
            Some(Avoided { since, span, .. }) if now < since + span => span,
            Some(Avoided { since, span, .. }) if now < since + 2 * span => (2 * span).min(16 * AVOID_FOR),
            _ => AVOID_FOR,
        };
        self.avoided.truncate(REPLICAS_REMEMBERED - 1);
        self.avoided.push_front(Avoided { replica: replica.into(), since: now, span, closures });
    }

    fn avoidance(&self, link: &Link, now: Duration) -> Option<&Avoided> {
        self.avoided.iter().find(|it| it.replica == link.directory.replica && now < it.since + it.span)
    }

    fn is_avoided(&self, link: &Link, now: Duration) -> bool {
        let replica = &link.directory.replica;
        self.avoidance(link, now).is_some()
            || self.seen_late.as_ref().is_some_and(|(name, at)| name == replica && now < *at + AVOID_FOR)
    }

    /// A follower that its last gateway has just left, if the leader and two more can do without it. Nobody does that for
    /// balance, and a link that is short of packets shows no delay to a gateway that only pings it.
    fn find_deserted<'a>(&mut self, links: &'a BTreeMap<LinkId, Link>, now: Duration) -> Option<&'a Link> {
        let serving = || links.iter().filter(|(_, link)| link.is_serving(now));
        let gateways_on = |link: &Link| link.status.as_ref().filter(|it| !it.leads).map(|it| it.other_gateways);
        let empty = serving().filter(|&(&id, link)| gateways_on(link) == Some(0) && self.link != Some(id));
        let deserted = empty.filter(|(id, _)| self.others_homes.contains(id)).map(|(_, link)| link).next();
        self.others_homes.clear();
        self.others_homes.extend(serving().filter(|(_, link)| gateways_on(link) > Some(0)).map(|(&id, _)| id));
        deserted.filter(|_| serving().count() > 3)
    }

    /// Sparing the leader is not worth a journey to another region and back.
    fn is_against_policy(&self, link: &Link, links: &BTreeMap<LinkId, Link>, now: Duration) -> bool {
        let leads = |link: &Link| link.status.as_ref().is_some_and(|status| status.leads);
        let would_do = |other: &Link| {
            !leads(other) && other.is_serving(now) && !is_far_beside(other, link) && !is_shunned(other, links, now)
        };
        match self.policy {
            HomePolicy::Follower => leads(link) && links.values().any(would_do),
            HomePolicy::Leader => !leads(link),
        }
    }

    fn count_sound_replicas(&mut self, links: &BTreeMap<LinkId, Link>, now: Duration) {
        let sound = links.values().filter(|link| link.is_serving(now) && !is_failing(link, links, now)).count();
        let (most, seen_at) = self.full_strength;
        if sound >= most || now > seen_at + AWAIT_RETURN_FOR {
            self.full_strength = (sound, now);
        }
    }

    /// A home that has become the leader is kept while the replica that it replaced may soon be back. Leaving would have
    /// every session claimed again amid the failover's backlog, put its work on too few followers, and be undone later.
    fn keeps_although_it_leads(&self, id: LinkId, now: Duration) -> bool {
        self.link == Some(id) && self.policy == HomePolicy::Follower && self.full_strength.1 < now
    }

    fn find_slow(&mut self, links: &BTreeMap<LinkId, Link>, now: Duration) {
        // The leader applies each entry first, so it is no measure of what a follower should achieve. Nor is one that is left idle.
        let is_a_measure = |link: &Link| !self.is_against_policy(link, links, now) && !is_shunned(link, links, now);
        let comparable = links.values().filter(|link| link.is_serving(now) && is_a_measure(link));
        let best = comparable.map(|link| link.delay(now).max(link.average_delay.get())).min();

        let span = now - std::mem::replace(&mut self.measured_at, now);
        self.slowness.retain(|id, _| links.contains_key(id));
        for (&id, link) in links {
            self.slowness.entry(id).or_default().observe(link.delay(now), best.unwrap_or(link.delay(now)), span);
        }
    }

    pub(crate) fn is_in_other_zone(&self, link: &Link) -> bool {
        !self.zone.is_empty() && link.directory.zone != self.zone
    }

    fn rate(&self, links: &BTreeMap<LinkId, Link>, now: Duration) -> Vec<(LinkId, Drawbacks)> {
        let rate = |id: LinkId, link: &Link| {
            let status = link.status.as_ref().expect("a serving replica has sent one");
            Drawbacks {
                is_failing: is_failing(link, links, now),
                is_leaving: status.is_leaving,
                keeps_closing: self.link != Some(id) && self.avoidance(link, now).is_some_and(|it| it.closures > 1),
                is_against_policy: self.is_against_policy(link, links, now) && !self.keeps_although_it_leads(id, now),
                is_slow: self.slowness[&id].late_for() >= SUSPECT_AFTER,
                was_found_slow: self.link != Some(id) && is_shunned(link, links, now),
                was_slow: self.link != Some(id) && self.is_avoided(link, now),
                is_in_other_zone: self.is_in_other_zone(link),
                other_gateways: status.other_gateways,
            }
        };
        links.iter().filter(|(_, link)| link.is_serving(now)).map(|(&id, link)| (id, rate(id, link))).collect()
    }
}

/// Whether a replica is so much later than another that its work should be sent there instead. When all are late, the
/// gateway's own network is the likelier cause, and sending everything twice would make that worse.
pub(crate) fn is_failing(link: &Link, links: &BTreeMap<LinkId, Link>, now: Duration) -> bool {
    count_far_better(link, links, now) > 0
}

fn is_far_beside(link: &Link, other: &Link) -> bool {
    is_outlier(link.distance(), other.distance())
}

/// Whether a replica was lately found slow by its peers, and can be spared. The leader and two more must be left, or
/// hiccups would herd every gateway onto one follower.
fn is_shunned(link: &Link, links: &BTreeMap<LinkId, Link>, now: Duration) -> bool {
    let was_found_slow = |link: &Link| link.status.as_ref().is_some_and(|status| status.was_found_slow);
    was_found_slow(link) && links.values().filter(|other| other.is_serving(now) && !was_found_slow(other)).count() >= 3
}

/// Whether a serving replica is failing beside the leader and two more. So it is itself the cause, and can be spared.
fn stands_out_as_late(link: &Link, links: &BTreeMap<LinkId, Link>, now: Duration) -> bool {
    link.is_serving(now) && count_far_better(link, links, now) >= 3
}

fn count_far_better(link: &Link, links: &BTreeMap<LinkId, Link>, now: Duration) -> usize {
    let delay = link.delay(now);
    let is_far_better =
        |other: &&Link| other.is_serving(now) && 4 * other.delay(now).max(other.average_delay.get()) < delay;
    if delay > link.distance() + FAILOVER_DELAY { links.values().filter(is_far_better).count() } else { 0 }
}
