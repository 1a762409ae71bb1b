//! Walks an encoded request, at any depth, without decoding it. The protocol's descriptors say what to expect.
//!
//! It counts what the request's lists hold, and finds any field or enum value that this build does not know. Prost
//! would drop such a field, and the work would then be acknowledged without an option that its sender relies on.
//! It would also drop all but the last choice of a `oneof`, or merge two, so it finds those as well.

use std::sync::LazyLock;

use gavel_proto::{Code, Problem, limits};
use prost::{
    DecodeError, Message, Name,
    encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field},
};
use prost_types::{
    DescriptorProto, EnumDescriptorProto, FieldDescriptorProto, FileDescriptorSet,
    field_descriptor_proto::{Label, Type},
};

static SCHEMA: LazyLock<Schema> = LazyLock::new(Schema::of_protocol);

/// Fields name messages and enums by their places here, so that a scan hashes no names.
struct Schema {
    messages: Vec<Described>,
    enums: Vec<Vec<i32>>,
}

struct Described {
    full_name: String,
    fields: Vec<Field>,
}

/// One of the protocol's messages.
#[derive(Clone, Copy)]
pub(super) struct Shape(usize);

struct Field {
    number: u32,
    name: String,
    /// A map is a list of pairs.
    is_list: bool,
    /// The bit of the `oneof` that it is a choice of, or 0.
    oneof: u64,
    holds: Holds,
}

enum Holds {
    Message(Shape),
    Enum(usize),
    Text,
    Number,
}

#[derive(Default)]
struct Findings {
    entries: usize,
    /// Apart, because they are small.
    numbers: usize,
    /// The first field or value that this build does not know, in words.
    unknown: Option<String>,
    /// The first field that is a second choice of its `oneof`, in words.
    second_choice: Option<String>,
}

/// Every message and enum, with its full name.
#[derive(Default)]
struct Listed<'a> {
    messages: Vec<(String, &'a DescriptorProto)>,
    enums: Vec<(String, &'a EnumDescriptorProto)>,
}

impl<'a> Listed<'a> {
    fn add(&mut self, scope: &str, messages: &'a [DescriptorProto], enums: &'a [EnumDescriptorProto]) {
        self.enums.extend(enums.iter().map(|listed| (format!("{scope}.{}", listed.name()), listed)));
        for message in messages {
            let name = format!("{scope}.{}", message.name());
            self.add(&name, &message.nested_type, &message.enum_type);
            self.messages.push((name, message));
        }
    }

    fn describe(&self, field: &FieldDescriptorProto) -> Field {
        fn place<T>(among: &[(String, T)], field: &FieldDescriptorProto) -> usize {
            let wanted = field.type_name().trim_start_matches('.');
            among.iter().position(|(name, _)| name == wanted).expect("the protocol imports nothing")
        }
        Field {
            number: field.number() as u32,
            name: field.name().into(),
            is_list: field.label() == Label::Repeated,
            oneof: field.oneof_index.filter(|_| !field.proto3_optional()).map_or(0, |index| 1 << index),
            holds: match field.r#type() {
                Type::Message => Holds::Message(Shape(place(&self.messages, field))),
                Type::Enum => Holds::Enum(place(&self.enums, field)),
                Type::String | Type::Bytes => Holds::Text,
                _ => Holds::Number,
            },
        }
    }
}

impl Schema {
    fn of_protocol() -> Self {
        let files = FileDescriptorSet::decode(gavel_proto::DESCRIPTORS).expect("the build wrote them").file;
        let mut listed = Listed::default();
        files.iter().for_each(|file| listed.add(file.package(), &file.message_type, &file.enum_type));
        let messages = listed.messages.iter().map(|(name, message)| Described {
            full_name: name.clone(),
            fields: message.field.iter().map(|field| listed.describe(field)).collect(),
        });
        let enums = listed.enums.iter().map(|(_, values)| values.value.iter().map(|value| value.number()).collect());
        Self { messages: messages.collect(), enums: enums.collect() }
    }
}

