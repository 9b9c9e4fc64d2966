//! Statements that hand out rows before they commit, and so could not report a conflict.
//!
//! One way to be sure of none is to have the database to oneself. This is the other: the owner validates what the
//! statement *will* read, and then keeps that as it is. The caller lets no other statement use a
//! page meanwhile. Nothing has to be foretold of what its changes will cost: see `conversion`.

use pagefold_bytecode::Write;

use pagefold_format::tree::{self, Bound, KeyRange};
use pagefold_protocol::rows::{Need, PredicateLock, RangeRead, Rows};

use super::RowTransaction;
use super::source::{Layer, OnMiss, Source};
use crate::{Context, Error, FileState};

/// Changes that might be longer than this take the exclusive lock, under which they need not fit in memory.
const MOST_BYTES: usize = 4 << 20;

impl RowTransaction {
    /// Whether the owner has promised that its one statement will meet no conflict.
    pub fn is_predicate_locked(&self) -> bool {
        self.is_predicate_locked
    }

    pub(crate) fn set_predicate_locked(&mut self, is_locked: bool) {
        self.is_predicate_locked = is_locked;
    }

    /// What to lock, if the running statement is all that the transaction has done, and is all rows.
    pub(crate) fn outline(
        &mut self,
        file: &FileState,
        context: &mut dyn Context,
    ) -> Result<Option<PredicateLock>, Error> {
        let Some(scope) = &self.running else { return Ok(None) };
        // Overflow pages are validated as pages, and are not known to have been read until they have.
        let mut source = Source::new(file, context, &mut self.base, Layer::Snapshot, OnMiss::Fetch);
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
        let as_need = |Write { tree, place, .. }: &Write| {
            let anywhere = KeyRange { low: Bound::START, high: Bound::END };
            let range = if place.low == place.high { anywhere } else { place.clone() };
            Need { tree: tree.clone(), range, lock: None, leads_to: None }
        };
        let writes = scope.access_set.writes.iter().filter(|it| Some(it.tree.root) != scope.sequence_root);
        Ok(Some(PredicateLock {
            snapshot: file.snapshot.version,
            reads: file.read_set.reads().clone(),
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
    pub(super) fn outgrow_predicate_lock(&mut self, context: &mut dyn Context) -> Error {
        self.is_predicate_locked = false;
        self.note_overlap(context);
        Error::Busy("a statement with RETURNING outside a transaction read more than it had reserved".into())
    }
}
