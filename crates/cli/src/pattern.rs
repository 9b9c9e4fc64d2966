//! Naming many databases at once.

use std::fmt;
use std::str::FromStr;

use anyhow::ensure;
use pagefold_client::{Admin, Error, Listing, Name};

/// How the name ends of a fork on which a migration is rehearsed. It is no tenant, so a wildcard does not stand for this.
pub const REHEARSAL: &str = pagefold_access::Scope::REHEARSAL;
/// The same for one in which `fork` clears what was deleted.
pub const CLEARING: &str = pagefold_access::Scope::CLEARING;

/// A name in which `*` stands for any text. `?` and `[0-9]` work too, as in SQLite's GLOB.
#[derive(Clone)]
pub struct Pattern(String);

impl FromStr for Pattern {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let pattern = Self(text.into());
        if text.is_empty() || !pattern.prefix().is_empty() {
            pattern.prefix().parse::<Name>()?;
        }
        Ok(pattern)
    }
}

impl fmt::Display for Pattern {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Pattern {
    /// The one database that it names, if it has no wildcard.
    pub fn name(&self) -> Option<Name> {
        self.0.parse().ok()
    }

    /// What every name that it matches starts with.
    pub fn prefix(&self) -> &str {
        self.0.split(['*', '?', '[']).next().unwrap_or_default()
    }

    pub fn matches(&self, name: &Name) -> bool {
        thread_local! {
            static SCRATCH: rusqlite::Connection = rusqlite::Connection::open_in_memory().expect("there is memory");
        }
        let glob = |db: &rusqlite::Connection| {
            db.prepare_cached("SELECT ? GLOB ?")?.query_row([name.as_str(), &self.0], |row| row.get(0))
        };
        [pagefold_access::Scope::BARE_REHEARSAL, CLEARING]
            .iter()
            .all(|end| !name.as_str().ends_with(end) || self.0.ends_with(end))
            && SCRATCH.with(glob).unwrap_or(false)
    }

    /// The databases in the token's scope that it matches, in order of name.
    pub fn list(&self, admin: &Admin) -> Result<Vec<Listing>, Error> {
        let mut listings = admin.list_under(self.prefix())?;
        listings.retain(|listing| self.matches(&listing.name));
        Ok(listings)
    }

    /// Their names. It fails if there are none.
    pub fn require(&self, admin: &Admin) -> anyhow::Result<Vec<Name>> {
        let names = Vec::from_iter(self.list(admin)?.into_iter().map(|listing| listing.name));
        ensure!(!names.is_empty(), self.no_match());
        Ok(names)
    }

    pub fn no_match(&self) -> String {
        format!("no database matches {self}; `pagefold list` has their names")
    }
}
