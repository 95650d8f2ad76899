//! The settings with which SQLite keeps a statement journal in memory.
//!
//! Before SQLite 3.55 the extension opens that journal itself. No API reports these settings
//! without a statement, so the file follows the pragmas that SQLite compiles.

use crate::api::has_compile_option;

#[derive(Default)]
pub struct JournalStorage {
    /// Whether `temp_store` is `MEMORY` or `FILE`, or `None` for `DEFAULT`.
    is_memory_store: Option<bool>,
    is_memory_mode: bool,
}

impl JournalStorage {
    /// Records the assignment of `value` to the pragma `name`, which is in lower case.
    pub fn record_pragma(&mut self, name: &[u8], value: &[u8]) {
        let value = value.to_ascii_lowercase();
        if name == b"temp_store" {
            self.is_memory_store = match &*value {
                [b'1', ..] | b"file" => Some(false),
                [b'2', ..] | b"memory" => Some(true),
                _ => None,
            };
        } else if name == b"journal_mode" {
            // SQLite accepts any prefix of a mode's name, and ignores every other value.
            let mut modes = ["delete", "persist", "truncate", "memory"].into_iter();
            if let Some(mode) = modes.find(|mode| mode.as_bytes().starts_with(&value)) {
                self.is_memory_mode = mode == "memory";
            }
        }
    }

    pub fn is_in_memory(&self) -> bool {
        let is_memory_store =
            self.is_memory_store.unwrap_or_else(|| has_compile_option(c"TEMP_STORE=2"));
        self.is_memory_mode
            || has_compile_option(c"TEMP_STORE=3")
            || is_memory_store && !has_compile_option(c"TEMP_STORE=0")
    }
}
