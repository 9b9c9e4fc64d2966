//! Giving the catalog the names that the pack store has, in case the commit store has been lost or put back.
//!
//! No name is created until that has been done since the first group last started cold. Otherwise an application would
//! create an empty database in place of its own, if it came before the recovery.
//!
//! No record can say that it has been done, since an old copy would say the same. Only a *witness* can: a server that
//! knows it, and has watched the group ever since. Witnesses keep raising a count there. So a server that sees the count
//! rise needs no pack store, and becomes a witness itself. One that finds it lower or of another history, or can't read it
//! for long, is one no more. Nor is one that has lost its connections to all of the group's members at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_format::DatabaseId;
use pagefold_history::{Archive, Checkpoint, Folder};
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::Listing;
use pagefold_protocol::recovery::Condition;
use pagefold_store::etcd::Vigil;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use crate::access::chores::AwaitingTakeover;
use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::Key;
use crate::naming::catalog::{Catalog, key};
use crate::ownership::{OwnershipRecord, OwnershipState};
use crate::provenance::marks::Marked;
use crate::recovery::examine;
use crate::single_flight::SingleFlight;

const LOOK_EVERY: Duration = Duration::from_secs(2);
const LOOK_AS_GUEST_EVERY: Duration = Duration::from_secs(6);
const FEW_GROUPS: usize = 4;
/// A witness that has not read the count for this long may have missed a copy being made and put back.
const LONGEST_BLINK: Duration = Duration::from_secs(15);
/// How long a server whose pack store has failed waits for the count to rise, and how often it reads it meanwhile.
const TO_HEAR_A_WITNESS: Duration = Duration::from_secs(5);
const LISTEN_EVERY: Duration = Duration::from_millis(250);
/// A server that is at home in another group watches the first for this long after it has created a name.
const WATCH_FOR: Duration = Duration::from_secs(600);
/// One that is at home there reads the pack store unasked after up to this long, so that one does it for all.
const READ_UNASKED_WITHIN: Duration = Duration::from_secs(30);
const PARALLEL_NAMES: usize = 32;

/// Witnesses add about one in each look, so this is far more than a blink's worth.
const TRAIL: usize = 64;

/// The witnesses' count.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Witnessed {
    count: u64,
    /// How many of its rises were for a name that had just been given out.
    names: u64,
    /// A random number for each of the last looks, oldest first. A copy that runs on by itself draws others.
    trail: Vec<u32>,
}

impl Witnessed {
    fn goes_on_from(&self, earlier: &Self) -> bool {
        self.count >= earlier.count
            && self.names >= earlier.names
            && earlier.trail.last().is_none_or(|last| self.trail.contains(last))
    }

    fn after_name(&self) -> Self {
        Self { count: self.count + 1, names: self.names + 1, ..self.clone() }
    }

    fn after_look(&self) -> Self {
        let mut next = Self { count: self.count + 1, ..self.clone() };
        next.trail.push(fastrand::u32(..));
        next.trail.drain(..next.trail.len().saturating_sub(TRAIL));
        next
    }
}

/// When the count was read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Moment {
    /// The server's uptime just before.
    uptime: Duration,
    /// The group's [breaks](Vigil::breaks) just after.
    breaks: u64,
}

pub struct Seeder {
    groups: Arc<Groups>,
    catalog: Arc<Catalog>,
    archive: Arc<Archive>,
    marked: Arc<OnceLock<Arc<Marked>>>,
    seeding: SingleFlight<(), Result<(), Refusal>>,
    /// While this server is a witness: the count that it last read, and when.
    witnessed: Mutex<Option<(Witnessed, Moment)>>,
    /// Of the first group, if that is in etcd.
    vigil: Option<Vigil>,
    last_asked: Mutex<Option<Instant>>,
}

fn count(first: &Group) -> Key<'_, Witnessed> {
    Key::new(&first.records, "witnessed".into())
}

