//! `PAGEFOLD_FILES`: Pagefold databases in place of chosen files, for programs that cannot pass a URI.
//!
//! The setting is a list such as `shop.db=shop,/var/tenants/*.db=tenants/*,!*.cache`. The first pattern
//! that matches decides, and one that starts with `!` leaves a file on this machine.
//!
//! One file is one database, and no other file is. So a path is resolved before it is matched, and `shop.db` means the
//! file of that name in one folder, the home: `backups/shop.db` is another file.

mod existence;
pub mod note;
mod resolved;
mod rule;

use std::env;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use pagefold_protocol::Name;

pub use existence::{Asker, Existence};
use note::Contents;
pub use resolved::Resolved;
use rule::Rule;

/// The rules of a `PAGEFOLD_FILES`.
#[derive(Clone)]
pub struct Files {
    rules: Vec<Rule>,
}

/// Where a file belongs.
#[derive(Debug, PartialEq, Eq)]
pub enum Place {
    /// This database stands in for it.
    Pagefold(String),
    /// It is to stay on this machine.
    Local,
    /// A mistyped pattern ends here, so such a file may be opened but never created.
    Unlisted,
    /// It may be meant for Pagefold, but no database is safe to choose. This says why, and what to do.
    Refused(String),
}

impl Files {
    /// The variable in which `pagefold run` gives the home to a program, which may change its working directory.
    pub const HOME: &str = "PAGEFOLD_FILES_HOME";

    /// The same for the path by which the home was reached, such as `/srv/current`, if that has a link in it.
    ///
    /// A deployment moves it on to the next release, and a server then starts its new workers there.
    pub const HOME_LINK: &str = "PAGEFOLD_FILES_HOME_LINK";

    /// The variable that `pagefold run --never-asks` sets.
    pub const NEVER_ASKS: &str = "PAGEFOLD_NEVER_ASKS";

    /// The variable that gives the processes of one `pagefold run` the start of a path. By files there they tell each other
    /// what they may have taken for missing.
    pub const DOUBTS: &str = "PAGEFOLD_FILES_DOUBTS";

    /// Reads `PAGEFOLD_FILES`, if that is set.
    pub fn from_env() -> Result<Option<Self>, String> {
        let setting = env::var_os("PAGEFOLD_FILES").filter(|setting| !setting.is_empty());
        let home = || env::var_os(Self::HOME).map(PathBuf::from).unwrap_or_default();
        let link = Self::link_from_env();
        setting.map(|setting| Self::new(&setting.to_string_lossy(), &home(), link.as_deref())).transpose()
    }

    /// Reads [`Self::HOME_LINK`].
    pub fn link_from_env() -> Option<PathBuf> {
        env::var_os(Self::HOME_LINK).map(PathBuf::from).filter(|link| link.is_absolute())
    }

    /// Reads a setting. If `home` is empty, it is the working directory.
    pub fn new(setting: &str, home: &Path, link: Option<&Path>) -> Result<Self, String> {
        let home = Resolved::new(&home.join(".")).path;
        let rule = |text: &str, home: &Path| {
            Rule::parse(text.trim(), home).ok_or_else(|| {
                format!(
                    "PAGEFOLD_FILES cannot have {text:?}: write FILE=DATABASE or !FILE, where FILE is a \
                     file's name or absolute path, with one * on both sides or on neither"
                )
            })
        };
        let mut rules = Vec::new();
        for text in setting.split(',') {
            let first = rule(text, &home)?;
            let by_link = link.filter(|_| !first.is_absolute()).map(|link| rule(text, link)).transpose()?;
            rules.extend([first].into_iter().chain(by_link));
        }
        Ok(Self { rules })
    }

    /// Where the file belongs, however its path is spelled.
    pub fn place(&self, path: impl AsRef<Path>) -> Place {
        let file = Resolved::new(path.as_ref());
        let place = self.first_match(&file.path);
        if matches!(place, Place::Pagefold(_) | Place::Refused(_)) {
            return place;
        }
        self.by_way_of_link(&file).or_else(|| self.as_namesake(&file.path)).unwrap_or(place)
    }

