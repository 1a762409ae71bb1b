//! Every constant that shapes a gateway's behaviour under load or failure, with the metric that shows its effect.

use std::time::Duration;

/// How long a link may go without a frame before an empty one is sent, so that the delay of every replica is known.
/// Metric: `gavel_gateway_link_delay_seconds`.
pub const PING_EVERY: Duration = Duration::from_millis(20);

/// How many frames a link may have unacknowledged. What arrives meanwhile goes in the next, as in group commit, so
/// frames grow with the load. One would add half a round trip to every request. Metric: `gavel_gateway_frames_total`.
pub const FRAMES_IN_FLIGHT: usize = 2;

/// On a long link, further frames follow those this far apart. Metric: `gavel_gateway_frames_total`.
pub const FAR_FRAME_SPACING: Duration = Duration::from_millis(2);

/// The longest round trip that is put down to distance, so that a link which has only ever been slow is not excused.
/// Metric: `gavel_gateway_link_delay_seconds`.
pub const LONGEST_DISTANCE: Duration = Duration::from_millis(200);

/// The time constant of the moving averages of delay. Metric: `gavel_gateway_link_delay_seconds`.
pub const DELAY_SMOOTHING: Duration = Duration::from_millis(250);

/// How far a replica may be behind another, or late with an acknowledgement, before its work is sent elsewhere at once.
/// Lower values move sessions at every hiccup; higher values are how long a paused replica is felt. It doubles while
/// failovers follow each other, up to [`LINK_TIMEOUT`].
/// Metric: `gavel_gateway_home_changes_total{why="failed"}`.
pub const FAILOVER_DELAY: Duration = Duration::from_millis(100);

/// How long a home must have been prompt before the flights that led there are forgotten. Until then, each has doubled
/// [`FAILOVER_DELAY`] and the wait for any other move. Metric: `gavel_gateway_home_changes_total`.
pub const PATIENT_FOR: Duration = Duration::from_secs(6);

/// How long a reason to move must last, at least, when nothing has failed. Each wait is drawn from this to twice this,
/// so that gateways do not all choose the same new home at once. It is also how long streams are kept from moving when
/// an outage starts or ends. Metric: `gavel_gateway_home_changes_total`.
pub const MOVE_AFTER: Duration = Duration::from_millis(750);

/// How long the only replica in reach may be silent before its calls are answered with errors.
/// Metric: `gavel_gateway_serving`.
pub const LINK_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a link is taken to be still carrying a large frame, or a run of them, after the last sign of that. It
/// outlasts a lost packet. Metric: `gavel_gateway_home_changes_total{why="failed"}`.
pub const PROGRESS_LASTS: Duration = Duration::from_millis(750);

/// How far apart frames are sent meanwhile, although none is acknowledged. Workers' heartbeats travel in them.
/// Metric: `gavel_gateway_frames_total`.
pub const CARRYING_FRAME_SPACING: Duration = Duration::from_millis(250);

/// How long the stream of a shard or worker may send nothing before it is ended. They ping every second at least, and
/// TCP notices neither a process that hangs nor a machine that is lost behind a proxy. Metric: `gavel_gateway_streams`.
pub const PARTICIPANT_TIMEOUT: Duration = Duration::from_secs(30);

/// A call that has reached no replica in this long is not sent again. It may be the very call that stalls each link.
/// Metric: `gavel_refusals_total`.
pub const RESEND_WITHIN: Duration = Duration::from_millis(750);

/// How long a call may go unsaved before a short silence of its link is enough for an error. In an outage a replica holds
/// it for most of the 2 s, which leaves no time for [`LINK_TIMEOUT`] as well. Metric: `gavel_refusals_total`.
pub const OVERDUE_AFTER: Duration = Duration::from_millis(1650);

/// Nor may any replica have been seen to apply an entry for this long. A full network delays calls too, and errors would
/// only bring it more. Metric: `gavel_refusals_total`.
pub const STANDSTILL: Duration = Duration::from_millis(400);

/// How long a gateway stays away from a replica that it left for being slow, unless the others are worse. It doubles
/// each time that the replica is tried again in vain. Metric: `gavel_gateway_home_changes_total{why="balance"}`.
pub const AVOID_FOR: Duration = Duration::from_secs(30);

