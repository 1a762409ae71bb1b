//! The keys that surviving gateways sent to a cluster which this one was restored in place of.

use bytes::Bytes;
use gavel_types::{Code, KeyId, Refusal};
use serde::{Deserialize, Serialize};

use crate::{State, Verdict};

/// 16 MiB, which every snapshot copies. A gateway has an eighth as many for one lineage at most.
const MOST_KEYS: usize = 1 << 21;

/// Two keys that share one can only get the second refused, and only after a restore.
pub type KeyDigest = [u8; 8];

/// Gateways send these, and the log holds them, so it must stay the same from one release to the next.
pub fn key_digest(id: KeyId) -> KeyDigest {
    *id.0.last_chunk().expect("an id ends in its hash")
}

/// Their digests, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LostKeys(Bytes);

impl LostKeys {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn digests(&self) -> &[KeyDigest] {
        self.0.as_chunks().0
    }
}

impl State {
    pub fn has_lost_key(&self, digest: KeyDigest) -> bool {
        self.lost_keys.digests().binary_search(&digest).is_ok()
    }

    pub(crate) fn note_lost_keys(&mut self, mut added: Vec<KeyDigest>) -> Verdict {
        added.retain(|&digest| !self.has_lost_key(digest));
        added.sort_unstable();
        added.dedup();
        let mut rest = self.lost_keys.digests();
        let count = rest.len() + added.len();
        if added.is_empty() {
            return Verdict::Done;
        } else if count > MOST_KEYS {
            let detail = format!("a cluster keeps {MOST_KEYS} keys of lost clusters at most");
            return Verdict::Refused(Refusal::new(Code::Invalid, detail));
        }

        let mut merged = Vec::with_capacity(count);
        for digest in added {
            let (lower, higher) = rest.split_at(rest.partition_point(|known| *known < digest));
            merged.extend_from_slice(lower);
            merged.push(digest);
            rest = higher;
        }
        merged.extend_from_slice(rest);
        self.lost_keys = LostKeys(merged.into_flattened().into());
        Verdict::Done
    }
}
