//! Asking for the pages that will follow a miss, in batches of which several may be in flight.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pagefold_format::row::Chain;
use pagefold_format::{Page, PageNo};
use pagefold_protocol::transaction::{Answer, Fetched, PREFETCH_BYTES, Request, Snapshot};
use pagefold_scout::{Found, Pages, Position};
use pagefold_transaction::FileState;

use super::TransactionContext;
use crate::Error;
use crate::ahead::Ahead;
use crate::batches::{size, split};
use crate::client::Process;
use crate::net::{Deadline, Lineage, Outcome};
use crate::session::ClientSession;

/// How many batches a transaction has in flight.
const MOST_BATCHES: usize = 4;
/// A process's connections share its sockets. When they have more than this many in flight together, their windows shrink.
const SIDE_BY_SIDE: usize = 4;
/// A transaction that has asked the owner less often than this, and has read few leaves, is taken for a short one.
const FEWEST_REQUESTS: usize = 2;
/// A page whose batch takes longer than this is asked for by itself, with all the care of an ordinary read.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// What a transaction has of its snapshot.
struct Holdings<'a> {
    file: &'a FileState,
    ahead: &'a Ahead,
    process: &'a Process,
    lineage: &'a Lineage,
}

impl Holdings<'_> {
    fn page(&self, number: PageNo) -> Option<Page> {
        let snapshot = self.file.snapshot().version;
        let found = self
            .ahead
            .get(number, snapshot)
            .or_else(|| self.process.cache.peek(self.lineage, number, snapshot));
        found.map(|(_, content)| content)
    }
}

impl Pages for Holdings<'_> {
    fn find(&mut self, number: PageNo) -> Found {
        match self.page(number) {
            Some(page) => Found::AtHand(page),
            None if self.ahead.batches.of(number).is_some() => Found::Coming,
            None => self.file.read_set().page(number).cloned().map_or(Found::Missing, Found::AtHand),
        }
    }
}

