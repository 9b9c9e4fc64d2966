//! The requests for pages that one transaction has in flight while SQLite works on those before them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashSet;
use pagefold_format::PageNo;
use pagefold_format::row::Chain;

use crate::client::Process;
use crate::net::Call;

#[derive(Default)]
pub struct Batches {
    /// Oldest first.
    batches: Vec<Batch>,
    /// Whether one has failed. The transaction then asks for one at a time, and waits for each.
    pub has_failed: bool,
}

pub struct Batch {
    /// `None` only as it is dropped.
    call: Option<Call>,
    /// The first page of each of its chains.
    pages: HashSet<PageNo>,
    size: usize,
    process: Arc<Process>,
}

impl Batches {
    pub fn add(&mut self, call: Call, chains: &[Chain], process: &Arc<Process>) {
        process.prefetches.fetch_add(1, Relaxed);
        let pages = chains.iter().map(|chain| chain.first).collect();
        self.batches.push(Batch { call: Some(call), pages, size: size(chains), process: process.clone() });
    }

    /// A forked child leaves its parent's alone.
    pub fn follow_fork(&mut self) {
        self.batches.retain(|batch| batch.process.is_current());
    }

    pub fn len(&self) -> usize {
        self.batches.len()
    }

    /// How many pages are coming.
    pub fn size(&self) -> usize {
        self.batches.iter().map(|batch| batch.size).sum()
    }

    /// The place of the batch that brings a page.
    pub fn of(&self, page: PageNo) -> Option<usize> {
        self.batches.iter().position(|batch| batch.pages.contains(&page))
    }

    pub fn calls(&self) -> impl Iterator<Item = &Call> {
        self.batches.iter().filter_map(|batch| batch.call.as_ref())
    }

    pub fn call(&mut self, place: usize) -> Option<&mut Call> {
        self.batches.get_mut(place)?.call.as_mut()
    }

    pub fn remove(&mut self, place: usize) {
        self.batches.remove(place);
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        self.process.prefetches.fetch_sub(1, Relaxed);
        if !self.process.is_current() {
            // As with the rest of the parent's state, dropping it is not safe.
            std::mem::forget((self.call.take(), self.process.clone()));
        }
    }
}

/// How many pages some chains have.
pub fn size(chains: &[Chain]) -> usize {
    chains.iter().map(|chain| chain.length as usize).sum()
}

/// Shares chains out among batches of `most` pages. A longer chain ends there, since only the owner sees where it goes on.
pub fn split(chains: impl IntoIterator<Item = Chain>, most: usize) -> Vec<Vec<Chain>> {
    let (mut batches, mut room) = (Vec::<Vec<Chain>>::new(), 0);
    for chain in chains {
        let length = (chain.length as usize).min(most);
        if length > room {
            batches.push(Vec::new());
            room = most;
        }
        room -= length;
        if let Some(batch) = batches.last_mut() {
            batch.push(Chain { length: length as u32, ..chain });
        }
    }
    batches
}
