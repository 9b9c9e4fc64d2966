//! A stopped etcd member's write-ahead log: how far it reaches, and the few changes that we make to it.
//!
//! etcd tells its position only once it runs, and by then it votes.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use prost::Message;
use prost::bytes::Bytes;

use super::frames::{
    CHECKSUM, ENTRY, EntryId, HARD_STATE, HardState, METADATA, Metadata, NOBODY, Record, SNAPSHOT, Segment,
    Snapshot,
};
use crate::files;
use crate::plan::VOTERS;
use crate::rejoin::{Disk, Position, Remains};

/// The newest file has no entries just after it is begun.
const FILES_WITH_THE_END: usize = 2;

/// The log's files in a member's folder, oldest first.
pub fn segments(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let listed = fs::read_dir(folder.join("member/wal"))
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>());
    let mut paths = files::unless_damaged(listed)?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
    paths.sort();
    Ok(paths)
}

/// The files of a member that it may have been writing as it stopped: the end of its log, and its store.
pub fn open_files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = segments(folder)?;
    paths.drain(..paths.len().saturating_sub(FILES_WITH_THE_END));
    paths.extend(Some(folder.join("member/snap/db")).filter(|store| files::may_exist(store)));
    Ok(paths)
}

/// How many of the log's files were begun after it had reached an index.
pub fn count_files_after(folder: &Path, index: u64) -> io::Result<usize> {
    Ok(segments(folder)?.iter().filter(|path| index_in_name(path) > Some(index)).count())
}

/// A file of the log, or a snapshot, is named by a number and by the index that the log had reached when it was begun.
pub fn index_in_name(file: &Path) -> Option<u64> {
    let (_, index) = file.file_stem()?.to_str()?.split_once('-')?;
    u64::from_str_radix(index, 16).ok()
}

/// What a sequence of records leaves behind.
#[derive(Default)]
struct Progress {
    /// The last entry's term and index.
    last: (u64, u64),
    state: HardState,
    snapshot: Snapshot,
    owner: Option<Metadata>,
}

impl Progress {
    fn replay(&mut self, record: &Record) {
        let data = &*record.data;
        match record.kind {
            ENTRY => self.last = EntryId::decode(data).map_or(self.last, |entry| (entry.term, entry.index)),
            SNAPSHOT => self.snapshot = Snapshot::decode(data).unwrap_or(self.snapshot),
            HARD_STATE => self.state = HardState::decode(data).unwrap_or(self.state),
            METADATA => self.owner = Metadata::decode(data).ok().or(self.owner),
            _ => {}
        }
        // A leader's snapshot replaces the log, but counts only once it is marked as committed.
        if self.state.commit >= self.snapshot.index {
            self.last = self.last.max((self.snapshot.term, self.snapshot.index));
        }
    }

    fn position(&self) -> Position {
        match self.last {
            // Until its founders are committed a log names no members, so it can't start a group.
            (0 | 1, index) if index.min(self.state.commit) < VOTERS as u64 => Position::Empty,
            // Founders begin in term 1, and the first election is in term 2.
            (0 | 1, _) => Position::Founding,
            (term, index) => Position::At(term, index),
        }
    }
}

/// The end of a log.
#[derive(Default)]
pub struct Tail {
    /// As the member would find it if it started now.
    sound: Progress,
    /// With all that lies beyond damage.
    salvaged: Progress,
    /// The newest file, and how far it is sound.
    segment: PathBuf,
    length: u64,
    checksum: u32,
}

impl Tail {
    pub fn read(folder: &Path) -> io::Result<Self> {
        let segments = segments(folder)?;
        let mut tail = Self::default();
        for path in &segments[segments.len().saturating_sub(FILES_WITH_THE_END)..] {
            let Segment { head, rest } = Segment::read(path)?;
            head.records.iter().for_each(|record| tail.sound.replay(record));
            let runs = [&head].into_iter().chain(&rest);
            runs.flat_map(|run| &run.records).for_each(|record| tail.salvaged.replay(record));
            tail.segment = path.clone();
            (tail.length, tail.checksum) =
                head.records.last().map_or((0, 0), |last| (head.end as u64, last.checksum));
        }
        Ok(tail)
    }

