//! The requests to the bucket. Each has a timeout, and each read is verified.

use std::error::Error;
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutPayload};
use pagegate_protocol::ClusterId;

use crate::location::{CONTROL_LIMITS, RequestLimits, TRANSFER_LIMITS};
use crate::manifest::MANIFEST_PREFIX;
use crate::{ArchiveError, ArchiveUrl};

/// The object that the leader rewrites before each point. It is the only one that changes.
const PROBE_KEY: &str = "probe";
/// The reason of an error of [`Archive::check_probe`].
pub const UNSHARED_ARCHIVE: &str = "this node does not see what the leader wrote there; all nodes \
                                    need the same bucket or a shared directory";
/// A read is repeated in case the damage happened on its way.
const READ_ATTEMPT_COUNT: usize = 3;
/// A directory leaves this fraction of its file system free, up to the second.
const RESERVED_SPACE_DIVISOR: u64 = 10;
const MAX_RESERVED_BYTES: u64 = 8 << 30;
/// The most keys that S3 deletes in one request.
const DELETE_BATCH_LENGTH: usize = 1000;

/// The archive of one cluster.
#[derive(Clone, Debug)]
pub struct Archive {
    /// With [`CONTROL_LIMITS`].
    store: Arc<dyn ObjectStore>,
    /// With [`TRANSFER_LIMITS`].
    transfer_store: Arc<dyn ObjectStore>,
    url: ArchiveUrl,
    cluster_id: ClusterId,
}

/// An object in a listing.
pub(crate) struct ListedObject {
    pub key: String,
    /// The last component of `key`.
    pub name: String,
    /// By the bucket's clock.
    pub modified: SystemTime,
}

fn build_unavailable_error(url: &ArchiveUrl, error: &dyn Error) -> ArchiveError {
    let mut reason = error.to_string();
    let root = std::iter::successors(error.source(), |cause| (*cause).source()).last();
    if let Some(root) = root.map(ToString::to_string).filter(|root| !reason.contains(root)) {
        reason = format!("{reason}: {root}");
    }
    ArchiveError::Unavailable { url: url.to_string(), reason: abbreviate_body(&reason) }
}

/// Replaces the XML of an S3 error, with which `reason` may end, by its code and message.
fn abbreviate_body(reason: &str) -> String {
    let Some((head, body)) = reason.split_once("<?xml") else { return reason.replace('\n', " ") };
    let find_element = |name| {
        body.split_once(&format!("<{name}>"))?.1.split_once(&format!("</{name}>")).map(|it| it.0)
    };
    let texts: Vec<_> = ["Code", "Message"].into_iter().filter_map(find_element).collect();
    format!("{head}{}", texts.join(": "))
}

