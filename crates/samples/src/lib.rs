//! A sample of every message and stored record of each release, and the check that they still mean the same.
//!
//! postcard writes no names, so swapping two fields of a struct changes the format, and every round trip still
//! works. A sample ties the names to the bytes. It is a line of `version-N/KIND.txt`: the value in JSON, with a
//! different number in each field, then ` => `, then its bytes in hexadecimal.
//!
//! To add one, write its JSON in the newest version's file. The test fails, and prints the whole line. The bytes
//! of a version that has been released never change, though its JSON may follow a field that is renamed.

use std::fmt::Debug;
use std::path::Path;

use serde::de::DeserializeOwned;

/// Asserts that each of a version's samples of one kind is written as its bytes, and that those are read as the
/// same value. Returns the values.
#[track_caller]
pub fn check<T: DeserializeOwned, B: AsRef<[u8]>, E: Debug>(
    version: u8,
    kind: &str,
    encode: impl Fn(&T) -> B,
    decode: impl Fn(&[u8]) -> Result<T, E>,
) -> Vec<T> {
    let (name, text) = (file_name(version, kind), text(version, kind));
    let (mut values, mut unfinished) = (Vec::new(), String::new());
    for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let (json, bytes) = line.split_once(" => ").unwrap_or((line, ""));
        let value = serde_json::from_str(json).unwrap_or_else(|error| panic!("{name}: {error} in {json}"));
        let written = hex::encode(encode(&value));
        if bytes.is_empty() {
            unfinished += &format!("\n{json} => {written}");
            continue;
        }
        assert_eq!(written, bytes, "{name}: this is now written differently: {json}");
        let read = decode(&hex::decode(bytes).expect(&name)).expect(line);
        assert_eq!(hex::encode(encode(&read)), bytes, "{name}: this is now read differently: {json}");
        values.push(value);
    }
    assert!(unfinished.is_empty(), "complete these lines of {name}:{unfinished}");
    values
}

/// All of a version's samples of one kind, as they are written.
pub fn text(version: u8, kind: &str) -> String {
    let name = file_name(version, kind);
    std::fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join(&name)).expect(&name)
}

fn file_name(version: u8, kind: &str) -> String {
    format!("version-{version}/{kind}.txt")
}
