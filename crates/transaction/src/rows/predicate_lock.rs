//! Statements that hand out rows before they commit, and so could not report a conflict.
//!
//! One way to be sure of none is to have the database to oneself. This is the other: the owner validates what the
//! statement *will* read, and then keeps that as it is. It holds only for a statement that goes as rows from start to
//! end. So it is given only to one whose changes are sure to be short, and the caller lets no other statement use a
//! page meanwhile.

use pagefold_bytecode::Write;
use pagefold_format::btree::{Kind, Node, Tree};
use pagefold_format::tree::{self, Bound, KeyRange};
use pagefold_protocol::rows::{MOST_CHANGED_BYTES, Need, PredicateLock, RangeRead, Rows};

use super::RowTransaction;
use super::source::{Layer, OnMiss, Source};
use crate::{Context, Error, FileState};

/// The owner can read several keys with this much on overflow pages for each change, within its work budget.
const MOST_OVERFLOW_BYTES: usize = 64 << 10;

/// Whether a page has a key that the owner might not afford to read as it makes a change nearby. It reads some that
/// SQLite does not, such as the one that takes a deleted divider's place.
pub(super) fn has_long_key(node: &Node<'_>, page_size: usize) -> bool {
    let mut chains = (0..node.cell_count()).filter_map(|index| node.row(index)?.overflow);
    matches!(node.kind(), Kind::Leaf(Tree::Index) | Kind::Interior(Tree::Index))
        && chains.any(|chain| chain.length as usize > MOST_OVERFLOW_BYTES / page_size)
}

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
        // Changes that are too long go as pages, which nothing has kept as they were.
        let most_bytes = scope.size.map(|size| size.of(&scope.access_set, longest));
        if !are_all_short
            || most_bytes.is_none_or(|bytes| bytes > MOST_CHANGED_BYTES)
            || !scope.access_set.is_exact()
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

    /// The statement needs what its predicate lock does not cover. It has given no row yet, and must not go on.
    pub(super) fn outgrow_predicate_lock(&mut self, context: &mut dyn Context) -> Error {
        self.is_predicate_locked = false;
        self.note_overlap(context);
        Error::Busy("a statement with RETURNING outside a transaction read more than it had reserved".into())
    }
}
