//! The encoding of requests and responses. `lib/words.ts` is its counterpart.
//!
//! A message is a sequence of values, each of which starts with one 64-bit word. A word that is
//! not a NaN is a JavaScript number. Any other has a tag in its upper half and a byte count in its
//! lower half, and that many bytes follow, padded to whole words. The format needs no JavaScript
//! engine, so a statement runs the same code on the event loop and on a library thread.

use crate::error::Failure;

pub type Word = u64;

/// The capacity that a reused buffer keeps after a large message.
pub const RETAINED_WORD_COUNT: usize = 1 << 16;

const TAG_NULL: u32 = 0x7FF8_0001;
const TAG_BIGINT: u32 = 0x7FF8_0002;
const TAG_TEXT: u32 = 0x7FF8_0003;
const TAG_BLOB: u32 = 0x7FF8_0004;

const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

const _: () = assert!(cfg!(target_endian = "little"), "lib/words.ts assumes little-endian words");

pub enum Value<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(&'a [u8]),
    Blob(&'a [u8]),
}

pub struct Reader<'a>(pub &'a [Word]);

impl<'a> Reader<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn take_words(&mut self, count: usize) -> Result<&'a [Word], Failure> {
        self.0.split_off(..count).ok_or_else(build_malformed_failure)
    }

    /// A number that is a safe integer is read as an integer.
    pub fn read_value(&mut self) -> Result<Value<'a>, Failure> {
        let word = self.take_words(1)?[0];
        let number = f64::from_bits(word);
        if !number.is_nan() {
            let integer = number as i64;
            let is_integer = integer as f64 == number && integer.unsigned_abs() <= MAX_SAFE_INTEGER;
            return Ok(if is_integer { Value::Integer(integer) } else { Value::Real(number) });
        }
        let (tag, byte_count) = ((word >> 32) as u32, word as u32 as usize);
        let payload = self.take_words(byte_count.div_ceil(size_of::<Word>()))?;
        let bytes = &bytemuck::cast_slice(payload)[..byte_count];
        match (tag, payload) {
            (TAG_NULL, []) => Ok(Value::Null),
            (TAG_BIGINT, &[integer]) => Ok(Value::Integer(integer as i64)),
            (TAG_TEXT, _) => Ok(Value::Text(bytes)),
            (TAG_BLOB, _) => Ok(Value::Blob(bytes)),
            _ => Err(build_malformed_failure()),
        }
    }

    pub fn read_integer(&mut self) -> Result<i64, Failure> {
        match self.read_value()? {
            Value::Integer(integer) => Ok(integer),
            _ => Err(build_malformed_failure()),
        }
    }

    pub fn read_bytes(&mut self) -> Result<&'a [u8], Failure> {
        match self.read_value()? {
            Value::Text(bytes) | Value::Blob(bytes) => Ok(bytes),
            _ => Err(build_malformed_failure()),
        }
    }
}

pub fn build_malformed_failure() -> Failure {
    Failure::new("INTERNAL", "the addon received a malformed request")
}

#[derive(Default)]
pub struct Writer(pub Vec<Word>);

impl Writer {
    /// Returns the index of the word, for [`Self::replace_number`].
    pub fn write_number(&mut self, number: f64) -> usize {
        debug_assert!(!number.is_nan(), "a NaN would be read as a tag");
        self.0.push(number.to_bits());
        self.0.len() - 1
    }

    pub fn replace_number(&mut self, index: usize, number: f64) {
        self.0[index] = number.to_bits();
    }

    /// Writes a number if that is exact and `prefers_bigint` is false, and otherwise a bigint.
    pub fn write_integer(&mut self, integer: i64, prefers_bigint: bool) {
        if prefers_bigint || integer.unsigned_abs() > MAX_SAFE_INTEGER {
            self.write_tagged(TAG_BIGINT, &integer.to_ne_bytes());
        } else {
            self.write_number(integer as f64);
        }
    }

    pub fn write_null(&mut self) {
        self.write_tagged(TAG_NULL, &[]);
    }

    pub fn write_text(&mut self, text: &[u8]) {
        self.write_tagged(TAG_TEXT, text);
    }

    pub fn write_blob(&mut self, blob: &[u8]) {
        self.write_tagged(TAG_BLOB, blob);
    }

    fn write_tagged(&mut self, tag: u32, bytes: &[u8]) {
        let byte_count = u32::try_from(bytes.len()).expect("an SQLite value is below 2 GiB");
        self.0.push(Word::from(tag) << 32 | Word::from(byte_count));
        let (chunks, rest) = bytes.as_chunks();
        self.0.extend(chunks.iter().map(|chunk| Word::from_ne_bytes(*chunk)));
        if !rest.is_empty() {
            self.0.push(rest.iter().rev().fold(0, |word, byte| word << 8 | Word::from(*byte)));
        }
    }
}
