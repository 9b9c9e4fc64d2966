mod folder;
#[cfg(test)]
mod fuzz;
mod ids;
mod retire;

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use pagefold_client::{Admin, At, Client, Connection, Error, Ids, Name, Purpose, Target};
use pagefold_format::{Label, Version, header};

use crate::each::Each;
use crate::options::{admin, busy_handler};
use crate::output;
use crate::soundness::Doubt;
use crate::source::{self, Source};
use retire::Retiring;

/// How many tables a notice lists.
const MOST_NAMED: usize = 5;

/// Copy a SQLite file into a new database, in one commit, or each file in a folder
///
/// A file is checked first, and is not changed. Its write-ahead log is taken along.
/// The import of a folder can be run again after an interruption, and then leaves out what it
/// has done.
#[derive(clap::Args)]
pub struct Args {
    /// The SQLite file, or a folder of them
    file: PathBuf,
    /// The database, which must be new or empty. For a folder, a prefix such as tenants, or a pattern such as
    /// 'tenants/*', in which * is a file's path without .db or .sqlite
    name: Option<String>,
    #[command(flatten)]
    manner: Manner,
    #[command(flatten, next_help_heading = "For a folder")]
    each: Each,
}

#[derive(clap::Args, Clone, Copy)]
struct Manner {
    // Gains an error, and not writes to the old file, for a program that misses Pagefold. That was not
    // measured. Off because it overwrites the original, which a first try should not touch. Turn it on when
    // you move a program over for good. See journal/unchanged-programs.md.
    /// Then copy the file to FILE.imported, and overwrite it with a note, so that no program can go on using it
    #[arg(long)]
    retire: bool,
    // Lets a file in whose indexes only another SQLite computes alike. Off because a damaged index gives wrong answers. Turn
    // it on once the application's SQLite has passed `integrity_check`. See journal/bugs/import-takes-damaged-index.md.
    /// Take a computed or full-text index that seems damaged, since the application's own SQLite finds it sound
    #[arg(long)]
    trust_indexes: bool,
}

pub fn run(Args { file, name, manner, each }: Args) -> anyhow::Result<()> {
    let imported = if file.is_dir() {
        folder::import(&file, name.as_deref().unwrap_or("*"), manner, &each)
    } else {
        import(&file, &name.context("name the new database: pagefold import FILE NAME")?.parse()?, manner)
    };
    imported.with_context(|| format!("cannot import {}", file.display()))
}

fn import(file: &Path, name: &Name, manner: Manner) -> anyhow::Result<()> {
    let checking = output::spinner("checking");
    let note = manner.retire.then(|| note_for(file)).transpose()?;
    if note.is_some() && first_note(&Client::from_env()?, name).flatten() == note {
        drop(checking);
        retire_imported(file, name, note)?;
        return output::print(format!("Retired the file, which had been imported as {name}."));
    }
    let (source, tables, retiring) = prepare(file, manner)?;
    drop(checking);
    let progress = output::progress("importing", source.shape.file_size());
    let version = copy(&source, Client::from_env()?, name, note, &progress)?;
    drop(progress);
    retire(&source, retiring, name)?;
    output::print(format!(
        "Imported {} as {name}, version {version}.",
        output::size(source.shape.file_size())
    ))?;
    match (has_exact_ids(name), &tables.of_children) {
        (true, Some(table)) => ids::choose(table, name),
        (false, _) if !tables.with_other_keys.is_empty() => {
            output::print(notice(&tables.with_other_keys, name))
        }
        _ => Ok(()),
    }
}

/// The tables for which a database's `ids` matter most.
struct Tables {
    with_other_keys: Vec<String>,
    of_children: Option<String>,
}

/// The checked file, its tables, and its lock if it is to be retired.
fn prepare(file: &Path, manner: Manner) -> anyhow::Result<(Source, Tables, Option<Retiring>)> {
    let mut source = Source::prepare(file)?;
    for Doubt { table, why, seems_damaged } in &source.doubts {
        ensure!(
            !seems_damaged || manner.trust_indexes,
            "{table} seems damaged ({why}); run PRAGMA integrity_check in the application, and rebuild the index \
             there, or pass --trust-indexes if it finds nothing"
        );
        output::warn(&[format!(
            "{}: {table} could not be shown to be sound ({why}). That may only be for lack of the application's own \
             SQLite, so run PRAGMA integrity_check in the application",
            file.display()
        )]);
    }
    let tables = Tables {
        with_other_keys: source.tables_with_other_keys().unwrap_or_default(),
        of_children: source.table_of_children().ok(),
    };
    source.unlink_copy()?;
    // The lock keeps our own SQLite out too, so it comes last. The copy fails if the file has changed meanwhile.
    Ok((source, tables, manner.retire.then(|| Retiring::begin(file)).transpose()?))
}

