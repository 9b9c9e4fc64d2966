//! Importing a folder, which can be done again after an interruption.
//!
//! Nothing is kept on this machine. Each import is one commit, and its note has a hash of the file.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use pagefold_client::{Admin, Client, Name};
use pagefold_format::{Label, Version};
use walkdir::WalkDir;

use crate::each::Each;
use crate::output;
use crate::source::{self, SIDE_FILES, Source, with_suffix};

/// A file with one of these is meant to be a database, so it is an error if it is none.
const EXTENSIONS: [&str; 4] = ["db", "db3", "sqlite", "sqlite3"];

pub fn import(folder: &Path, names: &str, each: &Each) -> anyhow::Result<()> {
    let (files, client) = (find(folder, names)?, Client::from_env()?);
    ensure!(!files.is_empty(), "it has no SQLite files");
    // A cluster that can't be reached is reported once, and not for each file.
    Admin::new(client.clone()).list()?;
    each.run(files.into_iter().collect(), |name, file| {
        import_once(&file, name, &client).with_context(|| file.display().to_string())
    })
}

/// Each file, under the name that it is to have.
fn find(folder: &Path, names: &str) -> anyhow::Result<BTreeMap<Name, PathBuf>> {
    let pattern =
        if names.contains('*') { names.into() } else { format!("{}/*", names.trim_end_matches('/')) };
    let mut found = BTreeMap::new();
    for entry in WalkDir::new(folder).follow_links(true).sort_by_file_name() {
        let file = entry?.into_path();
        let is_side_file =
            SIDE_FILES.iter().chain(&["-shm"]).any(|end| file.to_string_lossy().ends_with(end));
        if !file.is_file() || is_side_file {
            continue;
        }
        let has_extension = file.extension().is_some_and(|it| EXTENSIONS.iter().any(|known| it == *known));
        let path = file.strip_prefix(folder)?;
        if !has_extension && !source::has_header(&file).with_context(|| path.display().to_string())? {
            output::complain(format!("leaving out {}, which is not a SQLite file", path.display()));
            continue;
        }
        let stem = if has_extension { path.with_extension("") } else { path.into() };
        let name: Name = pattern.replace('*', &stem.to_string_lossy()).parse()?;
        if let Some(other) = found.insert(name.clone(), file.clone()) {
            bail!("{} and {} would both be {name}; rename one", other.display(), file.display());
        }
    }
    Ok(found)
}

fn import_once(file: &Path, name: &Name, client: &Client) -> anyhow::Result<String> {
    let note = note_for(file)?;
    // If this can't be learned, the import is tried, and refuses a database that has anything in it.
    let first_commit =
        Admin::new(client.clone()).inspect(name.as_str()).and_then(|mut it| it.commit(Version(1)));
    if first_commit.is_ok_and(|commit| commit.author.note.as_ref() == Some(&note)) {
        return Ok("already imported".into());
    }
    let source = Source::prepare(file)?;
    super::copy(&source, client.clone(), name, Some(note), &ProgressBar::hidden())?;
    Ok(format!("imported {}", output::size(source.shape.file_size())))
}

fn note_for(file: &Path) -> anyhow::Result<Label> {
    let (file, mut hasher) = (file.canonicalize()?, blake3::Hasher::new());
    for part in [""].into_iter().chain(SIDE_FILES).map(|suffix| with_suffix(&file, suffix)) {
        if part.exists() {
            hasher.update_reader(File::open(part)?)?;
        }
    }
    Ok(Label::truncated(&format!("import of BLAKE3 {}", hasher.finalize())))
}
