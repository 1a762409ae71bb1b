//! Replies that stay encoded from the replica that writes them to the caller that reads them.
//!
//! A gateway reads only a reply's id and its kind, and copies the rest into a frame for the caller, under the caller's id.

use bytes::{Buf, BufMut, Bytes};
use prost::{
    DecodeError, Message,
    encoding::{
        DecodeContext, WireType, decode_key, decode_varint, encode_key, encode_varint, encoded_len_varint, skip_field,
        uint64,
    },
};

use crate::{Problem, Replies, Reply, SessionOpened, reply::Body};

// The numbers of fields: one of `Replies`, and the rest of `Reply`.
const ITEMS: u32 = 1;
const ID: u32 = 1;
const PROBLEM: u32 = 4;
const SESSION_OPENED: u32 = 7;
const DELIVERIES: u32 = 9;

/// The message of this name in `link.proto`, with its [`Reply`] left as bytes.
#[derive(Clone, PartialEq, Eq, Hash, Message)]
pub struct LinkReply {
    #[prost(bytes = "bytes", tag = 1)]
    pub reply: Bytes,
    #[prost(bool, tag = 2)]
    pub is_interrupted: bool,
    #[prost(bool, tag = 3)]
    pub has_more: bool,
}

impl From<Reply> for LinkReply {
    fn from(reply: Reply) -> Self {
        Self { reply: reply.encode_to_vec().into(), is_interrupted: false, has_more: false }
    }
}

impl LinkReply {
    pub fn decoded(&self) -> Result<Reply, DecodeError> {
        Reply::decode(self.reply.clone())
    }

    /// The reply's id and its body, unless it has none, or is no message.
    pub fn outline(&self) -> Option<(u64, EncodedBody<'_>)> {
        let (mut rest, mut id, mut body) = (&self.reply[..], 0, None);
        while !rest.is_empty() {
            let start = rest;
            match decode_key(&mut rest).ok()? {
                (ID, WireType::Varint) => id = decode_varint(&mut rest).ok()?,
                (field, kind) => {
                    skip_field(kind, field, &mut rest, DecodeContext::default()).ok()?;
                    if kind == WireType::LengthDelimited && field != ID {
                        body = Some(EncodedBody(&start[..start.len() - rest.len()]));
                    }
                }
            }
        }
        Some((id, body?))
    }
}

/// The field that is a [`Reply`]'s body, with its key. It may be of a kind that this version does not know.
#[derive(Clone, Copy, Debug)]
pub struct EncodedBody<'a>(&'a [u8]);

impl<'a> EncodedBody<'a> {
    /// Replaces what is in `buffer`.
    pub fn new(body: &Body, buffer: &'a mut Vec<u8>) -> Self {
        buffer.clear();
        buffer.reserve(body.encoded_len());
        body.encode(buffer);
        Self(buffer)
    }

    pub fn bytes(self) -> usize {
        self.0.len()
    }

    pub fn decoded(self) -> Option<Body> {
        Reply::decode(self.0).ok()?.body
    }

    fn is(self, field: u32) -> bool {
        decode_key(&mut &*self.0).is_ok_and(|(own, _)| own == field)
    }

    pub fn is_deliveries(self) -> bool {
        self.is(DELIVERIES)
    }

    pub fn is_problem(self) -> bool {
        self.is(PROBLEM)
    }

    pub fn problem(self) -> Option<Problem> {
        if self.is(PROBLEM)
            && let Some(Body::Problem(problem)) = self.decoded()
        {
            Some(problem)
        } else {
            None
        }
    }

    pub fn session_opened(self) -> Option<SessionOpened> {
        if self.is(SESSION_OPENED)
            && let Some(Body::SessionOpened(opened)) = self.decoded()
        {
            Some(opened)
        } else {
            None
        }
    }
}

/// A [`Replies`] whose items are encoded already.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct EncodedReplies {
    items: Vec<u8>,
    /// Its other fields.
    pub heading: Replies,
}

impl From<Replies> for EncodedReplies {
    fn from(heading: Replies) -> Self {
        Self { items: Vec::new(), heading }
    }
}

impl EncodedReplies {
    pub fn push(&mut self, id: u64, EncodedBody(body): EncodedBody) {
        let length = body.len() + if id == 0 { 0 } else { uint64::encoded_len(ID, &id) };
        self.items.reserve(1 + encoded_len_varint(length as u64) + length);
        encode_key(ITEMS, WireType::LengthDelimited, &mut self.items);
        encode_varint(length as u64, &mut self.items);
        if id != 0 {
            uint64::encode(ID, &id, &mut self.items);
        }
        self.items.extend_from_slice(body);
    }

    /// Gives up the room that it had kept for more items.
    pub fn shrink(&mut self) {
        self.items.shrink_to_fit();
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn decoded(self) -> Result<Replies, DecodeError> {
        let mut frame = self.heading;
        frame.items.splice(..0, Replies::decode(Bytes::from(self.items))?.items);
        Ok(frame)
    }
}

impl Message for EncodedReplies {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        buffer.put_slice(&self.items);
        self.heading.encode_raw(buffer);
    }

    fn merge_field(
        &mut self,
        field: u32,
        kind: WireType,
        buffer: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        self.heading.merge_field(field, kind, buffer, context)
    }

    fn encoded_len(&self) -> usize {
        self.items.len() + self.heading.encoded_len()
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Deliveries, Job};

    #[test]
    fn a_relayed_frame_is_what_decoding_and_encoding_it_would_have_given() {
        let problem = Problem { detail: "no".into(), ..Problem::default() };
        let opened = SessionOpened { serial: 3, ..SessionOpened::default() };
        let bodies = [
            Body::Problem(problem.clone()),
            Body::SessionOpened(opened.clone()),
            Body::Deliveries(Deliveries::default()),
            Body::Job(Job { result: vec![7; 300].into(), ..Job::default() }),
        ];
        let mut expected = Replies { ping_after_ms: 5, ..Replies::default() };
        let mut relayed = EncodedReplies::from(expected.clone());
        for ((place, body), id) in bodies.into_iter().enumerate().zip([0, 1, 200, u64::MAX]) {
            let item = LinkReply::from(Reply { id: 999, body: Some(body.clone()) });
            let (link_id, encoded) = item.outline().unwrap();
            assert_eq!(link_id, 999);
            assert_eq!(encoded.problem(), (place == 0).then(|| problem.clone()));
            assert_eq!(encoded.session_opened(), (place == 1).then(|| opened.clone()));
            assert_eq!(encoded.is_deliveries(), place == 2);
            relayed.push(id, encoded);
            expected.items.push(Reply { id, body: Some(body) });
        }
        assert_eq!(relayed.encode_to_vec(), expected.encode_to_vec());
        assert_eq!(relayed.decoded(), Ok(expected));
    }

    #[test]
    fn a_body_of_an_unknown_kind_is_passed_on_and_one_that_is_cut_short_is_not() {
        let outline = |bytes: &'static [u8]| {
            LinkReply { reply: bytes.into(), ..LinkReply::default() }.outline().map(|(id, body)| (id, body.0.to_vec()))
        };
        assert_eq!(outline(b"\x7a\x01x\x08\x07"), Some((7, b"\x7a\x01x".into())));
        assert_eq!([outline(b"\x08\x07\x7a\x02x"), outline(b"\x08\x07"), outline(b"\x0a\x00")], [None, None, None]);
    }
}
