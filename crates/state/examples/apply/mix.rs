//! What is submitted, and how shards and workers answer it.

/// Values, each with its share.
pub type Shares = &'static [(usize, f64)];

/// Times are in milliseconds, and a skew is a Zipf exponent.
pub struct Mix {
    pub operations_per_ms: usize,
    pub job_share: f64,
    pub has_timed_keys: bool,
    pub repeat_share: f64,
    /// From this time on, every report takes 50 ms instead of 10.
    pub late_from_ms: u64,

    pub parts: Shares,
    pub part_bytes: Shares,
    pub shard_skew: f64,
    pub refused_share: f64,
    pub with_job_share: f64,
    /// These answer after two seconds.
    pub slow_shards: usize,

    pub queues: usize,
    pub worker_slots: u32,
    pub job_bytes: Shares,
    pub run_ms: Shares,
    pub delay_ms: Shares,
    pub fail_first_share: f64,
}

/// Ten times Tallowbrook's peak.
pub const TALLOWBROOK: Mix = Mix {
    operations_per_ms: 450,
    job_share: 1.0 / 3.0,
    has_timed_keys: true,
    repeat_share: 0.01,
    late_from_ms: u64::MAX,
    parts: &[(2, 1.0)],
    part_bytes: &[(64, 0.95), (512, 0.05)],
    shard_skew: 0.5,
    refused_share: 0.01,
    with_job_share: 0.0,
    slow_shards: 0,
    queues: 20,
    worker_slots: 32,
    job_bytes: &[(128, 0.95), (1024, 0.05)],
    run_ms: &[(10, 0.8), (500, 0.2)],
    delay_ms: &[(0, 1.0)],
    fail_first_share: 0.01,
};

/// The work that a fast path is tempted to leave out.
pub const MIXED: Mix = Mix {
    operations_per_ms: 180,
    job_share: 1.0 / 6.0,
    has_timed_keys: false,
    repeat_share: 0.03,
    late_from_ms: u64::MAX,
    parts: &[(1, 0.1), (2, 0.6), (3, 0.25), (8, 0.048), (64, 0.002)],
    part_bytes: &[(128, 0.9), (1024, 0.1)],
    shard_skew: 0.8,
    refused_share: 0.05,
    with_job_share: 0.3,
    slow_shards: 2,
    queues: 200,
    worker_slots: 64,
    job_bytes: &[(256, 0.9), (2048, 0.1)],
    run_ms: &[(10, 0.8), (1000, 0.2)],
    delay_ms: &[(0, 0.8), (5000, 0.1), (20_000, 0.1)],
    fail_first_share: 0.03,
};

/// Jobs for many customers, some of which fail once.
pub const MANY_QUEUES: Mix = Mix {
    operations_per_ms: 115,
    job_share: 0.87,
    with_job_share: 0.6,
    slow_shards: 0,
    queues: 800,
    job_bytes: &[(140, 0.8), (700, 0.19), (9000, 0.01)],
    run_ms: &[(20, 0.8), (250, 0.195), (3000, 0.005)],
    delay_ms: &[(0, 0.9), (5000, 0.1)],
    fail_first_share: 0.06,
    parts: &[(2, 1.0)],
    ..MIXED
};
