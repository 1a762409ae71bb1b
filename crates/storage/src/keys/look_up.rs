//! Looking keys up, on any thread.

use std::{iter, sync::atomic::Ordering::SeqCst};

use gavel_core::{Found, Index, KeyId, LookUp, Record, Resolution, UnixMillis};

use super::{
    CATCHING_UP, KeyStore,
    set::{Part, key_of},
};
use crate::Result;

impl KeyStore {
    /// Whether the look-up can be answered now. If not, it can after some later [`store`](Self::store).
    pub fn is_ready_for(&self, look_up: &LookUp) -> bool {
        self.could_answer(look_up, self.through())
    }

    /// A fetched snapshot has forgotten keys that an older state would take for unused, so that state gets no answer.
    fn could_answer(&self, look_up: &LookUp, through: Index) -> bool {
        let adopted = Index(self.0.adopted.load(SeqCst));
        look_up.after <= through && (adopted < through || adopted <= look_up.after)
    }

    /// Answers, and takes out, the look-ups whose keys memory shows to be absent. It never waits for the disk.
    pub fn rule_out(&self, look_ups: &mut Vec<LookUp>) -> Vec<Found> {
        let through = self.through();
        let ids = look_ups.iter().flat_map(|look_up| iter::once(&look_up.key).chain(&look_up.job_keys));
        let mut keys = Vec::with_capacity(look_ups.len());
        keys.extend(ids.copied().map(key_of));
        let (set, mut may_exist) = (self.current(), vec![false; keys.len()]);
        for part in [Part::Expiring, Part::Kept, Part::Shelf] {
            set.of(part).archive.may_hold(&keys, |nth| may_exist[nth] = true);
        }

        let (mut absent, mut rest) = (Vec::with_capacity(look_ups.len()), &may_exist[..]);
        look_ups.retain(|look_up| {
            let own = rest.split_off(..1 + look_up.job_keys.len()).expect("each key was probed");
            let is_absent = !own.contains(&true) && self.could_answer(look_up, through);
            if is_absent {
                absent.push(Found {
                    ticket: look_up.ticket,
                    record: None,
                    retried_as: None,
                    shelved: None,
                    taken_job: None,
                    through,
                });
            }
            !is_absent
        });
        absent
    }

    /// Answers one look-up from the disk, and adds the size of each record that it reads to `bytes_read`.
    pub fn look_up(&self, look_up: &LookUp, bytes_read: &mut usize) -> Result<Found> {
        let through = self.through();
        let mut read = |id| {
            self.get(id).inspect(|record| *bytes_read += record.as_ref().map_or(0, |record| record.status.bytes()))
        };
        let mut taken_job = None;
        for (position, &id) in look_up.job_keys.iter().enumerate() {
            if read(id)?.is_some() || self.shelved_job(id)?.is_some() {
                taken_job = Some(position);
                break;
            }
        }
        let record = read(look_up.key)?.map(Box::new);
        let retried_as = match record.as_ref().and_then(|record| Resolution::retry_id_of(look_up.key, &record.status)) {
            Some(id) => read(id)?.and_then(|link| link.status.into_retry()).map(|retry| Box::new(retry.key)),
            None => None,
        };
        let shelved = if record.is_none() { self.shelved_job(look_up.key)?.map(Box::new) } else { None };
        *bytes_read += shelved.as_ref().map_or(0, |job| job.bytes.len());
        if !self.could_answer(look_up, through) {
            return Err(CATCHING_UP);
        }
        Ok(Found { ticket: look_up.ticket, record, retried_as, shelved, taken_job, through })
    }

    /// A key's record, unless it had expired by the saved snapshot. See [`gavel_core::Fingerprint::matches`].
    pub fn get(&self, id: KeyId) -> Result<Option<Record>> {
        let record = self.current().get(id)?;
        Ok(record.filter(|record| !record.has_expired(UnixMillis(self.0.horizon.load(SeqCst)))))
    }
}
