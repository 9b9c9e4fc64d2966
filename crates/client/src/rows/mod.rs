//! Transactions that are validated by the rows that they read, and commit as the rows that they changed.
//!
//! Before a statement runs, SQLite is made to write out and forget its cache, and a dry run of its program says which
//! ranges of keys it will read (`planning`). The pages that SQLite then uses are not counted as reads. Afterwards its
//! cache is emptied again, and the pages that it wrote are compared with what they were (`bracket`), which gives the
//! statement's changes.
//!
//! Whatever SQLite does to the file outside such a bracket, or in one that can't be trusted, is an ordinary use of
//! pages. An ordinary read joins the transaction's read set, with all that its own pages were made from if it is of one
//! of those. After an ordinary write, the whole transaction goes as pages. So hearing of nothing is always safe.

mod bracket;
mod guarantee;
mod habits;
mod ids;
mod planning;
mod rendering;
mod source;
mod terms;

use pagefold_bytecode::{Environment, Read, Unsupported};
use pagefold_format::btree::{Kind, Node};
use pagefold_format::tree::{Action, Change};
use pagefold_format::{Page, PageNo};
use pagefold_protocol::rows::{
    Grant, MOST_CHANGED_BYTES, MOST_RANGES, MOST_ROWS, Need, Needs, RangeRead, Rows, Terms,
};

use self::bracket::Bracket;
pub use self::guarantee::LONGEST_GUARANTEED;
pub use self::habits::RowHabits;
use self::ids::IdState;
use self::planning::Planner;
pub use self::planning::Statement;
use self::rendering::Rendering;
use self::source::{BasePages, Layer, OnMiss, Source};
pub use self::terms::KnownTerms;
use crate::{Connection, Error, Patience, Purpose};

/// The part of a transaction that is about rows.
pub struct RowTransaction {
    terms: Terms,
    /// Whether its writes go as pages after all. Its later statements are then ordinary ones.
    is_paged: bool,
    /// Whether a statement has been ordinary.
    has_ordinary_reads: bool,
    /// Whether the process has learned from its loss. What it does after that says nothing of its kind.
    has_taught: bool,
    /// Whether the owner has promised that its one statement will meet no conflict.
    is_guaranteed: bool,
    /// The fingerprint of its first statement, by which transactions of its kind are known.
    kind: Option<u64>,
    base: BasePages,
    /// What it has read, each with the fingerprint of the statement that did.
    ranges: Vec<(u64, RangeRead)>,
    rows_left: usize,
    locks: Vec<Need>,
    ids: IdState,
    changes: Vec<Change>,
    rendering: Rendering,
    savepoints: Vec<Savepoint>,
    running: Option<Running>,
}

enum Running {
    Statement(Box<Bracket>),
    /// `ROLLBACK TO`, and whether it has written a page.
    Undo(bool),
}

#[derive(Clone, Default)]
struct Savepoint {
    name: Vec<u8>,
    changes: usize,
    generation: u32,
}

/// Why a statement is not validated by its rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Setback {
    /// It is of a kind that can't be. It runs as an ordinary one.
    Unsupported(Unsupported),
    /// SQLite is about to find that the schema has changed.
    Stale,
    /// The transaction has lost, or goes as pages. The statement runs as an ordinary one.
    Lost,
    /// SQLite must be shown no more of this transaction.
    Fatal(Error),
}

impl From<Unsupported> for Setback {
    fn from(reason: Unsupported) -> Self {
        Self::Unsupported(reason)
    }
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Self::Fatal(error)
    }
}

/// A statement's guess at its needs, made before its transaction has a snapshot, and what came of it.
pub struct Opening {
    pub fingerprint: u64,
    pub needs: Needs,
    pub grant: Grant,
}

impl RowTransaction {
    pub fn new(terms: Terms) -> Self {
        Self {
            terms,
            is_paged: false,
            has_ordinary_reads: false,
            has_taught: false,
            is_guaranteed: false,
            kind: None,
            base: BasePages::default(),
            ranges: Vec::new(),
            rows_left: MOST_ROWS,
            locks: Vec::new(),
            ids: IdState::default(),
            changes: Vec::new(),
            rendering: Rendering::default(),
            savepoints: Vec::new(),
            running: None,
        }
    }

