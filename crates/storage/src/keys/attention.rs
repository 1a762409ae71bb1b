//! The lists of failed and lost jobs, in the order of finishing.
//!
//! An archive of their ids is read in order, and a job is listed unless it has a resolution. A resolution is for good,
//! so memory notes which rows are left in each block that has been read, and a resolved job is looked at only once.

use std::{collections::BTreeMap, sync::Arc, vec};

use gavel_core::{Index, JobState, JobStatus, KeyId, Record, Resolution, Status};
use serde::{Deserialize, Serialize};

use super::{
    KeyStore, POISONED,
    codec::Item,
    set::{Part, Set, key_of},
};
use crate::Result;

/// Jobs that wait for a person.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Attention {
    Failed,
    Lost,
}

/// Where a listing has got to.
pub type Page = (Index, KeyId);

/// By a list and a finished block's page, the rows that are not known to be resolved.
pub(super) type Unresolved = BTreeMap<(Attention, u64), Vec<u16>>;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Listed {
    kind: Attention,
    pub(super) finished_at: Index,
    pub(super) id: KeyId,
}

impl Listed {
    pub(super) fn of(id: KeyId, record: &Record) -> Option<Self> {
        let kind = match &record.status {
            Status::Job(JobStatus { state: JobState::Failed(_), .. }) => Attention::Failed,
            Status::Job(JobStatus { state: JobState::Lost(_), .. }) => Attention::Lost,
            _ => return None,
        };
        Some(Self { kind, finished_at: record.finished_at, id })
    }
}

struct Listing {
    set: Arc<Set>,
    kind: Attention,
    after: Option<Page>,
    /// The block that is being listed, and what is left of it.
    page: u64,
    rows: vec::IntoIter<(u16, Listed)>,
    next: Next,
}

enum Next {
    Start,
    Page(u64),
    End,
}

impl KeyStore {
    /// The failed or lost jobs that have been neither retried nor dismissed, oldest first, from after `page`.
    /// After an error it goes on with what follows the page or the job that it could not read.
    pub fn needing_attention(&self, kind: Attention, page: Option<Page>) -> impl Iterator<Item = Result<KeyId>> {
        let rows = Vec::new().into_iter();
        let mut listing = Listing { set: self.current(), kind, after: page, page: 0, rows, next: Next::Start };
        std::iter::from_fn(move || listing.next().transpose())
    }
}

impl Listing {
    fn next(&mut self) -> Result<Option<KeyId>> {
        loop {
            for (row, Listed { id, .. }) in self.rows.by_ref() {
                let resolution = self.set.get(Resolution::retry_id(id))?;
                if resolution.is_none() && self.set.get(Resolution::dismissal_id(id))?.is_none() {
                    return Ok(Some(id));
                }
                if let Some(rows) = self.set.unresolved.lock().expect(POISONED).get_mut(&(self.kind, self.page)) {
                    rows.retain(|&other| other != row);
                }
            }
            match self.next {
                Next::Start => {
                    let first = self.first_page();
                    self.next = Next::Page(*first.as_ref().unwrap_or(&0));
                    first?;
                }
                Next::Page(page) => self.read(page)?,
                Next::End => return Ok(None),
            }
        }
    }

    fn first_page(&self) -> Result<u64> {
        let Some((_, id)) = self.after else { return Ok(0) };
        let found = self.set.checked(Part::Listed, self.set.of(Part::Listed).archive.locate(key_of(id)))?;
        Ok(found.map_or(0, |(_, page)| page))
    }

    fn read(&mut self, page: u64) -> Result<()> {
        let (set, archive) = (&self.set, &self.set.of(Part::Listed).archive);
        let left = set.unresolved.lock().expect(POISONED).get(&(self.kind, page)).cloned();
        self.page = page;
        self.next = Next::Page(page + 1);
        if self.after.is_none() && left.as_ref().is_some_and(Vec::is_empty) {
            return Ok(());
        }

        let (mut items, end) = archive.tail()?;
        if page < end {
            items = set.checked(Part::Listed, archive.records(page..page + 1))?.0;
        } else {
            self.next = Next::End;
        }
        let mut rows = Vec::from_iter((0..).zip(items).filter_map(|(row, item)| match item {
            Item::Listed(listed) if listed.kind == self.kind => Some((row, listed)),
            _ => None,
        }));
        if left.is_none() && page < end {
            let all = rows.iter().map(|&(row, _)| row).collect();
            set.unresolved.lock().expect(POISONED).insert((self.kind, page), all);
        }

        // A job that is not here, as after a restore, stands for the end of its entry.
        if let Some((finished_at, id)) = self.after {
            let own = rows.iter().position(|(_, listed)| listed.id == id).map(|at| at + 1);
            let first = own.or_else(|| rows.iter().position(|(_, listed)| listed.finished_at > finished_at));
            rows.drain(..first.unwrap_or(rows.len()));
            self.after.take_if(|_| first.is_some());
        }
        rows.retain(|(row, _)| left.as_ref().is_none_or(|left| left.binary_search(row).is_ok()));
        self.rows = rows.into_iter();
        Ok(())
    }
}
