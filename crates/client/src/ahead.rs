//! Fetching pages before SQLite asks for them. Only asking puts a page in the read set.

use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use pagefold_format::row::Chain;
use pagefold_format::{Key, Page, PageNo, Version};
use pagefold_protocol::transaction::{Answer, Fetched, Lookup, PREFETCH_BYTES, Request};

use crate::statement_prefetch::Occasion;
use crate::{Connection, Error};

/// A process's connections share its sockets. When more than this many prefetch at once, their batches shrink.
const SIDE_BY_SIDE: usize = 4;

/// Pages that were fetched early and are not read yet.
///
/// The process's cache has them too, if it will take them. They are read from here so that it does not mistake
/// a scan for pages in demand, and so that a small cache or an old snapshot can't lose them.
#[derive(Default)]
pub struct Ahead {
    prefetched: HashMap<PageNo, Fetched>,
    foreseen: HashMap<PageNo, Fetched>,
}

impl Ahead {
    fn get(&self, number: PageNo, snapshot: Version) -> Option<(Version, Page)> {
        let page = self.foreseen.get(&number).or_else(|| self.prefetched.get(&number));
        let page = page.filter(|page| (page.written..=page.until).contains(&snapshot))?;
        Some((page.written, page.content.clone()))
    }

    /// Says whether the page had been prefetched.
    pub fn remove(&mut self, number: PageNo) -> bool {
        self.foreseen.remove(&number);
        self.prefetched.remove(&number).is_some()
    }
}

impl Connection {
    /// A page of the snapshot that is in memory, and the version that wrote it.
    pub(crate) fn cached(&self, number: PageNo) -> Option<(Version, Page)> {
        let (database, snapshot) = (self.remote.database(), self.snapshot.version);
        self.ahead.get(number, snapshot).or_else(|| self.process.cache.get(database, number, snapshot))
    }

    /// If a page has to be fetched, and others are likely to follow it, fetches them all.
    pub(crate) fn prefetch(&mut self, number: PageNo) -> Result<(), Error> {
        if !self.predictor.is_awake() {
            return Ok(());
        }
        let most = self.pages_in_a_batch();
        let Self { predictor, ahead, process, .. } = self;
        let (database, snapshot) = (self.remote.database(), self.snapshot.version);
        let at_hand = |page| {
            let found = ahead.get(page, snapshot).or_else(|| process.cache.peek(database, page, snapshot));
            found.map(|(_, content)| content)
        };
        if at_hand(number).is_some() || self.read_set.page(number).is_some() {
            return Ok(());
        }
        let window = most / 2 * SIDE_BY_SIDE / SIDE_BY_SIDE.max(process.prefetches.load(Relaxed) + 1);
        let chains = predictor.predict(number, window.max(1), &at_hand);
        self.fetch_early(chains)
    }

    /// Fetches as many of these pages as one message holds.
    pub(crate) fn fetch_early(&mut self, chains: Vec<Chain>) -> Result<(), Error> {
        if chains.is_empty() {
            return Ok(());
        }
        if self.ahead.prefetched.len() > 2 * self.pages_in_a_batch() {
            self.ahead.prefetched.clear();
        }
        self.process.prefetches.fetch_add(1, Relaxed);
        let answer = self.remote.ask(&Request::Prefetch { snapshot: self.snapshot.version, chains });
        self.process.prefetches.fetch_sub(1, Relaxed);
        let Answer::Pages(pages) = answer? else { return Err(Error::unexpected_answer()) };
        self.stats.prefetched += pages.len() as u64;
        for (number, fetched) in pages {
            self.receive_page(number, fetched.clone())?;
            self.ahead.prefetched.insert(number, fetched);
        }
        Ok(())
    }

    /// Fetches a page along with the others that the running statement will need, if any are known.
    pub(crate) fn look_ahead(&mut self, number: PageNo) -> Result<(), Error> {
        let snapshot = self.snapshot.version;
        let mut lookups = self.lookups(Occasion::Fetch(number), snapshot);
        if lookups.is_empty() {
            return Ok(());
        }
        if lookups.iter().all(|lookup| lookup.from != number) {
            lookups.push(Lookup {
                tree: number,
                from: number,
                is_cached: false,
                key: Key::default(),
                table: None,
            });
        }
        match self.remote.ask(&Request::LookUp { snapshot, lookups })? {
            Answer::Pages(pages) => self.keep_ahead(pages),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Takes the pages that lookups have led to.
    pub(crate) fn keep_ahead(&mut self, pages: Vec<(PageNo, Fetched)>) -> Result<(), Error> {
        if self.ahead.foreseen.len() > self.pages_in_a_batch() {
            self.ahead.foreseen.clear();
        }
        self.stats.foreseen += pages.len() as u64;
        for (number, fetched) in pages {
            self.receive_page(number, fetched.clone())?;
            self.ahead.foreseen.insert(number, fetched);
        }
        Ok(())
    }

    pub(crate) fn pages_in_a_batch(&self) -> usize {
        PREFETCH_BYTES / self.snapshot.shape.page_size.bytes()
    }
}
