//! Whose past a fork has.
//!
//! A fork has its parent's versions up to the one that it was made from, and so on back. The history only records which
//! versions came from which database. The server decides who may read them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use pagefold_format::{DatabaseId, Timestamp, Version};
use pagefold_store::CommitStore;
use serde::{Deserialize, Serialize};

use crate::clock::{after, micros};
use crate::commits::block_with_last;
use crate::keys::Keys;
use crate::layer::{Layer, LayerId, Packs};
use crate::manifest::Manifest;
use crate::{Archive, Commit, DatabaseLabel, Error, History};

/// A fork keeps the names of this many databases before it. That bounds its manifest.
const MOST_NAMES: usize = 32;
/// A fork is made within this long of its entry in the cluster's log.
pub const LONGEST_FORK: Duration = Duration::from_secs(60);

/// Finds in the cluster's log where a database was forked: at the last commit that has neither a later version nor a later time.
pub type LoggedFork = Arc<
    dyn Fn(DatabaseLabel) -> BoxFuture<'static, Result<Option<(Version, Timestamp)>, Error>> + Send + Sync,
>;

/// A database that made some of a fork's versions: those after the origin before it, up to `last`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Its name, if that is known.
    pub name: Option<String>,
    /// The version that was forked.
    pub last: Version,
    /// The time of that version.
    pub time: Timestamp,
}

/// What an owner knows of its database's origins.
pub(crate) struct Origins {
    list: Vec<Origin>,
    /// False if a sign could not be read, so that the list may claim some of the fork's own versions.
    is_exact: bool,
}

impl History {
    /// The databases that this one descends from by forks, oldest first.
    pub fn origins(&self) -> &[Origin] {
        &self.origins.list
    }

    /// The homes of the copies that another database has of a past which it shares with this one, by their names alone. A
    /// follower or a recovery may give each of a family its own packs. Only an ancestor that `matters` makes two relatives.
    pub async fn homes_of_shared_past(
        &self,
        own_name: &str,
        (other, their_name): (DatabaseId, &str),
        matters: impl Fn(&str) -> bool,
    ) -> Result<Vec<DatabaseId>, Error> {
        let theirs = match Manifest::get(&*(self.archive.placement)(other), &Keys::of(other)).await {
            Ok(Some(theirs)) => theirs,
            // One that can't be opened is copied afresh.
            Ok(None) | Err(Error::Damaged(_)) => return Ok(Vec::new()),
            Err(error) => return Err(error),
        };
        // Each name in a line of descent, with the last version that came from there.
        let line = |origins: &[Origin], name: &str| {
            let named = origins.iter().filter_map(|it| Some((it.name.clone()?, it.last)));
            Vec::from_iter(named.chain([(name.to_owned(), Version(u64::MAX))]))
        };
        let (own_line, their_line) =
            (line(self.origins(), own_name), line(&theirs.extras.origins, their_name));
        let common = own_line.iter().filter(|(name, _)| matters(name)).flat_map(|(name, own)| {
            their_line.iter().filter(move |(it, _)| it == name).map(|(_, last)| *last.min(own))
        });
        // An origin that has no name may be this database. Two that have only their own name in common are strangers.
        let nameless = theirs.extras.origins.iter().filter(|it| it.name.is_none()).map(|it| it.last);
        let shared = common.filter(|last| last.0 < u64::MAX).chain(nameless).max();
        let copies = theirs.layers.iter().filter(|it| it.id.is_copy() && Some(it.first) <= shared);
        Ok(Vec::from_iter(BTreeSet::from_iter(copies.map(|it| it.id.home))))
    }

    /// Has a manifest keep what [`find`] has worked out, since merges and recoveries remove the signs that it goes by.
    pub(crate) fn save_origins(&self, manifest: &mut Manifest) {
        if self.origins.is_exact && manifest.extras.origins.is_empty() {
            manifest.extras.origins = self.origins.list.clone();
        }
    }

    /// The origins of a fork that is made of this database at `commit`.
    pub(crate) fn origins_for_fork(&self, commit: &Commit) -> Vec<Origin> {
        let name = self.checkpointer.as_ref().map(|it| it.label.name.clone());
        let own = Origin { name, last: commit.version, time: commit.time };
        let clip =
            |it: &Origin| Origin { last: it.last.min(own.last), time: it.time.min(own.time), ..it.clone() };
        let mut origins: Vec<_> = self.origins().iter().map(clip).chain([own.clone()]).collect();
        if let Some(excess) = origins.len().checked_sub(MOST_NAMES + 1) {
            origins.drain(..excess);
            origins[0].name = None;
        }
        origins
    }
}

