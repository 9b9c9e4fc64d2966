//! `PAGEFOLD_FILES`: Pagefold databases in place of chosen files, for programs that cannot pass a URI.
//!
//! The setting is a list such as `shop.db=shop,/var/tenants/*.db=tenants/*,!*.cache`. The first pattern
//! that matches decides, and one that starts with `!` leaves a file on this machine.

use std::path::Path;
use std::str::FromStr;
use std::{env, fs};

use pagefold_protocol::Name;

/// The rules of a `PAGEFOLD_FILES`.
pub struct Files(Vec<Rule>);

struct Rule {
    /// Matches a whole path if it starts with `/`, and otherwise the last part of one.
    pattern: String,
    /// The same with its links followed, as SQLite does.
    resolved: Option<String>,
    /// A `*` in it stands for what the pattern's `*` matched.
    database: Option<String>,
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
}

impl Files {
    /// Reads `PAGEFOLD_FILES`, if that is set.
    pub fn from_env() -> Result<Option<Self>, String> {
        let setting = env::var_os("PAGEFOLD_FILES").filter(|setting| !setting.is_empty());
        setting.map(|setting| setting.to_string_lossy().parse()).transpose()
    }

    /// Where the file with this absolute path belongs.
    pub fn place(&self, path: &str) -> Place {
        self.place_of_any(&[path])
    }

    /// Where a file belongs that has all of these paths, as through a link.
    pub fn place_of_any(&self, paths: &[&str]) -> Place {
        let found =
            self.0.iter().find_map(|rule| Some((rule, paths.iter().find_map(|path| rule.matched(path))?)));
        match found {
            Some((Rule { database: Some(name), .. }, part)) => Place::Pagefold(name.replace('*', part)),
            Some(_) => Place::Local,
            None => Place::Unlisted,
        }
    }

    /// The folders that the patterns name, and the working directory for those that name none.
    pub fn folders(&self) -> impl Iterator<Item = &Path> {
        let rules = self.0.iter().filter(|rule| rule.database.is_some());
        rules.map(|rule| Path::new(folder_of(&rule.pattern).map_or(".", |(folder, _)| folder)))
    }
}

impl Rule {
    /// What the pattern's `*` stands for, if the pattern matches.
    fn matched<'a>(&self, path: &'a str) -> Option<&'a str> {
        let text = if self.pattern.starts_with('/') { path } else { path.rsplit('/').next()? };
        [&self.pattern].into_iter().chain(&self.resolved).find_map(|pattern| match pattern.split_once('*') {
            Some((start, end)) => text.strip_prefix(start)?.strip_suffix(end),
            None => (text == pattern).then_some(""),
        })
    }

    fn parse(text: &str) -> Option<Self> {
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
        sound.then(|| Self {
            pattern: pattern.into(),
            resolved: resolve(pattern),
            database: database.map(Into::into),
        })
    }
}

/// An absolute pattern's folder before any `*`, with its last slash, and the rest.
fn folder_of(pattern: &str) -> Option<(&str, &str)> {
    Some(pattern.split_at(pattern.split('*').next()?.rfind('/')? + 1))
}

fn resolve(pattern: &str) -> Option<String> {
    let (folder, rest) = folder_of(pattern)?;
    let resolved = fs::canonicalize(pattern).or_else(|_| fs::canonicalize(folder).map(|it| it.join(rest)));
    resolved.ok()?.into_os_string().into_string().ok()
}

impl FromStr for Files {
    type Err = String;

    fn from_str(setting: &str) -> Result<Self, String> {
        let rule = |text: &str| {
            Rule::parse(text.trim()).ok_or_else(|| {
                format!(
                    "PAGEFOLD_FILES cannot have {text:?}: write FILE=DATABASE or !FILE, where FILE is a \
                     file's name or absolute path, with one * on both sides or on neither"
                )
            })
        };
        setting.split(',').map(rule).collect::<Result<_, _>>().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_matching_pattern_decides() {
        let files: Files = "shop.db=shop, !/var/t/old.db, /var/t/*.db=tenants/*".parse().unwrap();
        assert_eq!(files.place("/srv/shop.db"), Place::Pagefold("shop".into()));
        assert_eq!(files.place("/var/t/old.db"), Place::Local);
        assert_eq!(files.place("/var/t/ann.db"), Place::Pagefold("tenants/ann".into()));
        assert_eq!(files.place("/srv/myshop.db"), Place::Unlisted);
    }

    #[test]
    fn a_setting_that_cannot_mean_what_it_says_is_refused() {
        for setting in ["shop", "=shop", "a=", "*.db=shop", "a=*", "a/b=c", "a=/b", "a=b c", "**=**", "a=b,"]
        {
            assert!(setting.parse::<Files>().is_err(), "{setting}");
        }
    }
}