impl Seeder {
    pub fn new(
        groups: Arc<Groups>,
        catalog: Arc<Catalog>,
        archive: Arc<Archive>,
        marked: Arc<OnceLock<Arc<Marked>>>,
    ) -> Self {
        let (seeding, witnessed, last_asked) = Default::default();
        let urls = groups.first().urls.join(",");
        let vigil = (!urls.is_empty()).then(|| Vigil::new(urls));
        Self { groups, catalog, archive, marked, seeding, witnessed, vigil, last_asked }
    }

    /// Fails unless the catalog has every name that the pack store has. `new` is the id that is to get a name.
    pub async fn seed_if_due(&self, new: DatabaseId) -> Result<(), Refusal> {
        *self.last_asked.lock() = Some(Instant::now());
        if self.look().await?.is_some() {
            return Ok(());
        }
        // Like a takeover it waits for the pack store, which must not hold up the tenant's other opens.
        let _waiting = AwaitingTakeover::in_group(self.groups.number_of(new))?;
        self.seeding.share((), self.become_witness()).await
    }

    /// Stays a witness, or becomes one, until it is cancelled. So an outage that begins later stops no creation.
    pub async fn keep_watching(&self, is_at_home_in_first: bool) {
        futures::join!(self.keep_testifying(is_at_home_in_first), self.keep_vigil(is_at_home_in_first));
    }

    /// Any server may be watching the first group, so in a large cluster its guests look less often.
    fn look_every(&self, is_at_home_in_first: bool) -> Duration {
        let is_crowded = !is_at_home_in_first && self.groups.numbers().len() > FEW_GROUPS;
        if is_crowded { LOOK_AS_GUEST_EVERY } else { LOOK_EVERY }
    }

    async fn keep_vigil(&self, is_at_home_in_first: bool) {
        while let Some(vigil) = &self.vigil {
            sleep(self.look_every(is_at_home_in_first)).await;
            let last = self.witnessed.lock().as_ref().map(|(_, at)| *at);
            if last.is_some_and(|at| self.has_watched(at, at)) {
                _ = vigil.reconnect().await;
            }
        }
    }

    async fn keep_testifying(&self, is_at_home_in_first: bool) {
        let mut reads_at = None;
        loop {
            sleep(self.look_every(is_at_home_in_first).mul_f64(0.75 + fastrand::f64() / 4.0)).await;
            if !is_at_home_in_first && self.last_asked.lock().is_none_or(|at| at.elapsed() > WATCH_FOR) {
                continue;
            }
            match self.testify().await {
                Ok(false) => {
                    let soon = || Instant::now() + READ_UNASKED_WITHIN.mul_f64(fastrand::f64());
                    let unasked = *reads_at.get_or_insert_with(soon);
                    tokio::select! {
                        biased;
                        () = self.hear_witness() => {}
                        () = sleep(TO_HEAR_A_WITNESS) => if unasked < Instant::now() {
                            reads_at = None;
                            _ = self.seeding.share((), self.become_witness()).await;
                        }
                    }
                }
                Ok(true) => reads_at = None,
                Err(refusal) => tracing::debug!(%refusal, "could not watch the catalog"),
            }
        }
    }

    /// Raises the count after a name has been given out, so that this server knows any copy without the name for one.
    pub async fn outdate_copies(&self) {
        if let Ok(Some(now)) = self.look().await {
            // If another has raised it meanwhile, that will do.
            if self.raise(&now, now.after_name()).await != Ok(true) {
                _ = self.look().await;
            }
        }
    }

    /// Raises the count if this server is a witness and no other has just done so. Says whether it is one.
    async fn testify(&self) -> Result<bool, Refusal> {
        let last = self.witnessed.lock().clone();
        let Some(now) = self.look().await? else { return Ok(false) };
        if last.is_some_and(|(last, _)| last.trail == now.trail) {
            self.raise(&now, now.after_look()).await?;
        }
        Ok(true)
    }

