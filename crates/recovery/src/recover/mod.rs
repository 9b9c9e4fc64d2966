//! A recovery: finding what the cluster lacks, fencing it, and bringing it back.
//!
//! Every step is safe to repeat, and what is done can be told from the stores. So a recovery that was interrupted is
//! completed by running another.

mod fork_entries;
mod names;
mod others;
mod outage;
mod plan;
mod untold;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_client::Error::Invalid;
use pagefold_client::{Listing, Name, Partial};
use pagefold_format::{DatabaseId, Locator, Timestamp, Version, words};
use pagefold_history::{Checkpoint, Damage, DatabaseLabel, Now, Supply};
use pagefold_protocol::recovery::{Answer, Condition, LOCK_TERM, Request, State, Untold};
use pagefold_store::{PackError, PackStore};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use self::outage::Down;
use self::plan::Plan;
use crate::anchored::Anchored;
use crate::histories::{Source, Tip};
use crate::rescue::{Choice, Rescue, rebuild, salvage};
use crate::survey::Survey;
use crate::{Cluster, Error, Progress, copy_shared, twins};

const PARALLEL_DATABASES: usize = 32;
const PARALLEL_COPIES: usize = 16;
/// How much is read of the packs that stay in place, in all and of one database. It is bounded so that the time does
/// not grow with the size. Beyond it, only their lengths are checked.
const READ_IN_ALL: u64 = 2 << 30;
const READ_OF_EACH: u64 = 64 << 20;
/// In characters. The cluster keeps it in one record.
const LONGEST_REASON: usize = 16_000;
/// A server looks for announcements every 5 s, and then for its databases' fences.
const TO_HEAR_OF_A_FENCE: Duration = Duration::from_secs(10);

/// Which of a database's histories to bring back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choose {
    /// The one with this [`Checkpoint::history`].
    History(DatabaseId),
    /// The one that was last seen to be in use.
    Last,
}

/// Gives the servers that may be using a pack store, each with whether it takes calls. It leaves out the cluster with some addresses.
pub type FindUsers =
    for<'a> fn(&'a dyn PackStore, &'a [String]) -> BoxFuture<'a, Result<Vec<(String, bool)>, PackError>>;

/// How to recover.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Whether to change nothing, and only report.
    pub dry_run: bool,
    /// The names of the databases, unless it is all of them.
    pub only: Vec<Name>,
    /// The operator's choices.
    pub histories: Vec<Choose>,
    /// Is asked before databases are taken from a cluster that may be alive. It may block.
    pub confirm: Option<fn(&str) -> bool>,
    /// Is asked before databases are copied from a pack store that is no backup.
    pub find_users: Option<FindUsers>,
    /// Whether the operator has agreed beforehand, and vouches that old servers which do not answer are down.
    pub is_agreed: bool,
    /// Whether the operator says that the cluster's pack store is lost, if no server finds it.
    pub new_pack_store: bool,
    /// Whether to check every byte of the packs that stay in place.
    pub verify: bool,
    /// Whether the cluster that had these databases is gone for good, so that its packs may be deleted in time.
    pub release: bool,
}

/// A database that was brought back.
#[derive(Clone, Debug)]
pub struct Recovered {
    /// The name that it has now.
    pub name: Name,
    /// The last of its old versions.
    pub version: Version,
    /// It has every commit up to this time.
    pub through: Timestamp,
    /// Whether it is dropped, as it was before.
    pub is_dropped: bool,
    created: Timestamp,
}

/// What a recovery did.
#[derive(Debug, Default)]
pub struct Report {
    /// In order of name.
    pub recovered: Vec<Recovered>,
    /// How many databases the cluster had already.
    pub present: usize,
    /// What is lost, or still to do, in words.
    pub problems: Vec<String>,
    /// What else an operator should know.
    pub warnings: Vec<String>,
    /// The ids of which the cluster keeps problems that are among those.
    untold: Vec<DatabaseId>,
}

struct Recovery<'a> {
    cluster: &'a Cluster,
    options: &'a Options,
    own: Source<'a>,
    /// What `--from` names.
    other: Option<Source<'a>>,
    inventory: BTreeMap<DatabaseId, (Listing, State)>,
    /// Nothing is done for a database that has, or had, an id in one of these groups.
    down: Down,
    /// Why the pack store could be surveyed only in part, if so.
    outage: Option<Error>,
    now: Now,
    progress: &'a Progress,
    report: RefCell<Report>,
    /// When a cluster that may be alive will have stopped serving what is recovered here.
    alone_from: Cell<Option<Instant>>,
    /// The names and ids of the databases of which nothing is to come back.
    gone: RefCell<BTreeSet<(String, DatabaseId)>>,
    /// Those of them that were lost before their cluster had purged them.
    expired: RefCell<Vec<(String, DatabaseId)>>,
    /// The databases that can't come back in this run, and whose names are still to be kept.
    left_out: RefCell<Vec<(DatabaseId, DatabaseLabel)>>,
    /// The number by which it holds the lock.
    run: u64,
    /// The ids of which earlier runs have left something untold.
    untold: BTreeSet<DatabaseId>,
}

