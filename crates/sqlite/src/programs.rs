//! The programs of a connection's statements, copied from the statements themselves.
//!
//! Apart from [`predict`], nothing here compiles SQL or comes to a file, so it may be used from inside a file's methods.
//! Nor does it rest on hearing of anything: a program that has been kept is used only if the statement still has the
//! very same instructions.

use std::hash::BuildHasher;
use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use pagefold_bytecode::{Environment, Program, Unsupported, Value};
use pagefold_callbacks::{HostView, StatementView, sql};

use crate::host::{Host, Statement};
use crate::internals::Listing;
use crate::outline;
use crate::query::Calculator;

/// When the texts and listings that one connection keeps, or that all share, take more memory than this, they are all dropped.
const MOST_BYTES: usize = 8 << 20;
/// A longer statement is not worth following.
pub const LONGEST_TEXT: usize = 256 << 10;
/// A statement that has turned out to read too much is left alone for this many runs.
const REST_AFTER_TOO_LONG: u32 = 32;

/// A statement that can be given a dry run.
pub struct Compiled {
    pub program: Program,
    pub fingerprint: u64,
    /// Its text without its values.
    pub outline: Arc<str>,
    /// What it was made from.
    text: Box<[u8]>,
    listing: Listing,
}

impl Compiled {
    /// Whether a statement has exactly this program at this moment, whichever statement it was made from. False while
    /// the statement is inside a trigger or a foreign key's action, since its own instructions can't be read then.
    pub fn is_program_of(&self, statement: Statement<'_>) -> bool {
        statement.sql() == Some(&self.text) && statement.has_program(&self.listing)
    }

    fn bytes(&self) -> usize {
        self.text.len() + self.listing.bytes
    }
}

/// A statement's view of its connection.
pub struct Surroundings<'a> {
    pub host: &'a Host,
    pub statement: Statement<'a>,
    pub calculator: &'a mut Calculator,
}

impl Environment for Surroundings<'_> {
    fn parameter(&self, index: usize) -> Value {
        self.statement.parameter(index)
    }

    fn call(&mut self, function: &str, arguments: &[Value]) -> Value {
        self.calculator.call(function, arguments)
    }

    fn parse_real(&mut self, text: &Value) -> Value {
        self.calculator.parse_real(text)
    }

    fn last_insert_rowid(&self) -> i64 {
        self.host.counters().last_insert_rowid()
    }

    fn has_violations(&self) -> bool {
        self.host.has_violations()
    }

    fn length_limit(&self) -> usize {
        self.host.length_limit()
    }

    fn may_have_preupdate_hook(&self) -> bool {
        self.host.may_have_preupdate_hook()
    }
}

/// The programs that a connection's statements have had.
#[derive(Default)]
pub struct Programs {
    /// By their statements' addresses, which only say where to look.
    entries: HashMap<usize, Entry>,
    bytes: usize,
}

struct Entry {
    compiled: Arc<Compiled>,
    /// For how many more runs it is not worth trying, and why.
    rest: Option<(u32, Unsupported)>,
}

impl Programs {
    /// The program that a statement has now.
    pub fn get(&mut self, host: &Host, statement: Statement<'_>) -> Result<Arc<Compiled>, Unsupported> {
        if let Some(entry) = self.entries.get_mut(&statement.id())
            && entry.compiled.is_program_of(statement)
        {
            let Some((runs @ 1.., reason)) = &mut entry.rest else { return Ok(entry.compiled.clone()) };
            *runs -= 1;
            return Err(reason.clone());
        }
        let compiled = Shared::get(host, statement)?;
        if self.bytes > MOST_BYTES {
            *self = Self::default();
        }
        let replaced = self.entries.insert(statement.id(), Entry { compiled: compiled.clone(), rest: None });
        self.bytes = self.bytes + compiled.bytes() - replaced.map_or(0, |entry| entry.compiled.bytes());
        Ok(compiled)
    }

    /// Notes that a statement's dry run was of no use, at some cost.
    pub fn note_failure(&mut self, id: usize, reason: &Unsupported) {
        if let Some(entry) = self
            .entries
            .get_mut(&id)
            .filter(|_| matches!(reason, Unsupported::TooLong | Unsupported::Mismatch))
        {
            entry.rest = Some((REST_AFTER_TOO_LONG, reason.clone()));
        }
    }
}

/// The programs that any connection of the process has had. Databases with one schema give a text the same program.
#[derive(Default)]
struct Shared {
    /// By their copy of SQLite, and a hash of their text.
    programs: HashMap<(usize, u64), Arc<Compiled>>,
    bytes: usize,
}

impl Shared {
    fn get(host: &Host, statement: Statement<'_>) -> Result<Arc<Compiled>, Unsupported> {
        let key = (statement.sqlite(), foldhash::fast::FixedState::default().hash_one(statement.sql()));
        let known = Self::with(|shared| shared.programs.get(&key).cloned()).flatten();
        // Two databases may have one cookie and different tables, so the statement's own must be there to compare.
        let may_share = || host.other_main_file().is_none() && statement.has_current_schema();
        if let Some(known) = known.filter(|it| may_share() && it.is_program_of(statement)) {
            return Ok(known);
        }
        let compiled = compile(host, statement)?;
        Self::with(|shared| {
            if shared.bytes > MOST_BYTES {
                *shared = Self::default();
            }
            let replaced = shared.programs.insert(key, compiled.clone());
            shared.bytes = shared.bytes + compiled.bytes() - replaced.map_or(0, |it| it.bytes());
        });
        Ok(compiled)
    }

    /// Nobody waits for the lock, which a fork could leave held.
    fn with<T>(work: impl FnOnce(&mut Self) -> T) -> Option<T> {
        static SHARED: Mutex<Option<Shared>> = Mutex::new(None);
        SHARED.try_lock().ok().map(|mut shared| work(shared.get_or_insert_default()))
    }
}

/// The program that a statement has now. If SQLite prepares it again, as after a change of the schema, it gets another.
pub fn compile(host: &Host, statement: Statement<'_>) -> Result<Arc<Compiled>, Unsupported> {
    if host.other_main_file().is_some() {
        return Err(Unsupported::Feature("a temporary or attached database".into()));
    }
    let text = statement.sql().filter(|text| text.len() <= LONGEST_TEXT).ok_or(Unsupported::TooLong)?;
    let listing = statement.listing()?;
    Ok(Arc::new(Compiled {
        program: Program::new(&listing.routines)?,
        fingerprint: sql::fingerprint(text),
        outline: outline::of(text).into(),
        text: text.into(),
        listing,
    }))
}

/// The program that SQLite is likely to make for a statement that has just failed its check of the schema. **This is a
/// guess,** which may be trusted only once [`Compiled::is_program_of`] holds for the second run.
///
/// It loads the new schema, so the file must not be in use.
pub fn predict(host: &Host, statement: Statement<'_>) -> Option<Arc<Compiled>> {
    // While a module is being connected, SQLite puts off dropping the schema. Compiling would have it taken for good.
    let text =
        statement.sql().filter(|text| text.len() <= LONGEST_TEXT && statement.has_outlived_schema())?;
    host.with_prepared(text, |twin| compile(host, twin).ok())?
}
