//! A file outside the data directory, which records that the node has been a part of its cluster.
//!
//! An empty data directory can be a new one, a replaced disk or a missing mount. Only a node without
//! a marker helps to found a cluster. Any other waits for peers that have the cluster's map, so three
//! empty directories never become an empty cluster.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Once;

use pagegate_fs::{Access, Replacement};

use crate::Identity;

pub(super) struct StartMarker {
    path: PathBuf,
    contents: String,
    written: Once,
}

impl StartMarker {
    pub fn new(path: &Path, identity: &Identity) -> Self {
        let contents =
            format!("node {} has started in cluster {}\n", identity.node, identity.cluster_id);
        Self { path: path.to_owned(), contents, written: Once::new() }
    }

    /// The marker of a cluster that `cluster init` has since replaced does not count.
    fn is_present(&self) -> io::Result<bool> {
        match std::fs::read_to_string(&self.path) {
            Ok(found) => Ok(found == self.contents),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Returns whether a node without a map may help to found a cluster. One that could not record
    /// doing so may not.
    pub fn is_first_start(&self) -> bool {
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

    /// Writes the marker once the node has a map, unless this process has already tried to.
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
