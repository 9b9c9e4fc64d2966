//! Printing one database's next commits.
//!
//! Lines are put together in a spool, and go out only when they are whole. The cursor moves after that.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;

use pagefold_client::feed::{Break, Commits, Position, Read, Start};
use pagefold_client::{Action, Admin, At, Error, Inspector, Listing, LogPart, Name, Snapshot};
use pagefold_format::{Author, DatabaseId, Label, Timestamp, Version};
use pagefold_inspect::{Selection, Steps, Unpacker};
use serde_json::{Value, json};

use super::cursor::{Cursor, Place};
use super::drops::{self, Drop};
use super::lines;
use super::outlet::{Outlet, Spool};
use crate::output;
use crate::pattern::Pattern;

/// Roughly the most that an answer takes.
const ANSWER_BYTES: usize = 2 << 20;
/// A drop may have been dated by a clock that is this many microseconds behind the one that dated the last commit.
const CLOCK_SKEW: u64 = 60_000_000;

/// So many versions after a damaged one are tried, before the feed goes on from the newest.
const MOST_DAMAGED: usize = 16;

/// What all threads share.
pub struct Feed {
    pub admin: Admin,
    pub pattern: Pattern,
    pub selection: Selection,
    pub subject: Option<Label>,
    pub json: bool,
    pub snapshot: bool,
    pub cursor: Mutex<Cursor>,
    pub out: Outlet,
    /// How many have been dealt with.
    pub commits: AtomicU64,
    pub has_checked_tables: AtomicBool,
}

/// A history that does not go on from the cursor. Only the user can say what should happen then.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Broken(String);

/// What is worth keeping of a database from one turn to the next.
pub struct Tail {
    inspector: Inspector,
    steps: Option<Steps>,
    /// The next answer, if the last did not reach the head.
    ahead: Option<Commits>,
    pub bytes: usize,
}

/// Where a database that still exists stands after a turn.
pub struct Reached {
    pub position: Position,
    pub head: Version,
    pub owner: String,
    pub tail: Box<Tail>,
}

impl Tail {
    fn new(inspector: Inspector) -> Box<Self> {
        Box::new(Self { inspector, steps: None, ahead: None, bytes: 0 })
    }
}

impl Feed {
    pub fn cursor(&self) -> MutexGuard<'_, Cursor> {
        self.cursor.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Prints what one answer of a database's owner has. `None` if the database has been dropped.
    pub fn turn(&self, name: &Name, tail: Option<Box<Tail>>) -> anyhow::Result<Option<Reached>> {
        let mut place = self.cursor().place(name).unwrap_or(Place::At(Start::Beginning));
        let ask = |mut tail: Box<Tail>, place: Place| {
            let start = place.start();
            if let Some(ahead) = tail.ahead.take().filter(|it| start == Start::After(it.base.into())) {
                return Ok((tail, Ok(ahead)));
            }
            tail.inspector.feed(Read { start, subject: self.subject.clone() }).map(|answer| (tail, answer))
        };
        // The name may lead to another database than it did.
        let answered = match tail.map(|tail| ask(tail, place)) {
            None | Some(Err(Error::NotFound(_))) => {
                let inspector = self.admin.inspect(name.as_str());
                inspector.and_then(|inspector| ask(Tail::new(inspector), place))
            }
            Some(answered) => answered,
        };
        if matches!(answered, Err(Error::NotFound(_))) && !self.admin.exists(name.as_str())? {
            let missing = "it is not in this cluster, and was not dropped; check PAGEFOLD_URL, or recover it";
            return self
                .print_drop(name, place)?
                .then_some(None)
                .ok_or(Error::NotFound(missing.into()).into());
        }
        let ((mut tail, mut answer), mut reason) = (answered?, "start");
        loop {
            let id = tail.inspector.info().listing.id;
            let is_another = self.cursor().id(name).is_some_and(|known| known != id);
            place = match answer {
                // A time fits any database, so its owner can't tell.
                _ if is_another
                    && matches!(place.start(), Start::Moment(At::Time(_)))
                    && self.print_drop(name, place)? =>
                {
                    Place::At(Start::Beginning)
                }
                Ok(commits) => {
                    let snapshot = match place {
                        Place::Snapshot => Some(reason),
                        Place::Undropped(_) => self.subject.is_none().then_some("undrop"),
                        Place::At(_) => None,
                    };
                    let spare = tail.inspector.duplicate();
                    return match self.print_and_read_ahead(name, tail, commits, snapshot) {
                        Err(error) if is_unreadable(&error) => self.pass_damage(name, spare, error).map(Some),
                        reached => reached.map(Some),
                    };
                }
                Err(broken)
                    if self.may_be_another(name, place, broken, id)? && self.print_drop(name, place)? =>
                {
                    Place::At(Start::Beginning)
                }
                Err(Break::Expired(oldest))
                    if place == Place::At(Start::Beginning)
                        && let Some(place) = self.after_undrop(&mut tail.inspector, oldest)? =>
                {
                    reason = "undrop";
                    place
                }
                Err(broken) if self.snapshot && place != Place::Snapshot => {
                    output::complain(format!(
                        "{name}: {}, so all of its rows follow",
                        explain(broken, place)
                    ));
                    reason = if matches!(broken, Break::Expired(_)) { "expired" } else { "cut" };
                    Place::Snapshot
                }
                Err(broken) => {
                    let remedy = if self.subject.is_none() { "--snapshot" } else { "a new cursor" };
                    return Err(
                        Broken(format!("{}; {remedy} starts it afresh", explain(broken, place))).into()
                    );
                }
            };
            (tail, answer) = ask(tail, place)?;
        }
    }

