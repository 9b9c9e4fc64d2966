//! What a monitor's supervisor does while OSDs are down.
//!
//! Ceph gives the share of an OSD that stays down to others. Such a newcomer counts as one of the three that the
//! [`guard`] waits for, though it has nothing to compare. So a monitor may do that only while every placement group
//! has found its history on the OSDs that are up, and can pass it on. Its settings forbid it until it is told otherwise.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::election::tell_own_monitor;
use super::guard;
use super::map::{Group, OsdMap, Placement};
use super::query::CephQuery;
use crate::node::Node;

const LOOK_INTERVAL: Duration = Duration::from_secs(10);
/// How many seconds an OSD is down before its copies are made again, in a cell that spans racks and in any other.
const DOWN_SECONDS: (u32, u32) = (120, 600);
const NEVER: u32 = 0;

/// Runs beside one process of a monitor.
pub async fn keep_watching(node: &Node) -> Infallible {
    let mut told = Some(NEVER);
    loop {
        sleep(LOOK_INTERVAL).await;
        let outage = look(node).await.unwrap_or(None);
        let seconds =
            match &outage {
                Some((map, placement)) if may_give_shares_away(map, placement) => {
                    if node.cell().spans_racks() { DOWN_SECONDS.0 } else { DOWN_SECONDS.1 }
                }
                _ => NEVER,
            };
        if told != Some(seconds) {
            let change = format!("config set mon_osd_down_out_interval {seconds}");
            told = tell_own_monitor(node, &change).await.ok().map(|_| seconds);
        }
        // The OSD that it was raised for may have stopped looking, as when the raising came late.
        if let Some((map, placement)) = &outage
            && guard::is_up(map)
            && guard::check(node, map, placement).await.is_ok()
            && let Err(why) = CephQuery::LowerGuard.request::<()>(node).await
        {
            tracing::info!("the guard stays up for now: {why:#}");
        }
    }
}

/// Gives nothing if no OSD is down and no flag is set, which is cheap to find out.
async fn look(node: &Node) -> Result<Option<(OsdMap, Placement)>> {
    let warnings: Vec<String> = CephQuery::Warnings.request(node).await?;
    if !warnings.iter().any(|name| name == "OSD_DOWN" || name == "OSDMAP_FLAGS") {
        return Ok(None);
    }
    Ok(Some(tokio::try_join!(OsdMap::fetch(node), Placement::fetch(node))?))
}

pub fn may_give_shares_away(map: &OsdMap, placement: &Placement) -> bool {
    let last_loss = map.osds.iter().map(|osd| osd.down_at).max().unwrap_or(0);
    !guard::is_up(map) && placement.all_since(last_loss, Group::has_history)
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};
    use uuid::Uuid;

    use super::*;

    #[test]
    fn no_share_is_given_away_while_a_group_has_its_history_only_on_osds_that_are_down() {
        let allows = |state: &str, epoch: u64| {
            let osd = json!({"osd": 0, "uuid": Uuid::nil(), "up": 0, "in": 1, "up_from": 5, "down_at": 20});
            let map = json!({"epoch": 21, "osds": [osd], "pools": [], "flags_set": []});
            let group =
                |state, epoch| json!({"state": state, "reported_epoch": epoch, "up": [], "acting": []});
            let groups =
                json!({"pg_ready": true, "pg_stats": [group("active+clean", 21), group(state, epoch)]});
            may_give_shares_away(&from_value(map).unwrap(), &from_value(groups).unwrap())
        };
        assert!(allows("active+undersized", 20) && allows("undersized+peered", 20));
        assert!(!allows("stale+active+undersized", 20) && !allows("down", 20) && !allows("unknown", 20));
        assert!(!allows("active+undersized", 19), "it may have lost its last OSD since");
    }
}
