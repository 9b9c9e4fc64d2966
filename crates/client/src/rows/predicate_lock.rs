//! Statements that hand out rows before they commit, and so could not report a conflict.
//!
//! One way to be sure of none is to have the database to oneself. This is the other: the owner validates what the
//! statement *will* read, and then keeps that as it is. The caller lets no other statement use a
//! page meanwhile. Nothing has to be foretold of what its changes will cost: see `conversion`.

use pagefold_bytecode::Write;
use pagefold_format::tree::{self, Bound, KeyRange};
use pagefold_protocol::rows::{Need, PredicateLock, RangeRead, Rows};
use pagefold_protocol::transaction::{Answer, Request};

use super::RowTransaction;
use super::source::{Layer, OnMiss, Source};
use crate::{BusyHandler, Connection, Error};

/// A statement that has written more pages than this might next time have too many changes to go as rows.
const MOST_PAGES: u64 = 32;

/// Changes that might be longer than this take the exclusive lock, under which they need not fit in memory.
const MOST_BYTES: usize = 4 << 20;

impl Connection {
    /// Whether a statement with this fingerprint should ask for a predicate lock, rather than for the whole database.
    pub fn expects_predicate_lock(&self, statement: u64) -> bool {
        self.expects_rows()
            && self.process.statement_stats.with((self.remote.database(), statement), |it| it.is_proven())
    }

    /// Learns from a statement that is about to commit after it has handed out rows.
    pub fn learn_of_early_answer(&self, statement: u64, was_alone: bool) {
        if self.is_predicate_locked() {
            return;
        }
        let is_plain = was_alone && self.write_set.blocks.numbers().len() <= MOST_PAGES;
        self.process
            .statement_stats
            .with((self.remote.database(), statement), |it| it.learn_conduct(is_plain));
    }

    /// Has the owner promise that the statement that has just been planned will meet no conflict. Returns whether it
    /// has. If not, the transaction must begin again.
    pub fn ask_for_predicate_lock(
        &mut self,
        statement: u64,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<bool, Error> {
        let wanted = self.with_rows(RowTransaction::outline).transpose()?.flatten();
        let Some(wanted) = wanted else {
            self.process.statement_stats.with((self.remote.database(), statement), |it| it.doubt());
            return Ok(false);
        };
        self.turn.note_request();
        match self.await_turn(&Request::PredicateLock(wanted.into()), busy_handler)? {
            Answer::PredicateLocked => {
                self.rows.iter_mut().for_each(|rows| rows.is_predicate_locked = true);
                self.keep_exclusive();
                Ok(true)
            }
            Answer::Lost(_) => Ok(false),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Whether the open transaction has been promised that.
    pub fn is_predicate_locked(&self) -> bool {
        self.rows.as_ref().is_some_and(|rows| rows.is_predicate_locked)
    }

    /// Goes on as any other transaction, whose commit may be refused.
    pub fn give_up_predicate_lock(&mut self) {
        self.rows.iter_mut().for_each(|rows| rows.is_predicate_locked = false);
    }
}

impl RowTransaction {
    /// What to lock, if the running statement is all that the transaction has done, and is all rows.
    fn outline(&mut self, connection: &mut Connection) -> Result<Option<PredicateLock>, Error> {
        let Some(scope) = &self.running else { return Ok(None) };
        // Overflow pages are validated as pages, and are not known to have been read until they have.
        let mut source = Source::new(connection, &mut self.base, Layer::Snapshot, OnMiss::Fetch);
        let mut longest = 0;
        let is_short = |RangeRead { tree, range, .. }: &RangeRead| {
            let check = |entry: &tree::Entry, _: &mut _| {
                longest = longest.max(entry.body().len());
                entry.row().overflow.map_or(Ok(()), |_| Err(tree::Error::TooLarge))
            };
            tree.each_in(range, &mut source, check).is_ok()
        };
        let are_all_short = scope.ranges.iter().all(is_short);
        source.check()?;
        let most_bytes = scope.size.map(|size| size.of(&scope.access_set, longest));
        if !are_all_short || most_bytes.is_none_or(|bytes| bytes > MOST_BYTES) || !scope.access_set.is_exact()
        {
            return Ok(None);
        }
        let as_need = |Write { tree, place }: &Write| {
            let anywhere = KeyRange { low: Bound::START, high: Bound::END };
            let range = if place.low == place.high { anywhere } else { place.clone() };
            Need { tree: tree.clone(), range, lock: None, leads_to: None }
        };
        let writes = scope.access_set.writes.iter().filter(|it| Some(it.tree.root) != scope.sequence_root);
        Ok(Some(PredicateLock {
            snapshot: connection.snapshot.version,
            reads: connection.read_set.reads().clone(),
            rows: Rows {
                ranges: scope.ranges.clone(),
                max_rowids: self.ids.max_rowids().to_vec(),
                changes: Vec::new(),
            },
            writes: writes.map(as_need).collect(),
        }))
    }

    /// A statement that has a predicate lock can't turn to pages, so it must bear with whatever lies beside its rows.
    pub(super) fn longest_row(&self) -> u64 {
        if self.is_predicate_locked { u64::MAX } else { tree::LONGEST_ROW }
    }

    /// The statement needs what its predicate lock does not cover. It has given no row yet, and must not go on.
    pub(super) fn outgrow_predicate_lock(&mut self, connection: &Connection) -> Error {
        self.is_predicate_locked = false;
        self.running.as_ref().inspect(|scope| self.learn_conduct(connection, scope, false));
        Error::Busy("a statement with RETURNING outside a transaction read more than it had reserved".into())
    }
}
