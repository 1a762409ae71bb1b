//! The decoders of single values.

use std::{fs, sync::LazyLock};

use gavel_core::{
    Envelope, Record,
    consensus::Write,
    state::{Batch, Parcel},
};
use gavel_storage::{Error, FORMAT, Marks, Witness, WitnessFile, frame, log::Mark, snapshot};
use proptest::prelude::*;
use serde::Serialize;

use super::{garbled, mutate, mutations, seal, within_memory};
use crate::{
    machine::{Machine, edit},
    samples,
};

static IDENTITY: LazyLock<Vec<u8>> = LazyLock::new(|| fs::read(Machine::formatted().data().join("identity")).unwrap());
static MARKS: LazyLock<Marks> = LazyLock::new(|| {
    let machine = Machine::used();
    machine.save_snapshot(3);
    machine.open().unwrap().keys.pin_current().unwrap().marks
});

fn encoded(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

fn sealed(seed: u32, body: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    seal(&mut bytes, seed, body);
    bytes
}

fn framed_write() -> Vec<u8> {
    sealed(7, &encoded(&samples::write(1..=3)))
}

fn snapshot_file() -> Vec<u8> {
    snapshot::encode(&samples::snapshot(3), &MARKS)
}

fn open_parcel(parcel: &Parcel) {
    assert!(parcel.commands().count() <= parcel.commands.len());
}

proptest! {
    #[test]
    fn a_frame_is_taken_only_if_intact(bytes in garbled(vec![framed_write()])) {
        let mut rest = &bytes[..];
        let taken = within_memory(|| frame::take::<Write>(&mut rest, 7));
        prop_assert_eq!(taken.is_some(), bytes.starts_with(&framed_write()));
        prop_assert_eq!(rest, bytes.strip_prefix(&framed_write()[..]).unwrap_or(&bytes));
    }

    #[test]
    fn a_frame_is_taken_only_with_its_own_seed(seed in prop_oneof![0..16u32, any::<u32>()]) {
        prop_assert_eq!(frame::take::<Write>(&mut &framed_write()[..], seed).is_some(), seed == 7);
    }

    #[test]
    fn a_snapshot_is_read_only_if_intact(bytes in garbled(vec![snapshot_file()])) {
        prop_assert_eq!(within_memory(|| snapshot::decode(&bytes)).is_ok(), bytes.starts_with(&snapshot_file()));
    }

    #[test]
    fn a_snapshot_with_a_good_checksum(body in garbled(vec![encoded(&(&*MARKS, samples::snapshot(3)))])) {
        let bytes = sealed(FORMAT, &body);
        prop_assert!(matches!(within_memory(|| snapshot::decode(&bytes)), Ok(_) | Err(Error::Damaged(_))));
    }

    #[test]
    fn an_envelope_with_a_good_checksum(body in garbled(samples::envelopes().iter().map(encoded).collect())) {
        let bytes = sealed(0, &body);
        within_memory(|| frame::take::<Envelope>(&mut &bytes[..], 0));
    }

    #[test]
    fn a_batch(bytes in garbled(vec![encoded(&samples::batch(vec![samples::parcel(); 2]))])) {
        within_memory(|| {
            Batch::operations_in(&bytes);
            Batch::decode(&bytes).iter().flat_map(|batch| &batch.parcels).for_each(open_parcel);
        });
    }

    #[test]
    fn a_parcels_commands(bytes in garbled(vec![samples::parcel().commands.to_vec()])) {
        let parcel = Parcel { commands: bytes.into(), ..samples::parcel() };
        within_memory(|| open_parcel(&parcel));
    }

    #[test]
    fn a_record(bytes in garbled(vec![encoded(&samples::record("done").1)])) {
        if let Ok(record) = within_memory(|| postcard::from_bytes::<Record>(&bytes)) {
            prop_assert_eq!(postcard::from_bytes(&encoded(&record)), Ok(record));
        }
    }

    #[test]
    fn a_witness_recalls_only_what_it_was_told(mutations in mutations()) {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let mut witness = WitnessFile::open(&path, "replica-1").unwrap();
        witness.record(Mark::default()).unwrap();
        let mut intact = fs::read(&path).unwrap();
        // The mark does not depend on the seal that follows it.
        intact.truncate(frame::length(intact.first_chunk().unwrap()).unwrap());
        edit(&path, |bytes| mutate(bytes, &mutations));
        let is_intact = fs::read(&path).unwrap().starts_with(&intact);
        prop_assert_eq!(within_memory(|| witness.recall()), is_intact.then(Mark::default));
    }

    #[test]
    fn a_mark_with_a_good_checksum(body in garbled(vec![encoded(&Mark::default())])) {
        let bytes = sealed(0, &body);
        within_memory(|| frame::take::<Mark>(&mut &bytes[..], 0));
    }

    #[test]
    fn an_identity_is_accepted_only_if_at_most_one_bit_is_off(bytes in garbled(vec![IDENTITY.clone()])) {
        let machine = Machine::empty();
        fs::create_dir_all(machine.data().join("log")).unwrap();
        fs::write(machine.data().join("log/000000000001.log"), []).unwrap();
        fs::write(machine.data().join("identity"), &bytes).unwrap();

        let bits_off: u32 = bytes.iter().zip(&*IDENTITY).map(|(a, b)| (a ^ b).count_ones()).sum();
        let is_close = bytes.len() == IDENTITY.len() && bits_off <= 1;
        let locked = within_memory(|| machine.lock());
        prop_assert!(matches!((is_close, locked), (true, Ok(_)) | (false, Err(Error::Unusable(_)))));
    }
}
