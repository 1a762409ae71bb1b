//! Cron schedules, and the keys of the jobs that they make.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{JobSpec, Key, Kind, RETRY_SUFFIX, UnixMillis};

/// Such keys are reserved (see [`names_a_group`](crate::names_a_group)), so no client can take a tick's.
const TICK_PREFIX: &str = "~0~";
/// An instant in a tick's key, with `0` for any digit.
const INSTANT_SHAPE: &str = "0000-00-00T00:00:00Z";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScheduleSpec {
    pub cron: SmolStr,
    /// A name from the IANA database.
    pub timezone: SmolStr,
    pub job: JobSpec,
    pub missed: MissedTicks,
    /// A tick that has no job this long after its instant is *missed*.
    pub missed_after: Duration,
}

/// Which of a run of missed ticks get jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MissedTicks {
    Latest,
    Skip,
    All,
}

/// The key of a tick's job, such as `~0~nightly.3@2027-01-31T02:00:00Z`. It carries its time, so its record expires.
///
/// `number` tells a schedule from a deleted one of the same name. A schedule's name has no `@`.
pub fn tick_key(schedule: &str, number: u64, instant: UnixMillis) -> Key {
    let instant = humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(instant.0));
    format!("{TICK_PREFIX}{schedule}.{number}@{instant}").into()
}

/// The instant in a [`tick_key`].
pub(crate) fn tick_time(key: &str) -> Option<u64> {
    let (_, instant) = key.strip_prefix(TICK_PREFIX)?.split_once('@')?;
    let time = humantime::parse_rfc3339(instant).ok().filter(|_| instant.len() == INSTANT_SHAPE.len())?;
    Some(time.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_millis() as u64)
}

/// Whether a key begins with a [`tick_key`], and is none that the cluster may make: a tick's job, or a retry of one.
///
/// Handlers make keys by adding to their job's. It goes by shape alone, so that the outbox's SQL can agree exactly.
pub fn extends_a_tick(kind: Kind, key: &str) -> bool {
    after_tick(key).is_some_and(|added| kind == Kind::Transaction || !added.trim_start_matches(RETRY_SUFFIX).is_empty())
}

/// What follows the tick's key at the start of `key`.
fn after_tick(key: &str) -> Option<&str> {
    let (schedule, rest) = key.strip_prefix(TICK_PREFIX)?.split_once('@')?;
    let (instant, added) = rest.split_at_checked(INSTANT_SHAPE.len())?;
    let shape = instant.bytes().map(|byte| if byte.is_ascii_digit() { b'0' } else { byte });
    (!schedule.is_empty() && shape.eq(INSTANT_SHAPE.bytes())).then_some(added)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{KeyId, names_a_group};

    const TICK: &str = "~0~nightly.3@2027-01-31T02:00:00Z";

    #[test]
    fn anything_may_be_added_to_a_ticks_key_but_what_the_cluster_adds() {
        for added in ["-customer-1", "1", "Z", "é", "@2027-02-01T02:00:00Z", ".job-0", ".retry-x", ".x.retry", ".Retry"]
        {
            let key = format!("{TICK}{added}");
            assert!(extends_a_tick(Kind::Job, &key), "{key}");
            assert_eq!(KeyId::new(Kind::Job, &key).time(), None, "{key}");
        }
        for added in ["", ".retry", ".retry.retry"] {
            assert!(!extends_a_tick(Kind::Job, &format!("{TICK}{added}")), "{added}");
            assert!(extends_a_tick(Kind::Transaction, &format!("{TICK}{added}")), "{added}");
        }
    }

    #[test]
    fn other_reserved_keys_extend_no_tick() {
        let instant = "2027-01-31T02:00:00Z";
        let stems = ["~0~", "~0~@", "~0~a@b@", "~1~s.1@", "~00~s.1@", "~0~s.1@é"];
        for key in stems.map(|stem| format!("{stem}{instant}-x")) {
            assert!(!extends_a_tick(Kind::Job, &key) && !extends_a_tick(Kind::Transaction, &key), "{key}");
        }
    }

    /// The time is the cluster's own, so it must not pass for a client's word that the cluster's clock is right.
    #[test]
    fn a_transaction_under_a_ticks_key_carries_no_time() {
        assert_eq!(KeyId::new(Kind::Transaction, TICK).time(), None);
    }

    #[test]
    fn a_ticks_key_is_reserved_and_carries_its_instant() {
        let instant = UnixMillis(1_801_360_800_000);
        let key = tick_key("nightly.job-1", 3, instant);
        assert_eq!(key, "~0~nightly.job-1.3@2027-01-31T02:00:00Z");
        assert!(names_a_group(&key));
        assert_eq!(KeyId::new(Kind::Job, &key).time(), Some(instant));
    }

    /// A person may retry a failed tick long after keys of its time have expired.
    #[test]
    fn the_key_of_its_retry_carries_none() {
        assert_eq!(KeyId::new(Kind::Job, "~0~nightly.3@2027-01-31T02:00:00Z.retry").time(), None);
    }
}
