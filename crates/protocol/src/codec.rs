//! The binary encoding of every wire and disk structure: postcard.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::compute_checksum;

/// Bytes that are not a valid encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(String);

impl DecodeError {
    pub(crate) fn new(reason: &str) -> Self {
        Self(reason.to_owned())
    }
}

/// Appends the encoding of `value` to `output`.
pub fn encode_into(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_extend(value, output).expect("every protocol type is serializable");
}

/// As [`encode_into`] for an unsigned integer, in a fraction of the time.
#[inline]
pub fn encode_varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Returns the encoding of `value`.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut output = Vec::new();
    encode_into(value, &mut output);
    output
}

/// Decodes one value from the front of `input` and advances `input` past it.
#[inline]
pub fn decode_next<T: DeserializeOwned>(input: &mut &[u8]) -> Result<T, DecodeError> {
    let (value, remainder) =
        postcard::take_from_bytes(input).map_err(|error| DecodeError(error.to_string()))?;
    *input = remainder;
    Ok(value)
}

/// As [`decode_next`] for a `u64`, in a fraction of the time.
#[inline(always)]
pub(crate) fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return (shift < 63 || byte <= 1).then_some(value);
        }
    }
    None
}

/// Takes the bytes of an integer of fixed width.
#[inline(always)]
pub(crate) fn take_array<const LENGTH: usize>(input: &mut &[u8]) -> Option<[u8; LENGTH]> {
    let (bytes, remainder) = input.split_first_chunk()?;
    *input = remainder;
    Some(*bytes)
}

/// Iterates over concatenated values, such as the messages of a frame. Ends after the first error.
pub fn decode_all<T: DeserializeOwned>(
    mut input: &[u8],
) -> impl Iterator<Item = Result<T, DecodeError>> {
    std::iter::from_fn(move || {
        (!input.is_empty()).then(|| decode_next(&mut input).inspect_err(|_| input = &[]))
    })
}

/// Why [`decode_file`] failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileError {
    Damaged,
    /// The file is intact, and has this format version.
    UnsupportedVersion(u32),
}

/// Returns `magic`, `version` as `u32le`, the encoding of `value`, and a CRC-32C of all three.
pub fn encode_file(magic: &[u8; 8], version: u32, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = [&magic[..], &version.to_le_bytes()].concat();
    encode_into(value, &mut bytes);
    bytes.extend(compute_checksum(&bytes).to_le_bytes());
    bytes
}

/// Decodes the result of [`encode_file`] with the same `magic` and `version`.
pub fn decode_file<T: DeserializeOwned>(
    magic: &[u8; 8],
    version: u32,
    bytes: &[u8],
) -> Result<T, FileError> {
    let split_header = || {
        let (content, checksum) = bytes.split_last_chunk()?;
        (compute_checksum(content) == u32::from_le_bytes(*checksum)).then_some(())?;
        content.strip_prefix(magic)?.split_first_chunk()
    };
    let (found, mut body) = split_header().ok_or(FileError::Damaged)?;
    match u32::from_le_bytes(*found) {
        found if found == version => decode_next(&mut body).map_err(|_| FileError::Damaged),
        found => Err(FileError::UnsupportedVersion(found)),
    }
}
