//! The bytes of a parcel's commands, which are read where they lie.
//!
//! Submissions and reports decode into *views*, which borrow from the entry. Every list and nested value starts with
//! its length in bytes, so a reader can skip it, or keep it and decode it later. Numbers are LEB128, as in postcard,
//! which encodes the rare commands. Changing a view's fields changes the log's format, and the snapshot's.

mod commands;
mod submissions;

use std::{fmt, marker::PhantomData, time::Duration};

use gavel_types::{Fingerprint, Index, KeyId, Sequence, SessionId, Token, UnixMillis};
use serde::{Serialize, de::DeserializeOwned};

pub(crate) use commands::*;
pub(crate) use submissions::*;

use crate::ShardId;

/// Entries are checksummed, and written by this module alone.
pub(crate) const READABLE: &str = "what has been committed is readable";

pub(crate) trait Encode {
    fn write(&self, out: &mut Vec<u8>);
}

pub(crate) trait Decode<'a>: Sized {
    /// Takes a value off the front of `input`. Returns `None` if the bytes are malformed.
    fn read(input: &mut &'a [u8]) -> Option<Self>;
}

/// Encodes a struct as the listed fields, in that order.
macro_rules! encode_fields {
    ($type:ty { $($field:tt),* }) => {
        impl<'a> Encode for $type {
            fn write(&self, out: &mut Vec<u8>) {
                $(self.$field.write(out);)*
            }
        }

        impl<'a> Decode<'a> for $type {
            #[inline(always)]
            fn read(input: &mut &'a [u8]) -> Option<Self> {
                Some(Self { $($field: Decode::read(input)?),* })
            }
        }
    };
}
use encode_fields;

encode_fields!(Fingerprint { 0 });
encode_fields!(Index { 0 });
encode_fields!(KeyId { 0 });
encode_fields!(Sequence { 0 });
encode_fields!(SessionId { 0 });
encode_fields!(ShardId { 0 });
encode_fields!(Token { 0 });
encode_fields!(UnixMillis { 0 });

/// Set in each byte of a number but its last.
const CONTINUES: u8 = 0x80;

impl Encode for u64 {
    fn write(&self, out: &mut Vec<u8>) {
        let mut rest = *self;
        while rest >= u64::from(CONTINUES) {
            out.push(rest as u8 | CONTINUES);
            rest >>= 7;
        }
        out.push(rest as u8);
    }
}

impl Decode<'_> for u64 {
    #[inline(always)]
    fn read(input: &mut &[u8]) -> Option<Self> {
        let mut byte = u8::read(input)?;
        if byte < CONTINUES {
            return Some(byte.into());
        }
        let mut number = u64::from(byte & !CONTINUES);
        let mut shift = 0;
        while byte >= CONTINUES {
            byte = u8::read(input)?;
            shift += 7;
            number |= u64::from(byte & !CONTINUES).checked_shl(shift)?;
        }
        Some(number)
    }
}

/// Encodes a type as another, given the conversions to that and back.
macro_rules! encode_as {
    ($type:ty, $other:ty, $to:expr, $back:expr) => {
        impl Encode for $type {
            fn write(&self, out: &mut Vec<u8>) {
                let convert: fn(Self) -> $other = $to;
                convert(*self).write(out);
            }
        }

        impl Decode<'_> for $type {
            #[inline(always)]
            fn read(input: &mut &[u8]) -> Option<Self> {
                <$other>::read(input).and_then($back)
            }
        }
    };
}
use encode_as;

encode_as!(usize, u64, |number| number as u64, |number| number.try_into().ok());
encode_as!(u32, u64, u64::from, |number| number.try_into().ok());
encode_as!(i32, u32, i32::cast_unsigned, |number| Some(number.cast_signed()));
encode_as!(bool, u8, u8::from, |byte| (byte < 2).then_some(byte == 1));
encode_as!(Duration, (u64, u32), |span| (span.as_secs(), span.subsec_nanos()), |(seconds, nanos)| {
    (nanos < 1_000_000_000).then(|| Duration::new(seconds, nanos))
});

impl Encode for u8 {
    fn write(&self, out: &mut Vec<u8>) {
        out.push(*self);
    }
}

impl Decode<'_> for u8 {
    #[inline(always)]
    fn read(input: &mut &[u8]) -> Option<Self> {
        input.split_off_first().copied()
    }
}

impl<const N: usize> Encode for [u8; N] {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }
}

impl<const N: usize> Decode<'_> for [u8; N] {
    #[inline(always)]
    fn read(input: &mut &[u8]) -> Option<Self> {
        input.split_off(..N)?.try_into().ok()
    }
}

impl Encode for &[u8] {
    fn write(&self, out: &mut Vec<u8>) {
        self.len().write(out);
        out.extend_from_slice(self);
    }
}

impl<'a> Decode<'a> for &'a [u8] {
    #[inline(always)]
    fn read(input: &mut &'a [u8]) -> Option<Self> {
        let length = usize::read(input)?;
        input.split_off(..length)
    }
}

impl<T: Encode> Encode for Option<T> {
    fn write(&self, out: &mut Vec<u8>) {
        self.is_some().write(out);
        if let Some(value) = self {
            value.write(out);
        }
    }
}