    /// Where to begin with a database whose beginning has expired, if it is back from a drop.
    fn after_undrop(&self, inspector: &mut Inspector, oldest: Version) -> anyhow::Result<Option<Place>> {
        let Listing { name, created, .. } = inspector.info().listing.clone();
        // A follower logs only the drop.
        let found = [self.last_action(&name, "undrop", 0)?, self.last_action(&name, "drop", created.0)?];
        let Some(away) = found.into_iter().flatten().map(|it| it.time).max() else { return Ok(None) };
        if self.subject.is_none() {
            return Ok(Some(Place::Snapshot));
        }
        // Rows are nobody's changes, so nothing can stand in for commits that have expired since it came back.
        let oldest = At::Version(oldest);
        Ok((inspector.locate(oldest)?.time <= away).then_some(Place::At(Start::Moment(oldest))))
    }

    /// Whether a history may have broken because the name has passed to the database `id`. One that was undropped is
    /// older than the one that it has replaced, so its owner can't tell.
    fn may_be_another(
        &self,
        name: &Name,
        place: Place,
        broken: Break,
        id: DatabaseId,
    ) -> anyhow::Result<bool> {
        let (known, Some(position)) = (self.cursor().id(name), place.position()) else { return Ok(false) };
        Ok(match known {
            Some(known) => known != id,
            None => broken == Break::Replaced || self.last_action(name, "undrop", position.time.0)?.is_some(),
        })
    }

    /// A version that SQLite's format does not allow stays so. Once a later one is sound, all of its rows are printed.
    fn pass_damage(
        &self,
        name: &Name,
        mut inspector: Inspector,
        damage: anyhow::Error,
    ) -> anyhow::Result<Reached> {
        let head = inspector.locate(At::Latest)?;
        Steps::open(&inspector, head, &self.selection)?;
        let printed =
            self.cursor().place(name).and_then(Place::position).map_or(head.version, |it| it.version);
        let later = Vec::from_iter((printed.0 + 2..head.version.0).take(MOST_DAMAGED).map(Version));
        let mut print_all = |version| {
            let read = Read { start: Start::Moment(At::Version(version)), subject: self.subject.clone() };
            let mut answer =
                inspector.feed(read)?.map_err(|broken| Broken(explain(broken, Place::Snapshot)))?;
            answer.commits.clear();
            self.print(name, Tail::new(inspector.duplicate()), answer, Some("mended"))
        };
        let mut tries = later.into_iter().map(&mut print_all);
        let sound = tries
            .find(|tried| tried.as_ref().err().is_none_or(|it| !is_unreadable(it) && !it.is::<Broken>()));
        let reached = sound.unwrap_or_else(|| print_all(head.version))?;
        output::complain(format!(
            "{name}: {damage:#}; it is sound again at version {}",
            reached.position.version
        ));
        Ok(reached)
    }