    /// Whether it has read or written anything as rows, so that only it knows whether its snapshot may move.
    pub fn has_begun(&self) -> bool {
        !self.ranges.is_empty() || !self.changes.is_empty() || !self.ids.floors().is_empty()
    }

    pub fn is_paged(&self) -> bool {
        self.is_paged
    }

    /// Whether the pages that SQLite now uses are accounted for as rows.
    pub fn is_in_statement(&self) -> bool {
        self.running.is_some()
    }

    /// Whether SQLite's journal holds pages that no longer fit the rest.
    pub fn has_outlived_journal(&self) -> bool {
        self.rendering.generation() > 0
    }

    /// The snapshot has moved while nothing had been read as rows.
    pub fn forget_pages(&mut self) {
        self.base = BasePages::default();
    }

    /// Fails if it has changed nothing, and yet is not as good as a reader of its snapshot. That is so if it was given
    /// an exact id that counts on commits still to come, even one that it has undone.
    pub fn check_as_reader(&self) -> Result<(), Error> {
        if self.ids.counts_on_others() { Err(cannot_go_on()) } else { Ok(()) }
    }

    /// What its commit carries.
    pub fn to_commit(&self) -> Rows {
        Rows {
            ranges: self.ranges.iter().map(|(_, range)| range.clone()).collect(),
            floors: self.ids.floors().to_vec(),
            changes: if self.is_paged { Vec::new() } else { self.changes.clone() },
        }
    }

    /// Gets ready for a statement. SQLite's cache must be empty.
    pub fn begin_statement(
        &mut self,
        connection: &mut Connection,
        statement: Statement<'_>,
        environment: &mut impl Environment,
        patience: &mut dyn Patience,
    ) -> Result<(), Setback> {
        // The fence before this statement may have been the first sign that an ordinary one has written.
        if self.is_paged {
            return Err(Setback::Lost);
        }
        let key = (connection.remote.database(), statement.fingerprint);
        let opening =
            connection.opening.take().filter(|opening| opening.fingerprint == statement.fingerprint);
        if self.kind.is_none()
            && opening.is_none()
            && !connection.process.row_habits.with(key, |it| it.should_try_rows())
        {
            self.is_paged = true;
            return Err(Setback::Lost);
        }
        self.kind.get_or_insert(statement.fingerprint);
        let mut planner = Planner { connection, rows: self, statement };
        if let Some(Opening { needs, grant, .. }) = opening {
            planner.take_grant(&needs, &grant);
        }
        let bracket = planner.plan(environment, patience)?;
        self.running = Some(Running::Statement(bracket.into()));
        Ok(())
    }

    /// Takes what a statement has done. SQLite must have written all of its pages out. `steps` is its count of
    /// opcodes, which is not known of one that is committing.
    pub fn end_statement(&mut self, connection: &mut Connection, steps: Option<u32>) -> Result<(), Setback> {
        let is_committing = steps.is_none();
        let Some(Running::Statement(bracket)) = &self.running else { return Ok(()) };
        let is_as_foretold = steps.is_none_or(|steps| bracket.footprint.allows_steps(steps));
        let effect = bracket.effect(&connection.buffer.blocks, &self.base, connection.highest_page());
        let late_reads = effect.as_ref().and_then(|effect| bracket.footprint.late_reads(&effect.changes));
        let late_ranges = late_reads.and_then(|reads| self.digest(connection, reads));
        let Some((effect, late_ranges)) = effect.filter(|_| is_as_foretold).zip(late_ranges) else {
            self.abandon_statement(connection)?;
            return Err(Unsupported::Mismatch.into());
        };
        let Some(Running::Statement(bracket)) = self.running.take() else {
            unreachable!("it has just matched")
        };
        let Bracket { fingerprint, ranges, mut cleanup, pages, .. } = *bracket;
        self.ranges.extend(ranges.into_iter().chain(late_ranges).map(|range| (fingerprint, range)));
        if pages.has_writes() {
            let stored = pages.all().iter().copied().filter(|number| self.base.get(*number).is_some());
            self.rendering.extend(stored, effect.has_freed);
        }
        // A sequence that the statement has raised is as it should be.
        let is_raised = |mark: &Change| {
            effect
                .changes
                .iter()
                .any(|it| it.action == Action::Raise && (&it.tree, it.rowid) == (&mark.tree, mark.rowid))
        };
        cleanup.retain(|mark| !is_raised(mark));
        self.changes.extend(effect.changes);
        if !cleanup.is_empty()
            && !is_committing
            && !self.rendering.amend(connection, &mut self.base, &cleanup)?
        {
            return Err(Setback::Fatal(cannot_go_on()));
        }
        let bytes: usize = self.changes.iter().map(|change| change.record.len()).sum();
        if self.changes.len() > MOST_RANGES || bytes > MOST_CHANGED_BYTES {
            self.go_as_pages(connection);
        }
        Ok(())
    }

