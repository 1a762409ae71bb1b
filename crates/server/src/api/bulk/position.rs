//! A bulk change's identity and cut-off, and how far it has got: a `next_page`.

use std::fmt;

use gavel_core::{
    Lineage, Token, UnixMillis,
    state::{BulkId, State},
};
use gavel_proto::JobState;

use crate::{
    api::{
        job_lists::{Cursor, FoundJob, Place, bad_page},
        service::Result,
    },
    machine::random,
};

#[derive(Clone, Copy)]
pub(super) struct Position {
    pub(super) lineage: Lineage,
    /// The last serial, or for failed and lost jobs the last entry, when the change began.
    pub(super) cut_off: u64,
    pub(super) id: BulkId,
    /// How many changed jobs the earlier pages have reported.
    pub(super) reported: u64,
    pub(super) after: Option<Cursor>,
    entered_by: Option<EnteredBy>,
}

/// Open jobs move between their two lists, so a serial does not show that a job was on one when the change began.
#[derive(Clone, Copy)]
enum EnteredBy {
    Running(Token),
    Waiting(UnixMillis),
}

impl Position {
    /// That of a change to the jobs that are `listed` in this state.
    pub(super) fn first(state: &State, listed: JobState) -> Self {
        let (cut_off, entered_by) = match listed {
            JobState::Running => (state.operations(), Some(EnteredBy::Running(state.last_token()))),
            JobState::Waiting => (state.operations(), Some(EnteredBy::Waiting(state.wall()))),
            _ => (state.applied().0, None),
        };
        Self { lineage: state.lineage(), cut_off, id: BulkId(random()), reported: 0, after: None, entered_by }
    }

    pub(super) fn parse(text: &str, listed: JobState) -> Result<Self> {
        let number = |text: &str| text.parse().map_err(|_| bad_page());
        let [lineage, cut_off, id, reported, after, ref rest @ ..] = Vec::from_iter(text.splitn(7, '.'))[..] else {
            return Err(bad_page());
        };
        let entered_by = match (listed, rest) {
            (JobState::Running, [token]) => Some(EnteredBy::Running(Token(number(token)?))),
            (JobState::Waiting, [wall]) => Some(EnteredBy::Waiting(UnixMillis(number(wall)?))),
            (_, []) if listed != JobState::Running => None,
            _ => return Err(bad_page()),
        };
        Ok(Self {
            lineage: Lineage(number(lineage)?),
            cut_off: number(cut_off)?,
            id: BulkId(number(id)?),
            reported: number(reported)?,
            after: Cursor::parse(after)?,
            entered_by,
        })
    }

    /// Whether a job from before the cut-off was on its list by then.
    pub(super) fn includes(&self, found: &FoundJob) -> bool {
        match (self.entered_by, &found.place) {
            (Some(EnteredBy::Running(last)), Place::Open(job)) => job.token().is_some_and(|token| token <= last),
            (Some(EnteredBy::Waiting(wall)), Place::Open(job)) => !job.was_running_at(wall),
            _ => true,
        }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}.{}.", self.lineage.0, self.cut_off, self.id.0, self.reported)?;
        self.after.iter().try_for_each(|after| after.fmt(f))?;
        match self.entered_by {
            Some(EnteredBy::Running(Token(mark)) | EnteredBy::Waiting(UnixMillis(mark))) => write!(f, ".{mark}"),
            None => Ok(()),
        }
    }
}
