//! Counts dead letters by their queue and the pattern of their error.
//!
//! Errors name orders, addresses and times, so one cause gives thousands of texts. A *pattern* is an error without them.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use gavel_core::{Name, Status};
use gavel_proto::{Code, FailureGroup, ListFailuresRequest, ListFailuresResponse, Problem};
use tokio::time::Instant;

use super::{Cursor, Filter, Found, FoundJob, Place, Search, non_empty};
use crate::api::{
    access::Caller,
    service::{Result, Service},
};

const COUNT_FOR: Duration = Duration::from_secs(1);
/// A page ends with the step that brings it to this many groups, so it has fewer than twice as many.
const JOBS_PER_STEP: usize = 1000;
/// A pattern must fit in a URL.
const PATTERN_BYTES: usize = 512;
const WILDCARD: &str = "*";
/// A short number after one of these, or at the very start, tells causes apart: a 503 is worth retrying, and a 404 not.
const BEFORE_A_CODE: [&str; 7] = ["code", "errno", "error", "http", "signal", "sqlstate", "status"];
const CODE_BYTES: usize = 5;

type Groups = BTreeMap<(Name, String), FailureGroup>;

/// Puts an error on one line, with `*` for each word that has a digit and is no code. A pattern is its own pattern.
pub(super) fn pattern(error: &str) -> String {
    let is_in_word = |c: char| c.is_ascii_alphanumeric() || matches!(c, '-' | '_' | '*');
    let mut pattern = String::new();
    let mut expects_code = true;
    for piece in error.split_inclusive(|c| !is_in_word(c)) {
        let word = piece.trim_end_matches(|c| !is_in_word(c));
        let is_code = expects_code && word.len() <= CODE_BYTES;
        let varies = word.contains(|c: char| c.is_ascii_digit()) && !is_code;
        pattern.push_str(if varies { WILDCARD } else { word });
        if !word.is_empty() || piece.contains(char::is_alphabetic) {
            expects_code = BEFORE_A_CODE.iter().any(|it| it.eq_ignore_ascii_case(word));
        }

        let separator = &piece[word.len()..];
        if !separator.starts_with(|c: char| c.is_whitespace() || c.is_control()) {
            pattern.push_str(separator);
        } else if !pattern.ends_with(' ') {
            pattern.push(' ');
        }
        if pattern.len() >= PATTERN_BYTES {
            break;
        }
    }
    pattern[..pattern.floor_char_boundary(PATTERN_BYTES)].trim().into()
}

impl FoundJob {
    /// Only a dead letter has one.
    pub(super) fn error_pattern(&self) -> Option<String> {
        let Place::Finished(_, record) = &self.place else { return None };
        let Status::Job(status) = &record.status else { return None };
        Some(pattern(status.error.as_deref().unwrap_or_default()))
    }
}

fn count(mut groups: Groups, jobs: Vec<FoundJob>) -> Groups {
    for found in jobs {
        let (Some(error), Place::Finished(_, record)) = (found.error_pattern(), &found.place) else { continue };
        let at_ms = record.times().finished.0;
        let group = groups.entry((found.job.spec.queue, error)).or_insert_with_key(|(queue, error)| FailureGroup {
            queue: queue.to_string(),
            error: error.clone(),
            first_at_ms: at_ms,
            ..FailureGroup::default()
        });
        group.jobs += 1;
        group.last_at_ms = at_ms;
    }
    groups
}

impl Service {
    pub(in crate::api) async fn list_failures(
        &self,
        caller: &Caller,
        list: ListFailuresRequest,
    ) -> Result<ListFailuresResponse> {
        let filter = Filter::new(caller, list.state(), non_empty(&list.queue), None)?;
        if filter.is_of_open_jobs() {
            return Err(Problem::new(Code::Invalid, "state must be failed or lost"));
        }
        let mut after = Cursor::parse(&list.page)?;
        let _place = self.searches.acquire().await.expect("it is never closed");
        self.catch_up().await?;

        let search = Search { until: Instant::now() + COUNT_FOR, ..Search::for_page(filter, JOBS_PER_STEP) };
        let mut groups = Groups::new();
        loop {
            let Found { jobs, next } = match self.find_jobs(search.clone(), after).await {
                // What has been counted is given first. The next page meets the error again.
                Err(_) if !groups.is_empty() => break,
                found => found?,
            };
            groups = self.read_disk(move || count(groups, jobs)).await?;
            after = next;
            if after.is_none() || groups.len() >= JOBS_PER_STEP || search.is_out_of_time() {
                break;
            }
        }

        let mut groups = Vec::from_iter(groups.into_values());
        groups.sort_by_key(|group| Reverse(group.jobs));
        Ok(ListFailuresResponse { groups, next_page: after.map(|after| after.to_string()).unwrap_or_default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_keeps_the_cause_and_drops_what_names_one_job() {
        for (error, expected) in [
            ("order 1234 has no address", "order * has no address"),
            ("no user 0199c1de-beef-7abc-face-0123456789ab.", "no user *."),
            ("dial tcp 192.0.2.7:5432: refused after 31ms", "dial tcp *.*.*.*:*: refused after *"),
            ("HTTP 503 for parcel-17", "HTTP 503 for *"),
            ("404 Not Found: /orders/9", "404 Not Found: /orders/*"),
            ("exit status: 3", "exit status: 3"),
            ("error 20270108 7", "error * *"),
            ("\n two\r\n\tlines\0 ", "two lines"),
            ("订单12不存在", "订单*不存在"),
            ("", ""),
            (&"é ".repeat(400), "é ".repeat(171).trim_end()),
        ] {
            assert_eq!(pattern(error), expected);
            assert_eq!(pattern(expected), expected);
        }
    }
}
