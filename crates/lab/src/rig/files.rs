//! Copying, damaging and searching the data directory of a node that is not running.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::ErrorKind,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use rand::{
    RngExt,
    seq::{IteratorRandom, SliceRandom},
};
use rayon::prelude::*;

use super::sys::tool;
use crate::script::{
    KeyCodec, Op, Random,
    key::{TEXT_PREFIX, TEXT_SUFFIX},
};

/// Every file under `folder`, in a fixed order.
fn list(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> = paths.flat_map(|path| if path.is_dir() { list(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

pub fn size_mib(folder: &Path) -> f64 {
    let blocks: u64 = list(folder).iter().filter_map(|file| file.metadata().ok()).map(|file| file.blocks()).sum();
    (blocks / 2048) as f64
}

/// Removes a file or a folder, if it exists.
pub fn remove(path: &Path) -> Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", path.display())),
    }
}

pub fn empty(folder: &Path) -> Result<()> {
    remove(folder)?;
    Ok(fs::create_dir(folder)?)
}

/// Moves the files of a flat folder to another file system.
pub fn move_files(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    list(from).into_par_iter().try_for_each(|file| {
        let copy = to.join(file.strip_prefix(from)?);
        fs::copy(&file, &copy).with_context(|| format!("cannot write {}", copy.display()))?;
        remove(&file)
    })
}

/// Makes `to` a copy of `from`.
pub fn replace(to: &Path, from: &Path) -> Result<()> {
    remove(to)?;
    tool("cp --archive", &[from, to]).map(drop)
}

/// The same, but the folders that both have stay in place, as when a volume is set back to a snapshot.
pub fn set_back(folder: &Path, copy: &Path) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let twin = copy.join(path.strip_prefix(folder)?);
        match (path.is_dir(), twin.is_dir()) {
            (true, true) => set_back(&path, &twin)?,
            (true, false) => fs::remove_dir_all(path)?,
            (false, _) => fs::remove_file(path)?,
        }
    }
    tool("cp --archive --no-target-directory", &[copy, folder]).map(drop)
}

/// Leaves out what has been set aside, and all of the log but its newest segments. Nothing may read those again.
fn live_files(folder: &Path) -> Vec<PathBuf> {
    const LIVE_SEGMENTS: usize = 2;
    let is_segment = |file: &PathBuf| {
        let is_numbered = file.file_stem().is_some_and(|name| name.as_encoded_bytes().iter().all(u8::is_ascii_digit));
        is_numbered && file.starts_with(folder.join("log"))
    };
    let (segments, mut files): (Vec<_>, Vec<_>) = list(folder).into_iter().partition(is_segment);
    files.retain(|file| !file.starts_with(folder.join("damaged")));
    files.extend(segments.into_iter().rev().take(LIVE_SEGMENTS));
    files
}

/// Picks a byte that is not zero, since zeros are mostly space that was set aside and never used.
pub fn flip_a_bit(folder: &Path, under: &str, rng: &mut Random) -> Result<String> {
    let mut files = live_files(folder);
    files.retain(|file| file.to_string_lossy().starts_with(&*folder.join(under).to_string_lossy()));
    files.shuffle(rng);
    for path in files {
        let bytes = fs::read(&path)?;
        if let Some(offset) = (0..bytes.len()).filter(|&offset| bytes[offset] != 0).choose(rng) {
            let file = File::options().write(true).open(&path)?;
            file.write_all_at(&[bytes[offset] ^ 1 << rng.random_range(0..8)], offset as u64)?;
            return Ok(format!("flipped a bit of byte {offset} of {}", path.strip_prefix(folder)?.display()));
        }
    }
    bail!("{} holds nothing to damage", folder.join(under).display())
}

/// Expands whatever has the shape of a compressed entry: its length as a varint, `Z`, its count of operations, its
/// full length, and an LZ4 block.
fn compressed_entries(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    const MOST_BYTES: u32 = 1 << 20;
    let expand = move |mark: usize, varint_bytes: usize| {
        let varint = bytes.get(mark.checked_sub(varint_bytes)?..mark)?;
        let length = varint.iter().rev().fold(0, |length, byte| length << 7 | usize::from(byte & 0x7f));
        let (full_length, block) = bytes.get(mark + 5..mark + length)?.split_first_chunk()?;
        let full_length = Some(u32::from_le_bytes(*full_length)).filter(|&it| it <= MOST_BYTES)? as usize;
        lz4_flex::block::decompress(block, full_length).ok().filter(|entry| entry.len() == full_length)
    };
    memchr::memchr_iter(b'Z', bytes).filter_map(move |mark| (1..=3).find_map(|width| expand(mark, width)))
}

/// Finds text keys by their spelling, knowing nothing of the files' formats but how an entry is compressed.
pub fn search_for_keys(folder: &Path, keys: KeyCodec) -> Result<BTreeSet<Op>> {
    let mut found = BTreeSet::new();
    for path in list(folder) {
        let mut bytes = fs::read(path)?;
        bytes.extend(Vec::from_iter(compressed_entries(&bytes)).concat());
        for start in memchr::memmem::find_iter(&bytes, TEXT_PREFIX) {
            let digits = bytes[start + TEXT_PREFIX.len()..].iter().take_while(|byte| byte.is_ascii_digit()).count();
            let key = bytes.get(start..start + TEXT_PREFIX.len() + digits + TEXT_SUFFIX.len());
            found.extend(key.and_then(|key| str::from_utf8(key).ok()).map(|key| keys.op(key)));
        }
    }
    found.remove(&Op::FOREIGN);
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_files_that_will_be_read_again_are_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let [live, dead] =
            [["keys/1.pages", "log/3.log", "log/2.log"], ["log/0.log", "log/1.log", "damaged/1/snapshot"]]
                .map(|names| names.map(|name| folder.path().join(name)));
        for path in live.iter().chain(&dead) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "x").unwrap();
        }
        assert_eq!(live_files(folder.path()), live);
    }
}
