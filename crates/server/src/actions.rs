//! The cluster's log of what admins do. No request changes or removes an entry.
//!
//! An entry is stored before its action is carried out, so that nothing is done unrecorded, and is given its
//! outcome afterwards. It starts in the commit store, which works while the pack store is down or full, and soon
//! moves to the pack store, which has room for ever and outlives the cluster.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagefold_access::{Grant, Scope};
use pagefold_format::Timestamp;
use pagefold_history::Clock;
use pagefold_protocol::admin::MAX_ENTRIES;
use pagefold_protocol::audit::{Action, Bookmark, Outcome};
use pagefold_protocol::{Name, ProtocolVersion, Refusal};
use pagefold_store::{PackError, PackStore};
use parking_lot::Mutex;
use tokio::sync::Notify;
use xxhash_rust::xxh3::xxh3_64;

use crate::groups::Groups;
use crate::keys::{Key, Records};
use crate::pass::subject_of;

/// The most memory that one call of [`Actions::read`] takes.
pub const READING_BYTES: usize = 16 << 20;

const FOLDER: &str = "actions";
/// An object's first bytes. The last is the format's version.
const MAGIC: &[u8; 8] = b"PGFACTS1";
/// Entries gather for this long, so that the objects stay few.
const ARCHIVE_AFTER: Duration = Duration::from_secs(20);
/// How many of one tenant's entries a server lets gather. It keeps them from filling the commit store.
const MOST_GATHERED: u32 = 2000;
const LONGEST_TEXT: usize = 400;
const OBJECTS_IN_AN_ANSWER: usize = 256;
const PARALLEL_REQUESTS: usize = 8;

/// One server's way to the log.
pub struct Actions {
    records: Records,
    groups: Arc<Groups>,
    packs: Arc<dyn PackStore>,
    clock: Arc<dyn Clock>,
    /// How many entries each tenant has made here since they were last archived.
    gathered: Mutex<HashMap<Scope, u32>>,
    recorded: Notify,
}

impl Actions {
    pub fn new(groups: Arc<Groups>, packs: Arc<dyn PackStore>, clock: Arc<dyn Clock>) -> Self {
        let records = groups.first().records.clone();
        Self { records, groups, packs, clock, gathered: Mutex::default(), recorded: Notify::new() }
    }

    /// Logs an action, and then carries it out. It is refused if it cannot be logged.
    pub async fn record<T>(
        &self,
        grant: &Grant,
        database: &Name,
        verb: &str,
        detail: String,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let Some(mut action) = self.announce(grant, database, verb, detail).await? else { return work.await };
        let result = work.await;
        action.outcome = match &result {
            Ok(_) => Outcome::Done,
            Err(Refusal::Invalid(why) | Refusal::Denied(why) | Refusal::OutOfRange(why)) => {
                Outcome::Refused(bounded(why))
            }
            // A write that timed out may have been made all the same.
            Err(_) => return result,
        };
        if let Err(refusal) = self.store(&action).await {
            tracing::warn!(%refusal, "an action stays in the cluster's log without its outcome");
        }
        result
    }

    /// Logs an action whose outcome this server will not learn. Before the cluster's upgrade it logs nothing.
    pub async fn announce(
        &self,
        grant: &Grant,
        database: &Name,
        verb: &str,
        detail: String,
    ) -> Result<Option<Action>, Refusal> {
        let (subject, detail) = (subject_of(grant), bounded(&detail));
        tracing::info!(%database, ?subject, verb, detail, "an admin's request");
        if !self.groups.upgrade().is_complete(ProtocolVersion::V3) {
            return Ok(None);
        }
        if !grant.databases.is_everything() {
            let mut gathered = self.gathered.lock();
            let count = gathered.entry(grant.databases.clone()).or_default();
            if *count >= MOST_GATHERED {
                return Err(Refusal::Later("this tenant's admins are ahead of the cluster's log".into()));
            }
            *count += 1;
        }
        let action = Action {
            time: self.clock.wall(),
            nonce: fastrand::u64(..),
            database: database.clone(),
            subject,
            verb: verb.into(),
            detail,
            outcome: Outcome::Requested,
        };
        self.store(&action).await.map(|()| Some(action))
    }

