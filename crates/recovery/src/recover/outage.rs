//! Recovering while a cell is down.
//!
//! A folder that belongs to no database can then not be listed. So the pack store is asked about each id that is known
//! in another way, and about those that their checkpoints and claims lead to.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_format::{DatabaseId, Locator};
use pagefold_history::Folder;
use pagefold_store::{PackEntry, PackError, PackStore};

use crate::survey::Survey;
use crate::{Cluster, Error};

const PARALLEL_LISTINGS: usize = 32;
const CHECKPOINTS: &str = "checkpoints";
const WATERMARKS: &str = "watermarks";

/// The groups of which the commit store or the pack store does not answer, and why.
pub type Down = BTreeMap<u16, String>;

/// Surveys what can be reached from `ids`, and adds to `down` the groups whose packs cannot be.
pub async fn survey_from(
    cluster: &Cluster,
    mut ids: BTreeSet<DatabaseId>,
    down: &mut Down,
) -> Result<Survey, Error> {
    loop {
        let groups: BTreeSet<_> =
            ids.iter().map(|id| cluster.locator.group_of(*id)).filter(|it| !down.contains_key(it)).collect();
        let probe = async |group| (group, cluster.list(&watermarks_of(group)).await.err());
        let probes = join_all(groups.into_iter().map(probe)).await;
        down.extend(probes.into_iter().filter_map(|(group, error)| Some((group, error?.to_string()))));

        let reachable =
            ids.iter().copied().filter(|id| !down.contains_key(&cluster.locator.group_of(*id))).collect();
        let survey = Survey::of(&Known { cluster: cluster.clone(), ids: reachable }).await?;
        let count = ids.len();
        ids.extend(survey.ids_mentioned());
        if ids.len() == count {
            return Ok(survey);
        }
    }
}

fn watermarks_of(group: u16) -> String {
    format!("{WATERMARKS}/{}", Locator::start_of(group))
}

/// The cluster's pack store as if it had only some ids. Each of their folders is in one cell.
struct Known {
    cluster: Cluster,
    ids: Vec<DatabaseId>,
}

#[async_trait]
impl PackStore for Known {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        self.cluster.put(name, content).await
    }

    async fn get(&self, name: &str) -> Result<Bytes, PackError> {
        self.cluster.get(name).await
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        self.cluster.get_range(name, range).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        let parts: BTreeSet<_> = match folder {
            CHECKPOINTS => self.ids.iter().map(|id| format!("{CHECKPOINTS}/{id}")).collect(),
            WATERMARKS => {
                self.ids.iter().map(|id| watermarks_of(self.cluster.locator.group_of(*id))).collect()
            }
            _ if !folder.starts_with(CHECKPOINTS) => BTreeSet::new(),
            _ => self
                .ids
                .iter()
                .filter(|id| folder.ends_with(&id.to_string()))
                .map(|_| folder.into())
                .collect(),
        };
        let listings: Vec<_> = parts.iter().map(|part| self.cluster.list(part).boxed()).collect();
        let mut objects: Vec<_> = stream::iter(listings).buffered(PARALLEL_LISTINGS).try_concat().await?;
        if folder == CHECKPOINTS {
            // A database whose checkpoints have gone to the cell that is down is left with none that can be read.
            let elsewhere = Folder::signposted(objects.clone());
            let listings: Vec<_> = elsewhere.iter().map(|part| self.cluster.list(part).boxed()).collect();
            let listed: Vec<_> = stream::iter(listings).buffered(PARALLEL_LISTINGS).collect().await;
            objects.extend(listed.into_iter().flatten().flatten());
        }
        Ok(objects)
    }

    async fn delete(&self, name: &str) -> Result<(), PackError> {
        self.cluster.delete(name).await
    }
}
