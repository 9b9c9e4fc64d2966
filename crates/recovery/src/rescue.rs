//! Choosing what to bring one database back from.

use std::cmp::Reverse;

use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::{Checkpoint, Damage, Dropped, Folder, Found};
use pagefold_store::PackStore;

use crate::Error;
use crate::survey::Survey;

/// A store that may have the database.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub store: &'a dyn PackStore,
    pub survey: &'a Survey,
    /// Whether it is the cluster's own pack store, so that the packs can stay where they are.
    pub is_own: bool,
}

/// A database that the cluster lacks, and the checkpoints that it could come back from.
pub struct Rescue<'a> {
    /// The last word on its name, its settings and whether it is dropped.
    pub latest: Checkpoint,
    pub dropped: Option<Dropped>,
    /// Each source that has its data, and what was found there under its newest id.
    sources: Vec<(Source<'a>, DatabaseId, Found)>,
}

/// The most of a database that can be had.
pub struct Choice<'a> {
    pub source: Source<'a>,
    pub checkpoint: Checkpoint,
    /// The damage that keeps it from being more.
    pub losses: Vec<String>,
}

impl<'a> Rescue<'a> {
    /// `tips` are each source's newest checkpoint of one database. `None` if that is dropped for good.
    pub fn new(tips: &[(Source<'a>, &Checkpoint)], is_destroyed: bool, now: Timestamp) -> Option<Self> {
        let latest = tips.iter().map(|(_, tip)| *tip).max_by_key(|tip| tip.sequence())?.clone();
        let mut tips = tips.to_vec();
        tips.retain(|(source, tip)| !(tip.is_tombstone() || is_destroyed && source.is_own));
        let at = latest.dropped().map(|dropped| dropped.at).or(is_destroyed.then_some(now));
        // A backup keeps a dropped database for its own window, however the cluster's was shortened.
        let until = |at: Timestamp, tip: &Checkpoint| match tip.dropped() {
            Some(dropped) if dropped.at == at => dropped.until,
            _ => Some(Timestamp(
                at.0.saturating_add(tip.retention().as_micros().try_into().unwrap_or(u64::MAX)),
            )),
        };
        let dropped =
            at.map(|at| Dropped { at, until: tips.iter().filter_map(|(_, tip)| until(at, tip)).max() });
        if tips.is_empty() || dropped.is_some_and(|dropped| dropped.until <= Some(now)) {
            return None;
        }
        let sources =
            tips.iter().map(|(source, tip)| (*source, tip.id, source.survey.found(tip.id))).collect();
        Some(Self { latest, dropped, sources })
    }

    /// The ids to fence before anything is chosen.
    pub fn ids(&self) -> impl Iterator<Item = DatabaseId> {
        self.sources.iter().map(|(_, id, _)| *id).chain([self.latest.id])
    }

    /// Reads the cluster's own checkpoints again. Only those that are read after the fence are sure to stay whole.
    /// Says whether the database is still there to be rescued.
    pub async fn look_again(&mut self) -> Result<bool, Error> {
        for (source, id, found) in self.sources.iter_mut().filter(|(source, ..)| source.is_own) {
            *found = Folder::list(source.store, *id).await?.read(source.store).await?;
            if let Some(newer) = found.checkpoints.first().filter(|it| it.sequence() > self.latest.sequence())
            {
                (self.latest, self.dropped) = (newer.clone(), newer.dropped());
                return Ok(!newer.is_tombstone());
            }
        }
        Ok(true)
    }

    /// Inspects the checkpoints, newest first, until none that is left could give more. It reads up to `budget`
    /// bytes of the packs that are to stay in place. The inner error says why there is nothing to be had.
    pub async fn choose(&self, budget: u64) -> Result<Result<Choice<'a>, String>, Error> {
        let mut candidates = Vec::new();
        for (source, _, found) in &self.sources {
            candidates.extend(found.checkpoints.iter().map(|checkpoint| (*source, checkpoint)));
        }
        candidates.sort_by_key(|(source, it)| Reverse((it.head().version, source.is_own, it.sequence())));
        let (mut best, mut losses) = (None::<(Source, Checkpoint)>, Vec::new());
        let head = |best: &Option<(Source, Checkpoint)>| best.as_ref().map(|(_, best)| best.head().version);
        for (source, candidate) in candidates.iter().copied() {
            if head(&best) >= Some(candidate.head().version) {
                break;
            }
            let whole = match candidate.inspect(source.store, if source.is_own { budget } else { 0 }).await? {
                None => Some(candidate.clone()),
                Some(damage) => salvage(source, candidate, &damage, &mut losses).await?,
            };
            // An empty database in place of one that had data would only hide the loss.
            let whole = whole.filter(|whole| losses.is_empty() || whole.layers().next().is_some());
            if let Some(whole) = whole.filter(|whole| head(&best) < Some(whole.head().version)) {
                best = Some((source, whole));
            }
        }
        let Some((source, mut checkpoint)) = best else { return Ok(Err(losses.join("; "))) };
        let (id, version) = (checkpoint.id, checkpoint.head().version);
        if candidates.first().is_some_and(|(_, newest)| newest.head().version == version) {
            // Another source made up for the damage.
            losses.clear();
        }
        for (source, tip, found) in &self.sources {
            let same = found.checkpoints.iter().filter(|it| (it.id, it.head().version) == (id, version));
            let marks = source.survey.watermarks(id).iter().filter(|mark| mark.version == version);
            let marks = marks.filter(|mark| !found.checkpoints.iter().any(|it| it.retracts(mark)));
            let times = same.map(|it| it.through).chain(marks.map(|mark| mark.through));
            checkpoint.through = times.fold(checkpoint.through, Timestamp::max);
            losses.extend(found.damaged.iter().map(|name| format!("the checkpoint {name} is damaged")));
            let marked = source.survey.watermarks(*tip).iter().map(|mark| mark.version).max();
            if let Some(marked) = marked.filter(|marked| *marked > version && losses.is_empty()) {
                losses.push(format!("the checkpoint with versions up to {marked} is missing"));
            }
        }
        Ok(Ok(Choice { source, checkpoint, losses }))
    }

    /// What the cluster is to adopt, given the history that was chosen.
    pub fn complete(&self, mut checkpoint: Checkpoint) -> Checkpoint {
        checkpoint.catch_up_with(&self.latest);
        checkpoint.set_dropped(self.dropped);
        checkpoint
    }
}

/// Notes some damage, and returns the part of a checkpoint that comes before it.
pub async fn salvage(
    source: Source<'_>,
    checkpoint: &Checkpoint,
    damage: &Damage,
    losses: &mut Vec<String>,
) -> Result<Option<Checkpoint>, Error> {
    if !source.is_own {
        // Nothing fences a backup that is still being added to, or a cluster with a pack store of its own.
        let found = Folder::list(source.store, checkpoint.id).await?.read(source.store).await?;
        let surveyed = source.survey.newest_of(checkpoint.id).map(Checkpoint::sequence);
        if found.checkpoints.first().map(Checkpoint::sequence) != surveyed {
            return Err(Error::Refused(
                "its source has changed while it was being read; run this again".into(),
            ));
        }
    }
    if !losses.contains(&damage.reason) {
        losses.push(damage.reason.clone());
    }
    Ok(checkpoint.before(damage, source.store).await?)
}
