//! The cluster's log of what admins do. No request changes or removes an entry.
//!
//! An entry is stored before its action is carried out, so that nothing is done unrecorded, and is given its
//! outcome afterwards. It starts in the commit store, which works while the pack store is down or full, and soon
//! moves to the pack store, which has room for ever and outlives the cluster. There it is chained.
//!
//! A recovery brings entries from elsewhere, which its operator could have made up. They are kept apart for good.

mod allowances;
mod batches;
mod forks;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagefold_access::{Grant, Scope};
use pagefold_format::proof::Digest;
use pagefold_format::{Label, Timestamp};
use pagefold_protocol::admin::MAX_ENTRIES;
use pagefold_protocol::audit::{Action, Bookmark, LogPart, Outcome};
use pagefold_protocol::log_objects::FOLDER;
use pagefold_protocol::{Name, Refusal};
use pagefold_store::PackStore;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::allowances::Allowances;
use self::batches::Batches;
use crate::access::authorization::subject_of;
use crate::commit_store::groups::Groups;
use crate::commit_store::keys::{Key, Records};

/// The most memory that one call of [`Actions::read`] takes.
pub const READING_BYTES: usize = 16 << 20;

/// What an entry has for a database if it is about none.
const NO_DATABASE: &str = "-";
/// Entries gather for this long, so that the objects stay few.
const ARCHIVE_AFTER: Duration = Duration::from_secs(20);
/// How many of one tenant's entries a server lets gather. It keeps them from filling the commit store.
const MOST_GATHERED: u32 = 2000;
const LONGEST_TEXT: usize = 400;
const PARALLEL_REQUESTS: usize = 8;

/// One server's way to the log.
pub struct Actions {
    records: Records,
    batches: Batches,
    pub allowances: Allowances,
    date: Box<dyn Fn() -> Timestamp + Send + Sync>,
    /// How many entries each tenant has made here since they were last archived.
    gathered: Mutex<HashMap<Scope, u32>>,
    /// The subjects that have been logged as recovering entries here since then.
    recovering: Mutex<HashSet<Option<Label>>>,
    recorded: Notify,
    started: Timestamp,
    /// The time and the nonce of this server's last entries, which may be waiting to be archived.
    made: Mutex<HashSet<(Timestamp, u64)>>,
}

