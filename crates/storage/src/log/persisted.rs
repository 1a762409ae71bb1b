//! The persist record, which tells damage from a torn write (Alagappan et al., "Protocol-Aware Recovery for
//! Consensus-Based Storage", FAST 2018).
//!
//! Both look like a frame that fails its checksum. So each segment starts with a record of how much of it has been
//! synced. It is written only after the sync that it reports, so it never claims too much, in whatever order pages
//! reach the disk. It is durable with the next sync. A bad frame within what it claims is damage.
//!
//! A write is acknowledged only once a durable record covers it, so whatever is cut as torn was never acknowledged. That
//! takes a second sync, unless the record goes with the write's own sync as an *intent*. A bad frame within an intent
//! may be either, and leaves the log *in doubt*. `journal/decisions/one-sync.md` has the argument.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::frame;

/// The record has one size, since it is overwritten in place.
pub(super) const RECORD_BYTES: usize = frame::HEADER_BYTES + 9;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Persisted {
    /// How much of the segment has been synced.
    #[serde(with = "postcard::fixint::le")]
    bytes: u32,
    /// How much more is being synced with this record, and may be acknowledged straight afterwards.
    #[serde(with = "postcard::fixint::le")]
    intent: u32,
    beyond: Beyond,
}

/// What may follow the bytes that a record covers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Beyond {
    Unacknowledged,
    /// The next segment, which has been synced too. Without this, losing the newest segment would leave no trace.
    Successor,
    /// The log was in doubt at an earlier start, or the next segment's first write is being synced.
    /// Format 4 wrote this while it acknowledged after one sync, with no intent.
    Acknowledged,
}

impl Persisted {
    pub(super) fn new(bytes: u64, intent: u64, beyond: Beyond) -> Self {
        let narrow = |bytes| u32::try_from(bytes).expect("a segment is far smaller than 4 GiB");
        Self { bytes: narrow(bytes), intent: narrow(intent), beyond }
    }

    pub(super) fn synced(self) -> u64 {
        self.bytes.into()
    }

    /// Whether a write may have been acknowledged that is not among the segment's first `intact` bytes.
    pub(super) fn leaves_doubt(self, intact: usize) -> bool {
        self.reaches_beyond(intact) || self.beyond == Beyond::Acknowledged
    }

    fn reaches_beyond(self, intact: usize) -> bool {
        self.intent > 0 && self.synced() + u64::from(self.intent) > intact as u64
    }

    pub(super) fn encode(self, segment: u64) -> Vec<u8> {
        let mut record = Vec::with_capacity(RECORD_BYTES);
        frame::append(&mut record, seed(segment), &self);
        assert_eq!(record.len(), RECORD_BYTES);
        record
    }

    /// The record at the start of a segment's contents, if it is intact.
    pub(super) fn read(segment: u64, contents: &[u8]) -> Option<Self> {
        frame::take(&mut contents.get(..RECORD_BYTES)?, seed(segment)).map(|(record, _)| record)
    }

    /// Makes a record whole again that a power cut has left part old and part new. `ends` are the offsets at which the
    /// preamble and each intact frame end.
    ///
    /// One of its halves, the checksum or the body, must be that of a record which covers exactly those frames. Then no
    /// later write was acknowledged. A record that is merely garbled does not pass.
    pub(super) fn mend(segment: u64, contents: &mut [u8], ends: &[usize]) {
        const CHECKSUM: Range<usize> = frame::HEADER_BYTES - 4..frame::HEADER_BYTES;
        let Some(&intact) = ends.last().filter(|_| Self::read(segment, contents).is_none()) else { return };
        let torn = &mut contents[..RECORD_BYTES];
        let covering = || {
            ends.iter().flat_map(|&end| {
                [Beyond::Unacknowledged, Beyond::Successor, Beyond::Acknowledged]
                    .map(|beyond| Self::new(end as u64, (intact - end) as u64, beyond))
            })
        };
        let has_checksum = |record: &Self| record.encode(segment)[CHECKSUM] == torn[CHECKSUM];
        let has_body = |record: &Self| record.encode(segment)[CHECKSUM.end..] == torn[CHECKSUM.end..];

        // After a tear within the checksum, the body is that of the record before.
        let mut old = torn.to_vec();
        frame::reseed(&mut old, seed(segment));
        let has_part_of_checksum = |new: &Self| {
            let precedes = |old: Self| (old.synced() + u64::from(old.intent), old.beyond) == (new.synced(), new.beyond);
            let is_torn_at = |at| torn[..at] == new.encode(segment)[..at] && torn[at..] == old[at..];
            Self::read(segment, &old).is_some_and(precedes) && CHECKSUM.into_iter().any(is_torn_at)
        };

        let by_checksum = covering().find(|record| has_checksum(record) || has_part_of_checksum(record));
        if let Some(record) = by_checksum.or_else(|| covering().find(has_body)) {
            torn.copy_from_slice(&record.encode(segment));
        }
    }
}

fn seed(segment: u64) -> u32 {
    segment as u32
}

/// How the newest segment ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Ending {
    Clean,
    /// With part of a write that is not known to have been synced.
    Torn,
    /// Before the end of what was synced.
    Damaged,
}

impl Ending {
    /// Judges a segment whose first `intact` bytes are whole frames.
    pub(super) fn of(segment: u64, contents: &[u8], intact: usize) -> Self {
        let are_zeros = |count| contents[intact..].iter().take(count).all(|&byte| byte == 0);
        match Persisted::read(segment, contents) {
            Some(record) if record.beyond == Beyond::Successor || record.synced() > intact as u64 => Self::Damaged,
            // In a file that is being reused, old frames follow.
            Some(record) if are_zeros(frame::HEADER_BYTES) && !record.reaches_beyond(intact) => Self::Clean,
            Some(_) => Self::Torn,
            None if are_zeros(usize::MAX) => Self::Clean,
            // Nothing says that the bad frame had not been synced.
            None => Self::Damaged,
        }
    }
}
