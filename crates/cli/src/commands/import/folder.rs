//! Importing a folder, which can be done again after an interruption.
//!
//! Nothing is kept on this machine. Each import is one commit, and its note has a hash of the file.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use pagefold_client::{Admin, Client, Name};
use walkdir::WalkDir;

use super::{Manner, retire};
use crate::each::Each;
use crate::output;
use crate::source::{self, ALL_SIDE_FILES};

/// A file with one of these is meant to be a database, so it is an error if it is none.
const EXTENSIONS: [&str; 4] = ["db", "db3", "sqlite", "sqlite3"];

pub fn import(folder: &Path, names: &str, manner: Manner, each: &Each) -> anyhow::Result<()> {
    let (files, client) = (find(folder, names)?, Client::from_env()?);
    // A cluster that can't be reached is reported once, and not for each file.
    Admin::new(client.clone()).list()?;
    each.run(files.into_iter().collect(), |name, file| {
        import_once(&file, &name.parse()?, manner, &client).with_context(|| file.display().to_string())
    })
}

/// Each file, under the name that it is to have.
fn find(folder: &Path, names: &str) -> anyhow::Result<BTreeMap<String, PathBuf>> {
    let pattern =
        if names.contains('*') { names.into() } else { format!("{}/*", names.trim_end_matches('/')) };
    let (mut found, mut has_retired) = (BTreeMap::new(), false);
    let entries = WalkDir::new(folder).follow_links(true).sort_by_file_name().into_iter();
    for entry in entries.filter_entry(|entry| entry.depth() == 0 || entry.file_name() != "lost+found") {
        let file = match entry {
            Ok(entry) if !entry.file_type().is_file() => continue,
            Ok(entry) => entry.into_path(),
            // Its files are found without it.
            Err(error) if error.loop_ancestor().is_some() => continue,
            Err(error) => match error.path().filter(|path| *path != folder) {
                Some(path) => path.into(),
                None => return Err(error.into()),
            },
        };
        let has_extension = file.extension().is_some_and(|it| EXTENSIONS.iter().any(|known| it == *known));
        let path = file.strip_prefix(folder)?;
        let stem = if has_extension { path.with_extension("") } else { path.into() };
        let name = pattern.replace('*', &stem.to_string_lossy());
        if is_dangling(&file) {
            // One that is meant to be a database fails, like any other, without stopping the rest.
            match has_extension {
                true => _ = found.entry(name).or_insert(file),
                false => output::complain(format!("leaving out {}, which leads nowhere", path.display())),
            }
            continue;
        }
        let Ok(has_header) = source::has_header(&file) else {
            // It may be a database or hold some, so it fails too.
            found.entry(name).or_insert(file);
            continue;
        };
        // macOS keeps the attributes of `a.db` in `._a.db`.
        let is_attributes = file.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"._"));
        let is_side_file = !has_header
            && (is_attributes || ALL_SIDE_FILES.iter().any(|end| file.to_string_lossy().ends_with(end)));
        let is_retired = retire::is_retired(&file.canonicalize()?);
        has_retired |= is_retired;
        if is_side_file || is_retired {
            continue;
        }
        let is_empty = file.metadata()?.len() == 0;
        if is_empty || !(has_extension || has_header) {
            let why = if is_empty { "empty" } else { "not a SQLite file" };
            output::complain(format!("leaving out {}, which is {why}", path.display()));
            continue;
        }
        if let Some(other) = found.insert(name.clone(), file.clone()) {
            bail!("{} and {} would both be {name}; rename one", other.display(), file.display());
        }
    }
    ensure!(has_retired || !found.is_empty(), "it has no SQLite files");
    Ok(found)
}

fn is_dangling(link: &Path) -> bool {
    link.try_exists().map_or_else(|error| error.raw_os_error() == Some(nix::libc::ELOOP), |exists| !exists)
}

fn import_once(file: &Path, name: &Name, manner: Manner, client: &Client) -> anyhow::Result<String> {
    let note = super::note_for(file)?;
    if let Some(first) = super::first_note(client, name) {
        ensure!(
            first == Some(note),
            "the database exists, and was not imported from the file as that is now"
        );
        manner.retire.then(|| super::retire_imported(file, name, first)).transpose()?;
        return Ok("already imported".into());
    }
    ensure!(
        !Admin::new(client.clone()).info(name.as_str()).is_ok_and(|info| info.oldest.0 > 1),
        "the database exists and is left as it is, but its first commit has expired, so nothing shows that it came from this \
         file; if it did, move the file away"
    );
    let (source, tables, retiring) = super::prepare(file, manner)?;
    super::copy(&source, client.clone(), name, Some(note), &ProgressBar::hidden())?;
    super::retire(&source, retiring, name)?;
    let is_exact = tables.with_other_keys.is_empty() || super::has_exact_ids(name);
    let notice = if is_exact { "" } else { "; hidden rowids may now have gaps, unless you set `ids exact`" };
    Ok(format!("imported {}{notice}", output::size(source.shape.file_size())))
}
