//! A recovery: finding what the cluster lacks, fencing it, and bringing it back.
//!
//! Every step is safe to repeat, and what is done can be told from the stores. So a recovery that was interrupted is
//! completed by running another.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use pagefold_client::{Listing, Name};
use pagefold_format::{DatabaseId, Timestamp, Version};
use pagefold_history::{Checkpoint, Clock, SystemClock};
use pagefold_protocol::recovery::{Answer, Condition, Request, State};
use pagefold_store::PackStore;

use crate::rescue::{Choice, Rescue, Source, salvage};
use crate::survey::Survey;
use crate::{Cluster, Error, Progress, copy_shared};

const PARALLEL_DATABASES: usize = 32;
const PARALLEL_COPIES: usize = 16;
/// How much is read of the packs that stay in place, in all and of one database. It is bounded so that the time does
/// not grow with the size. Beyond it, only their lengths are checked.
const READ_IN_ALL: u64 = 2 << 30;
const READ_OF_EACH: u64 = 64 << 20;

/// How to recover.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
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
}

struct Recovery<'a> {
    cluster: &'a Cluster,
    inventory: BTreeMap<DatabaseId, (Listing, State)>,
    progress: &'a Progress,
    report: RefCell<Report>,
}

/// Each source's newest checkpoint of one database.
type Tips<'a> = Vec<(Source<'a>, &'a Checkpoint)>;
type Chosen<'a> = (Rescue<'a>, Choice<'a>);

/// Brings back each database that `from` has and the cluster lacks, and those that it has lost. Without `from`, it
/// brings back all that the cluster's own pack store has.
pub async fn recover(
    cluster: &Cluster,
    from: Option<&dyn PackStore>,
    options: Options,
    progress: &Progress,
) -> Result<Report, Error> {
    let own_survey = Survey::of(cluster).await?;
    let other_survey = match from {
        Some(store) => Survey::of(store).await?,
        None => Survey::default(),
    };
    if from.is_some() && other_survey.is_empty() {
        return Err(Error::Refused(
            "there is nothing to recover there: it is no backup and no pack store".into(),
        ));
    }
    let own = Source { store: cluster, survey: &own_survey, is_own: true };
    let other = from.map(|store| Source { store, survey: &other_survey, is_own: false });

    // In this order, a database that is in the first and not in the second has lost its name or been dropped.
    let inventory = cluster.call(|admin| admin.inventory()).await?;
    let names = cluster.call(|admin| admin.list()).await?;
    let named: BTreeMap<_, _> = names.into_iter().map(|listing| (listing.id, listing.name)).collect();
    let inventory = inventory.into_iter().map(|entry| (entry.0.id, entry)).collect();
    let recovery = Recovery { cluster, inventory, progress, report: RefCell::default() };

    let mut databases = BTreeMap::<DatabaseId, Tips>::new();
    for source in other.into_iter().chain([own]) {
        for (origin, tip) in source.survey.tips() {
            // With another source, the rest of the pack store may be some other cluster's.
            let is_ours = named.contains_key(&tip.id) || recovery.inventory.contains_key(&tip.id);
            if !source.is_own || other.is_none() || is_ours || databases.contains_key(&origin) {
                databases.entry(origin).or_default().push((source, tip));
            }
        }
    }
    recovery.restore_names(&named).await;
    recovery.bring_back(&databases, options).await?;
    recovery.note_unreadable(other.unwrap_or(own).survey, &databases, &named).await?;
    if let Some(from) = from {
        recovery.attempt("some of the cluster's log", copy_shared(from, cluster)).await;
    }
    if options.release {
        recovery.release(&own_survey, &databases).await?;
    }
    let mut report = recovery.report.into_inner();
    report.recovered.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(report)
}

fn ids(tips: &Tips) -> impl Iterator<Item = DatabaseId> {
    tips.iter().flat_map(|(_, tip)| tip.ancestors().iter().copied().chain([tip.id]))
}