impl Actions {
    pub fn new(
        groups: Arc<Groups>,
        packs: Arc<dyn PackStore>,
        date: impl Fn() -> Timestamp + Send + Sync + 'static,
    ) -> Self {
        let records = groups.first().records.clone();
        let (batches, (gathered, recovering, recorded, made)) =
            (Batches::new(records.clone(), packs), Default::default());
        Self {
            allowances: Allowances::new(records.clone()),
            records,
            batches,
            started: date(),
            made,
            date: Box::new(date),
            gathered,
            recovering,
            recorded,
        }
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
        let mut action = self.announce(grant, database, verb, detail).await?;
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

    /// Logs an action whose outcome this server will not learn.
    pub async fn announce(
        &self,
        grant: &Grant,
        database: &Name,
        verb: &str,
        detail: String,
    ) -> Result<Action, Refusal> {
        let (subject, detail) = (subject_of(grant), bounded(&detail));
        tracing::info!(%database, ?subject, verb, detail, "an admin's request");
        if !grant.databases.is_everything() {
            let mut gathered = self.gathered.lock();
            let count = gathered.entry(grant.databases.clone()).or_default();
            if *count >= MOST_GATHERED {
                return Err(Refusal::Later("this tenant's admins are ahead of the cluster's log".into()));
            }
            *count += 1;
        }
        let action = Action {
            time: (self.date)(),
            nonce: fastrand::u64(..),
            database: database.clone(),
            subject,
            verb: verb.into(),
            detail,
            outcome: Outcome::Requested,
        };
        if !grant.databases.is_everything() {
            self.allowances.charge(grant, &action).await?;
        }
        self.store(&action).await.map(|()| action)
    }

    /// Takes in an object of another log, such as a backup's. That is logged, once for all that come together.
    pub async fn recover(&self, grant: &Grant, name: &str, content: &[u8]) -> Result<(), Refusal> {
        let Some(batch) = self.batches.if_new(name, content).await? else { return Ok(()) };
        let (subject, put) = (subject_of(grant), self.batches.put_recovered(&batch));
        let is_logged = self.recovering.lock().contains(&subject);
        if is_logged {
            put.await?;
        } else {
            let (database, detail) =
                (NO_DATABASE.parse().expect("it is a name"), "entries of another log".into());
            self.record(grant, &database, "recover", detail, put).await?;
        }
        self.recovering.lock().insert(subject);
        self.recorded.notify_one();
        Ok(())
    }

    /// The digest of the log with every entry so far.
    pub async fn digest(&self) -> Result<Digest, Refusal> {
        self.archive().await?;
        self.batches.digest().await
    }

    /// Some of the entries that a scope covers, and where to go on.
    pub async fn read(
        &self,
        scope: &Scope,
        since: Timestamp,
        after: Option<Bookmark>,
    ) -> Result<(Vec<LogPart>, Option<Bookmark>), Refusal> {
        let (mut parts, next) = match after
            .unwrap_or(Bookmark::Recent(Timestamp(since.0.saturating_sub(1)), 0))
        {
            Bookmark::Recent(time, nonce) => {
                let actions = self.key(time, nonce).following(MAX_ENTRIES).await?;
                let next = actions.get(MAX_ENTRIES - 1).map(|last| Bookmark::Recent(last.time, last.nonce));
                let archived = || Some(Bookmark::Archived(format!("{FOLDER}/{:016x}", since.0)));
                (vec![LogPart::Recent(actions)], next.or_else(archived))
            }
            Bookmark::Archived(after) => self.batches.read(&after).await?,
        };
        let is_wanted =
            |action: &Action| action.time >= since && action.databases().any(|it| scope.covers(it));
        parts.retain_mut(|part| {
            let actions = match part {
                LogPart::Recent(actions) => actions,
                LogPart::Archived(batch) | LogPart::Recovered(batch) => &mut batch.actions,
                LogPart::Damaged(_) => return true,
            };
            actions.retain(is_wanted);
            actions.iter_mut().for_each(|action| crate::access::sight::censor_fork(action, scope));
            // A tenant does not learn when others were busy.
            scope.is_everything() || !actions.is_empty()
        });
        Ok((parts, next))
    }

    /// Moves entries to the pack store, until it is cancelled. The first round is for a server that crashed.
    pub async fn keep_archiving(&self) {
        let mut left = None;
        loop {
            tokio::time::sleep(ARCHIVE_AFTER).await;
            let archived = self.archive_in_turn(&mut left).await;
            match archived.and(self.allowances.store().await) {
                Ok(()) => {
                    self.gathered.lock().clear();
                    if left.is_none() {
                        self.recorded.notified().await;
                    }
                }
                Err(refusal) => {
                    tracing::debug!(%refusal, "left the cluster's log in the commit store for now")
                }
            }
        }
    }

    /// The server that has made the oldest entry archives them all, or hundreds would at once. Any other leaves that entry
    /// for one round, and notes its nonce in `left`.
    async fn archive_in_turn(&self, left: &mut Option<u64>) -> Result<(), Refusal> {
        self.recovering.lock().clear();
        let oldest = self.key(Timestamp(0), 0).following(1).await?.pop();
        let is_own = |it: &Action| it.time < self.started || self.made.lock().contains(&(it.time, it.nonce));
        if oldest.as_ref().is_some_and(|it| is_own(it) || *left == Some(it.nonce)) {
            self.archive().await?;
            *left = None;
        } else {
            *left = oldest.as_ref().map(|it| it.nonce);
        }
        self.made.lock().retain(|(time, _)| oldest.as_ref().is_some_and(|it| *time > it.time));
        Ok(())
    }

    /// Makes sure that a folder which is about to be copied has every entry so far, if it is the log's.
    pub async fn complete(&self, folder: &str) -> Result<(), Refusal> {
        if folder == FOLDER { self.archive().await } else { Ok(()) }
    }

    async fn archive(&self) -> Result<(), Refusal> {
        self.recovering.lock().clear();
        loop {
            let actions = self.key(Timestamp(0), 0).following(MAX_ENTRIES).await?;
            self.add_batch(&actions).await?;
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

    async fn add_batch(&self, actions: &[Action]) -> Result<(), Refusal> {
        if actions.is_empty() { Ok(()) } else { self.batches.append(actions, &[]).await.map(drop) }
    }

    async fn store(&self, action: &Action) -> Result<(), Refusal> {
        self.made.lock().insert((action.time, action.nonce));
        let stored = self.key(action.time, action.nonce).set(Some(action)).await;
        self.recorded.notify_one();
        stored
    }

    fn key(&self, time: Timestamp, nonce: u64) -> Key<'_, Action> {
        Key::new(&self.records, format!("action/{:016x}-{nonce:016x}", time.0))
    }
}

/// Whether a name in the pack store is one of the log's.
pub fn is_object(name: &str) -> bool {
    name.split('/').next() == Some(FOLDER)
}

/// A request's own words can be of any length, and an entry is kept for ever.
fn bounded(text: &str) -> String {
    text[..text.floor_char_boundary(LONGEST_TEXT)].into()
}

#[cfg(test)]
mod tests {
    use pagefold_store::{Memory, Objects};

    use super::*;
    use crate::commit_store::groups::{CommitStores, Host};

    #[tokio::test]
    async fn the_author_of_the_oldest_entry_archives_for_all_and_another_does_if_it_has_gone() {
        let stores = CommitStores::Given(vec![Arc::new(Memory::default())]);
        let (groups, packs) =
            (Groups::new(stores, Default::default(), Host::REAL).unwrap(), Arc::new(Objects::memory()));
        let [one, other] = [(); 2].map(|()| Actions::new(groups.clone(), packs.clone(), || Timestamp(1)));
        let act = async |server: &Actions, time| {
            let (database, verb, detail) = ("shop".parse().unwrap(), "set".into(), String::new());
            let (time, outcome) = (Timestamp(time), Outcome::Done);
            server
                .store(&Action { time, nonce: time.0, database, subject: None, verb, detail, outcome })
                .await
                .unwrap();
        };
        let left_after = async |server: &Actions, left: &mut Option<u64>| {
            server.archive_in_turn(left).await.unwrap();
            server.key(Timestamp(0), 0).following(MAX_ENTRIES).await.unwrap().len()
        };
        let mut left = None;
        futures::join!(act(&one, 2), act(&other, 3));
        assert_eq!(left_after(&other, &mut left).await, 2);
        assert_eq!(left_after(&one, &mut None).await, 0);
        act(&one, 4).await;
        assert_eq!([left_after(&other, &mut left).await, left_after(&other, &mut left).await], [1, 0]);
    }
}
