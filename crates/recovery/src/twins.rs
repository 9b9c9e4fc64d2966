//! Which of a database's [twins](Checkpoint::is_twin_of) has taken the others' place. A backup that has gone on through a
//! promotion has both.

use std::collections::BTreeMap;

use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::Checkpoint;

use crate::histories::Tip;

/// For each label, the tip that stands for the database: one that is live and has missed no drop of a later copy, or
/// else the last that was dropped.
pub struct Successors<'a>(BTreeMap<(String, Timestamp), &'a Checkpoint>);

impl<'a> Successors<'a> {
    pub fn among(tips: impl Iterator<Item = &'a Checkpoint>) -> Self {
        let mut tips = Vec::from_iter(tips);
        let mut drops = BTreeMap::<_, Vec<&Checkpoint>>::new();
        for tip in tips.iter().filter(|it| it.dropped().is_some()) {
            drops.entry(key(tip)).or_default().push(tip);
        }
        tips.sort_by_cached_key(|it| {
            let is_missed =
                |other: &&Checkpoint| other.is_later_copy_than(it) && it.has_missed_drop_of(other);
            let is_live = it.dropped().is_none() && !drops.get(&key(it)).into_iter().flatten().any(is_missed);
            let dropped = it.dropped().map(|dropped| dropped.at);
            (!it.is_tombstone(), it.retired.is_none(), is_live, dropped, it.through)
        });
        Self(tips.into_iter().map(|it| (key(it), it)).collect())
    }

    /// The tip that stands for this one's database, unless that has the same first id.
    pub fn of(&self, tip: &Checkpoint) -> Option<&'a Checkpoint> {
        self.0.get(&key(tip)).copied().filter(|successor| successor.is_twin_of(tip))
    }
}

fn key(tip: &Checkpoint) -> (String, Timestamp) {
    (tip.label.name.clone(), tip.label.created)
}

/// Whether the cluster has a tip only because an earlier run has brought a drop back. That run may have left the live twin out.
fn came_back_dropped((source, tip): &Tip<'_>, all: &[Tip<'_>]) -> bool {
    let date = |it: &Checkpoint| it.dropped().map(|dropped| dropped.at);
    source.is_own
        && date(tip).is_some()
        && all.iter().any(|(other, it)| !other.is_own && date(it) == date(tip))
}

/// Given each first id's tips, adds those of a twin that was left behind to its successor's, so that they come back as one database.
///
/// A twin that is dropped stays apart, as does one in the cluster's own pack store: a follower has both while it replaces a copy.
pub fn join(databases: &mut BTreeMap<DatabaseId, Vec<Tip<'_>>>) {
    let successors = |is_own: bool| {
        let tips = databases.values().flat_map(|tips| tips.iter().filter(|it| !came_back_dropped(it, tips)));
        Successors::among(tips.filter(|(source, _)| source.is_own == is_own).map(|it| it.1))
    };
    let (own, others) = (successors(true), successors(false));
    let successor_of = |tips: &[Tip]| {
        let mut kept = tips.iter().map(|(_, tip)| *tip).filter(|it| !it.is_tombstone());
        let first = kept.clone().next()?;
        let stays_apart = tips.iter().any(|(source, _)| source.is_own)
            || kept.any(|it| it.dropped().is_some() && it.retired.is_none());
        own.of(first).or(others.of(first)).filter(|_| !stays_apart).map(Checkpoint::origin)
    };
    let joins =
        Vec::from_iter(databases.iter().filter_map(|(origin, tips)| Some((*origin, successor_of(tips)?))));
    for (origin, successor) in joins {
        let tips = databases.remove(&origin).into_iter().flatten().filter(|(_, it)| !it.is_tombstone());
        databases.entry(successor).or_default().extend(tips);
    }
}
