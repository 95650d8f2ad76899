//! Properties of the patch codec.

use std::ops::Range;

use pagegate_protocol::patch::{self, ZERO_PAGE};
use pagegate_protocol::{PAGE_SIZE, Page, codec};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, Debug)]
enum Edit {
    /// Overwrites bytes at an offset, zeros included.
    Write(usize, Vec<u8>),
    /// Rotates a range to the left by a distance.
    Rotate(Range<usize>, usize),
}

fn generate_edits() -> impl Strategy<Value = Vec<Edit>> {
    let byte = prop_oneof![Just(0), any::<u8>()];
    let short = prop::collection::vec(byte.clone(), 1..6);
    let bytes = prop_oneof![4 => short, 1 => prop::collection::vec(byte, 1..PAGE_SIZE)];
    let write = (0..PAGE_SIZE, bytes).prop_map(|(offset, bytes)| Edit::Write(offset, bytes));
    let rotate =
        (0..PAGE_SIZE, 1..PAGE_SIZE, 1..PAGE_SIZE).prop_map(|(start, length, distance)| {
            Edit::Rotate(start..PAGE_SIZE.min(start + length), distance)
        });
    // Two of these restore the page.
    let swap_halves = Just(Edit::Rotate(0..PAGE_SIZE, PAGE_SIZE / 2));
    prop::collection::vec(prop_oneof![3 => write, 1 => rotate, 1 => swap_halves], 0..6)
}

fn apply_edits(mut page: Page, edits: &[Edit]) -> Page {
    for edit in edits {
        match edit {
            Edit::Write(offset, bytes) => {
                page[*offset..].iter_mut().zip(bytes).for_each(|(old, new)| *old = *new);
            }
            Edit::Rotate(range, distance) => {
                page[range.clone()].rotate_left(distance % range.len())
            }
        }
    }
    page
}

/// Returns a page without repeated sequences.
fn build_noise(seed: u64) -> Page {
    std::array::from_fn(|offset| xxh3_64_with_seed(&offset.to_le_bytes(), seed) as u8)
}

fn encode_versions(versions: &[Page]) -> Vec<u8> {
    let mut list = Vec::new();
    versions
        .windows(2)
        .for_each(|pair| patch::encode_difference(7, Some(&pair[0]), &pair[1], &mut list));
    list
}

fn apply_list(mut page: Page, list: &[u8]) -> Page {
    patch::iter_patches(list).for_each(|patch| patch.apply(&mut page));
    page
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_merged_patch_applies_to_its_base_and_without_copies_to_every_version(
        steps in prop::collection::vec((generate_edits(), prop::bool::weighted(0.1)), 1..8),
        split_index in any::<prop::sample::Index>(),
        initial_edits in generate_edits(),
    ) {
        let mut versions = vec![apply_edits(build_noise(1), &initial_edits)];
        let mut list = Vec::new();
        for (edits, is_reset) in &steps {
            let base = versions[versions.len() - 1];
            let page = apply_edits(if *is_reset { ZERO_PAGE } else { base }, edits);
            patch::encode_difference(7, (!is_reset).then_some(&base), &page, &mut list);
            versions.push(page);
        }
        let merged = patch::merge_list(&list, 8);
        prop_assert!(patch::is_valid(&list) && patch::is_valid(&merged));
        prop_assert!(patch::iter_patches(&merged).count() <= 1);
        prop_assert!(patch::merge_list(&list, 7).is_empty());
        let expected = versions[versions.len() - 1];
        prop_assert_eq!(apply_list(versions[0], &list), expected);
        prop_assert_eq!(apply_list(versions[0], &merged), expected);
        let lengths = patch::split_lengths(&list, 1);
        let (older, newer) = list.split_at(lengths[..split_index.index(lengths.len())].iter().sum());
        let layers = [patch::merge_list(older, 8), patch::merge_list(newer, 8)].concat();
        for merged in [&merged, &patch::merge_list(&layers, 8)] {
            let mut replaced = Vec::new();
            patch::iter_patches(merged).for_each(|old| patch::replace_copies(old, &expected, &mut replaced));
            for page in &versions {
                prop_assert_eq!(apply_list(*page, &replaced), expected);
            }
        }
        let has_reset = patch::iter_patches(&list).any(|patch| patch.is_reset);
        prop_assert!(has_reset || steps.iter().all(|(_, is_reset)| !is_reset));
        prop_assert_eq!(patch::build_page(patch::iter_patches(&merged)), has_reset.then_some(expected));
    }

    #[test]
    fn a_compressed_page_merges_and_stays_compressed(edits in generate_edits(), period in 1..200usize) {
        let noise = build_noise(1);
        let page: Page = std::array::from_fn(|offset| noise[offset % period] | 1);
        let mut list = Vec::new();
        patch::encode_compressed_page(7, &page, &mut list);
        prop_assert!(list.len() < 400, "{} bytes", list.len());
        prop_assert_eq!(apply_list(noise, &list), page);
        let mut replaced = Vec::new();
        patch::iter_patches(&list).for_each(|old| patch::replace_copies(old, &page, &mut replaced));
        prop_assert_eq!(apply_list(noise, &replaced), page);

        let edited = apply_edits(page, &edits);
        patch::encode_difference(7, Some(&page), &edited, &mut list);
        let (merged, mut expected) = (patch::merge_list(&list, 8), Vec::new());
        patch::encode_compressed_page(7, &edited, &mut expected);
        prop_assert!(patch::is_valid(&list) && patch::is_valid(&merged));
        prop_assert_eq!(patch::build_page(patch::iter_patches(&merged)), Some(edited));
        prop_assert!(merged == expected && merged.len() <= PAGE_SIZE + 48);
    }

    #[test]
    fn a_damaged_compressed_page_is_refused_or_fails_its_checksum(
        offset in any::<prop::sample::Index>(),
        difference in 1..=255u8,
    ) {
        let page: Page = std::array::from_fn(|offset| (offset % 37 + offset / 500) as u8 | 1);
        let mut list = Vec::new();
        patch::encode_compressed_page(7, &page, &mut list);
        let offset = offset.index(list.len());
        list[offset] ^= difference;
        let built = patch::build_page(patch::iter_patches(&list));
        prop_assert!(built.is_none_or(|built| built == page));
        // A block that ends early is malformed, although its length field fits.
        prop_assert!(!patch::is_valid(&[7 << 3 | 5, 0, 0, 0, 0, 2, 0x10, difference]));
    }

    #[test]
    fn a_patch_is_never_much_longer_than_its_page(edits in generate_edits(), stride in 1..6usize) {
        let mut page = apply_edits(ZERO_PAGE, &edits);
        page.iter_mut().step_by(stride).for_each(|byte| *byte |= 1);
        let mut list = Vec::new();
        patch::encode_difference(0, None, &page, &mut list);
        prop_assert!(list.len() <= PAGE_SIZE + 48, "{} bytes", list.len());
        let list = encode_versions(&[apply_edits(build_noise(1), &edits), page]);
        prop_assert!(list.len() <= PAGE_SIZE + 48, "{} bytes", list.len());
    }

    #[test]
    fn a_shift_takes_a_few_bytes_at_any_distance(start in 0..2000usize, length in 64..2000usize, source in 0..2000usize) {
        let (base, mut page) = (build_noise(1), build_noise(1));
        page.copy_within(source..source + length, start);
        let list = encode_versions(&[base, page]);
        prop_assert_eq!(apply_list(base, &list), page);
        prop_assert!(list.len() <= 14, "{} bytes", list.len());
    }

    #[test]
    fn split_lengths_end_at_patch_boundaries(
        pages in prop::collection::vec(generate_edits(), 0..6),
        target_length in 1..6000usize,
    ) {
        let mut list = Vec::new();
        for (edits, page_index) in pages.iter().zip(0..) {
            patch::encode_difference(page_index, None, &apply_edits(ZERO_PAGE, edits), &mut list);
        }
        let mut remainder = &list[..];
        for length in patch::split_lengths(&list, target_length) {
            prop_assert!(patch::is_valid(remainder.split_off(..length).unwrap()));
        }
        prop_assert!(remainder.is_empty());
    }
}