/// How long a gateway stays with a home that has become the leader, while a replica is missing. If that leader fails too,
/// the gateway's sessions have to move. Metric: `gavel_gateway_home_changes_total{why="balance"}`.
pub const AWAIT_RETURN_FOR: Duration = Duration::from_secs(30);

/// How long an embedded gateway refuses calls before it tells its streams to look elsewhere. Replicas notice the loss of
/// a majority a heartbeat or two apart, and streams would move to those that are later. Metric: `gavel_gateway_streams`.
pub const EMBEDDED_OUTAGE_NOTICE: Duration = Duration::from_millis(50);

/// How long a congested gateway takes to tell all of its clients that it is unavailable. Their calls' errors leave with
/// that. Metric: `gavel_gateway_frame_spacing_seconds`.
pub const LONGEST_OUTAGE_NOTICE: Duration = Duration::from_millis(500);

/// How long the admission queue may go without emptying before it refuses what it cannot serve in time. It is also how
/// long a call may wait there whose deadline is unknown. It must outlast an election and its backlog. Metric: `gavel_gateway_shedding`.
pub const QUEUE_INTERVAL: Duration = Duration::from_millis(500);

/// The most that congestion adds to that. Metric: `gavel_gateway_shedding`.
pub const LONGEST_QUEUE_SLACK: Duration = Duration::from_millis(400);

/// The longest that a call waits in the admission queue, however far off its deadline is. It is taken only if half of
/// that should do. Lower values turn a surge into refusals and retries; higher values are how long every call waits in
/// an overload that lasts. Metric: `gavel_gateway_queue_delay_seconds`.
pub const LONGEST_QUEUE_WAIT: Duration = Duration::from_secs(20);

/// The time constant of the rate from which those waits are predicted. A stall that is shorter than this sheds little.
/// Metric: `gavel_gateway_shedding`.
pub const DRAIN_RATE_SMOOTHING: Duration = Duration::from_secs(1);

/// How often the calls that wait are judged again. That visits every stream with a backlog.
/// Metric: `gavel_gateway_queue_delay_seconds`.
pub const QUEUE_REVIEW_EVERY: Duration = Duration::from_millis(20);

/// How much of one token's calls is refused at full speed, counting 256 bytes more for each: about 150,000 small ones a
/// second. Beyond that its streams are read no faster. A lower value would leave calls unread whose callers do back off,
/// until their deadlines had passed. Metric: `gavel_refusals_total`.
pub const REFUSED_BYTES_PER_SECOND: u64 = 64 << 20;

/// For how long a token may be ahead of that rate, and the longest that its streams then go unread.
pub const REFUSAL_BURST: Duration = Duration::from_millis(100);
pub const LONGEST_READ_PAUSE: Duration = Duration::from_millis(750);

/// How often such a stream is sent a frame meanwhile. An SDK gives a ping 125 ms.
pub const PAUSED_KEEPALIVE_EVERY: Duration = Duration::from_millis(50);

/// How long callers are asked to wait after a refusal, at least. Metric: `gavel_refusals_total`.
pub const RETRY_AFTER: Duration = Duration::from_millis(100);

/// The time that each stream is given to make one connection attempt, when all of them may want to move. Streams are
/// sent away this far apart, and asked to spread their attempts as widely. Metric: `gavel_gateway_streams`.
pub const MOVE_SPACING: Duration = Duration::from_micros(500);

/// How far apart a congested gateway sends clients to an emptier one. Metric: `gavel_gateway_streams`.
pub const REBALANCE_SPACING: Duration = Duration::from_millis(20);

/// The period over which streams' loads are measured. Metric: `gavel_gateway_streams`.
pub const LOAD_PERIOD: Duration = Duration::from_millis(250);

/// The least time between two rounds of moving streams to a replica that has less to do. Both replicas must first have
/// measured a whole period without them. A surplus must also have lasted this long, since one replica's hiccup makes a
/// surplus on the others. Metric: `gavel_gateway_streams`.
pub const SPREAD_ROUND_SPACING: Duration = Duration::from_millis(700);
const _: () = assert!(SPREAD_ROUND_SPACING.as_millis() > 2 * LOAD_PERIOD.as_millis());

