//! A shard's result or reason.

use std::{fmt, ops::Deref};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Visitor};
use smallvec::SmallVec;

/// Bytes that are usually few, and then need no allocation.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Detail(SmallVec<[u8; 32]>);

impl<T: AsRef<[u8]> + ?Sized> From<&T> for Detail {
    fn from(bytes: &T) -> Self {
        Self(SmallVec::from_slice(bytes.as_ref()))
    }
}

impl Deref for Detail {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Serialize for Detail {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Detail {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Copier;

        impl Visitor<'_> for Copier {
            type Value = Detail;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("bytes")
            }

            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Detail, E> {
                Ok(bytes.into())
            }
        }

        deserializer.deserialize_bytes(Copier)
    }
}
