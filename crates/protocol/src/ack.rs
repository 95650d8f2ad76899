//! Encodes and decodes `Reply::Ack` without the generic codec. Each commit has three, and moving that
//! large enum through the decoder cost a host more than counting them.

use crate::codec::encode_varint;
use crate::{Incarnations, Position, SLOT_COUNT};

/// The variant index of `Reply::Ack`.
const TAG: u8 = 0;

/// The fields of a `Reply::Ack`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ack {
    pub nonce: u64,
    pub head: Position,
    pub incarnations: Incarnations,
}

impl Ack {
    /// Appends the encoding of the `Reply::Ack` to `output`.
    #[inline]
    pub fn encode_into(&self, output: &mut Vec<u8>) {
        output.push(TAG);
        output.extend_from_slice(&self.nonce.to_le_bytes());
        encode_varint(self.head.index, output);
        output.extend_from_slice(&self.head.hash.to_le_bytes());
        encode_varint(self.incarnations.config_epoch.into(), output);
        self.incarnations.slots.iter().for_each(|slot| encode_varint((*slot).into(), output));
    }

    /// Decodes the reply at the front of `input` and advances `input` past it, if it is a well-formed
    /// acknowledgement. Otherwise `input` is left for `codec::decode_next`.
    #[inline]
    pub fn decode_next(input: &mut &[u8]) -> Option<Self> {
        let remainder = &mut input.strip_prefix(&[TAG])?;
        let nonce = take_fixed(remainder)?;
        let head = Position { index: take_varint::<9>(remainder)?, hash: take_fixed(remainder)? };
        let config_epoch = take_varint::<4>(remainder)? as u32;
        let mut slots = [0; SLOT_COUNT];
        for incarnation in &mut slots {
            *incarnation = take_varint::<4>(remainder)? as u32;
        }
        *input = remainder;
        Some(Self { nonce, head, incarnations: Incarnations { config_epoch, slots } })
    }
}

#[inline]
fn take_fixed(input: &mut &[u8]) -> Option<u64> {
    let (bytes, remainder) = input.split_first_chunk()?;
    *input = remainder;
    Some(u64::from_le_bytes(*bytes))
}

/// Takes a varint of at most `MAX_BYTES`, which cannot overflow its type.
#[inline]
fn take_varint<const MAX_BYTES: usize>(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for index in 0..MAX_BYTES {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}
