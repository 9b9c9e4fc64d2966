//! One database's owner: it validates and orders commits, and has a [`Served`] answer with snapshots and pages.
//!
//! A commit passes through `prepare`, is handed by `turns` to the `serial` part, which orders it, and is made durable by
//! `commit`. An owner lives for one epoch. When anything goes wrong it stops, and a new one starts from the log.

mod activity;
mod admission;
mod commit;
mod delivery;
mod dispatch;
mod exact_tables;
mod idle_lock;
mod inheritance;
mod loading;
mod locks;
mod mailbox;
mod older_changes;
mod prepare;
mod reclaiming;
mod relayed;
mod reservations;
mod sequencer_thread;
mod serial;
mod settings;
mod stage;
mod tenure;
#[cfg(test)]
mod tests;
mod turns;
mod uploads;
mod waiter;
mod zeroing;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use pagefold_format::PageSet;
use pagefold_history::History;
use pagefold_protocol::{DatabaseSettings, Ids, Refusal, Setting};
use tokio::sync::Notify;

pub use self::commit::{Acknowledgement, Batch};
use self::inheritance::Inheritance;
pub use self::mailbox::Mailbox;
use self::older_changes::OlderChanges;
pub use self::reservations::Suspension;
use self::sequencer_thread::SequencerThread;
use self::serial::questions::{Drain, IsIdle, IsSaving, RememberedBytes};
use self::serial::{Input, Occasion, Serial, Status};
use self::settings::{LOOSE_IN_EVERY_TABLE, SettingsCache};
use self::tenure::Tenure;
pub use self::tenure::locate;
use self::turns::now;
use self::uploads::Uploads;
use crate::access::caller::PeerId;
use crate::commit_store::log::Log;
use crate::ownership::{Lease, OwnershipRecord};
use crate::reader::Reader;
use crate::request::expiry::FirstExpiry;
use crate::request::reply::Reply;
use crate::request::sizes::Sizes;
use crate::served::Served;
use crate::trunk::Trunks;

/// How long an owner that is leaving waits for the writers under way.
const LAST_CALL: Duration = Duration::from_millis(500);
/// It stops waiting sooner if none of them commits for this long, since all the others stand still meanwhile.
const LAST_CALL_GAP: Duration = Duration::from_millis(20);

/// The owner of one database for one epoch.
pub struct Owner {
    /// For the tasks and the answers that any visit to the serial part may call for.
    this: Weak<Self>,
    ownership: OwnershipRecord,
    history: Arc<History>,
    /// Its reader serves for as long as the serial part does, and has its locks taken after that part's.
    pub served: Arc<Served>,
    pub trunks: Arc<Trunks>,
    older_changes: OlderChanges,
    inheritance: Inheritance,
    lease: Arc<Lease>,
    log: Log,
    settings: SettingsCache,
    following: exact_tables::Following,
    forces_rows: bool,
    serial: Serial,
    sequencer_thread: SequencerThread,
    uploads: Uploads,
    first_expiry: Arc<FirstExpiry>,
    settled: Notify,
    /// Requests that have waited for a page are judged again one at a time, so that other databases get a turn between.
    resubmitting: tokio::sync::Mutex<()>,
    /// Held while the generation of locks, or the record of their lapses, is changed in the manifest.
    storing_generation: tokio::sync::Mutex<()>,
    /// Held while an admin's change is made, so that changes take effect in the order of their counts.
    pub changing: tokio::sync::Mutex<()>,
    pub region: crate::region::OwnerPart,
}

/// How all of a server's owners have their writers take turns.
#[derive(Clone, Copy)]
pub struct TurnSettings {
    /// How long a silent writer may keep others waiting.
    pub lease: Duration,
    /// Whether even a lone writer is validated by rows.
    pub forces_rows: bool,
    /// Whether the scheduler often answers at random.
    pub schedules_at_random: bool,
}

