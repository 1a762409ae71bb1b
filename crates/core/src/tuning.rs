//! The constants that shape a replica's handling of calls under load or failure, with the metric that shows its effect.
//! Plain limits on memory are beside the queues that they bound, and what an operator may change is in `Settings`.

use std::time::Duration;

pub(crate) use crate::consensus::tuning::*;

/// How long a replica that was found slow warns gateways off, since it looks quick once they have left it, or it has
/// stopped leading. Metric: `gavel_gateway_home_changes_total{why="balance"}`.
pub(crate) const ADMIT_SLOWNESS_FOR: Duration = Duration::from_secs(30);

/// Commands gather while earlier ones are on their way, but for no longer than this at any one place.
/// Otherwise, on slow disks, they would miss the next sync. Metric: `gavel_log_sync_duration_seconds_bucket`.
pub(crate) const LONGEST_GATHERING: Duration = Duration::from_millis(100);

/// The time between two entries that are not full, under load. Each round of consensus waits half of it on average, and
/// a shorter one costs every replica more syncs. Metric: `gavel_log_sync_duration_seconds_count`.
pub(crate) const ENTRY_SPACING: Duration = Duration::from_millis(1);

/// The time between two entries while a crowd keeps the leader's own gateway congested. The log would otherwise take
/// every packet that the streams give up, and a replica that is behind hardly gains through a queue that never empties.
/// Metric: `gavel_gateway_frame_spacing_seconds`.
pub(crate) const CROWDED_ENTRY_SPACING: Duration = Duration::from_millis(40);

/// A replica whose state is older than the leader's by this much is catching up, and takes no requests.
/// Metric: `gavel_lag_seconds`.
pub(crate) const CATCHING_UP_LAG: Duration = Duration::from_millis(500);

/// How long a replica that is asked to stop goes on serving, while the majority that it would leave needs one that is
/// still catching up. Metric: `gavel_lag_seconds`.
pub(crate) const WAIT_FOR_LAGGARDS: Duration = Duration::from_secs(20);
/// The unit, Compose and Kubernetes kill a replica 30 s after they ask it to stop.
const _: () = assert!(WAIT_FOR_LAGGARDS.as_millis() + 2 * LEAVE_WITHIN.as_millis() < 25_000);

/// How long a stopping replica waits for its gateways and streams to move. Its last calls get as long again.
pub(crate) const LEAVE_WITHIN: Duration = Duration::from_millis(1250);

/// The time between two of a handler's parcels, while several are on their way. A longer one saves packets and
/// wake-ups, and adds half its length to each round of consensus. Metric: `gavel_stage_seconds_bucket{stage="gather"}`.
pub(crate) const PARCEL_SPACING: Duration = Duration::from_micros(500);

/// Handlers measure their traffic over periods of this length.
pub(crate) const RATE_PERIOD: Duration = Duration::from_millis(50);

/// The gateways' window holds at least what the replica has lately saved in this time. They may fill about half of it.
/// Metric: `gavel_gateway_link_window_bytes`.
pub(crate) const WINDOW_SPAN: Duration = Duration::from_millis(100);
/// That time grows by this many times the network's part in a commit, since a gateway may be as far away again.
pub(crate) const WINDOW_DISTANCES: u32 = 4;
/// For that it grows to at most so many times its setting, and to no more than the size after that.
pub(crate) const WINDOW_GROWTH: usize = 8;
pub(crate) const LARGEST_GROWN_WINDOW: usize = 32 << 20;

/// The window narrows until entries wait no longer than this for any home's applier, so that an overload waits at the
/// gateways, which can refuse it. Metric: `gavel_stage_seconds_bucket{stage="apply"}`.
pub(crate) const APPLY_DELAY_TARGET: Duration = Duration::from_millis(25);
/// Those delays are ignored while most appliers run for less of the time than this. The home that lags is then at fault,
/// and not the load.
pub(crate) const BUSY_APPLIER_PERCENT: u8 = 60;

/// Reads of the shelf have hung once none has been answered for this long. A leader then hands over. Metric: `gavel_epoch`.
pub(crate) const SHELF_READS_HUNG: Duration = Duration::from_secs(2);

/// A handler tells the replica when the key store has answered none of its look-ups for this long. Metric: `gavel_serving`.
pub(crate) const LOOK_UP_STALL: Duration = Duration::from_millis(100);

/// Handlers answer no ping once the replica or the applier has not run for this long, so that gateways give the replica
/// up. Their timeout comes on top, within the 2 s that are promised. Metric: `gavel_gateway_link_delay_seconds`.
pub(crate) const PART_HUNG: Duration = Duration::from_millis(250);

/// Frames are not spaced while all links together carry no more requests and replies than this in a [`RATE_PERIOD`].
/// A lone caller makes fewer, and has nobody to share a frame with. Metric: `gavel_stage_seconds_bucket{stage="reply"}`.
pub(crate) const UNSPACED_ITEMS: usize = 400;