/// The sources' tips of one database.
type Tips<'a> = Vec<Tip<'a>>;
/// What is to be copied in, and the id that is reserved for it.
type Chosen<'a> = (Rescue<'a>, Choice<'a>, DatabaseId);

/// Brings back each database that `from` has and the cluster lacks, and those that it has lost. Without `from`, it
/// brings back all that the cluster's own pack store has.
pub async fn recover(
    cluster: &Cluster,
    from: Option<Arc<dyn PackStore>>,
    options: &Options,
    progress: &Progress,
) -> Result<Report, Error> {
    let (run, from) = (fastrand::u64(..), OptionFuture::from(from.map(Anchored::if_marked)).await);
    let work = |outage| survey_and_recover(cluster, from.as_ref(), options, progress, run, outage);
    if options.dry_run {
        return work(None).await;
    }
    if options.new_pack_store {
        cluster.step(Request::ReplaceLostStore).await?;
    } else if let Some(from) = &from
        && options.is_repair()
        && Survey::is_source(&**from).await?
    {
        replace_store_if_covered(cluster, &**from).await?;
    }
    match cluster.step(Request::LockFor(run)).await {
        // The lock needs every cell, and no database's safety rests on it.
        Err(error @ pagefold_client::Error::Unavailable(_)) => {
            return work(Some(error.into())).await;
        }
        locked => locked?,
    };
    let (done, overtaken) = (Notify::new(), Notify::new());
    let renew = async {
        while timeout(LOCK_TERM / 5, done.notified()).await.is_err() {
            if let Err(Invalid(_)) = cluster.step(Request::LockFor(run)).await
                && !progress.is_waiting()
            {
                overtaken.notify_one();
            }
        }
    };
    // Its lock has lapsed, as in a pause. To go on would take databases back from the cluster that has it now.
    let work = async {
        tokio::select! {
            outcome = work(None) => outcome,
            () = overtaken.notified() => Err(lost_lock()),
        }
    };
    let (outcome, ()) = tokio::join!(work.inspect(|_| done.notify_one()), renew);
    let _ = cluster.step(Request::UnlockFor(run)).await;
    outcome
}

/// Has the cluster take a new pack store, if it has lost its own and `from` has all the commits that were in that.
async fn replace_store_if_covered(cluster: &Cluster, from: &dyn PackStore) -> Result<(), Error> {
    // As a rule no store is lost, and the source need not be read for this. After any other error, whatever is then
    // stored says what is wrong.
    let Err(Invalid(_)) = cluster.step(Request::ReplaceStoreIfCovered(Vec::new())).await else {
        return Ok(());
    };
    let mut heads: Vec<_> = Survey::of(from).await?.all().map(|it| (it.id, it.head().version)).collect();
    heads.sort_unstable();
    cluster.step(Request::ReplaceStoreIfCovered(heads)).await?;
    Ok(())
}