impl Shape {
    pub(super) fn of<T: Name>() -> Self {
        let name = T::full_name();
        Self(SCHEMA.messages.iter().position(|message| message.full_name == name).expect("it is in the protocol"))
    }
}

/// Why this message must not be decoded, if it lists too much, or says something that decoding would lose.
pub(super) fn check(shape: Shape, bytes: &[u8], most_entries: usize) -> Result<Option<Problem>, DecodeError> {
    let mut findings = Findings::default();
    findings.add(shape, bytes)?;
    let Findings { entries, numbers, unknown, second_choice } = findings;
    if entries > most_entries || numbers > limits::LISTED_NUMBERS {
        let (transaction, queues, most_numbers) =
            (limits::of_transaction(), limits::WORKER_QUEUES, limits::LISTED_NUMBERS);
        let detail = format!(
            "this request's lists hold {entries} entries and {numbers} numbers, and may hold {most_entries} and \
             {most_numbers}; {transaction}. Give a worker at most {queues} queues, and split a report"
        );
        return Ok(Some(Problem::new(Code::Invalid, detail)));
    }
    if let Some(what) = second_choice {
        return Ok(Some(Problem::new(Code::Invalid, format!("{what} follows another choice of its oneof; send one"))));
    }
    let refusal = |what| format!("{what} is unknown to this version of Gavel; leave it out, or upgrade the cluster");
    Ok(unknown.map(|what| Problem::new(Code::Invalid, refusal(what))))
}

