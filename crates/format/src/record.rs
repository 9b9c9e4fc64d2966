//! Writing values as SQLite writes a row.

use bytes::{Buf, Bytes};
use smallvec::SmallVec;

use crate::integer::{push_varint, varint_length};
use crate::row::{Row, Value, size_of_type};

/// So much room is left before the values, which then need not be moved.
const USUAL_HEADER: usize = 16;

/// The record that holds these values.
pub fn encode<'a>(values: impl IntoIterator<Item = Value<'a>>) -> Bytes {
    let (mut types, mut body) = (SmallVec::<[u8; USUAL_HEADER]>::new(), Vec::with_capacity(4 * USUAL_HEADER));
    body.extend_from_slice(&[0; USUAL_HEADER]);
    for value in values {
        let serial_type = match value {
            Value::Null => 0,
            Value::Integer(number @ (0 | 1)) => 8 + number as u64,
            Value::Integer(number) => {
                let bits = 65 - (number ^ (number >> 63)).leading_zeros() as usize;
                let serial_type = [1, 2, 3, 4, 5, 5, 6, 6][(bits - 1) / 8];
                let unused = 8 - size_of_type(serial_type);
                body.extend_from_slice(&(number << (8 * unused)).to_be_bytes());
                body.truncate(body.len() - unused);
                serial_type
            }
            Value::Real(number) => {
                body.extend_from_slice(&number.to_be_bytes());
                7
            }
            Value::Blob(bytes) => {
                body.extend_from_slice(bytes);
                12 + 2 * bytes.len() as u64
            }
            Value::Text(bytes) => {
                body.extend_from_slice(bytes);
                13 + 2 * bytes.len() as u64
            }
        };
        match serial_type {
            ..0x80 => types.push(serial_type as u8),
            _ => push_varint(&mut types, serial_type),
        }
    }
    // The header's length counts the bytes that say it.
    if let Some(start) = USUAL_HEADER.checked_sub(types.len() + 1) {
        body[start] = types.len() as u8 + 1;
        body[start + 1..USUAL_HEADER].copy_from_slice(&types);
        let mut record = Bytes::from(body);
        record.advance(start);
        return record;
    }
    let body = &body[USUAL_HEADER..];
    let own = (1..).find(|own| varint_length((types.len() + own) as u64) == *own).unwrap_or(1);
    let mut record = Vec::with_capacity(own + types.len() + body.len());
    push_varint(&mut record, (types.len() + own) as u64);
    record.extend_from_slice(&types);
    record.extend_from_slice(body);
    record.into()
}

/// The values in a record, as far as it is whole.
pub fn values(record: &[u8]) -> impl Iterator<Item = Value<'_>> {
    Row::of(record).values()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::integer::read_varint;

    proptest! {
        #[test]
        fn a_record_gives_back_its_values(number: i64, shift in 0..64u32, text: Vec<u8>, nulls in 0..200usize) {
            let mut given = vec![Value::Integer(number >> shift), Value::Text(&text), Value::Real(0.5)];
            given.resize(3 + nulls, Value::Null);
            let record = encode(given.iter().copied());
            prop_assert!((0..5).all(|at| values(&record).nth(at) == given.get(at).copied()));
            prop_assert_eq!(values(&record).collect::<Vec<_>>(), given);
        }

        #[test]
        fn a_varint_gives_back_its_number(number: u64, shift in 0..64u32) {
            let mut bytes = Vec::new();
            push_varint(&mut bytes, number >> shift);
            prop_assert_eq!(read_varint(&bytes, 0), Some((number >> shift, bytes.len())));
            let followed = [&bytes[..], &number.to_le_bytes()].concat();
            prop_assert_eq!(read_varint(&followed, 0), Some((number >> shift, bytes.len())));
            prop_assert_eq!(read_varint(&bytes[..bytes.len() - 1], 0), None);
        }
    }
}
