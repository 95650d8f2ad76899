//! Selects a point, and reads its databases.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use humantime::format_rfc3339_seconds;
use pagegate_protocol::{ClusterMap, DatabaseId, DatabaseName, PAGE_SIZE, ShardId, Timeline};
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::sync::OnceCell;

use crate::chain::PageBuilder;
use crate::{Archive, ArchiveError, Chain, Coverage, Manifest, PointSelector, PointSummary};

/// The shards whose indexes a [`Point`] keeps for [`Point::find_database`].
const CACHED_CHAIN_COUNT: usize = 16;

/// What a selected point must have.
#[derive(Clone, Copy, Debug)]
pub enum Requirement<'a> {
    /// Every database, at one instant.
    Consistent,
    /// The state of these databases, which may be that they did not exist.
    Databases(&'a [DatabaseId]),
}

type CachedChain = (ShardId, Arc<OnceCell<Arc<Chain>>>);

/// A complete point.
#[derive(Clone)]
pub struct Point {
    archive: Archive,
    manifest: Arc<Manifest>,
    chains: Arc<Mutex<VecDeque<CachedChain>>>,
}

/// A database that existed at a point.
#[derive(Clone)]
pub struct ArchivedDatabase {
    pub id: DatabaseId,
    pub name: DatabaseName,
    pub file_size: u64,
    pub commit_sequence: u64,
    pub timeline: Option<Timeline>,
    chain: Arc<Chain>,
    /// Whether the next databases of the shard will probably be read too.
    is_scan: bool,
}

impl Archive {
    /// Returns the newest point that matches `selector` and meets `requirement`. A time that is in a
    /// gap of the archive selects none.
    pub async fn find_point(
        &self,
        selector: &PointSelector,
        requirement: Requirement<'_>,
    ) -> Result<Point, ArchiveError> {
        let points = self.list_points().await?;
        let mut first_error = None;
        for listed in points.iter().rev() {
            let PointSummary { id, time, is_consistent, .. } = listed.summary;
            match *selector {
                PointSelector::Id(selected) if selected != id => continue,
                PointSelector::Time(selected) if selected < time => continue,
                PointSelector::Time(selected) if listed.is_outdated_at(selected) => {
                    return Err(ArchiveError::Missing(format!(
                        "the archive has a gap at {}: its last usable point before that is {id}, \
                         of {}; select that one by its identifier",
                        format_rfc3339_seconds(selected),
                        format_rfc3339_seconds(time)
                    )));
                }
                _ => {}
            }
            let error = match requirement {
                Requirement::Consistent if !is_consistent => {
                    ArchiveError::Missing(format!("point {id} is not consistent"))
                }
                Requirement::Consistent => return self.open_point(&listed.summary).await,
                Requirement::Databases(ids) => {
                    let point = self.open_point(&listed.summary).await?;
                    match ids.iter().try_for_each(|id| point.check_coverage(*id)) {
                        Ok(()) => return Ok(point),
                        Err(error) => error,
                    }
                }
            };
            first_error.get_or_insert(error);
        }
        let archive =
            format!("the archive of cluster {} at {}", self.get_cluster_id(), self.get_url());
        Err(first_error.unwrap_or(ArchiveError::Missing(match (selector, points.first()) {
            (PointSelector::Id(id), _) => {
                format!("{archive} has no point {id}: it has expired, or is of another cluster")
            }
            (PointSelector::Time(time), Some(oldest)) => format!(
                "{archive} has no point before {}; its oldest is of {}",
                format_rfc3339_seconds(*time),
                format_rfc3339_seconds(oldest.summary.time)
            ),
            _ => format!("{archive} has no point"),
        })))
    }

    pub async fn open_point(&self, summary: &PointSummary) -> Result<Point, ArchiveError> {
        let manifest = Arc::new(self.read_manifest(summary).await?);
        Ok(Point { archive: self.clone(), manifest, chains: Arc::default() })
    }
}

impl Point {
    pub fn get_summary(&self) -> PointSummary {
        self.manifest.summary
    }

    /// Returns the cluster's map at this point.
    pub fn get_map(&self) -> &ClusterMap {
        &self.manifest.map
    }

    /// Fails unless the point has the state of the database `id`.
    pub fn check_coverage(&self, id: DatabaseId) -> Result<(), ArchiveError> {
        let shard = self.get_map().get_shard(id);
        match self.manifest.shards[shard.0 as usize].coverage.includes(id) {
            true => Ok(()),
            false => Err(self.report_gap(shard)),
        }
    }

