//! Chooses the *home*: the one replica that a gateway sends its work to.
//!
//! Consensus does not wait for its slowest replica, and neither should anybody else. So the home is a replica that is
//! about as quick as the quickest, and among those the one with the fewest gateways. A home that fails is left at once;
//! one that is merely worse is left when that has lasted.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    LinkId,
    link::Link,
    tuning::{FAILOVER_DELAY, MOVE_AFTER, SLOW_MARGIN},
};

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
    is_against_policy: bool,
    is_slow: bool,
    other_gateways: u32,
}

pub(crate) struct Home {
    policy: HomePolicy,
    pub(crate) link: Option<LinkId>,
    /// When to move, if a better replica stays better.
    move_at: Option<Duration>,
    random: fastrand::Rng,
}

impl Home {
    pub(crate) fn new(policy: HomePolicy, seed: u64) -> Self {
        Self { policy, link: None, move_at: None, random: fastrand::Rng::with_seed(seed) }
    }

    /// Changes the home if that is due, and says why.
    pub(crate) fn review(&mut self, links: &BTreeMap<LinkId, Link>, now: Duration) -> Option<Cause> {
        let rated = self.rate(links, now);
        let current = rated.iter().find(|&&(id, _)| Some(id) == self.link).map(|&(_, drawbacks)| drawbacks);
        let best = rated.iter().map(|&(_, drawbacks)| drawbacks).min();
        if current == best && current.is_some() == self.link.is_some() {
            self.move_at = None;
            return None;
        }

        let cause = match current.zip(best) {
            Some((current, best)) => self.cause_to_leave(current, best, now)?,
            None => Cause::Failed,
        };
        let equals: Vec<_> = rated.iter().filter(|&&(_, drawbacks)| Some(drawbacks) == best).collect();
        self.link = self.random.choice(equals).map(|&(id, _)| id);
        self.move_at = None;
        Some(cause)
    }

    fn cause_to_leave(&mut self, current: Drawbacks, best: Drawbacks, now: Duration) -> Option<Cause> {
        if (current.is_failing, current.is_leaving) != (best.is_failing, best.is_leaving) {
            return Some(Cause::Failed);
        }
        let move_at = *self.move_at.get_or_insert_with(|| now + MOVE_AFTER.mul_f64(1.0 + self.random.f64()));
        (now >= move_at).then_some(if current.is_slow { Cause::Slow } else { Cause::Balance })
    }

    fn rate(&self, links: &BTreeMap<LinkId, Link>, now: Duration) -> Vec<(LinkId, Drawbacks)> {
        let serving = || links.iter().filter(|(_, link)| link.is_serving(now));
        let leads = |link: &Link| link.status.as_ref().is_some_and(|status| status.leads);
        let is_against_policy = |link: &Link| leads(link) != (self.policy == HomePolicy::Leader);
        // The leader applies each entry first, so it is no measure of what a follower should achieve.
        let comparable = serving().filter(|(_, link)| !is_against_policy(link));
        let best_average = comparable.map(|(_, link)| link.average_delay.get()).min();

        let rate = |link: &Link| {
            let status = link.status.as_ref().expect("a serving replica has sent one");
            Drawbacks {
                is_failing: is_failing(link, links, now),
                is_leaving: status.is_leaving,
                is_against_policy: is_against_policy(link),
                is_slow: best_average.is_some_and(|best| link.average_delay.get() > 2 * best + SLOW_MARGIN),
                other_gateways: status.other_gateways,
            }
        };
        serving().map(|(&id, link)| (id, rate(link))).collect()
    }
}

/// Whether a replica is so much later than another that its work should be sent there instead. When all are late, the
/// gateway's own network is the likelier cause, and sending everything twice would make that worse.
pub(crate) fn is_failing(link: &Link, links: &BTreeMap<LinkId, Link>, now: Duration) -> bool {
    let delay = link.delay(now);
    let is_far_better =
        |other: &Link| other.is_serving(now) && 4 * other.delay(now).max(other.average_delay.get()) < delay;
    delay > FAILOVER_DELAY && links.values().any(is_far_better)
}
