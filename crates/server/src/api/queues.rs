//! Pauses, resumes and limits queues.

use gavel_core::state::{Order, QueueChange};
use gavel_proto::{Code, Problem, QueueLimits, UpdateQueueRequest};

use super::{
    access::Caller,
    service::{Result, Service},
};
use crate::wire;

/// `None` leaves the limit as it is, and `Some(None)` lifts it.
fn limit<T>(field: &str, value: Option<T>, is_lifted: bool) -> Result<Option<Option<T>>> {
    match (value, is_lifted) {
        (Some(_), true) => Err(Problem::new(Code::Invalid, format!("{field} is both set and lifted; choose one"))),
        (None, false) => Ok(None),
        (value, _) => Ok(Some(value)),
    }
}

impl Service {
    pub(super) async fn update_queue(
        &self,
        caller: &Caller,
        update: UpdateQueueRequest,
        request_id: &[u8],
    ) -> Result<QueueLimits> {
        let name = wire::queue_name(&update.name)?;
        caller.check_queue(&name)?;
        let change = QueueChange {
            paused: update.paused,
            max_running: limit("max_running", update.max_running, update.lift_max_running)?,
            max_per_s: limit("max_per_s", update.max_per_s, update.lift_max_per_s)?,
        };
        let names = [name.clone()];
        self.inspect_state(move |state| state.check_queues_in_use(&names)).await?.map_err(wire::problem)?;

        self.order_once(caller, Order::LimitQueue(name.clone(), change), request_id).await?;
        let limits = self.inspect_after_order(move |state| state.queue_limits(&name)).await?;
        let (paused, max_running, max_per_s) = (limits.paused, limits.max_running, limits.max_per_s);
        tracing::info!(queue = update.name, paused, max_running, max_per_s, "changed a queue's limits");
        Ok(QueueLimits { name: update.name, paused, max_running, max_per_s })
    }
}
