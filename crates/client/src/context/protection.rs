//! Keeping a large transaction, or a change of the schema, from losing. All of it is advice.
//!
//! It asks the owner to keep other commits out of the trees that it has used and that the running statement names. From
//! then on it asks again before it reads the root of any other tree, and its snapshot moves forward if it can. It takes the
//! whole database instead if its trees can't be known, or if it has lost twice.

use std::time::{Duration, Instant};

use pagefold_format::{PageNo, PageSet};
use pagefold_protocol::protection::{Indexing, PagesWanted, Protection, TreeSet};
use pagefold_protocol::transaction::{AbortReason, Answer, Request, Snapshot, Want};
use pagefold_transaction::{FileState, Footing, Movable, PageSource, Transaction};

use super::TransactionContext;
use crate::advice::Turn;
use crate::{Error, Purpose};

/// A change of the schema that has begun alone lets the others in again after this long.
const MOMENT_ALONE: Duration = Duration::from_millis(50);
/// It asks again this often, since its trees go with a lapse or a failover.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// How long it waits for others where SQLite's busy handler can't be asked. It then goes on without having waited.
const UNASKED_WAIT: Duration = Duration::from_millis(500);
/// After each so many pages it looks whether the running statement is one that has been large before.
const PAGES_BETWEEN_LOOKS: usize = 16;
/// A write with too many rows for a dry run goes on beside others only if it uses fewer pages than this, and is this quick.
const FEW_PAGES: usize = 128;
const QUICK: Duration = Duration::from_millis(100);
/// An owner that has no room for the request sets no pages aside, and its other commits take the lowest. They are left this many.
const LEFT_TO_OTHERS: u32 = 256;

