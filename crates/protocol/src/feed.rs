//! Following the commits of many databases.
//!
//! A consumer keeps one [`Watch`] waiting at each server, which tells it whose head has moved. It then asks those databases'
//! owners for their [`Commits`]. Servers remember nothing of a consumer, so a slow one costs them nothing.

use pagefold_format::{Author, Delta, Label, Page, PageNo, PageSet, Timestamp, Version};
use serde::{Deserialize, Serialize};

use crate::audit::Gap;
use crate::transaction::Snapshot;
use crate::{At, Name};

/// One commit of one history. Two histories never give a version the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The version that it made.
    pub version: Version,
    /// When.
    pub time: Timestamp,
}

impl From<Snapshot> for Position {
    fn from(Snapshot { version, time, .. }: Snapshot) -> Self {
        Self { version, time }
    }
}

/// Asks one server which of its databases have a new head. If none has, the answer waits for up to a second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    /// What their names start with.
    pub prefix: String,
    /// That of the previous answer.
    pub after: Option<Mark>,
}

/// How much of one server's news a consumer has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// It differs for each start of the server. With a new one, all that was said before is void.
    pub run: u64,
    /// It rises with each piece of news.
    pub sequence: u64,
}

/// The answer to a [`Watch`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heads {
    /// Where to go on.
    pub mark: Mark,
    /// Each database's newest commit, or `None` if the server does not own it any more.
    pub heads: Vec<(Name, Option<Position>)>,
}

/// Which of a database's commits are wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// Those since it was created or forked.
    Beginning,
    /// Those after a moment that a user has named.
    Moment(At),
    /// Those after one that the consumer has had.
    After(Position),
}

/// Asks an owner for some commits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// Which.
    pub start: Start,
    /// If this is set, the pages of other subjects' commits are only listed.
    pub subject: Option<Label>,
}

/// Why a database's history does not go on from a [`Start`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Break {
    /// Some of the commits are no longer kept. This is the oldest version that is.
    Expired(Version),
    /// The history lacks that commit, as after a recovery from a backup that was older. This is its newest version.
    Cut(Version),
    /// The database that had the commit has been dropped, and this one has its name.
    Replaced,
}

/// The answer to a [`Read`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commits {
    /// The version that the first commit was made on.
    pub base: Snapshot,
    /// Whether the start was before the database had this name. A fork has rows then that no commit of its own has made.
    pub is_beginning: bool,
    /// The next commits, oldest first. There are none only if `base` is the head.
    pub commits: Vec<Commit>,
    /// The newest version.
    pub head: Version,
    /// The last version that came in through a recovery, or 0.
    pub last_recovered: Version,
    /// The address of the owner.
    pub owner: String,
}

/// One commit, and what it did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    /// The version that it made.
    pub snapshot: Snapshot,
    /// Who made it.
    pub author: Author,
    /// The lost interval that ends with it, if one does.
    pub gap: Option<Gap>,
    /// Its pages.
    pub pages: Touched,
}

/// At least the pages that a commit wrote, freed or dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Touched {
    /// Only their numbers, since they are too many or not wanted.
    Listed(PageSet),
    /// With their contents.
    Sent(Vec<PageChange>),
}

/// What a commit did to a page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PageChange {
    /// Which.
    pub page: PageNo,
    /// Its earlier content, unless it had none, or an earlier commit of this answer has sent that.
    pub before: Option<Page>,
    /// Its new content.
    pub after: Content,
}

/// What a page holds after a commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Content {
    /// It is free, or past the end.
    Nothing,
    /// It had no content before.
    Whole(Page),
    /// Against its earlier content.
    Delta(Delta),
}
