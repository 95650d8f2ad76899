use std::sync::Arc;

use bytes::Bytes;
use pagegate_protocol::{DatabaseId, LogState, PAGE_SIZE, Page, PageSelection, patch};
use pagegate_replication::replica::{BasePages, Log, PageView, PatchGroup};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::{Directory, DirectoryDisk, MemoryDisk, StorageError};

/// A database's entry, beside the pages that it should give.
struct Model {
    id: DatabaseId,
    entry: Entry,
    pages: Vec<Page>,
    log_index: u64,
}

fn to_segment(number: u64) -> FileId {
    FileId { kind: FileKind::Segment, number }
}

impl Model {
    fn new(index: u8) -> Self {
        Self {
            id: DatabaseId::from_bytes(u128::from(index).to_be_bytes()),
            entry: Entry::default(),
            pages: Vec::new(),
            log_index: 0,
        }
    }

    /// Resizes the file, changes `change_count` pages, and returns the commit's patches.
    fn change_pages(
        &mut self,
        page_count: usize,
        change_count: usize,
        random: &mut StdRng,
    ) -> (u64, Bytes) {
        let (old_pages, mut list) = (self.pages.clone(), Vec::new());
        self.pages.resize_with(page_count, || {
            std::array::from_fn(|offset| if offset < 600 { random.random() } else { 0 })
        });
        for _ in 0..change_count {
            let page = &mut self.pages[random.random_range(0..page_count)];
            match random.random_range(0..3) {
                0 => page[..600].rotate_left(random.random_range(1..100)),
                _ => page[random.random_range(0..PAGE_SIZE)] = random.random(),
            }
        }
        for (index, page) in self.pages.iter().enumerate() {
            patch::encode_difference(index as u32, old_pages.get(index), page, &mut list);
        }
        self.log_index += 1;
        (self.log_index, list.into())
    }

    fn build_fold(&self, lists: Vec<(u64, Bytes)>, segment: FileId) -> Fold {
        let mut base = LogState::default();
        base.file_size = (self.pages.len() * PAGE_SIZE) as u64;
        let pages = BasePages { unwritten: vec![PatchGroup::new(lists)], ..BasePages::default() };
        let log = Log::restore(Default::default(), base, pages, Vec::new(), 0);
        Fold {
            database: self.id,
            log,
            end_lsn: 0,
            dirty_since: None,
            segment,
            tail_file: segment,
            kept_tail: Vec::new(),
        }
    }

    fn fold_lists(&mut self, directory: &Directory, lists: Vec<(u64, Bytes)>) -> Option<u32> {
        let folds = [self.build_fold(lists, to_segment(self.log_index))];
        let result = run_folds(directory, &folds).unwrap().0.remove(0);
        let mismatched_page = result.mismatched_page;
        self.entry = folds[0].build_entry(Some(&self.entry), result);
        mismatched_page
    }

    fn build_merge(&self, range: std::ops::Range<usize>, segment: FileId) -> Merge {
        let inputs = self.entry.layers[range].to_vec();
        let has_every_layer = inputs.len() == self.entry.layers.len();
        let groups = vec![MergeGroup { level: inputs[0].level, has_every_layer, inputs, segment }];
        Merge { database: self.id, copy_number: 0, page_count: self.pages.len() as u32, groups }
    }

    fn merge_layers(
        &mut self,
        directory: &Directory,
        range: std::ops::Range<usize>,
        segment: FileId,
    ) -> Result<(), PageError> {
        let merges = [self.build_merge(range.clone(), segment)];
        let outputs = run_merges(directory, &merges).unwrap().0.remove(0)?;
        self.entry.replace_layers(range, outputs[0]);
        Ok(())
    }

