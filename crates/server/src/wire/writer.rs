//! Writes a protobuf message field by field, in one pass, with nothing built beforehand.
//!
//! As in proto3, a field that has its default is left out, unless it is written as `present`.

use bytes::{Bytes, BytesMut};
use prost::encoding::{WireType, encode_varint, encoded_len_varint};

pub(super) struct Writer<'a>(&'a mut BytesMut);

impl Writer<'_> {
    /// The message that `fields` writes. It takes its room from `buffer`, which must be empty, and is left so.
    pub(super) fn write(buffer: &mut BytesMut, fields: impl FnOnce(&mut Writer)) -> Bytes {
        fields(&mut Writer(buffer));
        buffer.split().freeze()
    }

    #[inline]
    fn varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.0.extend_from_slice(&[value as u8 | 0x80]);
            value >>= 7;
        }
        self.0.extend_from_slice(&[value as u8]);
    }

    #[inline]
    fn key(&mut self, field: u32, kind: WireType) {
        self.varint(u64::from(field << 3 | kind as u32));
    }

    #[inline]
    pub(super) fn present_number(&mut self, field: u32, value: impl Into<u64>) {
        self.key(field, WireType::Varint);
        self.varint(value.into());
    }

    #[inline]
    pub(super) fn number(&mut self, field: u32, value: impl Into<u64>) {
        if let value @ 1.. = value.into() {
            self.present_number(field, value);
        }
    }

    pub(super) fn numbers(&mut self, field: u32, values: impl ExactSizeIterator<Item = u64>) {
        if values.len() > 0 {
            self.message(field, |packed| values.for_each(|value| packed.varint(value)));
        }
    }

    #[inline]
    pub(super) fn present_bytes(&mut self, field: u32, value: &[u8]) {
        self.key(field, WireType::LengthDelimited);
        self.varint(value.len() as u64);
        self.0.extend_from_slice(value);
    }

    #[inline]
    pub(super) fn bytes(&mut self, field: u32, value: &[u8]) {
        if !value.is_empty() {
            self.present_bytes(field, value);
        }
    }

    #[inline]
    pub(super) fn text(&mut self, field: u32, value: &str) {
        self.bytes(field, value.as_bytes());
    }

    /// Its length is known only afterwards. One byte is kept for that, and a longer message is moved up.
    #[inline]
    pub(super) fn message(&mut self, field: u32, fields: impl FnOnce(&mut Self)) {
        self.present_bytes(field, &[]);
        let start = self.0.len();
        fields(self);
        let end = self.0.len();
        let length = (end - start) as u64;
        if let more @ 1.. = encoded_len_varint(length) - 1 {
            self.0.resize(end + more, 0);
            self.0.copy_within(start..end, start + more);
        }
        encode_varint(length, &mut &mut self.0[start - 1..]);
    }

    /// For a rare message, which is not worth writing by hand.
    pub(super) fn built(&mut self, field: u32, message: &impl prost::Message) {
        prost::encoding::message::encode(field, message, self.0);
    }
}
