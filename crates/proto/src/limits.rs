//! The sizes that every replica enforces.

/// The longest idempotency key, in bytes.
pub const KEY_BYTES: usize = 255;
/// The longest name of a shard, worker or queue, in bytes.
pub const NAME_BYTES: usize = 128;
/// The most parts in one transaction, and the most jobs in one that has parts.
pub const PARTS: usize = 64;
/// The most jobs in a transaction with no parts. It commits at once, so it never holds their keys or their room in doubt.
pub const BATCH_JOBS: usize = 1000;
/// All the payloads of one transaction or job together.
pub const PAYLOAD_BYTES: usize = 1 << 20;
/// A job's result.
pub const RESULT_BYTES: usize = 64 << 10;
/// A shard's result or reason, or a job's error.
pub const DETAIL_BYTES: usize = 4 << 10;
/// The most queues that one worker serves.
pub const WORKER_QUEUES: usize = 1024;
/// The most jobs that one worker runs at once.
pub const WORKER_SLOTS: u32 = 10_000;
/// A read, as it is encoded. Any key fits, and all the reads that a replica lets wait fit in a gateway's room for reads.
pub const READ_BYTES: usize = 512;
/// Likewise a take, which a gateway keeps for as long as it waits.
pub const TAKE_BYTES: usize = 1024;
/// The most parts that a shard may list to a restored cluster.
pub const INVENTORY_PARTS: usize = 1 << 20;
/// One gRPC message or HTTP body.
pub const FRAME_BYTES: usize = 4 << 20;
/// One frame from a gateway, which may add the largest request to a frame that is nearly full.
pub const LINK_FRAME_BYTES: usize = FRAME_BYTES + 2 * FRAME_TARGET_BYTES;
/// The most requests in one frame.
pub const FRAME_ITEMS: usize = 4096;
/// The most entries in all the lists of one request on a stream, numbers aside. More are refused without being decoded.
pub const ITEM_ENTRIES: usize = 2048;
/// The same for a unary call.
pub const CALL_ENTRIES: usize = 1024;
/// The most numbers in all the lists of one request.
pub const LISTED_NUMBERS: usize = 1 << 16;
/// A sender stops adding items to a frame once it is this big.
pub const FRAME_TARGET_BYTES: usize = 256 << 10;

/// How long a request waits if it does not say.
pub const DEFAULT_WAIT_MS: u64 = 30_000;
/// The longest that a take waits for a job, whatever it asks for.
pub const TAKE_WAIT_MS: u64 = 300_000;
/// The leases that a take may ask for.
pub const LEASE_MS: std::ops::RangeInclusive<u64> = 100..=12 * 3_600_000;
/// A transaction that has been open for this long counts as stuck.
pub const STUCK_AFTER_MS: u64 = 5000;

/// For the name of a cluster, a server or a zone. The error completes a sentence that names it.
pub fn check_plain_name(name: &str) -> Result<(), &'static str> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if is_plain && (1..=64).contains(&name.len()) {
        Ok(())
    } else {
        Err("must be 1 to 64 letters, digits, '-', '_' or '.'")
    }
}

/// The same, but an empty zone stands for none.
pub fn check_zone(zone: &str) -> Result<String, &'static str> {
    if zone.is_empty() { Ok(String::new()) } else { check_plain_name(zone).map(|()| zone.into()) }
}

/// The limits on a transaction's lists, for an error's detail.
pub fn of_transaction() -> String {
    format!("a transaction has at most {PARTS} parts and {PARTS} jobs, or else no parts and at most {BATCH_JOBS} jobs")
}

/// The payload of a schedule's job. Every replica keeps it in memory.
pub const SCHEDULE_PAYLOAD_BYTES: usize = 8 << 10;
/// How many waits are kept of a shard's report of trouble, and how much of each reason and of its error.
pub const TROUBLE_WAITS: usize = 16;
pub const TROUBLE_BYTES: usize = 400;

const DROPPED: &str = "gavel: result dropped: ";

/// What a worker reports for a result that cannot be kept. The job's work is done, so it succeeds all the same.
/// It is not JSON, so that nothing decodes it as the result. Readers also get the reason as the job's `result_dropped`.
pub fn dropped_result(why: &str) -> bytes::Bytes {
    format!("{DROPPED}{why}").into()
}

/// The reason in a [`dropped_result`].
pub fn why_dropped(result: &[u8]) -> Option<&str> {
    str::from_utf8(result.strip_prefix(DROPPED.as_bytes())?).ok().filter(|why| !why.is_empty())
}

/// The result, or if that is too large, its [`dropped_result`].
pub fn fit_result(result: bytes::Bytes) -> bytes::Bytes {
    if result.len() <= RESULT_BYTES {
        return result;
    }
    dropped_result(&format!("it has {} bytes, and the limit is {}", result.len(), RESULT_BYTES))
}
