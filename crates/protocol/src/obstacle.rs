//! Causes of fallbacks that lie in a connection or its process, so that no change to a statement would help.

/// What keeps a connection from validation by rows, whatever its statements are.
///
/// It is reported as a fallback of [`Obstacle::STATEMENT`], which a server of any version can keep and show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// The release of SQLite has not been certified.
    NewerSqlite,
    /// SQLite's private memory is not laid out as expected.
    UnknownBuild,
    /// The process has been told to keep out of that memory.
    InternalsOff,
    /// The extension does not hear of statements.
    TraceCallback,
    /// SQLite keeps its dirty pages when it is asked for them.
    CacheSpillOff,
    /// SQLite does not call the file for each page that a query uses.
    MmapRefused,
    /// The database is not the connection's main one.
    Attached,
    /// SQLite calls the application in the middle of statements.
    Hook,
}

impl Obstacle {
    /// Every one.
    pub const ALL: [Self; 8] = [
        Self::NewerSqlite,
        Self::UnknownBuild,
        Self::InternalsOff,
        Self::TraceCallback,
        Self::CacheSpillOff,
        Self::MmapRefused,
        Self::Attached,
        Self::Hook,
    ];

    /// What stands for the statement in a report.
    pub const STATEMENT: &str = "(any statement)";

    /// Its name in metrics.
    pub fn label(self) -> &'static str {
        match self {
            Self::NewerSqlite => "newer_sqlite",
            Self::UnknownBuild => "unknown_build",
            Self::InternalsOff => "internals_off",
            Self::TraceCallback => "trace_callback",
            Self::CacheSpillOff => "cache_spill_off",
            Self::MmapRefused => "mmap_refused",
            Self::Attached => "attached",
            Self::Hook => "hook",
        }
    }

    /// The words after "because". A server knows an obstacle by them, so they must not change.
    pub fn reason(self) -> &'static str {
        match self {
            Self::NewerSqlite => "its release of SQLite is newer than any that has been certified",
            Self::UnknownBuild => "its build of SQLite does not lay out its memory as Pagefold expects",
            Self::InternalsOff => "PAGEFOLD_SQLITE_INTERNALS is off",
            Self::TraceCallback => "the application has replaced or removed Pagefold's trace callback",
            Self::CacheSpillOff => "PRAGMA cache_spill has been turned off",
            Self::MmapRefused => "mmap_size stays 0, as when an authorizer refuses Pagefold's pragmas",
            Self::Attached => "the database is attached, and is not the connection's main one",
            Self::Hook => "it has an update hook, a pre-update hook, a session or a progress handler",
        }
    }

    /// What to do about it.
    pub fn remedy(self) -> &'static str {
        match self {
            Self::NewerSqlite => {
                "Upgrade Pagefold, or run its scripts/certify-sqlite and set PAGEFOLD_SQLITE_CERTIFIED as that says."
            }
            Self::UnknownBuild => "Use an unmodified build of SQLite, or upgrade Pagefold.",
            Self::InternalsOff => "Unset it in the processes that write.",
            Self::TraceCallback => {
                "Call sqlite3_trace or sqlite3_trace_v2 (set_trace_callback in Python) at most once on a connection that writes."
            }
            Self::CacheSpillOff => {
                "Leave it on. Turning it on again does not help a connection that is open."
            }
            Self::MmapRefused => {
                "Let the authorizer allow PRAGMA mmap_size and query_only, and use a build of SQLite that has mmap."
            }
            Self::Attached => "Write through a connection that has it as its main database.",
            Self::Hook => "Set those only on connections that seldom write.",
        }
    }
}
