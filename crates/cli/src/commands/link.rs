use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, bail, ensure};
use pagefold_client::note::{self, Contents};
use pagefold_client::{Asker, Existence, Files, Resolved};
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_gid, set_thread_uid};

use crate::each::Each;
use crate::output;

/// Give this machine a file for each database that the patterns match
///
/// The file is a note, which says that the database exists. `pagefold run` needs them unless it has
/// --looks-inside. Programs in Go need them even then, and so do those that find their databases by listing a folder.
#[derive(clap::Args)]
pub struct Args {
    /// Which files, as for `pagefold run`, such as '/var/tenants/*.db=tenants/*'
    #[arg(env = "PAGEFOLD_FILES")]
    patterns: String,
    #[command(flatten)]
    each: Each,
}

pub fn run(Args { patterns, each }: Args) -> anyhow::Result<()> {
    let patterns = Files::new(&patterns, "".as_ref(), None).map_err(anyhow::Error::msg)?;
    let asker = Asker::from_env()?;
    let names = asker.0.list()?.into_iter().map(|it| it.name.to_string());
    let matched: Vec<(String, Vec<_>)> = names
        .map(|name| (name.clone(), patterns.files_for(&name).collect()))
        .filter(|(_, files): &(_, Vec<_>)| !files.is_empty())
        .collect();
    if matched.is_empty() {
        return output::print("No database matches.");
    }
    let all: BTreeSet<_> = matched.iter().flat_map(|(_, files)| files).cloned().collect();
    each.run(matched, |name, files| link(&asker, name, &files, &all))
}

/// Gives a database its note, which `all` the files that get one must leave room for.
fn link(asker: &Asker, name: &str, files: &[PathBuf], all: &BTreeSet<PathBuf>) -> anyhow::Result<String> {
    if let Some(noted) = files.iter().find(|it| matches!(Contents::at(it), Contents::Note(_))) {
        return Ok(format!("has {} already", noted.display()));
    }
    if asker.existence(name)? != Existence::HasData {
        return Ok("is empty, and needs no file".into());
    }
    // With a note in each, a job that goes through the files would do its work twice.
    let [file] = files else { bail!("more than one pattern gives it a file; link them one at a time") };
    let path = file.display();
    ensure!(note::is_missing(file), "{path} is there already, and is no note");
    // So that no tenant can shut another out by the choice of a name.
    ensure!(!file.ancestors().skip(1).any(|it| all.contains(it)), "{path} would lie within another's file");
    ensure!(!is_root_misled(file), "another user's link leads {path} into a folder of root's");
    leave_note(file, name).with_context(|| format!("cannot make {path}"))?;
    Ok(format!("linked to {path}"))
}

/// Whether another user's link leads root to a folder of root's, where that user could then have a file of any name made.
fn is_root_misled(file: &Path) -> bool {
    let Resolved { path, links } = Resolved::new(file);
    geteuid().is_root()
        && links.iter().any(|(link, _)| link.symlink_metadata().is_ok_and(|it| it.uid() != 0))
        && path.ancestors().skip(1).find_map(|it| it.metadata().ok()).is_some_and(|it| it.uid() == 0)
}

/// Root makes it as the owner of the nearest folder, since the program may go on as that user.
pub fn leave_note(file: &Path, name: &str) -> io::Result<()> {
    let leave = || note::leave(file, name);
    as_owner_of_folder(file, leave).or_else(|_| leave())
}

/// Has root do `work` as the owner of the nearest folder above `file`. Fails for anybody else.
///
/// A `chown` afterwards could be led to another file by a link. This only gives rights up, in a thread that then ends.
fn as_owner_of_folder(file: &Path, work: impl FnOnce() -> io::Result<()> + Send) -> io::Result<()> {
    let nearest = file.ancestors().skip(1).find_map(|folder| folder.metadata().ok());
    let folder = nearest.filter(|it| geteuid().is_root() && it.uid() != 0).ok_or(ErrorKind::Unsupported)?;
    let as_owner = || {
        set_thread_gid(Gid::from_raw(folder.gid()))?;
        set_thread_uid(Uid::from_raw(folder.uid()))?;
        work()
    };
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, as_owner)?.join().map_err(|_| ErrorKind::Other)?
    })
}
