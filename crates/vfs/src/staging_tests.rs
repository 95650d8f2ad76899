use std::collections::BTreeMap;
use std::sync::Arc;

use pagegate_protocol::{PAGE_SIZE, Page, compute_checksum, count_pages, patch};
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};
use rusqlite::ffi::{
    SQLITE_LOCK_EXCLUSIVE, SQLITE_LOCK_NONE, SQLITE_LOCK_RESERVED, SQLITE_LOCK_SHARED,
};

use super::LockTable;
use super::staging::{AbsentPage, SECTOR_SIZE, Staging, split_range};
use pagegate_host::cache::{LocalFiles, LocalPages, MemoryBudget, PageCache};

#[derive(Clone, Debug)]
enum Step {
    Write { sector: usize, sector_count: usize, byte: u8 },
    Truncate { sector: usize },
    Read { offset: usize, length: usize },
    Commit,
    Rollback,
    Confirm,
    Undo,
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        6 => (0..100usize, 1..20usize, 0..4u8)
            .prop_map(|(sector, sector_count, byte)| Step::Write { sector, sector_count, byte }),
        2 => (0..100usize).prop_map(|sector| Step::Truncate { sector }),
        4 => (0..60_000usize, 1..9000usize).prop_map(|(offset, length)| Step::Read { offset, length }),
        4 => Just(Step::Commit),
        1 => Just(Step::Rollback),
        3 => Just(Step::Confirm),
        3 => Just(Step::Undo),
    ]
}

/// A four-page cache over a model of the store.
struct Fixture {
    cache: PageCache,
    staging: Box<Staging>,
    remote_pages: BTreeMap<u32, Page>,
}

impl Fixture {
    fn retry_with_fetch<T>(
        &mut self,
        mut operation: impl FnMut(&mut Staging, &mut PageCache) -> Result<T, AbsentPage>,
    ) -> T {
        loop {
            match operation(&mut self.staging, &mut self.cache) {
                Ok(value) => return value,
                Err(AbsentPage(index)) => {
                    self.cache.install_page(index, &self.remote_pages[&index], u64::MAX);
                }
            }
        }
    }

    fn commit(&mut self) {
        let mut patches = Vec::new();
        self.retry_with_fetch(|staging, cache| staging.encode_patches(cache, &mut patches));
        self.staging.apply_patches(&mut self.cache, &patches);
        for patch in patch::iter_patches(&patches) {
            assert!(patch.is_reset || self.remote_pages.contains_key(&patch.page_index));
            let page = self.remote_pages.entry(patch.page_index).or_insert([0xff; PAGE_SIZE]);
            patch.apply(page);
            assert_eq!(compute_checksum(page), patch.checksum);
        }
        self.remote_pages.split_off(&count_pages(self.staging.file_size));
    }

    fn begin(&mut self) {
        std::mem::take(&mut self.staging).recycle();
        self.staging = Staging::begin(self.cache.get_file_size());
    }
}

proptest! {
    #![proptest_config(Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() })]

    #[test]
    fn staged_file_and_remote_image_equal_a_plain_file(
        steps in prop::collection::vec(generate_step(), 0..120),
        local_limit_mib in 0..2usize,
    ) {
        let files = LocalFiles::create(Some(&std::env::temp_dir()), local_limit_mib << 20).unwrap();
        let cache = PageCache::new(0, 0, LocalPages::new(files), Arc::new(MemoryBudget::new(0)));
        let mut fixture = Fixture { cache, staging: Staging::begin(0), remote_pages: BTreeMap::new() };
        let (mut committed, mut confirmed, mut expected) = (Vec::new(), Vec::new(), Vec::new());
        for step in steps {
            match step {
                Step::Write { sector, sector_count, byte } => {
                    let range = sector * SECTOR_SIZE..(sector + sector_count) * SECTOR_SIZE;
                    expected.resize(expected.len().max(range.end), 0);
                    expected[range.clone()].fill(byte);
                    fixture.staging.write(range.start as u64, &expected[range]);
                }
                Step::Truncate { sector } => {
                    expected.resize(sector * SECTOR_SIZE, 0);
                    fixture.staging.truncate(expected.len() as u64);
                }
                Step::Read { offset, length } => {
                    let length = length.min(expected.len().saturating_sub(offset));
                    for (index, range) in split_range(offset as u64, length) {
                        let page = fixture.retry_with_fetch(|staging, cache| {
                            staging.read_page(index, range.clone(), cache).copied()
                        });
                        prop_assert!(page[range.clone()] == expected[index as usize * PAGE_SIZE..][range]);
                    }
                }
                Step::Commit => {
                    fixture.commit();
                    prop_assert_eq!(fixture.remote_pages.len(), expected.len().div_ceil(PAGE_SIZE));
                    let remote = fixture.remote_pages.values().flatten().take(expected.len());
                    prop_assert!(remote.eq(&expected));
                    committed.clone_from(&expected);
                    fixture.begin();
                }
                Step::Confirm => {
                    fixture.staging.confirm();
                    confirmed.clone_from(&expected);
                }
                Step::Undo if fixture.staging.is_confirmed() => {
                    fixture.staging.roll_back();
                    expected.clone_from(&confirmed);
                }
                Step::Rollback | Step::Undo => {
                    expected.clone_from(&committed);
                    fixture.begin();
                }
            }
            prop_assert_eq!(fixture.staging.file_size, expected.len() as u64);
        }
    }
}

#[test]
fn writer_excludes_other_writers_and_waits_for_readers() {
    let mut table = LockTable::default();
    let [mut writer, mut reader, mut late_reader] = [SQLITE_LOCK_NONE; 3];
    assert!(table.lock(&mut writer, SQLITE_LOCK_RESERVED));
    assert!(table.lock(&mut reader, SQLITE_LOCK_SHARED));
    assert!(!table.lock(&mut reader, SQLITE_LOCK_RESERVED));
    assert!(!table.lock(&mut reader, SQLITE_LOCK_EXCLUSIVE));
    assert!(!table.lock(&mut writer, SQLITE_LOCK_EXCLUSIVE));
    assert!(!table.lock(&mut late_reader, SQLITE_LOCK_SHARED));
    table.unlock(&mut reader, SQLITE_LOCK_NONE);
    assert!(table.lock(&mut writer, SQLITE_LOCK_EXCLUSIVE));
    table.unlock(&mut writer, SQLITE_LOCK_SHARED);
    assert!(!table.has_writer() && table.lock(&mut late_reader, SQLITE_LOCK_RESERVED));
}