impl Owner {
    pub fn new(
        ownership: OwnershipRecord,
        history: Arc<History>,
        free: PageSet,
        lease: Arc<Lease>,
        log: Log,
        turns: TurnSettings,
    ) -> Arc<Self> {
        let (inheritance, writers) = Inheritance::take_up(&history);
        let serial = Serial::new(ownership.listing.id, &history, free, turns, &writers);
        let settings = SettingsCache::of(&history);
        if settings.is_loose_only_with_sequences() {
            tracing::warn!(
                database = %ownership.listing.name,
                "an earlier release set `ids loose`, so it covers only AUTOINCREMENT; set it again to cover every table"
            );
        }
        let (first_expiry, trunks) = (Arc::<FirstExpiry>::default(), Arc::new(Trunks::after(history.head())));
        history.use_workers(trunks.clone());
        let serve = |owner: &Weak<Self>| {
            let (owner, lease, first_expiry) = (owner.clone(), lease.clone(), first_expiry.clone());
            let tenure = Tenure { owner, history: history.clone(), lease, first_expiry };
            Served::new(
                ownership.listing.clone(),
                history.origins().into(),
                Reader::new(history.versions().clone(), tenure),
            )
        };
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            served: serve(this),
            trunks,
            ownership: ownership.clone(),
            history: history.clone(),
            older_changes: OlderChanges::default(),
            inheritance,
            lease: lease.clone(),
            log,
            settings,
            following: Default::default(),
            forces_rows: turns.forces_rows,
            serial,
            sequencer_thread: SequencerThread::new(turns.schedules_at_random),
            uploads: Uploads::default(),
            first_expiry: first_expiry.clone(),
            settled: Notify::new(),
            resubmitting: Default::default(),
            storing_generation: Default::default(),
            changing: Default::default(),
            region: Default::default(),
        })
    }

    pub fn ownership(&self) -> &OwnershipRecord {
        &self.ownership
    }

    pub fn history(&self) -> &Arc<History> {
        &self.history
    }

    pub fn reader(&self) -> &Reader {
        &self.served.reader
    }

    pub fn sizes(&self) -> Sizes<'_> {
        Sizes(self.history.versions())
    }

    pub fn lease(&self) -> &Lease {
        &self.lease
    }

    /// What its serial part has published.
    pub fn status(&self) -> &Status {
        self.serial.status()
    }

    /// What `pagefold set` has chosen. It takes no lock.
    pub fn settings(&self) -> DatabaseSettings {
        self.settings.get()
    }

    /// Changes a setting durably, and obeys it from then on. `unless_expired` is asked after the last wait.
    pub async fn set(
        self: &Arc<Self>,
        setting: Setting,
        unless_expired: impl Fn() -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let _alone = self.following.storing.lock().await;
        if setting == Setting::Ids(Ids::Loose) {
            unless_expired()?;
            self.store_setting(LOOSE_IN_EVERY_TABLE).await?;
        }
        if setting == Setting::SecureDelete(true) {
            self.check_zeroing().await?;
        }
        unless_expired()?;
        self.store_setting(setting.words()).await
    }

    async fn store_setting(self: &Arc<Self>, (name, value): (&str, &str)) -> Result<(), Refusal> {
        let stored = self.history.set_setting(name, value).await;
        self.settings.refresh(&self.history);
        self.tell(Input::SettingsChanged);
        stored.map_err(|error| self.failed(error))
    }

    /// Forgets a client process whose connection has ended. Its pins run their time, since it may be back.
    pub fn disconnected(self: &Arc<Self>, peer: PeerId) {
        self.served.reader.settle(peer);
        self.uploads.retain(|caller| caller.peer != peer);
        self.tell(Input::Disconnect(peer));
    }

    /// Lets go of what silent clients have left behind. It is called every second.
    pub fn tick(self: &Arc<Self>) {
        // A change whose write had no known outcome may have been made since.
        self.settings.refresh(&self.history);
        self.sweep_submissions();
        self.older_changes.tick();
        self.tick_inheritance();
        self.tick_exact_tables();
        self.tell(Input::Second { is_unread: self.served.reader.tick() });
        self.uploads.tick();
        self.uploads.retain(|caller| self.served.reader.has_pinned(caller));
    }

    /// Whose memory it uses, and about how much of that its last commits and its barred ids take.
    pub fn remembered_bytes(&self) -> (Option<usize>, usize) {
        let (tenant, bytes) = self.ask(RememberedBytes);
        (tenant, bytes + self.served.reader.invalidations.bytes() + self.older_changes.bytes())
    }

    /// Forgets the oldest quarter of those commits. Only the next epoch can do without the barred ids.
    pub fn forget_some(&self) {
        self.served.reader.invalidations.forget_some();
        self.older_changes.clear();
        self.tell(Input::ForgetSome);
    }

    pub fn is_serving(&self) -> bool {
        self.served.reader.is_serving() && !self.history.has_panicked()
    }

    pub fn is_stopped(&self) -> bool {
        self.status().is_stopped() || self.history.has_panicked()
    }

    /// Lets the writers under way finish, turns new requests away, and waits until all commits are settled. Those who
    /// have reservations get no longer than any other: see [`Suspension`].
    pub async fn drain(&self) {
        // Turns are not handed on, so writers that were queueing here would collide under the next owner.
        self.tell(Input::Close);
        let (last_call, mut head, mut moved) = (now() + LAST_CALL, self.history.head().version, now());
        while !self.ask(IsIdle) && now() < last_call.min(moved + LAST_CALL_GAP) {
            tokio::time::sleep(Duration::from_millis(2)).await;
            let is_saving = self.ask(IsSaving);
            if std::mem::replace(&mut head, self.history.head().version) < head || is_saving {
                moved = now();
            }
        }
        let legacy = self.ask(Drain);
        loop {
            let settled = self.settled.notified();
            if !self.ask(IsSaving) {
                break;
            }
            settled.await;
        }
        let has_holder = legacy.as_ref().is_none_or(|legacy| legacy.has_holder);
        if let Some(legacy) = legacy {
            self.leave_note(legacy.writers, legacy.head).await;
        }
        self.remove_lock_generation(Occasion::Leaving { has_holder }).await;
    }

    /// Stops for good. Commits under way are abandoned, and their clients ask the next owner.
    pub fn stop(&self) {
        self.tell(Input::Stop);
        self.trunks.end();
    }

    /// Does some of this owner's work in a loop that all share. A panic there is the end of this owner alone.
    pub fn contain<T: Default>(&self, work: impl FnOnce() -> T) -> T {
        catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| {
            self.history.note_panic();
            self.stop();
            T::default()
        })
    }

    /// The refusal for an error of the history, which may also be the end of this owner.
    fn failed(&self, error: pagefold_history::Error) -> Refusal {
        let refusal = self.served.reader.refusal(error);
        self.heed(&refusal);
        refusal
    }

    /// Stops an owner that has just been found to be fenced. Its ownership record may well be good, and then its
    /// clients would be sent back to it for ever.
    pub fn heed(&self, refusal: &Refusal) {
        if *refusal == Refusal::NotOwner && self.is_serving() {
            self.stop();
        }
    }

    /// As [`Served::later`], for work that needs the owner.
    fn later<F>(self: &Arc<Self>, reply: Reply, work: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = Result<pagefold_protocol::transaction::Answer, Refusal>> + Send + 'static,
    {
        self.served.later(reply, work(self.clone()));
    }

    /// As [`Served::promptly`], for the same.
    pub fn promptly<F>(self: &Arc<Self>, reply: Reply, work: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = Result<pagefold_protocol::transaction::Answer, Refusal>> + Send + 'static,
    {
        self.served.promptly(reply, work(self.clone()));
    }
}

/// Runs a task on this thread until it first has to wait. Waking another costs more than reading a page does.
pub fn start_here(task: impl Future<Output = ()> + Send + 'static) {
    let mut task = Box::pin(task);
    if task.as_mut().now_or_never().is_none() {
        tokio::spawn(task);
    }
}
