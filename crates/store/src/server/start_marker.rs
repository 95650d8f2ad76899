//! A file outside the data directory, which records that the node has been a part of its cluster.
//!
//! An empty data directory can be a new one, a replaced disk or a missing mount. Only a node without
//! a marker helps to found a cluster. Any other waits for a peer that has the cluster's map, and has
//! then lost state in each of its shards. So empty directories never become an empty cluster or shard.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Once, OnceLock};

use pagegate_fs::{Access, Replacement};
use x509_parser::pem::parse_x509_pem;

use crate::Identity;

/// Release 0.1.0 wrote no markers. It alone generated authorities with a key of this size.
const RELEASE_0_1_AUTHORITY_KEY_BITS: usize = 384;

/// Returns whether release 0.1.0 created the cluster whose authority has the certificate `ca_path`.
fn is_cluster_of_release_0_1(ca_path: &Path) -> io::Result<bool> {
    let (_, pem) = parse_x509_pem(&std::fs::read(ca_path)?).map_err(io::Error::other)?;
    let certificate = pem.parse_x509().map_err(io::Error::other)?;
    let key = certificate.public_key().parsed().map_err(io::Error::other)?;
    Ok(key.key_size() == RELEASE_0_1_AUTHORITY_KEY_BITS)
}

pub(super) struct StartMarker {
    path: PathBuf,
    ca_path: PathBuf,
    contents: String,
    is_first_start: OnceLock<bool>,
    written: Once,
}

impl StartMarker {
    pub fn new(path: &Path, ca_path: &Path, identity: &Identity) -> Self {
        let contents =
            format!("node {} has started in cluster {}\n", identity.node, identity.cluster_id);
        Self {
            path: path.to_owned(),
            ca_path: ca_path.to_owned(),
            contents,
            is_first_start: OnceLock::new(),
            written: Once::new(),
        }
    }

    /// The marker of a cluster that `cluster init` has since replaced does not count.
    fn is_present(&self) -> io::Result<bool> {
        match std::fs::read_to_string(&self.path) {
            Ok(found) => Ok(found == self.contents),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Returns whether a node without a map is known never to have had one. That needs a marker
    /// that could have been written, and a cluster whose nodes have always written one.
    pub fn is_first_start(&self) -> bool {
        *self.is_first_start.get_or_init(|| self.check_first_start())
    }

    fn check_first_start(&self) -> bool {
        if is_cluster_of_release_0_1(&self.ca_path).unwrap_or(true) {
            tracing::warn!(
                "the data directory has no cluster map, and release 0.1.0 created the cluster; the \
                 node waits for a peer that has one; unless it was just added, check the mount"
            );
            return false;
        }
        let path = self.path.display();
        let is_first = self.is_present().and_then(|is_present| match is_present {
            true => Ok(false),
            false => Replacement::create(&self.path, Access::Inherited).map(|_| true),
        });
        match &is_first {
            Ok(true) => {}
            Ok(false) => tracing::warn!(
                %path,
                "the data directory has no cluster map, but the start marker shows that the node has \
                 run before; it waits for a peer that has one; check the mount"
            ),
            Err(error) => tracing::error!(
                %path,
                %error,
                "the start marker cannot be written, so the node founds no cluster; set start_marker \
                 to a writable path that outlives the data directory"
            ),
        }
        is_first.unwrap_or(false)
    }

    /// Writes the marker once the node has fsynced a map, unless this process has already tried to.
    pub fn record_map_version(&self, map_version: u64) {
        let write = || {
            if self.is_present()? {
                return Ok(());
            }
            let replacement = Replacement::create(&self.path, Access::Inherited)?;
            replacement.get_file().write_all(self.contents.as_bytes())?;
            replacement.commit()
        };
        if map_version > 0 {
            self.written.call_once(|| {
                if let Err(error) = write() {
                    tracing::warn!(path = %self.path.display(), %error, "cannot write the start marker");
                }
            });
        }
    }
}