    /// Whether a note for `noted` in this resolved file's place belongs elsewhere: by the same pattern, or at a file that is there.
    ///
    /// If not, the file's pattern has since been given another database, such as a fork.
    pub fn is_anothers_note(&self, file: &Path, noted: &str) -> bool {
        let deciding = self.rules.iter().find(|rule| rule.matched(file).is_some());
        let by_same = deciding.and_then(|rule| rule.file_for(noted));
        self.files_for(noted).any(|own| note::exists(&own) || Some(own) == by_same)
    }

    /// Whether SQLite keeps this beside a file that stays on this machine, so that no pattern is meant for it.
    ///
    /// [`Self::place`] does not ask, so a program that opens it as a database still gets no local one.
    pub fn is_journal_of_local(&self, path: &Path) -> bool {
        note::owner_of_journal(path).is_some_and(|owner| {
            matches!(self.place(owner), Place::Local | Place::Unlisted)
                && note::exists(owner)
                && !matches!(Contents::at(path), Contents::Note(_))
        })
    }

    /// The database that a program would mean to remove or replace, if it did so to this entry of a folder.
    pub fn database_at(&self, entry: &Path) -> Option<String> {
        let Place::Pagefold(name) = self.place(entry) else { return None };
        // A link that is only another spelling, such as current.db for ann.db, may come and go.
        let is_named = || self.first_match(&Resolved::entry(entry)) == Place::Pagefold(name.clone());
        (rustix::fs::readlink(entry, Vec::new()).is_err() || is_named()).then_some(name)
    }

    /// The ways from a folder that is a database's own to that database's file.
    ///
    /// With `/srv/*/data/app.db`, a program may well take the database for new if `/srv/ann` is missing.
    pub fn ends_within_folder(&self) -> impl Iterator<Item = &Path> {
        self.listing().flat_map(|rule| &rule.ends).map(PathBuf::as_path)
    }

    /// Whether the path ends as a listed file's does. It allocates nothing, so a signal handler may ask.
    pub fn may_list(&self, path: &[u8]) -> bool {
        self.listing().any(|rule| rule.may_match(path))
    }

    /// The folders that the patterns name, and the home for those that name none.
    pub fn folders(&self) -> impl Iterator<Item = &Path> {
        self.listing().map(|rule| &*rule.folder)
    }

    /// The same for the patterns that have a `*`.
    pub fn folders_with_star(&self) -> impl Iterator<Item = &Path> {
        self.listing().filter(|rule| rule.only_file().is_none()).map(|rule| &*rule.folder)
    }

    /// Whether a listing of this resolved folder could show something that a `*` stands for.
    pub fn has_star_in(&self, folder: &Path) -> bool {
        self.listing().any(|rule| rule.has_star_in(folder))
    }

    /// What the names of the databases start with whose files a `*` would put within this resolved folder.
    pub fn prefixes_within(&self, folder: &Path) -> impl Iterator<Item = String> {
        let prefixes = self.listing().filter_map(|rule| rule.prefix_within(folder));
        prefixes.filter(|_| self.first_match(folder) != Place::Local)
    }

    /// Whether there may be any for a path that is spelled so. It allocates nothing, so a signal handler may ask.
    pub fn may_be_folder_of_star(&self, path: &[u8]) -> bool {
        self.listing().any(|rule| rule.may_be_folder_of_star(OsStr::from_bytes(path).as_ref()))
    }

    /// What the patterns name in full, resolved: each one's file, or the folder of its `*`.
    pub fn named_in_full(&self) -> impl Iterator<Item = &Path> {
        self.listing().map(Rule::named_in_full)
    }

    /// Whether any pattern lists a file in the home.
    pub fn needs_home(&self) -> bool {
        self.listing().any(|rule| !rule.is_absolute())
    }

    /// The files that patterns with no `*` name.
    pub fn named(&self) -> impl Iterator<Item = PathBuf> {
        self.listing()
            .filter_map(Rule::only_file)
            .filter(|file| matches!(self.place(file), Place::Pagefold(_)))
    }

