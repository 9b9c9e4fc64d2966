//! How full each cell's pack store is, when it will be full, and where a new database finds room.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::{Timestamp, words};
use pagefold_history::{Archive, Clock};
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::NodeStatus;
use pagefold_store::PackStore;
use pagefold_store::space::Space;
use tokio::time::sleep;

use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::Key;
use crate::node::Node;
use crate::peers::members::Members;

const HOUR: Duration = Duration::from_secs(3600);
const LOOK_EVERY: Duration = Duration::from_secs(600);
/// A forecast goes by the last week, so that a quiet night or a weekend does not sway it.
const MOST_SAMPLES: usize = 7 * 24 + 1;
const FARTHEST_FORECAST: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// The bytes in use in a group's cell, about once an hour, oldest first.
pub type Samples = Vec<(Timestamp, u64)>;

fn key(group: &Group) -> Key<'_, Samples> {
    Key::new(&group.records, "space".into())
}

/// The samples of the cells' room.
#[derive(Clone, Copy)]
pub struct CellSpace<'a> {
    archive: &'a Arc<Archive>,
    clock: &'a Arc<dyn Clock>,
    groups: &'a Arc<Groups>,
    members: &'a Arc<Members>,
}

impl<'a> CellSpace<'a> {
    pub fn of(node: &'a Node) -> Self {
        Self { archive: &node.archive, clock: &node.clock, groups: &node.groups, members: &node.members }
    }

    /// Takes the samples of this server's cell, unless another has, until it is cancelled.
    pub async fn keep_sampling_space(self) {
        loop {
            let is_taken = self.sample_space().await.unwrap_or_else(|refusal| {
                tracing::debug!(%refusal, "could not note how full the pack store is");
                false
            });
            sleep(if is_taken { LOOK_EVERY } else { LOOK_EVERY / 10 }).await;
        }
    }

    async fn sample_space(self) -> Result<bool, Refusal> {
        let store = self.archive.pack_store();
        let group = store.group_in(store.cell_of_group(self.members.home.number));
        let Some(group) = group.and_then(|number| self.groups.numbered(number)) else { return Ok(false) };
        let Some(space) = store.measure_space(group.number).await.filter(Space::is_limited) else {
            return Ok(false);
        };
        let (old, now) = (key(&group).get().await?, self.clock.wall());
        let mut samples = old.clone().unwrap_or_default();
        if samples.last().is_none_or(|(time, _)| Duration::from_micros(time.0.abs_diff(now.0)) >= HOUR) {
            samples.retain(|(time, _)| *time < now);
            samples.push((now, space.used()));
            samples.drain(..samples.len().saturating_sub(MOST_SAMPLES));
            key(&group).swap(old.as_ref(), Some(&samples)).await?;
        }
        Ok(true)
    }

    /// A line for each cell whose size is known. A full one is unwell only if no other has room.
    pub async fn status_of_cells(self) -> Vec<NodeStatus> {
        let store = self.archive.pack_store();
        let ask = async |cell| {
            let group = self.groups.numbered(store.group_in(cell)?)?;
            let space = store.measure_space(group.number).await?;
            Some((cell, space, key(&group).get().await.ok().flatten().unwrap_or_default()))
        };
        let cells: Vec<_> = join_all((0..store.cell_count()).map(ask)).await.into_iter().flatten().collect();
        let healthy = cells.iter().any(|(_, space, _)| space.for_layers() > 0);
        let line = |(cell, space, samples): &(usize, Space, Samples)| NodeStatus {
            name: format!("cell {cell}"),
            role: "pack store".into(),
            healthy,
            detail: describe(*space, samples.first().copied(), self.clock.wall()),
        };
        cells.iter().filter(|(_, space, _)| *space != Space::UNLIMITED).map(line).collect()
    }
}

/// The first of some groups whose cell is not nearly full, or else the first that has any room, or else the very first.
pub async fn first_with_room(store: &dyn PackStore, groups: Vec<Arc<Group>>) -> Arc<Group> {
    let mut with_some_room = None;
    for (rank, group) in groups.iter().enumerate().filter(|_| store.cell_count() > 1) {
        let space = store.measure_space(group.number).await;
        // A database is created where its name leads even while that pack store is down.
        if space.map_or(rank == 0, |space| !space.is_nearly_full()) {
            return group.clone();
        }
        with_some_room = with_some_room.or(space.filter(|it| it.for_layers() > 0).map(|_| group));
    }
    with_some_room.unwrap_or(&groups[0]).clone()
}

fn describe(space: Space, earlier: Option<(Timestamp, u64)>, now: Timestamp) -> String {
    if space == Space::CLOSED {
        return "is being retired".into();
    } else if space.for_layers() == 0 {
        return "is full".into();
    }
    let forecast = earlier.and_then(|(time, used)| {
        let (elapsed, growth) = (now.0.checked_sub(time.0)?, space.used().checked_sub(used)?);
        let left =
            Duration::try_from_secs_f64(elapsed as f64 / 1e6 * space.for_layers() as f64 / growth as f64)
                .ok()?;
        (left < FARTHEST_FORECAST).then_some(left)
    });
    let outlook = forecast.map_or("is not filling up".into(), |left| {
        let unit = [24 * 3600, 3600, 60].into_iter().find(|unit| left.as_secs() >= 2 * unit).unwrap_or(1);
        format!(
            "will be full in about {}",
            words::duration(Duration::from_secs(left.as_secs().max(1) / unit * unit))
        )
    });
    format!("has used {:.0}% of its space, and {outlook}", 100.0 * space.used() as f64 / space.size as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forecast_goes_by_the_growth_since_the_first_sample() {
        const GB: u64 = 1 << 30;
        let (space, now) = (Space { size: 1000 * GB, free: 301 * GB }, Timestamp(2 * 24 * 3_600_000_000));
        let outlook = |used| describe(space, Some((Timestamp(0), used * GB)), now);
        assert_eq!(outlook(679), "has used 70% of its space, and will be full in about 30d");
        assert!([699, 800].map(outlook).iter().all(|words| words.ends_with("is not filling up")));
        assert_eq!(describe(Space { free: GB / 8, ..space }, None, now), "is full");
    }
}
