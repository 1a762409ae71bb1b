//! Cron schedules, and the keys of the jobs that they make.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{JobSpec, Key, UnixMillis};

/// Clients cannot submit a key that begins so (see [`names_a_group`](crate::names_a_group)), so none can take a tick's.
const TICK_PREFIX: &str = "~0~";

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
    let time = humantime::parse_rfc3339(instant).ok().filter(|_| instant.len() == "2027-01-31T02:00:00Z".len())?;
    Some(time.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{KeyId, Kind, names_a_group};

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
