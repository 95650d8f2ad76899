//! Makes the inventory durable: appends the changed entries to the catalog, then replaces the root.
//!
//! Each entry is consistent by itself and states the LSN up to which it is complete, so a commit
//! may happen at any time. Only the one that ends a checkpoint moves the start of the WAL.

use std::sync::Arc;

use pagegate_protocol::{ClusterMap, ShardId};
use pagegate_replication::instrumentation::{Bug, count_branch, has_bug};
use pagegate_replication::replica::ShardRecord;

use super::inventory::Inventory;
use crate::catalog::{CatalogReference, Part, parse_catalog_name};
use crate::pages::WrittenFile;
use crate::root::{Root, RootFiles};
use crate::{Directory, StorageError};

/// A start reads the whole catalog. It is rewritten once it stores this many entries for each current
/// one, and this many more, as after an eviction.
const MAX_STORED_ENTRY_RATIO: usize = 8;
const STORED_ENTRY_SLACK_COUNT: usize = 1024;

type WriteRoot = fn(&mut RootFiles, &Directory, &mut Root) -> Result<(), StorageError>;

/// The disk work of one commit.
#[derive(Debug)]
pub(crate) struct Commit {
    root: Root,
    /// See [`Committer::unwritten_root`].
    unwritten_root: Option<Root>,
    root_files: RootFiles,
    part: Part,
    freed_files: Vec<WrittenFile>,
}

impl Commit {
    /// Writes the catalog's part, and everything else that the new root refers to.
    fn write_catalog(&mut self, directory: &Directory) -> Result<(), StorageError> {
        let catalog = &mut self.root.catalog;
        let is_rewrite = catalog.is_empty();
        count_branch(if is_rewrite { "catalog: rewritten" } else { "catalog: part appended" });
        let result = catalog.append_part(directory, &self.part);
        // The entries are freed here, outside the node's lock.
        self.part.entries = Vec::new();
        if is_rewrite && let Err(StorageError::Retryable(_) | StorageError::Damaged(_)) = result {
            catalog.list_file_names().iter().try_for_each(|name| directory.remove(name))?;
        }
        // The names of new files must be durable before a root that leads to them can be.
        if has_bug(Bug::SkipDirectoryFsyncAtCommit) {
            result
        } else {
            result.and_then(|()| directory.sync())
        }
    }

    fn run_with(
        &mut self,
        directory: &Directory,
        write_root: WriteRoot,
    ) -> Result<(), StorageError> {
        let (directory, is_rewrite) = (&directory.with_reserve(), self.root.catalog.is_empty());
        self.finish_root(directory, write_root, true)?;
        self.write_catalog(directory)?;
        self.unwritten_root = Some(self.root.clone());
        self.finish_root(directory, write_root, is_rewrite)
    }

    /// Writes `unwritten_root`, if there is one, and then removes every catalog but its own.
    fn finish_root(
        &mut self,
        directory: &Directory,
        write_root: WriteRoot,
        has_old_catalogs: bool,
    ) -> Result<(), StorageError> {
        let Some(root) = &mut self.unwritten_root else { return Ok(()) };
        let result = write_root(&mut self.root_files, directory, root);
        self.root.sequence = root.sequence;
        result?;
        let is_old = |name: &String| {
            parse_catalog_name(name).is_some_and(|number| number != root.catalog.get_number())
        };
        let names = if has_old_catalogs { directory.list()? } else { Vec::new() };
        names
            .into_iter()
            .filter(is_old)
            .try_for_each(|name| remove_unused_file(directory, &name))?;
        self.unwritten_root = None;
        Ok(())
    }

    pub fn run(&mut self, directory: &Directory) -> Result<(), StorageError> {
        self.run_with(directory, RootFiles::write)
    }
}

/// Removes a file that nothing refers to. One that cannot be removed only takes space.
pub(crate) fn remove_unused_file(directory: &Directory, name: &str) -> Result<(), StorageError> {
    match directory.remove(name) {
        Err(StorageError::Retryable(reason) | StorageError::Damaged(reason)) => {
            tracing::warn!(reason, "cannot remove an unused file; the next start tries again");
            Ok(())
        }
        result => result,
    }
}

#[derive(Debug)]
pub(crate) struct Committer {
    /// The root, the map and the shard records of the next commit.
    pub root: Root,
    pub map: Arc<ClusterMap>,
    pub shards: Vec<(ShardId, ShardRecord)>,
    pub needs_rewrite: bool,
    /// The entries in all parts of the catalog.
    pub stored_entry_count: usize,
    /// The root of a commit that failed after it wrote its catalog. One copy may hold it, so that
    /// catalog must stay, and no other is written until both copies do.
    unwritten_root: Option<Root>,
    /// `None` while a commit runs.
    root_files: Option<RootFiles>,
}

