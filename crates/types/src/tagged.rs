//! Optional fields that are found by a tag, and not by their position.
//!
//! Postcard writes a struct's fields in order and without names, so a struct that gains one cannot read what it wrote
//! before. A struct that must grow ends in a [`Tagged`] instead. A reader skips the tags that it does not know, and
//! finds absent those that the writer did not.

use std::marker::PhantomData;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::ClusterVersion;

/// The version that introduced a field, and its number. An id is never used again for another type or meaning.
type Id = (ClusterVersion, u32);

/// Names a field whose value is a `T`.
pub struct Tag<T> {
    id: Id,
    holds: PhantomData<T>,
}

impl<T: DeserializeOwned> Tag<T> {
    pub const fn new(since: ClusterVersion, number: u32) -> Self {
        Self { id: (since, number), holds: PhantomData }
    }

    /// The field's value in the [`bytes`](Tagged::bytes) of a set.
    pub fn read(&self, bytes: &[u8]) -> Option<T> {
        fields(bytes).find(|&(id, _)| id == self.id).and_then(|(_, value)| postcard::from_bytes(value).ok())
    }
}

fn fields(mut bytes: &[u8]) -> impl Iterator<Item = (Id, &[u8])> {
    std::iter::from_fn(move || {
        let (field, rest) = postcard::take_from_bytes(bytes).ok()?;
        bytes = rest;
        Some(field)
    })
}

/// The fields that are set, in the order of their tags, so that equal sets have equal bytes. An empty set takes one
/// byte, and no allocation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tagged(Box<[u8]>);

impl Tagged {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.into())
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get<T: DeserializeOwned>(&self, tag: &Tag<T>) -> Option<T> {
        tag.read(&self.0)
    }

    /// Sets a field or, with `None`, clears it.
    #[must_use]
    pub fn with<T: Serialize>(self, tag: &Tag<T>, value: Option<T>) -> Self {
        let value = value.map(|value| postcard::to_stdvec(&value).expect("our types always encode"));
        let others = fields(&self.0).filter(|&(id, _)| id != tag.id);
        let mut all = Vec::from_iter(others.chain(value.as_deref().map(|value| (tag.id, value))));
        all.sort_unstable();
        let append = |bytes, field| postcard::to_extend(field, bytes).expect("a vector has room");
        Self(all.iter().fold(Vec::new(), append).into())
    }

    /// The oldest version that knows every field in it.
    #[inline]
    pub fn version(&self) -> ClusterVersion {
        if self.is_empty() {
            return ClusterVersion::FIRST;
        }
        fields(&self.0).map(|((since, _), _)| since).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: Tag<u64> = Tag::new(ClusterVersion(5), 1);
    const NEW: Tag<String> = Tag::new(ClusterVersion(6), 2);

    /// As the middle of a message, whose next field must be found whatever the set holds.
    fn sent(fields: Tagged) -> Tagged {
        let (fields, next) =
            postcard::from_bytes::<(Tagged, u8)>(&postcard::to_stdvec(&(fields, 7u8)).unwrap()).unwrap();
        assert_eq!(next, 7);
        fields
    }

    #[test]
    fn each_of_two_releases_reads_what_the_other_writes() {
        let older = Tagged::default().with(&OLD, Some(300));
        let newer = older.clone().with(&NEW, Some("added".into()));
        assert_eq!([sent(older.clone()).get(&OLD), sent(newer.clone()).get(&OLD)], [Some(300); 2]);
        assert_eq!([sent(older).get(&NEW), sent(newer).get(&NEW)], [None, Some("added".into())]);
    }

    #[test]
    fn the_bytes_and_the_version_depend_only_on_what_is_set() {
        let both = Tagged::default().with(&NEW, Some("a".into())).with(&OLD, Some(1)).with(&OLD, Some(2));
        assert_eq!(both, Tagged::default().with(&OLD, Some(2)).with(&NEW, Some("a".into())));
        assert_eq!([both.version(), both.clone().with(&NEW, None).version()], [6, 5].map(ClusterVersion));
        assert_eq!(postcard::to_stdvec(&both.with(&NEW, None).with(&OLD, None)).unwrap(), [0]);
    }
}
