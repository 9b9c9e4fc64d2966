//! Choosing what to bring one history back from.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use pagefold_format::{DatabaseId, Version};
use pagefold_history::{Checkpoint, Damage, Dropped, Folder, Found, Now, Supply};
use pagefold_store::{Objects, PackStore};

use crate::histories::{History, Source, Tip};
use crate::{Cluster, Error};

/// How much of a name leaves room for `.recovered-` and an id.
const LONGEST_STEM: usize = 160;

/// A history that the cluster lacks, and the checkpoints that it could come back from.
pub struct Rescue<'a> {
    /// The last word on its name, its settings and whether it is dropped.
    pub latest: Checkpoint,
    pub dropped: Option<Dropped>,
    /// The id by which it comes back beside another history of its database, if it does.
    pub beside: Option<DatabaseId>,
    /// The ids of the database's other histories in the cluster's pack store, whose place it takes.
    pub replaces: Vec<DatabaseId>,
    /// Each source that has its data, and what was found there under one id.
    sources: Vec<(Source<'a>, DatabaseId, Found)>,
    now: Now,
}

/// The most of a database that can be had.
pub struct Choice<'a> {
    pub source: Source<'a>,
    pub checkpoint: Checkpoint,
    /// The damage that keeps it from being more.
    pub losses: Vec<String>,
    /// What was wrong with the packs that have been put back.
    pub mended: Vec<String>,
}

/// The tip with the last word on a history.
pub fn latest<'a>(history: &History<'a>) -> &'a Checkpoint {
    let level: Vec<_> = history
        .iter()
        .map(|(_, tip)| *tip)
        .filter(|it| it.last_write() == history[0].1.last_write())
        .collect();
    // An id that has had no owner, as when it came back dropped, has not been seen since its last commit.
    let current = level.iter().filter(|it| !level.iter().any(|other| other.succeeds(it)));
    // But it was seen when it was dropped.
    let all = current.clone();
    let current =
        current.filter(|it| !all.clone().any(|other| it.is_twin_of(other) && it.has_missed_drop_of(other)));
    // Sequence numbers say nothing between ids that have gone on side by side.
    let seen_last = current.max_by_key(|it| (it.through, it.sequence())).expect("a history has a tip");
    level
        .iter()
        .filter(|it| it.id == seen_last.id)
        .max_by_key(|it| it.sequence())
        .expect("a history has a tip")
}

