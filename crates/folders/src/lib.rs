//! Creates folders that survive a power cut.
//!
//! A synced file is still lost if the entry for its folder, or for any new folder above that, has not been synced too.

use std::{
    fs::{DirBuilder, File},
    io,
    os::unix::fs::DirBuilderExt,
    path::{self, Path},
};

/// Creates a folder and any that are missing above it, and syncs the parent of each.
pub fn create(folder: &Path) -> io::Result<()> {
    create_with_mode(folder, 0o777)
}

/// As [`create`], but only their owner may enter them.
pub fn create_private(folder: &Path) -> io::Result<()> {
    create_with_mode(folder, 0o700)
}

fn create_with_mode(folder: &Path, mode: u32) -> io::Result<()> {
    let folder = path::absolute(folder)?;
    let new = folder.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(mode).create(&folder)?;
    folder.ancestors().skip(1).take(new).try_for_each(|parent| File::open(parent)?.sync_all())
}
