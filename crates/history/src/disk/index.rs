//! Which packs the disk has copies of, and whose turn it is to be thinned out.

use std::collections::BTreeMap;

use super::copy::PackCopy;

/// Even the smallest file takes up a block.
pub(super) const DISK_BLOCK: u64 = 4096;

/// A copy's place in the line for eviction. A file that is written anew gets another.
pub(super) type Turn = u64;

#[derive(Default)]
pub(super) struct Index {
    copies: BTreeMap<String, (Turn, PackCopy)>,
    line: BTreeMap<Turn, String>,
    turns: Turn,
    /// What all the files take, and how many blocks are listed.
    pub bytes: u64,
    pub blocks: usize,
}

impl Index {
    /// Puts a copy at the end of the line, and returns the one that it replaces.
    pub fn insert(&mut self, pack: &str, copy: PackCopy) -> Option<PackCopy> {
        let old = self.remove(pack);
        self.turns += 1;
        self.bytes += copy.file_length + DISK_BLOCK;
        self.blocks += copy.blocks.len();
        self.line.insert(self.turns, pack.into());
        self.copies.insert(pack.into(), (self.turns, copy));
        old
    }

    pub fn remove(&mut self, pack: &str) -> Option<PackCopy> {
        let (turn, copy) = self.copies.remove(pack)?;
        self.line.remove(&turn);
        self.bytes -= copy.file_length + DISK_BLOCK;
        self.blocks -= copy.blocks.len();
        Some(copy)
    }

    pub fn send_to_end(&mut self, pack: &str) {
        self.remove(pack).and_then(|copy| self.insert(pack, copy));
    }

    pub fn get(&self, pack: &str) -> Option<&(Turn, PackCopy)> {
        self.copies.get(pack)
    }

    pub fn change<T>(&mut self, pack: &str, change: impl FnOnce(Turn, &mut PackCopy) -> T) -> Option<T> {
        let (turn, copy) = self.copies.get_mut(pack)?;
        let (bytes, blocks) = (copy.file_length, copy.blocks.len());
        let outcome = change(*turn, copy);
        self.bytes = self.bytes + copy.file_length - bytes;
        self.blocks = self.blocks + copy.blocks.len() - blocks;
        Some(outcome)
    }

    pub fn first_in_line(&self) -> Option<(String, PackCopy)> {
        let (_, pack) = self.line.first_key_value()?;
        Some((pack.clone(), self.copies[pack].1.clone()))
    }

    pub fn packs(&self) -> impl Iterator<Item = &String> {
        self.copies.keys()
    }
}
