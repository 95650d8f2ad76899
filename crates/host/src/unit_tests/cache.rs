use std::sync::Arc;

use pagegate_protocol::{DatabaseName, PAGE_SIZE, Page, patch};

use crate::cache::{LocalFiles, LocalPages, MemoryBudget, PageCache};

const FILE_SIZE: u64 = 1000 * PAGE_SIZE as u64;

fn create_files(limit_mib: usize) -> Arc<LocalFiles> {
    LocalFiles::create(Some(&std::env::temp_dir()), limit_mib << 20).unwrap()
}

fn create_cache(files: &Arc<LocalFiles>, budget: &Arc<MemoryBudget>) -> PageCache {
    PageCache::new(FILE_SIZE, 0, LocalPages::new(files.clone()), budget.clone())
}

fn commit_page(cache: &mut PageCache, page_index: u32, byte: u8) {
    commit_contents(cache, page_index, &[byte; PAGE_SIZE]);
}

fn commit_contents(cache: &mut PageCache, page_index: u32, page: &Page) {
    let mut patches = Vec::new();
    patch::encode_difference(page_index, None, page, &mut patches);
    cache.begin_commit(1000, FILE_SIZE);
    cache.write_page(&patch::iter_patches(&patches).next().unwrap(), page);
}

#[test]
fn fetched_page_is_discarded_if_it_was_rewritten_and_evicted() {
    let mut cache = create_cache(&create_files(0), &Arc::new(MemoryBudget::new(0)));
    let request_sequence = cache.get_sequence();
    commit_page(&mut cache, 7, 2);
    cache.install_page(7, &[1; PAGE_SIZE], request_sequence);
    assert_eq!(cache.get_page(7), Some(&[2; PAGE_SIZE]));

    (10..30).for_each(|page_index| commit_page(&mut cache, page_index, 0));
    assert!(cache.is_absent(7) && cache.get_eviction_sequence() >= 1);
    cache.install_page(7, &[1; PAGE_SIZE], request_sequence);
    assert!(cache.is_absent(7));
}

#[test]
fn corrupt_local_page_becomes_absent() {
    let files = create_files(4);
    let mut cache = create_cache(&files, &Arc::new(MemoryBudget::new(100)));
    commit_page(&mut cache, 1, 1);
    commit_page(&mut cache, 300, 2);
    while cache.spill_page() {}
    assert_eq!(cache.get_page(300), Some(&[2; PAGE_SIZE]));
    files.corrupt_files();
    assert_eq!(cache.get_page(1), None);
    assert!(cache.is_absent(1));
    assert_eq!(cache.get_eviction_sequence(), cache.get_sequence());
}

#[test]
fn damaged_page_removes_the_damaged_extents_only() {
    let files = create_files(4);
    let mut cache = create_cache(&files, &Arc::new(MemoryBudget::new(100)));
    for page_index in [1, 2, 300] {
        assert!(cache.save_page(page_index, &[1; PAGE_SIZE], 0));
    }
    files.corrupt_files();
    assert!(cache.save_page(600, &[2; PAGE_SIZE], 0));
    assert_eq!(cache.get_page(2), None);
    assert!(cache.is_absent(1) && cache.is_absent(300));
    assert_eq!(cache.get_page(600), Some(&[2; PAGE_SIZE]));
}

#[test]
fn memory_is_bounded_and_shared_fairly() {
    let (files, budget) = (create_files(0), Arc::new(MemoryBudget::new(400)));
    let mut caches: [_; 4] = std::array::from_fn(|_| create_cache(&files, &budget));
    // In each round the caches above their share free an eighth of the limit for the others.
    for round in 0..8 {
        for cache in &mut caches {
            for page_index in 0..1000 {
                commit_page(cache, page_index, round);
                assert!(budget.get_page_count() <= 400 + 4 * 4);
            }
        }
    }
    for cache in &caches {
        assert!((0..1000).filter(|page_index| !cache.is_absent(*page_index)).count() >= 80);
    }
    drop(caches);
    assert_eq!(budget.get_page_count(), 0);
}

#[test]
fn oldest_closed_database_gives_up_its_extents() {
    let files = LocalFiles::create(Some(&std::env::temp_dir()), 256 << 10).unwrap();
    let names = ["a", "b", "c"].map(|name| name.parse::<DatabaseName>().unwrap());
    for (name, byte) in names.iter().zip(1..) {
        let mut local = LocalPages::new(files.clone());
        assert!(local.write(5, &[[byte; PAGE_SIZE]]));
        local.retain(name.clone(), byte.into());
    }
    assert!(files.take_retained(&names[0]).is_none());
    let (head_hash, local) = files.take_retained(&names[1]).unwrap();
    let mut page = [0; PAGE_SIZE];
    assert!(head_hash == 2 && local.read(5, &mut page) && page == [2; PAGE_SIZE]);
    assert!(!local.read(4, &mut page));
    drop(local);
    assert_eq!(files.get_used_bytes(), 128 << 10);
}

#[test]
fn databases_of_just_over_one_mebibyte_fit_one_and_a_half_times_their_size() {
    let files = create_files(12);
    let mut databases: [_; 8] = std::array::from_fn(|_| LocalPages::new(files.clone()));
    for local in &mut databases {
        assert!(local.write(0, &vec![[1; PAGE_SIZE]; 260]));
    }
}

#[test]
fn first_page_follows_commits_evictions_and_truncation() {
    let (files, budget) = (create_files(0), Arc::new(MemoryBudget::new(0)));
    let mut caches: [_; 2] = std::array::from_fn(|_| create_cache(&files, &budget));
    let read_first_page = |cache: &mut PageCache| {
        cache.get_first_page().map(|page| [&page.header[..], page.get_body()].concat())
    };
    for (index, header_byte, body_byte) in [(0, 1, 1), (1, 2, 1), (0, 3, 1), (1, 3, 2), (0, 4, 3)] {
        let mut page = [body_byte; PAGE_SIZE];
        page[..100].fill(header_byte);
        commit_contents(&mut caches[index], 0, &page);
        assert_eq!(read_first_page(&mut caches[index]), Some(page.to_vec()));
    }
    (10..30).for_each(|page_index| commit_page(&mut caches[0], page_index, 0));
    caches[1].begin_commit(0, FILE_SIZE);
    assert_eq!(caches.each_mut().map(read_first_page), [None, None]);
}
