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
use crate::local_copy::{self, Retiring};
use crate::output;
use crate::source::{self, ALL_SIDE_FILES, SIDE_FILES, Source, with_suffix};

/// A file with one of these is meant to be a database, so it is an error if it is none.
const EXTENSIONS: [&str; 4] = ["db", "db3", "sqlite", "sqlite3"];

pub fn import(folder: &Path, names: &str, retires: bool, each: &Each) -> anyhow::Result<()> {
    let (files, client) = (find(folder, names)?, Client::from_env()?);
    // A cluster that can't be reached is reported once, and not for each file.
    Admin::new(client.clone()).list()?;
    each.run(files.into_iter().collect(), |name, file| {
        import_once(&file, &name.parse()?, retires, &client).with_context(|| file.display().to_string())
    })
}

/// Each file, under the name that it is to have.
fn find(folder: &Path, names: &str) -> anyhow::Result<BTreeMap<String, PathBuf>> {
    let pattern =
        if names.contains('*') { names.into() } else { format!("{}/*", names.trim_end_matches('/')) };
    let (mut found, mut has_retired) = (BTreeMap::new(), false);
    for entry in WalkDir::new(folder).follow_links(true).sort_by_file_name() {
        let file = entry?.into_path();
        if !file.is_file() {
            continue;
        }
        let has_header = source::has_header(&file).with_context(|| file.display().to_string())?;
        let is_side_file =
            !has_header && ALL_SIDE_FILES.iter().any(|end| file.to_string_lossy().ends_with(end));
        let is_retired = local_copy::is_retired(&file);
        has_retired |= is_retired;
        if is_side_file || is_retired {
            continue;
        }
        let has_extension = file.extension().is_some_and(|it| EXTENSIONS.iter().any(|known| it == *known));
        let path = file.strip_prefix(folder)?;
        let is_empty = file.metadata()?.len() == 0;
        if is_empty || !(has_extension || has_header) {
            let why = if is_empty { "empty" } else { "not a SQLite file" };
            output::complain(format!("leaving out {}, which is {why}", path.display()));
            continue;
        }
        let stem = if has_extension { path.with_extension("") } else { path.into() };
        let name = pattern.replace('*', &stem.to_string_lossy());
        if let Some(other) = found.insert(name.clone(), file.clone()) {
            bail!("{} and {} would both be {name}; rename one", other.display(), file.display());
        }
    }
    ensure!(has_retired || !found.is_empty(), "it has no SQLite files");
    Ok(found)
}

fn import_once(file: &Path, name: &Name, retires: bool, client: &Client) -> anyhow::Result<String> {
    let lock = || retires.then(|| Retiring::begin(file)).transpose();
    let (retiring, note) = (lock()?, note_for(file)?);
    // If this can't be learned, the import is tried, and refuses a database that has anything in it.
    let first_commit =
        Admin::new(client.clone()).inspect(name.as_str()).and_then(|mut it| it.commit(Version(1)));
    if let Some(first) = first_commit.ok().map(|commit| commit.author.note) {
        ensure!(
            first == Some(note),
            "the database exists, and was not imported from the file as that is now"
        );
        retiring.map(|it| it.finish(name)).transpose()?;
        return Ok("already imported".into());
    }
    // The lock keeps our own SQLite out too. The copy fails if the file has changed meanwhile.
    drop(retiring);
    let source = Source::prepare(file)?;
    let (tables, retiring) = (source.tables_with_other_keys().unwrap_or_default(), lock()?);
    super::copy(&source, client.clone(), name, Some(note), &ProgressBar::hidden())?;
    super::retire(&source, retiring, name)?;
    let is_exact = tables.is_empty() || super::has_exact_ids(name);
    let notice = if is_exact { "" } else { "; hidden rowids may now have gaps, unless you set `ids exact`" };
    Ok(format!("imported {}{notice}", output::size(source.shape.file_size())))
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
