//! The records in one file of etcd's write-ahead log, those beyond damage too.
//!
//! The format has been the same since version 3.0. A frame is a length and a record, padded to eight bytes,
//! and each record's checksum continues that of the record before.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use prost::Message;
use prost::bytes::Bytes;

use crate::files;

pub const METADATA: i64 = 1;
pub const ENTRY: i64 = 2;
pub const HARD_STATE: i64 = 3;
/// Begins each file, and repeats the checksum with which the one before ended.
pub const CHECKSUM: i64 = 4;
pub const SNAPSHOT: i64 = 5;

/// A vote that is spent, though on no member.
pub const NOBODY: u64 = u64::MAX;

const WORD: usize = 8;
/// The highest byte of a length has this bit if its lowest three count padding.
const PADDED: u8 = 0x80;
const CHUNK_BYTES: usize = 1 << 20;

#[derive(Message)]
pub struct Record {
    #[prost(int64, tag = 1)]
    pub kind: i64,
    #[prost(uint32, tag = 2)]
    pub checksum: u32,
    #[prost(bytes = "bytes", tag = 3)]
    pub data: Bytes,
}

#[derive(Clone, Copy, Message)]
pub struct EntryId {
    /// 0 for a write, and 1 for a change of members.
    #[prost(uint64, tag = 1)]
    pub kind: u64,
    #[prost(uint64, tag = 2)]
    pub term: u64,
    #[prost(uint64, tag = 3)]
    pub index: u64,
}

#[derive(Clone, Copy, Message)]
pub struct HardState {
    #[prost(uint64, tag = 1)]
    pub term: u64,
    #[prost(uint64, tag = 2)]
    pub vote: u64,
    #[prost(uint64, tag = 3)]
    pub commit: u64,
}

#[derive(Clone, Copy, Message)]
pub struct Snapshot {
    #[prost(uint64, tag = 1)]
    pub index: u64,
    #[prost(uint64, tag = 2)]
    pub term: u64,
}

/// Whose log it is. Each file repeats that.
#[derive(Clone, Copy, Message)]
pub struct Metadata {
    #[prost(uint64, tag = 1)]
    pub member: u64,
    #[prost(uint64, tag = 2)]
    pub group: u64,
}

/// Sound records with nothing between them.
#[derive(Default)]
pub struct Run {
    pub records: Vec<Record>,
    /// Where in the file it ends.
    pub end: usize,
}

/// What can be read of a file.
pub struct Segment {
    /// From the start to the first damage, or to a write that a crash tore. etcd sees no more than this.
    pub head: Run,
    /// What lies beyond.
    pub rest: Vec<Run>,
}

impl Record {
    /// The record that follows one with this checksum.
    pub fn after(checksum: u32, kind: i64, data: Bytes) -> Self {
        Self { kind, checksum: crc32c::crc32c_append(checksum, &data), data }
    }

    /// The checksum leaves out the kind, and one flipped bit would turn an entry into a claim that it is committed.
    fn has_its_kind(&self) -> bool {
        let data = &*self.data;
        match self.kind {
            ENTRY => EntryId::decode(data).is_ok_and(|entry| entry.kind <= 1 && entry.term > 0),
            // The first election is in term 2.
            HARD_STATE => HardState::decode(data).is_ok_and(|state| {
                state.term > 1 || (state.term, state.vote) == (1, 0) || state.vote == NOBODY
            }),
            kind => [METADATA, SNAPSHOT].contains(&kind),
        }
    }

    pub fn to_frame(&self) -> Vec<u8> {
        let body = self.encode_to_vec();
        let mut header = (body.len() as u64).to_le_bytes();
        let padding = body.len().next_multiple_of(WORD) - body.len();
        if padding > 0 {
            header[WORD - 1] = PADDED | padding as u8;
        }
        [&header[..], &body, &[0; WORD][..padding]].concat()
    }
}

impl Segment {
    pub fn read(path: &Path) -> io::Result<Self> {
        Ok(Self::parse(&read_used(path)?))
    }

    fn parse(file: &Bytes) -> Self {
        let head = run_at(file, 0);
        let (mut rest, mut at) = (Vec::new(), past_frame(file, head.end));
        while at < file.len() {
            let run = run_at(file, at);
            if run.records.is_empty() {
                at += WORD;
            } else {
                at = past_frame(file, run.end);
                rest.push(run);
            }
        }
        Self { head, rest }
    }
}

/// Where to search after a bad frame. Its inside has bytes that a client chose, which may look like records.
fn past_frame(file: &[u8], at: usize) -> usize {
    bounds(file, at).map_or(at + WORD, |(_, next)| next)
}

/// Nothing vouches for the data of a run's first record, so that one only starts the chain of checksums.
fn run_at(file: &Bytes, start: usize) -> Run {
    let Some((first, end)) = record_at(file, start) else { return Run { records: Vec::new(), end: start } };
    let mut checksum = first.checksum;
    let mut run =
        Run { records: Vec::from_iter((start == 0 && first.kind == CHECKSUM).then_some(first)), end };
    while let Some((record, end)) = record_at(file, run.end)
        && record.checksum == crc32c::crc32c_append(checksum, &record.data)
        && record.has_its_kind()
    {
        (checksum, run.end) = (record.checksum, end);
        run.records.push(record);
    }
    run
}

/// A record, and where the next frame starts.
fn record_at(file: &Bytes, at: usize) -> Option<(Record, usize)> {
    let (end, next) = bounds(file, at).filter(|(_, next)| *next <= file.len())?;
    Some((Record::decode(file.slice(at + WORD..end)).ok()?, next))
}

/// If a length is written here, where its record and its frame would end.
fn bounds(file: &[u8], at: usize) -> Option<(usize, usize)> {
    let header = file.get(at..)?.first_chunk::<WORD>()?;
    let length = u32::try_from(u64::from_le_bytes(*header) & (u64::MAX >> 8)).ok()? as usize;
    let padding = length.next_multiple_of(WORD) - length;
    let mark = if padding > 0 { PADDED | padding as u8 } else { 0 };
    let end = at + WORD + length;
    (length > 0 && header[WORD - 1] == mark).then_some((end, end + padding))
}

/// A file without most of the zeros at its end: etcd allocates 64 MB at a time. A part that the disk cannot
/// give back reads as zeros.
fn read_used(path: &Path) -> io::Result<Bytes> {
    let file = match File::open(path) {
        Err(error) if files::is_damage(&error) => return Ok(Bytes::new()),
        file => file?,
    };
    let (mut used, mut chunk, zeros) = (Vec::new(), vec![0; CHUNK_BYTES], vec![0; CHUNK_BYTES]);
    let length = file.metadata()?.len() as usize;
    for at in (0..length).step_by(CHUNK_BYTES) {
        let chunk = &mut chunk[..CHUNK_BYTES.min(length - at)];
        match file.read_exact_at(chunk, at as u64) {
            Err(error) if files::is_damage(&error) => {}
            Err(error) => return Err(error),
            Ok(()) if *chunk == zeros[..chunk.len()] => {}
            Ok(()) => {
                used.resize(at, 0);
                used.extend_from_slice(chunk);
            }
        }
    }
    // The last record may itself end in a few zeros.
    used.resize(length.min(used.len() + CHUNK_BYTES), 0);
    Ok(used.into())
}