    /// Marks the cause of `error`, with which a read of the database `id` has failed.
    pub async fn mark_damage(
        &self,
        id: DatabaseId,
        error: &ArchiveError,
    ) -> Result<(), ArchiveError> {
        let shard = self.get_map().get_shard(id);
        let layers = &self.manifest.shards[shard.0 as usize].layers;
        self.archive.mark_damaged_chain(shard, layers, error).await
    }

    fn report_gap(&self, shard: ShardId) -> ArchiveError {
        let id = self.manifest.summary.id;
        ArchiveError::Missing(format!(
            "point {id} has a gap: databases of shard {shard} could not be archived then"
        ))
    }

    async fn read_chain(&self, shard: ShardId) -> Result<Arc<Chain>, ArchiveError> {
        let layers = &self.manifest.shards[shard.0 as usize].layers;
        self.archive.read_chain(shard, layers).await.map(Arc::new)
    }

    /// Returns `None` if the database did not exist. Lookups in the order of the identifiers read each
    /// index once.
    pub async fn find_database(
        &self,
        id: DatabaseId,
    ) -> Result<Option<ArchivedDatabase>, ArchiveError> {
        self.check_coverage(id)?;
        let shard = self.get_map().get_shard(id);
        let cell = {
            let mut chains = self.chains.lock();
            let index = chains.iter().position(|(cached, _)| *cached == shard);
            let cached = index.and_then(|index| chains.remove(index));
            chains.truncate(CACHED_CHAIN_COUNT - 1);
            chains.push_front(cached.unwrap_or((shard, Arc::default())));
            chains[0].1.clone()
        };
        let chain = cell.get_or_try_init(|| self.read_chain(shard)).await?;
        Ok(ArchivedDatabase::find(chain, id, false))
    }

    /// Lists the databases of `shard` in the order of their identifiers, which is also the order in
    /// which reading them takes the fewest requests.
    pub async fn list_databases(
        &self,
        shard: ShardId,
    ) -> Result<Vec<ArchivedDatabase>, ArchiveError> {
        match &self.manifest.shards[shard.0 as usize].coverage {
            Coverage::Consistent => {}
            Coverage::Recent(missing_ids) if missing_ids.is_empty() => {}
            _ => return Err(self.report_gap(shard)),
        }
        let chain = self.read_chain(shard).await?;
        Ok(chain
            .entries
            .keys()
            .filter_map(|id| ArchivedDatabase::find(&chain, *id, true))
            .collect())
    }
}

impl ArchivedDatabase {
    fn find(chain: &Arc<Chain>, id: DatabaseId, is_scan: bool) -> Option<Self> {
        let version = chain.entries.get(&id)?.last()?.1.get_version();
        Some(Self {
            id,
            name: version.name.clone().filter(|_| version.exists)?,
            file_size: version.file_size,
            commit_sequence: version.commit_sequence,
            timeline: version.timeline.map(Timeline),
            chain: chain.clone(),
            is_scan,
        })
    }

    async fn read_piece(&self, builder: &mut PageBuilder) -> Result<Option<Bytes>, ArchiveError> {
        let mut deltas = self.chain.list_durable_deltas(self.id)?;
        let (layer, entry) = self.chain.entries[&self.id].last().expect("`find` saw an entry");
        deltas.extend(entry.undeclared.as_ref().map(|delta| (*layer, delta)));
        let window = builder.build_window(&self.chain, self.id, &deltas, self.is_scan).await?;
        Ok(window.map(|(first_page, pages)| {
            let mut bytes = pages.into_flattened();
            bytes.truncate(self.file_size as usize - first_page as usize * PAGE_SIZE);
            bytes.into()
        }))
    }

    /// Streams the file in pieces of whole pages, of at most 4 MiB. Each page is verified before it
    /// is returned, and the whole file before its last piece is.
    pub fn read_file(
        &self,
    ) -> impl Stream<Item = Result<Bytes, ArchiveError>> + Send + Unpin + use<> {
        let read_next = |(database, mut builder): (Self, PageBuilder)| async move {
            let piece = database.read_piece(&mut builder).await?;
            Ok(piece.map(|piece| (piece, (database, builder))))
        };
        stream::try_unfold((self.clone(), PageBuilder::default()), read_next).boxed()
    }

    /// Writes the file to `path`, without an fsync. After an error the caller removes it.
    pub async fn write_file(&self, path: &Path) -> Result<(), ArchiveError> {
        let describe = |error: std::io::Error| ArchiveError::Output {
            path: path.to_owned(),
            reason: error.to_string(),
        };
        let mut file = tokio::fs::File::create(path).await.map_err(describe)?;
        let mut pieces = self.read_file();
        while let Some(piece) = pieces.try_next().await? {
            file.write_all(&piece).await.map_err(describe)?;
        }
        file.flush().await.map_err(describe)
    }
}
