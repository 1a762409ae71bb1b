//! Records that have not been written yet.

use std::{collections::BTreeMap, ops::Range};

use foldhash::HashMap;
use gavel_core::{Index, KeyId, Record};

use super::attention;

#[derive(Default)]
pub(super) struct Buffer {
    encoded: Vec<u8>,
    places: HashMap<KeyId, Range<usize>>,
    pub(super) attention: BTreeMap<Vec<u8>, Vec<u8>>,
    pub(super) latest_finish: Index,
}

impl Buffer {
    pub(super) fn emptied(mut self) -> Self {
        self.encoded.clear();
        self.places.clear();
        self.attention.clear();
        Self { latest_finish: Index(0), ..self }
    }

    pub(super) fn add(&mut self, id: KeyId, record: &Record) {
        let start = self.encoded.len();
        self.encoded = super::record::append(record, std::mem::take(&mut self.encoded));
        self.places.insert(id, start..self.encoded.len());
        self.latest_finish = self.latest_finish.max(record.finished_at);
        self.attention.extend(attention::entry_for(id, record));
    }

    pub(super) fn get(&self, id: KeyId) -> Option<&[u8]> {
        self.places.get(&id).map(|place| &self.encoded[place.clone()])
    }

    pub(super) fn bytes(&self) -> usize {
        self.encoded.len() + self.places.len() * size_of::<(KeyId, Range<usize>)>()
    }

    pub(super) fn sorted(&self) -> Vec<(KeyId, &[u8])> {
        let mut entries: Vec<_> = self.places.iter().map(|(&id, place)| (id, &self.encoded[place.clone()])).collect();
        entries.sort_unstable_by_key(|&(id, _)| id);
        entries
    }
}
