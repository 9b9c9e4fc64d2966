//! How full a bucket is. S3 has no call for that, so whoever runs the store may keep it in an object.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::pack::{PackError, PackStore};
use crate::space::Space;

/// It has the bucket's size and its free bytes, in decimal, with white space between them.
const OBJECT: &str = "space";
/// A cell that has this object is being retired, and counts as having no room. It has the number of a commit group in
/// the cell's successor, in decimal.
pub const CLOSED: &str = "closed";
/// The same numbers, one to a line, of each successor that a cell has ever had. A cancelled retirement leaves it.
const SUCCESSORS: &str = "successors";
/// The folder of the objects by which a cluster knows its pack store. Each is looked for only in its own cell.
pub const MARKS: &str = "marks";
/// The objects that speak of their own bucket, and so are never copied to another.
pub const ABOUT_THE_BUCKET: [&str; 3] = [OBJECT, CLOSED, SUCCESSORS];
/// How old a server's knowledge of both can be.
pub const ASK_EVERY: Duration = Duration::from_secs(10);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// A bucket that has refused a put for lack of room counts as full for this long.
const REFUSAL_LASTS: Duration = Duration::from_secs(30);
/// What Ceph, MinIO and HTTP call that.
const REFUSALS: [&str; 4] = ["QuotaExceeded", "InsufficientCapacity", "StorageFull", "Insufficient Storage"];

/// Tells all servers how full a bucket is.
pub async fn report_space(store: &dyn PackStore, Space { size, free }: Space) -> Result<(), PackError> {
    store.put(OBJECT, format!("{size} {free}\n").into()).await
}

/// What one process knows of that.
#[derive(Debug, Default)]
pub(crate) struct Gauge(Mutex<Known>);

#[derive(Debug, Default)]
struct Known {
    space: Option<Space>,
    next_question: Option<Instant>,
    full_until: Option<Instant>,
}

impl Gauge {
    pub fn space(&self) -> Option<Space> {
        let known = self.0.lock();
        match known.full_until > Some(Instant::now()) {
            true => Some(Space { free: 0, ..known.space.unwrap_or(Space::UNLIMITED) }),
            false => known.space,
        }
    }

    pub async fn measure(&self, store: &dyn PackStore) -> Option<Space> {
        if self.0.lock().next_question <= Some(Instant::now()) {
            let space = match timeout(ANSWER_WITHIN, store.get(OBJECT)).await {
                Ok(Ok(text)) => Some(parse(&text).unwrap_or(Space::UNLIMITED)),
                Ok(Err(PackError::Missing(_))) => Some(Space::UNLIMITED),
                _ => None,
            };
            let mut known = self.0.lock();
            (known.space, known.next_question) = (space, Some(Instant::now() + ASK_EVERY));
        }
        self.space()
    }

    pub fn note_failed_put(&self, error: &str) {
        if REFUSALS.iter().any(|words| error.contains(words)) {
            self.0.lock().full_until = Some(Instant::now() + REFUSAL_LASTS);
        }
    }
}

/// What one process knows of a cell's successor, which only a closed one has.
#[derive(Debug, Default)]
pub(crate) struct Closure {
    /// The last answer, and until when it counts.
    known: Mutex<(Option<u16>, Option<Instant>)>,
    silent_until: Mutex<Option<Instant>>,
    former: Mutex<(Vec<u16>, Option<Instant>)>,
}

impl Closure {
    /// The space that counts, of a cell that has this much.
    pub fn apply_to(&self, space: Space) -> Space {
        if self.known.lock().0.is_some() { Space::CLOSED } else { space }
    }

    /// A commit group in the successor, as of at most [`ASK_EVERY`] ago.
    pub async fn successor(&self, store: &dyn PackStore) -> Result<Option<u16>, PackError> {
        let (now, (known, until)) = (Instant::now(), *self.known.lock());
        if Some(now) < until {
            return Ok(known);
        }
        let unreadable = |_| PackError::Unavailable(format!("the object {CLOSED} names no commit group"));
        let group = match store.get(CLOSED).await {
            Err(PackError::Missing(_)) => None,
            text => Some(String::from_utf8_lossy(&text?).parse().map_err(unreadable)?),
        };
        *self.known.lock() = (group, Some(now + ASK_EVERY));
        Ok(group)
    }

    /// The same for whoever must not wait long for a cell that is down, nor often.
    pub async fn ask(&self, store: &dyn PackStore) {
        self.unless_silent(self.successor(store)).await
    }

    /// A commit group in each cell that may have copies of this one's objects.
    pub async fn former_successors(&self, store: &dyn PackStore) -> Result<Vec<u16>, PackError> {
        let (now, (known, until)) = (Instant::now(), self.former.lock().clone());
        if Some(now) < until {
            return Ok(known);
        }
        let groups = read_successors(store).await?;
        *self.former.lock() = (groups.clone(), Some(now + ASK_EVERY));
        Ok(groups)
    }

    /// Makes a call to this cell that can be done without.
    pub async fn unless_silent<T>(&self, call: impl Future<Output = Result<T, PackError>>) {
        let now = Instant::now();
        if *self.silent_until.lock() <= Some(now) && !matches!(timeout(ANSWER_WITHIN, call).await, Ok(Ok(_)))
        {
            *self.silent_until.lock() = Some(now + ASK_EVERY);
        }
    }
}

/// Has all later deletes in a cell go to the cell of this commit group too. Callers must take turns.
pub async fn note_successor(store: &dyn PackStore, group: u16) -> Result<(), PackError> {
    let groups = BTreeSet::from_iter(read_successors(store).await?.into_iter().chain([group]));
    store.put(SUCCESSORS, String::from_iter(groups.iter().map(|it| format!("{it}\n"))).into()).await
}

async fn read_successors(store: &dyn PackStore) -> Result<Vec<u16>, PackError> {
    match store.get(SUCCESSORS).await {
        Err(PackError::Missing(_)) => Ok(Vec::new()),
        text => Ok(String::from_utf8_lossy(&text?).lines().flat_map(str::parse).collect()),
    }
}

fn parse(text: &Bytes) -> Option<Space> {
    let mut numbers = str::from_utf8(text).ok()?.split_whitespace().map(str::parse);
    Some(Space { size: numbers.next()?.ok()?, free: numbers.next()?.ok()? }).filter(|it| it.free <= it.size)
}