#[test]
fn one_changed_byte_takes_ten_bytes() {
    let mut page = ZERO_PAGE;
    page[4000] = 9;
    let mut list = Vec::new();
    patch::encode_difference(3, Some(&ZERO_PAGE), &page, &mut list);
    assert_eq!(list.len(), 10);
}

#[test]
fn only_a_page_that_is_unrelated_to_its_base_needs_no_base() {
    let (base, mut shifted, mut rewritten) = (build_noise(1), build_noise(1), build_noise(2));
    let list = encode_versions(&[base, rewritten]);
    assert_eq!(patch::build_page(patch::iter_patches(&list)), Some(rewritten));
    assert!(list.len() <= PAGE_SIZE + 10, "{} bytes", list.len());
    shifted.rotate_left(7);
    rewritten[..PAGE_SIZE / 4].copy_from_slice(&base[..PAGE_SIZE / 4]);
    for page in [shifted, rewritten] {
        let list = encode_versions(&[base, page]);
        assert!(list.len() < PAGE_SIZE / 4 * 3 + 16, "{} bytes", list.len());
    }
}

#[test]
fn bytes_that_return_to_their_offset_stay_in_the_merged_patch() {
    let (base, mut shifted) = (build_noise(1), build_noise(1));
    shifted[100..900].rotate_left(400);
    let merged = patch::merge_list(&encode_versions(&[base, shifted, base]), 8);
    let (merged, mut replaced) = (patch::iter_patches(&merged).next().unwrap(), Vec::new());
    assert!(merged.has_copies);
    patch::replace_copies(merged, &base, &mut replaced);
    assert_eq!(apply_list(shifted, &replaced), base);
}

/// Returns a patch of page 0 with the header `flags` and the varints `fields`.
fn build_patch(flags: u8, fields: &[u32]) -> Vec<u8> {
    let operations: Vec<u8> = fields.iter().flat_map(codec::encode).collect();
    [&[flags, 0, 0, 0, 0][..], &codec::encode(&operations.len()), &operations].concat()
}

#[test]
fn a_copy_outside_the_page_or_in_a_reset_patch_is_malformed() {
    assert!(patch::is_valid(&build_patch(4, &[1, 4000, 96, 4000])));
    assert!(!patch::is_valid(&build_patch(4, &[1, 4001, 96, 0])));
    assert!(!patch::is_valid(&build_patch(4, &[1, 0, 96, 4001])));
    assert!(!patch::is_valid(&build_patch(4, &[2, 0, 96, 0])));
    assert!(!patch::is_valid(&build_patch(5, &[1, 0, 96, 0])));
}

#[test]
fn a_copy_for_each_byte_survives_a_merge() {
    let copies = (0..PAGE_SIZE as u32).rev().flat_map(|source| [0, 1, source / 2 + 128]);
    let fields: Vec<_> = std::iter::once(PAGE_SIZE as u32).chain(copies).collect();
    let list = [build_patch(4, &fields), build_patch(0, &[])].concat();
    let merged = patch::merge_list(&list, 1);
    assert!(patch::is_valid(&merged) && merged.len() > 1 << 14);
    assert_eq!(apply_list(build_noise(1), &merged), apply_list(build_noise(1), &list));
}