impl TransactionContext<'_> {
    /// If a page has to be fetched, and others are likely to follow it, fetches them with it.
    pub(super) fn prefetch_with(&mut self, file: &FileState, number: PageNo) -> Result<(), Error> {
        let ClientSession { predictor, process, remote, .. } = &*self.session;
        let ahead = &mut self.advice.ahead;
        let holdings = Holdings { file, ahead, process, lineage: remote.lineage() };
        if !predictor.is_awake() && ahead.requests < FEWEST_REQUESTS
            || holdings.page(number).is_some()
            || file.read_set().page(number).is_some()
        {
            return Ok(());
        }
        ahead.batches.follow_fork();
        let snapshot = file.snapshot();
        let (is_coming, window) = (ahead.batches.of(number).is_some(), self.window(snapshot));
        // A guess goes through all of its window again, so it waits until there is room for much.
        if !is_coming || self.advice.ahead.batches.size() <= window * 3 / 4 {
            let mut chains = self.guess(file, number, window);
            chains.retain(|chain| self.advice.ahead.batches.of(chain.first).is_none());
            let mut batches = split(chains, Self::pages_in_a_batch(snapshot));
            if is_coming {
                // What is left over will be found again, and go with more.
                batches.pop_if(|last| 2 * size(last) < Self::pages_in_a_batch(snapshot).min(window / 2));
            } else if batches.len() <= 1 || self.advice.ahead.batches.has_failed {
                let only = batches.into_iter().next().filter(|chains| size(chains) > 1);
                return self.fetch_early(snapshot, only.unwrap_or_default());
            }
            batches.into_iter().for_each(|chains| self.send_batch(snapshot, chains));
        }
        if let Some(place) = self.advice.ahead.batches.of(number) {
            self.await_batch(snapshot, place)?;
        }
        self.advice.ahead.batches.calls().for_each(|call| call.read_in_background());
        Ok(())
    }

    /// How many pages it may have asked for and not been sent.
    fn window(&self, snapshot: Snapshot) -> usize {
        let batches = &self.advice.ahead.batches;
        let of_others = self.session.process.prefetches.load(Relaxed).saturating_sub(batches.len());
        let most = Self::pages_in_a_batch(snapshot);
        let share = most * SIDE_BY_SIDE / (of_others + 1);
        share.clamp(2, most * if batches.has_failed { 1 } else { MOST_BATCHES })
    }

    /// The pages that SQLite will want next, from `missed` on.
    fn guess(&mut self, file: &FileState, missed: PageNo, window: usize) -> Vec<Chain> {
        let ClientSession { predictor, statement_prefetcher, process, remote, .. } = &mut *self.session;
        let mut scouts = std::mem::take(&mut self.advice.ahead.scouts);
        let mut holdings = Holdings { file, ahead: &self.advice.ahead, process, lineage: remote.lineage() };
        let mut by_trees = |holdings: &Holdings<'_>| match predictor.is_awake() {
            true => predictor.predict(missed, window, &|page| holdings.page(page)),
            false => Vec::new(),
        };
        let run = statement_prefetcher
            .for_scouts()
            .and_then(|(statements, functions)| Some((scouts.note_miss(statements)?, functions)));
        let (mut chains, mut has_scouted) = (Vec::new(), false);
        match run {
            Some((run, functions)) if !run.is_one_scan => {
                let report = run.explore(missed, window, &mut holdings, functions);
                if report.position != Position::Abreast {
                    chains = by_trees(&holdings);
                }
                let known: foldhash::HashSet<_> = chains.iter().map(|chain| chain.first).collect();
                chains.extend(report.wanted.into_iter().filter(|chain| !known.contains(&chain.first)));
                has_scouted = true;
            }
            _ => chains = by_trees(&holdings),
        }
        let own = chains.iter().position(|chain| chain.first == missed).map(|place| chains.remove(place));
        chains.insert(0, own.unwrap_or(Chain::single(missed)));
        (self.advice.ahead.scouts, self.advice.ahead.keeps_read_pages) = (scouts, has_scouted);
        chains
    }

    fn send_batch(&mut self, snapshot: Snapshot, chains: Vec<Chain>) {
        let batches = &mut self.advice.ahead.batches;
        if batches.has_failed {
            return;
        }
        let request = Request::Prefetch { snapshot: snapshot.version, chains: chains.clone() };
        match self.session.remote.send(&request, &mut Deadline::after(LONGEST_WAIT)) {
            Ok(call) => batches.add(call, &chains, &self.session.process),
            Err(_) => batches.has_failed = true,
        }
    }

    /// Takes a batch's pages, unless it is overdue or has failed.
    fn await_batch(&mut self, snapshot: Snapshot, place: usize) -> Result<(), Error> {
        let batches = &mut self.advice.ahead.batches;
        let outcome = loop {
            let Some(call) =
                batches.call(place).filter(|it| it.has_response() || it.sent.elapsed() < LONGEST_WAIT)
            else {
                return Ok(());
            };
            if let Some(outcome) = self.session.remote.wait(call, LONGEST_WAIT) {
                break outcome;
            }
        };
        batches.remove(place);
        let Outcome::Answered(answer) = outcome else {
            batches.has_failed = true;
            return Ok(());
        };
        self.keep_batch(snapshot, answer)
    }

    /// Fetches as many of these pages as one message holds.
    pub fn fetch_early(&mut self, snapshot: Snapshot, chains: Vec<Chain>) -> Result<(), Error> {
        if chains.is_empty() {
            return Ok(());
        }
        self.session.process.prefetches.fetch_add(1, Relaxed);
        let answer = self.read(&Request::Prefetch { snapshot: snapshot.version, chains });
        self.session.process.prefetches.fetch_sub(1, Relaxed);
        self.keep_batch(snapshot, answer?)
    }

    fn keep_batch(&mut self, snapshot: Snapshot, answer: Answer) -> Result<(), Error> {
        let Answer::Pages(pages) = answer else { return Err(Error::unexpected_answer()) };
        self.session.stats.prefetched += pages.len() as u64;
        let most = 2 * self.window(snapshot).max(Self::pages_in_a_batch(snapshot));
        pages.into_iter().try_for_each(|(number, fetched): (PageNo, Fetched)| {
            self.session.receive_page(snapshot, number, fetched.clone())?;
            self.advice.ahead.keep(number, fetched, most);
            Ok(())
        })
    }

    pub fn pages_in_a_batch(snapshot: Snapshot) -> usize {
        PREFETCH_BYTES / snapshot.shape.page_size.bytes()
    }
}
