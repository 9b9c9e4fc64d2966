//! Integers as SQLite stores them: big-endian, with a fixed length or a variable one.

#[inline]
pub(crate) fn read_u32(bytes: &[u8], at: usize) -> Option<u32> {
    bytes.get(at..)?.first_chunk().copied().map(u32::from_be_bytes)
}

#[inline]
pub(crate) fn read_u16(bytes: &[u8], at: usize) -> Option<usize> {
    bytes.get(at..)?.first_chunk().copied().map(|pair| u16::from_be_bytes(pair).into())
}

/// SQLite's variable-length integer at `at`, and where it ends.
#[inline(always)]
pub(crate) fn read_varint(bytes: &[u8], at: usize) -> Option<(u64, usize)> {
    match *bytes.get(at)? {
        small @ ..0x80 => Some((small.into(), at + 1)),
        _ => {
            let (value, length) = read_long_varint(&bytes[at..]);
            (at + length <= bytes.len()).then_some((value, at + length))
        }
    }
}

/// The integer at the start of some bytes, and its length. Zeros stand for what lies beyond them.
#[inline]
fn read_long_varint(bytes: &[u8]) -> (u64, usize) {
    #[cold]
    fn padded(bytes: &[u8]) -> [u8; 9] {
        std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0))
    }
    let [first @ .., ninth] = bytes.first_chunk().copied().unwrap_or_else(|| padded(bytes));
    let word = u64::from_be_bytes(first);
    let length = (!word & 0x8080_8080_8080_8080).leading_zeros() as usize / 8 + 1;
    // The seven low bits of each byte are joined in twos, in fours, and then all.
    let twos = (word & 0x7f00_7f00_7f00_7f00) >> 1 | word & 0x007f_007f_007f_007f;
    let fours = (twos & 0x3fff_0000_3fff_0000) >> 2 | twos & 0x0000_3fff_0000_3fff;
    let all = (fours & 0x0fff_ffff_0000_0000) >> 4 | fours & 0x0fff_ffff;
    (if length == 9 { all << 8 | u64::from(ninth) } else { all >> (7 * (8 - length)) }, length)
}

pub(crate) fn varint_length(number: u64) -> usize {
    (64 - (number | 1).leading_zeros() as usize).div_ceil(7).min(9)
}

/// Appends SQLite's variable-length integer.
pub(crate) fn push_varint(out: &mut impl Extend<u8>, number: u64) {
    let length = varint_length(number);
    if length == 9 {
        out.extend((0..8).map(|byte| (number >> (57 - 7 * byte)) as u8 | 0x80));
        out.extend([number as u8]);
    } else {
        out.extend((1..length).rev().map(|byte| (number >> (7 * byte)) as u8 | 0x80));
        out.extend([number as u8 & 0x7f]);
    }
}