    /// What the snapshot holds in ranges that SQLite has just read. `None` if that is too much, or can't be had.
    fn digest(&mut self, connection: &mut Connection, reads: Vec<Read>) -> Option<Vec<RangeRead>> {
        let Some(Running::Statement(bracket)) = &self.running else { return None };
        if !reads.is_empty() && self.ranges.len() + bracket.ranges.len() + reads.len() > MOST_RANGES {
            return None;
        }
        let mut source = Source::new(connection, &mut self.base, Layer::Snapshot, OnMiss::Fetch);
        let digest = |Read { tree, range, keys_only, .. }| {
            let digest = tree.digest(&range, keys_only, &mut self.rows_left, &mut source).ok()?;
            Some(RangeRead { tree, range, keys_only, digest })
        };
        reads.into_iter().map(digest).collect()
    }

    /// Takes back the preparations for a statement that has stopped before it used any page.
    pub fn cancel_statement(&mut self, connection: &mut Connection) -> Result<(), Setback> {
        let is_unused =
            |running: &mut Running| matches!(running, Running::Statement(it) if it.pages.all().is_empty());
        let Some(Running::Statement(bracket)) = self.running.take_if(is_unused) else {
            return self.abandon_statement(connection);
        };
        bracket.footprint.assignments.iter().for_each(|it| self.ids.put_back(it.table, it.count));
        let is_clean = bracket.cleanup.is_empty()
            || self.rendering.amend(connection, &mut self.base, &bracket.cleanup)?;
        if is_clean { Ok(()) } else { Err(Setback::Fatal(cannot_go_on())) }
    }

    /// Counts all that the running statement has done so far as an ordinary use of pages.
    pub fn abandon_statement(&mut self, connection: &mut Connection) -> Result<(), Setback> {
        let bracket = match self.running.take() {
            None => return Ok(()),
            Some(Running::Statement(_)) if self.is_guaranteed => {
                return Err(Setback::Fatal(self.break_guarantee(connection)));
            }
            Some(Running::Statement(bracket)) => bracket,
            Some(Running::Undo(_)) if self.has_outlived_journal() => {
                return Err(Setback::Fatal(cannot_go_on()));
            }
            Some(Running::Undo(_)) => {
                self.go_as_pages(connection);
                return Ok(());
            }
        };
        for number in bracket.pages.all() {
            self.base.get(*number).inspect(|page| connection.trail.add(*number, page));
        }
        self.depend_on_sources(connection);
        if bracket.pages.has_writes() {
            self.go_as_pages(connection);
        }
        // The mark for a ticket is still there, where the next statement could see it.
        if bracket.cleanup.is_empty() { Ok(()) } else { Err(Setback::Fatal(cannot_go_on())) }
    }

    /// SQLite has read one of the transaction's own pages.
    pub fn note_own_read(&mut self, connection: &mut Connection, number: PageNo) {
        match &mut self.running {
            Some(Running::Statement(bracket)) => bracket.pages.note_read(number),
            Some(Running::Undo(_)) => {}
            None => self.depend_on_sources(connection),
        }
    }

