//! Sorts a provisional set's records into the cluster's own set.
//!
//! Replicas staged their records in different orders, since their snapshots were at different entries, and had swept
//! different ones. The import goes in the order of ids, and leaves out all that any may have swept, so each writes the
//! same bytes. It changes nothing that a snapshot refers to, so after a crash the log simply causes it again.

use std::iter;

use gavel_core::{KeyId, Record, UnixMillis};

use super::{
    Pinned,
    codec::Item,
    set::{Part, Set},
};
use crate::Result;

pub(super) fn import(staged: &Pinned, into: &Set, horizon: UnixMillis) -> Result<()> {
    let unexpired = |items: Vec<Item>| {
        items.into_iter().filter_map(move |item| match item {
            Item::Staged(id, record) => record.expires.is_none_or(|time| time >= horizon).then_some((id, record)),
            _ => unreachable!("a provisional set stages its records"),
        })
    };

    // Format 4's key store came in order. Only what the log has finished since then must be sorted in memory.
    let (mut unsorted, mut highest) = (Vec::new(), None);
    staged.scan(Part::Kept, |items| {
        unsorted.extend(unexpired(items).filter(|&(id, _)| !ascends(&mut highest, id)));
        Ok(())
    })?;
    unsorted.sort_by_key(|&(id, _)| id);

    let (mut unsorted, mut highest, mut listed) = (unsorted.into_iter().peekable(), None, Vec::new());
    staged.scan(Part::Kept, |items| {
        let mut merged: Vec<(KeyId, Record)> = Vec::new();
        for (id, record) in unexpired(items).filter(|&(id, _)| ascends(&mut highest, id)) {
            merged.extend(iter::from_fn(|| unsorted.next_if(|&(other, _)| other < id)));
            merged.push((id, record));
        }
        into.append_records(merged.into_iter(), &mut listed)
    })?;
    into.append_records(unsorted, &mut listed)?;

    listed.sort_by_key(|listed| listed.finished_at);
    into.append_listed(&listed)
}

/// Whether the id is the highest so far.
fn ascends(highest: &mut Option<KeyId>, id: KeyId) -> bool {
    let is_higher = Some(id) > *highest;
    *highest = Some(id).max(*highest);
    is_higher
}
