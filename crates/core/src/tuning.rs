//! Every constant that shapes a replica's behaviour under load or failure, with the metric that shows its effect.
//! Plain limits on memory are beside the queues that they bound, and what an operator may change is in `Settings`.

use std::time::Duration;

/// How often every replica sends every other a heartbeat. It is no setting, so that replicas with different failure
/// timeouts never take each other for dead. Metric: `gavel_peer_delay_seconds`.
pub(crate) const HEARTBEAT_EVERY: Duration = Duration::from_millis(20);

/// A peer's failure timeout grows to twice its longest recent silence, up to this. A longer silence was a real
/// failure, and teaches nothing. Metric: `gavel_peer_failure_timeout_seconds`.
pub(crate) const LONGEST_FAILURE_TIMEOUT: Duration = Duration::from_millis(1100);

/// That growth wears off by one part in this many of the time that passes. A larger divisor makes needless elections
/// rarer on a noisy machine, and real failovers slower. Metric: `gavel_peer_failure_timeout_seconds`.
pub(crate) const TIMEOUT_DECAY_DIVISOR: u32 = 25;

/// The least silence after which a peer is counted out of the majority, so that requests are refused. A needless
/// election is cheap and a needless refusal is not, so this is longer than the failure timeout. Metric: `gavel_serving`.
pub(crate) const OUT_OF_TOUCH_AFTER: Duration = Duration::from_millis(200);

/// About how long an election or a leadership transfer is given before another is tried. It doubles with each failed
/// election. After a leader is lost, the others campaign a twelfth of this apart. Metric: `gavel_epoch`.
pub(crate) const ELECTION_TIMEOUT: Duration = Duration::from_millis(100);

/// A leader or a gateway is slow if its delay exceeds twice the median of the others' by this much.
/// Metrics: `gavel_peer_delay_seconds`, `gavel_gateway_draining`.
pub(crate) const SLOW_MARGIN: Duration = Duration::from_millis(10);

/// How long a replica must be found slow before it warns gateways off. Metric: `gavel_peer_delay_seconds`.
pub(crate) const HICCUP: Duration = Duration::from_millis(500);

/// How long it goes on warning them, since it looks quick once they have left it, or it has stopped leading.
/// Metric: `gavel_gateway_home_changes_total{why="balance"}`.
pub(crate) const ADMIT_SLOWNESS_FOR: Duration = Duration::from_secs(30);

/// How long most followers must find their leader slow before it hands over. Metric: `gavel_epoch`.
pub(crate) const SLOW_LEADER_FOR: Duration = Duration::from_secs(1);

/// The same, counting the time in which the leader's process did not run. Metric: `gavel_epoch`.
pub(crate) const STARVED_LEADER_FOR: Duration = Duration::from_secs(3);

/// The same for a leader that has been slow ever since it relieved one that no longer is, which keeps the leadership from
/// going round when leading is what makes a replica slow. Metric: `gavel_epoch`.
pub(crate) const SLOW_LEADER_RETRY: Duration = Duration::from_secs(30);

/// A replica that has finished none of its writes for this long is counted out of the majority. Metric: `gavel_serving`.
pub(crate) const DISK_HUNG: Duration = Duration::from_secs(3);

/// A leader that commits nothing for this long, beyond two of a majority's usual syncs, steps down. It doubles each time
/// that this does not help. Metric: `gavel_epoch`.
pub(crate) const COMMIT_STALL: Duration = Duration::from_millis(2500);

/// Followers give up a leader whose one message has been arriving for this long, if their own links are better. It
/// doubles each time that this does not help. Metric: `gavel_epoch`.
pub(crate) const LONG_MESSAGE: Duration = Duration::from_millis(3500);

/// Commands gather while earlier ones are on their way, but for no longer than this at a handler or at the leader.
/// Otherwise, on slow disks, they would miss the next sync. Metric: `gavel_log_sync_duration_seconds_bucket`.
pub(crate) const LONGEST_GATHERING: Duration = Duration::from_millis(100);

/// The time between two entries while a crowd keeps the leader's own gateway congested. The log would otherwise take
/// every packet that the streams give up, and a replica that is behind hardly gains through a queue that never empties.
/// Metric: `gavel_gateway_frame_spacing_seconds`.
pub(crate) const CROWDED_ENTRY_SPACING: Duration = Duration::from_millis(40);

/// How long requests are held while nothing commits, as during an election, before they get errors. While there is a
/// majority whose syncs are not overdue, two of its usual syncs are added, or three until an epoch has opened.
/// Metric: `gavel_serving`.
pub(crate) const HOLD: Duration = Duration::from_millis(1200);

/// A sync is overdue once it has taken this long, and a quarter longer than any of that disk's last few.
/// Metric: `gavel_serving`.
pub(crate) const SYNC_OVERDUE: Duration = Duration::from_millis(1450);

/// A replica whose state is older than the leader's by this much is catching up, and takes no requests.
/// Metric: `gavel_lag_seconds`.
pub(crate) const CATCHING_UP_LAG: Duration = Duration::from_millis(500);

/// How long a stopping replica waits for its gateways and streams to move. Its last calls get as long again.
pub(crate) const LEAVE_WITHIN: Duration = Duration::from_millis(1250);

/// The time between two frames to a gateway, for each gateway that has this replica as its home. Frames acknowledge the
/// gateway's own, so this caps the packets both ways however many gateways there are: 2,000 frames a second.
/// Metric: `gavel_gateway_frames_total`.
pub(crate) const FRAME_SPACING: Duration = Duration::from_micros(500);

/// The longest time between two frames to a gateway, however many say that they are busy. It is their interval between
/// pings, and far from what makes them give a replica up. Metric: `gavel_gateway_link_delay_seconds`.
pub(crate) const LONGEST_FRAME_SPACING: Duration = Duration::from_millis(20);

/// How much work a gateway's shards and workers are sent between two of its pings, and one item more at most. It pings
/// only as fast as it reads the answers, so those never queue behind much. Metric: `gavel_gateway_link_delay_seconds`.
pub(crate) const WORK_BYTES_PER_PING: usize = 512 << 10;

/// The longest that a decision waits for a prepare to travel with, while shards are busy. Sharing saves a packet each
/// way and one of the shard's syncs. Metric: `gavel_undelivered_decisions`.
pub(crate) const DECISION_DELAY: Duration = Duration::from_millis(40);

/// A replica must give its error, and a gateway pass it on, within the 2 s that are promised without a majority.
const _: () = assert!(HOLD.as_millis() + 500 < 2000 && SYNC_OVERDUE.as_millis() + 500 < 2000);
const _: () = assert!(LONGEST_FAILURE_TIMEOUT.as_millis() < HOLD.as_millis());
/// Missing a leader, and then four failed elections that each wait half as long again, must fit in the promised 5 s.
const _: () = assert!(LONGEST_FAILURE_TIMEOUT.as_millis() + 15 * ELECTION_TIMEOUT.as_millis() * 3 / 2 < 5000);
