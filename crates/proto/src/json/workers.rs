//! The JSON bodies that workers send over HTTP. A field that is not known here is refused.

use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::body::even_if_null;
use crate::{
    Problem, ReportAttempt, TakeJob, limits,
    worker_report::{Ending, ending::Outcome},
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Take {
    worker: String,
    request: RequestId,
    epoch: Option<u64>,
    lease_ms: Option<u64>,
    confirms: Option<bool>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a string or a whole number")]
enum RequestId {
    Text(String),
    Number(u64),
}

impl Take {
    pub fn request(self, queue: String, wait_ms: Option<u64>) -> TakeJob {
        let Self { worker, request, epoch, lease_ms, confirms } = self;
        let request = match request {
            RequestId::Text(text) => text,
            RequestId::Number(number) => number.to_string(),
        };
        TakeJob {
            queue,
            worker,
            request,
            epoch: epoch.unwrap_or_default(),
            lease_ms,
            wait_ms,
            confirms: confirms.unwrap_or_default(),
        }
    }
}

/// A body that says something of one attempt.
pub trait Report {
    fn request(self, job_key: String) -> Result<ReportAttempt, Problem>;
}

fn ending(job_key: String, token: u64, outcome: Outcome) -> ReportAttempt {
    ReportAttempt { job_key, token, ending: Some(Ending { dispatch: 0, outcome: Some(outcome) }) }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Heartbeat {
    token: u64,
}

impl Report for Heartbeat {
    fn request(self, job_key: String) -> Result<ReportAttempt, Problem> {
        Ok(ReportAttempt { job_key, token: self.token, ending: None })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Complete {
    token: u64,
    #[serde(default, deserialize_with = "even_if_null")]
    result: Option<Box<RawValue>>,
}

impl Report for Complete {
    fn request(self, job_key: String) -> Result<ReportAttempt, Problem> {
        Ok(ending(job_key, self.token, Outcome::Result(super::result(self.result))))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fail {
    token: u64,
    /// Text, read as bytes so that half of a surrogate pair, which cutting a string can leave, is no reason to refuse it.
    error: Bytes,
    permanent: Option<bool>,
}

impl Report for Fail {
    /// A long error is cut, as the SDKs cut it. Refusing a stack trace would leave the attempt to its lease.
    fn request(self, job_key: String) -> Result<ReportAttempt, Problem> {
        let Self { token, error, permanent } = self;
        let mut error = String::from_utf8_lossy(&error).into_owned();
        error.truncate(error.floor_char_boundary(limits::DETAIL_BYTES));
        let outcome = if permanent == Some(true) { Outcome::PermanentError(error) } else { Outcome::Error(error) };
        Ok(ending(job_key, token, outcome))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Snooze {
    token: u64,
    delay_ms: u64,
}

impl Report for Snooze {
    fn request(self, job_key: String) -> Result<ReportAttempt, Problem> {
        Ok(ending(job_key, self.token, Outcome::SnoozeMs(self.delay_ms)))
    }
}