    async fn raise(&self, from: &Witnessed, to: Witnessed) -> Result<bool, Refusal> {
        let first = self.groups.first();
        let is_raised = !first.records.is_exclusive()
            && count(&first).swap((from.count > 0).then_some(from), Some(&to)).await?;
        if is_raised
            && let Some((known, _)) = &mut *self.witnessed.lock()
            && to.goes_on_from(known)
        {
            *known = to;
        }
        Ok(is_raised)
    }

    /// The count, if this server is still a witness.
    async fn look(&self) -> Result<Option<Witnessed>, Refusal> {
        let Some((known, at)) = self.witnessed.lock().clone() else { return Ok(None) };
        let first = self.groups.first();
        // Nobody can put back a store that only this process may open.
        if first.records.is_exclusive() {
            return Ok(Some(known));
        }
        let (now, read) = self.read_count().await?;
        let has_watched = self.has_watched(at, read);
        if has_watched && now.goes_on_from(&known) {
            if let Some(last) = self.witnessed.lock().as_mut().filter(|it| now.goes_on_from(&it.0)) {
                *last = (now.clone(), read.max(last.1));
            }
            return Ok(Some(now));
        }
        let has_resigned = self.witnessed.lock().take_if(|(_, since)| *since <= at).is_some();
        // The other witnesses may have seen nothing that the copy lacks. A count that has begun anew has ended them already.
        if has_resigned && has_watched && now.trail.iter().any(|it| known.trail.contains(it)) {
            count(&first).set(None).await?;
        }
        Ok(None)
    }

    /// Reads every cell of the pack store, unless another witness is heard first.
    async fn become_witness(&self) -> Result<(), Refusal> {
        let give_up = Instant::now() + TO_HEAR_A_WITNESS;
        let read = async {
            let (before, began) = self.read_count().await?;
            if let Err(why) = self.seed_from_own_store().await {
                // A lone server has no witness to wait for.
                if !self.groups.first().records.is_exclusive() {
                    sleep_until(give_up).await;
                }
                return Err(Refusal::Later(format!(
                    "no database can be created until all of the pack store has been read once since the commit \
                     store started, in case that has the name: {why}"
                )));
            }
            crate::region::unless_ties_are_lost(&self.groups, self.archive.pack_store()).await?;
            let after = self.read_count().await?;
            if !after.0.goes_on_from(&before) || after.1.breaks != began.breaks {
                return Err(Refusal::Later("the commit store has just restarted or gone back".into()));
            }
            *self.witnessed.lock() = Some(after.clone());
            self.raise(&after.0, after.0.after_look()).await.map(drop)
        };
        tokio::select! {
            biased;
            outcome = read => outcome,
            () = self.hear_witness() => Ok(()),
        }
    }

    /// Waits until the count rises.
    async fn hear_witness(&self) {
        let mut last: Option<(Witnessed, Moment)> = None;
        loop {
            let now = self.read_count().await.ok();
            if let Some((now, (known, at))) = now.clone().zip(last)
                && now.0.count > known.count
                && now.0.goes_on_from(&known)
                && self.has_watched(at, now.1)
            {
                *self.witnessed.lock() = Some(now);
                return;
            }
            last = now;
            sleep(LISTEN_EVERY).await;
        }
    }

    async fn read_count(&self) -> Result<(Witnessed, Moment), Refusal> {
        let (first, uptime) = (self.groups.first(), self.uptime());
        let count = match count(&first).get().await {
            // One damaged record must not stop all creation.
            Err(Refusal::Damaged(_)) => count(&first).set(None).await.map(|()| None)?,
            count => count?,
        };
        let breaks = match &self.vigil {
            Some(vigil) => vigil.breaks().await.map_err(|error| Refusal::Later(error.to_string()))?,
            None => 0,
        };
        Ok((count.unwrap_or_default(), Moment { uptime, breaks }))
    }

    fn has_watched(&self, since: Moment, now: Moment) -> bool {
        now.breaks == since.breaks && self.uptime().saturating_sub(since.uptime) < LONGEST_BLINK
    }

    fn uptime(&self) -> Duration {
        (self.groups.host().uptime)()
    }