    fn read_view<T>(
        &self,
        directory: &Directory,
        read: impl FnOnce(&mut StoredView<'_>) -> T,
    ) -> T {
        let file_size = self.entry.base.file_size;
        let view =
            &PageView { database: self.id, copy_number: 0, patch_groups: Vec::new(), file_size };
        let (layers, cache) = (&self.entry.layers[..], &IndexCache::default());
        read(&mut StoredView { view, layers, source: Source::new(directory), cache })
    }
}

#[test]
fn any_folds_and_merges_give_the_same_pages_and_changes() {
    // Some files have several windows of pages.
    check_folds_and_merges(8, 12, 1200);
}

#[test]
fn any_folds_and_merges_keep_a_file_that_shrinks_and_grows() {
    check_folds_and_merges(100, 60, 12);
}

fn check_folds_and_merges(seed_count: u64, step_count: u64, page_limit: usize) {
    for seed in 0..seed_count {
        let (directory, random) =
            (Directory::new(Arc::new(MemoryDisk::default())), &mut StdRng::seed_from_u64(seed));
        let (mut model, mut versions) = (Model::new(1), vec![(0, Vec::new())]);
        for step in 0..step_count {
            let page_count =
                if step % 3 == 0 { random.random_range(1..page_limit) } else { model.pages.len() };
            let lists = (0..3).map(|_| model.change_pages(page_count, 40, random)).collect();
            assert_eq!(model.fold_lists(&directory, lists), None);
            versions.push((model.log_index, model.pages.clone()));
            if random.random() {
                let start = random.random_range(0..model.entry.layers.len());
                let range = start..random.random_range(start + 1..=model.entry.layers.len());
                model.merge_layers(&directory, range, to_segment(1000 + step)).unwrap();
            }
            assert!(model.entry.is_well_formed());
            verify_layers(&mut Source::new(&directory), model.id, &model.entry, ALL_PAGES).unwrap();

            let listed: Vec<_> =
                (0..50).map(|_| random.random_range(0..page_count as u32)).collect();
            let pages = model
                .read_view(&directory, |view| {
                    view.read_pages(&PageSelection::Listed(listed.clone()))
                })
                .unwrap();
            assert!(listed.iter().all(|index| pages.iter().any(|page| page.page_index == *index)));
            assert!(
                pages.iter().all(|page| page.bytes == model.pages[page.page_index as usize][..])
            );

            // The changes since one version apply to each later one as well.
            let since = random.random_range(0..versions.len());
            let (mut lists, mut next_page) = (Vec::new(), Some(0));
            while let Some(first_page) = next_page {
                let slice = model.read_view(&directory, |it| {
                    it.read_changes(versions[since].0, first_page, 600)
                });
                let (slice_lists, page) = slice.unwrap();
                lists.extend(slice_lists);
                next_page = page;
            }
            let mut copy = versions[random.random_range(since..versions.len())].1.clone();
            copy.resize(page_count, [0xee; PAGE_SIZE]);
            for patch in lists.iter().flat_map(|list| patch::iter_patches(list)) {
                patch.apply(&mut copy[patch.page_index as usize]);
            }
            assert!(copy == model.pages, "seed {seed}, step {step}");
        }
    }
}

#[test]
fn a_change_to_any_byte_of_a_segment_is_damage() {
    let (disk, random) = (MemoryDisk::default(), &mut StdRng::seed_from_u64(0));
    let (directory, mut model) = (Directory::new(Arc::new(disk.clone())), Model::new(1));
    // The last page is superseded, and beyond the end of the file.
    for page_count in [3, 2] {
        let lists = vec![model.change_pages(page_count, 1, random)];
        model.fold_lists(&directory, lists);
    }
    let files = disk.copy_files();
    for (name, offset) in
        files.iter().flat_map(|(name, bytes)| (0..bytes.len()).map(move |offset| (name, offset)))
    {
        let mut files = files.clone();
        files.get_mut(name).unwrap()[offset] ^= 1 << (offset % 8);
        let directory = Directory::new(Arc::new(MemoryDisk::new(files)));
        let result = verify_layers(&mut Source::new(&directory), model.id, &model.entry, ALL_PAGES);
        assert!(
            matches!(result, Err(PageError::Storage(StorageError::Damaged(_)))),
            "{name} at {offset}: {result:?}"
        );
    }
    assert!(
        verify_layers(&mut Source::new(&directory), Model::new(2).id, &model.entry, ALL_PAGES)
            .is_err()
    );
}

#[test]
fn patches_that_do_not_fit_each_other_are_both_kept() {
    let (directory, mut model) = (Directory::new(Arc::new(MemoryDisk::default())), Model::new(1));
    let first = model.change_pages(2, 0, &mut StdRng::seed_from_u64(0));
    model.pages[1][0] ^= 1;
    let (mut page, mut list) = (model.pages[1], Vec::new());
    page[2000] = 1;
    patch::encode_difference(1, Some(&model.pages[1]), &page, &mut list);
    let intact_patch = patch::iter_patches(&first.1).last().unwrap().encoded.to_vec();
    let expected = [intact_patch, list.clone()].concat();
    assert_eq!(model.fold_lists(&directory, vec![first, (2, list.into())]), Some(1));
    let stored = directory.read_file(&model.entry.layers[0].extent.file.to_string()).unwrap();
    assert!(stored.windows(expected.len()).any(|bytes| bytes == expected));
    let read_page = |index| {
        model.read_view(&directory, |view| view.read_pages(&PageSelection::Listed(vec![index])))
    };
    assert!(matches!((read_page(0), read_page(1)), (Ok(_), Err(PageError::Mismatch(1)))));
}

#[test]
fn a_patch_that_does_not_fit_a_live_page_is_found_after_any_merge() {
    let (directory, random) =
        (Directory::new(Arc::new(MemoryDisk::default())), &mut StdRng::seed_from_u64(0));
    let mut model = Model::new(1);
    for page_count in [2, 3] {
        let lists = vec![model.change_pages(page_count, 0, random)];
        model.fold_lists(&directory, lists);
    }
    model.pages[2][3000] ^= 1;
    let lists = vec![model.change_pages(3, 20, random)];
    assert_eq!(model.fold_lists(&directory, lists), None);
    model.merge_layers(&directory, 1..3, to_segment(100)).unwrap();
    let result = verify_layers(&mut Source::new(&directory), model.id, &model.entry, ALL_PAGES);
    assert!(matches!(result, Err(PageError::Mismatch(2))), "{result:?}");
    let result = model.merge_layers(&directory, 0..2, to_segment(101));
    assert!(matches!(result, Err(PageError::Mismatch(2))), "{result:?}");
}

#[test]
fn the_operations_of_a_job_do_not_follow_its_number_of_databases() {
    let (path, random) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(0));
    let disk = Arc::new(DirectoryDisk::lock(path.path()).unwrap());
    let (directory, mut models) =
        (Directory::new(disk.clone()), (0..200).map(Model::new).collect::<Vec<_>>());
    for number in 0..8 {
        let build_fold = |model: &mut Model| {
            let lists = vec![model.change_pages(4, 2, random)];
            model.build_fold(lists, to_segment(number))
        };
        let folds: Vec<_> = models.iter_mut().map(build_fold).collect();
        let results = run_folds(&directory, &folds).unwrap().0;
        for ((model, fold), result) in models.iter_mut().zip(&folds).zip(results) {
            model.entry = fold.build_entry(Some(&model.entry), result);
        }
    }
    let count_steps = |number| {
        let length = path.path().join(to_segment(number).to_string()).metadata().unwrap().len();
        length.div_ceil(crate::disk::STEP_BYTES as u64)
    };
    let write_count = (0..8).map(count_steps).sum();
    assert_eq!(disk.get_operation_counts(), [0, write_count, 8]);
    let merges: Vec<_> =
        models.iter().map(|model| model.build_merge(0..8, to_segment(8))).collect();
    assert!(run_merges(&directory, &merges).unwrap().0.iter().all(Result::is_ok));
    assert_eq!(disk.get_operation_counts(), [8, write_count + count_steps(8), 9]);
}
