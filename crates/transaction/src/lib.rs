//! One transaction, as a value: what it has read, what it has written, and what its commit must tell the owner.
//!
//! The validator checks only the pages and ranges that a commit names, so this crate must name them all. It has no
//! socket, clock or cache, and it guesses nothing. It gets pages from a [`PageSource`], which must be right, and gives
//! an [`Advisor`] the chance to prefetch and to queue for locks, which may be done badly or not at all.
//!
//! ```text
//!          begin                                 Plan::new, Plan::pack, Plan::saved
//!  Idle ──────────▶ Transaction: pages or rows ───────────────────────────────────▶ pages, or post-commit
//!   ▲                    │ end                                                           │ end
//!   └────────────────────┴───────────────────────────────────────────────────────────────┘
//! ```
//!
//! [`FileState`] is the part that is about pages, and has the one [`Status`]. [`RowTransaction`] is laid over it while
//! statements are validated by their rows.

mod bases;
mod blocks;
mod commit;
mod error;
mod file;
mod post_commit;
mod read_set;
mod refit;
mod rows;
mod status;
mod transaction;
mod view;
mod write_set;

pub use blocks::{OpenSpillFile, SpillFile};
pub use commit::{
    Conversion, EntryMaker, IndexBuild, IndexCommit, IndexDrop, OnlineChange, Parcel, Plan, Saved,
};
pub use error::Error;
pub use file::{
    Advisor, Catalog, Context, Event, FileState, Footing, IndexKey, IndexRecipe, Movable, PageSource,
    SequenceTable, may_show_sequences,
};
pub use read_set::ReadSet;
pub use rows::{
    DryRun, FallbackReason, IdFailure, IdState, OnMiss, Planner, RowTransaction, StatementInfo, Wish,
    counter_of, tables_read_to_the_end,
};
pub use status::Status;
pub use transaction::{Idle, Start, Transaction};
pub use view::View;
