//! Whose past a fork has.
//!
//! A fork has its parent's versions up to the one that it was made from, and so on back. The history only records which
//! versions came from which database. The server decides who may read them.

use pagefold_format::{Timestamp, Version};
use serde::{Deserialize, Serialize};

use crate::commits::block_with_last;
use crate::layer::{Layer, LayerId, Packs};
use crate::manifest::Manifest;
use crate::{Commit, DatabaseLabel, History};

/// A fork keeps the names of this many databases before it. That bounds its manifest.
const MOST_NAMES: usize = 32;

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
    /// False if a pack could not be read, so that the list may claim some of the fork's own versions.
    is_exact: bool,
}

impl History {
    /// The databases that this one descends from by forks, oldest first.
    pub fn origins(&self) -> &[Origin] {
        &self.origins.list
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
///
/// That origin ends with the last commit from before the database was created. If the parent's clock was ahead, the layers
/// that another database has written tell better.
pub(crate) async fn find(packs: &Packs, manifest: &Manifest, label: Option<&DatabaseLabel>) -> Origins {
    let (ancestors, mut is_exact) = (&manifest.extras.ancestors, true);
    // A fork that is recovered from a backup may have no lender left.
    let may_be_fork = !manifest.lenders.is_empty() || !ancestors.is_empty();
    let Some(label) = label.filter(|_| may_be_fork && manifest.extras.origins.is_empty()) else {
        return Origins { list: manifest.extras.origins.clone(), is_exact };
    };
    let end = |layer: &Layer| (layer.last, layer.last_time);
    let older = match manifest.layers.iter().rfind(|layer| layer.first_time <= label.created) {
        Some(merged) if merged.last_time > label.created => {
            match block_with_last(packs, manifest, &|_, time| time <= label.created).await {
                Ok(Some((block, count @ 1..))) => {
                    let Commit { version, time, .. } = block.commits[count - 1].commit;
                    Some((version, time))
                }
                // The database must open all the same, and nothing of the parent's may pass for its own.
                _ => {
                    is_exact = false;
                    Some(end(merged))
                }
            }
        }
        whole => whole.map(end),
    };
    // A recovered database borrows its own layers too: from its former ids, or as copies in any folder.
    let may_be_own = |id: LayerId| ancestors.contains(&id.home) || id.is_copy() && !ancestors.is_empty();
    let is_inherited = |layer: &&Layer| manifest.lenders.contains(&layer.id.home) && !may_be_own(layer.id);
    let last = older.max(manifest.layers.iter().rfind(is_inherited).map(end));
    Origins { list: Vec::from_iter(last.map(|(last, time)| Origin { name: None, last, time })), is_exact }
}
