//! Parts for a [`Codec`](crate::Codec). Their bytes are on disk, and must never change.
//!
//! A general compressor does not fit here: its output may change with its version, and replicas' pages would differ.

use std::mem;

/// Writes a number in LEB128.
#[inline]
pub fn put_number(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline]
pub fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// Writes bytes after their length.
#[inline]
pub fn put_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    put_number(bytes.len() as u64, out);
    out.extend_from_slice(bytes);
}

#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(take_number(bytes)?).ok()?;
    bytes.split_off(..length)
}

/// A signed difference in zigzag form, where small ones of either sign are small numbers.
#[inline]
fn difference(from: u64, to: u64) -> u64 {
    let difference = to.wrapping_sub(from).cast_signed();
    ((difference << 1) ^ (difference >> 63)).cast_unsigned()
}

#[inline]
fn add_difference(from: u64, difference: u64) -> u64 {
    from.wrapping_add((difference >> 1) ^ (difference & 1).wrapping_neg())
}

/// A field that changes little between records, such as a time. It is written as the signed difference.
#[derive(Debug, Default)]
pub struct Delta(u64);

impl Delta {
    /// The last value, or 0.
    pub fn last(&self) -> u64 {
        self.0
    }

    #[inline]
    pub fn put(&mut self, value: u64, out: &mut Vec<u8>) {
        put_number(difference(mem::replace(&mut self.0, value), value), out);
    }

    #[inline]
    pub fn take(&mut self, bytes: &mut &[u8]) -> Option<u64> {
        self.0 = add_difference(self.0, take_number(bytes)?);
        Some(self.0)
    }
}

/// A field of short texts that repeat but for one number, such as `shard-17` or `{"left":250}`.
///
/// A text is split around its last number, and the rest is its *template*. The first few templates of a block are
/// remembered, and a text that fits one costs about as much as the change in its number. Any other costs its length
/// and three bytes.
#[derive(Debug, Default)]
pub struct Texts {
    templates: Vec<Template>,
}

#[derive(Debug)]
struct Template {
    bytes: Vec<u8>,
    /// Where the number goes.
    at: usize,
    /// The last number plus one, or 0 for none.
    number: u64,
}

impl Template {
    /// Compares byte by byte: these are too short to repay a call of `memcmp`.
    fn is(&self, before: &[u8], after: &[u8]) -> bool {
        let equal = |own: &[u8], other: &[u8]| own.len() == other.len() && own.iter().zip(other).all(|(a, b)| a == b);
        let (own_before, own_after) = self.bytes.split_at(self.at);
        equal(own_before, before) && equal(own_after, after)
    }
}

impl Texts {
    /// A text starts with one number, whose low bits choose a template. The rest give the text's own number.
    const TEMPLATE_BITS: u32 = 3;
    /// The choice that means "the template follows".
    const LITERAL: usize = (1 << Self::TEMPLATE_BITS) - 1;
    /// A difference between two such numbers leaves room for its sign and the template's bits.
    const MAX_DIGITS: usize = 18;
    const MAX_TEMPLATE_BYTES: usize = 256;

    pub fn put(&mut self, text: &[u8], out: &mut Vec<u8>) {
        let (before, digits, after) = Self::split(text);
        let value = digits.iter().fold(0, |value, digit| value * 10 + u64::from(digit - b'0'));
        let number = value + u64::from(!digits.is_empty());
        if let Some(known) = self.templates.iter().position(|template| template.is(before, after)) {
            let last = mem::replace(&mut self.templates[known].number, number);
            put_number(difference(last, number) << Self::TEMPLATE_BITS | known as u64, out);
        } else {
            put_number(number << Self::TEMPLATE_BITS | Self::LITERAL as u64, out);
            put_bytes(before, out);
            put_bytes(after, out);
            self.remember(before, number, after);
        }
    }

    /// Gives the text to `out`, in pieces.
    #[inline]
    pub fn take(&mut self, bytes: &mut &[u8], mut out: impl FnMut(&[u8])) -> Option<()> {
        let head = take_number(bytes)?;
        let mut number = head >> Self::TEMPLATE_BITS;
        let (before, after) = match head as usize & Self::LITERAL {
            Self::LITERAL => {
                let (before, after) = (take_bytes(bytes)?, take_bytes(bytes)?);
                self.remember(before, number, after);
                (before, after)
            }
            known => {
                let template = self.templates.get_mut(known)?;
                number = add_difference(template.number, number);
                template.number = number;
                template.bytes.split_at(template.at)
            }
        };

        out(before);
        if let Some(mut value) = number.checked_sub(1) {
            let mut digits = [0; 20];
            let digits = &mut digits[..value.checked_ilog10().unwrap_or(0) as usize + 1];
            for digit in digits.iter_mut().rev() {
                *digit = b'0' + (value % 10) as u8;
                value /= 10;
            }
            out(digits);
        }
        out(after);
        Some(())
    }

    /// Leading zeros stay in the template, so that the number prints as it was.
    fn split(text: &[u8]) -> (&[u8], &[u8], &[u8]) {
        let end = text.iter().rposition(u8::is_ascii_digit).map_or(0, |last| last + 1);
        let digits = text[..end].iter().rev().take(Self::MAX_DIGITS).take_while(|byte| byte.is_ascii_digit());
        let mut start = end - digits.count();
        while start + 1 < end && text[start] == b'0' {
            start += 1;
        }
        (&text[..start], &text[start..end], &text[end..])
    }

    fn remember(&mut self, before: &[u8], number: u64, after: &[u8]) {
        if self.templates.len() < Self::LITERAL && before.len() + after.len() <= Self::MAX_TEMPLATE_BYTES {
            self.templates.push(Template { bytes: [before, after].concat(), at: before.len(), number });
        }
    }
}
