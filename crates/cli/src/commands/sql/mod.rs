mod aliases;
mod attachments;
mod foreign_keys;
pub mod online;
pub mod process;
mod statements;
pub mod text;
mod transactions;

use std::ffi::c_int;
use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, anyhow, ensure};
use pagefold_format::Label;
use rusqlite::ffi::{SQLITE_BUSY, SQLITE_INTERRUPT, SQLITE_IOERR, SQLITE_IOERR_FSYNC};

use crate::each::{Done, Each, Rows, UnknownOutcome};
use crate::library::{self, Connection, Library};
use crate::options::admin;
use crate::pattern::Pattern;
use attachments::Attachments;
use statements::Script;

/// How long one database's other writers are waited for.
const BUSY_TIMEOUT_MS: c_int = 60_000;

const UNWRITTEN: &str =
    "it has never been written, as after an interrupted import; if it is meant, name it in full";

/// Apply a file of SQL to many databases, and say how each went
///
/// Each database gets all of it or none, in one transaction. That has the exclusive lock, unless the file only adds
/// indexes, columns and tables. The file's own BEGIN and COMMIT are left out, and it may set foreign_keys.
/// Rows that it returns are shown under their database. If integrity_check, quick_check or foreign_key_check
/// finds anything, that database fails.
///
/// After Ctrl-C it finishes the databases that it has begun, and says where it stopped.
#[derive(clap::Args)]
pub struct Args {
    /// The databases: a name, or a pattern as for SQLite's GLOB, such as 'tenants/*'
    pattern: Pattern,
    /// The SQL, or - for standard input
    file: PathBuf,
    // Allows statements that can't run in a transaction. It has no gain in speed that was measured. Off
    // because a failure can leave the file half applied. Turn it on for `VACUUM` and the like. See
    // journal/last-checks.md.
    /// Run the file as it is written, as VACUUM needs. Other writers may then come between its statements
    #[arg(long)]
    no_transaction: bool,
    #[command(flatten)]
    engine: Engine,
    #[command(flatten)]
    each: Each,
}

// How a script is run on one database.
#[derive(clap::Args)]
pub struct Engine {
    // Lets a heavy migration finish, a gain that was not measured. Off because four databases with endless
    // triggers once stalled all the others. Turn it on if a migration hits the limits and you trust the
    // databases' schemas. See journal/bugs/endless-trigger-stalls-sql.md.
    /// Let each database take any time and memory. Otherwise it has 15 s of CPU time and 1 GB, and more as it is larger
    #[arg(long)]
    no_limits: bool,
    // Gains indexes and defaults that are right for applications which bring their own SQLite. No speed was measured.
    // Off because only the operator knows which library that is, and most files give the same on all. The command asks for it
    // where they may not. Use it too if the file's SQL is too new for the system's. See journal/tools-do-not-guess.md.
    /// The SQLite that the applications use: the path of its shared library, or built-in. It is needed to change a table
    /// with a computed index or column, which one release can leave corrupt for another [default: the system's libsqlite3.so.0 if that is 3.40 or newer, else built-in]
    #[arg(long, value_name = "LIBRARY")]
    sqlite: Option<String>,
    /// Whether foreign keys are on as a file begins. Without this, a file is refused if its rows depend on that and it does not say
    #[arg(long, value_name = "on|off", hide_possible_values = true)]
    foreign_keys: Option<foreign_keys::Choice>,
    /// An extension with functions, collations or modules that the databases need, such as ./vec0.so. It can be given several times
    #[arg(long, value_name = "FILE")]
    load: Vec<String>,
    /// This is the process for that database, and the script is on standard input
    #[arg(long, hide = true)]
    pub only: Option<String>,
}

impl Engine {
    /// A library that can't be loaded is reported once, and not for each database.
    pub fn check(&self) -> anyhow::Result<()> {
        self.extend(&Library::choose(self.sqlite.as_deref())?.open(":memory:")?)
    }

    fn extend(&self, db: &Connection) -> anyhow::Result<()> {
        self.load.iter().try_for_each(|path| db.load_extension(path))
    }

    /// Readies the process of one database.
    pub fn start(&self, name: &str, script: &str) -> anyhow::Result<Library> {
        if !self.no_limits {
            process::limit(name, script)?;
        }
        let library = Library::choose(self.sqlite.as_deref())?;
        library.register().map(|()| library)
    }

    /// A rehearsal may change no file that it attaches.
    pub fn run(&self, db: &mut Connection, script: &str, is_rehearsal: bool) -> anyhow::Result<Rows> {
        self.extend(db)?;
        Script::new(self.sqlite.is_some()).run(db, script, Attachments::new(is_rehearsal), self.foreign_keys)
    }
}

/// An error of the cluster's and not of the script's, which another try may not meet.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Passing(String);

pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(name) = &args.engine.only {
        return process::serve(|script| apply(&args, name, script));
    }
    let Args { pattern, file, each, engine, .. } = args;
    let script =
        if file.as_os_str() == "-" { io::read_to_string(io::stdin()) } else { fs::read_to_string(&file) };
    let script = script.with_context(|| format!("cannot read {}", file.display()))?;
    text::ensure_whole(&script).with_context(|| format!("cannot use {}", file.display()))?;
    let names = pattern.require(&admin()?)?;
    engine.check()?;
    each.run(names.into_iter().map(|name| (name.to_string(), ())).collect(), |name, ()| {
        process::apply(name, &script)
    })
}

fn apply(args: &Args, name: &str, script: &str) -> anyhow::Result<Done> {
    let library = args.engine.start(name, script)?;
    let note =
        Label::truncated(&format!("pagefold sql {}", args.file.file_name().unwrap_or_default().display()));
    let mut db = open(&library, name, &note)?;
    ensure!(args.pattern.name().is_some() || db.text("PRAGMA page_count")? != "0", UNWRITTEN);
    let run = |db: &mut Connection| args.engine.run(db, script, false);
    let rows = if args.no_transaction {
        process::announce_saving()?;
        run(&mut db).context("what it had committed before is kept")?
    } else {
        let attempt = |db: &mut Connection, begin| {
            shape(db, script)?;
            execute(db, begin)?;
            let rows = run(db).context("nothing was changed")?;
            commit(db).map(|()| rows)
        };
        let has_lost = |error: &anyhow::Error| error.is::<Passing>() && !error.is::<UnknownOutcome>();
        let first = online::is_worth_trying(script).then(|| attempt(&mut db, online::BEGIN));
        match first {
            None => attempt(&mut db, "BEGIN IMMEDIATE")?,
            Some(Err(error)) if has_lost(&error) => {
                db = open(&library, name, &note)?;
                attempt(&mut db, "BEGIN IMMEDIATE")?
            }
            Some(outcome) => outcome?,
        }
    };
    // It is saved, so nothing may fail any more.
    let version = version(&db).map(|version| format!(", now at version {version}")).unwrap_or_default();
    Ok(Done { words: format!("applied{version}"), rows, was_done_already: false })
}

fn version(db: &Connection) -> Result<String, library::Error> {
    db.text("PRAGMA pagefold_version")
}

/// Lets the pragmas at a script's start shape a database that has no page yet. Once a transaction has begun, it is too late.
pub fn shape(db: &Connection, script: &str) -> anyhow::Result<()> {
    let is_any = |word: &str, words| pagefold_callbacks::sql::is_any(word.as_bytes(), words);
    let mut code = text::code(script);
    while let Some(verb) = code.find(|it| *it != ";").filter(|verb| is_any(verb, &["pragma"])) {
        let rest = Vec::from_iter(code.by_ref().take_while(|it| *it != ";"));
        let shapes = rest.iter().any(|word| is_any(word, &["page_size", "auto_vacuum", "encoding"]));
        if shapes && db.text("PRAGMA page_count").map_err(|error| explain(db, error))? == "0" {
            // These take effect as they are prepared. Running one would make a commit.
            db.statements(&format!("{verb} {}", rest.join(" "))).try_for_each(|(_, it)| it.map(drop))?;
        }
    }
    Ok(())
}

pub fn commit(db: &Connection) -> anyhow::Result<()> {
    process::announce_saving()?;
    execute(db, "COMMIT")
}

pub fn open<'a>(library: &'a Library, name: &str, note: &Label) -> anyhow::Result<Connection<'a>> {
    let db = library.open(&format!("file:{name}?vfs=pagefold&mode=rw&writers=one"))?;
    db.set_busy_timeout(BUSY_TIMEOUT_MS);
    // That is SQLite's default, which some builds change.
    db.execute("PRAGMA foreign_keys = OFF")?;
    db.execute(&format!("PRAGMA pagefold_note = '{}'", note.as_str().replace('\'', "''")))?;
    Ok(db)
}

pub fn execute(db: &Connection, script: &str) -> anyhow::Result<()> {
    db.execute(script).map_err(|error| explain(db, error))
}

pub fn explain(db: &Connection, error: library::Error) -> anyhow::Error {
    // SQLite's own words are only "database is locked" or "disk I/O error".
    let words = || format!("{error}: {}", db.text("PRAGMA pagefold_error").unwrap_or_default());
    let with_reason = || anyhow!(Passing(words()));
    match (error.code & 0xff, error.code) {
        (_, SQLITE_IOERR_FSYNC) => with_reason().context(UnknownOutcome),
        (SQLITE_BUSY | SQLITE_IOERR, _) => with_reason(),
        (SQLITE_INTERRUPT, _) => anyhow!(words()),
        _ => error.into(),
    }
}
