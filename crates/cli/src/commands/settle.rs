use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail};
use pagefold_sqlite::{NoAnswer, Settled};
use rusqlite::{Connection, OpenFlags};

use crate::{output, source};

/// Free a local SQLite file whose last transaction is in doubt
///
/// A transaction may write both Pagefold and a local file. If its process dies in the commit, a link in the place of the
/// file's journal keeps every SQLite out. This asks the cluster whether the commit was saved, and keeps or undoes the
/// file's part to match. A program that has loaded the extension does the same by itself.
#[derive(clap::Args)]
pub struct Args {
    /// The local file, or the link in its journal's place
    file: PathBuf,
    /// If the cluster does not answer, keep the file's part. This is your word that the commit was saved
    #[arg(long, conflicts_with = "undo")]
    keep: bool,
    /// If the cluster does not answer, undo the file's part. This is your word that the commit was not saved
    #[arg(long)]
    undo: bool,
}

pub fn run(Args { file, keep, undo }: Args) -> anyhow::Result<()> {
    let word = keep.then_some(Settled::Kept).or(undo.then_some(Settled::Undone));
    let file = match file.to_str().and_then(|it| it.strip_suffix("-journal")) {
        Some(owner) if pagefold_sqlite::is_in_doubt(&file) => owner.into(),
        _ => file,
    };
    settle(&file, word).with_context(|| format!("cannot settle {}", file.display()))
}

fn settle(file: &Path, word: Option<Settled>) -> anyhow::Result<()> {
    let path = source::resolve(file)?;
    let settled = pagefold_sqlite::settle(&path, word).map_err(|error| match error.downcast::<NoAnswer>() {
        Ok(silence) => anyhow!(
            "{silence}. Check PAGEFOLD_URL and the token. If it will never answer, look for the transaction's rows in what \
             you have of that database, and add --keep if they are there or --undo if they are not"
        ),
        Err(error) => error.into(),
    })?;
    let Some(settled) = settled else { return output::print("Its last transaction is not in doubt.") };
    let done = match settled {
        Settled::Kept => "kept",
        Settled::Undone => "undone",
    };
    // Until a SQLite that may write has read the file, its journal keeps out those that only read.
    Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_WRITE)
        .and_then(|db| db.query_row("PRAGMA schema_version", [], |_| Ok(())))
        .with_context(|| format!("its part is to be {done}, which its next use will finish"))?;
    if word.is_some_and(|word| word != settled) {
        bail!("the outcome is known to be the other one, so its part has been {done}");
    }
    output::print(format!("The file's part of its last transaction has been {done}."))
}