async fn survey_and_recover(
    cluster: &Cluster,
    from: Option<&Arc<dyn PackStore>>,
    options: &Options,
    progress: &Progress,
    run: u64,
    outage: Option<Error>,
) -> Result<Report, Error> {
    // In this order, a backup of this cluster is not ahead of it.
    let mut other_survey = match from {
        Some(store) => Survey::of(&**store).await?,
        None => Survey::default(),
    };
    if from.is_some() && other_survey.is_empty() && !other_survey.is_backup() {
        return Err(Error::Refused(
            "there is nothing to recover there: it is no backup and no pack store".into(),
        ));
    }
    other_survey.doubt_beyond(cluster.now().await?.latest);
    let whole = match outage {
        Some(error) => Err(error),
        None => Survey::of(cluster).await,
    };

    // In this order, a database that is in the first and not in the second has lost its name or been dropped.
    let Partial { found, down } = cluster.call(|admin| admin.inventory()).await?;
    let names = cluster.call(|admin| admin.list()).await?;
    let named: BTreeMap<_, _> = names.into_iter().map(|listing| (listing.id, listing.name)).collect();
    let inventory: BTreeMap<_, _> = found.into_iter().map(|entry| (entry.0.id, entry)).collect();
    let mut down = down.into_iter().map(|(group, why)| (group, why.to_string())).collect();
    let (own_survey, outage) = match whole {
        Ok(survey) => (survey, None),
        Err(error) => {
            let ids = named.keys().chain(inventory.keys()).copied().chain(other_survey.ids_mentioned());
            (outage::survey_from(cluster, ids.collect(), &mut down).await?, Some(error))
        }
    };
    if own_survey.is_backup() {
        return Err(Error::Refused(
            "the cluster's pack store is a backup; give the cluster a place of its own, and name this one with --from".into(),
        ));
    }
    let own_store = Arc::new(cluster.clone()) as _;
    let own = Source { store: &own_store, survey: &own_survey, is_own: true };
    let other = from.map(|store| Source { store, survey: &other_survey, is_own: false });
    let now = cluster.now().await?;
    let (report, alone_from, gone, expired, left_out) = Default::default();
    let recovery = Recovery {
        cluster,
        options,
        own,
        other,
        inventory,
        down,
        outage,
        now,
        progress,
        report,
        alone_from,
        gone,
        expired,
        left_out,
        run,
        untold: untold::list(cluster).await?.into_iter().map(|it| it.database).collect(),
    };
    recovery.note_outage();

    let (mut databases, in_other) =
        (BTreeMap::<DatabaseId, Tips>::new(), twins::Successors::among(other_survey.all()));
    for source in other.into_iter().chain([own]) {
        for origin in source.survey.origins() {
            let tips = source.survey.tips(origin);
            // With another source, the rest of the pack store may be some other cluster's.
            let is_ours = tips.iter().any(|it| {
                named.contains_key(&it.id)
                    || recovery.inventory.contains_key(&it.id)
                    || in_other.of(it).is_some()
            });
            if !source.is_own || other.is_none() || is_ours || databases.contains_key(&origin) {
                databases.entry(origin).or_default().extend(tips.into_iter().map(|tip| (source, tip)));
            } else {
                recovery.note_passed_over(&tips);
            }
        }
    }
    twins::join(&mut databases);
    let only_named = recovery.note_unreadable(other.unwrap_or(own).survey, &databases, &named).await?;
    if other.is_some() && options.release {
        recovery.note_unreadable(own.survey, &databases, &BTreeMap::new()).await?;
    }
    let described: BTreeSet<_> = databases.values().flat_map(ids).collect();
    for (_, tips) in
        databases.extract_if(.., |_, tips| !tips.iter().any(|(_, tip)| options.includes(&tip.label.name)))
    {
        // A cluster that is in use may be taking one database out of another's backup.
        if recovery.inventory.is_empty() {
            recovery.leave_out(&tips);
        }
    }
    options.check_choices(&databases).map_err(|error| recovery.outage.clone().unwrap_or(error))?;
    databases.retain(|origin, tips| recovery.is_in_reach(*origin, tips));
    if !options.dry_run {
        recovery.restore_names(&named).await;
    }
    // First, since an old fork learns from the log where its own history begins.
    if let Some(from) = from.filter(|_| !options.dry_run && options.only.is_empty()) {
        recovery.attempt("some of the cluster's log", copy_shared(&**from, cluster)).await;
    } else if let Some(from) = from.filter(|_| !options.dry_run) {
        let unsure = databases
            .values()
            .filter_map(|tips| tips.iter().find(|(source, it)| !source.is_own && !it.records_its_fork()));
        let labels = unsure.map(|(_, tip)| &tip.label).collect();
        recovery.attempt("some of the cluster's log", fork_entries::copy(&**from, cluster, labels)).await;
    }
    recovery.bring_back(&databases).await?;
    if !only_named.is_empty() {
        // A name that an earlier recovery took may have gone to a database from this source.
        for it in cluster.call(|admin| admin.list()).await?.iter().filter(|it| only_named.contains(&it.id)) {
            if !options.dry_run || !recovery.would_free(it).await? {
                recovery.note_missing(it.name.as_str(), it.id);
            }
        }
    }
    if !options.dry_run {
        recovery.forget_the_gone(&databases, &named).await;
        recovery.end_expired_drops().await;
        recovery.free_dropped_names(&named).await;
    }
    if options.is_repair() {
        let is_undescribed = |(it, _): &&(Listing, State)| !described.contains(&it.id);
        let at_first = recovery
            .inventory
            .values()
            .filter(|(it, state)| named.contains_key(&it.id) || matches!(state, State::Dropped { .. }));
        recovery.repair_undescribed(at_first.filter(is_undescribed)).await;
        // A fork that was made meanwhile may have packs that its parent let go of before they were checked.
        let late = recovery.attempt("databases that were made meanwhile", recovery.latecomers(&named)).await;
        recovery.repair_undescribed(late.iter().flatten().filter(is_undescribed)).await;
    }
    if let Err(error) = recovery.note_untold().await {
        recovery.note(format!("what an interrupted run may have lost could not be read: {error}"));
    }
    if options.release
        && !options.dry_run
        && let Err(error) = recovery.release(&own_survey, &databases).await
    {
        recovery.note(format!("some packs are not released: {error}"));
    }
    let mut report = recovery.report.into_inner();
    report.recovered.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(report)
}

fn ids(tips: &Tips) -> impl Iterator<Item = DatabaseId> {
    tips.iter().flat_map(|(_, tip)| tip.ancestors().iter().copied().chain([tip.id]))
}

impl Options {
    /// Whether the databases that the cluster has are checked, and repaired. Nothing less makes up for a lost pack store.
    fn is_repair(&self) -> bool {
        self.verify || self.new_pack_store || !self.only.is_empty()
    }

    fn includes(&self, name: &str) -> bool {
        self.only.is_empty() || self.only.iter().any(|only| only.as_str() == name)
    }

    fn names(&self, tip: &Checkpoint) -> bool {
        !tip.is_tombstone() && self.histories.contains(&Choose::History(tip.history()))
    }

