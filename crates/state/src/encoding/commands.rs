//! A command is a byte for its kind, and then its fields.

use std::borrow::Borrow;

use bytes::Bytes;
use gavel_types::{JobSpec, Keyed, Names, Sequence, SessionId, TransactionSpec, Vote};
use serde::Serialize;

use super::{
    Decode, Encode, JobView, List, Section, Text, TransactionView, encode_as, encode_fields, write_list,
    write_postcard, write_section,
};
use crate::{Command, CommandOf, Ending, KeyCheck, KeyOrigin, SavedClaim, ShardId, ShardReport, WorkerReport};

const BEGIN: u8 = 0;
const ENQUEUE: u8 = 1;
const SHARD_REPORT: u8 = 2;
const WORKER_REPORT: u8 = 3;
const RARE: u8 = 4;

pub(crate) enum CommandView<'a> {
    /// With the workers whose attempts it may complete, if it is a `BeginFor`.
    Begin(Section<'a, TransactionView<'a>>, KeyCheck, Option<Text<'a>>),
    Enqueue(Section<'a, JobView<'a>>, KeyCheck),
    ShardReport(ShardReportView<'a>),
    WorkerReport(WorkerReportView<'a>),
    /// Any other command.
    Rare(Section<'a, Command>),
}

pub(crate) struct ShardReportView<'a> {
    pub(crate) shard: ShardId,
    pub(crate) session: SessionId,
    pub(crate) position: Sequence,
    pub(crate) claim: SavedClaim,
    pub(crate) votes: List<'a, VoteView<'a>>,
    pub(crate) applied: List<'a, Sequence>,
}

pub(crate) struct VoteView<'a> {
    pub(crate) part: Sequence,
    flags: u8,
    pub(crate) detail: &'a [u8],
}

pub(crate) struct WorkerReportView<'a> {
    pub(crate) session: SessionId,
    pub(crate) goodbye: bool,
    pub(crate) endings: List<'a, EndingView<'a>>,
}

pub(crate) struct EndingView<'a> {
    pub(crate) dispatch: Sequence,
    is_success: bool,
    /// The result of a success, or else the whole ending in postcard.
    bytes: &'a [u8],
}

encode_fields!(KeyCheck { through, taken_job, origin });
encode_fields!(SavedClaim { session, serial });
encode_fields!(ShardReportView<'a> { shard, session, position, claim, votes, applied });
encode_fields!(VoteView<'a> { part, flags, detail });
encode_fields!(WorkerReportView<'a> { session, goodbye, endings });
encode_fields!(EndingView<'a> { dispatch, is_success, bytes });
encode_as!(KeyOrigin, u8, |origin| origin as u8, |byte| {
    [KeyOrigin::Unknown, KeyOrigin::New, KeyOrigin::OtherLineage].into_iter().find(|&origin| origin as u8 == byte)
});

impl<'a> VoteView<'a> {
    const YES: u8 = 1;
    const RETRYABLE: u8 = 2;
    const KNOWS_IF_TRUNCATED: u8 = 4;
    const TRUNCATED: u8 = 8;

    fn of((part, Vote { yes, detail, retryable, truncated }): &'a (Sequence, Vote)) -> Self {
        let flag = |bit, is_set| if is_set { bit } else { 0 };
        let flags = flag(Self::YES, *yes)
            | flag(Self::RETRYABLE, *retryable)
            | flag(Self::KNOWS_IF_TRUNCATED, truncated.is_some())
            | flag(Self::TRUNCATED, *truncated == Some(true));
        Self { part: *part, flags, detail }
    }

    #[inline]
    pub(crate) fn to_vote(&self) -> Vote {
        let has = |bit| self.flags & bit != 0;
        Vote {
            yes: has(Self::YES),
            detail: self.detail.into(),
            retryable: has(Self::RETRYABLE),
            truncated: has(Self::KNOWS_IF_TRUNCATED).then_some(has(Self::TRUNCATED)),
        }
    }
}

impl EndingView<'_> {
    fn write_from(&(dispatch, ref ending): &(Sequence, Ending), out: &mut Vec<u8>) {
        if let Ending::Succeeded(result) = ending {
            EndingView { dispatch, is_success: true, bytes: result }.write(out);
        } else {
            (dispatch, false).write(out);
            write_postcard(out, ending);
        }
    }

    /// `keep` copies the result.
    #[inline]
    pub(crate) fn to_ending(&self, keep: impl FnOnce(&[u8]) -> Bytes) -> Option<Ending> {
        if self.is_success { Some(Ending::Succeeded(keep(self.bytes))) } else { Section::of(self.bytes).deserialize() }
    }
}

impl<T, J> CommandOf<T, J>
where
    T: Borrow<Keyed<TransactionSpec>> + Serialize,
    J: Borrow<Keyed<JobSpec>> + Serialize,
{
    /// Its bytes in a [`Parcel`](crate::Parcel).
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.write(&mut out);
        out
    }

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Begin(transaction, check) => write_begin(transaction.borrow(), check, None, out),
            Self::BeginFor(transaction, check, workers) => write_begin(transaction.borrow(), check, Some(workers), out),
            Self::Enqueue(job, check) => {
                out.push(ENQUEUE);
                write_section(out, |out| JobView::of(job.borrow()).write(out));
                check.write(out);
            }
            Self::ShardReport(shard, session, ShardReport { position, votes, applied, claim }) => {
                out.push(SHARD_REPORT);
                shard.write(out);
                session.write(out);
                position.write(out);
                claim.write(out);
                write_list(out, votes.iter().map(VoteView::of));
                write_list(out, applied.iter().copied());
            }
            Self::WorkerReport(session, WorkerReport { endings, goodbye }) => {
                out.push(WORKER_REPORT);
                session.write(out);
                goodbye.write(out);
                write_section(out, |out| endings.iter().for_each(|ending| EndingView::write_from(ending, out)));
            }
            rare => {
                out.push(RARE);
                write_postcard(out, rare);
            }
        }
    }
}

