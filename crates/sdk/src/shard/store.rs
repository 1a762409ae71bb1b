//! Where a shard keeps its data.

use std::{cell::Cell, collections::BTreeMap, io};

use bytes::Bytes;
use smallvec::SmallVec;

/// A prepare that reads or writes a longer key is turned into a no, since its commit could not store that.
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

    /// The same, with the changes built only if they are wanted. A backend that keeps them has no need to override this.
    fn write_lazily(&mut self, writes: &mut dyn FnMut() -> Writes) -> io::Result<()> {
        self.write(writes())
    }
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

/// Bytes that need no allocation, and cost no further cache miss, if they are short.
pub(super) type Inline = SmallVec<[u8; 24]>;

/// Sets a shard's own keys apart from the ledger's.
pub(super) fn user_key(key: &[u8]) -> Inline {
    let mut prefixed = Inline::from_slice(b"u");
    prefixed.extend_from_slice(key);
    prefixed
}

/// A shard's view of its data during one call. It sees its own writes, and those of every earlier call.
pub struct Store<'a> {
    backend: &'a dyn Backend,
    unsaved: &'a mut Writes,
    /// The key of each of this call's writes, and what `unsaved` held for it until then.
    replaced: SmallVec<[(Inline, Option<Option<Bytes>>); 2]>,
    longest_read: Cell<usize>,
}

impl<'a> Store<'a> {
    pub(super) fn new(backend: &'a dyn Backend, unsaved: &'a mut Writes) -> Self {
        Self { backend, unsaved, replaced: SmallVec::new(), longest_read: Cell::new(0) }
    }

    pub(super) fn has_overlong_key(&self) -> bool {
        self.longest_read.get() > MAX_KEY_BYTES || self.replaced.iter().any(|(key, _)| key.len() > MAX_KEY_BYTES)
    }

    /// Takes back this call's writes.
    pub(super) fn undo(&mut self) {
        while let Some((key, before)) = self.replaced.pop() {
            match before {
                Some(write) => self.unsaved.insert(key.into_vec(), write),
                None => self.unsaved.remove(&key[..]),
            };
        }
    }

    pub fn get(&self, key: impl AsRef<[u8]>) -> io::Result<Option<Bytes>> {
        let key = user_key(key.as_ref());
        self.longest_read.update(|longest| longest.max(key.len()));
        match self.unsaved.get(&key[..]) {
            Some(written) => Ok(written.clone()),
            None => self.backend.get(&key),
        }
    }

    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl Into<Bytes>) {
        self.write(user_key(key.as_ref()), Some(value.into()));
    }

    pub fn delete(&mut self, key: impl AsRef<[u8]>) {
        self.write(user_key(key.as_ref()), None);
    }

    fn write(&mut self, key: Inline, value: Option<Bytes>) {
        let before = self.unsaved.insert(key.to_vec(), value);
        self.replaced.push((key, before));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undoing_a_call_leaves_what_earlier_calls_wrote() {
        let (backend, mut unsaved) = (Memory::default(), Writes::new());
        let mut earlier = Store::new(&backend, &mut unsaved);
        earlier.put("kept", "1");
        earlier.delete("deleted");
        drop(earlier);
        let before = unsaved.clone();

        let mut store = Store::new(&backend, &mut unsaved);
        for key in ["kept", "deleted", "new"] {
            store.delete(key);
            store.put(key, "2");
            assert_eq!(store.get(key).unwrap().unwrap(), "2");
        }
        store.undo();
        drop(store);
        assert_eq!(unsaved, before);
    }
}
