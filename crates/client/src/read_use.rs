//! Which columns of a read are worth a lock. The rule is to lock what another run of the same transaction would make stale.

use pagefold_bytecode::{AccessSet, Read};
use pagefold_format::tree::{ColumnSet, Merge, Projection};

/// How a read stands to its own statement's writes.
#[derive(Clone, Copy)]
pub struct ReadUse {
    /// Whether the statement changes what it has read.
    pub is_written: bool,
    /// Whether it is part of a write, and has seen no value that a later statement could write back.
    pub is_blind: bool,
    /// What a shared lock should cover, if one would be of use.
    pub shared: Option<ColumnSet>,
    /// What any other lock should.
    pub exclusive: ColumnSet,
}

impl ReadUse {
    pub fn new(read: &Read, access_set: &AccessSet, is_by_columns: bool) -> Self {
        let merges: Option<Vec<Merge>> = access_set.writes_in(read).collect();
        let Some(merges) = merges.filter(|_| is_by_columns) else {
            let is_written = access_set.writes_in(read).next().is_some();
            return Self {
                is_written,
                is_blind: false,
                shared: Some(ColumnSet::ALL),
                exclusive: ColumnSet::ALL,
            };
        };
        let (values, tested) = (read.projection.values(), access_set.tested_columns(read.tree.root));
        // Without its row, an update seems to look at every column that it only writes back.
        let is_blind =
            !access_set.writes.is_empty() && (values == ColumnSet::NONE || !access_set.is_complete);
        Self {
            is_written: merges.iter().any(|it| disturbs(*it, &read.projection) || it.set.intersects(tested)),
            is_blind,
            shared: (merges.is_empty() || !is_blind).then_some(values),
            // Only an insert or a delete can change a read of no columns.
            exclusive: Some(read.projection.columns() | tested)
                .filter(|it| *it != ColumnSet::NONE)
                .unwrap_or(ColumnSet::ALL),
        }
    }
}

/// Whether a merge would most likely make a read stale. To add to a column seldom changes what a guard says.
pub fn disturbs(merge: Merge, projection: &Projection) -> bool {
    merge.set.intersects(projection.columns()) || merge.added.intersects(projection.values())
}
