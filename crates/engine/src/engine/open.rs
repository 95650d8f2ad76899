//! The page store between the reading of its catalog and the start of the node.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagegate_protocol::DatabaseId;

use super::commit::{Committer, remove_unused_file};
use super::inventory::Inventory;
use crate::catalog::{Catalog, parse_catalog_name};
use crate::pages::{Entry, FileId, FileKind, WrittenFile};
use crate::root::{Root, RootFiles};
use crate::{Directory, StorageError};

pub(crate) struct OpenStore {
    pub inventory: Inventory,
    pub committer: Committer,
    /// The databases with a layer in a file that is missing or too short, each with the reason.
    pub damaged_layers: BTreeMap<DatabaseId, String>,
    /// See `Node::count_damaged_copies`.
    pub damaged_copy_count: u64,
}

/// Returns the files that `entries` refer to, and the databases with a layer that its file lacks.
fn measure_files(
    directory: &Directory,
    entries: &BTreeMap<DatabaseId, Arc<Entry>>,
) -> (Vec<WrittenFile>, BTreeMap<DatabaseId, String>) {
    let (mut lengths, mut damaged_layers) = (BTreeMap::new(), BTreeMap::new());
    for (id, entry) in entries {
        for extent in entry.iter_extents() {
            let name = extent.file;
            let read_length = || directory.open(&name.to_string())?.get_length();
            let reason = match lengths.entry(name).or_insert_with(read_length) {
                Ok(length) if *length >= extent.get_range().end => continue,
                Ok(length) => format!("{name} ends after {length} bytes"),
                Err(StorageError::Damaged(reason)) => reason.clone(),
                // A read reports the error, if it lasts.
                Err(_) => continue,
            };
            if name.kind == FileKind::Segment {
                damaged_layers.insert(*id, reason);
            }
        }
    }
    let to_file = |(id, length): (_, Result<_, _>)| WrittenFile { id, length: length.unwrap_or(0) };
    (lengths.into_iter().map(to_file).collect(), damaged_layers)
}

impl OpenStore {
    /// Finds the length of each file that `catalog` refers to.
    pub fn new(
        directory: &Directory,
        root: Root,
        root_files: RootFiles,
        catalog: Catalog,
    ) -> Result<Self, StorageError> {
        let (files, damaged_layers) = measure_files(directory, &catalog.entries);
        // A number is never used twice, even if only an ended process knew its file.
        let listed = directory.list()?.into_iter().filter_map(|name| {
            FileId::parse(&name).map(|file| file.number).or_else(|| parse_catalog_name(&name))
        });
        let listed = listed.chain(root.runs.iter().map(|run| run.number));
        let numbers = listed.chain(files.iter().map(|file| file.id.number));
        let last_file_number = numbers.fold(root.catalog.get_number(), u64::max);
        let damaged_copy_count = root_files.damaged_count + u64::from(catalog.has_damaged_copy);
        let mut committer = Committer::new(root, root_files, catalog.map);
        (committer.shards, committer.needs_rewrite) = (catalog.shards, catalog.needs_rewrite);
        committer.stored_entry_count = catalog.entries.len();
        let inventory = Inventory::new(catalog.entries, &files, last_file_number);
        Ok(Self { inventory, committer, damaged_layers, damaged_copy_count })
    }

    /// Adds the `entries` of the staged copies that the WAL has installed.
    pub fn add_staged_entries(
        &mut self,
        directory: &Directory,
        entries: BTreeMap<DatabaseId, Arc<Entry>>,
    ) {
        let (mut files, mut damaged_layers) = measure_files(directory, &entries);
        files.retain(|file| !self.inventory.is_used(file.id));
        self.damaged_layers.retain(|id, _| !entries.contains_key(id));
        self.damaged_layers.append(&mut damaged_layers);
        self.inventory.add_files(&files, |inventory| {
            entries.into_iter().for_each(|(id, entry)| inventory.replace_entry(id, Some(entry)));
        });
    }

    /// Makes the entries and the root durable.
    pub fn commit(&mut self, directory: &Directory) -> Result<(), StorageError> {
        self.committer.commit_at_start(directory, &mut self.inventory)
    }

    /// Removes what an ended process wrote and did not commit, or committed and did not remove.
    /// Both copies of the root are current by now.
    pub fn remove_unused_files(&self, directory: &Directory) -> Result<(), StorageError> {
        let catalog_number = self.committer.root.catalog.get_number();
        let is_unused = |name: &String| {
            FileId::parse(name).is_some_and(|file| !self.inventory.is_needed(file))
                || parse_catalog_name(name).is_some_and(|number| number != catalog_number)
        };
        let mut unused = directory.list()?.into_iter().filter(is_unused);
        unused.try_for_each(|name| remove_unused_file(directory, &name))
    }
}
