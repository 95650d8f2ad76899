//! The messages of one frame, whose large payloads several frames can share.

use std::io::IoSlice;

use bytes::Bytes;

/// A shorter payload is copied, which costs less than a reference to it.
const MIN_SHARED_BYTES: usize = 2 << 10;

/// Whole encoded messages.
#[derive(Debug, Default)]
pub struct FrameBuffer {
    bytes: Vec<u8>,
    /// Each payload follows this many of `bytes`.
    payloads: Vec<(usize, Bytes)>,
    payload_bytes: usize,
}

impl FrameBuffer {
    #[inline]
    pub fn len(&self) -> usize {
        self.bytes.len() + self.payload_bytes
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(crate) fn get_capacity(&self) -> usize {
        self.bytes.capacity()
    }

    #[inline]
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        let length = self.bytes.len() + bytes.len();
        if length > self.bytes.capacity() && !self.bytes.is_empty() {
            // A power of two never exceeds the size up to which frames are joined; doubling would.
            self.bytes.reserve_exact(length.next_power_of_two() - self.bytes.len());
        }
        self.bytes.extend_from_slice(bytes);
    }

    /// Appends `payload`, without a copy if it is large.
    #[inline]
    pub fn push_payload(&mut self, payload: &Bytes) {
        if payload.len() < MIN_SHARED_BYTES {
            return self.push_bytes(payload);
        }
        self.payloads.push((self.bytes.len(), payload.clone()));
        self.payload_bytes += payload.len();
    }

    /// Moves the contents of `other` to the end.
    pub(crate) fn append(&mut self, other: &mut Self) {
        if self.is_empty() {
            return std::mem::swap(self, other);
        }
        let start = self.bytes.len();
        self.push_bytes(&other.bytes);
        self.payloads.extend(other.payloads.drain(..).map(|(offset, it)| (start + offset, it)));
        self.payload_bytes += other.payload_bytes;
        other.clear();
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.payloads.clear();
        self.payload_bytes = 0;
    }

    /// Lists the contents in order.
    pub(crate) fn iter_slices(&self) -> impl Iterator<Item = IoSlice<'_>> {
        let mut start = 0;
        let pairs = self.payloads.iter().flat_map(move |(offset, payload)| {
            [&self.bytes[std::mem::replace(&mut start, *offset)..*offset], payload]
        });
        let end = self.payloads.last().map_or(0, |(offset, _)| *offset);
        pairs.chain([&self.bytes[end..]]).map(IoSlice::new)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_buffer_has_the_concatenation_of_what_was_added() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let (mut buffers, mut expected) = (<[FrameBuffer; 2]>::default(), Vec::new());
            for step in 0..random.random_range(0..20) {
                let bytes = Bytes::from(vec![step; random.random_range(0..2 * MIN_SHARED_BYTES)]);
                let [joined, buffer] = &mut buffers;
                expected.extend_from_slice(&bytes);
                if random.random() {
                    buffer.push_payload(&bytes)
                } else {
                    buffer.push_bytes(&bytes)
                }
                if random.random() {
                    joined.append(buffer);
                }
            }
            let [joined, buffer] = &mut buffers;
            joined.append(buffer);
            assert_eq!((joined.len(), buffer.len()), (expected.len(), 0));
            assert!(joined.iter_slices().flat_map(|slice| slice.to_vec()).eq(expected));
        }
    }
}