impl Recovery<'_> {
    /// Puts back in the catalog the databases that outlived it.
    async fn restore_names(&self, named: &BTreeMap<DatabaseId, Name>) {
        let is_nameless =
            |(it, state): &&(Listing, State)| *state == State::Live && !named.contains_key(&it.id);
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

    async fn bring_back(
        &self,
        databases: &BTreeMap<DatabaseId, Tips<'_>>,
        options: Options,
    ) -> Result<(), Error> {
        let fence = async |tips| self.attempt(&name_in(tips), self.fence_if_lacking(tips)).await.flatten();
        let rescues = stream::iter(databases.values()).map(fence).buffered(PARALLEL_DATABASES);
        let rescues: Vec<_> = rescues.filter_map(async |rescue| rescue).collect().await;
        if rescues.is_empty() {
            return Ok(());
        }
        self.cluster.step(Request::Announce).await?;
        self.progress.expect(rescues.len());

        // Of two with one name, the later must have taken it from the other, in a drop that the source has missed.
        let mut newest = BTreeMap::new();
        for rescue in rescues.iter().filter(|rescue| rescue.dropped.is_none()) {
            let created =
                newest.entry(rescue.latest.label.name.clone()).or_insert(rescue.latest.label.created);
            *created = rescue.latest.label.created.max(*created);
        }
        let budget =
            if options.verify { u64::MAX } else { READ_OF_EACH.min(READ_IN_ALL / rescues.len() as u64) };
        let is_first = |it: &Rescue| newest.get(&it.latest.label.name) <= Some(&it.latest.label.created);
        let (first, second): (Vec<_>, Vec<_>) = rescues.into_iter().partition(is_first);
        for rescues in [first, second] {
            let start =
                stream::iter(rescues).map(|rescue| self.start(rescue, budget)).buffered(PARALLEL_DATABASES);
            let to_copy = start.filter_map(async |chosen| chosen).collect().await;
            let families = stream::iter(families(to_copy));
            families.for_each_concurrent(PARALLEL_COPIES, |family| self.copy_family(family)).await;
        }
        Ok(())
    }

    async fn fence_if_lacking<'a>(&self, tips: &Tips<'a>) -> Result<Option<Rescue<'a>>, Error> {
        let mut to_fence = BTreeSet::new();
        for (listing, state) in
            ids(tips).collect::<BTreeSet<_>>().iter().filter_map(|id| self.inventory.get(id))
        {
            match self.examine(listing.id).await? {
                Condition::Present if *state == State::Recovering => {
                    let (_, adopted) = tips.iter().find(|(_, tip)| tip.id == listing.id).unwrap_or(&tips[0]);
                    return self.finish(listing.id, adopted).await.map(|()| None);
                }
                Condition::Present => {
                    self.report.borrow_mut().present += 1;
                    return Ok(None);
                }
                Condition::Lost => _ = to_fence.insert(listing.id),
                Condition::Destroyed => {}
            }
        }
        let latest =
            tips.iter().map(|(_, tip)| tip).max_by_key(|tip| tip.sequence()).expect("a database has a tip");
        let is_destroyed = !latest.is_tombstone() && self.examine(latest.id).await? == Condition::Destroyed;
        let rescue = Rescue::new(tips, is_destroyed, SystemClock.wall());
        to_fence.extend(rescue.iter().flat_map(Rescue::ids));
        for id in to_fence {
            self.cluster.step(Request::Fence(id)).await?;
        }
        Ok(rescue)
    }

    /// Brings a database back if its packs can stay in place, and otherwise says what to copy.
    async fn start<'a>(&self, mut rescue: Rescue<'a>, budget: u64) -> Option<Chosen<'a>> {
        let name = rescue.latest.label.name.clone();
        let start = async {
            if !rescue.look_again().await? {
                return Ok(None);
            }
            let choice = rescue.choose(budget).await?.map_err(nothing_left)?;
            if !choice.source.is_own {
                return Ok(Some((rescue, choice)));
            }
            let id = self.reserve(&rescue).await?;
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
        let name = family[0].0.latest.label.name.clone();
        let Some(home) = self.attempt(&name, self.reserve(&family[0].0)).await else { return };
        for (rescue, choice) in family.into_iter().rev() {
            self.attempt(&rescue.latest.label.name, self.copy(&rescue, choice, home)).await;
            self.progress.finish_one();
        }
    }

    async fn copy(&self, rescue: &Rescue<'_>, mut choice: Choice<'_>, home: DatabaseId) -> Result<(), Error> {
        let Choice { source, checkpoint, losses } = &mut choice;
        let (moved, copied) = (checkpoint.moved_to(home), |bytes| self.progress.add_copied(bytes));
        if let Some(damage) = checkpoint.copy(source.store, (self.cluster, &moved), &copied).await? {
            let rest = salvage(*source, checkpoint, &damage, losses).await?;
            *checkpoint = rest.ok_or_else(|| nothing_left(losses.join("; ")))?;
        }
        *checkpoint = checkpoint.moved_to(home);
        self.adopt(self.reserve(rescue).await?, rescue, choice, Some(home)).await
    }

    async fn reserve(&self, rescue: &Rescue<'_>) -> Result<DatabaseId, Error> {
        let Checkpoint { id, label, .. } = &rescue.latest;
        let name = label.name.parse().map_err(pagefold_client::Error::from)?;
        match self.cluster.step(Request::Reserve { name, created: label.created, lost: *id }).await? {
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
        self.cluster.step(Request::Adopt { database, checkpoint: checkpoint.encode(), copied_to }).await?;
        if !losses.is_empty() {
            let (name, version) = (&checkpoint.label.name, checkpoint.head().version);
            self.note(format!("{name} is recovered only up to version {version}: {}", losses.join("; ")));
        }
        self.finish(database, &checkpoint).await
    }

    /// Names a database that has been adopted.
    async fn finish(&self, database: DatabaseId, checkpoint: &Checkpoint) -> Result<(), Error> {
        let name = self.publish(database).await?;
        if name.as_str() != checkpoint.label.name {
            self.note(format!(
                "{} is recovered as {name}, since another has its name",
                checkpoint.label.name
            ));
        }
        let (version, through) = (checkpoint.head().version, checkpoint.complete_through());
        let recovered = Recovered { name, version, through, is_dropped: checkpoint.dropped().is_some() };
        self.report.borrow_mut().recovered.push(recovered);
        Ok(())
    }

    async fn note_unreadable(
        &self,
        survey: &Survey,
        databases: &BTreeMap<DatabaseId, Tips<'_>>,
        named: &BTreeMap<DatabaseId, Name>,
    ) -> Result<(), Error> {
        let mut lost: BTreeMap<_, _> = survey.unreadable().collect();
        lost.extend(named.iter().map(|(id, name)| (*id, name.to_string())));
        let known: BTreeSet<_> =
            databases.values().flat_map(ids).chain(self.inventory.keys().copied()).collect();
        for (id, name) in lost.into_iter().filter(|(id, _)| !known.contains(id)) {
            // It may have been created since the inventory, and even dropped again.
            if named.contains_key(&id) && self.examine(id).await? != Condition::Lost {
                continue;
            }
            self.note(format!("{name} is not recovered: all in checkpoints/{id} is missing or damaged"));
        }
        Ok(())
    }

    async fn release(&self, own: &Survey, databases: &BTreeMap<DatabaseId, Tips<'_>>) -> Result<(), Error> {
        if !self.report.borrow().problems.is_empty() {
            self.note("no pack is released until all is recovered".into());
            return Ok(());
        }
        let former: BTreeSet<_> = databases.values().flat_map(ids).collect();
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

    fn note(&self, problem: String) {
        self.report.borrow_mut().problems.push(problem);
    }
}

/// Sorts databases into those that share layers, and keeps their order.
fn families(chosen: Vec<Chosen>) -> Vec<Vec<Chosen>> {
    let mut sets = UnionFind::new(chosen.len());
    let mut first_in = BTreeMap::<DatabaseId, usize>::new();
    for (at, (_, choice)) in chosen.iter().enumerate() {
        for layer in choice.checkpoint.layers() {
            sets.join(at, *first_in.entry(layer.home()).or_insert(at));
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

fn name_in(tips: &Tips) -> String {
    tips[0].1.label.name.clone()
}

fn nothing_left(losses: String) -> Error {
    Error::Store(pagefold_history::Error::Damaged(losses))
}

fn unexpected() -> Error {
    Error::Refused("the server's answer does not fit the request; check that versions match".into())
}