impl<'a, T: Decode<'a>> Decode<'a> for Option<T> {
    #[inline(always)]
    fn read(input: &mut &'a [u8]) -> Option<Self> {
        if bool::read(input)? { T::read(input).map(Some) } else { Some(None) }
    }
}

impl<A: Encode, B: Encode> Encode for (A, B) {
    fn write(&self, out: &mut Vec<u8>) {
        self.0.write(out);
        self.1.write(out);
    }
}

impl<'a, A: Decode<'a>, B: Decode<'a>> Decode<'a> for (A, B) {
    #[inline(always)]
    fn read(input: &mut &'a [u8]) -> Option<Self> {
        Some((A::read(input)?, B::read(input)?))
    }
}

/// A string that is checked to be UTF-8 only if it is needed as one. Most names are only looked up.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Text<'a>(pub(crate) &'a [u8]);

encode_fields!(Text<'a> { 0 });

impl<'a> Text<'a> {
    fn checked(self) -> Option<&'a str> {
        str::from_utf8(self.0).ok()
    }

    pub(crate) fn as_str(self) -> &'a str {
        self.checked().expect(READABLE)
    }
}

impl<'a> From<&'a str> for Text<'a> {
    fn from(text: &'a str) -> Self {
        Self(text.as_bytes())
    }
}

impl AsRef<[u8]> for Text<'_> {
    fn as_ref(&self) -> &[u8] {
        self.0
    }
}

impl fmt::Debug for Text<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

/// The bytes of one `T`, or of a list of them if it is a `Section<[T]>`, not decoded yet.
pub(crate) struct Section<'a, T: ?Sized> {
    pub(crate) bytes: &'a [u8],
    holds: PhantomData<T>,
}

pub(crate) type List<'a, T> = Section<'a, [T]>;

impl<'a, T: ?Sized> Section<'a, T> {
    pub(crate) fn of(bytes: &'a [u8]) -> Self {
        Self { bytes, holds: PhantomData }
    }
}

impl<T: ?Sized> Clone for Section<'_, T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T: ?Sized> Copy for Section<'_, T> {}

impl<T: ?Sized> Encode for Section<'_, T> {
    fn write(&self, out: &mut Vec<u8>) {
        self.bytes.write(out);
    }
}

impl<'a, T: ?Sized> Decode<'a> for Section<'a, T> {
    #[inline(always)]
    fn read(input: &mut &'a [u8]) -> Option<Self> {
        Decode::read(input).map(Self::of)
    }
}

impl<'a, T: Decode<'a>> Section<'a, T> {
    #[inline(always)]
    fn checked(mut self) -> Option<T> {
        T::read(&mut self.bytes)
    }

    #[inline(always)]
    pub(crate) fn open(self) -> T {
        self.checked().expect(READABLE)
    }
}

impl<T: DeserializeOwned> Section<'_, T> {
    /// For a section that [`write_postcard`] wrote.
    pub(crate) fn deserialize(self) -> Option<T> {
        postcard::from_bytes(self.bytes).ok()
    }
}

impl<'a, T: Decode<'a>> List<'a, T> {
    /// It ends with `None` if an item is malformed.
    pub(crate) fn checked_items(mut self) -> impl Iterator<Item = Option<T>> {
        std::iter::from_fn(move || {
            let item = (!self.bytes.is_empty()).then(|| T::read(&mut self.bytes))?;
            if item.is_none() {
                self.bytes = &[];
            }
            Some(item)
        })
    }

    #[inline(always)]
    pub(crate) fn pop(&mut self) -> Option<T> {
        if self.bytes.is_empty() { None } else { Some(T::read(&mut self.bytes).expect(READABLE)) }
    }

    pub(crate) fn iter(self) -> Items<'a, T> {
        Items(self)
    }
}

/// A type of its own, so that decoding is inlined, and whatever the caller ignores is skipped.
pub(crate) struct Items<'a, T>(List<'a, T>);

impl<'a, T: Decode<'a>> Iterator for Items<'a, T> {
    type Item = T;

    #[inline(always)]
    fn next(&mut self) -> Option<T> {
        self.0.pop()
    }
}

/// An optional last field of a [`Section`]. It takes no bytes when it is absent.
#[derive(Clone, Copy)]
pub(crate) struct Trailer<T>(Option<T>);

impl<T: Encode> Encode for Trailer<T> {
    fn write(&self, out: &mut Vec<u8>) {
        if let Some(value) = &self.0 {
            value.write(out);
        }
    }
}

impl<'a, T: Decode<'a>> Decode<'a> for Trailer<T> {
    #[inline(always)]
    fn read(input: &mut &'a [u8]) -> Option<Self> {
        Some(Self(if input.is_empty() { None } else { Some(T::read(input)?) }))
    }
}

/// Writes a [`Section`] whose length is not known beforehand.
pub(crate) fn write_section(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.push(0);
    write(out);

    let end = out.len();
    (end - start - 1).write(out);
    out[start] = out.remove(end);
    // Any further bytes of the length move from the end to their place.
    let further = out.len() - end;
    out[start + 1..].rotate_right(further);
}

fn write_list<T: Encode>(out: &mut Vec<u8>, items: impl Iterator<Item = T>) {
    write_section(out, |out| items.for_each(|item| item.write(out)));
}

fn write_postcard(out: &mut Vec<u8>, value: &impl Serialize) {
    write_section(out, |out| _ = postcard::to_io(value, out).expect("commands always encode"));
}
