//! What `pagefold set` changes for one database, and the words for it.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// All of one database's settings. Whatever copies or shows them names each field, and uses no `..`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AllSettings {
    /// What two transactions must share to conflict.
    pub validation: Validation,
    /// What is promised of the ids that SQLite assigns.
    pub ids: Ids,
    /// Whether loose ids are only for tables with AUTOINCREMENT, as format 3 meant them. Nothing sets that any more.
    pub spares_plain_rowids: bool,
    /// The exceptions to loose ids.
    pub exact_tables: ExactTables,
    /// Whether the unused bytes of committed pages are cleared.
    pub secure_delete: bool,
    /// For how long the holder of the exclusive lock may do nothing.
    pub idle_lock: Option<Duration>,
    /// How long history is kept.
    pub retention: Duration,
    /// The names of those that it has besides, as from a later release.
    pub unknown: Vec<String>,
}

impl AllSettings {
    /// Fails if a copy would lack any.
    pub fn check_known(&self) -> Result<(), String> {
        let why =
            || format!("this release does not know the setting {}; upgrade it", self.unknown.join(", "));
        self.unknown.is_empty().then_some(()).ok_or_else(why)
    }

    /// Whether it has nothing that `pagefold set` has to give a new database.
    pub fn are_plain(&self) -> bool {
        let Self {
            validation,
            ids,
            spares_plain_rowids: _,
            exact_tables: _,
            secure_delete,
            idle_lock,
            retention: _,
            unknown,
        } = self;
        (*validation, *ids, *secure_delete, *idle_lock) == Default::default() && unknown.is_empty()
    }
}

/// The tables that keep exact ids, though a database's others have loose ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExactTables {
    /// Their names, which follow a rename.
    pub names: Vec<String>,
    /// Those that have gone, and may be any other table by now. While there is one, all ids are exact.
    pub missing: Vec<String>,
}

/// The two of [`AllSettings`] that a database's writers are told of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseSettings {
    /// What two transactions must share to conflict.
    pub validation: Validation,
    /// What is promised of the ids that SQLite assigns.
    pub ids: Ids,
}

/// The unit in which transactions are checked for conflicts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Validation {
    // Saves the work on columns, for no clear gain: `hot` made 5,740 to 8,598 commits a second against 4,861
    // to 8,362 (journal/benchmark-runs.md). Off because updates of one row then go one at a time. Turn it on to rule
    // merges out. See journal/merges.md.
    /// Rows, wherever a transaction's statements are understood, and pages elsewhere.
    Rows,
    // Gains: writers of rows no longer lose to writers of pages, as they did in about half of their attempts
    // beside 2 of 40. The gain of the setting itself was not measured. Off because different rows of one page
    // then conflict. Turn it on if busy rows are also written by extensions that only know pages. See
    // journal/rows.md.
    /// Pages, always.
    Pages,
    /// The same as `Rows`, but only the columns that have made a difference, and updates are merged.
    #[default]
    Columns,
}

/// What is promised of the ids that SQLite assigns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ids {
    /// They are what one SQLite would have made: rising in commit order, without gaps. A database that has no
    /// such setting stored has this one.
    #[default]
    Exact,
    // Gains: inserts don't wait for each other's ids. With a log-normal 20 ms before each commit, an early
    // build made 3,775 commits a second against 78, though a fault since fixed was part of that. Off because
    // a reader that polls by id would miss rows. Turn it on where inserts queue and nothing needs ids in
    // order or without gaps. See journal/ids.md.
    /// They are unique, but may have gaps and commit out of order.
    Loose,
    // Gains the same for hidden rowids: `files` made 2,215 to 2,473 commits a second on 0f4ad6b, which had
    // this, and 276 to 293 on 80a6aec, with exact ids (journal/benchmark-runs.md). Off because, as the default, it
    // hid about a third of the rows from a reader of `rowid > ?`. Turn it on where such inserts queue and
    // nothing polls by rowid. See journal/loose-rowids.md and
    // journal/bugs/default-ids-hide-rows-from-poller.md.
    /// The hidden rowids of a table with another PRIMARY KEY are loose, and all others exact.
    Declared,
    // Gains: transactions that insert a varying number of rows run side by side. Off because ids then have gaps, which
    // those of a local file don't. Turn it on where such inserts queue and nothing is numbered by its id. See
    // journal/ordered-ids.md for the figures.
    /// They rise in commit order, but may have gaps.
    Ordered,
}

/// One setting, with a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    /// A value for [`DatabaseSettings::validation`].
    Validation(Validation),
    /// A value for [`DatabaseSettings::ids`].
    Ids(Ids),
    // Gains that no deleted byte lives on in later versions. Off because the owner then goes through each page that is
    // committed, which was not measured, and its writer fetches the page again if any byte was cleared. Turn it on where
    // people must be erased. See journal/layers-by-range.md.
    /// Whether the unused bytes of committed pages are cleared.
    SecureDelete(bool),
}

/// Words that name no setting, or none of its values.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` is not a setting; choose from {all}", all = Setting::ALL.map(|it| format!("`{it}`")).join(", "))]
pub struct BadSetting(String);

impl Setting {
    const ALL: [Self; 9] = [
        Self::Validation(Validation::Columns),
        Self::Validation(Validation::Rows),
        Self::Validation(Validation::Pages),
        Self::Ids(Ids::Exact),
        Self::Ids(Ids::Ordered),
        Self::Ids(Ids::Declared),
        Self::Ids(Ids::Loose),
        Self::SecureDelete(false),
        Self::SecureDelete(true),
    ];

    /// The setting that has these [words](Self::words).
    pub fn parse(name: &str, value: &str) -> Result<Self, BadSetting> {
        let known = Self::ALL.into_iter().find(|setting| setting.words() == (name, value));
        known.ok_or_else(|| BadSetting(format!("{name} {value}")))
    }

    /// Its name and value, as users write them. They are stored so too, and therefore never change.
    pub fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Validation(Validation::Columns) => ("validation", "columns"),
            Self::Validation(Validation::Rows) => ("validation", "rows"),
            Self::Validation(Validation::Pages) => ("validation", "pages"),
            Self::Ids(Ids::Exact) => ("ids", "exact"),
            Self::Ids(Ids::Ordered) => ("ids", "ordered"),
            Self::Ids(Ids::Declared) => ("ids", "declared"),
            Self::Ids(Ids::Loose) => ("ids", "loose"),
            Self::SecureDelete(is_on) => ("secure_delete", if is_on { "on" } else { "off" }),
        }
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (name, value) = self.words();
        write!(formatter, "{name} {value}")
    }
}