    /// A bare mount point has no names, and says nothing of the real store's.
    async fn seed_from_own_store(&self) -> Result<(), Refusal> {
        let check = async || match self.marked.get() {
            Some(marked) => marked.check_every_cell().await,
            None => Ok(()),
        };
        check().await?;
        self.seed().await?;
        check().await
    }

    /// As a restart does.
    #[cfg(test)]
    pub fn forget(&self) -> bool {
        self.witnessed.lock().take().is_some()
    }

    async fn seed(&self) -> Result<(), Refusal> {
        // As a rule no name is missing, and the checkpoints of the databases that have one need not be read.
        let named = self.catalog.read_all().await?;
        let names: BTreeSet<_> = named.iter().map(|it| &it.name).collect();
        let others = self.live_in_pack_store(&named.iter().map(|it| it.id).collect()).await?;
        if others.iter().all(|it| names.contains(&it.name)) {
            return Ok(());
        }
        // One that was left out may be what a recovery has made of one of those.
        let live = if named.is_empty() { others } else { self.live_in_pack_store(&BTreeSet::new()).await? };
        let take = |listing: Listing| {
            async move {
                match self.seed_name(&listing).await {
                    // One damaged record must not stop all creation.
                    Err(Refusal::Damaged(_)) => Ok(()),
                    taken => taken,
                }
            }
            .boxed()
        };
        let takes: Vec<_> = live.into_iter().filter(|it| !names.contains(&it.name)).map(take).collect();
        stream::iter(takes).buffer_unordered(PARALLEL_NAMES).try_collect().await
    }

    /// The databases that are not dropped, by the checkpoints of all ids but some.
    async fn live_in_pack_store(&self, left_out: &BTreeSet<DatabaseId>) -> Result<Vec<Listing>, Refusal> {
        let folders = Folder::read_all_but(self.archive.pack_store(), left_out)
            .await
            .map_err(crate::request::refusal::of)?;
        let mut all: Vec<_> = folders.into_values().flat_map(|(_, found)| found.checkpoints).collect();
        all.sort_by_key(Checkpoint::sequence);
        let mut newest = BTreeMap::<DatabaseId, Checkpoint>::new();
        newest.extend(all.into_iter().map(|checkpoint| (checkpoint.origin(), checkpoint)));
        let listing = |Checkpoint { id, label, .. }: Checkpoint| {
            Some(Listing {
                name: label.name.parse().ok()?,
                id,
                group: self.groups.number_of(id),
                created: label.created,
            })
        };
        Ok(newest.into_values().filter(|it| it.dropped().is_none()).filter_map(listing).collect())
    }

    async fn seed_name(&self, listing: &Listing) -> Result<(), Refusal> {
        // First, or a name that a drop frees meanwhile would be put back.
        if self.catalog.listed(&listing.name).await?.is_some() {
            return Ok(());
        }
        let is_due = match OwnershipRecord::of(&self.groups, listing.id).await? {
            // The drop was undone after the copy. With its name it is live again, and refused until it is recovered.
            Some(OwnershipRecord { state: OwnershipState::Discarded(dropped), listing: known }) => {
                let is_back = known.name == listing.name
                    && self
                        .archive
                        .has_gone_back_to_drop(listing.id)
                        .await
                        .map_err(crate::request::refusal::of)?;
                if is_back {
                    self.catalog.free_name_once(&known, dropped.at).await?;
                }
                is_back
            }
            // It can't have gone back without its name. One that has vanished is left to `is_used`, which asks every replica.
            Some(_) if listing.group == 0 => false,
            Some(ownership) => {
                ownership.listing.name == listing.name
                    && matches!(ownership.state, OwnershipState::Vacant { .. } | OwnershipState::Held { .. })
            }
            None => examine(&self.groups, &self.archive, listing.id).await? == Condition::Lost,
        };
        if is_due {
            key(&self.groups.first(), listing.name.as_str()).swap(None, Some(listing)).await?;
        }
        Ok(())
    }
}
