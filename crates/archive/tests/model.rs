//! Random histories against a model, through merges, expiry and collections under a simulated clock.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures_util::TryStreamExt;
use pagegate_archive::{
    Archive, ArchiveUrl, Coverage, Delta, Entry, LayerWriter, Manifest, PointId, PointSelector,
    PointSummary, Requirement, Retention, ShardManifest, Tier, Version, WriterId, compute_digest,
    select_merge,
};
use pagegate_protocol::patch::{self, ZERO_PAGE};
use pagegate_protocol::{
    ClusterId, ClusterMap, DatabaseName, Head, NodeId, NodeInfo, PAGE_SIZE, Page, Position,
    ShardId, compute_checksum,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

const SHARD: ShardId = ShardId(0);
const INTERVAL: Duration = Duration::from_mins(1);

#[derive(Clone, Default)]
struct Database {
    position: Position,
    pages: Vec<Arc<Page>>,
}

type Databases = BTreeMap<DatabaseName, Database>;

struct Model {
    directory: TempDir,
    archive: Archive,
    map: Arc<ClusterMap>,
    random: StdRng,
    now: SystemTime,
    durable: Databases,
    /// With the undeclared records.
    current: Databases,
    points: BTreeMap<PointId, Databases>,
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.to_owned()] };
    entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect()
}

async fn write_delta(
    output: &mut LayerWriter,
    name: &DatabaseName,
    old: &Database,
    new: &Database,
) -> Delta {
    let (mut writer, mut list) = (output.start_delta(old.position), Vec::new());
    for (index, page) in new.pages.iter().enumerate() {
        patch::encode_difference(
            index as u32,
            old.pages.get(index).map(|it| &**it),
            page,
            &mut list,
        );
    }
    writer.add_patches(&list).await.unwrap();
    let checksums = new.pages.iter().flat_map(|page| compute_checksum(&**page).to_le_bytes());
    writer.finish(Version {
        position: new.position,
        name: Some(name.clone()),
        exists: !new.pages.is_empty(),
        file_size: (new.pages.len() * PAGE_SIZE) as u64,
        commit_sequence: new.position.index,
        timeline: None,
        digest: compute_digest(&checksums.collect::<Vec<_>>()),
    })
}

impl Model {
    fn new(seed: u64) -> Self {
        let (directory, cluster_id) = (TempDir::new().unwrap(), ClusterId([7; 16]));
        let describe =
            |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
        let mut map = ClusterMap::build((0..3).map(describe).collect(), 1).unwrap();
        map.cluster_id = Some(cluster_id);
        Self {
            archive: Archive::open(&ArchiveUrl::Directory(directory.path().into()), cluster_id)
                .unwrap(),
            directory,
            map: Arc::new(map),
            random: StdRng::seed_from_u64(seed),
            now: UNIX_EPOCH + Duration::from_hours(24),
            durable: Databases::new(),
            current: Databases::new(),
            points: BTreeMap::new(),
        }
    }

    fn draw_change(&mut self, old: &Database, max_page_count: usize) -> Database {
        let (random, mut pages) = (&mut self.random, old.pages.clone());
        if pages.is_empty() || random.random_bool(0.2) {
            pages.resize(random.random_range(0..=max_page_count), Arc::new(ZERO_PAGE));
        }
        for _ in 0..pages.len().min(4) {
            let index = random.random_range(0..pages.len());
            let (page, start) = (Arc::make_mut(&mut pages[index]), random.random_range(0..200));
            page[..300].rotate_left(start);
            random.fill(&mut page[start..start + 40]);
        }
        Database {
            position: Position { index: old.position.index + 1, hash: random.random() },
            pages,
        }
    }

    fn list_manifest_paths(&self) -> Vec<PathBuf> {
        list_files(
            &self.directory.path().join(self.archive.get_cluster_id().to_string()).join("points"),
        )
    }

    /// Writes `manifest` at the simulated time.
    async fn write_manifest(&self, manifest: &Manifest) {
        self.archive.write_manifest(manifest).await.unwrap();
        let summary = manifest.summary;
        for path in self.list_manifest_paths() {
            let name = path.file_name().unwrap().to_str().unwrap();
            if name.starts_with(&summary.id.to_string()) && name.contains(summary.tier.get_name()) {
                File::open(path).unwrap().set_modified(self.now).unwrap();
            }
        }
    }

