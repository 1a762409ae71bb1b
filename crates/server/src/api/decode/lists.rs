//! Counts what a request's lists hold, at any depth, without decoding it. The protocol's descriptors say where they are.

use std::sync::LazyLock;

use foldhash::HashMap;
use gavel_proto::{Code, Problem, limits};
use prost::{
    DecodeError, Message, Name,
    encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field},
};
use prost_types::{
    DescriptorProto, FileDescriptorSet,
    field_descriptor_proto::{Label, Type},
};

/// The fields of every message, by its full name.
static MESSAGES: LazyLock<HashMap<String, Vec<Field>>> = LazyLock::new(|| {
    let mut messages = HashMap::default();
    for file in FileDescriptorSet::decode(gavel_proto::DESCRIPTORS).expect("the build wrote them").file {
        file.message_type.iter().for_each(|message| describe(file.package(), message, &mut messages));
    }
    messages
});

struct Field {
    number: u32,
    /// A map is a list of pairs.
    is_list: bool,
    holds: Holds,
}

enum Holds {
    Message(String),
    Text,
    Number,
}

#[derive(Default)]
struct Count {
    entries: usize,
    /// Apart, because they are small.
    numbers: usize,
}

fn describe(scope: &str, message: &DescriptorProto, messages: &mut HashMap<String, Vec<Field>>) {
    let name = format!("{scope}.{}", message.name());
    message.nested_type.iter().for_each(|nested| describe(&name, nested, messages));
    let fields = message.field.iter().map(|field| Field {
        number: field.number() as u32,
        is_list: field.label() == Label::Repeated,
        holds: match field.r#type() {
            Type::Message => Holds::Message(field.type_name().trim_start_matches('.').into()),
            Type::String | Type::Bytes => Holds::Text,
            _ => Holds::Number,
        },
    });
    messages.insert(name, fields.collect());
}

/// Why this `T` must not be decoded, if it lists too much.
pub(super) fn check<T: Name>(bytes: &[u8], most_entries: usize) -> Result<Option<Problem>, DecodeError> {
    // An entry takes two bytes at least, so nearly every request is too short to be worth a look.
    if bytes.len() <= 2 * most_entries {
        return Ok(None);
    }
    let mut count = Count::default();
    count.add(&T::full_name(), bytes)?;
    let Count { entries, numbers } = count;
    Ok((entries > most_entries || numbers > limits::LISTED_NUMBERS).then(|| {
        let (parts, queues, most_numbers) = (limits::PARTS, limits::WORKER_QUEUES, limits::LISTED_NUMBERS);
        let detail = format!(
            "this request's lists hold {entries} entries and {numbers} numbers, and may hold {most_entries} and \
             {most_numbers}; give a transaction at most {parts} parts and {parts} jobs, give a worker at most {queues} \
             queues, and split a report"
        );
        Problem::new(Code::Invalid, detail)
    }))
}

impl Count {
    /// It goes only as deep as the protocol's messages do, and none of them contains itself.
    fn add(&mut self, message: &str, mut bytes: &[u8]) -> Result<(), DecodeError> {
        let fields = &MESSAGES[message];
        while !bytes.is_empty() {
            let (number, contents) = take_field(&mut bytes)?;
            // Prost keeps nothing of a field that it does not know.
            let Some(Field { is_list, holds, .. }) = fields.iter().find(|field| field.number == number) else {
                continue;
            };
            match holds {
                _ if !is_list => {}
                // Each of a packed list's numbers ends with such a byte, unless it is as large here as in memory.
                Holds::Number => self.numbers += contents.map_or(1, |it| it.iter().filter(|&&it| it < 0x80).count()),
                Holds::Message(_) | Holds::Text => self.entries += 1,
            }
            if let (Holds::Message(inner), Some(contents @ [_, ..])) = (holds, contents) {
                self.add(inner, contents)?;
            }
        }
        Ok(())
    }
}

/// The next field's number and, if it is of the kind that has a length, its contents.
pub(super) fn take_field<'a>(bytes: &mut &'a [u8]) -> Result<(u32, Option<&'a [u8]>), DecodeError> {
    let (number, kind) = decode_key(bytes)?;
    let mut value = *bytes;
    skip_field(kind, number, bytes, DecodeContext::default())?;
    if kind != WireType::LengthDelimited {
        return Ok((number, None));
    }
    let length = decode_varint(&mut value)?;
    Ok((number, Some(&value[..length as usize])))
}

#[cfg(test)]
mod tests {
    use gavel_proto::{request::Body, *};
    use proptest::{collection::vec, prelude::*};
    use prost::encoding::encode_varint;

    use super::*;

    fn count(bytes: &[u8]) -> Result<(usize, usize), DecodeError> {
        let mut count = Count::default();
        count.add("gavel.v1.Request", bytes).map(|()| (count.entries, count.numbers))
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
        let report = ShardReport { position: 1, votes: vec![Default::default(); 3], applied: vec![0, 300, u64::MAX] };
        let once =
            Request { id: 1, lineage: 0, is_key_new: false, body: Some(Body::ShardReport(report)) }.encode_to_vec();
        let bytes = [&once[..], &once, b"\x4a\x02\x18\x07"].concat();
        assert_eq!(held(Request::decode(&bytes[..]).unwrap()), (6, 7));
        assert_eq!(count(&bytes).unwrap(), (6, 7));
    }

    #[test]
    fn no_message_contains_itself() {
        fn visit(message: &str, depth: usize) {
            assert!(depth < 16, "{message} could be nested until the stack overflows");
            for field in &MESSAGES[message] {
                if let Holds::Message(inner) = &field.holds {
                    visit(inner, depth + 1);
                }
            }
        }
        MESSAGES.keys().for_each(|message| visit(message, 0));
    }
}
