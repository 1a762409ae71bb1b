//! The constants that shape failure detection and elections, each with the metric that shows its effect.

use std::time::Duration;

/// How often every replica sends every other a heartbeat. It is no setting, so that replicas with different failure
/// timeouts never take each other for dead. Metric: `gavel_peer_delay_seconds`.
pub const HEARTBEAT_EVERY: Duration = Duration::from_millis(20);

/// After this long with no message, another thread sends a keepalive between the leader and a follower.
/// Metric: `gavel_peer_failure_timeout_seconds`.
pub const KEEPALIVE_AFTER: Duration = Duration::from_millis(25);

/// It does so for this long after a heartbeat. A leader whose consensus has hung is missed that much later.
/// Metric: `gavel_epoch`.
pub const KEEPALIVES_FOR: Duration = Duration::from_millis(400);

/// A peer's failure timeout is four times its longest recent silence, up to this. So only one that has been sending
/// without a break, on a machine that has been prompt, gets the shorter setting. Metric: `gavel_peer_failure_timeout_seconds`.
pub const IDLE_FAILURE_TIMEOUT: Duration = HEARTBEAT_EVERY.saturating_mul(4);

/// Beyond that it is twice its longest recent silence, up to this. A longer silence was a real
/// failure, and teaches nothing. Metric: `gavel_peer_failure_timeout_seconds`.
pub const LONGEST_FAILURE_TIMEOUT: Duration = Duration::from_millis(1100);

/// That growth wears off by one part in this many of the time that passes. A larger divisor makes needless elections
/// rarer on a noisy machine, and real failovers slower. Metric: `gavel_peer_failure_timeout_seconds`.
pub const TIMEOUT_DECAY_DIVISOR: u32 = 25;

/// The least silence after which a peer is counted out of the majority, so that requests are refused. A needless
/// election is cheap and a needless refusal is not, so this is longer than the failure timeout. Metric: `gavel_serving`.
pub const OUT_OF_TOUCH_AFTER: Duration = Duration::from_millis(200);

/// About how long an election or a leadership transfer is given before another is tried. It doubles with each failed
/// election. The round trips that it needs come on top. Metric: `gavel_epoch`.
pub const ELECTION_TIMEOUT: Duration = Duration::from_millis(100);

/// After a leader is lost, each replica that might win has at least this long to stand before the next does. A shorter
/// turn risks a split vote on a busy machine, and a longer one is lost if that replica is late. Metric: `gavel_epoch`.
pub const CAMPAIGN_STAGGER: Duration = Duration::from_millis(8);

/// How long a follower that is better placed must have been ready before it is given the leadership. It doubles each
/// further time that it leads only briefly, or does not take over. Metric: `gavel_epoch`.
pub const BETTER_PLACED_FOR: Duration = Duration::from_secs(3);

/// How long a leader may be slow if it has just relieved a slow one, or could not be replaced. Metric: `gavel_epoch`.
pub const SLOW_SUCCESSOR_FOR: Duration = Duration::from_secs(3);

/// The same if the one that it relieved is no longer slow, which keeps the leadership from going round when leading is
/// what makes a replica slow. Metric: `gavel_epoch`.
pub const SLOW_LEADER_RETRY: Duration = Duration::from_secs(30);

/// A leader whose own disk is this much later than a majority's makes way. Metric: `gavel_epoch`.
pub const DISK_STALL: Duration = Duration::from_secs(1);

/// A replica that has finished none of its writes for this long is counted out of the majority. Metric: `gavel_serving`.
pub const DISK_HUNG: Duration = Duration::from_secs(3);

/// A leader that commits nothing for this long, beyond two of a majority's usual syncs, steps down, unless it only
/// waits for its bytes to arrive. It doubles each time that this does not help. Metric: `gavel_epoch`.
pub const COMMIT_STALL: Duration = Duration::from_millis(2500);

/// Followers give up a leader whose one message has been arriving for this long, if their own links are better. It
/// doubles each time that this does not help. Metric: `gavel_epoch`.
pub const LONG_MESSAGE: Duration = Duration::from_millis(3500);

/// Once a follower's work has not reached the leader for this long, the others try their own way there.
/// Metric: `gavel_epoch`.
pub const UNHEARD_AFTER: Duration = Duration::from_millis(300);

/// How long requests are held while nothing commits, as during an election, before they get errors. While there is a
/// majority whose syncs are not overdue, two of its usual syncs are added, or three until an epoch has opened.
/// Metric: `gavel_serving`.
pub const HOLD: Duration = Duration::from_millis(1200);

/// A sync is overdue once it has taken this long, and a quarter longer than any of that disk's last few.
/// Metric: `gavel_serving`.
pub const SYNC_OVERDUE: Duration = Duration::from_millis(1450);

/// A follower may have as many appends on their way as it has acknowledged in this time, two of its syncs and one round
/// trip. It covers a sync that is slower than usual. Metric: `gavel_peer_delay_seconds`.
pub const SEND_WINDOW_SPAN: Duration = Duration::from_millis(80);

/// How much of the log stays in memory, so that a failover or a short pause costs no read. Metric: `gavel_lag_seconds`.
pub const LOG_CACHE_SPAN: Duration = Duration::from_secs(2);

/// A replica must give its error, and a gateway pass it on, within the 2 s that are promised without a majority.
const _: () = assert!(HOLD.as_millis() + 500 < 2000 && SYNC_OVERDUE.as_millis() + 500 < 2000);
const _: () = assert!(LONGEST_FAILURE_TIMEOUT.as_millis() < HOLD.as_millis());
/// Missing a leader, and then four failed elections that each wait half as long again, must fit in the promised 5 s.
const _: () = assert!(LONGEST_FAILURE_TIMEOUT.as_millis() + 15 * ELECTION_TIMEOUT.as_millis() * 3 / 2 < 5000);