/// A database's origins. A fork of format 4 or earlier has no record of them, and so gets one origin without a name.
pub(crate) async fn find(
    archive: &Archive,
    store: &dyn CommitStore,
    manifest: &Manifest,
    label: Option<&DatabaseLabel>,
) -> Origins {
    // A fork that is recovered from a backup may have no lender left.
    let may_be_fork = !manifest.lenders.is_empty() || !manifest.extras.ancestors.is_empty();
    let Some(label) = label.filter(|_| may_be_fork && manifest.extras.origins.is_empty()) else {
        return Origins { list: manifest.extras.origins.clone(), is_exact: true };
    };
    let found = last_inherited(archive, store, manifest, label).await;
    // The database must open all the same, and nothing of the parent's may pass for its own.
    let (is_exact, (last, time)) = (found.is_ok(), found.unwrap_or(point(manifest.folded)));
    Origins { list: vec![Origin { name: None, last, time }], is_exact }
}

type Point = (Version, Timestamp);

fn point(commit: Commit) -> Point {
    (commit.version, commit.time)
}

/// The last commit that any sign shows to be another database's, or else version 0. Each sign can be missing.
async fn last_inherited(
    archive: &Archive,
    store: &dyn CommitStore,
    manifest: &Manifest,
    label: &DatabaseLabel,
) -> Result<Point, Error> {
    let (packs, ancestors) = (&*archive.packs, &manifest.extras.ancestors);
    let logged = match (archive.options.logged_fork)(label.clone()).await? {
        Some(last) => {
            last_folded(packs, manifest, |version, time| version <= last.0 && time <= last.1).await?
        }
        None => None,
    };
    // The parent may have gone on between that entry and the fork. If its dates were ahead, they don't show how far.
    let until =
        logged.filter(|it| it.time > label.created).map_or(label.created, |it| after(it.time, LONGEST_FORK));
    let mut last =
        last_folded(packs, manifest, |_, time| time <= until).await?.map(point).unwrap_or_default();

    // A recovered database borrows its own layers too: from its former ids, or as copies in any folder.
    let may_be_own = |id: LayerId| ancestors.contains(&id.home) || id.is_copy() && !ancestors.is_empty();
    let is_inherited = |layer: &&Layer| manifest.lenders.contains(&layer.id.home) && !may_be_own(layer.id);
    last = manifest
        .layers
        .iter()
        .rfind(is_inherited)
        .map_or(last, |layer| last.max((layer.last, layer.last_time)));

    let mut is_bounded = logged.is_some();
    // After a recovery a lender may be a fork of this database, and so have its own commits too.
    for lender in manifest.lenders.iter().filter(|_| ancestors.is_empty()) {
        if let Some(lender) = Manifest::get(store, &Keys::of(*lender)).await? {
            last = last_shared(packs, manifest, &lender, last.0).await?.map_or(last, point);
            is_bounded = true;
        }
    }
    // Only dates are left to say where a fork's own commits begin, and any of its parent's may have been dated ahead.
    let Commit { version, time: began, .. } = manifest.gc_horizon;
    let began_apart = version == Version(0) && began.0.abs_diff(label.created.0) > micros(LONGEST_FORK);
    Ok(if !is_bounded && (last.0 > Version(0) || began_apart) { point(manifest.folded) } else { last })
}

/// The last commit after a version that two databases both have.
async fn last_shared(
    packs: &Packs,
    one: &Manifest,
    other: &Manifest,
    after: Version,
) -> Result<Option<Commit>, Error> {
    let first = after.next().max(one.gc_horizon.version).max(other.gc_horizon.version);
    let (mut unknown, mut shared) = (first.0..one.folded.version.min(other.folded.version).0 + 1, None);
    while !unknown.is_empty() {
        // As a rule there is none, which the first shows.
        let middle = if shared.is_none() { unknown.start } else { unknown.start.midpoint(unknown.end) };
        let up_to = |version: Version, _| version.0 <= middle;
        let commit = last_folded(packs, one, up_to).await?;
        if commit.is_some() && commit == last_folded(packs, other, up_to).await? {
            (unknown.start, shared) = (middle + 1, commit);
        } else {
            unknown.end = middle;
        }
    }
    Ok(shared)
}

/// The last commit in the layers that is `early`.
pub(crate) async fn last_folded(
    packs: &Packs,
    manifest: &Manifest,
    early: impl Fn(Version, Timestamp) -> bool,
) -> Result<Option<Commit>, Error> {
    let found = block_with_last(packs, manifest, &early).await?;
    Ok(found.and_then(|(block, count)| Some(block.commits[..count].last()?.commit)))
}