impl<'a> Rescue<'a> {
    /// `all` are the database's tips, tombstones included. `None` if the history is dropped for good.
    pub fn new(history: &History<'a>, all: &[Tip<'a>], is_destroyed: bool, now: Now) -> Option<Self> {
        let (latest, mut tips) = (latest(history), history.clone());
        // A backup's tombstone is about some other history than any that it still has.
        let is_kept = history.iter().any(|(source, _)| source.survey.is_backup());
        let tombstone =
            all.iter().find(|(source, it)| it.ends(latest) && !(is_kept && source.survey.is_backup()));
        let at = latest.dropped().or(tombstone.and_then(|(_, it)| it.dropped())).map(|dropped| dropped.at);
        let at = at.or(is_destroyed.then_some(now.latest));
        tips.retain(|(source, _)| !(is_destroyed && source.is_own));
        // A backup keeps a dropped database for its own window, which begins when it hears of the drop.
        let until = |at, (source, tip): &Tip| match tip.dropped() {
            Some(dropped) if dropped.at == at => tip.kept_until(),
            _ if source.survey.is_backup() => Dropped::for_window(now.latest, tip.retention()).until,
            _ => Dropped::for_window(at, tip.retention()).until,
        };
        let hold = tips.iter().filter_map(|(_, tip)| tip.hold()).max();
        let dropped =
            at.map(|at| Dropped { at, until: tips.iter().filter_map(|it| until(at, it)).max().max(hold) });
        // A new machine is sure of whatever its clock says, so a source must have seen that time come too.
        let is_over = |Dropped { at, until }| {
            tips.iter().any(|(source, _)| until <= Some(source.survey.counted_from(at).min(now.certain)))
        };
        if tips.is_empty() || dropped.is_some_and(is_over) {
            return None;
        }
        let found = |(source, tip): &Tip<'a>| {
            let mut found = source.survey.found(tip.id);
            if source.survey.is_backup() {
                // The others there may be of another history.
                found.checkpoints = vec![Checkpoint::clone(tip)];
                found.damaged.append(&mut found.damaged_earlier);
            }
            (*source, tip.id, found)
        };
        let sources = tips.iter().map(found).collect();
        Some(Self { latest: latest.clone(), dropped, beside: None, replaces: Vec::new(), sources, now })
    }

    /// Has it come back as a database of its own. It never takes the other's name, even while that one is dropped.
    pub fn put_beside(&mut self, history: DatabaseId) {
        let start: String = self.latest.label.name.chars().take(LONGEST_STEM).collect();
        self.latest.label.name = format!("{start}.recovered-{history}");
        (self.beside, self.dropped) = (Some(history), None);
    }

    /// The ids to fence before anything is chosen.
    pub fn ids(&self) -> impl Iterator<Item = DatabaseId> {
        self.sources.iter().map(|(_, id, _)| *id).chain([self.latest.id])
    }

    /// The checkpoints in the cluster's own pack store that may have what `damaged` lacks: the newest of each of its ids,
    /// and then of the databases with which it may share layers, as a fork does with its parent.
    pub fn own_tips<'b>(&'b self, own: Source<'b>, (source, damaged): Tip<'_>) -> Vec<Tip<'b>> {
        let ours = self.sources.iter().filter(|(source, ..)| source.is_own);
        let mut tips: Vec<_> = ours.filter_map(|(_, _, found)| found.checkpoints.first()).collect();
        let homes: BTreeSet<_> = damaged.layers().map(|layer| layer.home()).collect();
        let lenders = homes.iter().filter_map(|home| source.survey.newest_of(*home));
        let origins: BTreeSet<_> = lenders.map(Checkpoint::origin).chain(homes.iter().copied()).collect();
        let is_related = |it: &&Checkpoint| {
            it.origin() != damaged.origin()
                && (origins.contains(&it.origin()) || it.layers().any(|layer| homes.contains(&layer.home())))
        };
        let all = own.survey.origins().flat_map(|origin| own.survey.ids_of(origin));
        tips.extend(all.filter_map(|id| own.survey.newest_of(id)).filter(is_related));
        tips.into_iter().map(|tip| (own, tip)).collect()
    }

    /// Whether the cluster's own pack store has what each of these damaged layers lacks: a sound copy, or its versions
    /// in other layers. Nothing is stored.
    async fn can_mend(
        &self,
        own: Source<'_>,
        (source, damaged): Tip<'_>,
        damage: &[Damage],
    ) -> Result<bool, Error> {
        let own = self.own_tips(own, (source, damaged));
        for each in damage {
            if let Some((source, tip)) = own.iter().find(|(_, tip)| tip.is_unaware_of(each)) {
                let nothing = Supply { store: &**source.store, checkpoints: &[], copied: &|_| () };
                if tip.put_back(nothing.store, each, nothing).await? {
                    continue;
                }
            }
            // If that fails, the rest is still to be had.
            if !rebuild((source.store.clone(), damaged), each, &own, None).await.unwrap_or(false) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Reads the cluster's own checkpoints again. Only those that are read after the fence are sure to stay whole.
    /// Says whether the database is still there to be rescued.
    pub async fn look_again(&mut self) -> Result<bool, Error> {
        for (source, id, found) in self.sources.iter_mut().filter(|(source, ..)| source.is_own) {
            let surveyed = found.checkpoints.first().map(Checkpoint::sequence);
            *found = Folder::list(&**source.store, *id).await?.read(&**source.store).await?;
            if let Some(newer) = found.checkpoints.first().filter(|it| Some(it.sequence()) > surveyed) {
                (self.latest, self.dropped) = (newer.clone(), newer.dropped());
                return Ok(!newer.is_tombstone());
            }
        }
        Ok(true)
    }

    /// Inspects the checkpoints, best first, until none that is left could give more. It reads up to `budget` bytes of
    /// the packs that are to stay in place, and has `mender` put back those that the other source has. The inner error
    /// says why there is nothing to be had.
    pub async fn choose(
        &self,
        own: Source<'_>,
        budget: u64,
        mender: Option<&Cluster>,
    ) -> Result<Result<Choice<'a>, String>, Error> {
        let mut candidates = Vec::new();
        for (source, _, found) in &self.sources {
            candidates.extend(found.checkpoints.iter().map(|checkpoint| (*source, checkpoint)));
        }
        let others: Vec<_> =
            candidates.iter().filter(|(source, _)| !source.is_own).map(|(_, it)| *it).collect();
        let other_store =
            candidates.iter().find(|(source, _)| !source.is_own).map(|(source, _)| &**source.store);
        let supply =
            mender.and(other_store).map(|store| Supply { store, checkpoints: &others, copied: &|_| () });
        candidates.sort_by_key(|(source, it)| {
            let is_short = others.iter().any(|other| it.lacks_older_history_of(other, self.now));
            Reverse((reach(it), !is_short, source.is_own, it.sequence()))
        });
        let (mut best, mut failures, mut mended) = (None::<Choice>, Vec::new(), Vec::new());
        for (source, candidate) in candidates.iter().copied() {
            let to_beat = best.as_ref().map(|it| (reach(&it.checkpoint), !it.checkpoint.has_damage()));
            if to_beat >= Some((reach(candidate), true)) {
                break;
            }
            // What is to be copied is checked then, unless that would be too late to choose another.
            let budget = match (source.is_own, mender) {
                (false, _) if !failures.is_empty() => u64::MAX,
                (false, Some(_)) => 0,
                _ => budget,
            };
            let mut filled = candidate.inspect(&**source.store, budget, None).await?;
            if let (true, Some(mender), Some(_)) =
                (source.is_own && !filled.damage.is_empty(), mender, supply)
            {
                // A server may refuse, and then the other source's own checkpoints are still to be tried.
                filled = candidate.inspect(mender, budget, supply).await.unwrap_or(filled);
            }
            let known = filled.damage.len();
            if !source.is_own && known > 0 && self.can_mend(own, (source, candidate), &filled.damage).await? {
                // The copy will be mended. If it has other damage too, it would then be too late to choose another.
                filled = candidate.inspect(&**source.store, u64::MAX, None).await?;
                if filled.damage.len() == known
                    || self.can_mend(own, (source, candidate), &filled.damage).await?
                {
                    filled.damage.clear();
                }
            }
            mended.extend(filled.mended);
            let mut losses = Vec::new();
            let rest = salvage(source, candidate, &filled.damage, &mut losses).await?;
            failures.extend(losses.iter().filter(|it| !failures.contains(*it)).cloned().collect::<Vec<_>>());
            // An empty database in place of one that had data would only hide the loss.
            let rest = rest.filter(|rest| failures.is_empty() || rest.layers().next().is_some());
            if let Some(checkpoint) = rest.filter(|it| to_beat < Some((reach(it), !it.has_damage()))) {
                best = Some(Choice { source, checkpoint, losses, mended: Vec::new() });
            }
        }
        let Some(mut best) = best else { return Ok(Err(failures.join("; "))) };
        if best.checkpoint.last_write() < candidates[0].1.last_write() {
            best.losses = failures;
        }
        best.mended = mended;
        self.compare_with_the_rest(&mut best);
        Ok(Ok(best))
    }

    /// Learns from the other checkpoints and the watermarks how long the chosen head stayed the newest, and whether
    /// there was more.
    fn compare_with_the_rest(&self, Choice { checkpoint, losses, .. }: &mut Choice) {
        let (id, head) = (checkpoint.id, checkpoint.head());
        for (source, tip, found) in &self.sources {
            let is_same = |it: &&Checkpoint| it.head() == head && (it.id == id || it.is_twin_of(checkpoint));
            let same = found.checkpoints.iter().filter(is_same);
            // Those of a store that has gone back are wrong about a later history with the same id.
            let is_level = source.survey.newest_of(id).is_some_and(|it| it.head().version >= head.version);
            let marks =
                source.survey.watermarks(id).iter().filter(|mark| is_level && mark.version == head.version);
            let marks = marks.filter(|mark| !found.checkpoints.iter().any(|it| it.retracts(mark)));
            let times = same.map(|it| it.through).chain(marks.map(|mark| mark.through));
            checkpoint.through = times.fold(checkpoint.through, Ord::max);
            losses.extend(found.damaged.iter().map(|name| format!("the checkpoint {name} is damaged")));
            let marked = source.survey.watermarks(*tip).iter().map(|mark| mark.version).max();
            let stored = source.survey.newest_of(*tip).map(|it| it.head().version).max(Some(head.version));
            if let Some(marked) = marked.filter(|marked| Some(*marked) > stored && losses.is_empty()) {
                losses.push(format!("the checkpoint with versions up to {marked} is missing"));
            }
        }
        let all = self.sources.iter().flat_map(|(.., found)| &found.checkpoints);
        all.for_each(|other| checkpoint.defer_to(other));
    }

    /// What the cluster is to adopt, given the checkpoint that was chosen.
    pub fn complete(&self, mut checkpoint: Checkpoint) -> Checkpoint {
        checkpoint.catch_up_with(&self.latest);
        let all = self.sources.iter().flat_map(|(.., found)| &found.checkpoints);
        checkpoint.hold_until(all.filter_map(Checkpoint::hold).max());
        checkpoint.replace(self.replaces.iter().copied());
        checkpoint.set_dropped(self.dropped);
        checkpoint.retired = None;
        if let Some(id) = self.beside {
            checkpoint.detach(id);
        }
        checkpoint
    }
}

