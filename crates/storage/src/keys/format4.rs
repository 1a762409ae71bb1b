//! Reads format 4's key store, which was a database of fjall's.

use std::{fs, path::Path};

use fjall::{Database, Keyspace};
use gavel_core::{Index, KeyId, Record, state::convert_record};

use super::{KeyStore, set::PREFIX};
use crate::{Error, Result, damaged};

/// Under it is the entry by which every key is known to be there.
const COMPLETE_THROUGH: [u8; 1] = [0xff];
const TREES: &str = "keyspaces";
const OPEN_FILES: usize = 256;
const BATCH_BYTES: usize = 256 << 10;

impl From<fjall::Error> for Error {
    fn from(error: fjall::Error) -> Self {
        use std::io::ErrorKind::{AlreadyExists, InvalidData, InvalidInput, NotFound, UnexpectedEof};
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error))
                if !matches!(error.kind(), AlreadyExists | InvalidData | InvalidInput | NotFound | UnexpectedEof) =>
            {
                Self::Io(error)
            }
            fjall::Error::Poisoned | fjall::Error::Locked => Self::Io(std::io::Error::other(error)),
            error => Self::Damaged(format!("the key store: {error}")),
        }
    }
}

pub(crate) fn is_in(path: &Path) -> bool {
    path.join(TREES).exists()
}

fn open(path: &Path) -> Result<(Database, Keyspace)> {
    gavel_tables::prepare(path, |_| unreachable!("the folder exists"))?;
    let database = Database::builder(path).max_cached_files(Some(OPEN_FILES)).worker_threads_unchecked(0).open()?;
    let records = database.keyspace("records", gavel_tables::options)?;
    gavel_tables::check_tables(&records)?;
    Ok((database, records))
}

/// The database compresses its records, and an archive does not.
pub(crate) fn uncompressed_bytes(path: &Path) -> Result<u64> {
    if !is_in(path) {
        return Ok(0);
    }
    let (_database, records) = open(path)?;
    let sizes = records.iter().map(|entry| entry.into_inner().map(|(key, value)| (key.len() + value.len()) as u64));
    Ok(sizes.sum::<fjall::Result<u64>>()?)
}

/// Stages every key that finished by `snapshot`, in the order of ids. The log will finish any later ones again.
pub(crate) fn stage(path: &Path, snapshot: Index, into: &KeyStore) -> Result<()> {
    let (_database, records) = open(path)?;
    let through = records.get(COMPLETE_THROUGH)?.and_then(|bytes| bytes.first_chunk().copied());
    if through.map_or(0, u64::from_be_bytes) < snapshot.0 {
        return damaged("the key store is older than the snapshot");
    }

    let (mut batch, mut batch_bytes) = (Vec::<(KeyId, Record)>::new(), 0);
    for entry in records.iter() {
        let (key, value) = entry.into_inner()?;
        // The store's own notes have shorter keys.
        let Ok(id) = key[..].try_into().map(KeyId) else { continue };
        let record = postcard::from_bytes(&value).or_else(|_| damaged("a finished key's record is unreadable"))?;
        batch.extend(Some((id, convert_record(&record))).filter(|(_, record)| record.finished_at <= snapshot));
        batch_bytes += value.len();
        if batch_bytes >= BATCH_BYTES {
            into.append(batch.drain(..), None)?;
            batch_bytes = 0;
        }
    }
    into.append(batch, None)
}

/// Deletes whatever is left of the database, which shared its folder with the archives.
pub(crate) fn remove(path: &Path) -> Result<()> {
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name == TREES {
            fs::remove_dir_all(entry.path())?;
        } else if !name.starts_with(PREFIX) && entry.file_type()?.is_file() {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
