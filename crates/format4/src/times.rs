//! When things happened to a transaction or job, by the leaders' wall clocks. They are for people: no rule uses them.

use serde::{Deserialize, Serialize};

use crate::{Epoch, UnixMillis};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Times {
    pub saved_in: Epoch,
    pub saved: UnixMillis,
    /// When a transaction was decided, or a job's latest attempt started. If neither has happened, `saved`.
    pub underway: UnixMillis,
    pub finished: UnixMillis,
}

/// [`Times`] as differences, each from the next, which usually encode in four to six bytes. They are signed, because
/// one leader's clock can be behind another's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PackedTimes {
    saved_in: Epoch,
    saved: i64,
    underway: i64,
    /// From the record's expiry, which is usually the same moment, or else from 1970.
    finished: i64,
}

impl Times {
    pub(crate) fn pack(self, expires: Option<UnixMillis>) -> PackedTimes {
        let difference = |time: UnixMillis, next: UnixMillis| time.0.wrapping_sub(next.0).cast_signed();
        PackedTimes {
            saved_in: self.saved_in,
            saved: difference(self.saved, self.underway),
            underway: difference(self.underway, self.finished),
            finished: difference(self.finished, expires.unwrap_or_default()),
        }
    }
}

impl PackedTimes {
    pub(crate) fn unpack(self, expires: Option<UnixMillis>) -> Times {
        let restore = |difference, next: UnixMillis| UnixMillis(next.0.wrapping_add_signed(difference));
        let finished = restore(self.finished, expires.unwrap_or_default());
        let underway = restore(self.underway, finished);
        Times { saved_in: self.saved_in, saved: restore(self.saved, underway), underway, finished }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_893_456_000_000;

    fn bytes(offsets: [u64; 3], expires: Option<u64>) -> usize {
        let [saved, underway, finished] = offsets.map(|offset| UnixMillis(NOW + offset));
        let times = Times { saved_in: Epoch(9), saved, underway, finished };
        let expires = expires.map(|offset| UnixMillis(NOW + offset));
        assert_eq!(times.pack(expires).unpack(expires), times);
        postcard::to_stdvec(&times.pack(expires)).unwrap().len()
    }

    #[test]
    fn they_take_a_few_bytes_and_lose_nothing() {
        assert_eq!(bytes([0, 20, 45], Some(45)), 4);
        assert_eq!(bytes([0, 300, 3900], Some(3900)), 6);
        assert_eq!(bytes([0, 20, 45], None), 9, "a key with no time in it");
        assert_eq!(bytes([50, 20, 0], Some(10)), 4, "clocks that disagree");
    }
}