    /// Fails if they name what no source has.
    fn check_choices(&self, databases: &BTreeMap<DatabaseId, Tips>) -> Result<(), Error> {
        let tips = || databases.values().flatten().map(|(_, tip)| tip).filter(|it| !it.is_tombstone());
        if let Some(name) = self.only.iter().find(|name| !tips().any(|it| it.label.name == name.as_str())) {
            return Err(Error::Refused(format!(
                "there is no readable checkpoint of a database named {name}"
            )));
        }
        let is_unknown = |id: &DatabaseId| !tips().any(|it| it.history() == *id);
        match self.histories.iter().find(|it| matches!(it, Choose::History(id) if is_unknown(id))) {
            Some(Choose::History(id)) => Err(Error::Refused(format!(
                "there is no history {id}. It may have gone on; --dry-run lists them"
            ))),
            _ => Ok(()),
        }
    }
}

impl Recovery<'_> {
    /// Puts back in the catalog the databases that outlived it.
    async fn restore_names(&self, named: &BTreeMap<DatabaseId, Name>) {
        let is_nameless = |(it, state): &&(Listing, State)| {
            *state == State::Live
                && !self.down.contains_key(&it.group)
                && !named.contains_key(&it.id)
                && self.options.includes(it.name.as_str())
        };
        let restore = async |(listing, _): &(Listing, State)| {
            let restore = async {
                if self.examine(listing.id).await? == Condition::Present {
                    self.publish(listing.id).await?;
                }
                Ok(())
            };
            self.attempt(listing.name.as_str(), restore).await;
        };
        let nameless = stream::iter(self.inventory.values().filter(is_nameless));
        nameless.for_each_concurrent(PARALLEL_DATABASES, restore).await;
    }

    /// Takes out of the cluster what a commit store that has gone back still has of databases that are gone for good.
    async fn forget_the_gone(
        &self,
        databases: &BTreeMap<DatabaseId, Tips<'_>>,
        named: &BTreeMap<DatabaseId, Name>,
    ) {
        // A name stays taken for a later database that is still lost.
        let is_awaited = |name: &Name| {
            databases.values().flatten().any(|(source, it)| {
                source.is_own
                    && it.label.name == name.as_str()
                    && it.dropped().is_none()
                    && !self.inventory.contains_key(&it.id)
            }) && !self.report.borrow().recovered.iter().any(|it| it.name == *name && !it.is_dropped)
        };
        for (name, id) in self.gone.take() {
            let is_known = named.contains_key(&id) || self.inventory.contains_key(&id);
            if is_known && !named.get(&id).is_some_and(is_awaited) {
                let fence = async {
                    if self.examine(id).await? == Condition::Lost {
                        self.cluster.step(Request::Fence(id)).await?;
                    }
                    Ok(())
                };
                self.attempt(&name, fence).await;
            }
        }
    }

    /// Leaves tombstones, by which a backup learns of those drops and a release frees their packs.
    async fn end_expired_drops(&self) {
        for (name, id) in self.expired.take() {
            if let Err(error) = self.cluster.step(Request::Expire(id)).await {
                self.warn(format!("the drop of {name} can no longer be undone, but its packs stay: {error}"));
            }
        }
    }

    /// Looks up the names that a catalog that has gone back still has for another group's dropped databases. That frees
    /// them, as the first open would.
    async fn free_dropped_names(&self, named: &BTreeMap<DatabaseId, Name>) {
        for (id, name) in named.iter().filter(|(_, name)| self.options.includes(name.as_str())) {
            if let Some((_, State::Dropped { .. } | State::Destroyed)) = self.inventory.get(id)
                && let Ok(Condition::Present | Condition::Destroyed) = self.examine(*id).await
            {
                let name = name.clone();
                // It is expected not to be found.
                let _ = self.cluster.call(move |admin| admin.info(name.as_str())).await;
            }
        }
    }

    /// The databases that were not yet open to applications when this began, apart from those that it has brought back.
    async fn latecomers(&self, named: &BTreeMap<DatabaseId, Name>) -> Result<Vec<(Listing, State)>, Error> {
        let mut all = self.cluster.call(|admin| admin.inventory()).await?.found;
        let recovered: BTreeSet<_> =
            self.report.borrow().recovered.iter().map(|it| it.name.clone()).collect();
        let was_live =
            |id| named.contains_key(&id) && matches!(self.inventory.get(&id), Some((_, State::Live)));
        all.retain(|(it, state)| *state == State::Live && !was_live(it.id) && !recovered.contains(&it.name));
        Ok(all)
    }

    /// Checks the databases that the cluster has, but of which no source has a checkpoint.
    async fn repair_undescribed(&self, databases: impl Iterator<Item = &(Listing, State)>) {
        let listings = databases.filter(|(it, state)| {
            (*state == State::Live
                || matches!(state, State::Dropped { until, .. } if *until > self.now.certain))
                && !self.down.contains_key(&it.group)
                && self.options.includes(it.name.as_str())
        });
        let repair = async |(listing, _): &(Listing, State)| {
            let repair = async {
                if self.examine(listing.id).await? == Condition::Present {
                    self.report.borrow_mut().present += 1;
                    self.plan_beside(listing, &Vec::new()).await?;
                }
                Ok(())
            };
            self.attempt(listing.name.as_str(), repair).await;
        };
        stream::iter(listings).for_each_concurrent(PARALLEL_DATABASES, repair).await;
    }

    async fn bring_back(&self, databases: &BTreeMap<DatabaseId, Tips<'_>>) -> Result<(), Error> {
        let plan = async |tips| {
            self.attempt(&name_in(tips), self.plan(tips)).await.unwrap_or_else(|| {
                self.leave_out(tips);
                Vec::new()
            })
        };
        let plans: Vec<_> =
            stream::iter(databases.values()).map(plan).buffered(PARALLEL_DATABASES).concat().await;
        if plans.is_empty() {
            self.keep_names_left_out().await;
            return Ok(());
        }
        self.confirm(&plans).await?;
        self.unless_overtaken().await?;
        let (taken, has_rival) = (self.to_call_about(&plans), !self.taken_from_others(&plans).is_empty());
        let clear = async |plan: &Plan| self.attempt(&plan.rescue.latest.label.name, self.clear(plan)).await;
        let cleared: Vec<_> = stream::iter(&plans).map(clear).buffered(PARALLEL_DATABASES).collect().await;
        let rescues: Vec<_> =
            plans.into_iter().zip(cleared).filter_map(|(plan, ok)| ok.and(Some(plan.rescue))).collect();
        if !self.options.dry_run {
            self.announce(has_rival).await?;
            self.tell_others(taken).await?;
            self.alone_from.set(has_rival.then(|| Instant::now() + TO_HEAR_OF_A_FENCE));
        }
        self.progress.expect(rescues.len());
        // The lost interval ends at the adoption, and must cover all that the old cluster still acknowledges.
        if !self.options.dry_run && !rescues.is_empty() {
            self.wait_to_be_alone().await;
            self.unless_overtaken().await?;
            // Before the adoption of a held database sets a single machine's count of time back.
            self.end_expired_drops().await;
        }

        // Of two with one name, the later must have taken it from the other, in a drop that the source has missed.
        let mut newest = BTreeMap::new();
        for rescue in rescues.iter().filter(|rescue| rescue.dropped.is_none()) {
            let created =
                newest.entry(rescue.latest.label.name.clone()).or_insert(rescue.latest.label.created);
            *created = rescue.latest.label.created.max(*created);
        }
        let budget = if self.options.verify {
            u64::MAX
        } else {
            READ_OF_EACH.min(READ_IN_ALL / rescues.len().max(1) as u64)
        };
        // One that is dropped may free the name, so it waits for any that is to have it.
        let is_first = |it: &Rescue| {
            let label = &it.latest.label;
            newest.get(&label.name).is_none_or(|newest| it.dropped.is_none() && *newest <= label.created)
        };
        let (first, second): (Vec<_>, Vec<_>) = rescues.into_iter().partition(is_first);
        let live =
            first.iter().filter(|it| it.dropped.is_none() && it.beside.is_none() && !self.options.dry_run);
        stream::iter(live)
            .for_each_concurrent(PARALLEL_DATABASES, |it| self.keep_name(it.latest.id, &it.latest.label))
            .await;
        self.keep_names_left_out().await;
        for rescues in [first, second] {
            let start =
                stream::iter(rescues).map(|rescue| self.start(rescue, budget)).buffered(PARALLEL_DATABASES);
            let to_copy = start.filter_map(async |chosen| chosen).collect().await;
            let families = stream::iter(families(to_copy, &self.cluster.locator));
            families.for_each_concurrent(PARALLEL_COPIES, |family| self.copy_family(family)).await;
        }
        Ok(())
    }

    /// For after a wait, in which the lock may have lapsed.
    async fn unless_overtaken(&self) -> Result<(), Error> {
        if !self.options.dry_run
            && self.outage.is_none()
            && let Err(Invalid(_)) = self.cluster.step(Request::LockFor(self.run)).await
        {
            return Err(lost_lock());
        }
        Ok(())
    }

    /// Tells every server on the pack store of the fences, or in an outage those whose cells are up.
    async fn announce(&self, has_rival: bool) -> Result<(), Error> {
        match self.cluster.step(Request::Announce).await {
            Err(error) if self.outage.is_none() => return Err(error.into()),
            Err(error) if has_rival => {
                self.note(format!(
                    "a cluster that may be alive was not told in every cell, so stop it: {error}"
                ));
            }
            _ => {}
        }
        Ok(())
    }

    async fn wait_to_be_alone(&self) {
        if let Some(time) = self.alone_from.get() {
            self.progress.is_waiting.store(true, Relaxed);
            sleep_until(time).await;
            self.progress.is_waiting.store(false, Relaxed);
        }
    }

    /// Says what could not be asked. That fails the command unless only some databases are wanted.
    fn note_outage(&self) {
        let groups = self.down.iter().map(|(group, why)| format!("group {group} is not recovered: {why}"));
        let rest = self.outage.iter().map(|why| format!("the pack store could not be searched whole: {why}"));
        for text in groups.chain(rest) {
            if self.options.only.is_empty() { self.note(text) } else { self.warn(text) }
        }
    }

    /// Whether all groups answer in which a database may be. If not, it is named.
    fn is_in_reach(&self, origin: DatabaseId, tips: &Tips) -> bool {
        let folder = self.own.survey.folder(origin);
        let group_of = |id| self.cluster.locator.group_of(id);
        let mut groups = ids(tips).chain(folder.claims().iter().copied()).map(group_of);
        let down = groups.find(|group| self.down.contains_key(group));
        // The group's own problem speaks for those that have always been in it.
        if let Some(group) = down.filter(|it| *it != group_of(origin) || !self.options.only.is_empty()) {
            self.note(format!("{} is not recovered: group {group} is down", name_in(tips)));
        }
        down.is_none()
    }

    /// Brings a database back if its packs can stay in place, and otherwise says what to copy.
    async fn start<'a>(&self, mut rescue: Rescue<'a>, budget: u64) -> Option<Chosen<'a>> {
        let name = rescue.latest.label.name.clone();
        let mender = (!self.options.dry_run).then(|| self.cluster.mending());
        let start = async {
            if !rescue.look_again().await? {
                return Ok(None);
            }
            let choice = rescue.choose(self.own, budget, mender.as_ref()).await?.map_err(nothing_left)?;
            choice
                .mended
                .iter()
                .for_each(|why| self.warn(format!("{name} is repaired: {why}, and was put back")));
            if self.options.dry_run {
                let checkpoint = rescue.complete(choice.checkpoint);
                self.report.borrow_mut().problems.extend(describe_losses(&checkpoint, &choice.losses));
                self.note_recovered(name.parse().map_err(pagefold_client::Error::from)?, &checkpoint);
                return Ok(None);
            }
            let id = self.reserve(&rescue).await?;
            // An earlier run has brought it back from a twin's checkpoint, and so with another first id.
            if let Some((_, State::Live | State::Dropped { .. })) = self.inventory.get(&id)
                && let Some(ours) = self.own.survey.newest_of(id)
                && ours.includes(self.cluster, &rescue.latest).await?
            {
                self.report.borrow_mut().present += 1;
                return Ok(None);
            }
            if !choice.source.is_own {
                return Ok(Some((rescue, choice, id)));
            }
            self.adopt(id, &rescue, choice, None).await.map(|()| None)
        };
        let to_copy = self.attempt(&name, start).await.flatten();
        if to_copy.is_none() {
            self.progress.finish_one();
        }
        to_copy
    }

    /// Copies databases that share layers into the folder of the first, which lends them to the others. It comes back
    /// last, since it deletes from then on what nobody holds.
    async fn copy_family(&self, family: Vec<Chosen<'_>>) {
        let (.., home) = family[0];
        for member in family.into_iter().rev() {
            self.attempt(&member.0.latest.label.name.clone(), self.copy(member, home)).await;
            self.progress.finish_one();
        }
    }

    async fn copy(&self, (rescue, mut choice, id): Chosen<'_>, home: DatabaseId) -> Result<(), Error> {
        let Choice { source, checkpoint, losses, .. } = &mut choice;
        // Damage is copied only once it has been marked.
        loop {
            let (moved, copied) = (checkpoint.moved_to(home), |bytes| self.progress.add_copied(bytes));
            let supply = Supply { store: &**source.store, checkpoints: &[checkpoint], copied: &copied };
            let mut damage = Vec::new();
            for each in moved.fill(self.cluster, Some(supply), &|_| false).await?.damage {
                let (name, whole) = (&checkpoint.label.name, checkpoint.without(&each));
                // If that fails, the rest is still to be had.
                if let Ok(true) = self.make_whole(&rescue, (*source, &whole), &each, home).await {
                    self.warn(format!("{name} is repaired from the cluster's pack store: {}", each.reason));
                    *checkpoint = whole;
                } else {
                    damage.push(each);
                }
            }
            if !damage.iter().any(|it| checkpoint.is_unaware_of(it)) {
                break;
            }
            let rest = salvage(*source, checkpoint, &damage, losses).await?;
            *checkpoint = rest.ok_or_else(|| nothing_left(losses.join("; ")))?;
        }
        *checkpoint = checkpoint.moved_to(home);
        self.adopt(id, &rescue, choice, Some(home)).await
    }

    /// Copies in a layer that is damaged in its source, if the cluster's own pack store has what it lacks. A server
    /// would not take a held database with less than that.
    async fn make_whole(
        &self,
        rescue: &Rescue<'_>,
        (source, checkpoint): Tip<'_>,
        damage: &Damage,
        home: DatabaseId,
    ) -> Result<bool, Error> {
        let (own, moved) = (rescue.own_tips(self.own, (source, checkpoint)), checkpoint.moved_to(home));
        let checkpoints: Vec<_> = own.iter().map(|(_, tip)| *tip).collect();
        let supply = Supply { store: self.cluster, checkpoints: &checkpoints, copied: &|_| () };
        Ok(!own.is_empty()
            && (moved.put_back(self.cluster, damage, supply).await?
                || rebuild((source.store.clone(), checkpoint), damage, &own, Some((&moved, self.cluster)))
                    .await?))
    }

    async fn reserve(&self, rescue: &Rescue<'_>) -> Result<DatabaseId, Error> {
        let Checkpoint { id, label, .. } = &rescue.latest;
        let name = label.name.parse().map_err(pagefold_client::Error::from)?;
        match self
            .cluster
            .step(Request::Reserve { name, created: label.created, lost: rescue.beside.unwrap_or(*id) })
            .await?
        {
            Answer::Reserved(id) => Ok(id),
            _ => Err(unexpected()),
        }
    }

    async fn adopt(
        &self,
        database: DatabaseId,
        rescue: &Rescue<'_>,
        Choice { checkpoint, losses, .. }: Choice<'_>,
        copied_to: Option<DatabaseId>,
    ) -> Result<(), Error> {
        let checkpoint = rescue.complete(checkpoint);
        let loss = describe_losses(&checkpoint, &losses);
        if let Some(loss) = &loss {
            untold::set(self.cluster, database, vec![loss.clone()]).await?;
        }
        self.cluster.step(Request::Adopt { database, checkpoint: checkpoint.encode(), copied_to }).await?;
        if loss.is_none() && self.untold.contains(&database) {
            // An earlier run had less to give, and only the first adoption counts.
            let adopted = self.cluster.newest_checkpoint(database).await?;
            if adopted.is_some_and(|it| it.head() == checkpoint.head() && !it.has_damage()) {
                untold::set(self.cluster, database, Vec::new()).await?;
            }
        }
        self.report.borrow_mut().problems.extend(loss);
        self.finish(database, &checkpoint).await
    }

    fn note_recovered(&self, name: Name, checkpoint: &Checkpoint) {
        let (version, through) = (checkpoint.head().version, checkpoint.complete_through());
        if let Some((window, from)) = checkpoint.window_to_resume() {
            let [kept, window] = [checkpoint.retention(), window].map(words::duration);
            self.warn(format!(
                "{name} has its former window of {kept} until {}, and then {window} as was last set, unless you set another",
                words::time(from)
            ));
        }
        let recovered = Recovered {
            name,
            version,
            through,
            is_dropped: checkpoint.dropped().is_some(),
            created: checkpoint.label.created,
        };
        self.report.borrow_mut().recovered.push(recovered);
    }

    /// Names a database that has been adopted.
    async fn finish(&self, database: DatabaseId, checkpoint: &Checkpoint) -> Result<(), Error> {
        if self.options.dry_run {
            self.note_recovered(self.inventory[&database].0.name.clone(), checkpoint);
            return Ok(());
        }
        self.wait_to_be_alone().await;
        let name = self.publish(database).await?;
        if name.as_str() != checkpoint.label.name {
            self.note(Untold::renamed(&checkpoint.label.name, &name));
        }
        self.note_recovered(name, checkpoint);
        Ok(())
    }

    /// Names a database that only the cluster's own pack store has, in a recovery from elsewhere. Its packs may be
    /// shared with those that come back, so this also keeps them from being released.
    fn note_passed_over(&self, tips: &[&Checkpoint]) {
        if let Some(tip) = tips.iter().find(|it| !it.is_tombstone() && self.options.includes(&it.label.name))
        {
            self.note(format!(
                "{} ({}) is not recovered: only the cluster's own pack store has it. Unless it is another cluster's, \
                 run `pagefold recover` without --from",
                tip.label.name, tip.id
            ));
        }
    }

    /// Returns, and does not note, those of which only the catalog knows.
    async fn note_unreadable(
        &self,
        survey: &Survey,
        databases: &BTreeMap<DatabaseId, Tips<'_>>,
        named: &BTreeMap<DatabaseId, Name>,
    ) -> Result<BTreeSet<DatabaseId>, Error> {
        let unreadable: BTreeMap<_, _> = survey.unreadable(true).collect();
        let (mut lost, mut only_named) = (unreadable.clone(), BTreeSet::new());
        if let Some(why) = survey.unfinished().filter(|_| self.options.only.is_empty()) {
            self.note(why.into());
        }
        lost.extend(named.iter().map(|(id, name)| (*id, name.to_string())));
        lost.retain(|id, _| !self.down.contains_key(&self.cluster.locator.group_of(*id)));
        let known: BTreeSet<_> =
            databases.values().flat_map(ids).chain(self.inventory.keys().copied()).collect();
        for (id, name) in
            lost.into_iter().filter(|(id, name)| !known.contains(id) && self.options.includes(name))
        {
            // It may have been created since the inventory, and even dropped again.
            if named.contains_key(&id) && self.examine(id).await? != Condition::Lost {
                continue;
            }
            if unreadable.contains_key(&id) {
                self.note_missing(&name, id);
                self.left_out.borrow_mut().push((id, DatabaseLabel { name, created: self.now.earliest }))
            } else {
                _ = only_named.insert(id)
            }
        }
        Ok(only_named)
    }

    fn note_missing(&self, name: &str, id: DatabaseId) {
        self.note(format!("{name} is not recovered: all in checkpoints/{id} is missing or damaged"));
    }

    async fn release(&self, own: &Survey, databases: &BTreeMap<DatabaseId, Tips<'_>>) -> Result<(), Error> {
        if !self.report.borrow().problems.is_empty() {
            self.note("no pack is released until all is recovered".into());
            return Ok(());
        }
        // At worst a later recovery asks about those servers again.
        let _ = self.cluster.step(Request::ForgetOthers).await;
        let former: BTreeSet<_> = databases.values().flat_map(ids).collect();
        let replaced = former.iter().filter(|id| !self.inventory.contains_key(id));
        for held in
            replaced.filter_map(|id| own.newest_of(*id)).filter(|it| it.hold() > Some(self.now.certain))
        {
            self.warn(format!(
                "{} is held, so its old packs stay; release them when that ends",
                held.label.name
            ));
        }
        let checkpoints = own.all().filter(|checkpoint| former.contains(&checkpoint.id));
        let lenders = checkpoints.flat_map(Checkpoint::layers).map(|layer| layer.home());
        let homes: BTreeSet<_> = lenders.chain(former.iter().copied()).collect();
        let release = async |id| self.cluster.step(Request::Release(id)).await.map(drop);
        Ok(stream::iter(homes).map(release).buffer_unordered(PARALLEL_DATABASES).try_collect().await?)
    }

    async fn examine(&self, database: DatabaseId) -> Result<Condition, Error> {
        match self.cluster.step(Request::Examine(database)).await? {
            Answer::Condition(condition) => Ok(condition),
            _ => Err(unexpected()),
        }
    }

    async fn publish(&self, database: DatabaseId) -> Result<Name, Error> {
        match self.cluster.step(Request::Publish(database)).await? {
            Answer::Published(name) => Ok(name),
            _ => Err(unexpected()),
        }
    }

    /// Does some work for one database, whose failure must not stop the others.
    async fn attempt<T>(&self, name: &str, work: impl Future<Output = Result<T, Error>>) -> Option<T> {
        work.await.inspect_err(|error| self.note(format!("{name} is not recovered: {error}"))).ok()
    }

    fn warn(&self, warning: String) {
        self.report.borrow_mut().warnings.push(warning);
    }

    fn note(&self, problem: String) {
        self.report.borrow_mut().problems.push(problem);
    }
}