/// The note by which the import of this file is known again.
fn note_for(file: &Path) -> anyhow::Result<Label> {
    let hash = source::hash(&source::resolve(file)?, &[&[""][..], &source::SIDE_FILES].concat())?;
    Ok(Label::truncated(&format!("import of BLAKE3 {hash}")))
}

/// The note of the database's first commit, if it has had one.
///
/// If that can't be learned, the import is tried, and refuses a database that has anything in it.
fn first_note(client: &Client, name: &Name) -> Option<Option<Label>> {
    let first = Admin::new(client.clone()).inspect(name.as_str()).and_then(|mut it| it.commit(Version(1)));
    first.ok().map(|commit| commit.author.note)
}

fn retire(source: &Source, retiring: Option<Retiring>, name: &Name) -> anyhow::Result<()> {
    let Some(retiring) = retiring else { return Ok(()) };
    source
        .ensure_unchanged()
        .and_then(|()| retiring.finish(name))
        .context("it was imported, but is not retired")
}

/// Retires a file that an earlier run has imported with this note.
fn retire_imported(file: &Path, name: &Name, note: Option<Label>) -> anyhow::Result<()> {
    let retiring = Retiring::begin(file)?;
    ensure!(Some(note_for(file)?) == note, "it has changed since it was imported");
    retiring.finish(name)
}

/// True if that can't be learned, since only a server of the previous release starts a database with others.
fn has_exact_ids(name: &Name) -> bool {
    let ids = || anyhow::Ok(admin()?.settings(name.as_str())?.ids);
    ids().ok().is_none_or(|ids| ids == Ids::Exact)
}

fn notice(tables: &[String], name: &Name) -> String {
    let mut names = tables[..tables.len().min(MOST_NAMED)].join(", ");
    if tables.len() > MOST_NAMED {
        names += &format!(" and {} more", tables.len() - MOST_NAMED);
    }
    format!(
        "In tables whose PRIMARY KEY is not their rowid ({}), new rowids may have gaps and commit out of order.\n\
         If the application polls one with `rowid > ?`, run `pagefold set {name} ids exact`.",
        output::harmless(&names)
    )
}

/// An open could create it too, but does not wait for a lost request to expire.
fn create_if_missing(admin: &Admin, name: &Name) -> Result<(), Error> {
    if admin.exists(name.as_str())? {
        return Ok(());
    }
    // This keeps `migrate` from taking what a kill leaves for a new tenant.
    admin.announce_copy(name)?;
    match admin.create(name) {
        Err(Error::Invalid(_)) if admin.exists(name.as_str())? => Ok(()),
        created => created.map(drop),
    }
}

/// Fills a new or empty database in one commit.
pub fn copy(
    source: &Source,
    client: Client,
    name: &Name,
    note: Option<Label>,
    progress: &ProgressBar,
) -> anyhow::Result<Version> {
    create_if_missing(&Admin::new(client.clone()), name)?;
    let target = Target { name: name.to_string(), at: At::Latest, create: false, read_only: false };
    let mut db = Connection::open(client.clone(), target)?;
    db.set_note(note);
    fill(source, &mut db, &Admin::new(client), name, progress)?;
    Ok(db.version())
}

/// Begins a transaction, and fails unless the database is empty.
pub fn begin_if_empty(db: &mut Connection, name: &Name, purpose: Purpose) -> anyhow::Result<()> {
    db.begin(purpose, &mut busy_handler())?;
    // Reading, as against asking for the size, makes the commit fail if someone else fills it first.
    let is_empty = db.read(&mut [0; header::LENGTH], 0, &mut busy_handler())? == 0;
    ensure!(is_empty, "{name} exists already, and has been left as it is; choose another name");
    Ok(())
}

/// Commits a whole file to an empty database.
pub fn fill(
    source: &Source,
    db: &mut Connection,
    admin: &Admin,
    name: &Name,
    progress: &ProgressBar,
) -> anyhow::Result<()> {
    let (file, mut page) = (source.open()?, vec![0; source.shape.page_size.bytes()]);
    begin_if_empty(db, name, Purpose::Bulk)?;
    db.begin_write()?;
    db.write_as_copy(admin, name.as_str())?;
    for offset in (0..source.shape.file_size()).step_by(page.len()) {
        file.read_exact_at(&mut page, offset)?;
        if offset == 0 {
            header::stamp(&mut page, 1, &source.shape);
        }
        db.write(&page, offset)?;
        progress.set_position(offset);
    }
    source.ensure_unchanged()?;
    Ok(db.commit(&mut busy_handler())?)
}
