//! Where a shard keeps its data.

use std::{collections::BTreeMap, io};

use bytes::Bytes;

/// A prepare that writes a longer key is turned into a no.
pub(super) const MAX_KEY_BYTES: usize = u16::MAX as usize;

/// Changes to make together. `None` deletes the key.
pub type Writes = BTreeMap<Vec<u8>, Option<Bytes>>;

/// Storage with atomic batches. Implement it to keep a shard in a database of your own.
pub trait Backend {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>>;

    /// Every entry whose key starts with `prefix`.
    fn scan(&self, prefix: &[u8]) -> io::Result<Vec<(Vec<u8>, Bytes)>>;

    /// Makes all of the changes or none, and returns once they would survive a crash.
    fn write(&mut self, writes: Writes) -> io::Result<()>;
}

/// A backend that forgets everything when dropped, for testing a shard's logic.
#[derive(Clone, Debug, Default)]
pub struct Memory(BTreeMap<Vec<u8>, Bytes>);

impl Backend for Memory {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.0.get(key).cloned())
    }

    fn scan(&self, prefix: &[u8]) -> io::Result<Vec<(Vec<u8>, Bytes)>> {
        let entries = self.0.range(prefix.to_vec()..).take_while(|(key, _)| key.starts_with(prefix));
        Ok(entries.map(|(key, value)| (key.clone(), value.clone())).collect())
    }

    fn write(&mut self, writes: Writes) -> io::Result<()> {
        for (key, value) in writes {
            match value {
                Some(value) => self.0.insert(key, value),
                None => self.0.remove(&key),
            };
        }
        Ok(())
    }
}

/// Sets a shard's own keys apart from the ledger's.
pub(super) fn user_key(key: &[u8]) -> Vec<u8> {
    [b"u", key].concat()
}

/// A shard's view of its data during one call. It sees its own writes, and those of every earlier call.
pub struct Store<'a> {
    backend: &'a dyn Backend,
    unsaved: &'a Writes,
    own: Writes,
}

impl<'a> Store<'a> {
    pub(super) fn new(backend: &'a dyn Backend, unsaved: &'a Writes) -> Self {
        Self { backend, unsaved, own: Writes::new() }
    }

    pub(super) fn into_writes(self) -> Writes {
        self.own
    }

    pub fn get(&self, key: impl AsRef<[u8]>) -> io::Result<Option<Bytes>> {
        let key = user_key(key.as_ref());
        match self.own.get(&key).or_else(|| self.unsaved.get(&key)) {
            Some(written) => Ok(written.clone()),
            None => self.backend.get(&key),
        }
    }

    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl Into<Bytes>) {
        self.own.insert(user_key(key.as_ref()), Some(value.into()));
    }

    pub fn delete(&mut self, key: impl AsRef<[u8]>) {
        self.own.insert(user_key(key.as_ref()), None);
    }
}