impl Committer {
    pub fn new(root: Root, root_files: RootFiles, map: Arc<ClusterMap>) -> Self {
        Self {
            root,
            map,
            shards: Vec::new(),
            needs_rewrite: false,
            stored_entry_count: 0,
            unwritten_root: None,
            root_files: Some(root_files),
        }
    }

    pub fn is_running(&self) -> bool {
        self.root_files.is_none()
    }

    pub fn get_root_files(&self) -> &RootFiles {
        self.root_files.as_ref().expect("no commit is running")
    }

    pub fn begin_commit(&mut self, inventory: &mut Inventory) -> Commit {
        let root_files = self.root_files.take().expect("one commit runs at a time");
        let mut root = self.root.clone();
        let is_sparse = self.stored_entry_count
            > MAX_STORED_ENTRY_RATIO * inventory.count_entries() + STORED_ENTRY_SLACK_COUNT;
        if std::mem::take(&mut self.needs_rewrite) || root.catalog.is_full() || is_sparse {
            root.catalog = CatalogReference::new(inventory.allocate_number());
            self.stored_entry_count = 0;
        }
        root.runs = inventory.index.get_runs().iter().map(|run| run.reference).collect();
        let (entries, freed_files) = inventory.take_changes(root.catalog.is_empty());
        self.stored_entry_count += entries.len();
        let part = Part { map: self.map.clone(), shards: self.shards.clone(), entries };
        Commit { root, unwritten_root: self.unwritten_root.take(), root_files, part, freed_files }
    }

    pub fn complete_commit(&mut self, commit: Commit, is_written: bool, inventory: &mut Inventory) {
        (self.root.sequence, self.root_files) = (commit.root.sequence, Some(commit.root_files));
        self.unwritten_root = commit.unwritten_root;
        if is_written {
            (self.root.catalog, self.root.runs) = (commit.root.catalog, commit.root.runs);
            inventory.retire_files(commit.freed_files);
        } else {
            // One copy of the root may refer to the new part, which is therefore not overwritten.
            self.needs_rewrite = true;
            inventory.add_unused_files(commit.freed_files);
        }
    }

    /// Runs a commit during recovery, when the root's files may be missing or of format 1.
    pub fn commit_at_start(
        &mut self,
        directory: &Directory,
        inventory: &mut Inventory,
    ) -> Result<(), StorageError> {
        let mut commit = self.begin_commit(inventory);
        commit.run_with(directory, RootFiles::write_first)?;
        self.complete_commit(commit, true, inventory);
        Ok(())
    }

    /// Writes only the root during recovery, which needs no free space.
    pub fn write_root_at_start(&mut self, directory: &Directory) -> Result<(), StorageError> {
        let root_files = self.root_files.as_mut().expect("no commit is running");
        root_files.write_first(directory, &mut self.root)
    }
}

#[cfg(test)]
mod tests {
    use pagegate_protocol::{NodeId, NodeInfo};

    use super::*;
    use crate::root::StoredRoot;
    use crate::{Identity, MemoryDisk, wal};

    #[test]
    fn failing_writes_of_the_root_leave_at_most_two_catalogs() {
        let describe =
            |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
        let map = Arc::new(ClusterMap::build((0..3).map(describe).collect(), 2).unwrap());
        let identity = Identity { authority_id: "test".into(), node: NodeId(0), shard_count: 2 };
        let directory = Directory::new(Arc::new(MemoryDisk::default()));
        let root = Root::new(identity.clone(), wal::create_wal(&directory, 1).unwrap());
        let root_files = RootFiles::read(&directory, &identity).unwrap().1;
        let (mut committer, mut inventory) =
            (Committer::new(root, root_files, map), Inventory::default());
        committer.commit_at_start(&directory, &mut inventory).unwrap();

        let fail_before_write: WriteRoot = |_, _, _| Err(StorageError::Retryable("EACCES".into()));
        let fail_after_write: WriteRoot = |files, directory, root| {
            files.write(directory, root).and(Err(StorageError::Retryable("EACCES".into())))
        };
        let writes = [[fail_before_write; 5], [fail_after_write; 5]].into_iter().flatten();
        for write_root in writes.chain([RootFiles::write as WriteRoot]) {
            let mut commit = committer.begin_commit(&mut inventory);
            let is_written = commit.run_with(&directory, write_root).is_ok();
            committer.complete_commit(commit, is_written, &mut inventory);
            let names = directory.list().unwrap();
            let file_count = names.iter().filter_map(|name| parse_catalog_name(name)).count();
            assert!(file_count <= if is_written { 2 } else { 4 }, "{names:?}");
            let StoredRoot::Current(root) = RootFiles::read(&directory, &identity).unwrap().0
            else {
                panic!("the directory has no root");
            };
            root.catalog.read(&directory, identity.shard_count).unwrap();
        }
    }
}
