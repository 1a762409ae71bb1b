//! Finds failed and lost jobs in the key store, in the order in which they finished.
//!
//! A listing passes over pages that no replica has intact. It then gets an error in place of its end, which no client
//! can overlook, as it could a flag.

use gavel_core::{Index, Record, Status};
use gavel_proto::{Code, Problem};
use gavel_storage::{Attention, KeyStore, Page};

use super::{Cursor, Found, FoundJob, Place, Search};
use crate::api::service::{Result, Service};

/// How much is read in one turn at the disk. A search may go through every record, and must end when its caller leaves.
const TURN_BYTES: usize = 8 << 20;
/// What reading a record is taken to cost besides its contents.
const RECORD_BYTES: usize = 4 << 10;
const INCOMPLETE: &str = "this list has no more jobs that can be read, but may be incomplete: it has passed over damaged \
                          keys, of which no replica had given a copy. Once they are mended, begin it again";

struct Scan {
    search: Search,
    kind: Attention,
    /// The last record that it has dealt with.
    after: Option<Page>,
    is_past_damage: bool,
    jobs: Vec<FoundJob>,
    found_bytes: usize,
}

#[derive(Debug, PartialEq)]
enum Turn {
    /// The page is not complete yet.
    Over,
    Full,
    NoMoreJobs,
}

impl Service {
    pub(super) async fn find_dead_jobs(
        &self,
        search: Search,
        kind: Attention,
        after: Option<Page>,
        is_past_damage: bool,
    ) -> Result<Found> {
        let mut scan = Scan { search, kind, after, is_past_damage, jobs: Vec::new(), found_bytes: 0 };
        loop {
            let turn;
            (turn, scan) = self.read_keys(move |keys| Ok((scan.take_turn(keys)?, scan))).await?;
            if turn != Turn::Over || scan.search.is_out_of_time() {
                let next = match turn {
                    Turn::NoMoreJobs if !scan.is_past_damage => None,
                    Turn::NoMoreJobs if scan.jobs.is_empty() => return Err(Problem::new(Code::Recovering, INCOMPLETE)),
                    _ => scan.after.map(|at| Cursor::of_dead_job(at, scan.is_past_damage)),
                };
                return Ok(Found { jobs: scan.jobs, next });
            }
        }
    }
}

impl Scan {
    fn take_turn(&mut self, keys: &KeyStore) -> gavel_storage::Result<Turn> {
        let mut bytes_read = 0;
        for entry in keys.needing_attention(self.kind, self.after) {
            let read = entry.and_then(|id| Ok(keys.get(id)?.map(|record| (id, record))));
            if read.as_ref().is_err_and(|error| error.is_unrepaired()) {
                self.is_past_damage = true;
                continue;
            }
            let Some((id, record)) = read? else { continue };
            if record.finished_at > Index(self.search.through) {
                return Ok(Turn::NoMoreJobs);
            }

            let (at, bytes) = ((record.finished_at, id), record.status.bytes());
            let cursor = Cursor::of_dead_job(at, self.is_past_damage);
            if let Some(job) = found(cursor, record).filter(|found| self.search.filter.matches(found)) {
                if self.jobs.len() == self.search.limit || self.found_bytes > self.search.most_bytes {
                    return Ok(Turn::Full);
                }
                self.found_bytes += bytes;
                self.jobs.push(job);
            }
            self.after = Some(at);

            bytes_read += RECORD_BYTES + bytes;
            if bytes_read >= TURN_BYTES {
                return Ok(Turn::Over);
            }
        }
        Ok(Turn::NoMoreJobs)
    }
}

fn found(at: Cursor, record: Record) -> Option<FoundJob> {
    let Status::Job(status) = &record.status else { return None };
    Some(FoundJob { job: status.state.dead_letter()?.clone(), place: Place::Finished(at, Box::new(record)) })
}

#[cfg(test)]
mod tests {
    use gavel_core::{JobSpec, JobState, KeyId, Keyed, Kind, Retries};

    use super::*;
    use crate::{
        api::{access::Caller, job_lists::Filter},
        samples::finished_job,
    };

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
            options: Default::default(),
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
        let filter = Filter::new(&Caller::UNRESTRICTED, gavel_proto::JobState::Failed, Some("rare"), None).unwrap();
        let mut after = None;
        for (found, turns, end) in [("8", 3, Turn::Full), ("17", 2, Turn::Full), ("30", 1, Turn::NoMoreJobs)] {
            let search = Search::for_page(filter.clone(), 1);
            let mut scan = Scan {
                search,
                kind: Attention::Failed,
                after,
                is_past_damage: false,
                jobs: Vec::new(),
                found_bytes: 0,
            };
            let last = (1..10).map(|nth| (nth, scan.take_turn(&keys).unwrap())).find(|(_, turn)| *turn != Turn::Over);
            assert_eq!(last, Some((turns, end)));
            assert_eq!(Vec::from_iter(scan.jobs.iter().map(|found| found.job.key.as_str())), [found]);
            after = scan.after;
        }
    }
}
