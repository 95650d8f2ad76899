use std::sync::Arc;

use pagegate_host::cache::{LocalFiles, LocalPages, MemoryBudget, PageCache};
use pagegate_protocol::PAGE_SIZE;

use super::read_ahead::plan_read_ahead;

fn create_cache() -> PageCache {
    let local = LocalPages::new(LocalFiles::create(Some(&std::env::temp_dir()), 0).unwrap());
    PageCache::new(1000 * PAGE_SIZE as u64, 0, local, Arc::new(MemoryBudget::new(100)))
}

#[test]
fn read_ahead_includes_the_freelist_trunk_and_scattered_siblings() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("scattered.db");
    let connection = rusqlite::Connection::open(&path).unwrap();
    connection
        .execute_batch(
            "CREATE TABLE item (id INTEGER PRIMARY KEY, data BLOB);
             WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < 300)
             INSERT INTO item SELECT i * 119 % 307, zeroblob(3000) FROM series;
             DELETE FROM item WHERE id > 290",
        )
        .unwrap();
    let mut statement = connection
        .prepare("SELECT pageno - 1 FROM dbstat WHERE name = 'item' AND pagetype = 'leaf'")
        .unwrap();
    let leaves = statement.query_map([], |row| row.get(0)).unwrap();
    let leaves: Vec<u32> = leaves.map(Result::unwrap).collect();
    let image = std::fs::read(&path).unwrap();
    let mut cache = create_cache();
    for (page, page_index) in image.as_chunks().0.iter().zip(0..2) {
        cache.install_page(page_index, page, 0);
    }
    let freelist_trunk = u32::from_be_bytes(image[32..36].try_into().unwrap()) - 1;
    for window in leaves.windows(5) {
        let pages = plan_read_ahead(&cache, window[2], 0, usize::MAX);
        assert_eq!((pages[0], pages.len()), (window[2], 16));
        assert!(window.iter().chain([&freelist_trunk]).all(|index| pages.contains(index)));
    }
}

#[test]
fn limited_read_ahead_of_a_scan_neither_returns_nor_passes_its_window() {
    let mut cache = create_cache();
    for page_index in (499..500).chain(502..515) {
        cache.install_page(page_index, &[0; PAGE_SIZE], 0);
    }
    assert_eq!(plan_read_ahead(&cache, 500, 3, 18), [500, 501, 515, 516, 517]);
    assert_eq!(plan_read_ahead(&cache, 498, 3, 4), [498, 497, 496, 495]);
}

#[test]
fn read_ahead_accepts_arbitrary_pages() {
    use rand::{RngExt, SeedableRng};

    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    for miss_count in 0..100 {
        let mut cache = create_cache();
        for page_index in 0..8 {
            let mut page: [u8; PAGE_SIZE] = std::array::from_fn(|_| {
                [0, 0, 0, 1, 15, random.random()][random.random_range(0..6)]
            });
            (page[0], page[16], page[17]) = (5, 16, 0);
            cache.install_page(page_index, &page, 0);
        }
        let mut pages = plan_read_ahead(&cache, 14, miss_count, usize::MAX);
        assert!(pages[0] == 14 && pages.iter().all(|index| (8..1000).contains(index)));
        pages.sort_unstable();
        assert!(pages.windows(2).all(|pair| pair[0] < pair[1]));
    }
}
