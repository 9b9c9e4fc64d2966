//! Reading how far an etcd member's log reaches, from its files.
//!
//! etcd tells this only once it runs, and by then it votes. The format has been the same since
//! version 3.0: frames of a length and a record, with a checksum that runs through all of them.

use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read};
use std::path::{Path, PathBuf};

use prost::Message;

use crate::rejoin::Position;

const ENTRY: i64 = 2;
const HARD_STATE: i64 = 3;
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;

#[derive(Message)]
struct Record {
    #[prost(int64, tag = 1)]
    kind: i64,
    #[prost(uint32, tag = 2)]
    checksum: u32,
    #[prost(bytes, tag = 3)]
    data: Vec<u8>,
}

#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = 2)]
    term: u64,
    #[prost(uint64, tag = 3)]
    index: u64,
}

#[derive(Message)]
struct HardState {
    #[prost(uint64, tag = 3)]
    commit: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = 1)]
    index: u64,
    #[prost(uint64, tag = 2)]
    term: u64,
}

/// The log's files in a member's folder, oldest first.
pub fn segments(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = match fs::read_dir(folder.join("member/wal")) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
    };
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
    paths.sort();
    Ok(paths)
}

/// The last entry that the member would find if it started now.
pub fn position(folder: &Path) -> io::Result<Position> {
    let segments = segments(folder)?;
    if segments.is_empty() {
        return Ok(Position::Empty);
    }
    let mut last = (0, 0);
    let mut snapshot = Snapshot::default();
    // The newest segment has no entries just after it is begun.
    for segment in &segments[segments.len().saturating_sub(2)..] {
        let mut file = BufReader::new(File::open(segment)?);
        let mut checksum = 0;
        while let Some(record) = next_record(&mut file, &mut checksum)? {
            match record.kind {
                ENTRY => last = Entry::decode(&*record.data).map(|entry| (entry.term, entry.index))?,
                SNAPSHOT => snapshot = Snapshot::decode(&*record.data)?,
                // A leader's snapshot replaces the log, but counts only once it is marked as committed.
                HARD_STATE if HardState::decode(&*record.data)?.commit >= snapshot.index => {
                    last = last.max((snapshot.term, snapshot.index));
                }
                _ => {}
            }
        }
    }
    // Founders begin in term 1, and the first election is in term 2.
    Ok(if last.0 <= 1 { Position::Founding } else { Position::At(last.0, last.1) })
}

/// `None` at the end: that of the file, the zeros that pad it, or a write that a crash tore.
fn next_record(file: &mut impl Read, checksum: &mut u32) -> io::Result<Option<Record>> {
    let mut header = [0; 8];
    match file.read_exact(&mut header) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
        read => read?,
    }
    let length = u64::from_le_bytes(header) & (u64::MAX >> 8);
    let padding = u64::from(header[7] & 7);
    let mut frame = Vec::new();
    file.take(length + padding).read_to_end(&mut frame)?;
    let body = frame.get(..length as usize).filter(|body| !body.is_empty());
    let Some(record) = body.and_then(|body| Record::decode(body).ok()) else { return Ok(None) };
    *checksum = match record.kind {
        CHECKSUM => record.checksum,
        _ => crc32c::crc32c_append(*checksum, &record.data),
    };
    Ok((*checksum == record.checksum).then_some(record))
}