    /// While a database is behind, its owner makes the next answer as this one is printed.
    fn print_and_read_ahead(
        &self,
        name: &Name,
        tail: Box<Tail>,
        answer: Commits,
        snapshot: Option<&str>,
    ) -> anyhow::Result<Reached> {
        let last = answer.commits.last().map(|it| it.snapshot).filter(|it| it.version < answer.head);
        thread::scope(|scope| {
            let asking = last.map(|last| {
                let read = Read { start: Start::After(last.into()), subject: self.subject.clone() };
                let mut inspector = tail.inspector.duplicate();
                scope.spawn(move || inspector.feed(read).ok()?.ok())
            });
            let mut reached = self.print(name, tail, answer, snapshot)?;
            reached.tail.ahead = asking.and_then(|it| it.join().ok()?);
            reached.tail.bytes += reached.tail.ahead.as_ref().map_or(0, |_| ANSWER_BYTES);
            Ok(reached)
        })
    }

    /// `snapshot` is the reason to begin with all rows, if there is one.
    fn print(
        &self,
        name: &Name,
        mut tail: Box<Tail>,
        answer: Commits,
        snapshot: Option<&str>,
    ) -> anyhow::Result<Reached> {
        let Commits { base, is_beginning, commits, head, last_recovered, owner } = answer;
        let (mut spool, mut unpacker, mut at) = (Spool::new(), Unpacker::default(), base);
        let mut steps = tail.steps.take().filter(|steps| steps.snapshot() == base);
        let open = |steps: Option<Steps>, at| {
            steps.map_or_else(|| Steps::open(&tail.inspector, at, &self.selection), Ok)
        };
        // The rows that a fork begins with are nobody's changes.
        let is_fork = is_beginning && base.version > Version(0) && self.subject.is_none();
        if let Some(reason) = snapshot.or(is_fork.then_some("fork")) {
            let mut heading = heading(name, base, &Author::default());
            heading["snapshot"] = reason.into();
            let opened = open(steps.take(), base)?;
            steps
                .insert(opened)
                .whole(|diff| lines::write(&mut spool.file, self.json, heading, Some(diff)))?;
        }
        spool.settle(true, after(base))?;
        let written = commits.iter().try_for_each(|commit| {
            let step = unpacker.unpack(commit)?;
            let is_recovered = commit.snapshot.version <= last_recovered;
            let mut heading = output::marked(heading(name, commit.snapshot, &commit.author), is_recovered);
            if let Some(gap) = &commit.gap {
                heading["lost"] = output::lost(gap);
                let [from, to] = [gap.through, gap.resumed].map(output::time);
                output::complain(format!(
                    "{name} was recovered, and any commits from {from} to {to} were lost"
                ));
            }
            let mut is_kept = false;
            if commit.gap.is_some() || self.subject.is_none() || commit.author.subject == self.subject {
                let opened = open(steps.take(), at)?;
                let has_changes = steps
                    .insert(opened)
                    .take(&step, |diff| lines::write(&mut spool.file, self.json, heading, Some(diff)))?;
                is_kept = has_changes || commit.gap.is_some() || self.selection == Selection::Application;
            } else if let Some(steps) = &mut steps {
                steps.skip(&step)?;
            }
            at = commit.snapshot;
            anyhow::Ok(spool.settle(is_kept, after(at))?)
        });
        // The commits before one that fails are sound.
        self.deliver(name, spool, Some(tail.inspector.info().listing.id)).and(written)?;
        self.commits.fetch_add(commits.len() as u64, Relaxed);
        steps.iter().filter(|_| at.version == head).for_each(|steps| self.check_tables(name, steps));
        (tail.bytes, tail.steps) = (size_of::<Tail>() + steps.as_mut().map_or(0, Steps::shrink), steps);
        Ok(Reached { position: at.into(), head, owner, tail })
    }

