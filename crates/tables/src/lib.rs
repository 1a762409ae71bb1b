//! What fjall needs when it is given only whole tables, and its own journal stays empty.
//!
//! The SDK's shard store uses it that way, as format 4's key store did. This relies on fjall 3's file layout.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::Path,
};

use fjall::{AbstractTree, Database, Keyspace, KeyspaceCreateOptions, PersistMode, config::PartitioningPolicy};
use xxhash_rust::xxh3::xxh3_128;

/// The engine's folder, with a tree for each keyspace and one for its own settings.
const TREES: &str = "keyspaces";
/// The engine counts these in one byte of its manifest, and never holds back a new one.
const MOST_UNCOMPACTED: usize = 200;

/// A large table's filter or index, if whole, is too big for the cache, and is read again for every key.
pub fn options() -> KeyspaceCreateOptions {
    let in_pieces = || PartitioningPolicy::new([false, true]);
    KeyspaceCreateOptions::default()
        .filter_block_partitioning_policy(in_pieces())
        .index_block_partitioning_policy(in_pieces())
}

/// Makes a folder fit for the engine to open, or fails with [`ErrorKind::InvalidData`] if it is damaged.
///
/// The engine can neither open nor finish a folder that it was killed while making, so `create` is given one aside.
pub fn prepare(folder: &Path, create: impl FnOnce(&Path) -> fjall::Result<()>) -> fjall::Result<()> {
    if !folder.try_exists()? {
        let aside = folder.with_extension("new");
        if aside.try_exists()? {
            fs::remove_dir_all(&aside)?;
        }
        create(&aside)?;
        File::open(aside.join(TREES))?.sync_all()?;
        fs::rename(aside, folder)?;
        File::open(folder.join(".."))?.sync_all()?;
    }
    // It holds nothing, but without it the engine would number new tables from zero, and hide the old from scans.
    if !folder.join("0.jnl").try_exists()? {
        return Err(damaged(&folder.join("0.jnl"), "is missing").into());
    }
    Ok(fs::read_dir(folder.join(TREES))?.try_for_each(|tree| check_manifest(&tree?.path()))?)
}

/// Reads every table, and checks it against the engine's list. The engine checks only blocks, so it would take another
/// store's table of the same number for its own.
pub fn check_tables(keyspace: &Keyspace) -> fjall::Result<()> {
    for table in keyspace.tree.current_version().iter_tables() {
        if xxh3_128(&fs::read(&*table.path)?) != table.checksum().into_u128() {
            return Err(damaged(&table.path, "is not the table that was written").into());
        }
    }
    Ok(())
}

/// Adds one table, atomically and durably. The keys must be in order, and `None` deletes.
pub fn ingest<'a>(
    database: &Database,
    keyspace: &Keyspace,
    entries: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
) -> fjall::Result<()> {
    make_room(database, keyspace)?;
    add_table(keyspace, entries)
}

fn add_table<'a>(
    keyspace: &Keyspace,
    entries: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
) -> fjall::Result<()> {
    let mut entries = entries.peekable();
    if entries.peek().is_none() {
        return Ok(());
    }
    let mut table = keyspace.start_ingestion()?;
    for (key, value) in entries {
        match value {
            Some(value) => table.write(key, value)?,
            None => table.write_tombstone(key)?,
        }
    }
    table.finish()
}

fn make_room(database: &Database, keyspace: &Keyspace) -> fjall::Result<()> {
    // There is nothing to persist, but only this tells of a failed compaction, after which there are no more.
    database.persist(PersistMode::Buffer)?;
    if keyspace.l0_table_count() >= MOST_UNCOMPACTED {
        keyspace.major_compact()?;
    }
    Ok(())
}

/// The engine records its manifest's checksum, but does not check it. A flipped bit there can put the tables out of
/// order, and so bring back old values. And it deletes any tree whose `current` is missing.
fn check_manifest(tree: &Path) -> io::Result<()> {
    if !tree.is_dir() {
        return Ok(());
    }
    let current = match fs::read(tree.join("current")) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read?,
    };
    let fields = current.split_first_chunk().and_then(|(version, rest)| Some((*version, *rest.first_chunk()?)));
    let Some((version, checksum)) = fields else { return Err(damaged(tree, "has lost its list of tables")) };
    match fs::read(tree.join(format!("v{}", u64::from_le_bytes(version)))) {
        Ok(manifest) if xxh3_128(&manifest) != u128::from_le_bytes(checksum) => {
            Err(damaged(tree, "has a damaged list of tables"))
        }
        // Another process may have moved on from it. The engine reports that, or that it is missing.
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        read => read.map(drop),
    }
}

fn damaged(path: &Path, how: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("{} {how}", path.display()))
}
