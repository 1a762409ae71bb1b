//! Runs the scrub, and fetches damaged pages from other replicas.
//!
//! Meanwhile, only the look-ups that need those pages are declined.

use std::{
    sync::atomic::Ordering::Relaxed,
    thread,
    time::{Duration, Instant},
};

use gavel_core::{Input, ReplicaId};
use gavel_storage::{Error, KeyStore, Part, Result, Span};

use super::{
    link::{Link, Purpose},
    scrub::Scrub,
    transfer::{Reply, Request},
};
use crate::{
    disk::{KeyKeeper, ask},
    group::Group,
    handle::Handle,
    meters::METERS,
};

/// A step of the scrub reads a megabyte, so it covers 800 GB a day.
const STEP_EVERY: Duration = Duration::from_millis(100);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub(super) fn run(keys: &KeyKeeper, group: &Group, core: &Handle) -> Result<()> {
    let mut scrub = Scrub::resume(keys.store.clone(), &keys.folder.path);
    let mut repairer = Repairer { store: &keys.store, group, core, last_source: None, asks_at: Instant::now() };
    loop {
        scrub.step()?;
        if scrub.finds_snapshot_damaged(&keys.folder, Instant::now()) {
            replace_snapshot(core);
        }
        // The scrub's step ends at a damaged page, so after a repair it goes straight on.
        if Instant::now() < repairer.asks_at || !repairer.repair_all()? {
            thread::sleep(STEP_EVERY);
        }
    }
}

pub(super) fn replace_snapshot(core: &Handle) {
    tracing::error!("saving a new snapshot in place of a damaged one; check the disk");
    core.send(Input::SnapshotWanted);
}

struct Repairer<'a> {
    store: &'a KeyStore,
    group: &'a Group,
    core: &'a Handle,
    /// It is asked first, so that a frozen peer delays one repair and not each.
    last_source: Option<ReplicaId>,
    asks_at: Instant,
}

enum Outcome {
    Repaired,
    /// A peer has deleted the first page, so the log frees it here too.
    Obsolete,
    Unrepaired,
}

impl Repairer<'_> {
    /// Returns whether there was damage, and none is left.
    fn repair_all(&mut self) -> Result<bool> {
        let (found, mut unrepaired, mut of_shelf) = (self.store.damage()?, 0, 0);
        for span in &found {
            match self.repair(span)? {
                Outcome::Repaired => continue,
                Outcome::Obsolete => self.core.send(Input::SnapshotWanted),
                Outcome::Unrepaired => {
                    self.store.note_unrepaired(span);
                    let pages = span.pages.end - span.pages.start;
                    unrepaired += pages;
                    of_shelf += if span.part == Part::Shelf { pages } else { 0 };
                }
            }
            self.asks_at = Instant::now() + ASK_AGAIN_AFTER;
        }
        if METERS.damaged_pages.swap(unrepaired, Relaxed) == 0 && unrepaired > 0 {
            tracing::error!(pages = unrepaired, "some keys are damaged, and no other replica has given a copy yet");
        }
        if METERS.damaged_shelf_pages.swap(of_shelf, Relaxed) == 0 && of_shelf > 0 {
            tracing::error!(pages = of_shelf, "some waiting jobs are damaged, and hold up the jobs behind them");
        }
        Ok(!found.is_empty() && self.asks_at <= Instant::now())
    }

    fn repair(&mut self, span: &Span) -> Result<Outcome> {
        let (group, mut others, mut outcome) = (self.group, self.group.others(), Outcome::Unrepaired);
        others.retain(|&peer| !ask(self.core, move |replica| replica.shuns(peer)));
        others.sort_by_key(|&peer| Some(peer) != self.last_source);
        for peer in others {
            let asked = Link::dial(group, peer, Purpose::Transfer).and_then(|mut link| {
                link.send(&Request::Pages(span.clone()))?;
                link.receive()
            });
            match asked {
                Ok(Reply::Bytes(bytes)) => match self.store.repair(span, &bytes) {
                    Err(Error::Unusable(why)) => {
                        tracing::warn!(from = %group.name(peer), why, "a copy of keys was refused")
                    }
                    repaired => {
                        let pages = repaired?;
                        METERS.repaired_pages.fetch_add(pages, Relaxed);
                        tracing::warn!(pages, from = %group.name(peer), "repaired damaged keys; check the disk");
                        self.last_source = Some(peer);
                        return Ok(Outcome::Repaired);
                    }
                },
                Ok(Reply::NotHeld) => outcome = Outcome::Obsolete,
                _ => {}
            }
        }
        Ok(outcome)
    }
}
