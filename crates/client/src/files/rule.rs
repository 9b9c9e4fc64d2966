//! One `FILE=DATABASE` or `!FILE`.

use std::path::{Component, Path, PathBuf};

use pagefold_protocol::Name;

use super::{Resolved, note};

#[derive(Clone)]
pub struct Rule {
    /// As it was written: a whole path, or a file's name.
    pattern: String,
    /// A `*` in it stands for what the pattern's `*` matched.
    pub database: Option<String>,
    /// The pattern's folder before any `*`.
    pub folder: PathBuf,
    /// The rest of the pattern.
    rest: String,
    /// The ways to the file from each folder that is its alone: those that the `*` names, or that have yet to be made.
    pub ends: Vec<PathBuf>,
    /// A release's link may be moved on while the last release is still running, so both places count.
    at_start: Followed,
}

/// A pattern with its links followed.
#[derive(Clone)]
struct Followed {
    folder: PathBuf,
    /// Where a pattern with no `*` leads.
    file: Option<PathBuf>,
}

impl Followed {
    fn new(folder: &Path, rest: &str) -> Self {
        let file = (!rest.contains('*')).then(|| Resolved::new(&folder.join(rest)).path);
        Self { folder: Resolved::new(folder).path, file }
    }
}

impl Rule {
    /// A pattern that is only a name is for a file in `home`.
    pub fn parse(text: &str, home: &Path) -> Option<Self> {
        let (pattern, database) = match text.strip_prefix('!') {
            Some(pattern) => (pattern, None),
            None => text.split_once('=').map(|(pattern, name)| (pattern, Some(name)))?,
        };
        let stars = |text: &str| text.matches('*').count();
        let is_name = |name: &str| name.replace('*', "x").parse::<Name>().is_ok();
        let sound = !pattern.is_empty()
            && (pattern.starts_with('/') || !pattern.contains('/'))
            && stars(pattern) <= 1
            // Otherwise several files would share one database.
            && database.is_none_or(|name| is_name(name) && stars(name) == stars(pattern));
        let (folder, rest) = pattern.split_at(pattern.split('*').next()?.rfind('/').map_or(0, |at| at + 1));
        let folder = home.join(folder);
        sound.then(|| Self {
            pattern: pattern.into(),
            database: database.map(Into::into),
            at_start: Followed::new(&folder, rest),
            ends: ends(&folder, rest),
            folder,
            rest: rest.into(),
        })
    }

    pub fn is_absolute(&self) -> bool {
        self.pattern.starts_with('/')
    }

    /// What the pattern's `*` stands for, if the pattern matches this resolved path.
    pub fn matched(&self, path: &Path) -> Option<String> {
        let under = |followed: &Followed| {
            if followed.file.as_deref() == Some(path) {
                return Some(String::new());
            }
            let rest = path.strip_prefix(&followed.folder).ok()?.to_string_lossy();
            star(&self.rest, &rest).filter(|_| self.is_absolute() || !rest.contains('/'))
        };
        // Any number of files can stay local.
        let anywhere = self.matched_by_name(path).filter(|_| self.database.is_none());
        anywhere.or_else(|| under(&self.at_start)).or_else(|| under(&Followed::new(&self.folder, &self.rest)))
    }

    /// The same for a pattern that is only a name, whichever folder the file is in.
    fn matched_by_name(&self, path: &Path) -> Option<String> {
        star(&self.pattern, &path.file_name()?.to_string_lossy()).filter(|_| !self.is_absolute())
    }

    /// The file of the same name in the pattern's own folder, if the pattern may be meant for this resolved path.
    ///
    /// A `*` in a folder that no deployment can move matches any number of names, so there only those in use count.
    pub fn namesake(&self, path: &Path) -> Option<PathBuf> {
        let end = path.strip_prefix(path.ancestors().nth(self.rest.split('/').count())?).ok()?;
        let file = self.file(&star(&self.rest, &end.to_string_lossy())?);
        let can_move = !self.is_absolute() || !Resolved::new(&self.folder).links.is_empty();
        (self.at_start.file.is_some() || can_move || note::exists(&file)).then_some(file)
    }

    /// The file in the pattern's own folder for which its `*` stands for `part`.
    fn file(&self, part: &str) -> PathBuf {
        self.folder.join(self.rest.replace('*', part))
    }

    /// The file to which the rule would give this database.
    pub fn file_for(&self, name: &str) -> Option<PathBuf> {
        Some(self.file(&star(self.database.as_deref()?, name)?))
    }

    /// Where the pattern leads, if it has no `*`.
    pub fn only_file(&self) -> Option<PathBuf> {
        self.at_start.file.clone()
    }

    /// The resolved places of the pattern's folder, if it has a `*`.
    fn folders_of_star(&self) -> impl Iterator<Item = PathBuf> {
        let both = || [self.at_start.folder.clone(), Resolved::new(&self.folder).path];
        self.at_start.file.is_none().then(both).into_iter().flatten()
    }

    /// Whether a listing of this resolved folder could show something that the `*` stands for.
    pub fn has_star_in(&self, folder: &Path) -> bool {
        self.folders_of_star()
            .any(|own| if self.is_absolute() { folder.starts_with(own) } else { folder == own })
    }

    /// What the names of the databases start with whose files the `*` would put within this resolved folder.
    pub fn prefix_within(&self, folder: &Path) -> Option<String> {
        let (start, _) = self.database.as_deref().filter(|_| self.is_absolute())?.split_once('*')?;
        let (before_star, _) = self.rest.split_once('*')?;
        self.folders_of_star().find_map(|own| match own.starts_with(folder) {
            true => Some(start.into()),
            false => Some(format!(
                "{start}{}/",
                folder.strip_prefix(own).ok()?.to_str()?.strip_prefix(before_star)?
            )),
        })
    }

    /// Whether [`Self::prefix_within`] may have an answer for a path that is spelled so. It allocates nothing.
    pub fn may_be_folder_of_star(&self, path: &Path) -> bool {
        let is_near = |own: &Path| path.starts_with(own) || own.starts_with(path);
        let is_roundabout = path.is_relative() || path.components().any(|it| it == Component::ParentDir);
        self.is_absolute()
            && self.at_start.file.is_none()
            && (is_roundabout || is_near(&self.folder) || is_near(&self.at_start.folder))
    }

    /// What the pattern names in full, resolved: its file, or the folder of its `*`.
    pub fn named_in_full(&self) -> &Path {
        self.at_start.file.as_ref().unwrap_or(&self.at_start.folder)
    }

    /// Whether the path ends as one that matches would.
    pub fn may_match(&self, path: &[u8]) -> bool {
        let end = self.rest.rsplit(['*', '/']).next().unwrap_or_default();
        let target = self.at_start.file.as_deref().and_then(Path::file_name);
        path.ends_with(end.as_bytes()) || target.is_some_and(|name| path.ends_with(name.as_encoded_bytes()))
    }
}

fn ends(folder: &Path, rest: &str) -> Vec<PathBuf> {
    let file = folder.join(rest);
    let own = file.ancestors().skip(1).take_while(|it| match rest.contains('*') {
        true => it.components().count() > folder.components().count(),
        false => !note::exists(it),
    });
    let ends = own.filter_map(|it| file.strip_prefix(it).ok());
    ends.filter(|end| !end.to_string_lossy().contains('*')).map(Into::into).collect()
}

fn star(pattern: &str, text: &str) -> Option<String> {
    match pattern.split_once('*') {
        Some((start, end)) => text.strip_prefix(start)?.strip_suffix(end).map(Into::into),
        None => (text == pattern).then(String::new),
    }
}
