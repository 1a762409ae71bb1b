//! A map from keys' ids that grows by steps. One hash table of a million would stop the core while it doubled.

use std::ops::Index;

use gavel_types::{ClientKeyedMap, KeyId};

/// It is split by one byte of each id's hash.
#[derive(Debug)]
pub(super) struct KeyIndex<V>(Box<[ClientKeyedMap<KeyId, V>; 256]>);

impl<V> Default for KeyIndex<V> {
    fn default() -> Self {
        Self(Box::new(std::array::from_fn(|_| Default::default())))
    }
}

fn table_of(id: &KeyId) -> usize {
    usize::from(id.0[KeyId::BYTES - 2])
}

impl<V> KeyIndex<V> {
    pub(super) fn get(&self, id: &KeyId) -> Option<&V> {
        self.0[table_of(id)].get(id)
    }

    pub(super) fn insert(&mut self, id: KeyId, value: V) {
        self.0[table_of(&id)].insert(id, value);
    }

    pub(super) fn remove(&mut self, id: &KeyId) {
        self.0[table_of(id)].remove(id);
    }
}

impl<V> Index<&KeyId> for KeyIndex<V> {
    type Output = V;

    fn index(&self, id: &KeyId) -> &V {
        self.get(id).expect("the key is open")
    }
}
