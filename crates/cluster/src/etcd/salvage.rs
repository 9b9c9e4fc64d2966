//! Copying the end of a damaged member's log to a member that lacks it.
//!
//! It does what a leader's message would, only from disk to disk. The receiver must have one entry exactly as
//! the source has it. By Raft's log matching, the two logs are then the same up to there, and the receiver's
//! becomes the source's. That is the more advanced, so what it replaces was never committed.

use std::collections::HashSet;
use std::io;
use std::path::Path;

use prost::Message;
use prost::bytes::Bytes;

use super::frames::{ENTRY, EntryId};
use super::wal::{self, Tail};

/// An excerpt has no more than this, or else one entry.
const EXCERPT_BYTES: usize = 8 << 20;

/// Entries of a log, and what tells the entry before them from all others.
#[derive(Message)]
pub struct Excerpt {
    #[prost(uint64, tag = 1)]
    anchor_index: u64,
    #[prost(bytes = "vec", tag = 2)]
    anchor_hash: Vec<u8>,
    #[prost(bytes = "bytes", repeated, tag = 3)]
    entries: Vec<Bytes>,
}

/// What follows the entry at an index, or else the first entry after it that can be read.
pub fn excerpt(folder: &Path, index: u64) -> io::Result<Excerpt> {
    // Sizes first, since the log may not fit in memory.
    let listed = wal::last_entries(folder, index, |entry| (entry.len(), blake3::hash(entry)))?;
    let mut listed = listed.into_iter().skip_while(|(id, _)| id.index < index);
    let Some((anchor, (_, hash))) = listed.next() else { return Ok(Excerpt::default()) };
    let mut bytes = 0;
    let fitting = listed.take_while(|(_, (length, _))| {
        bytes += length;
        bytes <= EXCERPT_BYTES || bytes == *length
    });
    let wanted: HashSet<_> = fitting.map(|(_, (_, hash))| hash).collect();
    let copy = |entry: &Bytes| wanted.contains(&blake3::hash(entry)).then(|| Bytes::copy_from_slice(entry));
    let entries: Vec<_> =
        wal::last_entries(folder, index, copy)?.into_iter().filter_map(|(_, entry)| entry).collect();
    if entries.len() != wanted.len() {
        return Err(io::Error::other("its log changed while it was being read"));
    }
    Ok(Excerpt { anchor_index: anchor.index, anchor_hash: hash.as_bytes().into(), entries })
}

/// The log of a stopped member that is being extended.
pub struct Receiver {
    tail: Tail,
    /// The hash of each entry, in the order of their indexes.
    own: Vec<(u64, blake3::Hash)>,
    /// Up to here it is known to match the source.
    matched: u64,
}