impl TransactionContext<'_> {
    /// The running statement is about to change the schema, or to rewrite whole trees.
    pub fn expect_bulk(&mut self) {
        self.advice.turn.is_large = true;
        // It may be over by the time that it first comes to the file.
        if let Some(trees) = self.running_trees() {
            self.advice.turn.protection.foreseen.extend(&trees);
        }
    }

    /// A write has too many rows for a dry run. If it waited until it was known to be large, it might have lost by then.
    pub(super) fn suspect_large(&mut self, statement: u64) {
        let protection = &mut self.advice.turn.protection;
        match self.session.prediction(statement, |it| *it.is_large.get_or_insert(true)) {
            true => protection.suspect.get_or_insert(statement),
            false => protection.trusted.get_or_insert(statement),
        };
    }

    /// Learns whether that was right, from a transaction that is ending.
    pub(super) fn learn_size(&mut self) {
        let turn @ Turn { protection, .. } = &self.advice.turn;
        if let Some(statement) = protection.suspect.or(protection.trusted) {
            let is_slow = protection.since.is_some_and(|since| since.elapsed() > QUICK);
            let is_large =
                turn.is_large || turn.touched() >= FEW_PAGES || is_slow || self.advice.has_counted_loss;
            self.session.prediction(statement, |it| it.is_large = Some(is_large));
        }
    }

    /// Asks for protection if that is due, after a writer has dealt with one more page.
    pub(super) fn keep_protected(&mut self, file: &mut Movable<'_>) {
        self.keep_through_pauses(file);
        let Self { session, advice, .. } = self;
        let turn = &mut advice.turn;
        if let Some(asked) = turn.protection.asked {
            if turn.protection.is_due || asked.elapsed() > ASK_AGAIN_AFTER {
                self.protect(file, None);
            }
            return;
        }
        if turn.touched() % PAGES_BETWEEN_LOOKS == 0 && !turn.is_large && turn.protection.suspect.is_none() {
            let statement = session.statement_prefetcher.statements().and_then(|it| it.fingerprint());
            match statement.and_then(|it| session.prediction(it, |it| it.is_large)) {
                Some(true) => turn.protection.suspect = statement,
                Some(false) => turn.protection.trusted = statement,
                None => {}
            }
        }
        if turn.touched() >= FEW_PAGES {
            turn.protection.suspect = turn.protection.suspect.or(turn.protection.trusted);
        }
        if turn.is_large || turn.protection.suspect.is_some() || turn.has_been_alone_for(MOMENT_ALONE) {
            self.protect(file, None);
        }
    }

    /// Whether it is due to ask, and could move, now that a statement is starting.
    pub fn lacks_trees(&self, file: &FileState) -> bool {
        let Turn { protection, is_large, .. } = &self.advice.turn;
        let is_new = |root| {
            !protection.trees.used.contains(root)
                && file.sequence_table().is_none_or(|it| it.root().0 != root)
        };
        (*is_large || protection.suspect.is_some())
            && file.is_writing()
            && !file.view().is_exact()
            && !(protection.is_whole || self.reservation.is_held || file.status().has_failed())
            && self.running_trees().is_some_and(|trees| {
                (protection.asked.is_some() || !trees.written.is_empty()) && trees.used.iter().any(is_new)
            })
    }

    /// Asks for that statement's trees before it has read a page, which is when the snapshot can best move.
    pub fn protect_ahead(&mut self, transaction: &mut Transaction) {
        if self.running_trees().is_some_and(|trees| !trees.written.is_empty())
            && self.advice.turn.protection.asked.is_none()
        {
            transaction.go_as_pages(self);
        }
        // It may have asked for them while SQLite's cache was being flushed, when it could not move.
        let protection = &mut self.advice.turn.protection;
        protection.foreseen.extend(&std::mem::take(&mut protection.trees));
        transaction.between_pages(|file| self.protect(file, None));
    }

    fn running_trees(&self) -> Option<TreeSet> {
        self.session.statement_prefetcher.statements()?.trees()
    }

    /// Asks before a page is read, which may be the root of a tree that it does not have yet.
    pub(super) fn protect_before(&mut self, file: &mut Movable<'_>, number: PageNo) {
        let protection = &self.advice.turn.protection;
        if protection.asked.is_some()
            && file.catalog().is_some_and(|catalog| catalog.roots.contains(number.0))
            && !protection.trees.used.contains(number.0)
        {
            self.protect(file, Some(number));
        }
    }

    /// Asks for all the trees that it has used or is about to, or else that nobody commit before it.
    pub(super) fn protect(&mut self, file: &mut Movable<'_>, next_root: Option<PageNo>) {
        if file.status().has_failed() || self.reservation.is_held || self.advice.turn.protection.is_whole {
            return;
        }
        // If the owner can't be reached, the commit will say so.
        if let Err(error) = self.trees_of(file, next_root).and_then(|trees| match trees {
            Some(trees) => self.ask_for_trees(file, trees),
            None => self.ask_for_database(file),
        }) {
            file.fail(error);
        }
        self.keep_through_pauses(file);
    }

    /// Has the heartbeat keep what it has asked for. A small change of the schema costs less to repeat than to wait for.
    fn keep_through_pauses(&mut self, file: &FileState) {
        let turn @ Turn { protection, .. } = &self.advice.turn;
        let has_much_to_lose = turn.has_done_much() || protection.suspect.is_some();
        if (protection.asked.is_some() || protection.is_whole) && has_much_to_lose && file.is_writing() {
            self.session.remote.keep_protection();
        }
    }

    /// `None` if it needs the whole database.
    fn trees_of(
        &mut self,
        file: &mut Movable<'_>,
        next_root: Option<PageNo>,
    ) -> Result<Option<TreeSet>, Error> {
        let (session, turn) = (&*self.session, &self.advice.turn);
        let running = self.running_trees();
        let may_share = running.is_some()
            && match session.retry_state.needs_protection() {
                // It has had all of the lost attempt's trees from its start.
                true => turn.is_alone && turn.losses() == 1,
                false => !turn.is_alone || self.advice.purpose == Some(Purpose::Bulk),
            };
        let has_trees = turn.protection.asked.is_some();
        if !(has_trees || may_share) || !file.read_catalog(self)? {
            return Ok(None);
        }
        self.spare_table(file)?;
        let mut trees = running.unwrap_or_default();
        trees.extend(&self.advice.turn.protection.trees);
        trees.extend(&self.advice.turn.protection.foreseen);
        trees.extend(&file.trees_of_rows());
        trees.used.extend(file.catalog().iter().flat_map(|it| &it.roots & file.read_set().reads()));
        if self.session.retry_state.is_retry() {
            trees.used.extend(file.catalog().iter().flat_map(|it| &it.roots & &self.session.lost_reads));
        }
        trees.used.extend(next_root.map(|root| root.0));
        if let Some(sequences) = file.sequence_table() {
            trees.used.remove(sequences.root().0);
            trees.written.remove(sequences.root().0);
        }
        for recipe in file.sparing_statements() {
            trees.used.remove(recipe.table.0);
        }
        Ok(Some(trees))
    }

    fn ask_for_database(&mut self, file: &mut Movable<'_>) -> Result<(), Error> {
        self.advice.turn.protection.is_whole = true;
        if std::mem::replace(&mut self.advice.turn.is_alone, true) {
            return Ok(());
        }
        let mut busy_handler = Some(self.session.process.network.timeout);
        self.advisory_lock(file, Want::Protection, &mut || busy_handler.take()).map(drop)
    }

    fn ask_for_trees(&mut self, file: &mut Movable<'_>, trees: TreeSet) -> Result<(), Error> {
        let protection = &self.advice.turn.protection;
        let asked = protection.asked.filter(|_| protection.trees == trees);
        if !protection.is_due && asked.is_some_and(|asked| asked.elapsed() <= ASK_AGAIN_AFTER) {
            return Ok(());
        }
        let (snapshot, seen) = (file.snapshot().version, self.session.seen());
        let (reads, anchors) = (PageSet::from([PageNo::FIRST.0]), PageSet::new());
        let is_large = self.advice.turn.has_done_much();
        let indexing = file.sparing_statements().next().map(|_| Indexing::CatchingUp);
        let mut wanted = Protection {
            trees: trees.clone(),
            snapshot,
            seen,
            reads,
            anchors,
            ceiling: 0,
            is_large,
            indexing,
        };
        if asked.is_none() {
            Footing { reads: wanted.reads, anchors: wanted.anchors, ceiling: wanted.ceiling } =
                file.footing(self)?;
        }
        self.advice.turn.note_request();
        let (request, mut allowed) = (Request::Protect(wanted.into()), Some(UNASKED_WAIT));
        let answer = match self.busy_handler.take() {
            Some(busy_handler) => {
                let answer = self.await_turn(file, &request, busy_handler);
                self.busy_handler = Some(busy_handler);
                answer
            }
            None => self.await_turn(file, &request, &mut || allowed.take()),
        };
        let turn = &mut self.advice.turn;
        (turn.is_alone, turn.protection.trees, turn.protection.asked) = (false, trees, Some(Instant::now()));
        turn.protection.is_due = false;
        turn.protection.since.get_or_insert_with(Instant::now);
        match answer {
            Ok(Answer::Granted { moved: Some((snapshot, changes)), .. }) => {
                self.session.advance(&changes);
                file.move_with_rows(snapshot, self)?;
            }
            // An owner that has no room for this may well take the commit.
            Ok(Answer::Granted { .. } | Answer::Lost(AbortReason::NoTurn)) | Err(Error::Busy(_)) => {}
            // The commit will say that.
            Err(Error::ReadOnly) => {}
            Ok(Answer::Lost(loss)) => file.lose(loss, self),
            other => return other.and(Err(Error::unexpected_answer())),
        }
        Ok(())
    }

    /// As [`Advisor::places_for`](pagefold_transaction::Advisor::places_for).
    pub(super) fn ask_for_places(
        &mut self,
        file: &FileState,
        own: &PageSet,
        count: u32,
    ) -> Result<PageSet, Error> {
        let wanted =
            PagesWanted { snapshot: file.snapshot().version, own: own.clone(), count, is_more: false };
        self.advice.turn.note_request();
        match self.session.remote.ask(&Request::SetAside(wanted)) {
            Ok(Answer::FreePages(pages)) => Ok(pages),
            Err(Error::Busy(_)) if own.is_empty() => self.guess_places(file.snapshot(), count),
            Err(Error::Busy(_)) => Ok(own.clone()),
            other => other.and(Err(Error::unexpected_answer())),
        }
    }

    /// The same from an owner that has no room for the request.
    fn guess_places(&mut self, snapshot: Snapshot, count: u32) -> Result<PageSet, Error> {
        let newest = match self.newest_snapshot() {
            // An overloaded owner turns new readers away. That must not cost a large transaction its commit.
            Err(Error::Busy(_)) => snapshot,
            newest => newest?,
        };
        let longest = newest.shape.page_count.max(snapshot.shape.page_count);
        // One more, in case the lock page is among them.
        let end = longest.saturating_add(LEFT_TO_OTHERS).saturating_add(count).min(u32::MAX - 2) + 1;
        let mut places = self.vacant_pages(newest, end)?;
        places.remove_smallest(LEFT_TO_OTHERS.into());
        Ok(places & self.vacant_pages(snapshot, end)?)
    }

    /// The pages up to `end` that have no content in a version: its holes, and those past its last page.
    fn vacant_pages(
        &mut self,
        Snapshot { version, shape, .. }: Snapshot,
        end: u32,
    ) -> Result<PageSet, Error> {
        let mut pages = if shape.free_count > 0 { self.free_pages(version)? } else { PageSet::new() };
        pages.insert_range(shape.page_count.saturating_add(1)..=end);
        pages.remove(shape.page_size.lock_page().0);
        Ok(pages)
    }
}