    /// The files that the patterns give this database.
    ///
    /// Whoever may create a database chooses its name. One that would lead to another file, as by `..`,
    /// or to a local file's journal, gets none.
    pub fn files_for(&self, name: &str) -> impl Iterator<Item = PathBuf> {
        let is_plain = |part: &str| !["", ".", ".."].contains(&part);
        self.listing().filter_map(|rule| rule.file_for(name)).filter(move |file| {
            file.to_string_lossy().split('/').next_back().is_some_and(is_plain)
                && self.place(file) == Place::Pagefold(name.into())
                && note::owner_of_journal(file).is_none_or(|owner| self.place(owner) != Place::Local)
        })
    }

    fn listing(&self) -> impl Iterator<Item = &Rule> {
        self.rules.iter().filter(|rule| rule.database.is_some())
    }

    fn first_match(&self, path: &Path) -> Place {
        match self.rules.iter().find_map(|rule| Some((&rule.database, rule.matched(path)?))) {
            Some((Some(name), part)) => match name.replace('*', &part).parse::<Name>() {
                Ok(name) => Place::Pagefold(name.to_string()),
                Err(why) => Place::Refused(format!("{} is in PAGEFOLD_FILES, but {why}", path.display())),
            },
            Some(_) => Place::Local,
            None => Place::Unlisted,
        }
    }

    /// For a link that a `*` matches and that leads out of every pattern.
    ///
    /// Any number of links may lead to that file, so only the note that its import left can say which names it.
    fn by_way_of_link(&self, file: &Resolved) -> Option<Place> {
        let listed = file.spellings().map(|path| self.first_match(&path));
        let listed: Vec<_> =
            listed.filter(|it| matches!(it, Place::Pagefold(_) | Place::Refused(_))).collect();
        listed.first()?;
        let noted = note::database_in(&file.path).map(Place::Pagefold).filter(|it| listed.contains(it));
        Some(noted.unwrap_or_else(|| {
            Place::Refused(format!(
                "a link in PAGEFOLD_FILES leads to {}, which is not; list that path as FILE=DATABASE",
                file.path.display()
            ))
        }))
    }

    /// For a file that has a listed one's name, in another folder.
    ///
    /// It may be a backup, or the database itself in another release of the program. Only a whole path after `!` says which.
    fn as_namesake(&self, path: &Path) -> Option<Place> {
        let is_allowed =
            |rule: &Rule| rule.database.is_none() && rule.is_absolute() && rule.matched(path).is_some();
        let mut namesakes = self.listing().filter_map(|rule| rule.namesake(path));
        let listed =
            namesakes.find(|it| matches!(self.first_match(&Resolved::new(it).path), Place::Pagefold(_)))?;
        (!self.rules.iter().any(is_allowed)).then(|| {
            Place::Refused(format!(
                "PAGEFOLD_FILES lists {0}, and not {1}; if that is the database, list it as {1}=DATABASE, \
                 and otherwise as !{1}",
                listed.display(),
                path.display()
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_matching_pattern_decides() {
        let setting = "shop.db=shop, !/var/t/old.db, /var/t/*.db=tenants/*";
        let files = Files::new(setting, "/srv".as_ref(), None).unwrap();
        assert_eq!(files.place("/srv/shop.db"), Place::Pagefold("shop".into()));
        assert_eq!(files.place("/var/t/old.db"), Place::Local);
        assert_eq!(files.place("/var/t/ann.db"), Place::Pagefold("tenants/ann".into()));
        assert_eq!(files.place("/srv/myshop.db"), Place::Unlisted);
    }

    #[test]
    fn a_setting_that_cannot_mean_what_it_says_is_refused() {
        for setting in ["shop", "=shop", "a=", "*.db=shop", "a=*", "a/b=c", "a=/b", "a=b c", "**=**", "a=b,"]
        {
            assert!(Files::new(setting, "/srv".as_ref(), None).is_err(), "{setting}");
        }
    }
}
