mod folder;
#[cfg(test)]
mod fuzz;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use pagefold_client::{At, Client, Connection, Ids, Name, Purpose, Target};
use pagefold_format::{Label, Version, header};

use crate::each::Each;
use crate::local_copy::Retiring;
use crate::options::{admin, busy_handler};
use crate::output;
use crate::source::Source;

/// How many tables a notice lists.
const MOST_NAMED: usize = 5;

/// Copy a SQLite file into a new database, in one commit, or each file in a folder
///
/// A file is checked first, and is not changed. Its write-ahead log is taken along, and
/// auto_vacuum is turned off in the copy. The import of a folder can be run again after an
/// interruption, and then leaves out what it has done.
#[derive(clap::Args)]
pub struct Args {
    /// The SQLite file, or a folder of them
    file: PathBuf,
    /// The database, which must be new or empty. For a folder, a prefix such as tenants, or a pattern such as
    /// 'tenants/*', in which * is a file's path without .db or .sqlite
    name: Option<String>,
    /// Then rename the file to FILE.imported, and leave a note in its place, so that no program can go on using it
    #[arg(long)]
    retire: bool,
    #[command(flatten, next_help_heading = "For a folder")]
    each: Each,
}

pub fn run(Args { file, name, retire, each }: Args) -> anyhow::Result<()> {
    let imported = if file.is_dir() {
        folder::import(&file, name.as_deref().unwrap_or("*"), retire, &each)
    } else {
        import(&file, &name.context("name the new database: pagefold import FILE NAME")?.parse()?, retire)
    };
    imported.with_context(|| format!("cannot import {}", file.display()))
}

fn import(file: &Path, name: &Name, retires: bool) -> anyhow::Result<()> {
    let checking = output::spinner("checking");
    let source = Source::prepare(file)?;
    let tables = source.tables_with_other_keys().unwrap_or_default();
    // After that, since it keeps our own SQLite out too.
    let retiring = retires.then(|| Retiring::begin(file)).transpose()?;
    drop(checking);
    let progress = output::progress("importing", source.shape.file_size());
    let version = copy(&source, Client::from_env()?, name, None, &progress)?;
    drop(progress);
    output::print(format!(
        "Imported {} as {name}, version {version}.",
        output::size(source.shape.file_size())
    ))?;
    retire(&source, retiring, name)?;
    if tables.is_empty() || has_exact_ids(name) { Ok(()) } else { output::print(notice(&tables, name)) }
}

fn retire(source: &Source, retiring: Option<Retiring>, name: &Name) -> anyhow::Result<()> {
    let Some(retiring) = retiring else { return Ok(()) };
    source
        .ensure_unchanged()
        .and_then(|()| retiring.finish(name))
        .context("it was imported, but is not retired")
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

fn copy(
    source: &Source,
    client: Client,
    name: &Name,
    note: Option<Label>,
    progress: &ProgressBar,
) -> anyhow::Result<Version> {
    let file = File::open(&source.path)?;
    let mut page = vec![0; source.shape.page_size.bytes()];

    let target = Target { name: name.to_string(), at: At::Latest, create: true, read_only: false };
    let mut db = Connection::open(client, target)?;
    db.set_note(note);
    db.begin(Purpose::Bulk, &mut busy_handler())?;
    // Reading, as against asking for the size, makes the commit fail if someone else fills it first.
    let is_empty = db.read(&mut page, 0, &mut busy_handler())? == 0;
    ensure!(is_empty, "{name} exists already; choose another name, or `pagefold drop {name}` first");
    db.begin_write()?;

    for offset in (0..source.shape.file_size()).step_by(page.len()) {
        file.read_exact_at(&mut page, offset)?;
        if offset == 0 {
            header::stamp(&mut page, 1, &source.shape);
        }
        db.write(&page, offset)?;
        progress.set_position(offset);
    }
    source.ensure_unchanged()?;
    db.commit(&mut busy_handler())?;
    Ok(db.version())
}