    /// A stored page for the running statement.
    pub fn read_stored(
        &mut self,
        connection: &mut Connection,
        number: PageNo,
    ) -> Result<Option<Page>, Error> {
        if self.base.get(number).is_none() {
            connection.prefetch(number)?;
        }
        let Some(page) =
            Source::new(connection, &mut self.base, Layer::Snapshot, OnMiss::Fetch).stored(number)?
        else {
            return Ok(None);
        };
        if let Some(Running::Statement(bracket)) = &mut self.running {
            bracket.pages.note_read(number);
        }
        // A digest covers a row's cell. What lies beyond that is validated by its pages.
        if matches!(
            Node::new(number, &page, connection.highest_page()).kind(),
            Kind::Overflow | Kind::Uncertain
        ) {
            if self.is_guaranteed {
                return Err(self.break_guarantee(connection));
            }
            connection.trail.add(number, &page);
        }
        Ok(Some(page))
    }

    /// SQLite has read a stored page outside any bracket.
    pub fn note_ordinary_read(&mut self) {
        self.has_ordinary_reads = true;
    }

    /// SQLite is about to write a page, of which the transaction's own version so far is `before`.
    pub fn note_write(&mut self, connection: &mut Connection, number: PageNo, before: Option<Page>) {
        match &mut self.running {
            Some(Running::Statement(bracket)) => bracket.pages.note_write(number, before),
            Some(Running::Undo(has_written)) => *has_written = true,
            None => self.go_as_pages(connection),
        }
    }

    fn depend_on_sources(&mut self, connection: &mut Connection) {
        self.has_ordinary_reads = true;
        for number in self.rendering.sources().iter().map(PageNo) {
            let page = self.base.get(number).expect("what a rendering was made from stays in the base");
            connection.trail.add(number, page);
        }
    }

    /// From now on its writes are its pages. Its ranges are still checked.
    pub fn go_as_pages(&mut self, connection: &mut Connection) {
        if std::mem::replace(&mut self.is_paged, true) {
            return;
        }
        self.depend_on_sources(connection);
        if self.rendering.is_synthetic() || self.ids.has_gap() {
            connection.failure.get_or_insert_with(cannot_go_on);
        }
    }

    /// The writes have been rolled back. An open cursor may go on with the snapshot, and so with what has been read.
    pub fn roll_back(&mut self) {
        (self.is_paged, self.running) = (true, None);
        self.changes.clear();
        self.savepoints.clear();
        self.rendering = Rendering::default();
    }

    pub fn open_savepoint(&mut self, name: &[u8]) {
        self.savepoints.push(Savepoint {
            name: name.to_vec(),
            changes: self.changes.len(),
            generation: self.rendering.generation(),
        });
    }

    pub fn release_savepoint(&mut self, name: &[u8]) {
        self.savepoints.truncate(self.place_of(name).unwrap_or(0));
    }

    /// One that is not known was opened before the transaction read anything.
    fn place_of(&self, savepoint: &[u8]) -> Option<usize> {
        self.savepoints.iter().rposition(|it| it.name.eq_ignore_ascii_case(savepoint))
    }

    /// `ROLLBACK TO` is about to run. SQLite's cache must be empty.
    pub fn begin_undo(&mut self) {
        self.running = Some(Running::Undo(false));
    }

    /// It has run, and names the savepoint if it succeeded. SQLite's cache must be empty again.
    pub fn end_undo(&mut self, connection: &mut Connection, savepoint: Option<&[u8]>) -> Result<(), Setback> {
        let Some(name) = savepoint else {
            self.running.take_if(|running| matches!(running, Running::Undo(false)));
            return self.abandon_statement(connection);
        };
        self.running = None;
        let place = self.place_of(name);
        let savepoint = place.map(|place| self.savepoints[place].clone()).unwrap_or_default();
        self.savepoints.truncate(place.map_or(0, |place| place + 1));
        self.changes.truncate(savepoint.changes);
        // If the pages have been made anew since, what SQLite has put back belongs to an older rendering.
        let is_right = savepoint.generation == self.rendering.generation()
            || !self.is_paged && self.rendering.redo(connection, &mut self.base, &self.changes)?;
        if is_right { Ok(()) } else { Err(Setback::Fatal(cannot_go_on())) }
    }

