//! What the tests share: the built programs, running servers, and SQLite connections to them.
//!
//! Everything here panics when it fails, as a test should.
//!
//! ```no_run
//! use pagefold_tests::{Pagefold, Sql};
//!
//! let pagefold = Pagefold::serve();
//! let db = pagefold.open("shop");
//! db.run("CREATE TABLE t(a); INSERT INTO t VALUES (7)");
//! assert_eq!(db.number("SELECT a FROM t"), 7);
//! ```

mod built;
mod following;
mod mixed_load;
mod ports;
mod relayed;
mod release;
mod running;
mod skip;
mod sql;
mod wrong_clock;

pub use built::{binary, extension, repository, rust_example};
pub use following::Following;
pub use mixed_load::MixedLoad;
pub use ports::Ports;
pub use release::Release;
pub use running::{Pagefold, files_in, is_rerun_with, output};
pub use skip::skip;
pub use sql::{Sql, code, connect, is_busy, retry};
pub use wrong_clock::WrongClock;