/// A gateway earns one such round in this time, and can save up so many. A load that keeps shifting, or streams that do
/// not go where they are sent, then cause few moves. Metric: `gavel_gateway_streams`.
pub const SPREAD_ROUND_COST: Duration = Duration::from_secs(10);
pub const SPREAD_ROUNDS_SAVED: u32 = 10;

/// How long a new stream from another zone is kept before it is sent to its own. A short command is done by then.
/// Metric: `gavel_gateway_streams_from_other_zones`.
pub const STEER_AFTER: Duration = Duration::from_secs(1);

/// The same for a stream that has been served before, and how long its destination must have been fit. A zone that
/// keeps failing gets no streams back, and a stream that cannot reach its zone's gateways moves only this often.
/// Metric: `gavel_gateway_streams_from_other_zones`.
pub const STEER_BACK_AFTER: Duration = Duration::from_secs(10);

/// The time that each stream adds to the interval between pings that a gateway asks of its clients: 13,000 pings a second
/// at most. An idle stream's pings otherwise cost more than a busy one's calls. Metric: `gavel_gateway_streams`.
pub const PING_SPACING: Duration = Duration::from_micros(75);

/// How many times longer that interval is for workers. A transaction waits for one shard, so shards are never slowed,
/// but a job can go to any worker. Metric: `gavel_gateway_streams`.
pub const WORKER_PING_FACTOR: u32 = 3;

/// The longest interval between pings that a gateway asks for. It leaves a ping half of the 2 s in which an error is due.
pub const LONGEST_PING_AFTER: Duration = Duration::from_secs(1);

/// From this load, which is about 60,000 small replies a second, a gateway asks its clients to leave [`GATHER_FOR`] between
/// two frames. That adds about a millisecond to a busy client's calls. `journal/decisions/lean-edges.md` has the runs.
pub const GATHER_FROM_LOAD: u64 = 18_000_000;
pub const GATHER_FOR: Duration = Duration::from_millis(2);
/// Fewer streams than this fill their frames as it is, and waiting would only slow those that wait for their answers.
pub const GATHER_AMONG_STREAMS: usize = 8;

/// A standing queue longer than this shows that the gateway's network is full.
/// Metric: `gavel_gateway_frame_spacing_seconds`.
pub const CONGESTION_TARGET: Duration = Duration::from_millis(20);

/// How soon the spacing of frames halves once that queue has gone. Metric: `gavel_gateway_frame_spacing_seconds`.
pub const CONGESTION_HALF_LIFE: Duration = Duration::from_secs(2);

/// The longest that a congested gateway has frames wait. Metric: `gavel_gateway_frame_spacing_seconds`.
pub const LONGEST_FRAME_SPACING: Duration = Duration::from_millis(750);

/// How long a stopping gateway waits for its streams to move, and then as long again for its last calls.
pub const DRAIN_WITHIN: Duration = Duration::from_secs(2);

/// The second of those, for the only gateway. Nothing serves its streams until it has gone and its successor has come.
pub const CLOSE_ALONE_WITHIN: Duration = Duration::from_millis(500);

/// A unary call may wait in the queue, and then on a link that has gone silent, and must still get its error in 2 s.
const _: () = assert!(QUEUE_INTERVAL.as_millis() + LONGEST_QUEUE_SLACK.as_millis() + LINK_TIMEOUT.as_millis() < 2000);
const _: () = assert!(LONGEST_READ_PAUSE.as_millis() + LINK_TIMEOUT.as_millis() < 2000);
const _: () = assert!(RESEND_WITHIN.as_millis() + LINK_TIMEOUT.as_millis() < 2000);
/// Leaving a slow replica takes a few time constants and a wait, and must be over within 5 s.
const _: () = assert!(4 * DELAY_SMOOTHING.as_millis() + 2 * MOVE_AFTER.as_millis() < 5000);
const _: () = assert!(PING_EVERY.as_millis() * 4 <= FAILOVER_DELAY.as_millis());