    /// A mistyped table would only make the feed silent.
    fn check_tables(&self, name: &Name, steps: &Steps) {
        if let Selection::Named(tables) = &self.selection
            && !self.has_checked_tables.swap(true, Relaxed)
        {
            let absences = tables.iter().filter_map(|table| steps.explain_absence(table));
            output::warn(&Vec::from_iter(absences.map(|absence| format!("in {name}, {absence}"))));
        }
    }

    /// Says whether the cluster has a record of a drop. A database that is merely absent may be lost, or in another cluster.
    fn print_drop(&self, name: &Name, place: Place) -> anyhow::Result<bool> {
        let since = place.time().map_or(0, |time| time.0.saturating_sub(CLOCK_SKEW));
        let drop = match self.last_action(name, "drop", since)? {
            Some(drop) => Some((drop.time, drop.subject)),
            None => self.unlogged_drop(name, since)?.map(|time| (time, None)),
        };
        drop.map_or(Ok(false), |drop| self.print_dropped(name, drop).map(|()| true))
    }

    /// The cursor then forgets the name.
    pub fn print_dropped(&self, name: &Name, (time, subject): Drop) -> anyhow::Result<()> {
        let (mut spool, time) = (Spool::new(), output::time(time));
        let heading = json!({"database": name, "version": null, "time": time, "subject": subject, "note": null, "dropped": true});
        lines::write(&mut spool.file, self.json, heading, None)?;
        spool.settle(true, None)?;
        self.deliver(name, spool, None)
    }

    /// A recovery keeps a drop, but may lose the end of the log.
    fn unlogged_drop(&self, name: &Name, since: u64) -> anyhow::Result<Option<Timestamp>> {
        // A follower's copy that has made way for another is listed as dropped too.
        if self.last_action(name, "replace", since)?.is_some() {
            return Ok(None);
        }
        let dropped = drops::listed(&self.admin)?.into_iter();
        Ok(dropped.filter(|it| it.listing.name == *name && it.at.0 >= since).map(|it| it.at).max())
    }

    fn last_action(&self, name: &Name, verb: &str, since: u64) -> anyhow::Result<Option<Action>> {
        let log = self.admin.action_log(Timestamp(since))?;
        let is_meant = |it: &&Action| it.database == *name && drops::may_have_done(it, verb);
        Ok(log.iter().flat_map(LogPart::actions).filter(is_meant).max_by_key(|it| it.time).cloned())
    }

    fn deliver(&self, name: &Name, spool: Spool, id: Option<DatabaseId>) -> anyhow::Result<()> {
        self.out.print(spool, |place| self.cursor().set(name, place, id))
    }
}

fn after(commit: Snapshot) -> Option<Place> {
    Some(Place::At(Start::After(commit.into())))
}

/// Whether the pages came as they were committed, and make no sense.
fn is_unreadable(error: &anyhow::Error) -> bool {
    use pagefold_inspect::Error::{Malformed, Repetitive, Unanswerable};
    matches!(error.downcast_ref(), Some(Malformed(_) | Repetitive | Unanswerable(_)))
}

fn heading(
    name: &Name,
    Snapshot { version, time, .. }: Snapshot,
    Author { subject, note }: &Author,
) -> Value {
    json!({"database": name, "version": version, "time": output::time(time), "subject": subject, "note": note})
}

fn explain(broken: Break, place: Place) -> String {
    match (broken, place.position()) {
        (Break::Expired(oldest), Some(Position { version, .. })) => {
            format!(
                "the cursor has expired: it is at version {version}, and the oldest that is kept is {oldest}"
            )
        }
        (Break::Expired(oldest), None) => {
            format!("the commits up to version {oldest} have expired, or are outside the token's scope")
        }
        (_, Some(Position { version, time })) => format!(
            "its history was cut, as by a recovery: the cursor is at version {version} of {}, which was lost",
            output::time(time)
        ),
        (Break::Cut(head), None) => format!("it has no such version to start from, and its newest is {head}"),
        (Break::Replaced, None) => "another database has taken its name".into(),
    }
}
