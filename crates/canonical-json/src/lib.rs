//! The canonical form of a JSON value: no white space, each object's members sorted by name, and only the escapes that
//! a string needs.
//!
//! Numbers are copied as they are written. RFC 8785 and `serde_json::Value` both pass them through a float, which would
//! make two different amounts equal. Members that share a name are all kept, in their order, since parsers disagree
//! about which of them counts.
//!
//! The text is read once. Beyond that, an object whose members are out of order is sorted and copied, so a byte is
//! copied at most twice for each of [`MAX_DEPTH`] levels.

use std::{borrow::Cow, ops::Range};

use serde::de::Error;
use serde_json::{Result, value::RawValue};
use smallvec::SmallVec;

/// How deeply arrays and objects may nest. It bounds the stack, and the copying.
pub const MAX_DEPTH: usize = 64;

/// Fails if `value` nests too deeply, or if a string in it escapes half of a surrogate pair.
pub fn canonical(value: &RawValue) -> Result<String> {
    let mut writer =
        Writer { input: value.get(), output: String::with_capacity(2 * value.get().len()), members: SmallVec::new() };
    writer.value(MAX_DEPTH)?;
    Ok(writer.output)
}

/// Whether `value` nests more than [`MAX_DEPTH`] levels deep.
pub fn is_too_deep(value: &RawValue) -> bool {
    let (mut bytes, mut depth, mut is_in_string) = (value.get().bytes(), 0, false);
    while depth <= MAX_DEPTH
        && let Some(byte) = bytes.next()
    {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_in_string = !is_in_string,
            b'{' | b'[' if !is_in_string => depth += 1,
            b'}' | b']' if !is_in_string => depth -= 1,
            _ => {}
        }
    }
    depth > MAX_DEPTH
}

/// Moves text from `input` to `output`. A `RawValue` is known to be well formed, so the syntax is not checked again.
struct Writer<'a> {
    input: &'a str,
    output: String,
    /// Those of every object that is open, the innermost's last.
    members: SmallVec<[Member<'a>; 8]>,
}

/// An object's member: its unescaped name, and where its text is in the output.
struct Member<'a> {
    name: Cow<'a, str>,
    span: Range<usize>,
}

impl<'a> Writer<'a> {
    fn value(&mut self, depth_left: usize) -> Result<()> {
        match self.peek() {
            b'{' | b'[' if depth_left == 0 => Err(Error::custom(format!("it nests more than {MAX_DEPTH} levels deep"))),
            b'{' => self.object(depth_left - 1),
            b'[' => self.array(depth_left - 1),
            b'"' => self.string().map(drop),
            _ => {
                self.number_or_literal();
                Ok(())
            }
        }
    }

    fn array(&mut self, depth_left: usize) -> Result<()> {
        self.punctuation(b'[');
        while !self.punctuation(b']') {
            self.value(depth_left)?;
            self.punctuation(b',');
        }
        Ok(())
    }

    fn object(&mut self, depth_left: usize) -> Result<()> {
        self.punctuation(b'{');
        let first = self.output.len();
        let outer = self.members.len();
        while self.peek() != b'}' {
            let start = self.output.len();
            let name = self.string()?;
            self.punctuation(b':');
            self.value(depth_left)?;
            self.members.push(Member { name, span: start..self.output.len() });
            self.punctuation(b',');
        }

        let members = &mut self.members[outer..];
        if !members.is_sorted_by(|a, b| a.name <= b.name) {
            members.sort_by(|a, b| a.name.cmp(&b.name));
            let unsorted = first..self.output.len();
            for Member { span, .. } in members {
                self.output.extend_from_within(span.clone());
                self.output.push(',');
            }
            self.output.pop();
            self.output.drain(unsorted);
        }
        self.members.truncate(outer);
        self.punctuation(b'}');
        Ok(())
    }

    /// Returns the string's unescaped content.
    fn string(&mut self) -> Result<Cow<'a, str>> {
        let bytes = self.input.as_bytes();
        let next_mark = |from| from + memchr::memchr2(b'"', b'\\', &bytes[from..]).expect("the string is closed");
        let first_mark = next_mark(1);
        let mut closing_quote = first_mark;
        while bytes[closing_quote] != b'"' {
            closing_quote = next_mark(closing_quote + 2);
        }
        let quoted = self.take(closing_quote + 1);
        if first_mark == closing_quote {
            self.output.push_str(quoted);
            return Ok(Cow::Borrowed(&quoted[1..closing_quote]));
        }
        let content: String = serde_json::from_str(quoted)?;
        self.output.push_str(&serde_json::to_string(&content)?);
        Ok(Cow::Owned(content))
    }

    fn number_or_literal(&mut self) {
        let end = self.input.bytes().position(|byte| byte.is_ascii_whitespace() || matches!(byte, b',' | b']' | b'}'));
        let text = self.take(end.unwrap_or(self.input.len()));
        self.output.push_str(text);
    }

    /// Copies `mark` if it comes next, and says whether it did.
    fn punctuation(&mut self, mark: u8) -> bool {
        let is_next = self.peek() == mark;
        if is_next {
            self.take(1);
            self.output.push(mark.into());
        }
        is_next
    }

    /// Skips white space, and returns the next byte without taking it.
    fn peek(&mut self) -> u8 {
        self.input = self.input.trim_ascii_start();
        self.input.as_bytes()[0]
    }

    fn take(&mut self, bytes: usize) -> &'a str {
        let (taken, rest) = self.input.split_at(bytes);
        self.input = rest;
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(text: &str) -> Result<String> {
        canonical(serde_json::from_str(text).unwrap())
    }

    #[test]
    fn formatting_is_removed_at_every_level() {
        let untidy = r#" { "b" : [ { "y": null, "\u0078": { } } , [ ] , 1 ], "a": "\u00e9 \/ \"\\" } "#;
        assert_eq!(of(untidy).unwrap(), r#"{"a":"é / \"\\","b":[{"x":{},"y":null},[],1]}"#);
    }

    #[test]
    fn numbers_are_copied_as_written() {
        let text = "[123456789012345678901234567890,0.10000000000000000001,1.0,1E400,-0]";
        assert_eq!(of(text).unwrap(), text);
    }

    #[test]
    fn members_with_one_name_are_kept_in_their_order() {
        assert_eq!(of(r#"{"b":2,"a":0,"b":1}"#).unwrap(), r#"{"a":0,"b":2,"b":1}"#);
    }

    #[test]
    fn the_limit_on_nesting_is_exact() {
        let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
        assert!(of(&nested(MAX_DEPTH)).is_ok());
        assert!(of(&nested(MAX_DEPTH + 1)).is_err());
        let is_deep = |text| is_too_deep(&RawValue::from_string(text).unwrap());
        assert!(is_deep(nested(MAX_DEPTH + 1)) && !is_deep(nested(MAX_DEPTH)));
        assert!(!is_deep(format!(r#"["\"{}",{}0]"#, "[".repeat(100), "[],".repeat(100))));
        assert!(of(&nested(500_000)).is_err());
    }
}
