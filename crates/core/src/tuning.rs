//! Every constant that shapes a replica's behaviour under load or failure, with the metric that shows its effect.
//! Plain limits on memory are beside the queues that they bound, and what an operator may change is in `Settings`.

use std::time::Duration;

/// How long requests are held while nothing commits, as during an election, before they get errors.
/// Metric: `gavel_serving`.
pub(crate) const HOLD: Duration = Duration::from_millis(1200);

/// A replica whose state is older than the leader's by this much is catching up, and takes no requests.
/// Metric: `gavel_lag_seconds`.
pub(crate) const CATCHING_UP_LAG: Duration = Duration::from_millis(500);

/// How long a stopping replica waits for its gateways and streams to move. Its last calls get as long again.
pub(crate) const LEAVE_WITHIN: Duration = Duration::from_millis(1250);

/// The time between two frames to a gateway, for each gateway that has this replica as its home. Frames acknowledge the
/// gateway's own, so this caps the packets both ways however many gateways there are: 4,000 frames a second.
/// Metric: `gavel_gateway_frames_total`.
pub(crate) const FRAME_SPACING: Duration = Duration::from_micros(250);

/// A gateway is an outlier if its delay exceeds twice the median of the others' by this much.
/// Metric: `gavel_gateway_draining`.
pub(crate) const OUTLIER_MARGIN: Duration = Duration::from_millis(10);

/// The longest that a decision waits for a prepare to travel with, while shards are busy. Sharing saves a packet each
/// way and one of the shard's syncs. Metric: `gavel_undelivered_decisions`.
pub(crate) const DECISION_DELAY: Duration = Duration::from_millis(40);

/// A replica must give its error, and a gateway pass it on, within the 2 s that are promised without a majority.
const _: () = assert!(HOLD.as_millis() + 500 < 2000);
