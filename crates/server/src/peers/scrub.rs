//! Looks for damage in each of the archives, a step at a time and in turn, and goes on where it was after a restart.
//! Now and then it reads the snapshot too, which a quiet cluster keeps for days.

use std::{
    collections::VecDeque,
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use gavel_storage::{Error, Folder, KeyStore, Part, Result, snapshot};

const FILE: &str = "scrubbed";
const REST_BETWEEN_ROUNDS: Duration = Duration::from_secs(60);
const SNAPSHOT_EVERY: Duration = Duration::from_secs(3600);
const NOTE_EVERY_PAGES: u64 = 1024;

pub(super) struct Scrub {
    store: KeyStore,
    path: PathBuf,
    /// Each with when its rest ends.
    turns: VecDeque<(Part, Instant)>,
    noted: [u64; Part::ALL.len()],
    snapshot_read_at: Instant,
}

impl Scrub {
    /// Any place is safe to go on from, so the file is neither synced nor checked.
    pub(super) fn resume(store: KeyStore, data: &Path) -> Self {
        let (path, mut noted) = (data.join(FILE), [0; Part::ALL.len()]);
        for (part, page) in Part::ALL.into_iter().zip(fs::read_to_string(&path).unwrap_or_default().split(' ')) {
            noted[part as usize] = page.parse().unwrap_or(0);
            store.scrub_from(part, noted[part as usize]);
        }
        Self {
            store,
            path,
            turns: Part::ALL.map(|part| (part, Instant::now())).into(),
            noted,
            snapshot_read_at: Instant::now(),
        }
    }

    pub(super) fn finds_snapshot_damaged(&mut self, root: &Folder, now: Instant) -> bool {
        if now < self.snapshot_read_at + SNAPSHOT_EVERY {
            return false;
        }
        self.snapshot_read_at = now;
        matches!(snapshot::read_encoded(root, || {}), Err(Error::Damaged(_)))
    }

    pub(super) fn step(&mut self) -> Result<()> {
        let now = Instant::now();
        let due = self.turns.iter().position(|&(_, rests_until)| rests_until <= now);
        let Some((part, _)) = due.and_then(|at| self.turns.remove(at)) else { return Ok(()) };
        let has_ended_round = self.store.scrub(part)?;
        self.turns.push_back((part, if has_ended_round { now + REST_BETWEEN_ROUNDS } else { now }));

        let place = self.store.scrub_place(part) / NOTE_EVERY_PAGES * NOTE_EVERY_PAGES;
        if std::mem::replace(&mut self.noted[part as usize], place) != place {
            let _ = fs::write(&self.path, self.noted.map(|page| page.to_string()).join(" "));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::{
        handle::Handle,
        samples::{finished_job, key_keeper},
    };

    #[test]
    fn a_snapshot_that_rots_is_noticed_before_a_start_needs_it() {
        let (core, _events) = Handle::new();
        let (_directory, keys) = key_keeper(&core);
        let snapshot = gavel_core::Snapshot { term: Default::default(), image: Default::default() };
        keys.store.save_first(&keys.folder, &snapshot).unwrap();
        let mut scrub = Scrub::resume(keys.store.clone(), &keys.folder.path);
        assert!(!scrub.finds_snapshot_damaged(&keys.folder, Instant::now() + SNAPSHOT_EVERY));
        fs::write(keys.folder.path.join("snapshot"), "rot").unwrap();
        assert!(scrub.finds_snapshot_damaged(&keys.folder, Instant::now() + 2 * SNAPSHOT_EVERY));
    }

    #[test]
    fn runs_that_are_shorter_than_a_round_still_reach_the_last_page() {
        let (core, _events) = Handle::new();
        let ((directory, keys), notes) = (key_keeper(&core), tempfile::tempdir().unwrap());
        keys.store.append((0..30).map(|nth| finished_job(nth, 1 << 20)), None).unwrap();
        let files = fs::read_dir(directory.path().join("keys")).unwrap().map(|file| file.unwrap().path());
        let pages = files.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
        fs::File::options().write(true).open(pages).unwrap().write_all_at(b"rot", 29 << 20).unwrap();

        let has_found_it = [(); 8].map(|()| {
            let mut scrub = Scrub::resume(keys.store.clone(), notes.path());
            (0..16).for_each(|_| scrub.step().unwrap());
            Part::ALL.into_iter().for_each(|part| keys.store.scrub_from(part, 0));
            !keys.store.damage().unwrap().is_empty()
        });
        assert!(matches!(has_found_it, [false, .., true]), "{has_found_it:?}");
    }
}
