//! Damage to a disk behind the node's back.

use pagegate_store::BLOCK_BYTES;

use super::file::File;
use super::{SimulatedDisk, State};

impl State {
    fn get_file(&mut self, name: &str) -> &mut File {
        self.files.get_mut(&self.names[name]).expect("a name has a file")
    }
}

impl SimulatedDisk {
    /// Flips one bit of the byte at `offset`, in the cache and on the device.
    pub fn flip_bit(&self, name: &str, offset: u64) {
        let (mut state, offset) = (self.0.lock(), offset as usize);
        let mask = 1 << state.random.u32(..8);
        let file = state.get_file(name);
        let flip = |byte: Option<&mut u8>| byte.into_iter().for_each(|byte| *byte ^= mask);
        flip(file.cached.get_mut(offset));
        file.damage_block(offset / BLOCK_BYTES, |bytes| flip(bytes.get_mut(offset % BLOCK_BYTES)));
    }

    /// Copies the block at one file's offset over that at another's, on the device.
    pub fn misdirect_block(&self, source: (&str, u64), target: (&str, u64)) {
        let mut state = self.0.lock();
        let block =
            state.get_file(source.0).get_stored_block(source.1 as usize / BLOCK_BYTES).to_vec();
        state.get_file(target.0).damage_block(target.1 as usize / BLOCK_BYTES, |bytes| {
            bytes.iter_mut().zip(block).for_each(|(byte, source)| *byte = source);
        });
    }

    /// Undoes on the device the writes that the last fsync of file `name` covered.
    pub fn lose_last_write(&self, name: &str) {
        self.0.lock().get_file(name).lose_last_write();
    }

    /// Fails each read of the block at `offset` until it is written again.
    pub fn fail_reads(&self, name: &str, offset: u64) {
        let mut state = self.0.lock();
        let file = state.get_file(name);
        if (offset as usize) < file.get_stored_length() {
            file.unreadable_blocks.insert(offset as usize / BLOCK_BYTES);
            file.damaged_blocks.insert(offset as usize / BLOCK_BYTES);
        }
    }

    /// Fails each open of file `name` until [`Self::end_transient_errors`].
    pub fn fail_opens(&self, name: &str) {
        let state = &mut *self.0.lock();
        state.unopenable_inodes.insert(state.names[name]);
    }

    /// Makes every file readable again, with the contents that it had.
    pub fn end_transient_errors(&self) {
        self.0.lock().unopenable_inodes.clear();
    }

    /// Makes the blocks of the WAL's segments readable again, with the contents that they had.
    pub(crate) fn end_wal_read_errors(&self) {
        for (name, _) in self.list_wal_segments() {
            self.0.lock().get_file(&name).unreadable_blocks.clear();
        }
    }

    /// Durably removes a file.
    pub fn lose_file(&self, name: &str) {
        let mut state = self.0.lock();
        state.names.remove(name);
        state.stored_names.remove(name);
    }

    /// Returns whether a file whose name starts with `prefix` has damage that was not overwritten.
    /// A `.new` file does not count: the node never reads one, and truncates it before its next use.
    pub(crate) fn has_damaged_file(&self, prefix: &str) -> bool {
        let state = self.0.lock();
        let mut names = state
            .names
            .iter()
            .filter(|(name, _)| name.starts_with(prefix) && !name.ends_with(".new"));
        names.any(|(_, inode)| !state.files[inode].damaged_blocks.is_empty())
    }
}
