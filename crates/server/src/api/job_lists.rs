//! Lists of failed and lost jobs, which come from the key store.

use gavel_core::{Index, KeyId, Record, Status};
use gavel_proto::{self as proto, Code, Problem, limits};
use gavel_storage::{Attention, KeyStore, Page};
use prost::Message;

use super::{
    access::Caller,
    service::{Result, Service, page_size},
};
use crate::wire;

/// How much is read in one turn at the disk. A search may go through every record, and must end when its caller leaves.
const TURN_BYTES: usize = 8 << 20;
/// What reading a record is taken to cost besides its contents.
const RECORD_BYTES: usize = 4 << 10;
/// The lists are counted again and again for the metrics, so no further than this.
const MOST_COUNTED: usize = 10_000;

struct Search {
    caller: Caller,
    kind: Attention,
    /// Empty for any.
    queue: String,
    limit: usize,
    /// The last record that it has dealt with.
    after: Option<Page>,
    listed: proto::ListJobsResponse,
    listed_bytes: usize,
}

impl Service {
    /// How many failed jobs this replica would list, and how many lost ones.
    pub(super) async fn count_listed_jobs(&self) -> Result<[usize; 2]> {
        self.read_keys(move |keys| {
            let listed = |kind| keys.needing_attention(kind, None).take(MOST_COUNTED);
            let count = |kind| listed(kind).try_fold(0, |count, id| id.map(|_| count + 1));
            Ok([count(Attention::Failed)?, count(Attention::Lost)?])
        })
        .await
    }

    pub(super) async fn list_jobs(
        &self,
        caller: Caller,
        list: proto::ListJobsRequest,
    ) -> Result<proto::ListJobsResponse> {
        let invalid = |detail| Problem::new(Code::Invalid, detail);
        let kind = match list.state() {
            proto::JobState::Failed => Attention::Failed,
            proto::JobState::Lost => Attention::Lost,
            _ => return Err(invalid("state must be failed or lost")),
        };
        let limit = page_size(list.limit)?;
        let after = match list.page.as_str() {
            "" => None,
            text => Some(parse_page(text).ok_or_else(|| invalid("page must be the next_page of an earlier answer"))?),
        };
        // It keeps what it has found between its turns.
        let _place = self.searches.acquire().await.expect("it is never closed");
        self.catch_up().await?;
        let mut search =
            Search { caller, kind, queue: list.queue, limit, after, listed: Default::default(), listed_bytes: 0 };
        loop {
            let is_over;
            (is_over, search) = self.read_keys(move |keys| Ok((search.take_turn(keys)?, search))).await?;
            if is_over {
                return Ok(search.listed);
            }
        }
    }
}

impl Search {
    /// Returns whether the page is complete.
    fn take_turn(&mut self, keys: &KeyStore) -> gavel_storage::Result<bool> {
        let mut bytes_read = 0;
        for entry in keys.needing_attention(self.kind, self.after) {
            let id = entry?;
            let Some(record) = keys.get(id)? else { continue };
            let at = (record.finished_at, id);
            bytes_read += RECORD_BYTES + record.status.bytes();
            let wanted = |job: &proto::Job| {
                (self.queue.is_empty() || job.queue == self.queue) && self.caller.may_use_queue(&job.queue)
            };
            if let Some(job) = listing(record).filter(wanted) {
                if self.listed.jobs.len() == self.limit || self.listed_bytes > limits::PAYLOAD_BYTES {
                    self.listed.next_page = self.after.map(format_page).unwrap_or_default();
                    break;
                }
                self.listed_bytes += job.encoded_len();
                self.listed.jobs.push(job);
            }
            self.after = Some(at);
            if bytes_read >= TURN_BYTES {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn listing(record: Record) -> Option<proto::Job> {
    let Status::Job(job) = record.status else { return None };
    Some(wire::job(&job.state.dead_letter()?.key.clone(), job))
}

fn format_page((index, id): Page) -> String {
    id.0.iter().fold(format!("{index}-"), |text, byte| format!("{text}{byte:02x}"))
}

fn parse_page(text: &str) -> Option<Page> {
    let (index, id) = text.split_once('-')?;
    let bytes = (0..id.len()).step_by(2).map(|at| u8::from_str_radix(id.get(at..at + 2)?, 16).ok());
    Some((Index(index.parse().ok()?), KeyId(bytes.collect::<Option<Vec<_>>>()?.try_into().ok()?)))
}

#[cfg(test)]
mod tests {
    use gavel_core::{JobSpec, JobState, Keyed, Kind, Retries};

    use super::*;
    use crate::samples::finished_job;

    fn failed_job(nth: u64, queue: &str) -> (KeyId, Record) {
        let spec = JobSpec {
            queue: queue.into(),
            payload: vec![0; 1 << 20].into(),
            priority: 0,
            delay: Default::default(),
            timeout: None,
            retries: Retries::AtMostOnce,
            retry_of: None,
            run_at: None,
            concurrency: None,
        };
        let (id, mut record) = finished_job(nth, 0);
        let Status::Job(job) = &mut record.status else { unreachable!() };
        job.state = JobState::Failed(Box::new(Keyed::new(Kind::Job, nth.to_string().into(), spec)));
        job.queue = queue.into();
        (id, Record { finished_at: Index(nth), ..record })
    }

    #[test]
    fn a_search_through_many_records_takes_many_turns_and_misses_none() {
        let (_directory, keys) = crate::samples::key_store();
        let records = (1..=30).map(|nth| failed_job(nth, if [8, 17, 30].contains(&nth) { "rare" } else { "common" }));
        keys.append(records, None).unwrap();
        let mut after = None;
        for (found, turns) in [("8", 3), ("17", 2), ("30", 1)] {
            let (kind, queue) = (Attention::Failed, "rare".into());
            let mut search = Search {
                caller: Caller::UNRESTRICTED,
                kind,
                queue,
                limit: 1,
                after,
                listed: Default::default(),
                listed_bytes: 0,
            };
            assert_eq!((1..10).find(|_| search.take_turn(&keys).unwrap()), Some(turns));
            assert_eq!(Vec::from_iter(search.listed.jobs.iter().map(|job| &job.key)), [found]);
            after = parse_page(&search.listed.next_page);
        }
        assert_eq!(after, None);
    }
}
