//! How far each database has been printed.
//!
//! The file is lines of JSON: a header, and then places, of which the last for each database counts. Saving appends only those
//! that have moved. Once most lines are outdated, a new file takes the old one's name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use pagefold_client::feed::{Position, Start};
use pagefold_client::{At, Name};
use pagefold_format::{DatabaseId, Timestamp, Version};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::options::parse_time;
use crate::output;

const SPARE_LINES: usize = 1000;

/// What is to be printed next of a database.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Place {
    Snapshot,
    /// All of its rows at this time, and then its commits.
    Undropped(Timestamp),
    At(Start),
}

impl Place {
    /// The last commit that has been dealt with.
    pub fn position(self) -> Option<Position> {
        if let Self::At(Start::After(position)) = self { Some(position) } else { None }
    }

    /// What to ask the database's owner for.
    pub fn start(self) -> Start {
        match self {
            Self::Snapshot => Start::Moment(At::Latest),
            Self::Undropped(time) => Start::Moment(At::Time(time)),
            Self::At(start) => start,
        }
    }

    /// The time up to which all has been dealt with.
    pub fn time(self) -> Option<Timestamp> {
        match self.start() {
            Start::After(Position { time, .. }) | Start::Moment(At::Time(time)) => Some(time),
            Start::Beginning | Start::Moment(At::Latest | At::Version(_)) => None,
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    database: Name,
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<Version>,
    #[serde(skip_serializing_if = "Option::is_none")]
    time: Option<String>,
    /// It is text, since some readers of JSON round large numbers.
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    snapshot: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    dropped: bool,
}

impl Line {
    fn new(database: Name, place: Option<Place>, id: Option<DatabaseId>) -> Self {
        let (version, time) = match place {
            Some(Place::At(Start::After(Position { version, time }))) => (Some(version), Some(time)),
            Some(Place::At(Start::Moment(At::Version(version)))) => (Some(version), None),
            Some(Place::At(Start::Moment(At::Time(time))) | Place::Undropped(time)) => (None, Some(time)),
            _ => (None, None),
        };
        let (snapshot, dropped) =
            (matches!(place, Some(Place::Snapshot | Place::Undropped(_))), place.is_none());
        Self {
            database,
            version,
            time: time.map(output::time),
            id: id.map(|id| id.0.to_string()),
            snapshot,
            dropped,
        }
    }

    fn place(&self) -> anyhow::Result<Option<Place>> {
        let start = match (self.version, self.time.as_deref().map(parse_time).transpose()?) {
            (Some(version), Some(time)) => Start::After(Position { version, time }),
            (Some(version), None) => Start::Moment(At::Version(version)),
            (None, Some(time)) => Start::Moment(At::Time(time)),
            (None, None) => Start::Beginning,
        };
        Ok((!self.dropped).then_some(match start {
            Start::Moment(At::Time(time)) if self.snapshot => Place::Undropped(time),
            _ if self.snapshot => Place::Snapshot,
            _ => Place::At(start),
        }))
    }
}

/// The default is kept only in memory.
#[derive(Default)]
pub struct Cursor {
    places: BTreeMap<Name, Place>,
    /// The database that each place is in. A cursor that a consumer has written does not say.
    ids: BTreeMap<Name, DatabaseId>,
    unsaved: BTreeSet<Name>,
    /// It is locked.
    file: Option<(PathBuf, File)>,
    was_used: bool,
    /// How many more lines may be appended.
    room: usize,
}

impl Cursor {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = File::options().read(true).append(true).create(true).open(path)?;
        ensure!(file.metadata()?.is_file(), "it is not a regular file");
        match file.try_lock() {
            Ok(()) if file.metadata()?.ino() == fs::metadata(path)?.ino() => {}
            Ok(()) | Err(TryLockError::WouldBlock) => bail!("another `pagefold changes` is using it"),
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
        let text = io::read_to_string(&file)?;
        let mut values = serde_json::Deserializer::from_str(&text).into_iter::<Value>();
        let first = values.next().map(Result::ok);
        ensure!(
            first.as_ref().is_none_or(|it| *it == Some(header())),
            "it is another kind of file; name a new one"
        );
        let mut cursor =
            Self { file: Some((path.canonicalize()?, file)), was_used: first.is_some(), ..Self::default() };
        // A crash can leave half a line at the end.
        for value in values.take_while(|value| !value.as_ref().is_err_and(serde_json::Error::is_eof)) {
            let value = value?;
            let line = Line::deserialize(&value).with_context(|| format!("{value} is not a place"))?;
            let id = line
                .id
                .as_deref()
                .map(str::parse)
                .transpose()
                .with_context(|| format!("{value} is not a place"))?;
            cursor.set(&line.database, line.place()?, id.map(DatabaseId));
        }
        Ok(cursor)
    }

    /// Whether no earlier run has said where to start.
    pub fn is_new(&self) -> bool {
        !self.was_used
    }

    pub fn names(&self) -> impl Iterator<Item = &Name> {
        self.places.keys()
    }

    pub fn place(&self, name: &Name) -> Option<Place> {
        self.places.get(name).copied()
    }

    pub fn id(&self, name: &Name) -> Option<DatabaseId> {
        self.ids.get(name).copied()
    }

    /// `None` forgets a database.
    pub fn set(&mut self, name: &Name, place: Option<Place>, id: Option<DatabaseId>) {
        let old_id = match id {
            Some(id) => self.ids.insert(name.clone(), id),
            None => self.ids.remove(name),
        };
        let old = match place {
            Some(place) => self.places.insert(name.clone(), place),
            None => self.places.remove(name),
        };
        if (old, old_id) != (place, id) {
            self.unsaved.insert(name.clone());
        }
    }

    pub fn save(&mut self) -> anyhow::Result<()> {
        self.write().context("cannot save the cursor")
    }

    fn write(&mut self) -> anyhow::Result<()> {
        let unsaved = std::mem::take(&mut self.unsaved);
        let Some((path, file)) = self.file.as_mut().filter(|_| self.room == 0 || !unsaved.is_empty()) else {
            return Ok(());
        };
        // If the lines go to a file, a loss of power must not leave the cursor ahead of that.
        if rustix::fs::FileType::from_raw_mode(rustix::fs::fstat(io::stdout())?.st_mode).is_file() {
            rustix::fs::fdatasync(io::stdout())?;
        }
        let line = |name: &Name| {
            let line = Line::new(name.clone(), self.places.get(name).copied(), self.ids.get(name).copied());
            format!("{}\n", json!(line))
        };
        // After a write that has failed halfway, the next starts a new file.
        if let Some(room) = std::mem::take(&mut self.room).checked_sub(unsaved.len().max(1)) {
            file.write_all(String::from_iter(unsaved.iter().map(line)).as_bytes())?;
            self.room = room;
            return Ok(());
        }
        let mut new = tempfile::NamedTempFile::new_in(path.parent().expect("a file is in a folder"))?;
        new.write_all(
            format!("{}\n{}", header(), String::from_iter(self.places.keys().map(line))).as_bytes(),
        )?;
        new.as_file().set_permissions(file.metadata()?.permissions())?;
        new.as_file().sync_all()?;
        new.as_file().lock()?;
        *file = new.persist(&*path)?;
        self.room = 3 * self.places.len() + SPARE_LINES;
        Ok(pagefold_store::files::sync_folder_of(path)?)
    }
}

fn header() -> Value {
    json!({"pagefold_cursor": 1})
}
