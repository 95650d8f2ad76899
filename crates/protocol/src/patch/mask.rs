//! Sets of byte offsets within a page, and the comparison of two pages.

use std::ops::Range;

use crate::{PAGE_SIZE, Page};

const LINE_BYTES: usize = 64;
type Line = [u8; LINE_BYTES];

/// One bit for each byte of a page.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct ByteMask {
    words: [u64; PAGE_SIZE / LINE_BYTES],
    /// One bit for each word that is not zero.
    summary: u64,
}

impl ByteMask {
    pub const EMPTY: Self = Self { words: [0; PAGE_SIZE / LINE_BYTES], summary: 0 };
    pub const FULL: Self = Self { words: [u64::MAX; PAGE_SIZE / LINE_BYTES], summary: u64::MAX };

    /// Returns the offsets at which `left` and `right` differ.
    #[allow(unsafe_code)]
    pub fn compare_pages(left: &Page, right: &Page) -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512bw") {
            // SAFETY: The CPU supports AVX-512BW.
            return unsafe { x86::compare_with_avx512(left, right) };
        } else if is_x86_feature_detected!("avx2") {
            // SAFETY: The CPU supports AVX2.
            return unsafe { x86::compare_with_avx2(left, right) };
        }
        Self::compare_lines(left, right, compare_line)
    }

    #[inline(always)]
    fn compare_lines(left: &Page, right: &Page, compare: impl Fn(&Line, &Line) -> u64) -> Self {
        let (left, right) = (left.as_chunks().0, right.as_chunks().0);
        let mut mask = Self::EMPTY;
        for (index, word) in mask.words.iter_mut().enumerate() {
            *word = compare(&left[index], &right[index]);
        }
        for (index, word) in mask.words.iter().enumerate() {
            mask.summary |= u64::from(*word != 0) << index;
        }
        mask
    }

    pub fn is_empty(&self) -> bool {
        self.summary == 0
    }

    /// Returns whether the mask has at least `count` offsets.
    pub fn has_at_least(&self, count: u32) -> bool {
        let (mut summary, mut found_count) = (self.summary, 0);
        while summary != 0 && found_count < count {
            found_count += self.words[summary.trailing_zeros() as usize].count_ones();
            summary &= summary - 1;
        }
        found_count >= count
    }

    /// Returns whether the mask has an offset in each line, and lacks at most `max_missing_count`.
    #[inline]
    pub fn is_nearly_full(&self, max_missing_count: u32) -> bool {
        self.summary == u64::MAX
            && self.words.iter().map(|word| word.count_zeros()).sum::<u32>() <= max_missing_count
    }

    /// Returns the first offset of the mask at or after `offset`, or `PAGE_SIZE`.
    #[inline]
    pub fn find_set(&self, offset: usize) -> usize {
        let index = offset / 64;
        let Some(word) = self.words.get(index).map(|word| word >> (offset % 64)) else {
            return PAGE_SIZE;
        };
        if word != 0 {
            return offset + word.trailing_zeros() as usize;
        }
        let index = (self.summary & (!1 << index)).trailing_zeros() as usize;
        self.words.get(index).map_or(PAGE_SIZE, |word| index * 64 + word.trailing_zeros() as usize)
    }

    /// Returns the first offset at or after `offset` that the mask lacks, or `PAGE_SIZE`.
    #[inline]
    pub fn find_clear(&self, mut offset: usize) -> usize {
        while offset < PAGE_SIZE {
            let word = !self.words[offset / 64] >> (offset % 64);
            if word != 0 {
                return offset + word.trailing_zeros() as usize;
            }
            offset = (offset / 64 + 1) * 64;
        }
        PAGE_SIZE
    }

    /// Returns the number of the mask's offsets in `range`.
    pub fn count_in_range(&self, range: Range<usize>) -> u32 {
        split_range(range).map(|(index, bits)| (self.words[index] & bits).count_ones()).sum()
    }

    #[inline]
    pub fn insert_range(&mut self, range: Range<usize>) {
        for (index, bits) in split_range(range) {
            self.words[index] |= bits;
            self.summary |= 1 << index;
        }
    }
}

/// Splits `range` into word indexes, each with the bits that `range` covers.
#[inline(always)]
fn split_range(Range { mut start, end }: Range<usize>) -> impl Iterator<Item = (usize, u64)> {
    std::iter::from_fn(move || {
        let bit_count = end.checked_sub(start).filter(|count| *count > 0)?.min(64 - start % 64);
        let item = (start / 64, (u64::MAX >> (64 - bit_count)) << (start % 64));
        start += bit_count;
        Some(item)
    })
}

/// The portable comparison. The compiler vectorizes its test for equal lines.
#[inline(always)]
fn compare_line(left: &Line, right: &Line) -> u64 {
    const LOW_BITS: u64 = 0x7f7f_7f7f_7f7f_7f7f;
    const GATHER_HIGH_BITS: u64 = 0x0002_0408_1020_4081;
    let (left, right) = (left.as_chunks::<8>().0, right.as_chunks::<8>().0);
    let differences: [u64; 8] = std::array::from_fn(|index| {
        u64::from_le_bytes(left[index]) ^ u64::from_le_bytes(right[index])
    });
    if differences.iter().fold(0, |any, difference| any | difference) == 0 {
        return 0;
    }
    differences.into_iter().enumerate().fold(0, |word, (index, difference)| {
        let nonzero_bytes = (((difference & LOW_BITS) + LOW_BITS) | difference) & !LOW_BITS;
        word | (nonzero_bytes.wrapping_mul(GATHER_HIGH_BITS) >> 56) << (index * 8)
    })
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{
        __m256i, _mm256_cmpeq_epi8, _mm256_movemask_epi8, _mm512_cmpneq_epi8_mask,
    };

    use bytemuck::cast;

    use super::{ByteMask, Page};

    #[target_feature(enable = "avx512bw")]
    pub fn compare_with_avx512(left: &Page, right: &Page) -> ByteMask {
        ByteMask::compare_lines(left, right, |left, right| {
            _mm512_cmpneq_epi8_mask(cast(*left), cast(*right))
        })
    }

    #[target_feature(enable = "avx2")]
    pub fn compare_with_avx2(left: &Page, right: &Page) -> ByteMask {
        ByteMask::compare_lines(left, right, |left, right| {
            let [left, right]: [[__m256i; 2]; 2] = [cast(*left), cast(*right)];
            let low = _mm256_movemask_epi8(_mm256_cmpeq_epi8(left[0], right[0])) as u32;
            let high = _mm256_movemask_epi8(_mm256_cmpeq_epi8(left[1], right[1])) as u32;
            !(u64::from(high) << 32 | u64::from(low))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[allow(unsafe_code)]
    fn every_comparison_finds_exactly_the_differing_bytes() {
        let left: Page = std::array::from_fn(|offset| (offset * 7) as u8);
        for stride in [1, 2, 9, 63, 64, 65, 1365, PAGE_SIZE] {
            let (mut right, mut expected) = (left, ByteMask::EMPTY);
            for offset in (0..PAGE_SIZE).step_by(stride) {
                right[offset] ^= 1 << (offset % 8);
                expected.insert_range(offset..offset + 1);
            }
            assert_eq!(ByteMask::compare_pages(&left, &right), expected);
            assert_eq!(ByteMask::compare_lines(&left, &right, compare_line), expected);
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2") {
                // SAFETY: The CPU supports AVX2.
                assert_eq!(unsafe { x86::compare_with_avx2(&left, &right) }, expected);
            }
        }
    }
}