    /// Takes a point after `delay`, with a change of each of `names`. Then it merges and collects.
    async fn take_point(&mut self, delay: Duration, names: &[DatabaseName], max_page_count: usize) {
        self.now += delay;
        let manifests = self.archive.list_manifests().await.unwrap();
        let parent = self.archive.read_parent(&manifests).await.unwrap();
        let id = PointId::new(self.points.len() as u64 + 1, self.random.random());
        let mut output = LayerWriter::new(&self.archive, SHARD, WriterId { is_merge: false, id });
        for name in names {
            let old = self.durable.get(name).cloned().unwrap_or_default();
            let new = self.draw_change(&old, max_page_count);
            let tail = self.random.random_bool(0.3).then(|| self.draw_change(&new, max_page_count));
            let durable = write_delta(&mut output, name, &old, &new).await;
            let undeclared = match &tail {
                Some(tail) => Some(write_delta(&mut output, name, &new, tail).await),
                None => None,
            };
            output.add_entry(Entry {
                database: name.to_id(),
                head: Head::default(),
                durable,
                undeclared,
            });
            self.current.insert(name.clone(), tail.unwrap_or(new.clone()));
            self.durable.insert(name.clone(), new);
        }
        let mut layers = parent.map_or(Vec::new(), |parent| parent.shards[0].layers.clone());
        if !output.is_empty() {
            layers.push(output.finish(id, Tier::Minute).await.unwrap());
        }
        let summary = PointSummary::new(id, self.now, INTERVAL, true);
        let shards = vec![ShardManifest { layers, coverage: Coverage::Consistent }];
        let mut manifest = Manifest { summary, map: self.map.clone(), shards };
        self.write_manifest(&manifest).await;
        self.points.insert(id, self.current.clone());

        let manifests = self.archive.list_manifests().await.unwrap();
        let Some(tier) = select_merge(&manifests, &manifest, self.now) else { return };
        let writer =
            WriterId { is_merge: true, id: PointId::new(id.sequence, self.random.random()) };
        let layers = &mut manifest.shards[0].layers;
        *layers = self.archive.merge_layers(SHARD, layers, tier, writer).await.unwrap();
        manifest.summary.tier = tier;
        self.write_manifest(&manifest).await;
        self.collect_garbage().await;
    }

    async fn collect_garbage(&self) {
        let references = self.archive.expire_points(&Retention::default(), self.now).await.unwrap();
        self.archive.collect_garbage(SHARD, &references[0], true).await.unwrap();
    }

    async fn verify_points(&self) {
        for listed in self.archive.list_points().await.unwrap() {
            let point = self.archive.open_point(&listed.summary).await.unwrap();
            let mut expected = self.points[&listed.summary.id].clone();
            expected.retain(|_, database| !database.pages.is_empty());
            let databases = point.list_databases(SHARD).await.unwrap();
            assert_eq!(databases.len(), expected.len());
            for database in databases {
                let pieces: Vec<_> = database.read_file().try_collect().await.unwrap();
                let pages = expected[&database.name].pages.iter().map(|page| &page[..]);
                assert!(pieces.iter().flat_map(|piece| piece.chunks(PAGE_SIZE)).eq(pages));
            }
        }
    }

    fn draw_names(&mut self) -> Vec<DatabaseName> {
        let indexes =
            (0..3).filter(|index| self.random.random_bool(0.6 / f64::from(1 + 5 * index)));
        indexes.map(|index| format!("room/{index}").parse().unwrap()).collect()
    }
}

#[tokio::test]
async fn each_retained_point_has_its_databases_after_any_merges_and_collections() {
    for (seed, max_page_count, point_count) in [(0, 3, 105), (1, 8, 105), (2, 2500, 25)] {
        let mut model = Model::new(seed);
        for index in 1..=point_count {
            let delay_min = [1, 1, 1, 20, 61, 61, 300, 1441, 9000][model.random.random_range(0..9)];
            let names = model.draw_names();
            model.take_point(Duration::from_mins(delay_min), &names, max_page_count).await;
            if index % 20 == 5 {
                model.verify_points().await;
            }
        }
    }
}

