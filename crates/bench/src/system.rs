//! The machine and the current process, as Linux reports them.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

/// `/tmp` is often a tmpfs, where an fsync costs nothing.
const DEFAULT_DATA_DIRECTORY: &str = "/var/tmp";
const TMPFS_MAGIC: u64 = 0x0102_1994;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hardware {
    pub cpu: String,
    /// The cores that this process may use.
    pub core_count: usize,
    pub memory_gib: f64,
    pub kernel: String,
}

pub fn read_hardware() -> Hardware {
    let kernel = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    let memory_bytes = read_byte_field("/proc/meminfo", "MemTotal").unwrap_or(0);
    Hardware {
        cpu: read_field("/proc/cpuinfo", "model name").unwrap_or(std::env::consts::ARCH.to_owned()),
        core_count: count_cores(),
        memory_gib: (memory_bytes as f64 / crate::MIB / 102.4).round() / 10.0,
        kernel: kernel.trim().to_owned(),
    }
}

pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Returns the cores on which the calling thread may run, in ascending order.
pub fn list_allowed_cores() -> Result<Vec<usize>> {
    let allowed_cores = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|core| allowed_cores.is_set(*core)).collect())
}

pub fn build_cpu_set(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    set
}

fn read_field(path: &str, key: &str) -> Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
    let mut fields = text.lines().filter_map(|line| line.split_once(':'));
    let field = fields.find(|(name, _)| name.trim() == key);
    Ok(field.with_context(|| format!("{path} has no {key}"))?.1.trim().to_owned())
}

fn read_byte_field(path: &str, key: &str) -> Result<u64> {
    Ok(read_field(path, key)?.trim_end_matches(" kB").parse::<u64>()? * 1024)
}

pub fn read_available_memory_bytes() -> Result<u64> {
    let available = read_byte_field("/proc/meminfo", "MemAvailable")?;
    let cgroup_limit = std::fs::read_to_string("/sys/fs/cgroup/memory.max").unwrap_or_default();
    Ok(available.min(cgroup_limit.trim().parse().unwrap_or(u64::MAX)))
}

/// `process` is a pid, or `self`.
pub fn read_rss_bytes(process: impl std::fmt::Display) -> Result<u64> {
    read_byte_field(&format!("/proc/{process}/status"), "VmRSS")
}

pub fn read_peak_rss_bytes() -> Result<u64> {
    read_byte_field("/proc/self/status", "VmHWM")
}

/// Restarts the peak at the current RSS. If the kernel refuses, the peak includes seeding.
pub fn reset_peak_rss() {
    let _ = std::fs::write("/proc/self/clear_refs", "5");
}

/// Returns the user plus system time of all threads.
pub fn read_cpu_time_us() -> u64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

/// The time of all cores of the machine since it booted.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct MachineTime {
    /// The part of `total_ms` in which the hypervisor ran something else.
    pub steal_ms: u64,
    pub total_ms: u64,
}

pub fn read_machine_time() -> Result<MachineTime> {
    const MILLIS_PER_TICK: u64 = 10;
    // The later columns are guest times, which the first two include.
    let ticks: [u64; 8] = read_counters("/proc/stat", 1)?;
    let total_ms = ticks.iter().sum::<u64>() * MILLIS_PER_TICK;
    Ok(MachineTime { steal_ms: ticks[7] * MILLIS_PER_TICK, total_ms })
}

/// Returns the reads, writes and flushes that the block device of `directory` has completed, for all
/// processes. Returns `None` for a file system without one.
pub fn read_device_operation_counts(directory: &Path) -> Option<[u64; 3]> {
    read_device_counters(directory).map(|counters| [counters[0], counters[4], counters[15]])
}

/// Returns the `stat` file of the block device of `directory`, if it has one.
pub fn read_device_counters(directory: &Path) -> Option<[u64; 16]> {
    let device = rustix::fs::stat(directory).ok()?.st_dev;
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    read_counters(&format!("/sys/dev/block/{major}:{minor}/stat"), 0).ok()
}

/// Parses the words of the file at `path` that follow the first `skipped_count`.
fn read_counters<const COUNT: usize>(path: &str, skipped_count: usize) -> Result<[u64; COUNT]> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
    let words = text.split_whitespace().skip(skipped_count).take(COUNT);
    let counters: Vec<u64> = words.map_while(|word| word.parse().ok()).collect();
    counters.try_into().ok().with_context(|| format!("{path} has fewer than {COUNT} counters"))
}

/// Returns the allocated size of the files under `path`. A file that is removed meanwhile counts as 0.
pub fn measure_disk_use_bytes(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    let measure_entry = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_disk_use_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.blocks() * 512),
    };
    entries.map(measure_entry).sum()
}

pub fn read_free_disk_bytes(directory: &Path) -> Result<u64> {
    let statistics = rustix::fs::statvfs(directory)?;
    Ok(statistics.f_bavail * statistics.f_frsize)
}

pub fn is_tmpfs(directory: &Path) -> bool {
    rustix::fs::statfs(directory).is_ok_and(|statistics| statistics.f_type as u64 == TMPFS_MAGIC)
}

/// Creates a new directory under `--data-dir`. It is removed on drop; nothing else there is.
pub fn create_run_directory(data_directory: Option<&Path>) -> Result<TempDir> {
    let parent = data_directory.map_or(PathBuf::from(DEFAULT_DATA_DIRECTORY), Path::to_owned);
    ensure!(
        data_directory.is_some() || !is_tmpfs(&parent),
        "{DEFAULT_DATA_DIRECTORY} is a tmpfs; pass --data-dir with a directory on a disk"
    );
    std::fs::create_dir_all(&parent)
        .and_then(|()| tempfile::Builder::new().prefix("pagegate-bench-").tempdir_in(&parent))
        .with_context(|| format!("cannot create a directory in {}", parent.display()))
}
