//! `PAGEFOLD_FILES`: Pagefold databases in place of chosen files, for programs that cannot pass a URI.
//!
//! The setting is a list such as `shop.db=shop,/var/tenants/*.db=tenants/*,!*.cache`. The first pattern
//! that matches decides, and one that starts with `!` leaves a file on this machine.
//!
//! One file is one database, and no other file is. So a path is resolved before it is matched, and `shop.db` means the
//! file of that name in one folder, the home: `backups/shop.db` is another file.

pub mod note;
pub mod record;
mod release;
mod resolved;
mod rule;

use std::env;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use pagefold_protocol::Name;

use note::Contents;
pub use resolved::Resolved;
use rule::Rule;

/// The rules of a `PAGEFOLD_FILES`.
#[derive(Clone)]
pub struct Files {
    rules: Vec<Rule>,
    /// The home, and then the link by which it was reached, if there was one.
    homes: Vec<PathBuf>,
    read_at: SystemTime,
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
        let homes: Vec<_> =
            [Resolved::new(&home.join(".")).path].into_iter().chain(link.map(Into::into)).collect();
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
            let first = rule(text, &homes[0])?;
            let by_link = link.filter(|_| !first.is_absolute()).map(|link| rule(text, link)).transpose()?;
            rules.extend([first].into_iter().chain(by_link));
        }
        Ok(Self { rules, homes, read_at: SystemTime::now() })
    }

    /// Where the file belongs, however its path is spelled.
    pub fn place(&self, path: impl AsRef<Path>) -> Place {
        let file = Resolved::new(path.as_ref());
        if note::is_sign(&file.path) {
            let why = "only shows that the file beside it has a note, and is no database";
            return Place::Refused(format!("{} {why}", file.path.display()));
        }
        let place = self.first_match(&file.path);
        if matches!(place, Place::Pagefold(_) | Place::Refused(_)) {
            return place;
        }
        self.by_way_of_link(&file).or_else(|| self.as_namesake(&file.path)).unwrap_or(place)
    }

    /// Fails if what lies in this listed file's place shows that its database is not what the program expects.
    pub fn ensure_undisturbed(&self, file: &Path, name: &str) -> Result<(), String> {
        note::ensure_undisturbed(file, name, self.read_at)?;
        if note::database_in(file).is_some_and(|noted| noted != name && self.has_own_file(&noted)) {
            return Err(note::disturbed(file, "copied or moved from another listed file"));
        }
        Ok(())
    }

    /// Whether this database stands in for a file that has had a note.
    ///
    /// If not, a note that names it only shows that the pattern has since been given another database, such as a fork.
    fn has_own_file(&self, name: &str) -> bool {
        let files = self.rules.iter().filter_map(|rule| rule.file_for(name));
        let mut own = files.filter(|file| self.place(file) == Place::Pagefold(name.into()));
        own.any(|file| {
            let file = Resolved::new(&file).path;
            Contents::at(&file) == Contents::Text || note::has_sign(&file) || record::is_of_note(&file)
        })
    }

    /// When the home was made, if the file is within it and that is known.
    ///
    /// A home that is made anew is a new deployment. As on a new machine, what used to lie there says nothing of the databases.
    pub fn deployed_at(&self, file: &Path) -> SystemTime {
        let home = self.homes.iter().find(|home| file.starts_with(Resolved::new(home).path));
        home.and_then(|it| it.metadata().ok()?.created().ok()).unwrap_or(SystemTime::UNIX_EPOCH)
    }

    /// Whether SQLite keeps this beside a file that `!` leaves on this machine, and it is listed only for lying among databases.
    ///
    /// [`Self::place`] does not ask, so a program that opens it as a database still gets no local one.
    pub fn is_journal_of_local(&self, path: &Path) -> bool {
        note::owner_of_journal(path).is_some_and(|owner| {
            owner.is_file()
                && self.place(owner) == Place::Local
                && self.lists_any_kind_at(&Resolved::new(path).path)
                && !path.is_symlink()
                && !note::has_sign(path)
        })
    }

    /// The database that a program would mean to remove or replace, if it did so to this entry of a folder.
    pub fn database_at(&self, entry: &Path) -> Option<String> {
        let Place::Pagefold(name) = self.place(entry) else { return None };
        if self.is_journal_of_local(entry) {
            return None;
        }
        // A link that is only another spelling, such as current.db for ann.db, may come and go.
        let is_named = || self.first_match(&Resolved::entry(entry)) == Place::Pagefold(name.clone());
        (!entry.is_symlink() || is_named()).then_some(name)
    }

    /// Whether this resolved path is listed by a pattern that ends in `*`. Its name then does not tell it from a log.
    pub fn lists_any_kind_at(&self, file: &Path) -> bool {
        let deciding = self.rules.iter().find(|rule| rule.matched(file).is_some());
        deciding.is_some_and(|rule| rule.database.is_some() && rule.ends_in_star())
    }

    /// Whether the path ends as a listed file's does. It allocates nothing, so a signal handler may ask.
    pub fn may_list(&self, path: &[u8]) -> bool {
        self.listing().any(|rule| rule.may_match(path))
    }

    /// The folders that the patterns name, and the home for those that name none.
    pub fn folders(&self) -> impl Iterator<Item = &Path> {
        self.listing().map(|rule| &*rule.folder)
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

    /// The folders of the patterns that have a `*`.
    pub fn folders_with_star(&self) -> impl Iterator<Item = &Path> {
        self.with_star().map(|rule| &*rule.folder)
    }

    /// How many folders any of those patterns goes down from its own, if its `*` stands for none.
    pub fn most_folders_after_star(&self) -> usize {
        self.with_star().map(Rule::depth).max().unwrap_or_default()
    }

    /// Where the patterns that have a `*` would put this database. Ask [`Self::may_note`] before making anything there.
    pub fn matched_files(&self, name: &str) -> impl Iterator<Item = PathBuf> {
        self.with_star().filter_map(move |rule| rule.file_for(name))
    }

    /// Whether a note for this database can lie at one of its [`Self::matched_files`], and be in the way of nothing else.
    ///
    /// Whoever may create a database chooses its name. That may have `..` in it, or be that of a sign beside another's note.
    pub fn may_note(&self, file: &Path, name: &str) -> bool {
        let is_free = match file.symlink_metadata() {
            Ok(found) => found.is_file() && found.len() == 0,
            Err(error) => error.kind() == ErrorKind::NotFound,
        };
        let is_plain = |part: &str| !["", ".", ".."].contains(&part);
        let mut new = file.ancestors().take_while(|it| *it == file || !it.exists());
        is_free
            && file.to_string_lossy().split('/').next_back().is_some_and(is_plain)
            && !new.any(|it| self.is_needed_by_another(it))
            && self.place(file) == Place::Pagefold(name.into())
    }

    /// Whether we or SQLite may want this path beside another file. A tenant may well be called `city-journal`.
    fn is_needed_by_another(&self, path: &Path) -> bool {
        let Some(owner) = note::owner_of_journal(path) else { return note::is_companion(path) };
        let is_log = note::with_suffix(owner, note::LOG) == path;
        note::is_companion(owner)
            || match self.place(owner) {
                Place::Unlisted => owner.is_file(),
                // It has no journal, but a folder in its log's place is a sign of ours.
                Place::Pagefold(_) => is_log || Contents::at(owner) == Contents::Database,
                Place::Local | Place::Refused(_) => true,
            }
    }

    /// Whether another pattern gives this database a file that is there, or that is as likely to be its own as this resolved one.
    ///
    /// With a note in each, a job that goes through the files would do its work twice. `logs/*` is likelier than `*`.
    pub fn has_other_file(&self, file: &Path, name: &str) -> bool {
        let choice = |rule: &Rule| Some((rule.file_for(name)?, rule.database.as_ref()?.len()));
        let choices =
            self.with_star().filter_map(choice).map(|(it, length)| (Resolved::new(&it).path, length));
        let (own, others): (Vec<_>, Vec<_>) = choices.partition(|(it, _)| it == file);
        let longest = own.iter().map(|(_, length)| *length).max().unwrap_or_default();
        others.iter().any(|(other, length)| {
            (*length >= longest || Contents::at(other) != Contents::Nothing)
                && self.place(other) == Place::Pagefold(name.into())
        })
    }

    fn with_star(&self) -> impl Iterator<Item = &Rule> {
        self.listing().filter(|rule| rule.only_file().is_none())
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

    /// For a file that has a pattern's name, in another folder than the home.
    ///
    /// It is just another file if the home has the note of an import or an open, unless a deployment may have led the program to it.
    /// Otherwise the pattern may well be meant for it.
    fn as_namesake(&self, path: &Path) -> Option<Place> {
        let deciding = self.rules.iter().position(|rule| rule.matched(path).is_some());
        if deciding.is_some_and(|index| self.rules[index].is_absolute()) {
            return None;
        }
        let earlier = &self.rules[..deciding.unwrap_or(self.rules.len())];
        let mut namesakes = earlier.iter().filter_map(|rule| Some(rule.file(&rule.matched_by_name(path)?)));
        let is_listed = |file: &Path| matches!(self.first_match(file), Place::Pagefold(_));
        let released = earlier.iter().find_map(|rule| rule.file_in_own_release(path, &is_listed));
        let listed = released.clone().or_else(|| namesakes.clone().next())?;
        let is_text = |file: &Path| Contents::at(file) == Contents::Text;
        let is_in_use = |file: PathBuf| is_text(&file) && !note::is_unopened(&file);
        let is_another = released.is_none() && namesakes.any(is_in_use) && !is_text(path);
        (!is_another).then(|| {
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
