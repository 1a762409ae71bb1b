//! Puts, reads, lists and deletes cron schedules. Every answer reflects all that was acknowledged before its request.

use gavel_core::{
    Name, ScheduleSpec, check_days_are_unambiguous, digest,
    state::{Act, Order, Schedule, ScheduleChange, State},
};
use gavel_proto as proto;

use super::{
    access::Caller,
    service::{Result, Service, page_size},
};
use crate::wire::{self, schedules};

/// A page ends once its payloads have this many bytes, so that it fits in any client's message.
const PAGE_BYTES: usize = 1 << 20;

/// Also says whether the cluster is closed.
fn find(state: &State, name: &str) -> Result<(Schedule, bool)> {
    Ok((state.schedule(name).map_err(wire::problem)?.clone(), state.is_closed()))
}

fn describe(found: Result<(Schedule, bool)>) -> Result<proto::Schedule> {
    found.map(|(schedule, is_closed)| schedules::describe(&schedule, is_closed))
}

/// What the copies of one request are known by, which every release must work out alike. The change is hashed too, so
/// that an id which a caller uses for two changes hides neither.
#[derive(Clone, Copy)]
struct Digests {
    /// Cluster version 5 has only this one.
    with_token: u64,
    without_token: u64,
}

fn digest_of(request_id: &[u8], caller: &Caller, name: &Name, spec: Option<ScheduleSpec>) -> Option<Digests> {
    let hash = |by| {
        let change = ScheduleChange { name: name.clone(), spec: spec.clone(), by, request_id: None };
        let hasher = postcard::to_io(&(request_id, change), blake3::Hasher::new()).expect("it always encodes");
        u64::from_le_bytes(digest(&hasher))
    };
    (!request_id.is_empty()).then(|| Digests { with_token: hash(caller.actor()), without_token: hash(None) })
}

impl Service {
    /// `request_id` is empty if the caller has given no [`REQUEST_ID`](super::dead_letters::REQUEST_ID).
    pub(super) async fn put_schedule(
        &self,
        caller: &Caller,
        put: proto::PutScheduleRequest,
        request_id: &[u8],
    ) -> Result<proto::Schedule> {
        let name = schedules::name(&put.name)?;
        let now = self.inspect_state(State::wall).await?;
        let sent = put.spec.clone().unwrap_or_default();
        let spec = self.read_disk(move || schedules::spec(put.spec, now)).await??;
        if let Err(why) = check_days_are_unambiguous(&spec.cron) {
            // Programs put their schedules at each start, and one that is stored so must go on working.
            let stored = self.get_schedule(&name).await.map(|schedule| schedule.spec.unwrap_or_default().cron);
            match stored {
                Ok(cron) if cron == spec.cron => {}
                Err(problem) if problem.code() != proto::Code::NotFound => return Err(problem),
                _ => return Err(proto::Problem::new(proto::Code::Invalid, why)),
            }
        }
        let copies = digest_of(request_id, caller, &name, Some(schedules::in_digest(&sent, spec.clone())));
        self.change_schedule(caller, name.clone(), Some(spec.clone()), copies, request_id).await?;

        // A later change may have replaced or deleted it already. This one was saved all the same.
        let as_put = Schedule::new(name, spec, Act { at: now, by: caller.actor() });
        let look = move |state: &State| {
            let current = state.schedule(&as_put.name).ok().filter(|current| current.spec == as_put.spec);
            (current.cloned().unwrap_or(as_put), state.is_closed())
        };
        describe(self.inspect_after_order(look).await)
    }

    pub(super) async fn delete_schedule(&self, caller: &Caller, name: &str, request_id: &[u8]) -> Result<()> {
        let name = schedules::name(name)?;
        self.change_schedule(caller, name.clone(), None, digest_of(request_id, caller, &name, None), request_id).await
    }

    async fn change_schedule(
        &self,
        caller: &Caller,
        name: Name,
        spec: Option<ScheduleSpec>,
        copies: Option<Digests>,
        request_id: &[u8],
    ) -> Result<()> {
        let with_token = copies.map(|digests| digests.with_token);
        let change = Box::new(ScheduleChange { name: name.clone(), spec, by: caller.actor(), request_id: with_token });
        let deed = if change.spec.is_some() { "put" } else { "deleted" };
        match copies {
            Some(digests) => {
                self.order_first_copy(caller, digests.without_token, Order::Schedule(change), request_id).await?;
            }
            None => self.order(caller, Order::Schedule(change)).await?,
        }
        tracing::info!(%name, by = caller.actor().as_deref(), "{deed} a schedule");
        Ok(())
    }

    pub(super) async fn get_schedule(&self, name: &str) -> Result<proto::Schedule> {
        let name = schedules::name(name)?;
        self.catch_up().await?;
        describe(self.inspect_state(move |state| find(state, &name)).await?)
    }

    pub(super) async fn list_schedules(
        &self,
        list: proto::ListSchedulesRequest,
    ) -> Result<proto::ListSchedulesResponse> {
        let limit = page_size(list.limit)?;
        self.catch_up().await?;
        let look = move |state: &State| {
            (Vec::from_iter(state.schedules_from(list.page.into()).take(limit + 1).cloned()), state.is_closed())
        };
        let (found, is_closed) = self.inspect_state(look).await?;

        self.read_disk(move || {
            let mut page = proto::ListSchedulesResponse::default();
            let mut bytes = 0;
            for schedule in found {
                if page.schedules.len() == limit || bytes >= PAGE_BYTES {
                    page.next_page = schedule.name.into();
                    break;
                }
                bytes += schedule.spec.job.payload.len();
                page.schedules.push(schedules::describe(&schedule, is_closed));
            }
            page
        })
        .await
    }
}
