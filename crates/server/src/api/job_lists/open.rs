//! Finds waiting and running jobs, in memory and on the shelf, in the order in which they were saved.
//!
//! The applying thread only shares its rows, as for a snapshot. The search is on another thread.

use std::time::Duration;

use gavel_core::state::{JobFilter, JobScan, State};
use gavel_proto::{Code, Problem};
use gavel_storage::KeyStore;

use super::{Cursor, Found, FoundJob, Place, Search};
use crate::api::service::{Result, Service};

/// How much of the shelf is read in one turn at the disk.
const TURN_BYTES: usize = 8 << 20;
/// A page is missing from when the state makes it until it has been written, and once it has been freed.
const MISSING_PAGE_PAUSE: Duration = Duration::from_millis(5);
/// After so many pauses it is taken to have been freed, and the search begins again from its cursor.
const MISSING_PAGE_TRIES: usize = 20;

enum Turn {
    Over,
    PageIsMissing,
    Complete,
}

impl Service {
    pub(super) async fn find_open_jobs(&self, search: Search, is_running: Option<bool>, after: u64) -> Result<Found> {
        let (mut scan, mut pauses) = (self.scan_memory(&search, is_running, after).await?, 0);
        while scan.next_page().is_some() {
            let turn;
            (turn, scan) = self.read_keys(move |keys| Ok((read_pages(&mut scan, keys)?, scan))).await?;
            match turn {
                Turn::Complete => {}
                _ if search.is_out_of_time() && scan.has_advanced() => break,
                Turn::Over => {}
                Turn::PageIsMissing if pauses < MISSING_PAGE_TRIES => {
                    pauses += 1;
                    tokio::time::sleep(MISSING_PAGE_PAUSE).await;
                }
                Turn::PageIsMissing if search.is_out_of_time() => {
                    return Err(Problem::new(Code::Overloaded, "this replica's disk is behind; try again shortly"));
                }
                Turn::PageIsMissing => {
                    scan = self.scan_memory(&search, is_running, after).await?;
                    pauses = 0;
                }
            }
        }

        self.read_disk(move || finish(scan, search.through)).await
    }

    async fn scan_memory(&self, search: &Search, is_running: Option<bool>, after: u64) -> Result<JobScan> {
        let Search { filter, limit, .. } = search.clone();
        let filter = JobFilter { is_running, queue: filter.queue, prefix: filter.prefix, scope: filter.scope };
        // The state copies the rows that change while a catalog is held, so none is held while it waits its turn.
        let _turn = self.catalogs.acquire().await.expect("it is never closed");
        let catalog = self.inspect_state(State::job_catalog).await?;
        self.read_disk(move || catalog.scan(filter, after, limit)).await
    }
}

fn finish(scan: JobScan, through: u64) -> Found {
    let (jobs, next) = scan.finish();
    let jobs = jobs.into_iter().take_while(|job| job.serial() <= through);
    Found {
        jobs: jobs.map(|job| FoundJob { job: job.submission(), place: Place::Open(Box::new(job)) }).collect(),
        next: next.filter(|&serial| serial < through).map(Cursor::Open),
    }
}

fn read_pages(scan: &mut JobScan, keys: &KeyStore) -> gavel_storage::Result<Turn> {
    let mut bytes_read = 0;
    while let Some(number) = scan.next_page() {
        if bytes_read >= TURN_BYTES {
            return Ok(Turn::Over);
        }
        let Some(page) = keys.page(number)? else { return Ok(Turn::PageIsMissing) };
        bytes_read += page.bytes.len();
        scan.add_page(&page);
    }
    Ok(Turn::Complete)
}
