//! An object store in memory that delays every request by the injected round trip.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use pagegate_protocol::admin::Latency;
use slatedb::object_store::memory::InMemory;
use slatedb::object_store::path::Path;
use slatedb::object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

#[derive(Debug)]
pub struct DelayedStore {
    objects: Arc<InMemory>,
    latency: Latency,
}

/// Sleeps on a blocking thread, because tokio's timer would add up to 1 ms to each request.
async fn wait_for_round_trip(latency: Latency) {
    if !latency.max.is_zero() {
        let delay = rand::random_range(latency.min..=latency.max);
        let _ = tokio::task::spawn_blocking(move || std::thread::sleep(delay)).await;
    }
}

impl DelayedStore {
    pub fn new(objects: Arc<InMemory>, latency: Latency) -> Self {
        Self { objects, latency }
    }

    fn delay_stream<T: 'static>(&self, stream: BoxStream<'static, T>) -> BoxStream<'static, T> {
        wait_for_round_trip(self.latency).map(|()| stream).flatten_stream().boxed()
    }
}

impl fmt::Display for DelayedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "DelayedStore({})", self.latency)
    }
}

#[async_trait]
impl ObjectStore for DelayedStore {
    async fn put_opts(
        &self,
        location: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        wait_for_round_trip(self.latency).await;
        self.objects.put_opts(location, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        location: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        wait_for_round_trip(self.latency).await;
        self.objects.put_multipart_opts(location, options).await
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        wait_for_round_trip(self.latency).await;
        self.objects.get_opts(location, options).await
    }

    fn delete_stream(
        &self,
        locations: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.delay_stream(self.objects.delete_stream(locations))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.delay_stream(self.objects.list(prefix))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        wait_for_round_trip(self.latency).await;
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        wait_for_round_trip(self.latency).await;
        self.objects.copy_opts(from, to, options).await
    }
}
