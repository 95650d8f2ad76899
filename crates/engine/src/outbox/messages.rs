//! The encoded messages of a group, in one buffer, so that a batch of requests allocates nothing.

use std::ops::Range;

use super::Destination;

/// The size after which a destination's next message starts another frame.
const FRAME_BYTES: usize = 256 << 10;
/// The memory that an empty buffer keeps.
const MAX_SPARE_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub(super) struct Messages {
    bytes: Vec<u8>,
    /// Consecutive messages for one destination, in the order of `bytes`.
    runs: Vec<(Destination, Range<usize>)>,
}

impl Messages {
    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Adds the message that `encode` appends to its argument.
    #[inline]
    pub fn add_message(&mut self, destination: Destination, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        encode(&mut self.bytes);
        match self.runs.last_mut() {
            Some((last, run)) if *last == destination && run.len() < FRAME_BYTES => {
                run.end = self.bytes.len();
            }
            _ => self.runs.push((destination, start..self.bytes.len())),
        }
    }

    /// Moves the messages of `other` to the end.
    pub fn append_messages(&mut self, other: &mut Self) {
        let offset = self.bytes.len();
        let runs = other.runs.iter().map(|(to, run)| (*to, run.start + offset..run.end + offset));
        self.runs.extend(runs);
        self.bytes.extend_from_slice(&other.bytes);
        other.clear();
    }

    /// Removes the messages, and passes them to `send` in the order of their destinations.
    pub fn take_frames(&mut self, mut send: impl FnMut(Destination, Vec<u8>)) {
        self.runs.sort_unstable_by_key(|(destination, run)| (*destination, run.start));
        for runs in self.runs.chunk_by(|left, right| left.0 == right.0) {
            let (destination, mut frame) = (runs[0].0, Vec::new());
            frame.reserve(runs.iter().map(|(_, run)| run.len()).sum::<usize>().min(FRAME_BYTES));
            for (_, run) in runs {
                if !frame.is_empty() && frame.len() + run.len() > FRAME_BYTES {
                    send(destination, std::mem::take(&mut frame));
                }
                frame.extend_from_slice(&self.bytes[run.clone()]);
            }
            send(destination, frame);
        }
        self.clear();
    }

    fn clear(&mut self) {
        self.runs.clear();
        self.bytes.clear();
        self.bytes.shrink_to(MAX_SPARE_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use pagegate_replication::replica::ConnectionId;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn each_destination_gets_its_whole_messages_in_order() {
        let mut random = StdRng::seed_from_u64(1);
        let [mut group, mut partition] = <[Messages; 2]>::default();
        for _ in 0..50 {
            let (mut expected, mut actual) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
            for number in 0..random.random_range(0..=u8::MAX) {
                let destination = Destination::Connection(ConnectionId(random.random_range(0..3)));
                let length = 1 + (FRAME_BYTES >> random.random_range(0..20));
                partition.add_message(destination, |bytes| bytes.extend(vec![number; length]));
                expected.entry(destination).or_default().push((number, length));
                if random.random_ratio(1, 5) {
                    group.append_messages(&mut partition);
                }
            }
            group.append_messages(&mut partition);
            group.take_frames(|destination, frame| {
                let messages = frame.chunk_by(u8::eq).map(|bytes| (bytes[0], bytes.len()));
                assert!(frame.len() - messages.clone().next_back().unwrap().1 < FRAME_BYTES);
                actual.entry(destination).or_insert_with(Vec::new).extend(messages);
            });
            assert_eq!((actual, group.count_bytes()), (expected, 0));
        }
    }
}