fn write_begin(transaction: &Keyed<TransactionSpec>, check: &KeyCheck, workers: Option<&Names>, out: &mut Vec<u8>) {
    out.push(BEGIN);
    write_section(out, |out| TransactionView::write_from(transaction, out));
    check.write(out);
    workers.map(|names| Text::from(names.0.as_str())).write(out);
}

impl<'a> Decode<'a> for CommandView<'a> {
    #[inline(always)]
    fn read(input: &mut &'a [u8]) -> Option<Self> {
        Some(match u8::read(input)? {
            BEGIN => Self::Begin(Decode::read(input)?, Decode::read(input)?, Decode::read(input)?),
            ENQUEUE => Self::Enqueue(Decode::read(input)?, Decode::read(input)?),
            SHARD_REPORT => Self::ShardReport(Decode::read(input)?),
            WORKER_REPORT => Self::WorkerReport(Decode::read(input)?),
            RARE => Self::Rare(Decode::read(input)?),
            _ => return None,
        })
    }
}

impl CommandView<'_> {
    pub(crate) fn into_owned(self) -> Option<Command> {
        Some(match self {
            Self::Begin(transaction, check, workers) => {
                let transaction = transaction.checked()?.into_owned()?;
                match workers {
                    Some(workers) => Command::BeginFor(transaction, check, Names(workers.checked()?.into())),
                    None => Command::Begin(transaction, check),
                }
            }
            Self::Enqueue(job, check) => Command::Enqueue(job.checked()?.into_owned(Bytes::copy_from_slice)?, check),
            Self::ShardReport(ShardReportView { shard, session, position, claim, votes, applied }) => {
                let votes = votes.checked_items().map(|vote| vote.map(|vote| (vote.part, vote.to_vote())));
                let (votes, applied) = (votes.collect::<Option<_>>()?, applied.checked_items().collect::<Option<_>>()?);
                Command::ShardReport(shard, session, ShardReport { position, votes, applied, claim })
            }
            Self::WorkerReport(WorkerReportView { session, goodbye, endings }) => {
                let own = |ending: EndingView| Some((ending.dispatch, ending.to_ending(Bytes::copy_from_slice)?));
                let endings = endings.checked_items().map(|ending| own(ending?)).collect::<Option<_>>()?;
                Command::WorkerReport(session, WorkerReport { endings, goodbye })
            }
            Self::Rare(command) => command.deserialize()?,
        })
    }
}
