//! Integers as SQLite stores them: big-endian, with a fixed length or a variable one.

pub(crate) fn read_u32(bytes: &[u8], at: usize) -> Option<u32> {
    bytes.get(at..)?.first_chunk().copied().map(u32::from_be_bytes)
}

pub(crate) fn read_u16(bytes: &[u8], at: usize) -> Option<usize> {
    bytes.get(at..)?.first_chunk().copied().map(|pair| u16::from_be_bytes(pair).into())
}

/// SQLite's variable-length integer at `at`, and where it ends.
pub(crate) fn read_varint(bytes: &[u8], at: usize) -> Option<(u64, usize)> {
    let mut value = 0;
    for end in at + 1..at + 9 {
        let byte = *bytes.get(end - 1)?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some((value, end));
        }
    }
    Some((value << 8 | u64::from(*bytes.get(at + 8)?), at + 9))
}

pub(crate) fn varint_length(number: u64) -> usize {
    (64 - (number | 1).leading_zeros() as usize).div_ceil(7).min(9)
}

/// Appends SQLite's variable-length integer.
pub(crate) fn push_varint(out: &mut Vec<u8>, number: u64) {
    let length = varint_length(number);
    if length == 9 {
        out.extend((0..8).map(|byte| (number >> (57 - 7 * byte)) as u8 | 0x80));
        out.push(number as u8);
    } else {
        out.extend((1..length).rev().map(|byte| (number >> (7 * byte)) as u8 | 0x80));
        out.push(number as u8 & 0x7f);
    }
}
