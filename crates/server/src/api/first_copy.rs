//! Has the copies of one request agree on what it means.
//!
//! "The jobs that are waiting now" means other jobs to a copy that is resent, or held up. So before anything changes, each
//! copy proposes its own reading as a record under the request's id, and all go by the one that the log took first.

use axum::http::HeaderMap;
use gavel_core::{KeyId, Kind, Resolution, Status, handler::Reply, state::State};
use gavel_proto::{Code, Problem};
use serde::Serialize;

use super::{
    dead_letters::REQUEST_ID,
    service::{Result, Service},
};
use crate::wire;

/// A gateway sets this header if an SDK has sent the request to no other lineage.
pub(super) const OF_THIS_LINEAGE: &str = "gavel-of-this-lineage";

/// What the copies of a request are known by.
#[derive(Clone, Copy, Default)]
pub(super) struct RequestId<'a> {
    /// Empty if the caller has given no [`REQUEST_ID`].
    pub(super) key: &'a [u8],
    is_of_this_lineage: bool,
}

impl<'a> RequestId<'a> {
    pub(super) fn of(headers: &'a HeaderMap) -> Self {
        let key = headers.get(REQUEST_ID).map(|id| id.as_bytes()).unwrap_or_default();
        Self { key, is_of_this_lineage: headers.get(OF_THIS_LINEAGE).is_some_and(|value| value == "true") }
    }
}

impl Service {
    /// Refuses an id that is dated before a restore, which may have lost the record of its first copy.
    pub(super) async fn check_request_id(&self, id: RequestId<'_>) -> Result<()> {
        let made = KeyId::new(Kind::Job, &String::from_utf8_lossy(id.key)).time();
        let Some(made) = made.filter(|_| !id.is_of_this_lineage) else { return Ok(()) };
        let may_be_lost = move |state: &State| state.may_have_lost_request(made);
        let detail = "this Idempotency-Key is dated before the cluster was restored from a backup, so its request may \
                      have taken effect, and was not made now; to make it again, use a new key";
        if self.inspect_state(may_be_lost).await? { Err(Problem::new(Code::KeyExpired, detail)) } else { Ok(()) }
    }

    /// Returns the first `proposal` that was made for `request` under `request_id`. Without an id, there are no copies.
    pub(super) async fn agree_with_first_copy(
        &self,
        request_id: &[u8],
        request: impl Serialize,
        proposal: String,
    ) -> Result<String> {
        if request_id.is_empty() {
            return Ok(proposal);
        }
        let hasher = postcard::to_io(&(request_id, request), blake3::Hasher::new()).expect("it always encodes");
        // No job's key has a control character. A resolution is the one kind of record that every cluster version
        // writes once, keeps for good, and lets hold a text.
        let key = format!("\0{}", hasher.finalize());
        let note =
            Resolution { job: KeyId::new(Kind::Job, &key), listing: None, retry: None, by: Some(proposal.into()) };
        match self.ask(wire::resolve(key.into(), note), 0).await? {
            Reply::Status { status: Status::Resolution(first), .. } => Ok(first.by.expect("it holds a text").into()),
            other => unreachable!("a resolution was answered with {other:?}"),
        }
    }
}
