//! The index against a map, with runs of many blocks and with damaged copies.

use std::collections::BTreeMap;

use pagegate_protocol::{DatabaseName, Generation, NodeId, NodeInfo, Record, RecordKind, WakeTime};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::MemoryDisk;
use crate::pages::{Extent, FileId, FileKind, Layer};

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

/// Gives `entry` a layer in the segment `number`, and possibly a wake time.
fn add_page(entry: &mut Entry, number: u64, random: &mut StdRng) {
    let start = RecordKind::new_start(entry.base.name.clone().unwrap(), true);
    let time =
        random.random_bool(0.5).then(|| WakeTime::from_unix_ms(random.random_range(0..1000)));
    for kind in [start, RecordKind::WakeBatch(time)] {
        let previous = entry.base.head.position;
        entry.base.apply(&Record::seal(
            entry.promised,
            previous,
            kind,
            1,
            4096,
            Default::default(),
        ));
    }
    let file = FileId { kind: FileKind::Segment, number };
    let extent = Extent { file, offset: 0, length: random.random_range(1..5000), checksum: 0 };
    let layer = Layer { extent, index_length: 0, level: 0, last_change: 2, last_page_index: 0 };
    entry.replace_layers(0..0, Some(layer));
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
                if random.random_bool(0.3) {
                    add_page(&mut entry, number, &mut random);
                }
            }
            entries.insert(name.to_id(), entry);
        }
        let runs = index.get_runs();
        let count = random.random_range(0..=runs.len()) * usize::from(random.random_bool(0.5));
        let merge = RunMerge {
            number,
            entries: entries.iter().map(|(id, entry)| (*id, entry.clone().into())).collect(),
            runs: runs[..count].to_vec(),
            older_runs: runs[count..].to_vec(),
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
    let is_resident = |id: &DatabaseId| id.to_bytes()[15] < 30;
    let mut totals = Totals::default();
    let idle = expected.iter().filter(|(id, _)| !is_resident(id));
    idle.for_each(|(id, entry)| totals.add_entry(map, *id, entry, 1));
    let resident_ids = (0..NAME_COUNT).map(|number| build_name(number).to_id()).filter(is_resident);
    assert_eq!(index.read_totals(map, resident_ids).unwrap(), totals);
    assert_eq!(index.get_failure(), None);
}

#[test]
fn a_repair_drops_only_entries_of_the_shards_with_a_lost_block_and_keeps_no_stale_one() {
    for seed in 0..12 {
        let mut fixture = create_fixture(seed);
        let (directory, runs) = (fixture.directory.clone(), fixture.index.get_runs());
        let mut random = StdRng::seed_from_u64(seed);
        let run = &runs[random.random_range(0..runs.len())];
        let block = run.footer.entry_blocks[random.random_range(0..run.footer.entry_blocks.len())];
        for file in run.reference.list_files() {
            let file = directory.open(&file.id.to_string()).unwrap();
            for location in [block.location, run.footer.totals] {
                file.write_all_at(b"damage", location.offset).unwrap();
            }
        }
        assert!(!is_index_verification_due(&directory).unwrap());
        assert!(run.find_entry(block.last_id).is_err());
        assert!(is_index_verification_due(&directory).unwrap());

        let references: Vec<_> = runs.iter().map(|run| run.reference).collect();
        let (run, lost_shards) = repair_runs(&directory, &references, &fixture.map, 9).unwrap();
        let shard = fixture.map.get_shard(block.last_id);
        assert_eq!(Vec::from_iter(lost_shards), [shard]);
        fixture.index = IdleIndex::open(&directory, &[run]).unwrap();
        let is_dropped = |id: &DatabaseId, _: &mut Entry| fixture.index.find_entry(*id).is_none();
        let dropped: Vec<_> = fixture.expected.extract_if(.., is_dropped).collect();
        assert!(dropped.len() <= 2 * run::MAX_ENTRIES_PER_BLOCK, "{} entries", dropped.len());
        assert!(dropped.iter().all(|(id, _)| fixture.map.get_shard(*id) == shard));
        check_contents(&fixture);
    }
}

#[test]
fn a_start_reads_no_block_of_entries() {
    let Fixture { directory, index, map, .. } = create_fixture(1);
    let expected = index.read_totals(&map, std::iter::empty()).unwrap();
    for run in index.get_runs().iter() {
        for file in run.reference.list_files() {
            let zeros = vec![0; run.footer.totals.offset as usize];
            directory.open(&file.id.to_string()).unwrap().write_all_at(&zeros, 0).unwrap();
        }
    }
    let references: Vec<_> = index.get_runs().iter().map(|run| run.reference).collect();
    let index = IdleIndex::open(&directory, &references).unwrap();
    assert_eq!(index.read_totals(&map, std::iter::empty()).unwrap(), expected);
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