impl Receiver {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let mut tail = Tail::read(folder)?;
        // Drops whatever lies beyond damage, which the member could not have used.
        tail.append(ENTRY, [])?;
        let own = wal::last_entries(folder, tail.commit(), |entry| blake3::hash(entry))?;
        let own: Vec<_> = own.into_iter().map(|(id, hash)| (id.index, hash)).collect();
        let matched = own.first().map_or(0, |(first, _)| *first).max(tail.commit());
        Ok(Self { tail, own, matched })
    }

    /// The index to ask for next.
    pub fn next_index(&self) -> u64 {
        self.matched
    }

    /// Stores an excerpt. Returns false if it has no entries, or does not fit on to this log.
    pub fn receive(&mut self, excerpt: Excerpt) -> io::Result<bool> {
        let Excerpt { anchor_index, anchor_hash, entries } = excerpt;
        let anchor = self.own.iter().position(|(index, hash)| {
            *index == anchor_index && *index >= self.matched && *hash == *anchor_hash.as_slice()
        });
        let (Some(anchor), Some(last)) = (anchor, entries.last()) else { return Ok(false) };
        let last = EntryId::decode(&**last)?;
        let theirs: Vec<_> =
            (anchor_index + 1..).zip(entries.iter().map(|entry| blake3::hash(entry))).collect();
        // Writing one of these again would drop those after it, and we might then crash.
        let shared =
            theirs.iter().zip(&self.own[anchor + 1..]).take_while(|(theirs, own)| theirs == own).count();
        if shared < entries.len() {
            // No log may have an entry from a term that its member has not reached.
            self.tail.forgo_vote(last.term)?;
            self.tail.append(ENTRY, entries.into_iter().skip(shared))?;
            self.own.splice(anchor + 1.., theirs);
        }
        self.matched = last.index;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tempfile::TempDir;

    use super::super::frames::{CHECKSUM, HARD_STATE, Record};
    use super::*;
    use crate::rejoin::Position;

    const FILE: &str = "member/wal/0-0.wal";

    fn entry(term: u64, index: u64, filler: &[u8]) -> Bytes {
        let mut entry = EntryId { kind: 0, term, index }.encode_to_vec();
        prost::encoding::bytes::encode(4, &filler.to_vec(), &mut entry);
        entry.into()
    }

    /// A member whose entries have these terms and sizes, and who knows the first few to be committed.
    fn member(terms: &[u64], bytes: usize, commit: u8) -> TempDir {
        let folder = TempDir::new().unwrap();
        fs::create_dir_all(folder.path().join("member/wal")).unwrap();
        fs::write(folder.path().join(FILE), Record::after(0, CHECKSUM, Bytes::new()).to_frame()).unwrap();
        let mut tail = Tail::read(folder.path()).unwrap();
        let entries = terms.iter().zip(1..).map(|(term, index)| entry(*term, index, &vec![7; bytes]));
        tail.append(ENTRY, entries).unwrap();
        tail.append(HARD_STATE, [vec![0x08, *terms.last().unwrap() as u8, 0x18, commit].into()]).unwrap();
        folder
    }

    fn change(member: &TempDir, change: impl FnOnce(&mut Vec<u8>)) {
        let mut file = fs::read(member.path().join(FILE)).unwrap();
        change(&mut file);
        fs::write(member.path().join(FILE), file).unwrap();
    }

    /// Returns the terms of the receiver's entries.
    fn copy(source: &TempDir, to: &TempDir) -> Vec<u64> {
        let mut receiver = Receiver::open(to.path()).unwrap();
        while receiver.receive(excerpt(source.path(), receiver.next_index()).unwrap()).unwrap() {}
        wal::last_entries(to.path(), 0, |_| ()).unwrap().iter().map(|(id, ())| id.term).collect()
    }

    #[test]
    fn a_log_is_extended_in_several_excerpts_and_loses_only_what_conflicts() {
        let terms = [2, 2, 2, 4, 4, 4, 5];
        let (source, receiver) = (member(&terms, 3 << 20, 6), member(&[2, 2, 2, 3, 3], 3 << 20, 1));
        assert_eq!(copy(&source, &receiver), terms);
        let disk = Tail::read(receiver.path()).unwrap().disk();
        assert_eq!((disk.position, disk.term), (Position::At(5, 7), 5));
    }

    #[test]
    fn whichever_bit_is_flipped_a_log_proves_and_gives_only_what_it_had() {
        let terms = [2, 2, 2, 2, 2, 3, 3, 3];
        let bits = 8 * fs::read(member(&terms, 5, 7).path().join(FILE)).unwrap().len();
        let mut whole_copies = 0;
        for bit in (0..bits).step_by(3) {
            let (source, receiver) = (member(&terms, 5, 7), member(&terms[..6], 5, 6));
            change(&source, |file| file[bit / 8] ^= 1 << (bit % 8));
            let remains = Tail::read(source.path()).unwrap().disk().remains;
            assert!(remains.reach <= Position::At(3, 8) && remains.committed <= Some((3, 7)), "bit {bit}");
            let copied = copy(&source, &receiver);
            assert!(copied.len() >= 6 && terms.starts_with(&copied), "bit {bit}");
            whole_copies += usize::from(copied == terms);
        }
        assert!(whole_copies > bits / 3 / 3, "damage to the first half should seldom matter");
    }

    #[test]
    fn nothing_is_copied_across_a_gap_but_the_commit_is_still_proved() {
        let (source, receiver) = (member(&[2; 20], 100, 20), member(&[2; 5], 100, 5));
        change(&source, |file| file[500..1500].fill(0));
        assert_eq!(copy(&source, &receiver), [2; 5]);
        assert_eq!(Tail::read(source.path()).unwrap().disk().remains.committed, Some((2, 20)));
    }

    #[test]
    fn records_inside_a_torn_entry_are_not_believed() {
        let first = Record::after(0, ENTRY, entry(9, 98, b""));
        let forged = [first.to_frame(), Record::after(first.checksum, ENTRY, entry(9, 99, b"")).to_frame()];
        for alignment in 0..8 {
            let source = member(&[2, 2], 5, 2);
            let filler = [vec![1; alignment], forged.concat(), vec![1; 64]].concat();
            Tail::read(source.path()).unwrap().append(ENTRY, [entry(2, 3, &filler)]).unwrap();
            change(&source, |file| file.truncate(file.len() - 32));
            assert_eq!(Tail::read(source.path()).unwrap().disk().remains.reach, Position::At(2, 2));
        }
    }
}