    /// Some of the entries that a scope covers, and where to go on.
    pub async fn read(
        &self,
        scope: &Scope,
        since: Timestamp,
        after: Option<Bookmark>,
    ) -> Result<(Vec<Action>, Option<Bookmark>), Refusal> {
        let (mut actions, next) = match after
            .unwrap_or(Bookmark::Recent(Timestamp(since.0.saturating_sub(1)), 0))
        {
            Bookmark::Recent(time, nonce) => {
                let actions = self.key(time, nonce).following(MAX_ENTRIES).await?;
                let next = actions.get(MAX_ENTRIES - 1).map(|last| Bookmark::Recent(last.time, last.nonce));
                (actions, next.or_else(|| Some(Bookmark::Archived(format!("{FOLDER}/{:016x}", since.0)))))
            }
            Bookmark::Archived(after) => self.read_archived(after).await?,
        };
        actions.retain(|action| action.time >= since && scope.covers(action.database.as_str()));
        Ok((actions, next))
    }

    /// Moves entries to the pack store, until it is cancelled. The first round is for a server that crashed.
    pub async fn keep_archiving(&self) {
        loop {
            tokio::time::sleep(ARCHIVE_AFTER).await;
            match self.archive().await {
                Ok(()) => {
                    self.gathered.lock().clear();
                    self.recorded.notified().await;
                }
                Err(refusal) => {
                    tracing::debug!(%refusal, "left the cluster's log in the commit store for now")
                }
            }
        }
    }

    /// Makes sure that a folder which is about to be copied has every entry so far, if it is the log's.
    pub async fn complete(&self, folder: &str) -> Result<(), Refusal> {
        if folder == FOLDER { self.archive().await } else { Ok(()) }
    }

    async fn archive(&self) -> Result<(), Refusal> {
        loop {
            let actions = self.key(Timestamp(0), 0).following(MAX_ENTRIES).await?;
            let Some(last) = actions.last() else { return Ok(()) };
            let content = postcard::to_extend(&actions, MAGIC.to_vec()).expect("plain data can be encoded");
            let name = format!("{FOLDER}/{:016x}-{:016x}", last.time.0, xxh3_64(&content));
            self.packs.put(&name, content.into()).await.map_err(unavailable)?;
            let is_all = actions.len() < MAX_ENTRIES;
            // One that has been given its outcome meanwhile stays, and is archived again.
            let remove = |action: Action| async move {
                self.key(action.time, action.nonce).swap(Some(&action), None).await.map(drop)
            };
            stream::iter(actions).map(remove).buffer_unordered(PARALLEL_REQUESTS).try_collect::<()>().await?;
            if is_all {
                return Ok(());
            }
        }
    }

    async fn read_archived(&self, after: String) -> Result<(Vec<Action>, Option<Bookmark>), Refusal> {
        let objects = self.packs.list(FOLDER).await.map_err(unavailable)?.into_iter();
        // A longer name is that of an unfinished write.
        let hash = |name: &str| u64::from_str_radix(name.split_once('-')?.1, 16).ok();
        let objects = objects.filter(|it| it.name > after).filter_map(|it| Some((hash(&it.name)?, it.name)));
        let read = |(hash, name): (u64, String)| async move {
            let content = self.packs.get(&name).await.map_err(unavailable)?;
            let body = content.strip_prefix(MAGIC).filter(|_| xxh3_64(&content) == hash);
            match body.and_then(|body| postcard::from_bytes::<Vec<Action>>(body).ok()) {
                Some(actions) => Ok((actions, name)),
                None => Err(Refusal::Unavailable(format!("{name}, a part of the cluster's log, is damaged"))),
            }
        };
        let objects: Vec<_> = objects.take(OBJECTS_IN_AN_ANSWER).collect();
        let is_all = objects.len() < OBJECTS_IN_AN_ANSWER;
        let (mut objects, mut all, mut next) =
            (stream::iter(objects).map(read).buffered(PARALLEL_REQUESTS), Vec::new(), None);
        while let Some((actions, name)) = objects.try_next().await? {
            all.extend(actions);
            next = Some(Bookmark::Archived(name));
            if all.len() >= MAX_ENTRIES {
                return Ok((all, next));
            }
        }
        Ok((all, next.filter(|_| !is_all)))
    }

    async fn store(&self, action: &Action) -> Result<(), Refusal> {
        let stored = self.key(action.time, action.nonce).set(Some(action)).await;
        self.recorded.notify_one();
        stored
    }

    fn key(&self, time: Timestamp, nonce: u64) -> Key<'_, Action> {
        Key::new(&self.records, format!("action/{:016x}-{nonce:016x}", time.0))
    }
}

/// A request's own words can be of any length, and an entry is kept for ever.
fn bounded(text: &str) -> String {
    text[..text.floor_char_boundary(LONGEST_TEXT)].into()
}

fn unavailable(error: PackError) -> Refusal {
    Refusal::Unavailable(error.to_string())
}