/// Sorts databases into those that share layers and a group, and keeps their order. Each group gets a copy of its own.
fn families<'a>(chosen: Vec<Chosen<'a>>, locator: &Locator) -> Vec<Vec<Chosen<'a>>> {
    let mut sets = UnionFind::new(chosen.len());
    let mut first_in = BTreeMap::new();
    for (at, (_, choice, id)) in chosen.iter().enumerate() {
        for layer in choice.checkpoint.layers() {
            sets.join(at, *first_in.entry((layer.home(), locator.group_of(*id))).or_insert(at));
        }
    }
    let mut families = BTreeMap::<usize, Vec<Chosen>>::new();
    for (at, member) in chosen.into_iter().enumerate() {
        families.entry(sets.root(at)).or_default().push(member);
    }
    families.into_values().collect()
}

/// Disjoint sets of indexes, each a tree in which a parent is lower than its children.
struct UnionFind(Vec<usize>);

impl UnionFind {
    fn new(count: usize) -> Self {
        Self((0..count).collect())
    }

    fn root(&self, mut at: usize) -> usize {
        while self.0[at] != at {
            at = self.0[at];
        }
        at
    }

    fn join(&mut self, one: usize, other: usize) {
        let (one, other) = (self.root(one), self.root(other));
        self.0[one.max(other)] = one.min(other);
    }
}

fn describe_losses(checkpoint: &Checkpoint, losses: &[String]) -> Option<String> {
    let (name, version) = (&checkpoint.label.name, checkpoint.head().version);
    let but = if checkpoint.has_damage() { ", without the versions that need what is damaged" } else { "" };
    let mut why = losses.join("; ");
    if let Some((end, _)) = why.char_indices().nth(LONGEST_REASON) {
        why.replace_range(end.., "…");
    }
    (!losses.is_empty()).then(|| format!("{name} is recovered up to version {version}{but}: {why}"))
}

fn name_in(tips: &Tips) -> String {
    tips[0].1.label.name.clone()
}

fn nothing_left(losses: String) -> Error {
    Error::Store(pagefold_history::Error::Damaged(losses))
}

fn lost_lock() -> Error {
    Error::Refused(
        "another cluster has begun to recover from this pack store, so this recovery has stopped".into(),
    )
}

fn unexpected() -> Error {
    Error::Refused("the server's answer does not fit the request; check that versions match".into())
}
