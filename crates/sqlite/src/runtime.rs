//! Drivers that mishandle a failed transaction. Each is known by its language and the exact text of its `BEGIN`.
//!
//! A program that is taken for one of them by mistake only waits for the lock, or has to roll back as the manual says.

use std::ffi::{CStr, c_char};
use std::sync::OnceLock;

use pagefold_callbacks::{OwnBegin, StatementView};

use crate::host::{Host, Statement};
use crate::shell;

/// What the driver that has begun a transaction does when that fails.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Habit {
    #[default]
    Sound,
    /// Knex fulfils `trx.commit()` whatever `COMMIT` says. Our package for Node mends that, and sends another text.
    HidesFailedCommit,
    /// The `sqlite3` shell's `.import` ignores what `COMMIT` says.
    Imports,
    /// TypeORM, JDBC and PHP's PDO believe that they are in the transaction until a `ROLLBACK` has succeeded.
    NeedsLateRollback,
    /// PDO's `beginTransaction` moreover throws until then, and Laravel sends no `ROLLBACK` after a failed `COMMIT`. That
    /// stops a worker for good. Under a web server it costs one request, since PHP then rolls back.
    NeverBeginsAgain,
    /// Python's `sqlite3` sends such a one by itself. So may its application.
    MayBeginByItself(OwnBegin),
}

impl Habit {
    pub fn of(begin: &[u8], host: &Host) -> Self {
        match begin {
            b"BEGIN;" if is_node() => Self::HidesFailedCommit,
            b"BEGIN TRANSACTION" if is_node() => Self::NeedsLateRollback,
            b"BEGIN" if is_php() && !ends_with_request() => Self::NeverBeginsAgain,
            _ if is_php() => Self::NeedsLateRollback,
            b"BEGIN" if has_autocommit_option() => Self::MayBeginByItself(OwnBegin::AfterEnd),
            b"BEGIN " | b"BEGIN DEFERRED" | b"BEGIN IMMEDIATE" | b"BEGIN EXCLUSIVE" if is_python() => {
                Self::MayBeginByItself(OwnBegin::BeforeChange)
            }
            b"begin;" | b"begin immediate;" | b"begin exclusive;" if is_java() => Self::NeedsLateRollback,
            b"BEGIN" if shell::is_importing(host) => Self::Imports,
            _ => Self::Sound,
        }
    }

    /// The worst that this process's drivers may do, for a transaction that was open before the file was.
    pub fn of_unheard() -> Self {
        if is_php() || is_node() || has_autocommit_option() { Self::NeedsLateRollback } else { Self::Sound }
    }

    /// Whether its transactions must write under the lock, so that no conflict fails their `COMMIT`.
    pub fn mishandles_failed_commit(self) -> bool {
        self.hides_failed_commit() || self == Self::NeverBeginsAgain
    }

    /// Whether its `COMMIT` must outwait an outage, too.
    pub fn hides_failed_commit(self) -> bool {
        matches!(self, Self::HidesFailedCommit | Self::Imports)
    }

    /// Whether a statement that starts in its transaction is sqlite-jdbc's look at whether one is open. With `autoCommit` on,
    /// that driver steps one and the same `begin;` after each statement, and ignores its error.
    pub fn is_probed_by(self, statement: Statement<'_>) -> bool {
        statement.sql() == Some(b"begin;")
            && is_java()
            && (statement.runs() > 0 || !self.needs_late_rollback())
    }

    pub fn own_begin(self) -> Option<OwnBegin> {
        if let Self::MayBeginByItself(kind) = self { Some(kind) } else { None }
    }

    pub fn needs_late_rollback(self) -> bool {
        matches!(self, Self::NeedsLateRollback | Self::NeverBeginsAgain)
    }
}

fn is_php() -> bool {
    static KNOWN: OnceLock<bool> = OnceLock::new();
    has_symbol(&KNOWN, c"zend_execute")
}

/// Whether it is the text by which sqlite-jdbc commits, and also turns `autoCommit` on.
pub fn is_jdbc_commit(statement: Statement<'_>) -> bool {
    is_java() && statement.sql() == Some(b"commit;")
}

fn is_java() -> bool {
    static KNOWN: OnceLock<bool> = OnceLock::new();
    has_symbol(&KNOWN, c"JNI_CreateJavaVM")
}

pub fn is_node() -> bool {
    static KNOWN: OnceLock<bool> = OnceLock::new();
    has_symbol(&KNOWN, c"napi_create_function")
}

pub fn is_python() -> bool {
    static KNOWN: OnceLock<bool> = OnceLock::new();
    has_symbol(&KNOWN, c"Py_Initialize")
}

/// Both that function and `autocommit=False` came with Python 3.12.
fn has_autocommit_option() -> bool {
    static KNOWN: OnceLock<bool> = OnceLock::new();
    has_symbol(&KNOWN, c"PyErr_GetRaisedException")
}

#[allow(unsafe_code)]
fn has_symbol(known: &OnceLock<bool>, name: &CStr) -> bool {
    // Not `get_or_init`, which a fork could leave waiting for ever.
    known.get().copied().unwrap_or_else(|| {
        // SAFETY: the name is a C string, and the symbol is not used.
        let answer = unsafe { !libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()).is_null() };
        *known.get_or_init(|| answer)
    })
}

/// Whether this PHP serves requests, and ends each one's transaction with it.
#[allow(unsafe_code)]
fn ends_with_request() -> bool {
    // SAFETY: PHP's `sapi_module` begins with a pointer to its name, which is a C string for the life of the process.
    let name = unsafe {
        let name = libc::dlsym(libc::RTLD_DEFAULT, c"sapi_module".as_ptr()).cast::<*const c_char>().as_ref();
        name.filter(|name| !name.is_null()).map(|name| CStr::from_ptr(*name))
    };
    name.is_some_and(|name| {
        [c"fpm-fcgi", c"cgi-fcgi", c"apache2handler", c"litespeed", c"cli-server"].contains(&name)
    })
}
