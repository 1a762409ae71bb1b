//! What the kernel says of the disks under a file, which no image of those disks holds.

use std::{
    collections::BTreeSet,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use crate::WitnessFile;

/// Either names a volume in all the world, so it is the same one even on another machine.
const WORLD_WIDE_NAMES: [&str; 2] = ["wwid", "device/wwid"];
const LOCAL_NAMES: [&str; 3] = ["serial", "device/serial", "loop/backing_file"];
const MACHINE_NAMES: [&str; 3] = ["class/dmi/id/product_uuid", "class/dmi/id/board_asset_tag", "hypervisor/uuid"];

/// Where sysfs is mounted.
pub(crate) struct Devices<'a>(pub(crate) &'a Path);

impl Devices<'_> {
    pub(crate) fn of_this_machine() -> Self {
        Self(Path::new("/sys"))
    }

    /// The whole disks under a file system, through partitions and volumes. One in memory or on a network has none.
    fn disks(&self, device: u64) -> BTreeSet<PathBuf> {
        let number = format!("dev/block/{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
        let (mut disks, mut layers) = (BTreeSet::new(), vec![self.0.join(number)]);
        while let Some(layer) = layers.pop() {
            let Ok(mut layer) = layer.canonicalize() else { continue };
            if layer.join("partition").exists() {
                layer.pop();
            }
            let below = Vec::from_iter(fs::read_dir(layer.join("slaves")).into_iter().flatten().flatten());
            disks.extend(below.is_empty().then_some(layer));
            layers.extend(below.iter().map(fs::DirEntry::path));
        }
        disks
    }

    pub(crate) fn share_a_disk(&self, one: u64, other: u64) -> bool {
        one == other || !self.disks(one).is_disjoint(&self.disks(other))
    }

    /// The names of a file system's disks and, unless those are world-wide, of the machine. A volume that is made from
    /// a snapshot has other names, as has a machine that is made from an image.
    pub(crate) fn names(&self, device: u64) -> BTreeSet<Vec<u8>> {
        let disks = self.disks(device);
        let read = |files: &[&str]| {
            let paths = disks.iter().flat_map(|disk| files.iter().map(|file| disk.join(file)));
            BTreeSet::from_iter(paths.filter_map(|path| fs::read(path).ok()))
        };
        let world_wide = read(&WORLD_WIDE_NAMES);
        if !world_wide.is_empty() {
            return world_wide;
        }
        let machine = MACHINE_NAMES.iter().filter_map(|file| fs::read(self.0.join(file)).ok());
        read(&LOCAL_NAMES).into_iter().chain(machine).collect()
    }
}

/// Says why a lasting witness at this path could not show that it is the original, if it could not.
///
/// It is then emptied, since it will fall behind, and could make a sound disk look stale.
pub fn disqualify_witness(witness: &Path, data: &Path) -> io::Result<Option<&'static str>> {
    let file = WitnessFile::create(witness)?;
    let metadata = file.metadata()?;
    let why = if Devices::of_this_machine().share_a_disk(metadata.dev(), data.metadata()?.dev()) {
        "it is on the same disk as the data, so a snapshot of that would hold both"
    } else if metadata.created().is_err() {
        "its file system has no birth times, so a copy could pass for it"
    } else {
        return Ok(None);
    };
    let _lock = WitnessFile::lock(witness)?;
    file.set_len(0)?;
    Ok(Some(why))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use rustix::fs::makedev;

    use super::*;

    /// `sda` has the partitions 8:1 and 8:2, and the volume 253:0 is on the second. `sdb` is 8:16.
    fn sysfs() -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        let at = |path: &str| root.path().join(path);
        fs::create_dir_all(at("dev/block")).unwrap();
        fs::create_dir_all(at("class/dmi/id")).unwrap();
        for (number, path) in [("8:1", "sda/sda1"), ("8:2", "sda/sda2"), ("253:0", "dm-0"), ("8:16", "sdb")] {
            fs::create_dir_all(at(path).join("slaves")).unwrap();
            symlink(at(path), at("dev/block").join(number)).unwrap();
        }
        ["sda/sda1/partition", "sda/sda2/partition"].into_iter().for_each(|path| fs::write(at(path), "1").unwrap());
        symlink(at("sda/sda2"), at("dm-0/slaves/sda2")).unwrap();
        root
    }

    #[test]
    fn partitions_and_volumes_of_one_disk_share_it() {
        let root = sysfs();
        let shares = |(major, minor)| Devices(root.path()).share_a_disk(makedev(8, 1), makedev(major, minor));
        assert_eq!([(8, 1), (8, 2), (253, 0), (8, 16), (0, 30)].map(shares), [true, true, true, false, false]);
    }

    #[test]
    fn another_disk_or_machine_has_other_names_but_a_named_volume_may_move() {
        let root = sysfs();
        let renames = |file: &str, name: &str| {
            let names = || Devices(root.path()).names(makedev(253, 0));
            let before = names();
            fs::write(root.path().join(file), name).unwrap();
            names() != before
        };
        assert!(renames("sda/serial", "one") && renames("sda/serial", "two") && !renames("sdb/serial", "three"));
        assert!(renames("class/dmi/id/product_uuid", "first"));
        assert!(renames("sda/wwid", "original") && renames("sda/wwid", "from a snapshot"));
        assert!(!renames("class/dmi/id/product_uuid", "second"));
    }
}
