//! Pauses, resumes and limits queues.

use gavel_core::{
    Name,
    state::{Order, QueueChange},
};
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
    /// In a token, `billing-*` stands for many queues. Here it is one name, so it is taken only if a queue has it.
    async fn check_is_no_pattern(&self, name: &Name, change: QueueChange) -> Result<()> {
        self.catch_up().await?;
        let counts = self.inspect_state(|state| state.count_queues()).await?;
        let wanted = name.clone();
        let queue = self.read_disk(move || counts.by_name().remove(&wanted)).await?;
        let only_lifts = change.paused != Some(true)
            && change.max_running.flatten().is_none()
            && change.max_per_s.flatten().is_none();
        if queue.is_some_and(|it| only_lifts || it.ready + it.delayed + it.blocked + it.running + it.workers > 0) {
            return Ok(());
        }
        let detail = format!(
            "no queue with jobs or workers is named {name:?}, and a pattern changes none; name each queue, as `gavel \
             queue list` shows them"
        );
        Err(Problem::new(Code::Invalid, detail))
    }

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
        if name.contains('*') {
            self.check_is_no_pattern(&name, change).await?;
        }

        self.order_once(caller, Order::LimitQueue(name.clone(), change), request_id).await?;
        let limits = self.inspect_after_order(move |state| state.queue_limits(&name)).await?;
        let (paused, max_running, max_per_s) = (limits.paused, limits.max_running, limits.max_per_s);
        tracing::info!(queue = update.name, paused, max_running, max_per_s, "changed a queue's limits");
        Ok(QueueLimits { name: update.name, paused, max_running, max_per_s })
    }
}
