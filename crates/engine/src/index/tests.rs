//! The index against a map, with runs of many blocks and with damaged copies.

use std::collections::BTreeMap;

use pagegate_protocol::{ClusterMap, DatabaseName, Generation, NodeId, NodeInfo};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::MemoryDisk;

const NAME_COUNT: u64 = 3000;
const ALL_IDS: RangeInclusive<DatabaseId> = DatabaseId::MIN..=DatabaseId::MAX;

fn build_name(number: u64) -> DatabaseName {
    format!("{}/{number}/{}", number % 7, "x".repeat(number as usize % 90)).parse().unwrap()
}

struct Fixture {
    directory: Directory,
    index: IdleIndex,
    map: Arc<ClusterMap>,
    expected: BTreeMap<DatabaseId, Entry>,
}

/// Writes several runs of random entries, each merged with a random number of the earlier ones.
fn create_fixture(seed: u64) -> Fixture {
    let describe = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    let map = Arc::new(ClusterMap::build((0..3).map(describe).collect(), 3).unwrap());
    let directory = Directory::new(Arc::new(MemoryDisk::default()));
    let (index, mut expected, mut random) =
        (IdleIndex::default(), BTreeMap::new(), StdRng::seed_from_u64(seed));
    for number in 1..=5 {
        let mut entries = BTreeMap::new();
        for _ in 0..random.random_range(1..NAME_COUNT) {
            let (name, mut entry) =
                (build_name(random.random_range(0..NAME_COUNT)), Entry::default());
            if random.random_bool(0.8) {
                entry.promised = Generation { epoch: number, ..Generation::default() };
                entry.base.name = Some(name.clone());
            }
            entries.insert(name.to_id(), entry);
        }
        let runs = index.get_runs();
        let count = random.random_range(0..=runs.len()) * usize::from(random.random_bool(0.5));
        let merge = RunMerge {
            number,
            entries: entries.iter().map(|(id, entry)| (*id, entry.clone().into())).collect(),
            runs: runs[..count].to_vec(),
            has_every_run: count == runs.len(),
            map: map.clone(),
            pause_number: 0,
        };
        index.replace_runs(count, merge.write_run(&directory, &directory).unwrap());
        expected.append(&mut entries);
    }
    expected.retain(|_, entry| !entry.is_empty());
    Fixture { directory, index, map, expected }
}

fn check_contents(Fixture { directory, index, map, expected }: &Fixture) {
    for id in (0..NAME_COUNT).step_by(3).map(|number| build_name(number).to_id()) {
        assert_eq!(index.find_entry(id).as_ref(), expected.get(&id));
    }
    for mode in [ReadMode::Cached, ReadMode::Direct(directory), ReadMode::Verified(directory)] {
        for ids in map.iter_shards().map(|shard| map.get_id_range(shard)).chain([ALL_IDS]) {
            let found = scan_runs(&index.get_runs(), ids.clone(), mode).decode_entries();
            assert!(
                found.map(Result::unwrap).eq(expected.range(ids).map(|(id, it)| (*id, it.clone())))
            );
        }
    }
    for (shard, prefix) in
        map.iter_shards().flat_map(|it| ["0", "3/1", "6/", "3/17/", "9"].map(|prefix| (it, prefix)))
    {
        let has_prefix = |id: &DatabaseId| {
            expected
                .get(id)
                .is_some_and(|it| it.base.name.as_ref().unwrap().as_str().starts_with(prefix))
        };
        let mut found = index.list_named(shard, prefix).unwrap();
        found.retain(|id| expected.contains_key(id));
        let ids = expected.range(map.get_id_range(shard)).map(|(id, _)| *id);
        assert_eq!(found, ids.filter(has_prefix).collect::<Vec<_>>(), "{prefix}");
    }
    assert_eq!(index.get_failure(), None);
}

#[test]
fn runs_behave_as_a_map_with_either_copy_damaged() {
    for seed in 0..6 {
        let fixture = create_fixture(seed);
        check_contents(&fixture);
        assert!(!fixture.index.has_damaged_copy());
        // The copies take turns, so that each has damage and no block is lost.
        for run in fixture.index.get_runs().iter() {
            for (count, block) in run.footer.entry_blocks.iter().enumerate() {
                let file =
                    fixture.directory.open(&run.reference.list_files()[count % 2].id.to_string());
                file.unwrap().write_all_at(b"damage", block.location.offset).unwrap();
            }
        }
        check_contents(&fixture);
        assert!(fixture.index.has_damaged_copy());
    }
}

#[test]
fn a_block_that_both_copies_have_lost_is_a_failure_unless_it_holds_names() {
    let Fixture { directory, index, .. } = create_fixture(0);
    let run = index.get_runs()[0].clone();
    let damage_block = |offset| {
        let files =
            run.reference.list_files().map(|it| directory.open(&it.id.to_string()).unwrap());
        files.iter().for_each(|file| file.write_all_at(b"damage", offset).unwrap());
    };
    let (names, entries) = (&run.footer.name_blocks[0], run.footer.entry_blocks[0]);
    damage_block(names.location.offset);
    assert_eq!((index.list_named(names.shard, "0"), index.get_failure()), (None, None));

    damage_block(entries.location.offset);
    index.prefetch_entry(entries.last_id);
    assert_eq!(index.get_failure(), None);
    index.find_entry(entries.last_id);
    assert!(matches!(index.get_failure(), Some(StorageError::Damaged(_))));
    let mut scan = scan_runs(&index.get_runs(), ALL_IDS, ReadMode::Direct(&directory));
    assert!(matches!(scan.next(), Some(Err(StorageError::Damaged(_)))));
}