    /// Teaches the process from a transaction that has run to its end.
    pub fn learn(&self, connection: &Connection) {
        let (habits, database) = (&connection.process.row_habits, connection.remote.database());
        if let Some(kind) = self.kind.filter(|_| !self.terms.is_forced) {
            habits.with((database, kind), |habit| habit.learn_outcome(self.is_paged));
        }
        let keys: Vec<_> = self.changes.iter().map(|change| (change.tree.root, change.key())).collect();
        for run in self.ranges.chunk_by(|(a, one), (b, other)| (a, one.tree.root) == (b, other.tree.root)) {
            let (statement, RangeRead { tree, .. }) = &run[0];
            let is_changed = |(_, read): &(u64, RangeRead)| {
                keys.iter().any(|(root, key)| *root == tree.root && tree.order.overlap(key, &read.range))
            };
            habits.with((database, *statement), |habit| {
                habit.tree(tree.root).committed(run.iter().any(is_changed))
            });
        }
        self.learn_ids(connection);
    }

    fn learn_shortfall(&self, connection: &Connection, table: PageNo) {
        let Some((statement, count)) = self.ids.usage_of(table) else { return };
        connection.process.row_habits.with((connection.remote.database(), statement), |habit| {
            // Loose tickets are for the most that it has been seen to take.
            match self.ids.is_loose(table) {
                true => habit.ids(table).took(2 * count),
                false => habit.ids(table).fell_short(),
            }
        });
    }

    fn learn_ids(&self, connection: &Connection) {
        for (statement, table, count) in self.ids.usage() {
            connection
                .process
                .row_habits
                .with((connection.remote.database(), statement), |habit| habit.ids(table).took(count));
        }
    }

    /// Teaches it from one that has lost on this page, or in the tree whose root that is.
    pub fn learn_from_loss(&mut self, connection: &Connection, root: PageNo) {
        // A change of the schema makes every kind of transaction lose.
        if std::mem::replace(&mut self.has_taught, true) || root == PageNo::FIRST {
            return;
        }
        if let Some(kind) = self.kind {
            let needed_pages = self.is_paged
                || self.has_ordinary_reads && self.ranges.iter().all(|(_, it)| it.tree.root != root);
            connection
                .process
                .row_habits
                .with((connection.remote.database(), kind), |it| it.learn_outcome(needed_pages));
        }
        for (statement, _) in self.ranges.iter().filter(|(_, range)| range.tree.root == root) {
            connection
                .process
                .row_habits
                .with((connection.remote.database(), *statement), |habit| habit.tree(root).lost());
        }
    }
}

/// For a transaction that has counted on being validated by rows, and then has done something that can't be.
fn cannot_go_on() -> Error {
    Error::Conflict { page: PageNo::FIRST, what: "the database".into() }
}

impl Connection {
    /// Whether the next transaction that writes is likely to be validated by rows.
    pub fn expects_rows(&self) -> bool {
        self.last_terms.is_some()
    }

    /// Whether a transaction that begins for this purpose would be taken for a writer's.
    pub fn may_write(&self, purpose: Purpose) -> bool {
        !self.read_only
            && self.streak.clone().begin(purpose, &self.process.habits).is_some_and(|it| !it.alone)
    }

    /// Whether the open transaction's next statement may be.
    pub fn tracks_rows(&self) -> bool {
        self.failure.is_none() && self.rows.as_ref().is_some_and(|rows| !rows.is_paged)
    }

    /// Whether the pages that SQLite now uses are accounted for as rows.
    pub fn is_in_statement(&self) -> bool {
        self.rows.as_deref().is_some_and(RowTransaction::is_in_statement)
    }

    /// Whether it needs to hear of its savepoints.
    pub fn tracks_savepoints(&self) -> bool {
        self.rows.as_ref().is_some_and(|rows| !rows.is_paged || rows.has_outlived_journal())
    }

    /// Whether SQLite's journal holds pages that would not fit the rest, were it to put them back.
    pub fn has_outlived_journal(&self) -> bool {
        self.rows.as_deref().is_some_and(RowTransaction::has_outlived_journal)
    }

    /// Guesses what the statement that is about to begin a transaction needs, so that one request can do both.
    pub fn foresee(&mut self, statement: Statement<'_>, environment: &mut impl Environment) {
        let (database, terms) = (self.remote.database(), self.last_terms);
        let Some((terms, seen)) =
            terms.zip(self.process.cache.seen(database)).filter(|_| self.process.is_current())
        else {
            return;
        };
        if !self.process.row_habits.with((database, statement.fingerprint), |habit| habit.should_try_rows()) {
            return;
        }
        let last = std::mem::replace(&mut self.snapshot.version, seen);
        let needs = Planner { connection: self, rows: &mut RowTransaction::new(terms), statement }
            .guess_needs(environment);
        self.snapshot.version = last;
        self.opening =
            needs.map(|needs| Opening { fingerprint: statement.fingerprint, needs, grant: Grant::default() });
    }

