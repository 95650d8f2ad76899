//! Encodes and decodes `Reply::Ack` without the generic codec. Each commit has three, and moving that
//! large enum through the decoder cost a host more than counting them.

use crate::codec::{encode_varint, take_array, take_varint};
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
        let nonce = u64::from_le_bytes(take_array(remainder)?);
        let head = Position {
            index: take_varint(remainder)?,
            hash: u64::from_le_bytes(take_array(remainder)?),
        };
        let config_epoch = take_varint(remainder)?.try_into().ok()?;
        let mut slots = [0; SLOT_COUNT];
        for incarnation in &mut slots {
            *incarnation = take_varint(remainder)?.try_into().ok()?;
        }
        *input = remainder;
        Some(Self { nonce, head, incarnations: Incarnations { config_epoch, slots } })
    }
}
