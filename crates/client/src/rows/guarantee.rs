//! Statements that hand out rows before they commit, and so could not report a conflict.
//!
//! One way to be sure of none is to have the database to oneself. This is the other: the owner validates what the
//! statement *will* read, and then keeps that as it is. It holds only for a statement that goes as rows from start to
//! end, so it is tried only for one that has lately been small, and has had the connection to itself.

use pagefold_bytecode::Write;
use pagefold_format::tree::{self, Bound, KeyRange};
use pagefold_protocol::rows::{Guarantee, MOST_CHANGED_BYTES, Need, RangeRead, Rows};
use pagefold_protocol::transaction::{Answer, Request};

use super::source::{Layer, OnMiss, Source};
use super::{RowTransaction, Running};
use crate::{Connection, Error, Patience};

/// A statement that has written more pages than this might next time have too many changes to go as rows.
const MOST_PAGES: u64 = 32;

/// The most bytes that the text and the bound values of a guaranteed statement may have together.
pub const LONGEST_GUARANTEED: usize = 8 << 10;

/// Whether one of SQLite's functions can make a long value of short ones.
pub(super) fn inflates(function: &str) -> bool {
    ["zeroblob", "randomblob", "printf", "format", "replace", "group_concat", "string_agg"]
        .contains(&function)
        || function.contains("_group_")
}

impl Connection {
    /// Whether a statement with this fingerprint should ask for a guarantee, rather than for the whole database.
    pub fn expects_guarantee(&self, statement: u64) -> bool {
        self.expects_rows()
            && self.process.row_habits.with((self.remote.database(), statement), |it| it.is_proven())
    }

    /// Learns from a statement that is about to commit after it has handed out rows.
    pub fn learn_of_early_answer(&self, statement: u64, was_alone: bool) {
        let is_plain = was_alone && self.buffer.blocks.numbers().len() <= MOST_PAGES;
        self.process.row_habits.with((self.remote.database(), statement), |it| it.learn_conduct(is_plain));
    }

    /// Has the owner promise that the statement that has just been planned will meet no conflict. Returns whether it
    /// has. If not, the transaction must begin again.
    pub fn ask_for_guarantee(&mut self, statement: u64, patience: &mut dyn Patience) -> Result<bool, Error> {
        let terms = self.with_rows(RowTransaction::outline).transpose()?.flatten();
        let Some(terms) = terms else {
            self.process.row_habits.with((self.remote.database(), statement), |it| it.doubt());
            return Ok(false);
        };
        self.turn.note_request();
        match self.await_turn(&Request::Guarantee(terms.into()), patience)? {
            Answer::Guaranteed => {
                self.rows.iter_mut().for_each(|rows| rows.is_guaranteed = true);
                self.keep_exclusive();
                Ok(true)
            }
            Answer::Lost(_) => Ok(false),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Whether the open transaction has been promised that.
    pub fn is_guaranteed(&self) -> bool {
        self.rows.as_ref().is_some_and(|rows| rows.is_guaranteed)
    }
}

impl RowTransaction {
    /// What to have guaranteed, if the running statement is all that the transaction has done, and is all rows.
    fn outline(&mut self, connection: &mut Connection) -> Result<Option<Guarantee>, Error> {
        let Some(Running::Statement(bracket)) = &self.running else { return Ok(None) };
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
        let are_all_short = bracket.ranges.iter().all(is_short);
        source.check()?;
        // Changes that are too long go as pages, which nothing has kept as they were.
        let likely_bytes = bracket.footprint.writes.len() * (LONGEST_GUARANTEED + longest);
        if !are_all_short
            || bracket.footprint.has_late_reads()
            || bracket.may_inflate
            || 2 * likely_bytes > MOST_CHANGED_BYTES
        {
            return Ok(None);
        }
        let as_need = |Write { tree, place }: &Write| {
            let anywhere = KeyRange { low: Bound::START, high: Bound::END };
            let range = if place.low == place.high { anywhere } else { place.clone() };
            Need { tree: tree.clone(), range, lock: None, leads_to: None }
        };
        let writes = bracket.footprint.writes.iter().filter(|it| Some(it.tree.root) != bracket.sequence_root);
        Ok(Some(Guarantee {
            snapshot: connection.snapshot.version,
            reads: connection.trail.reads().clone(),
            rows: Rows {
                ranges: bracket.ranges.clone(),
                floors: self.ids.floors().to_vec(),
                changes: Vec::new(),
            },
            writes: writes.map(as_need).collect(),
        }))
    }

    /// The guarantee no longer covers what the statement is doing. The application has to hear of that now.
    pub(super) fn break_guarantee(&self, connection: &Connection) -> Error {
        if let Some(statement) = self.kind {
            connection
                .process
                .row_habits
                .with((connection.remote.database(), statement), |it| it.learn_conduct(false));
        }
        Error::Busy(
            "a statement with RETURNING outside a transaction was interrupted, and nothing of it is saved"
                .into(),
        )
    }
}