impl Findings {
    /// It goes only as deep as the protocol's messages do, and none of them contains itself.
    fn add(&mut self, shape: Shape, mut bytes: &[u8]) -> Result<(), DecodeError> {
        let Described { full_name: message, fields } = &SCHEMA.messages[shape.0];
        let mut chosen = 0;
        while !bytes.is_empty() {
            let (number, value) = take_field(&mut bytes)?;
            let Some(Field { name, is_list, oneof, holds, .. }) = fields.iter().find(|field| field.number == number)
            else {
                self.unknown.get_or_insert_with(|| format!("field {number} of {message}"));
                continue;
            };
            if chosen & oneof != 0 {
                self.second_choice.get_or_insert_with(|| format!("{name} in {message}"));
            }
            chosen |= oneof;
            match (is_list, holds, value) {
                (false, ..) => {}
                (true, Holds::Message(_) | Holds::Text, _) => self.entries += 1,
                // Each of a packed list's numbers ends with such a byte, unless it is as large here as in memory.
                (true, _, Value::Delimited(packed)) => self.numbers += packed.iter().filter(|&&it| it < 0x80).count(),
                (true, ..) => self.numbers += 1,
            }
            match (holds, value) {
                (Holds::Message(inner), Value::Delimited(contents)) => self.add(*inner, contents)?,
                (Holds::Enum(values), Value::Varint(mut numbers) | Value::Delimited(mut numbers)) => {
                    while !numbers.is_empty() {
                        let value = decode_varint(&mut numbers)? as i32;
                        if !SCHEMA.enums[*values].contains(&value) {
                            self.unknown.get_or_insert_with(|| format!("the value {value} for {name} in {message}"));
                        }
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// A field's value, still encoded.
#[derive(Clone, Copy)]
pub(super) enum Value<'a> {
    Varint(&'a [u8]),
    /// Without its length.
    Delimited(&'a [u8]),
    Other,
}

/// The next field's number and value.
#[inline]
pub(super) fn take_field<'a>(bytes: &mut &'a [u8]) -> Result<(u32, Value<'a>), DecodeError> {
    let (number, kind) = decode_key(bytes)?;
    let start = *bytes;
    let value = match kind {
        WireType::Varint => decode_varint(bytes).map(|_| Value::Varint(&start[..start.len() - bytes.len()]))?,
        WireType::LengthDelimited
            if let Ok(length) = usize::try_from(decode_varint(bytes)?)
                && let Some(contents) = bytes.split_off(..length) =>
        {
            Value::Delimited(contents)
        }
        // It also gives the error for a length that is too great.
        _ => {
            *bytes = start;
            skip_field(kind, number, bytes, DecodeContext::default()).map(|()| Value::Other)?
        }
    };
    Ok((number, value))
}

#[cfg(test)]
mod tests {
    use gavel_proto::{request::Body, *};
    use proptest::{collection::vec, prelude::*};
    use prost::encoding::encode_varint;

    use super::*;

    fn count(bytes: &[u8]) -> Result<(usize, usize), DecodeError> {
        let mut count = Findings::default();
        count.add(Shape::of::<Request>(), bytes).map(|()| (count.entries, count.numbers))
    }

    fn held(request: Request) -> (usize, usize) {
        match request.body {
            Some(Body::SubmitTransaction(submit)) => {
                (submit.transaction.map_or(0, |spec| spec.parts.len() + spec.jobs.len()), 0)
            }
            Some(Body::ShardReport(report)) => (report.votes.len(), report.applied.len()),
            Some(Body::Inventory(inventory)) => (inventory.held.len(), 0),
            Some(Body::OpenWorker(open)) => (open.queues.len(), 0),
            Some(Body::WorkerReport(report)) => (report.endings.len(), 0),
            _ => (0, 0),
        }
    }

    /// Fields in any order, any number of times, with numbers that are likely to mean something.
    fn wire() -> impl Strategy<Value = Vec<u8>> {
        vec(0..3u8, 0..3).prop_recursive(4, 64, 4, |inner| {
            let number = prop_oneof![2 => 1..4u8, 1 => 8..13u8];
            vec((number, proptest::option::weighted(0.9, inner)), 0..4).prop_map(|fields| {
                let mut bytes = Vec::new();
                for (number, contents) in fields {
                    bytes.push(number << 3 | if contents.is_some() { 2 } else { 0 });
                    encode_varint(contents.as_ref().map_or(1, Vec::len) as u64, &mut bytes);
                    bytes.extend(contents.into_iter().flatten());
                }
                bytes
            })
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn it_counts_all_that_prost_would_keep(bytes in wire()) {
            let counted = count(&bytes);
            if let Ok(request) = Request::decode(&bytes[..]) {
                let ((entries, numbers), held) = (counted.unwrap(), held(request));
                prop_assert!(entries >= held.0 && numbers >= held.1);
            }
        }
    }

    #[test]
    fn a_list_is_counted_across_the_pieces_of_a_message_whether_packed_or_not() {
        let report = ShardReport {
            position: 1,
            votes: vec![Default::default(); 3],
            applied: vec![0, 300, u64::MAX],
            ..Default::default()
        };
        let once =
            Request { id: 1, lineage: 0, is_key_new: false, body: Some(Body::ShardReport(report)) }.encode_to_vec();
        let bytes = [&once[..], &once, b"\x4a\x02\x18\x07"].concat();
        assert_eq!(held(Request::decode(&bytes[..]).unwrap()), (6, 7));
        assert_eq!(count(&bytes).unwrap(), (6, 7));
    }

    #[test]
    fn a_request_with_any_two_bodies_is_refused() {
        let shape = Shape::of::<Request>();
        let bodies = SCHEMA.messages[shape.0].fields.iter().filter(|field| field.oneof != 0).map(|field| {
            let mut bytes = Vec::new();
            prost::encoding::bytes::encode(field.number, &Vec::new(), &mut bytes);
            bytes
        });
        let bodies = Vec::from_iter(bodies);
        assert!(bodies.len() >= 18);
        for first in &bodies {
            assert_eq!(check(shape, first, 1).unwrap(), None);
            for second in &bodies {
                let refusal = check(shape, &[&first[..], second].concat(), 1).unwrap().unwrap();
                assert!(refusal.detail.contains("another choice"), "{refusal}");
            }
        }
    }

    #[test]
    fn no_message_contains_itself() {
        fn visit(shape: Shape, depth: usize) {
            let Described { full_name: message, fields } = &SCHEMA.messages[shape.0];
            assert!(depth < 16, "{message} could be nested until the stack overflows");
            for field in fields {
                if let Holds::Message(inner) = &field.holds {
                    visit(*inner, depth + 1);
                }
            }
        }
        (0..SCHEMA.messages.len()).for_each(|place| visit(Shape(place), 0));
    }
}
