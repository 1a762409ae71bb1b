//! Looks for damage in the archive, and fetches damaged pages from other replicas.
//!
//! Meanwhile, only the look-ups that need those pages are declined.

use std::{
    sync::atomic::Ordering::Relaxed,
    thread,
    time::{Duration, Instant},
};

use gavel_storage::{Damage, Error, Part, Result, is_indispensable};

use super::{
    link::{Link, Purpose},
    transfer::{Reply, Request},
};
use crate::{disk::KeyKeeper, group::Group, meters::METERS};

/// A step of the scrub reads a megabyte, so it covers 800 GB a day.
const STEP_EVERY: Duration = Duration::from_millis(100);
const REST_BETWEEN_SCRUBS: Duration = Duration::from_secs(60);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub(super) fn run(keys: &KeyKeeper, group: &Group) -> Result<()> {
    loop {
        for part in Part::ALL {
            while !keys.store.scrub(part)? {
                repair_and_rest(keys, group)?;
            }
        }
        let scrubbed_at = Instant::now();
        while scrubbed_at.elapsed() < REST_BETWEEN_SCRUBS {
            repair_and_rest(keys, group)?;
        }
    }
}

fn repair_and_rest(keys: &KeyKeeper, group: &Group) -> Result<()> {
    let (found, mut unrepaired, mut of_shelf) = (keys.store.damage()?, 0, 0);
    for damage in &found {
        if !repair(damage, keys, group)? {
            let pages = damage.span.pages.end - damage.span.pages.start;
            unrepaired += pages;
            of_shelf += if damage.span.part == Part::Shelf { pages } else { 0 };
        }
    }
    if METERS.damaged_pages.swap(unrepaired, Relaxed) == 0 && unrepaired > 0 {
        tracing::error!(pages = unrepaired, "some keys are damaged, and no other replica has given a copy yet");
    }
    if METERS.damaged_shelf_pages.swap(of_shelf, Relaxed) == 0 && of_shelf > 0 {
        tracing::error!(pages = of_shelf, "some waiting jobs are damaged, and hold up the jobs behind them");
    }
    // The scrub's step ends at a damaged page, so after a repair it goes straight on.
    if found.is_empty() || unrepaired > 0 {
        thread::sleep(if unrepaired > 0 { ASK_AGAIN_AFTER } else { STEP_EVERY });
    }
    Ok(())
}

/// Returns whether a peer had the pages. Fails if they are needed, and only a rebuild can do without them.
fn repair(Damage { span, is_needed }: &Damage, keys: &KeyKeeper, group: &Group) -> Result<bool> {
    let others = group.others();
    let mut lacking = 0;
    for &peer in &others {
        let asked = Link::dial(group, peer, Purpose::Transfer).and_then(|mut link| {
            link.send(&Request::Pages(span.clone()))?;
            link.receive()
        });
        match asked {
            Ok(Reply::Bytes(bytes)) => match keys.store.repair(span, &bytes) {
                Err(Error::Unusable(why)) => {
                    tracing::warn!(from = %group.name(peer), why, "a copy of keys was refused")
                }
                repaired => {
                    let pages = repaired?;
                    METERS.repaired_pages.fetch_add(pages, Relaxed);
                    tracing::warn!(pages, from = %group.name(peer), "repaired damaged keys; check the disk");
                    return Ok(true);
                }
            },
            Ok(Reply::NotHeld) => lacking += 1,
            _ => {}
        }
    }
    // One that cannot be rebuilt would stop for good, with its open work and all its other keys.
    if *is_needed && lacking == others.len() && !is_indispensable(&keys.folder) {
        return Err(Error::Damaged("a block of finished keys fails its checksum, and no other replica has it".into()));
    }
    Ok(false)
}
