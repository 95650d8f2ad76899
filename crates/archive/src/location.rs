//! Where an archive is: a directory, or a prefix in an S3 bucket.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use humantime::format_duration;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientConfigKey, ObjectStore, RetryConfig};
use serde::{Deserialize, Serialize};
use url::Url;

/// The delay before a request is repeated is random, and grows to this. So fewer requests are in flight
/// for as long as the bucket throttles them.
const MAX_BACKOFF: Duration = Duration::from_secs(3);
const S3_PARAMETERS: [&str; 2] = ["endpoint", "region"];

/// How long a kind of request may take.
#[derive(Clone, Copy)]
pub(crate) struct RequestLimits {
    /// With all attempts. It also bounds a directory on a file system that hangs.
    pub timeout: Duration,
    retry_timeout: Duration,
    max_retry_count: usize,
}

/// For probes, listings and deletions. These report a bucket that is down, and are repeated by the next point.
pub(crate) const CONTROL_LIMITS: RequestLimits = RequestLimits {
    timeout: Duration::from_secs(30),
    retry_timeout: Duration::from_secs(10),
    max_retry_count: 6,
};

/// For all other reads and writes, one of whose failures discards a whole layer or stops a restore.
pub(crate) const TRANSFER_LIMITS: RequestLimits = RequestLimits {
    timeout: Duration::from_secs(75),
    retry_timeout: Duration::from_secs(60),
    max_retry_count: usize::MAX,
};

/// `s3://BUCKET/PREFIX`, optionally with `?endpoint=URL&region=NAME`, or the path of a directory.
/// It holds no secret: credentials come from the `AWS_*` variables of each process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum ArchiveUrl {
    Directory(PathBuf),
    S3(Url),
}

impl ArchiveUrl {
    pub(crate) fn build_store(
        &self,
        limits: RequestLimits,
    ) -> object_store::Result<Arc<dyn ObjectStore>> {
        let url = match self {
            Self::Directory(path) => {
                return Ok(Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)));
            }
            Self::S3(url) => url,
        };
        // It fails only if the process has a provider already.
        #[allow(deprecated, reason = "the alternative needs a second cryptography library")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let retry = RetryConfig {
            max_retries: limits.max_retry_count,
            retry_timeout: limits.retry_timeout,
            backoff: BackoffConfig { max_backoff: MAX_BACKOFF, ..BackoffConfig::default() },
        };
        let mut builder = AmazonS3Builder::from_env()
            .with_bucket_name(url.host_str().expect("the parser requires a bucket"))
            .with_config(
                AmazonS3ConfigKey::Client(ClientConfigKey::Timeout),
                format_duration(limits.timeout).to_string(),
            )
            .with_retry(retry);
        for (name, value) in url.query_pairs() {
            builder = match &*name {
                "endpoint" => {
                    builder.with_allow_http(value.starts_with("http://")).with_endpoint(value)
                }
                _ => builder.with_region(value),
            };
        }
        let prefix = object_store::path::Path::from_url_path(url.path())?;
        Ok(Arc::new(PrefixStore::new(builder.build()?, prefix)))
    }
}

impl FromStr for ArchiveUrl {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let describe = |reason: &str| format!("archive URL {text:?} {reason}");
        if text.is_empty() {
            return Err(describe("is empty"));
        } else if !text.contains("://") {
            return Ok(Self::Directory(text.into()));
        }
        let url = Url::parse(text).map_err(|error| describe(&format!("is invalid: {error}")))?;
        if !url.username().is_empty() || url.password().is_some() {
            return Err("the archive URL has credentials; set AWS_ACCESS_KEY_ID and \
                        AWS_SECRET_ACCESS_KEY instead"
                .to_owned());
        } else if url.scheme() == "file" {
            let path = url.to_file_path().map_err(|()| describe("names no local directory"));
            return path.map(Self::Directory);
        } else if url.scheme() != "s3" || url.host_str().is_none() || url.port().is_some() {
            return Err(describe("is neither s3://BUCKET/PREFIX nor a directory"));
        }
        for (name, value) in url.query_pairs() {
            if !S3_PARAMETERS.contains(&&*name) {
                return Err(format!(
                    "the archive URL has the parameter {name:?}; it takes only endpoint and region"
                ));
            }
            let is_http = |url: Url| matches!(url.scheme(), "http" | "https");
            if name == "endpoint" && !Url::parse(&value).is_ok_and(is_http) {
                return Err(describe("has an endpoint that is not like https://HOST:PORT"));
            }
        }
        Ok(Self::S3(url))
    }
}

impl fmt::Display for ArchiveUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(formatter),
            Self::S3(url) => url.fmt(formatter),
        }
    }
}

impl TryFrom<String> for ArchiveUrl {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<ArchiveUrl> for String {
    fn from(url: ArchiveUrl) -> Self {
        url.to_string()
    }
}