fn reach(checkpoint: &Checkpoint) -> (Version, Version) {
    (checkpoint.last_write(), checkpoint.head().version)
}

/// Notes any damage, and returns what is left of a checkpoint.
pub async fn salvage(
    source: Source<'_>,
    checkpoint: &Checkpoint,
    damage: &[Damage],
    losses: &mut Vec<String>,
) -> Result<Option<Checkpoint>, Error> {
    if !source.is_own && !damage.is_empty() {
        // Nothing fences a backup that is still being added to, or a cluster with a pack store of its own.
        let found = Folder::list(&**source.store, checkpoint.id).await?.read(&**source.store).await?;
        let sequences = |found: Found| found.checkpoints.iter().map(Checkpoint::sequence).collect::<Vec<_>>();
        if sequences(found) != sequences(source.survey.found(checkpoint.id)) {
            return Err(Error::Refused(
                "its source has changed while it was being read; run this again".into(),
            ));
        }
    }
    losses.extend(
        damage.iter().map(|it| it.reason.clone()).filter(|it| !losses.contains(it)).collect::<Vec<_>>(),
    );
    Ok(checkpoint.salvage(source.store.clone(), damage).await?)
}

/// Says whether one of `others` has the versions of a damaged layer in other layers, and then puts it in any `target`.
pub async fn rebuild(
    (store, damaged): (Arc<dyn PackStore>, &Checkpoint),
    damage: &Damage,
    others: &[Tip<'_>],
    target: Option<(&Checkpoint, &dyn PackStore)>,
) -> Result<bool, Error> {
    let no_room =
        |error| Error::Refused(format!("there is no temporary folder to rebuild a layer in: {error}"));
    for (source, tip) in others {
        let folder = tempfile::tempdir().map_err(no_room)?;
        let scratch = Arc::new(Objects::folder(folder.path())?);
        let (other, target) = ((*tip, source.store.clone()), target.unwrap_or((damaged, &*scratch)));
        if damaged.rebuild(store.clone(), damage, other, scratch.clone(), target).await? {
            return Ok(true);
        }
    }
    Ok(false)
}