/// Beyond that, the time between two frames on a link, for each link that carries any. Frames acknowledge the gateway's
/// own, so this caps the packets both ways however many gateways there are. Metric: `gavel_gateway_frames_total`.
pub(crate) const FRAME_SPACING: Duration = Duration::from_micros(250);
/// The same at any load, for a gateway that is short of packets.
pub(crate) const CONGESTED_FRAME_SPACING: Duration = Duration::from_micros(500);

/// So many requests and replies fill several packets, so their frame waits no longer than [`FULL_FRAME_SPACING`],
/// however many links there are.
pub(crate) const FULL_FRAME_ITEMS: usize = 64;
pub(crate) const FULL_FRAME_SPACING: Duration = Duration::from_micros(500);

/// With more than this in a [`RATE_PERIOD`], processors are scarcer than time, and parcels and frames are spaced by at
/// least [`HEAVY_LOAD_SPACING`]. Metric: `gavel_stage_seconds_bucket{stage="gather"}`.
pub(crate) const HEAVY_LOAD_ITEMS: usize = 6000;
pub(crate) const HEAVY_LOAD_SPACING: Duration = Duration::from_millis(1);

/// The longest time between two frames to a gateway, however many say that they are busy. It is their interval between
/// pings, and far from what makes them give a replica up. Metric: `gavel_gateway_link_delay_seconds`.
pub(crate) const LONGEST_FRAME_SPACING: Duration = Duration::from_millis(20);

/// How much work a gateway's shards and workers are sent between two of its pings, and one item more at most, unless it
/// has lately read more in half a [`RATE_PERIOD`]. It pings only as fast as it reads the answers, so those never queue
/// behind much. Metric: `gavel_gateway_link_delay_seconds`.
pub(crate) const WORK_BYTES_PER_PING: usize = 512 << 10;
/// A distant gateway pings this often without waiting for answers. A grown window sends no faster than those pings would.
/// Metric: `gavel_gateway_link_delay_seconds`.
pub(crate) const QUICKEST_BLIND_PINGS: Duration = Duration::from_millis(2);

/// While the cluster issues more prepares than this in a second, they gather for up to this long. Each period is a
/// multiple of the last, so replicas that differ on the rate still send together. Metric: `gavel_stage_seconds_bucket{stage="outcome"}`.
pub(crate) const PREPARE_PERIODS: [(usize, Duration); 2] =
    [(150_000, Duration::from_millis(4)), (350_000, Duration::from_millis(8))];

/// The longest that a decision waits for a prepare to travel with, while shards are busy. Sharing saves a packet each
/// way and one of the shard's syncs. Metric: `gavel_undelivered_decisions`.
pub(crate) const DECISION_DELAY: Duration = Duration::from_millis(40);

/// Streams are spread by their loads once the gateways of a zone have this much together, which is about 70,000
/// operations a second. Below that no applier is near its limit. Metric: `gavel_gateway_streams`.
pub(crate) const SPREAD_ABOVE_LOAD: u64 = 48 << 20;
/// A gateway then keeps up to this much more than the mean. Metric: `gavel_gateway_streams`.
pub(crate) const SPREAD_SURPLUS_PERCENT: u64 = 15;
/// How long a replica must have served under one leader before load is moved from it, or to it.
/// Metric: `gavel_gateway_streams`.
pub(crate) const SPREAD_AFTER: Duration = Duration::from_secs(2);
/// No load is moved to a replica whose state is older than the sender's by this much. It allows for a heartbeat's age.
/// Metric: `gavel_lag_seconds`.
pub(crate) const SPREAD_LAG: Duration = Duration::from_millis(100);

/// The most jobs that one run of a schedule's missed or lost ticks makes. Earlier ticks are skipped.
pub(crate) const MOST_TICKS_MADE_UP: usize = 1000;
/// How long a schedule waits when its queue is full, or the cluster is closed. Each try on a full queue is logged.
pub(crate) const SCHEDULE_RETRY: Duration = Duration::from_millis(500);
/// How many ticks may be on their way through the log, and so the most jobs that schedules make in one entry.
pub(crate) const TICKS_IN_FLIGHT: usize = 512;
/// One step of the leader's applier works out about this many ticks, and then pauses, so that other work is not held up.
pub(crate) const TICKS_PER_STEP: usize = 128;
pub(crate) const TICKING_PAUSE: Duration = Duration::from_millis(1);
/// The cluster's time may fall back this far, as when the leader changes, without schedules following it.
pub(crate) const CLOCK_JITTER: Duration = Duration::from_secs(1);
/// If the cluster's time gains this much on the log's under one leader, the clocks have been set, and nothing was down.
pub(crate) const CLOCK_LEAP: Duration = Duration::from_secs(10);