    /// What the log says of its member's disk.
    pub fn disk(&self) -> Disk {
        let position = if self.length == 0 { Position::Empty } else { self.sound.position() };
        let reach = Some(self.salvaged.position()).filter(|reach| *reach > Position::Founding);
        let Progress { last: (term, index), state, .. } = self.salvaged;
        // Of an earlier entry we know only the index.
        let committed = (if state.commit >= index { term } else { 0 }, state.commit);
        let remains = Remains { reach: reach.unwrap_or_default(), committed: reach.map(|_| committed) };
        Disk { position, term: self.sound.state.term, remains }
    }

    /// The member and the group that wrote it.
    pub fn owner(&self) -> Option<Metadata> {
        self.sound.owner
    }

    /// The index up to which the member knows its log to be committed.
    pub fn commit(&self) -> u64 {
        self.sound.state.commit
    }

    /// Keeps the member from voting in any term up to this one, where it may have voted and forgotten.
    pub fn forgo_vote(&mut self, term: u64) -> io::Result<()> {
        let state = self.sound.state;
        if self.length == 0 || (state.term, state.vote) > (term, 0) {
            return Ok(());
        }
        self.append(HARD_STATE, [HardState { term, vote: NOBODY, ..state }.encode_to_vec().into()])
    }

    /// Marks every entry as committed.
    ///
    /// A member hears of a commit only after the client has, and `--force-new-cluster` drops whatever
    /// it has not heard of. Keeping too much is harmless: those writes' outcomes were never reported.
    pub fn commit_all(&mut self) -> io::Result<()> {
        let state = HardState { commit: self.sound.last.1, ..self.sound.state };
        self.append(HARD_STATE, [state.encode_to_vec().into()])
    }

    /// Adds records of one kind. An entry replaces any at its index, and all that followed that.
    pub fn append(&mut self, kind: i64, data: impl IntoIterator<Item = Bytes>) -> io::Result<()> {
        if self.length == 0 {
            return Err(io::Error::new(ErrorKind::NotFound, "it has no log"));
        }
        let mut file = File::options().append(true).open(&self.segment)?;
        file.set_len(self.length)?;
        for data in data {
            let record = Record::after(self.checksum, kind, data);
            let frame = record.to_frame();
            file.write_all(&frame)?;
            self.sound.replay(&record);
            (self.length, self.checksum) = (self.length + frame.len() as u64, record.checksum);
        }
        file.sync_all()
    }
}

/// The last stretch of a log's entries that no damage interrupts, each as `keep` gives it.
/// It may leave out those before an index.
pub fn last_entries<T>(
    folder: &Path,
    from: u64,
    mut keep: impl FnMut(&Bytes) -> T,
) -> io::Result<Vec<(EntryId, T)>> {
    let mut entries: Vec<(EntryId, T)> = Vec::new();
    let (mut checksum, mut is_interrupted) = (0, false);
    let segments = segments(folder)?;
    let first = segments.iter().rposition(|path| index_in_name(path).is_some_and(|index| index <= from));
    for path in &segments[first.unwrap_or(0)..] {
        let Segment { head, rest } = Segment::read(path)?;
        for run in [head].into_iter().chain(rest) {
            let continues = |first: &Record| first.kind == CHECKSUM && first.checksum == checksum;
            is_interrupted |= !run.records.first().is_some_and(continues);
            for record in run.records {
                checksum = record.checksum;
                let (ENTRY, Ok(id)) = (record.kind, EntryId::decode(&*record.data)) else { continue };
                entries.truncate(entries.partition_point(|(earlier, _)| earlier.index < id.index));
                // Damage may hide entries that replaced the earlier ones. A leader's snapshot leaves a gap.
                let follows = entries.last().is_some_and(|(last, _)| last.index + 1 == id.index);
                if std::mem::take(&mut is_interrupted) || !follows {
                    entries.clear();
                }
                entries.push((id, keep(&record.data)));
            }
        }
    }
    Ok(entries)
}

/// Whether the last write in a member's log that concerns a key is meant to delete it.
pub fn has_deleted(folder: &Path, key: &[u8]) -> io::Result<bool> {
    let entries = last_entries(folder, 0, |entry| pagefold_store::etcd::entry_deletes(entry, key))?;
    Ok(entries.into_iter().rev().find_map(|(_, deletes)| deletes).unwrap_or(false))
}