#[tokio::test]
async fn the_archive_has_its_tiers_and_stops_growing() {
    let (mut model, names) = (Model::new(3), ["room".parse().unwrap()]);
    let mut file_counts = Vec::new();
    // The earlier points are sparse, to keep the test short.
    for day in 0..35 {
        let point_count = if day < 30 { 1 } else { 24 };
        for _ in 0..point_count {
            model.take_point(Duration::from_hours(24 / point_count), &names, 2).await;
        }
        file_counts.push(list_files(model.directory.path()).len());
    }
    // An empty file has no snapshot.
    assert!(file_counts[34] <= file_counts[33] + 1, "{file_counts:?}");
    for _ in 0..7 * 6 {
        model.take_point(Duration::from_mins(10), &names, 2).await;
    }
    model.verify_points().await;
    let points = model.archive.list_points().await.unwrap();
    let ages: Vec<_> =
        points.iter().map(|it| model.now.duration_since(it.summary.time).unwrap()).collect();
    assert!((30 * 24..=31 * 24).contains(&(ages[0].as_secs() / 3600)), "{:?}", ages[0]);
    for pair in ages.windows(2) {
        let expected_min = match pair[1].as_secs() / 3600 {
            ..6 => 10,
            6..72 => 60,
            _ => 24 * 60,
        };
        assert!(pair[0] - pair[1] <= Duration::from_mins(expected_min), "{pair:?}");
    }
    assert!(points.len() <= 37 + 67 + 29, "{}", points.len());
}

#[tokio::test]
async fn a_time_selects_the_last_point_before_it_unless_that_is_across_a_gap() {
    let mut model = Model::new(4);
    let start = model.now;
    for delay_min in [1, 1, 30, 1] {
        model.take_point(Duration::from_mins(delay_min), &[], 0).await;
    }
    let find_sequence = async |offset_s| {
        let selector = PointSelector::Time(start + Duration::from_secs(offset_s));
        let point = model.archive.find_point(&selector, Requirement::Consistent).await;
        point.map(|point| point.get_summary().id.sequence).map_err(|error| error.to_string())
    };
    for (offset_s, sequence) in [(60, 1), (119, 1), (120, 2), (250, 2), (1920, 3), (2000, 4)] {
        assert_eq!(find_sequence(offset_s).await, Ok(sequence), "{offset_s}");
    }
    for (offset_s, reason) in [(59, "no point before"), (1000, "has a gap"), (9000, "has a gap")] {
        assert!(find_sequence(offset_s).await.unwrap_err().contains(reason), "{offset_s}");
    }
}

#[tokio::test]
async fn a_manifest_that_reads_as_damaged_keeps_its_objects() {
    let (mut model, names) = (Model::new(5), ["room".parse().unwrap()]);
    for _ in 0..5 {
        model.take_point(INTERVAL, &names, 2).await;
    }
    let paths = model.list_manifest_paths();
    let originals: Vec<_> = paths.iter().map(|path| fs::read(path).unwrap()).collect();
    paths.iter().for_each(|path| fs::write(path, "damaged").unwrap());
    // This point has no parent, and so no database.
    model.current.clear();
    model.take_point(INTERVAL, &[], 0).await;
    model.collect_garbage().await;
    paths.iter().zip(originals).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    model.verify_points().await;
}

#[test]
fn a_selector_is_an_identifier_a_time_or_a_duration() {
    let id = PointId::new(42, u64::MAX / 3);
    let time = PointSelector::Time(UNIX_EPOCH + Duration::from_hours(12));
    for (text, expected) in [
        (&*id.to_string(), PointSelector::Id(id)),
        ("1970-01-01T12:00:00Z", time),
        ("1970-01-01T17:30:00+05:30", time),
        ("1970-01-01T04:00:00.000-08:00", time),
        ("latest", PointSelector::Latest),
    ] {
        assert_eq!(text.parse(), Ok(expected));
    }
    let Ok(PointSelector::Time(time)) = "20m".parse() else { panic!("20m is a duration") };
    assert_eq!(time.elapsed().unwrap().as_secs() / 60, 20);
    for text in ["", "42", "42-1", "1970-01-01", "1970-01-01T12:00:00", "yesterday", "éééééé"]
    {
        assert!(text.parse::<PointSelector>().is_err(), "{text}");
    }
}
