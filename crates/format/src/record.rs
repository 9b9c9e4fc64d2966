//! Writing values as SQLite writes a row.

use bytes::Bytes;

use crate::integer::{push_varint, varint_length};
use crate::row::{Row, Value};

/// The record that holds these values.
pub fn encode<'a>(values: impl IntoIterator<Item = Value<'a>>) -> Bytes {
    let (mut types, mut body) = (Vec::with_capacity(8), Vec::with_capacity(32));
    for value in values {
        let serial_type = match value {
            Value::Null => 0,
            Value::Integer(number @ (0 | 1)) => 8 + number as u64,
            Value::Integer(number) => {
                let bits = 65 - (number ^ (number >> 63)).leading_zeros() as usize;
                let sizes = [1, 2, 3, 4, 6, 8];
                let kind = sizes.iter().take_while(|size| 8 * *size < bits).count();
                body.extend_from_slice(&number.to_be_bytes()[8 - sizes[kind]..]);
                kind as u64 + 1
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
        push_varint(&mut types, serial_type);
    }
    // The header's length counts the bytes that say it.
    let own = (1..).find(|own| varint_length((types.len() + own) as u64) == *own).unwrap_or(1);
    let mut record = Vec::with_capacity(own + types.len() + body.len());
    push_varint(&mut record, (types.len() + own) as u64);
    record.extend(types);
    record.extend(body);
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
            prop_assert_eq!(values(&record).collect::<Vec<_>>(), given);
        }

        #[test]
        fn a_varint_gives_back_its_number(number: u64, shift in 0..64u32) {
            let mut bytes = Vec::new();
            push_varint(&mut bytes, number >> shift);
            prop_assert_eq!(read_varint(&bytes, 0), Some((number >> shift, bytes.len())));
        }
    }
}
