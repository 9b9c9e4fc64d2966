//! The first half of a recovery: what the cluster has of each database, and which history is to come back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use pagefold_client::Listing;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::{Checkpoint, Dropped, Folder, Supply};
use pagefold_protocol::recovery::{Condition, Request, State};
use tokio::time::Instant;

use super::{Choose, Recovery, TO_HEAR_OF_A_FENCE, Tips, ids, name_in};
use crate::Error;
use crate::histories::{History, Tip, describe, histories};
use crate::rescue::{Rescue, latest, rebuild};

/// How often a repair starts again because the database has rewritten the packs that were being read.
const REPAIR_ATTEMPTS: usize = 3;
/// A new database has its first checkpoint well within this.
const TO_FIRST_CHECKPOINT: Duration = Duration::from_secs(60);

/// A history to bring back, and what must be got out of its way.
pub(super) struct Plan<'a> {
    pub rescue: Rescue<'a>,
    pub to_fence: BTreeSet<DatabaseId>,
    /// Dropped databases whose time is up.
    to_purge: Vec<DatabaseId>,
}

impl Recovery<'_> {
    /// Finds out what the cluster has of one database, and what is to come back.
    pub(super) async fn plan<'a>(&self, tips: &Tips<'a>) -> Result<Vec<Plan<'a>>, Error> {
        let (mut to_fence, mut to_purge) = (BTreeSet::new(), Vec::new());
        let others: Tips =
            tips.iter().filter(|(source, it)| !source.is_own && !it.is_tombstone()).copied().collect();
        for (listing, state) in
            ids(tips).collect::<BTreeSet<_>>().iter().filter_map(|id| self.inventory.get(id))
        {
            match (self.examine(listing.id).await?, state) {
                (Condition::Present, State::Recovering) => {
                    let (_, adopted) = tips.iter().find(|(_, tip)| tip.id == listing.id).unwrap_or(&tips[0]);
                    // The run that adopted it had announced its fences, but may not have waited for them to be heard.
                    if ids(tips).any(|id| self.used_elsewhere(id).is_some()) {
                        self.alone_from
                            .set(self.alone_from.get().or(Some(Instant::now() + TO_HEAR_OF_A_FENCE)));
                    }
                    return self.finish(listing.id, adopted).await.map(|()| Vec::new());
                }
                // It cannot be undropped, and only waits for the orphan scan.
                (Condition::Present, State::Dropped { until, .. })
                    if *until <= self.now.certain && !others.is_empty() =>
                {
                    to_purge.push(listing.id);
                }
                (Condition::Present, _) => {
                    self.report.borrow_mut().present += 1;
                    return self.plan_beside(listing, &others).await;
                }
                (Condition::Lost, _) => _ = to_fence.insert(listing.id),
                (Condition::Destroyed, _) => {}
            }
        }
        let mut tips = tips.clone();
        tips.retain(|(source, tip)| !(source.is_own && to_purge.contains(&tip.id)));
        let mut rescues = Vec::new();
        for history in self.histories_to_choose_from(&tips).await? {
            let latest = latest(&history);
            let is_destroyed = to_purge.contains(&latest.id)
                || (self
                    .own
                    .survey
                    .newest_of(latest.id)
                    .is_none_or(|it| !it.is_tombstone() || it.ends(latest))
                    && self.examine(latest.id).await? == Condition::Destroyed);
            rescues.extend(Rescue::new(&history, &tips, is_destroyed, self.now).map(|it| (it, history)));
        }
        if self.options.histories.contains(&Choose::Last) {
            rescues = rescues.into_iter().max_by_key(|(_, history)| last_seen(history)).into_iter().collect();
        }
        if rescues.len() > 1 {
            let list: Vec<_> = rescues.iter().map(|(_, history)| describe(history[0].1)).collect();
            return Err(Error::Refused(format!(
                "it has {} histories, so choose {}",
                list.len(),
                list.join("; or ")
            )));
        }
        let Some((mut rescue, history)) = rescues.pop() else {
            if tips.iter().any(|(source, tip)| source.is_own && tip.dropped().is_some()) {
                self.gone.borrow_mut().extend(ids(&tips).map(|id| (name_in(&tips), id)));
            }
            for (_, tip) in tips.iter().filter(|(source, tip)| source.is_own && self.has_expired(tip)) {
                if self.examine(tip.id).await? == Condition::Lost {
                    self.expired.borrow_mut().push((tip.label.name.clone(), tip.id));
                }
            }
            return Ok(Vec::new());
        };
        let is_replaced =
            |it: &Checkpoint| it.dropped().is_none() && it.retired.is_some_and(|it| !it.has_diverged);
        if tips.iter().all(|(_, it)| is_replaced(it) && !self.options.names(it)) {
            return Err(Error::Refused(format!(
                "the backup's newest checkpoint of it is missing or damaged. For an earlier state, choose {}",
                describe(history[0].1)
            )));
        }
        let is_left_behind = |it: &Checkpoint| it.dropped().is_none() && it.retired.is_some();
        if !self.options.histories.contains(&Choose::Last)
            && rescue.dropped.is_none()
            && history.iter().all(|(_, it)| is_left_behind(it) && !self.options.names(it))
        {
            return Err(Error::Refused(format!(
                "its source went on with another history, which is gone. For the one that the backup has, choose {}",
                describe(history[0].1)
            )));
        }
        let is_held = |(source, tip): &&Tip| source.is_own && tip.hold() > Some(self.now.certain);
        if let Some((_, held)) = tips.iter().find(is_held)
            && !history.iter().any(|(source, _)| source.is_own)
        {
            return Err(Error::Refused(format!(
                "this cluster's history of it is held, so no other can take its place. Choose {}. Then the other can \
                 come back beside it",
                describe(held)
            )));
        }
        rescue.replaces = tips.iter().filter(|(source, _)| source.is_own).map(|(_, tip)| tip.id).collect();
        // Any recovery that set out before this one, and is not this cluster's own to go on with.
        for claim in self.own.survey.folder(rescue.latest.origin()).claims() {
            if self.examine(*claim).await? == Condition::Lost {
                to_fence.insert(*claim);
            }
        }
        to_fence.extend(rescue.ids().chain(rescue.replaces.iter().copied()));
        Ok(vec![Plan { rescue, to_fence, to_purge }])
    }

    /// Whether it is dropped, and both this cluster and its own have seen its time come.
    fn has_expired(&self, tip: &Checkpoint) -> bool {
        tip.dropped().is_some_and(|Dropped { at, until }| {
            until.is_some_and(|until| until <= self.own.survey.counted_from(at).min(self.now.certain))
        })
    }

    /// A database's histories, or just the one that the operator has named.
    async fn histories_to_choose_from<'a>(&self, tips: &Tips<'a>) -> Result<Vec<History<'a>>, Error> {
        let Some(&(source, named)) = tips.iter().find(|(_, tip)| self.options.names(tip)) else {
            let histories = histories(tips).await?;
            for history in &histories {
                let is_best = |tip: &Checkpoint| tip.head() == history[0].1.head();
                let has_more = |tip: &&Tip| {
                    history
                        .iter()
                        .filter(|(_, it)| is_best(it))
                        .all(|(_, it)| it.lacks_older_history_of(tip.1, self.now))
                };
                if let Some((_, older)) = history.iter().find(has_more) {
                    let name = &older.label.name;
                    self.warn(format!(
                        "there is older history of {name} than comes back, in {}",
                        describe(older)
                    ));
                }
            }
            histories.iter().for_each(|history| self.warn_of_replaced(history));
            return Ok(histories);
        };
        if let Some((_, other)) =
            tips.iter().find(|(_, it)| self.options.names(it) && it.history() != named.history())
        {
            let (name, other) = (&named.label.name, describe(other));
            self.note(format!("{name} comes back with one history at a time; run this again for {other}"));
        }
        let mut history = vec![(source, named)];
        for tip in tips.iter().filter(|(_, it)| !it.is_tombstone() && !std::ptr::eq(*it, named)) {
            if tip.1.head().version <= named.head().version && named.includes(&**source.store, tip.1).await? {
                history.push(*tip);
            }
        }
        Ok(vec![history])
    }

    /// Offers what a backup has kept from before a recovery, where only that recovery's word says that it came back.
    fn warn_of_replaced(&self, history: &History) {
        let (_, newest) = history[0];
        for (_, kept) in history
            .iter()
            .filter(|(_, it)| it.retired.is_some() && it.id != newest.id && !newest.begins_with(it))
        {
            let event = if newest.is_twin_of(kept) { "a change of region" } else { "a recovery" };
            self.warn(format!(
                "{} has been through {event}. The backup also has it as it was before, in {}",
                kept.label.name,
                describe(kept)
            ));
        }
    }

    /// For a database that the cluster has: repairs it if asked to, and sees whether `others` have what it lacks.
    pub(super) async fn plan_beside<'a>(
        &self,
        listing: &Listing,
        others: &Tips<'a>,
    ) -> Result<Vec<Plan<'a>>, Error> {
        let is_repair = self.options.is_repair();
        if others.is_empty() {
            let age = Duration::from_micros(self.now.earliest.0.saturating_sub(listing.created.0));
            let may_have_none = self.options.dry_run && age < TO_FIRST_CHECKPOINT;
            if is_repair && may_have_none && self.stored(listing.id).await?.is_none() {
                self.warn(format!("{} is new and has no checkpoint, so it is not checked", listing.name));
            } else if is_repair {
                // A pack store that is new or has gone back has no checkpoint that names the packs it lacks.
                let check = self.current(listing.id).and_then(|_| self.repair(listing, others));
                if let Err(error) = check.await {
                    let Ok(Condition::Destroyed) = self.examine(listing.id).await else { return Err(error) };
                    self.warn(format!(
                        "{} has just been dropped for good, so it is not checked",
                        listing.name
                    ));
                }
            }
            return Ok(Vec::new());
        }
        let mut ours = match self.own.survey.newest_of(listing.id).filter(|_| !is_repair) {
            Some(surveyed) => surveyed.clone(),
            None => self.current(listing.id).await?,
        };
        if is_repair {
            self.repair(listing, others).await?;
        }
        let (histories, mut plans) = (histories(others).await?, Vec::<Plan>::new());
        for history in &histories {
            if !self.options.dry_run
                && ours.dropped().is_none()
                && ours.last_write() < history[0].1.last_write()
            {
                ours = self.with_log(listing).await?.unwrap_or(ours);
            }
        }
        let mut chosen: Tips = others.iter().filter(|(_, tip)| self.options.names(tip)).copied().collect();
        let has_choice = !chosen.is_empty() || self.options.histories.contains(&Choose::Last);
        let last =
            histories.iter().max_by_key(|it| last_seen(it)).filter(|_| has_choice && chosen.is_empty());
        for history in &histories {
            let (_, tip) = history[0];
            let is_beside = self.own.survey.ids_of(tip.history()).next().is_some();
            if self.options.names(tip) || is_beside || ours.includes(self.cluster, tip).await? {
                continue;
            } else if last.is_some_and(|last| std::ptr::eq(last, history)) {
                chosen.push(history[0]);
                continue;
            }
            let lacking = format!(
                "the cluster has {}, but not all that the source has. To have that beside it, choose {}",
                listing.name,
                describe(tip)
            );
            if has_choice { self.warn(lacking) } else { self.note(lacking) }
        }
        for (source, tip) in chosen {
            let is_planned = plans.iter().any(|plan| plan.rescue.beside == Some(tip.history()));
            if !is_planned
                && !self.is_back(&ours, tip).await?
                && let Some(mut rescue) = Rescue::new(&vec![(source, tip)], &[], false, self.now)
            {
                rescue.put_beside(tip.history());
                plans.push(Plan { rescue, to_fence: BTreeSet::new(), to_purge: Vec::new() });
            }
        }
        Ok(plans)
    }

    /// A checkpoint that also has the commits in a database's log, unless it can't be opened under its name.
    async fn with_log(&self, listing: &Listing) -> Result<Option<Checkpoint>, Error> {
        let name = listing.name.clone();
        let Ok(bytes) = self.cluster.call(move |admin| admin.borrow_checkpoint(name.as_str())).await else {
            return Ok(None);
        };
        Ok(Some(Checkpoint::decode(&bytes)?).filter(|it| it.id == listing.id))
    }

    /// Whether a recovery that is run again has brought a history back already, in the place of `ours` or beside it.
    async fn is_back(&self, ours: &Checkpoint, tip: &Checkpoint) -> Result<bool, Error> {
        let is_beside = self.own.survey.ids_of(tip.history()).any(|id| {
            self.inventory
                .get(&id)
                .is_some_and(|(_, state)| matches!(state, State::Live | State::Dropped { .. }))
        });
        Ok(is_beside
            || (ours.id != tip.id
                && ours.was_recovered_at(tip.head().version)
                && ours.includes(self.cluster, tip).await?))
    }

    /// The checkpoint of a database that the cluster has. A server stores it again if the pack store has lost it.
    async fn current(&self, id: DatabaseId) -> Result<Checkpoint, Error> {
        if !self.options.dry_run {
            self.publish(id).await?;
        }
        self.stored(id).await?.ok_or(Error::Refused(format!(
            "the cluster has it, but all in checkpoints/{id} is missing or damaged, so it can't be checked"
        )))
    }

    async fn stored(&self, id: DatabaseId) -> Result<Option<Checkpoint>, Error> {
        Ok(Folder::list(self.cluster, id).await?.read(self.cluster).await?.checkpoints.into_iter().next())
    }

    /// Reads all of a database that the cluster has, and puts back the damaged packs that `others` have. That changes no
    /// version, so a hold has nothing against it.
    async fn repair(&self, Listing { id, name, .. }: &Listing, others: &Tips<'_>) -> Result<(), Error> {
        let checkpoints: Vec<_> = others.iter().map(|(_, tip)| *tip).collect();
        let copied = |bytes| self.progress.add_copied(bytes);
        let store = others.first().filter(|_| !self.options.dry_run).map(|(source, _)| &**source.store);
        let supply = store.map(|store| Supply { store, checkpoints: &checkpoints, copied: &copied });
        let mending = Arc::new(self.cluster.mending());
        for attempt in 1..=REPAIR_ATTEMPTS {
            let Some(ours) = self.stored(*id).await? else { break };
            let filled = ours.inspect(&*mending, u64::MAX, supply).await;
            let is_clean = filled.as_ref().is_ok_and(|it| it.damage.is_empty());
            if !is_clean
                && attempt < REPAIR_ATTEMPTS
                && self.stored(*id).await?.is_none_or(|it| it.sequence() != ours.sequence())
            {
                continue;
            }
            let filled = filled?;
            filled
                .mended
                .iter()
                .for_each(|why| self.warn(format!("{name} is repaired: {why}, and was put back")));
            let copies: Vec<_> = checkpoints.iter().map(|it| describe(it)).collect();
            for damage in &filled.damage {
                let (reason, copies) = (&damage.reason, copies.join("; or "));
                if !self.options.dry_run
                    && rebuild((mending.clone(), &ours), damage, others, Some((&ours, &*mending))).await?
                {
                    self.warn(format!("{name} is repaired: {reason}, and was rebuilt"));
                    continue;
                }
                if !others.is_empty() {
                    self.note(format!(
                        "{name} is not repaired: {reason}. To have a copy beside it, choose {copies}"
                    ));
                } else if ours.is_unaware_of(damage) {
                    self.note(format!(
                        "{name} is not repaired: {reason}. That needs --from a backup that has it"
                    ));
                }
            }
            break;
        }
        Ok(())
    }

    pub(super) async fn clear(&self, Plan { to_fence, to_purge, .. }: &Plan<'_>) -> Result<(), Error> {
        if !self.options.dry_run {
            for id in to_purge.iter().copied() {
                self.cluster.call(move |admin| admin.purge(id)).await?;
            }
            for id in to_fence {
                self.cluster.step(Request::Fence(*id)).await?;
            }
        }
        Ok(())
    }
}

fn last_seen(history: &History) -> Option<Timestamp> {
    history.iter().map(|(_, tip)| tip.through).max()
}