    /// Gets ready for a statement that is to be validated by its rows. SQLite's cache must be empty.
    pub fn begin_statement(
        &mut self,
        statement: Statement<'_>,
        environment: &mut impl Environment,
        patience: &mut dyn Patience,
    ) -> Result<(), Setback> {
        self.follow_fork()?;
        self.renew_turn();
        let begun = self
            .with_rows(|rows, connection| rows.begin_statement(connection, statement, environment, patience));
        begun.unwrap_or(Err(Setback::Lost))
    }

    /// Takes what that statement has done, once SQLite has written it all out. `steps` is its count of opcodes,
    /// unless it is committing.
    pub fn end_statement(&mut self, steps: Option<u32>) -> Result<(), Setback> {
        let was_running = self.rows.as_deref().is_some_and(RowTransaction::is_in_statement);
        let ended = self.settle(|rows, connection| rows.end_statement(connection, steps));
        if ended.is_ok() && was_running {
            self.stats.row_statements += 1;
            self.fallbacks.note_success();
        }
        ended
    }

    /// Says that it has stopped before it used any page.
    pub fn cancel_statement(&mut self) -> Result<(), Setback> {
        self.settle(RowTransaction::cancel_statement)
    }

    /// Has that statement validated by its pages after all.
    pub fn abandon_statement(&mut self) -> Result<(), Setback> {
        self.settle(RowTransaction::abandon_statement)
    }

    /// Notes that a statement is validated by its pages, where it might have been by its rows. The owner is told
    /// `statement`, which must have no values in it.
    pub fn note_fallback(&mut self, statement: &str, reason: &str) {
        self.stats.page_statements += 1;
        self.fallbacks.note(statement, reason);
    }

    /// Why that last happened.
    pub fn last_fallback(&self) -> &str {
        self.fallbacks.last_reason()
    }

    /// Has the transaction's writes go as pages.
    pub fn go_as_pages(&mut self) {
        self.with_rows(RowTransaction::go_as_pages);
    }

    /// Tells of a savepoint that SQLite has opened.
    pub fn open_savepoint(&mut self, name: &[u8]) {
        self.with_rows(|rows, _| rows.open_savepoint(name));
    }

    /// Tells of one that it has released.
    pub fn release_savepoint(&mut self, name: &[u8]) {
        self.with_rows(|rows, _| rows.release_savepoint(name));
    }

    /// Tells that `ROLLBACK TO` is about to run. SQLite's cache must be empty.
    pub fn begin_undo(&mut self) {
        self.with_rows(|rows, _| rows.begin_undo());
    }

    /// Tells that it has run, with the savepoint's name if it succeeded. SQLite's cache must be empty again.
    pub fn end_undo(&mut self, savepoint: Option<&[u8]>) -> Result<(), Setback> {
        self.settle(|rows, connection| rows.end_undo(connection, savepoint))
    }

    fn settle(
        &mut self,
        work: impl FnOnce(&mut RowTransaction, &mut Self) -> Result<(), Setback>,
    ) -> Result<(), Setback> {
        let result = self.with_rows(work).unwrap_or(Ok(()));
        if let Err(Setback::Fatal(error)) = &result {
            self.failure = Some(error.clone());
        }
        result
    }

    pub(crate) fn with_rows<T>(
        &mut self,
        work: impl FnOnce(&mut RowTransaction, &mut Self) -> T,
    ) -> Option<T> {
        let mut rows = self.rows.take()?;
        let result = work(&mut rows, self);
        self.rows = Some(rows);
        Some(result)
    }

    /// No link in what SQLite has been shown, or has written, leads higher.
    fn highest_page(&self) -> PageNo {
        PageNo((self.buffer.size / self.buffer.block_size.bytes() as u64).min(u32::MAX.into()) as u32)
    }
}
