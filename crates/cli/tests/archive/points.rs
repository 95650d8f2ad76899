//! Reads the databases of a point, and checks that they are of one instant.
#![allow(dead_code, reason = "each test binary uses a part of this module")]

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use pagegate::Host;
use pagegate::rusqlite::Connection;
use pagegate_archive::{Archive, ArchiveError, Point, PointId, PointSelector, Requirement};
use pagegate_protocol::DatabaseName;
use tokio::task::JoinHandle;

use crate::support::ledger::{Ledger, assert_prefix, read_contents};
use crate::support::wait_until;

const RING_LENGTH: u64 = 5;

pub async fn open_point(archive: &Archive, id: PointId) -> Point {
    archive.find_point(&PointSelector::Id(id), Requirement::Consistent).await.unwrap()
}

/// Returns the length of the commit prefix that the ledger `name` has at `point`, which must be within
/// `expected_counts`, or `None` if it did not exist.
pub async fn read_ledger(
    point: &Point,
    name: &str,
    expected_counts: RangeInclusive<u64>,
) -> Result<Option<u64>, ArchiveError> {
    let id = name.parse::<DatabaseName>().unwrap().to_id();
    let Some(database) = point.find_database(id).await? else { return Ok(None) };
    assert_eq!(database.name.as_str(), name);
    let file = tempfile::NamedTempFile::new().unwrap();
    database.write_file(file.path()).await?;
    let contents = read_contents(&Connection::open(file.path()).unwrap()).unwrap();
    Ok(Some(assert_prefix(name, &contents, expected_counts)))
}

pub async fn assert_ledger(point: &Point, name: &str, count: u64) {
    assert_eq!(read_ledger(point, name, count..=count).await, Ok(Some(count)));
}

/// Ledgers that commit in turn, each once the previous one's ticket has resolved, as payments between
/// rooms do. At any instant they hold a prefix of that sequence.
pub struct Ring {
    prefix: String,
    resolved_count: Arc<AtomicU64>,
    is_stopped: Arc<AtomicBool>,
    task: Option<JoinHandle<()>>,
}

impl Ring {
    pub async fn start(host: &Host, prefix: &str) -> Self {
        let mut ledgers = Vec::new();
        for index in 0..RING_LENGTH {
            ledgers.push(Ledger::create(host, &format!("{prefix}/{index}")).await);
        }
        let (resolved_count, is_stopped) =
            (Arc::<AtomicU64>::default(), Arc::<AtomicBool>::default());
        let (count, must_stop) = (resolved_count.clone(), is_stopped.clone());
        let task = tokio::spawn(async move {
            while !must_stop.load(SeqCst) {
                ledgers[(count.load(SeqCst) % RING_LENGTH) as usize].commit_durably(1).await;
                count.fetch_add(1, SeqCst);
            }
        });
        Self { prefix: prefix.to_owned(), resolved_count, is_stopped, task: Some(task) }
    }

    pub fn get_resolved_count(&self) -> u64 {
        self.resolved_count.load(SeqCst)
    }

    pub async fn wait_for_commits(&self, count: u64) {
        let end = self.get_resolved_count() + count;
        wait_until("the ring commits", async || self.get_resolved_count() >= end).await;
    }

    /// Fails if a commit has failed.
    pub async fn stop(&mut self) {
        self.is_stopped.store(true, SeqCst);
        self.task.take().unwrap().await.unwrap();
    }

    /// Asserts that `point` has a prefix of the sequence, and returns its length.
    pub async fn verify_point(&self, point: &Point) -> u64 {
        let mut counts = Vec::new();
        for index in 0..RING_LENGTH {
            let name = format!("{}/{index}", self.prefix);
            counts.push(read_ledger(point, &name, 0..=u64::MAX).await.unwrap().unwrap());
        }
        let length: u64 = counts.iter().sum();
        let expected: Vec<_> = (0..RING_LENGTH)
            .map(|index| (length + RING_LENGTH - 1 - index) / RING_LENGTH)
            .collect();
        assert_eq!(counts, expected, "point {} is of no instant", point.get_summary().id);
        length
    }
}
