//! Has the copies of one request agree on what it means.
//!
//! "The jobs that are waiting now" means other jobs to a copy that is resent, or held up. So before anything changes, each
//! copy proposes its own reading as a record under the request's id, and all go by the one that the log took first.
//! A change to a schedule or a queue leaves such a record as it is made, so that a later copy changes nothing.

use axum::http::HeaderMap;
use gavel_core::{
    KeyId, Kind, Resolution, Status,
    handler::Reply,
    state::{Order, State},
};
use gavel_proto::{Code, Problem};
use gavel_storage::KeyStore;
use serde::Serialize;

use super::{
    access::Caller,
    dead_letters::REQUEST_ID,
    service::{Result, Service},
};
use crate::wire;

/// A gateway sets this header if an SDK has sent the request to no other lineage.
pub(super) const OF_THIS_LINEAGE: &str = "gavel-of-this-lineage";

/// How often a change looks for its own record, if the log keeps overtaking that.
const MOST_LOOK_UPS: usize = 4;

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

    /// Has `order` obeyed, unless a copy with this `request_id` and `digest` has been. All copies get the same answer.
    pub(super) async fn order_first_copy(
        &self,
        caller: &Caller,
        digest: u64,
        order: Order,
        request_id: &[u8],
    ) -> Result<()> {
        // The state's recent digests also cover a copy that was obeyed before the cluster version was raised.
        let order = Order::Once(digest, Box::new(order));
        if !self.inspect_state(State::rules).await?.change_ids_are_keys() {
            return self.order(caller, order).await;
        }

        let request = KeyId::new(Kind::Job, &format!("\0{digest}\0{}", blake3::hash(request_id)));
        for _ in 0..MOST_LOOK_UPS {
            let look_up = move |keys: &KeyStore| Ok((keys.through(), keys.get(State::id_of_change(request))?));
            let (through, record) = self.read_keys(look_up).await?;
            if let Some(Status::Resolution(first)) = record.map(|record| record.status) {
                // The answer describes the queue or the schedule, of which this replica may have old news.
                self.catch_up().await?;
                self.check_token(caller)?;
                return first.by.map_or(Ok(()), |why| Err(Problem::new(Code::NotFound, why.to_string())));
            }
            // A pause must work however full the disks are, and programs that put schedules as they start must run.
            if !self.keys.allowance().has_room_to_follow_up() {
                return self.order(caller, order).await;
            }
            match self.order(caller, Order::Recorded { request, through, order: Box::new(order.clone()) }).await {
                Err(problem) if problem.code() == Code::Conflict => self.catch_up().await?,
                answer => return answer,
            }
        }
        Err(Problem::new(Code::Overloaded, "this replica looks keys up too slowly for the pace of the log; try again"))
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
