//! What Linux says of this process and its disk. Everything here can block.

use std::{fs, path::Path};

use rustix::{
    param::{clock_ticks_per_second, page_size},
    process::{Resource, getrlimit},
};

#[derive(Clone, Copy, Default)]
pub(crate) struct Space {
    pub(crate) free_bytes: u64,
    pub(crate) size_bytes: u64,
}

#[derive(Debug)]
pub(crate) struct Usage {
    pub(crate) cpu_seconds: f64,
    pub(crate) core_cpu_seconds: f64,
    pub(crate) virtual_bytes: u64,
    pub(crate) resident_bytes: u64,
    pub(crate) threads: u64,
    pub(crate) open_files: u64,
    pub(crate) max_files: u64,
}

/// A file system that does not know its room, such as ramfs, says that it has no blocks.
pub(crate) fn space(data: &Path) -> Option<Space> {
    let volume = rustix::fs::statvfs(data).ok().filter(|volume| volume.f_blocks > 0)?;
    Some(Space { free_bytes: volume.f_bavail * volume.f_frsize, size_bytes: volume.f_blocks * volume.f_frsize })
}

pub(crate) fn usage() -> Usage {
    let own = Stat::read(Path::new("/proc/self"));
    let entries = |folder| fs::read_dir(folder).into_iter().flatten().flatten();
    let core = entries("/proc/self/task").map(|task| Stat::read(&task.path())).find(|stat| stat.0.contains("(apply)"));
    Usage {
        cpu_seconds: own.cpu_seconds(),
        core_cpu_seconds: core.map_or(0.0, |stat| stat.cpu_seconds()),
        virtual_bytes: own.field(23),
        resident_bytes: own.field(24) * page_size() as u64,
        threads: own.field(20),
        open_files: entries("/proc/self/fd").count() as u64,
        max_files: getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX),
    }
}

/// By the part of the data directory.
pub(crate) fn data_bytes(data: &Path) -> [(&'static str, u64); 4] {
    ["log", "snapshot", "keys", "damaged"].map(|part| (part, gavel_storage::bytes_under(&data.join(part))))
}

struct Stat(String);

impl Stat {
    fn read(task: &Path) -> Self {
        Self(fs::read_to_string(task.join("stat")).unwrap_or_default())
    }

    /// Numbered as in proc(5). The second is the name, which may hold spaces.
    fn field(&self, number: usize) -> u64 {
        let after_name = self.0.rsplit_once(") ").map_or("", |(_, rest)| rest);
        after_name.split(' ').nth(number - 3).and_then(|text| text.parse().ok()).unwrap_or(0)
    }

    fn cpu_seconds(&self) -> f64 {
        (self.field(14) + self.field(15)) as f64 / clock_ticks_per_second() as f64
    }
}
