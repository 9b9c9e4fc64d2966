//! What a workload consists of. To add one, write a file in `scenarios/` and list it there.

use std::time::Duration;

use postgres::error::SqlState;
use rusqlite::ffi::{SQLITE_CONSTRAINT_PRIMARYKEY, SQLITE_CONSTRAINT_UNIQUE};
use rusqlite::types::Value;

use crate::Keys;
use crate::db::Db;
use crate::draw::{Draw, Sizes};

/// Data, the transactions that run on it, and what must hold afterwards.
pub struct Scenario {
    /// What the command line calls it.
    pub name: &'static str,
    /// One line for the help.
    pub about: &'static str,
    pub(crate) data: &'static Data,
    pub(crate) kinds: &'static [Kind],
    pub(crate) companion: Option<Companion>,
    /// How PostgreSQL gets its tables, if it can run this at all.
    pub(crate) postgres: Option<Tables>,
    /// What [`Data::sizes`] selects from a database of so many megabytes. It spares each driver opening them all.
    pub(crate) sizes: Option<fn(f64, Keys) -> Sizes>,
    pub(crate) mb: f64,
    pub(crate) databases: usize,
    pub(crate) processes: usize,
    /// Transactions offered a second. Without it, each worker starts one as soon as its last has ended.
    pub(crate) rate: Option<f64>,
    pub(crate) app_time: Duration,
}

impl Scenario {
    /// 200 writers on one small database, with no pause.
    pub(crate) const fn new(
        name: &'static str,
        about: &'static str,
        data: &'static Data,
        kinds: &'static [Kind],
    ) -> Self {
        Self {
            name,
            about,
            data,
            kinds,
            companion: None,
            postgres: None,
            sizes: None,
            mb: 50.0,
            databases: 1,
            processes: 200,
            rate: None,
            app_time: Duration::ZERO,
        }
    }

    /// The same, for statements that PostgreSQL can run too.
    pub(crate) const fn portable(self) -> Self {
        Self { postgres: Some(Tables::Translated { then: "" }), ..self }
    }

    /// Whether it can be run with each style of [`Keys`]. The others have chosen their own.
    pub fn takes_keys(&self) -> bool {
        self.data.takes_keys
    }
}

/// What a scenario's tables are in PostgreSQL.
#[derive(Clone, Copy)]
pub(crate) enum Tables {
    /// Written by hand.
    Quayline,
    /// SQLite's, apart from its triggers and virtual tables, for which the script `then` must stand in.
    Translated { then: &'static str },
}

/// A schema with its rows and its invariants. Scenarios that share it share their databases.
pub(crate) struct Data {
    pub name: &'static str,
    pub takes_keys: bool,
    /// Fills an empty database to about this many megabytes.
    pub load: fn(&Db, &mut Draw, f64, Keys) -> Step,
    /// Selects the numbers that transactions draw their arguments from: [`Draw::sizes`].
    pub sizes: &'static str,
    /// Selects a number that each commit moves by its kind's `change`, which exposes lost commits.
    pub balance: &'static str,
    /// Each is a complaint, and a query that counts the rows that deserve it.
    pub rules: &'static [(&'static str, &'static str)],
}

/// One kind of transaction.
#[derive(Clone, Copy)]
pub(crate) struct Kind {
    pub name: &'static str,
    /// With 0, it runs only when another names it as [`crate::draw::Writer::next`].
    pub share: u32,
    pub begin: Begin,
    /// What a commit adds to [`Data::balance`], besides [`Draw::change`].
    pub change: i64,
    /// Queries that come before `BEGIN`. They are given the same random numbers as the body.
    pub before: Option<Body>,
    /// The statements between `BEGIN` and `COMMIT`. A retry draws the same arguments again.
    pub body: Body,
}

type Body = fn(&Db, &mut Draw) -> Step;

impl Kind {
    pub const fn read(name: &'static str, share: u32, body: Body) -> Self {
        Self { name, share, begin: Begin::Read, change: 0, before: None, body }
    }

    pub const fn write(name: &'static str, share: u32, change: i64, body: Body) -> Self {
        Self { name, share, begin: Begin::Immediate, change, before: None, body }
    }

    pub const fn begin(self, begin: Begin) -> Self {
        Self { begin, ..self }
    }

    pub const fn after(self, before: Body) -> Self {
        Self { before: Some(before), ..self }
    }

    pub fn writes(&self) -> bool {
        !matches!(self.begin, Begin::Read | Begin::LoneRead)
    }
}

/// How a transaction starts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Begin {
    Read,
    Immediate,
    Deferred,
    /// No `BEGIN` at all: the body is one statement.
    Autocommit,
    /// The same, for a query.
    LoneRead,
}

/// One more process that does something else, such as a migration, with a pause after each time.
/// It has its own line in the report and stays out of the totals, which show what the others felt.
#[derive(Clone, Copy)]
pub(crate) struct Companion {
    pub kind: Kind,
    pub pause: Duration,
}

/// How many rows a query gave, and the leading columns of the first, which are integers. Missing ones are 0.
pub(crate) struct Rows<const N: usize> {
    pub count: i64,
    pub first: [i64; N],
}

/// A row in full, for the transactions that need more than [`Rows`].
pub(crate) struct Row(pub Vec<Value>);

impl Row {
    /// Anything but an integer gives 0.
    pub fn int(&self, column: usize) -> i64 {
        if let Value::Integer(number) = self.0[column] { number } else { 0 }
    }

    /// Anything but text gives the empty string.
    pub fn text(&self, column: usize) -> &str {
        if let Value::Text(text) = &self.0[column] { text } else { "" }
    }
}

/// The result of a part of a transaction.
pub(crate) type Step<T = ()> = Result<T, Stop>;

/// Why a transaction's body ended early.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Stop {
    #[error(transparent)]
    Sqlite(#[from] rusqlite::Error),
    #[error("{}", words_of(.0))]
    Postgres(#[from] postgres::Error),
    #[error("found nothing to do")]
    NothingToDo,
    /// The application changed its mind. That is neither a commit nor an abort.
    #[error("was rolled back on purpose")]
    Refused,
    /// The application saw the work of a concurrent transaction, and tries again as after a busy error.
    #[error("met another transaction")]
    Raced,
    #[error("wrong answer: {0}")]
    Wrong(&'static str),
}

impl Stop {
    pub fn is_duplicate_key(&self) -> bool {
        match self {
            Self::Sqlite(error) => error.sqlite_error().is_some_and(|error| {
                [SQLITE_CONSTRAINT_PRIMARYKEY, SQLITE_CONSTRAINT_UNIQUE].contains(&error.extended_code.get())
            }),
            Self::Postgres(error) => error.code() == Some(&SqlState::UNIQUE_VIOLATION),
            _ => false,
        }
    }
}

/// The error's own text is only "db error".
fn words_of(error: &postgres::Error) -> String {
    error.as_db_error().map_or_else(|| error.to_string(), ToString::to_string)
}

/// Checks an answer.
pub(crate) fn expect(holds: bool, complaint: &'static str) -> Step {
    if holds { Ok(()) } else { Err(Stop::Wrong(complaint)) }
}
