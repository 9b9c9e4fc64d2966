//! Reading how far an etcd member's log reaches, from its files.
//!
//! etcd tells this only once it runs, and by then it votes. The format has been the same since
//! version 3.0: frames of a length and a record, with a checksum that runs through all of them.

use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use prost::Message;

use crate::rejoin::Position;

const ENTRY: i64 = 2;
const HARD_STATE: i64 = 3;
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;
/// A vote that is spent, though on no member.
const NOBODY: u64 = u64::MAX;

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
    #[prost(uint64, tag = 1)]
    term: u64,
    #[prost(uint64, tag = 2)]
    vote: u64,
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

/// The end of a log, as the member would find it if it started now.
#[derive(Default)]
struct Tail {
    /// The last entry's term and index.
    last: (u64, u64),
    state: HardState,
    /// The newest file, and how far it is sound.
    segment: PathBuf,
    length: u64,
    checksum: u32,
}

/// How far the log reaches, and the member's term.
pub fn position(folder: &Path) -> io::Result<(Position, u64)> {
    let Some(tail) = read_tail(folder)? else { return Ok((Position::Empty, 0)) };
    let position = match tail.last {
        // Founders begin in term 1, and the first election is in term 2.
        (0 | 1, _) => Position::Founding,
        (term, index) => Position::At(term, index),
    };
    Ok((position, tail.state.term))
}

/// Keeps a stopped member from voting in any term up to this one, where it may have voted and forgotten.
pub fn forgo_vote(folder: &Path, term: u64) -> io::Result<()> {
    match read_tail(folder)? {
        Some(tail) if (tail.state.term, tail.state.vote) <= (term, 0) => {
            append(&tail, HardState { term, vote: NOBODY, ..tail.state })
        }
        _ => Ok(()),
    }
}

/// Marks every entry of a stopped member as committed.
///
/// A member hears of a commit only after the client has, and `--force-new-cluster` drops whatever
/// it has not heard of. Keeping too much is harmless: those writes' outcomes were never reported.
pub fn commit_all(folder: &Path) -> io::Result<()> {
    let tail = read_tail(folder)?.ok_or(ErrorKind::NotFound)?;
    append(&tail, HardState { commit: tail.last.1, ..tail.state })
}

fn append(tail: &Tail, state: HardState) -> io::Result<()> {
    let data = state.encode_to_vec();
    let checksum = crc32c::crc32c_append(tail.checksum, &data);
    let mut body = Record { kind: HARD_STATE, checksum, data }.encode_to_vec();
    let mut header = (body.len() as u64).to_le_bytes();
    let padding = body.len().next_multiple_of(8) - body.len();
    if padding > 0 {
        header[7] = 0x80 | padding as u8;
        body.resize(body.len() + padding, 0);
    }
    let mut file = File::options().append(true).open(&tail.segment)?;
    file.set_len(tail.length)?;
    file.write_all(&[&header[..], &body].concat())?;
    file.sync_all()
}

fn read_tail(folder: &Path) -> io::Result<Option<Tail>> {
    let segments = segments(folder)?;
    let mut tail = Tail::default();
    let mut snapshot = Snapshot::default();
    // The newest segment has no entries just after it is begun.
    for segment in &segments[segments.len().saturating_sub(2)..] {
        let mut file = BufReader::new(File::open(segment)?);
        (tail.segment, tail.length) = (segment.clone(), 0);
        while let Some((record, length)) = next_record(&mut file, tail.checksum)? {
            (tail.checksum, tail.length) = (record.checksum, tail.length + length);
            match record.kind {
                ENTRY => tail.last = Entry::decode(&*record.data).map(|entry| (entry.term, entry.index))?,
                SNAPSHOT => snapshot = Snapshot::decode(&*record.data)?,
                HARD_STATE => tail.state = HardState::decode(&*record.data)?,
                _ => {}
            }
            // A leader's snapshot replaces the log, but counts only once it is marked as committed.
            if tail.state.commit >= snapshot.index {
                tail.last = tail.last.max((snapshot.term, snapshot.index));
            }
        }
    }
    Ok((!segments.is_empty()).then_some(tail))
}

/// A record, and the length of its frame.
/// `None` at the end: that of the file, the zeros that pad it, or a write that a crash tore.
fn next_record(file: &mut impl Read, checksum: u32) -> io::Result<Option<(Record, u64)>> {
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
    let sound = record.kind == CHECKSUM || record.checksum == crc32c::crc32c_append(checksum, &record.data);
    Ok(sound.then_some((record, 8 + length + padding)))
}
