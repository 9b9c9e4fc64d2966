//! The words that every other crate speaks: pages, versions, deltas, and SQLite's file layout.
//!
//! Nothing here does I/O, and nothing here trusts its input.

mod author;
pub mod btree;
mod checksum;
pub mod collation;
mod delta;
pub mod free_list;
pub mod header;
mod ids;
mod integer;
mod key;
mod locator;
mod page;
pub mod proof;
pub mod record;
pub mod row;
pub mod schema;
pub mod schema_table;
pub mod search;
pub mod tree;
pub mod words;
pub mod zeroing;

pub use author::{Author, Label, LongLabel};
pub use checksum::Checksum;
pub use delta::{BadDelta, Delta};
pub use ids::{CommitId, DatabaseId, Epoch, Timestamp, Version};
pub use key::Key;
pub use locator::Locator;
pub use page::{Page, PageNo, PageSet, PageSize, Shape, pages_above, truncate_set};
