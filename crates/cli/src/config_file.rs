//! Reads, writes and edits configuration files. Their paths stay relative.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use pagegate_fs::{Access, Replacement};
use serde::Serialize;
use serde::de::DeserializeOwned;
use toml_edit::{ArrayOfTables, DocumentMut, Item, Table};

pub(crate) fn read_config<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_config(path, &read_text(path)?)
}

pub(crate) fn write_config(path: &Path, config: &impl Serialize) -> Result<()> {
    replace_file(path, &toml::to_string(config)?, Access::Inherited)
}

/// Applies `update` to the file at `path`. Only the values that it changes are rewritten, so the
/// operator's comments stay.
pub(crate) fn update_config<T: Serialize + DeserializeOwned>(
    path: &Path,
    update: impl FnOnce(&mut T),
) -> Result<()> {
    let text = read_text(path)?;
    let mut config: T = parse_config(path, &text)?;
    let old: DocumentMut = toml::to_string(&config)?.parse()?;
    update(&mut config);
    let new: DocumentMut = toml::to_string(&config)?.parse()?;
    if old.to_string() == new.to_string() {
        return Ok(());
    }
    let mut document: DocumentMut = text.parse()?;
    apply_changes(&mut document, &old, &new);
    replace_file(path, &document.to_string(), Access::Inherited)
}

/// Edits `table`, which is equivalent to `old`, so that it is equivalent to `new`.
fn apply_changes(table: &mut Table, old: &Table, new: &Table) {
    table.retain(|key, _| new.contains_key(key) || !old.contains_key(key));
    for (key, new_item) in new {
        match (&mut table[key], old.get(key), new_item) {
            (
                Item::ArrayOfTables(nodes),
                Some(Item::ArrayOfTables(old)),
                Item::ArrayOfTables(new),
            ) => {
                *nodes = merge_nodes(nodes, old, new);
            }
            (Item::Table(table), Some(Item::Table(old)), Item::Table(new)) => {
                apply_changes(table, old, new);
            }
            (_, Some(old_item), _) if old_item.to_string() == new_item.to_string() => {}
            (item, ..) => *item = new_item.clone(),
        }
    }
}

/// Returns the `[[nodes]]` of `new`, each from `nodes` if that has its `id`.
fn merge_nodes(nodes: &ArrayOfTables, old: &ArrayOfTables, new: &ArrayOfTables) -> ArrayOfTables {
    let get_id = |node: &Table| node.get("id").and_then(Item::as_integer);
    let merge_node = |new_node: &Table| {
        let found = nodes.iter().zip(old).find(|(node, _)| get_id(node) == get_id(new_node));
        let (mut node, old_node) =
            found.map_or_else(Default::default, |(node, old)| (node.clone(), old.clone()));
        apply_changes(&mut node, &old_node, new_node);
        node
    };
    new.iter().map(merge_node).collect()
}

/// Replaces the file at `path` atomically and durably.
pub(crate) fn replace_file(path: &Path, contents: &str, access: Access) -> Result<()> {
    let write = || {
        let replacement = Replacement::create(path, access)?;
        replacement.get_file().write_all(contents.as_bytes())?;
        replacement.commit()
    };
    write().with_context(|| format!("cannot write {path:?}"))
}

fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))
}

fn parse_config<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T> {
    toml::from_str(text).with_context(|| format!("cannot parse {path:?}"))
}

#[cfg(test)]
#[path = "config_file_tests.rs"]
mod tests;
