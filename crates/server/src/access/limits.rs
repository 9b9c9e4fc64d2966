//! How much a tenant may store. A server has defaults, and a token can carry limits of its own.

use bytesize::ByteSize;
use pagefold_access::{Grant, Quota, Scope};
use pagefold_protocol::Refusal;

/// What the holder of a token may store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The most bytes to which a database's file may grow.
    pub database_size: u64,
    /// Once a database's packs, history included, take more bytes than this, it takes no commits.
    pub history_size: u64,
    /// The most databases in a token's scope. A token for `*` has no such limit unless it carries one.
    pub databases: Option<u64>,
}

impl Default for Limits {
    fn default() -> Self {
        Self { database_size: 256 << 30, history_size: 4 << 40, databases: Some(10_000) }
    }
}

impl Limits {
    /// The limits for a token, where these are the server's.
    pub(crate) fn for_grant(self, grant: &Grant) -> Self {
        let Quota { max_database_size, max_history_size, max_databases } = grant.quota;
        Self {
            database_size: max_database_size.unwrap_or(self.database_size),
            history_size: max_history_size.unwrap_or(self.history_size),
            databases: max_databases.or(self.databases.filter(|_| !grant.databases.is_everything())),
        }
    }

    /// Whether the pages that a database has in use come to more than it may have.
    pub(crate) fn is_exceeded_by(self, shape: pagefold_format::Shape) -> bool {
        shape.used_size() > self.database_size
    }

    /// Fails if a database whose packs take this many bytes may not add to them.
    pub(crate) fn check_history(&self, stored: u64) -> Result<(), Refusal> {
        if stored <= self.history_size {
            return Ok(());
        }
        Err(Refusal::Invalid(format!(
            "the database's history is over its limit of {}, so nothing was saved; shorten its retention, or \
             raise --max-history-size",
            ByteSize(self.history_size)
        )))
    }
}

/// The refusal for a commit that would grow a file past `limit`.
pub fn too_large(limit: u64) -> Refusal {
    Refusal::Invalid(format!(
        "the database would grow past its limit of {}, so nothing was saved; delete rows, or raise \
         --max-database-size",
        ByteSize(limit)
    ))
}

/// The refusal for one more database than `limit`.
pub fn too_many(scope: &Scope, limit: u64) -> Refusal {
    if limit == 0 {
        return Refusal::Denied("the token may not create databases".into());
    }
    Refusal::Denied(format!(
        "{} has reached the token's limit of {limit} databases; drop one, or raise --max-databases",
        scope.0
    ))
}
