//! The two places where Pagefold keeps data. Both do their own replication.

mod commit;

pub use commit::{CommitStore, Guard, Op, StoreError, Write};
