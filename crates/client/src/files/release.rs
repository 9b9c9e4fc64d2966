//! Telling another release of a program from a backup or a test's folder, when no link that we know leads to it.

use std::env;
use std::ffi::OsStr;
use std::fs::{self, DirEntry};
use std::path::{Path, PathBuf};

use super::{Resolved, note};

/// A folder may have any number of entries, and this many show what it is.
const SAMPLE: usize = 200;

/// Two folders that lie side by side, or equally deep.
pub struct Neighbours<'a> {
    ours: &'a Path,
    theirs: &'a Path,
    /// A file within theirs.
    file: &'a Path,
}

impl<'a> Neighbours<'a> {
    /// Where the resolved paths of our `folder` and of their `file` part.
    pub fn new(folder: &'a Path, file: &'a Path) -> Option<Self> {
        let ours = folder.ancestors().take_while(|it| !file.starts_with(it)).last()?;
        let theirs = file.ancestors().skip(1).find(|it| it.parent() == ours.parent())?;
        Some(Self { ours, theirs, file })
    }

    /// Our `folder`, and one as deep that holds their `file` and in which the program works, as `green/app` is to `blue/app`.
    pub fn at_work(folder: &'a Path, file: &'a Path) -> Option<Self> {
        let theirs = file.ancestors().skip(1).find(|it| it.iter().count() == folder.iter().count())?;
        (theirs != folder && works_in(theirs)).then_some(Self { ours: folder, theirs, file })
    }

    /// The file that has the same place in ours.
    pub fn twin(&self) -> PathBuf {
        Resolved::new(&self.ours.join(self.file.strip_prefix(self.theirs).unwrap_or(self.file))).path
    }

    /// Whether their names differ only in a number, a date or a commit, or theirs has the program's files too.
    pub fn are_alike(&self, is_listed: impl Fn(&Path) -> bool) -> bool {
        let [ours, theirs] = [self.ours, self.theirs].map(|it| it.file_name().and_then(without_version));
        (ours.is_some() && ours == theirs) || self.have_same_files(is_listed)
    }

    pub fn have_same_files(&self, is_listed: impl Fn(&Path) -> bool) -> bool {
        // Both have the way to the file, so that shows nothing.
        let twin = self.twin();
        is_copy(self.ours, self.theirs, |it| twin.starts_with(it) || is_listed(it))
    }

    /// Whether a plain file has the same name in both. A program and its volume of data may share folders, such as `uploads`.
    pub fn share_plain_file(&self) -> bool {
        let is_plain = |path: PathBuf| path.symlink_metadata().is_ok_and(|it| it.is_file());
        let mut names = sample(self.ours).map(|it| it.file_name());
        names.any(|it| {
            !is_commonplace(&it) && is_plain(self.ours.join(&it)) && is_plain(self.theirs.join(&it))
        })
    }

    /// Whether a link in a folder above leads to theirs, and none there leads to ours.
    pub fn has_link_moved(&self) -> bool {
        self.theirs.ancestors().skip(1).any(|folder| {
            let targets = targets_in(folder);
            targets.iter().any(|it| it.starts_with(self.theirs) && self.file.starts_with(it))
                && !targets.iter().any(|it| it.starts_with(self.ours))
        })
    }
}

/// Whether the file's folder is a copy of the `home`, to which the program or a link in a folder above has moved.
pub fn is_new_home(home: &Path, file: &Path, is_listed: impl Fn(&Path) -> bool) -> bool {
    let Some(theirs) = file.parent().filter(|it| is_copy(home, it, &is_listed)) else { return false };
    let mut targets = theirs.ancestors().skip(1).flat_map(targets_in);
    works_in(theirs) || targets.any(|it| theirs.starts_with(&it) && !home.starts_with(&it))
}

fn works_in(folder: &Path) -> bool {
    env::current_dir().is_ok_and(|here| here.starts_with(folder))
}

/// Where the folder's links lead.
fn targets_in(folder: &Path) -> Vec<PathBuf> {
    let links = entries(folder).filter(|it| it.file_type().is_ok_and(|it| it.is_symlink()));
    links.map(|it| Resolved::new(&it.path()).path).collect()
}

/// Whether `theirs` has half of the names in `ours`. A backup has the databases' too, so those don't count.
fn is_copy(ours: &Path, theirs: &Path, is_data: impl Fn(&Path) -> bool) -> bool {
    let counts = |entry: &DirEntry| {
        !is_commonplace(&entry.file_name()) && !note::is_companion(&entry.path()) && !is_data(&entry.path())
    };
    let names: Vec<_> = sample(ours).filter(counts).map(|it| it.file_name()).collect();
    let shared = names.iter().filter(|name| theirs.join(name).symlink_metadata().is_ok()).count();
    shared > 0 && 2 * shared >= names.len()
}

/// Whether any folder or volume may have this name in it, as it may `.gitkeep`.
fn is_commonplace(name: &OsStr) -> bool {
    name == "lost+found" || name.as_encoded_bytes().starts_with(b".")
}

/// The letters of a name that can't be part of a version, if it has a digit.
fn without_version(name: &OsStr) -> Option<String> {
    let name = name.to_string_lossy();
    let letters = name.chars().filter(|it| it.is_alphabetic() && !it.is_ascii_hexdigit());
    name.contains(|it: char| it.is_ascii_digit()).then(|| letters.collect())
}

/// It leaves out what `run` has made in advance, since thousands of notes would crowd the program's files out.
fn sample(folder: &Path) -> impl Iterator<Item = DirEntry> {
    let is_early = |path: PathBuf| note::is_unopened(&path) || note::is_unopened_sign(&path);
    entries(folder).filter(move |it| !is_early(it.path())).take(SAMPLE)
}

fn entries(folder: &Path) -> impl Iterator<Item = DirEntry> {
    fs::read_dir(folder).into_iter().flatten().map_while(Result::ok)
}
