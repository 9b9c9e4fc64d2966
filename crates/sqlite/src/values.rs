//! The values in a statement's text, once SQLite has written its parameters into it.

use pagefold_callbacks::sql;
use pagefold_format::Key;
use pagefold_format::row::Value;

/// Its numbers, strings, blobs and NULLs, in order.
pub fn of(text: &[u8]) -> Key {
    let (mut before, mut literals) = (&[][..], Vec::new());
    for token in sql::pieces(text) {
        match (before, token) {
            (_, [b'0'..=b'9', ..]) => literals.push(Literal::Plain(number(token, before == b"-"))),
            // Two quotes stand for one, and so cut a string in two. Its start is key enough.
            ([b'\'', ..], [b'\'', ..]) => {}
            (b"x" | b"X", [b'\'', digits @ .., b'\'']) => literals.push(Literal::Blob(bytes(digits))),
            (_, [b'\'', string @ .., b'\'']) => literals.push(Literal::Plain(Value::Text(string))),
            _ if sql::is_any(token, &["null"]) => literals.push(Literal::Plain(Value::Null)),
            _ => {}
        }
        before = token;
    }
    let values = literals.iter().map(|literal| match literal {
        Literal::Plain(value) => *value,
        Literal::Blob(bytes) => Value::Blob(bytes),
    });
    values.collect()
}

enum Literal<'a> {
    Plain(Value<'a>),
    Blob(Vec<u8>),
}

fn number(digits: &[u8], is_negative: bool) -> Value<'static> {
    let (digits, sign) = (str::from_utf8(digits).unwrap_or_default(), if is_negative { -1 } else { 1 });
    let integer = digits.parse().map(|number: i64| Value::Integer(number * i64::from(sign)));
    integer.unwrap_or_else(|_| Value::Real(digits.parse().unwrap_or(0.0) * f64::from(sign)))
}

fn bytes(digits: &[u8]) -> Vec<u8> {
    digits.chunks(2).filter_map(|pair| u8::from_str_radix(str::from_utf8(pair).ok()?, 16).ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_sort_of_value_is_found_in_its_place() {
        let key = of(b"INSERT INTO t2 /* 9 */ VALUES (-12, NULL, 'o''clock', x'0aff', 1.5, \"3\")");
        let (text, blob) = (Value::Text(b"o"), Value::Blob(&[10, 255]));
        assert_eq!(key.values(), [Value::Integer(-12), Value::Null, text, blob, Value::Real(1.5)]);
    }
}
