//! Has the copies of one request agree on what it means.
//!
//! "The jobs that are waiting now" means other jobs to a copy that is resent, or held up. So before anything changes, each
//! copy proposes its own reading as a record under the request's id, and all go by the one that the log took first.

use gavel_core::{KeyId, Kind, Resolution, Status, handler::Reply};
use serde::Serialize;

use super::service::{Result, Service};
use crate::wire;

impl Service {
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