async fn run_request<T>(
    url: &ArchiveUrl,
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<T, ArchiveError> {
    run_limited_request(url, CONTROL_LIMITS, request).await
}

async fn run_limited_request<T>(
    url: &ArchiveUrl,
    RequestLimits { timeout, .. }: RequestLimits,
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<T, ArchiveError> {
    match tokio::time::timeout(timeout, request).await {
        Ok(result) => result.map_err(|error| build_unavailable_error(url, &error)),
        Err(_) => Err(ArchiveError::Unavailable {
            url: url.to_string(),
            reason: format!("no response within {timeout:?}"),
        }),
    }
}

/// Returns `None` if the object is missing, and fewer bytes if it ends before `range` does.
async fn read_object(
    store: &dyn ObjectStore,
    key: &str,
    range: Option<Range<u64>>,
) -> object_store::Result<Option<Bytes>> {
    let (path, start) = (Path::from(key), range.as_ref().map(|range| range.start));
    let options = GetOptions { range: range.map(GetRange::Bounded), ..GetOptions::default() };
    match store.get_opts(&path, options).await {
        Ok(result) => result.bytes().await.map(Some),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) if start.is_none() => Err(error),
        // No error type says that a range starts beyond a truncated object.
        Err(error) => match store.head(&path).await {
            Ok(metadata) if Some(metadata.size) <= start => Ok(Some(Bytes::new())),
            _ => Err(error),
        },
    }
}

impl Archive {
    /// Sends no request. A directory must exist.
    pub fn open(url: &ArchiveUrl, cluster_id: ClusterId) -> Result<Self, ArchiveError> {
        Self::open_prefix(url, &cluster_id.to_string(), cluster_id)
    }

    fn open_prefix(
        url: &ArchiveUrl,
        prefix: &str,
        cluster_id: ClusterId,
    ) -> Result<Self, ArchiveError> {
        let build_store = |limits| match url.build_store(limits) {
            Ok(store) => Ok(Arc::new(PrefixStore::new(store, prefix))),
            Err(error) => Err(build_unavailable_error(url, &error)),
        };
        let (store, transfer_store) = (build_store(CONTROL_LIMITS)?, build_store(TRANSFER_LIMITS)?);
        Ok(Self { store, transfer_store, url: url.clone(), cluster_id })
    }

    /// As [`Self::open`], but creates a missing directory.
    pub fn open_for_writing(url: &ArchiveUrl, cluster_id: ClusterId) -> Result<Self, ArchiveError> {
        if let ArchiveUrl::Directory(path) = url {
            // Certificates protect the pages on the network, and this mode does on the disk.
            let mut builder = std::fs::DirBuilder::new();
            std::os::unix::fs::DirBuilderExt::mode(builder.recursive(true), 0o700)
                .create(path)
                .map_err(|error| build_unavailable_error(url, &error))?;
        }
        Self::open(url, cluster_id)
    }

    /// Opens the only archive under `url`, or the one whose cluster id ends `url`.
    pub async fn discover(url: &ArchiveUrl) -> Result<Self, ArchiveError> {
        Self::discover_other(url, None).await
    }

    /// As [`Self::discover`], but ignores the archive of `own_id` if there is another.
    pub async fn discover_other(
        url: &ArchiveUrl,
        own_id: Option<ClusterId>,
    ) -> Result<Self, ArchiveError> {
        let store = url
            .build_store(CONTROL_LIMITS)
            .map_err(|error| build_unavailable_error(url, &error))?;
        let path = match url {
            ArchiveUrl::Directory(path) => path.to_string_lossy(),
            ArchiveUrl::S3(url) => url.path().into(),
        };
        let last_component = path.trim_end_matches('/').rsplit('/').next().unwrap_or_default();
        let listing = run_request(url, store.list_with_delimiter(None)).await?;
        let names = listing.common_prefixes.iter().filter_map(Path::filename);
        let mut ids: Vec<ClusterId> = names.filter_map(|name| name.parse().ok()).collect();
        if ids.len() > 1 {
            ids.retain(|id| Some(*id) != own_id);
        }
        match (&ids[..], last_component.parse()) {
            ([], Ok(cluster_id)) => Self::open_prefix(url, "", cluster_id),
            ([], Err(_)) => Err(ArchiveError::Missing(format!("{url} holds no archive"))),
            ([cluster_id], _) => Self::open(url, *cluster_id),
            _ => Err(ArchiveError::Missing(format!(
                "{url} holds the archives of the clusters {}; append one of these ids to its path",
                ids.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
            ))),
        }
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
    }

    pub fn get_url(&self) -> &ArchiveUrl {
        &self.url
    }

    /// Writes `token` to the probe object, and returns the bucket's time.
    pub async fn write_probe(&self, token: u64) -> Result<SystemTime, ArchiveError> {
        let (path, payload) = (PROBE_KEY.into(), format!("{token:016x}\n").into());
        run_request(&self.url, self.store.put(&path, payload)).await?;
        self.find_probe_time()
            .await?
            .ok_or_else(|| ArchiveError::from_damage(PROBE_KEY, "is missing"))
    }

    /// Returns the bucket's time at the last [`Self::write_probe`], or `None` if the archive is empty.
    pub async fn find_probe_time(&self) -> Result<Option<SystemTime>, ArchiveError> {
        self.find_modification_time(PROBE_KEY).await
    }

    async fn find_modification_time(&self, key: &str) -> Result<Option<SystemTime>, ArchiveError> {
        let request = async {
            match self.store.head(&key.into()).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                result => result.map(|metadata| Some(metadata.last_modified.into())),
            }
        };
        run_request(&self.url, request).await
    }

    pub(crate) async fn has_object(&self, key: &str) -> Result<bool, ArchiveError> {
        Ok(self.find_modification_time(key).await?.is_some())
    }

    /// Fails unless this process sees the result of [`Self::write_probe`] with `token`. A directory
    /// that the nodes do not share would otherwise give points that nobody can read.
    pub async fn check_probe(&self, token: u64) -> Result<(), ArchiveError> {
        let read = read_object(&*self.store, PROBE_KEY, None);
        match run_request(&self.url, read).await? {
            Some(bytes) if bytes == format!("{token:016x}\n") => Ok(()),
            _ => Err(ArchiveError::Unavailable {
                url: self.url.to_string(),
                reason: UNSHARED_ARCHIVE.to_owned(),
            }),
        }
    }

    /// Fails if the archive is a directory on a nearly full file system. Nodes may share that, and a
    /// full archive must not make them refuse commits.
    pub(crate) async fn check_free_space(&self) -> Result<(), ArchiveError> {
        let ArchiveUrl::Directory(path) = self.url.clone() else { return Ok(()) };
        let measure =
            async { Ok(tokio::task::spawn_blocking(|| rustix::fs::statvfs(path)).await?) };
        let space = run_request(&self.url, measure).await?;
        let space = space.map_err(|error| build_unavailable_error(&self.url, &error))?;
        let [free_bytes, total_bytes] =
            [space.f_bavail, space.f_blocks].map(|it| it * space.f_frsize);
        let reserved_bytes = (total_bytes / RESERVED_SPACE_DIVISOR).min(MAX_RESERVED_BYTES);
        if free_bytes >= reserved_bytes {
            return Ok(());
        }
        let reason = format!(
            "its file system has {} MiB free, and the archive leaves {} MiB to other files",
            free_bytes >> 20,
            reserved_bytes >> 20
        );
        Err(ArchiveError::Unavailable { url: self.url.to_string(), reason })
    }

    pub(crate) async fn write_object(
        &self,
        key: &str,
        payload: PutPayload,
    ) -> Result<(), ArchiveError> {
        let path = key.into();
        run_limited_request(&self.url, TRANSFER_LIMITS, self.transfer_store.put(&path, payload))
            .await
            .map(drop)
    }

    /// Reads an object or its `range`, and returns the result of `verify`.
    pub(crate) async fn read_verified<T>(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        verify: impl Fn(Bytes) -> Result<T, ArchiveError>,
    ) -> Result<T, ArchiveError> {
        for attempt in 1.. {
            let read = read_object(&*self.transfer_store, key, range.clone());
            let bytes = run_limited_request(&self.url, TRANSFER_LIMITS, read).await?;
            match verify(bytes.ok_or_else(|| ArchiveError::from_damage(key, "is missing"))?) {
                Err(error) if error.is_damage() && attempt < READ_ATTEMPT_COUNT => {}
                result => return result,
            }
        }
        unreachable!("the last attempt returns")
    }

    pub(crate) async fn list_objects(
        &self,
        prefix: &str,
    ) -> Result<Vec<ListedObject>, ArchiveError> {
        let (mut listing, mut objects) = (self.store.list(Some(&prefix.into())), Vec::new());
        while let Some(object) = run_request(&self.url, listing.try_next()).await? {
            objects.push(ListedObject {
                key: object.location.to_string(),
                name: object.location.filename().unwrap_or_default().to_owned(),
                modified: object.last_modified.into(),
            });
        }
        Ok(objects)
    }

    pub(crate) async fn delete_objects(&self, keys: Vec<String>) -> Result<(), ArchiveError> {
        for batch in keys.chunks(DELETE_BATCH_LENGTH) {
            let paths: Vec<_> = batch.iter().map(|key| Ok(Path::from(&**key))).collect();
            let results = self.store.delete_stream(stream::iter(paths).boxed());
            let results = results.map(|result| match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
                Err(error) => Err(error),
            });
            run_request(&self.url, results.try_collect::<()>()).await?;
        }
        Ok(())
    }

    /// Deletes the whole archive: first the manifests, so that no point is listed without its layers,
    /// and last the probe, so that an interrupted call is repeated.
    pub async fn delete_all(&self) -> Result<(), ArchiveError> {
        for prefix in [Some(Path::from(MANIFEST_PREFIX)), None] {
            let keys = self.store.list(prefix.as_ref()).map_ok(|it| it.location.to_string());
            let mut batches = keys.chunks(DELETE_BATCH_LENGTH);
            while let Some(mut batch) = run_request(&self.url, async {
                batches
                    .next()
                    .await
                    .map(|it| it.into_iter().collect::<Result<Vec<_>, _>>())
                    .transpose()
            })
            .await?
            {
                batch.retain(|key| key != PROBE_KEY);
                self.delete_objects(batch).await?;
            }
        }
        let ArchiveUrl::Directory(root) = &self.url else {
            return self.delete_objects(vec![PROBE_KEY.to_owned()]).await;
        };
        // The listing has omitted the directories and the partial files.
        let result = tokio::fs::remove_dir_all(root.join(self.cluster_id.to_string())).await;
        result.map_err(|error| build_unavailable_error(&self.url, &error))
    }

    /// Removes the files `NAME#N` under `prefix` whose NAME `is_garbage`. A process that dies while it
    /// writes to a directory leaves one, and no listing shows it.
    pub(crate) async fn delete_partial_files(
        &self,
        prefix: &str,
        is_garbage: impl Fn(&str) -> bool,
    ) -> Result<(), ArchiveError> {
        let ArchiveUrl::Directory(root) = &self.url else { return Ok(()) };
        let delete = async {
            let directory = root.join(self.cluster_id.to_string()).join(prefix);
            let mut entries = tokio::fs::read_dir(directory).await?;
            while let Some(entry) = entries.next_entry().await? {
                let name = entry.file_name();
                if name.to_string_lossy().split_once('#').is_some_and(|it| is_garbage(it.0)) {
                    tokio::fs::remove_file(entry.path()).await?;
                }
            }
            std::io::Result::Ok(())
        };
        match delete.await {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                Err(build_unavailable_error(&self.url, &error))
            }
            _ => Ok(()),
        }
    }
}
