//! Feeds each decoder of stored or replica-to-replica bytes with noise, and with valid encodings that are slightly off.
//! None may panic, or allocate what a forged length asks for. Set `PROPTEST_CASES` for a longer run.

mod full_disk;
mod memory;
mod page_cache;
mod power_cuts;
mod segments;
mod values;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use gavel_storage::frame;
use proptest::{collection::vec, prelude::*, sample::Index};
use serde::{Serialize, Serializer, ser::SerializeTuple};

/// No input here is more than a few kilobytes.
const MOST_BYTES_ALLOCATED: u64 = 4 << 20;

#[derive(Clone, Debug)]
enum Mutation {
    Flip(u8),
    Overwrite(Vec<u8>),
    Insert(Vec<u8>),
    Remove(usize),
    Truncate,
}

type Mutations = Vec<(Index, Mutation)>;

fn mutations() -> impl Strategy<Value = Mutations> {
    // A number of any size, as the encoding writes it: what a forged length or index looks like.
    let number = (0..64u32).prop_map(|shift| postcard::to_stdvec(&(u64::MAX >> shift)).unwrap());
    let bytes = prop_oneof![vec(any::<u8>(), 1..16), number].boxed();
    let mutation = prop_oneof![
        3 => (0..8u8).prop_map(Mutation::Flip),
        3 => bytes.clone().prop_map(Mutation::Overwrite),
        2 => bytes.prop_map(Mutation::Insert),
        1 => (1..16usize).prop_map(Mutation::Remove),
        1 => Just(Mutation::Truncate),
    ];
    vec((any::<Index>(), mutation), 1..4)
}

fn mutate(bytes: &mut Vec<u8>, mutations: &Mutations) {
    for (place, mutation) in mutations {
        let at = place.index(bytes.len().max(1));
        let span = |length: usize| at..bytes.len().min(at + length);
        match mutation {
            Mutation::Flip(bit) => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1 << bit),
            Mutation::Overwrite(new) => _ = bytes.splice(span(new.len()), new.clone()),
            Mutation::Insert(new) => _ = bytes.splice(span(0), new.clone()),
            Mutation::Remove(length) => _ = bytes.drain(span(*length)),
            Mutation::Truncate => bytes.truncate(at),
        }
    }
}

/// Noise, or one of `valid` with a few mutations.
fn garbled(valid: Vec<Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    let mutated = (prop::sample::select(valid), mutations()).prop_map(|(mut bytes, mutations)| {
        mutate(&mut bytes, &mutations);
        bytes
    });
    prop_oneof![1 => vec(any::<u8>(), 0..256), 4 => mutated]
}

/// Appends a frame with a good checksum around any bytes at all, and returns the checksum.
fn seal(out: &mut Vec<u8>, seed: u32, body: &[u8]) -> u32 {
    struct Verbatim<'a>(&'a [u8]);

    impl Serialize for Verbatim<'_> {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            let mut tuple = serializer.serialize_tuple(self.0.len())?;
            self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
            tuple.end()
        }
    }

    frame::append(out, seed, &Verbatim(body))
}

#[track_caller]
fn within_memory<T>(decode: impl FnOnce() -> T) -> T {
    let mut decoded = None;
    // The counter does not survive being unwound through, and shrinking a failure repeats its panic many times.
    let peak = allocation_counter::measure(|| decoded = Some(catch_unwind(AssertUnwindSafe(decode)))).bytes_max;
    assert!(peak <= MOST_BYTES_ALLOCATED, "decoding took {peak} bytes");
    decoded.unwrap().unwrap_or_else(|panic| resume_unwind(panic))
}
