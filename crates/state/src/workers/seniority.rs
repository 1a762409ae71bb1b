//! Which of two processes that claim one worker's name started later, and so keeps it. No wall clock is used.
//!
//! A claim's serial can carry its process's age. The log's time never runs faster than real time, so the state knows
//! the least age that the holder can have, and a claimant that is no older replaces it at once. The holder may be much
//! older than that, after an outage or a delayed claim, or it may be dead. So an older claimant is stopped only once
//! the holder has been challenged in this epoch, and has given its age again.

use std::{collections::BTreeMap, time::Duration};

use gavel_types::{ClusterVersion, Epoch, LogTime, SessionId};
use serde::{Deserialize, Serialize};

use crate::{Claim, Dismissal, Effect, Intent, State, session::Holder};

/// A serial that carries an age is this, plus the age in milliseconds. The protocol fixes it.
pub(crate) const SERIAL_AT_AGE_ZERO: u64 = 1 << 62;
const GREATEST_AGE_MS: u64 = 1 << 42;

/// From cluster version 6 on, for the holders whose claims carry their ages.
pub(crate) type Ages = BTreeMap<SessionId, Age>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Age {
    at_least: Duration,
    as_of: LogTime,
    check: Check,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Check {
    None,
    Challenged(Epoch),
    Answered(Epoch),
}

fn age_in(serial: u64) -> Option<Duration> {
    serial.checked_sub(SERIAL_AT_AGE_ZERO).filter(|&millis| millis < GREATEST_AGE_MS).map(Duration::from_millis)
}

impl State {
    /// Brings what is known of the holder's age up to date.
    fn age_of(&mut self, holder: Holder) -> Option<&mut Age> {
        let claimed = age_in(holder.serial).filter(|_| self.versions().current >= ClusterVersion::SIXTH)?;
        let now = self.time();
        let first = Age { at_least: claimed, as_of: now, check: Check::None };
        let age = self.workers.ages.entry(holder.session).or_insert(first);
        age.at_least = claimed.max(age.at_least + now.since(age.as_of));
        age.as_of = now;
        Some(age)
    }

    /// Follows every claim that is granted.
    pub(super) fn note_age(&mut self, holder: Holder) {
        if let Some(age) = self.age_of(holder)
            && let Check::Challenged(epoch) = age.check
        {
            age.check = Check::Answered(epoch);
        }
    }

    /// Fails if the claim is that of another process, which may have started before the holder.
    pub(super) fn check_seniority(&mut self, holder: Holder, claim: &Claim) -> Result<(), Dismissal> {
        if holder.made(claim) || matches!(claim.intent, Intent::Resume(_)) {
            return Ok(());
        }
        let epoch = self.epoch();
        let Some((claimants_age, age)) = age_in(claim.serial).zip(self.age_of(holder)) else { return Ok(()) };
        if claimants_age <= age.at_least {
            return Ok(());
        }
        if age.check == Check::Answered(epoch) {
            return Err(Dismissal::Replaced);
        }

        age.check = Check::Challenged(epoch);
        // No job can be sent to the holder until it has claimed again.
        self.detach_worker(holder.session, holder.serial);
        self.out.effects.push(Effect::Dismiss(holder.session, Dismissal::Challenged));
        Err(Dismissal::Contested)
    }

    pub(crate) fn is_worker_challenged(&self, session: SessionId) -> bool {
        self.workers.ages.get(&session).is_some_and(|age| matches!(age.check, Check::Challenged(_)))
    }
}
