//! What standbys say of their copies as they ask for backups. It is only shown, and decides nothing.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use gavel_proto::StandbyView;
use gavel_sdk::StandbyReport;
use tonic::metadata::MetadataMap;

use crate::config::check_name;

const MOST_STANDBYS: usize = 16;
/// A standby that has been shut down for good says nothing of that.
const FORGET_AFTER: Duration = Duration::from_secs(3600);
const WARN_FROM: Duration = Duration::from_secs(60);

/// Those that have asked this replica, by name.
#[derive(Default)]
pub(super) struct Standbys(Mutex<BTreeMap<String, Heard>>);

struct Heard {
    at: Instant,
    age: Option<Duration>,
}

impl Standbys {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Heard>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Returns whether the request is a standby's.
    pub(super) fn note(&self, metadata: &MetadataMap) -> bool {
        let report = StandbyReport::read(metadata).filter(|report| check_name(&report.name).is_ok());
        let Some(StandbyReport { name, age }) = report else { return false };
        let mut all = self.lock();
        all.insert(name, Heard { at: Instant::now(), age });
        if all.len() > MOST_STANDBYS {
            let quietest = all.iter().min_by_key(|(_, heard)| heard.at).map(|(name, _)| name.clone());
            all.remove(&quietest.expect("there are some"));
        }
        true
    }

    pub(super) fn views(&self) -> Vec<StandbyView> {
        let mut all = self.lock();
        all.retain(|_, heard| heard.at.elapsed() < FORGET_AFTER);
        let view = |(name, heard): (&String, &Heard)| {
            let silent_for_ms = heard.at.elapsed().as_millis() as u64;
            let age_ms = heard.age.map(|age| (age.as_millis() as u64).saturating_add(silent_for_ms));
            StandbyView { name: name.clone(), age_ms, silent_for_ms }
        };
        all.iter().map(view).collect()
    }
}

/// The latest word of each standby, whichever replica has had it, in order of name.
pub(super) fn merge<'a>(views: impl Iterator<Item = &'a StandbyView>) -> Vec<StandbyView> {
    let mut all = Vec::from_iter(views.cloned());
    all.sort_by(|a, b| (&a.name, a.silent_for_ms).cmp(&(&b.name, b.silent_for_ms)));
    all.dedup_by(|older, newer| older.name == newer.name);
    all
}

pub(super) fn warning(StandbyView { name, age_ms, .. }: &StandbyView) -> Option<String> {
    match age_ms.map(Duration::from_millis) {
        None => Some(format!("Standby {name} has not finished its first copy.")),
        Some(age) if age >= WARN_FROM => {
            Some(format!("The copy of standby {name} is {} s old. Its own log says why.", age.as_secs()))
        }
        Some(_) => None,
    }
}
