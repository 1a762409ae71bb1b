//! Filling archives from format 4's key store.

use crate::{Codec, Entry, Error, Key, Result, Writer};

/// A key's id in format 4: 24 bytes of hash, or a marker, six bytes of time and 17 of hash.
type Id = [u8; 24];

impl Key {
    /// The key that a format 4 `KeyId` stands for.
    pub fn from_id(id: &Id) -> Self {
        const TIMED: u8 = 0x80;
        let [marker, a, b, c, d, e, f, digest @ ..] = *id;
        Self { digest, time: (marker == TIMED).then(|| u64::from_be_bytes([0, 0, a, b, c, d, e, f])) }
    }
}

/// Sorts a scan of format 4's keys, in the order of their ids, into an expiring archive and a kept one.
///
/// Replicas differ in which expired records they still hold, so those are left out, and every replica then writes the
/// same bytes. Nothing else may be appended to the two meanwhile. To resume after a restart, save `last` with the
/// marks, and scan from after it. The maintainers must run, and marks be saved, as for any other appending.
#[derive(Clone, Debug)]
pub struct Importer {
    /// Records that expire before this are left out. It must come from the log, as must `keep_after`.
    pub horizon: u64,
    /// Records that expire after this, or never, go to the kept archive, where they hold up no other's expiry.
    pub keep_after: u64,
    /// The last id so far.
    pub last: Option<Id>,
}

impl Importer {
    /// Imports the next ids, each with its expiry and record. A batch that is out of order is refused whole.
    pub fn import<C: Codec>(
        &mut self,
        batch: impl IntoIterator<Item = (Id, Option<u64>, C::Record)>,
        expiring: &mut Writer<C>,
        kept: &mut Writer<C>,
    ) -> Result<()> {
        let mut last = self.last;
        let (mut to_expire, mut to_keep) = (Vec::new(), Vec::new());
        for (id, expires, record) in batch {
            if last.replace(id).is_some_and(|last| last >= id) {
                return Err(Error::Invalid("imported ids must ascend"));
            }
            let key = Key::from_id(&id);
            match expires {
                Some(time) if time < self.horizon => {}
                Some(time) if time <= self.keep_after => to_expire.push(Entry { key, expires, record }),
                _ => to_keep.push(Entry { key, expires: None, record }),
            }
        }
        expiring.append(&to_expire)?;
        kept.append(&to_keep)?;
        self.last = last;
        Ok(())
    }
}
