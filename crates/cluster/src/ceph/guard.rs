//! The *guard*: while it is up, no placement group answers until all three of its OSDs have compared
//! histories. It covers one cell, and stays up only for the groups of its *suspects*, the OSDs that needed it to start.
//!
//! Taking it down is a command that Ceph cannot make conditional, and that may arrive long after the
//! look which justified it. So that command is sent under a *permit*: a key of its own, made before
//! the look. Whoever needs the guard revokes every permit, and only then relies on it. A permit's name says which
//! monitor was away as it was made, and after which election. Any other that is away now may be holding a command under it.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use serde::Deserialize;
use uuid::Uuid;

use super::map::{Group, OsdEntry, OsdId, OsdMap, Placement, family};
use super::query::CephQuery;
use super::voters::Quorum;
use super::{ASK_LIMIT, ask, program, tell};
use crate::node::Node;
use crate::plan::{Machine, Role};
use crate::process;

pub const USUAL_COPIES: u8 = 2;
const GUARDED_COPIES: u8 = 3;
/// Raising the guard makes a map for each pool, and each start or stop of an OSD a few more.
const MOST_GUARDED_MAPS: usize = 64;
const PERMIT: &str = "client.unguard-";

/// By now a monitor that is left out has dropped its sessions, and any command that was sent to it has been killed.
const SESSIONS_END_AFTER: Duration = ASK_LIMIT.saturating_add(Duration::from_secs(2));

/// The end of the name of a permit that was made while a monitor was away. After another election it may have been back.
fn without(quorum: &Quorum, monitor: &str) -> String {
    format!("-in-{}-without-{monitor}", quorum.election_epoch)
}

/// Fails while a monitor that can't be asked may still have some.
///
/// One that has left since a permit was made may be frozen with a command in hand, for any length of time.
fn monitors_with_sessions<'a>(quorum: &'a Quorum, permits: &[String]) -> Result<&'a [String]> {
    for monitor in quorum.absent() {
        if let Some(permit) = permits.iter().find(|permit| !permit.ends_with(&without(quorum, monitor))) {
            bail!(
                "{monitor} may have left as the last outage was being ended, and must come back first; \
                 if its machine is off and stays so, run `ceph auth rm {permit}`"
            );
        }
    }
    ensure!(
        quorum.absent().next().is_none() || quorum.quorum_age >= SESSIONS_END_AFTER.as_secs(),
        "a monitor has only just left, and may still be ending the last outage"
    );
    Ok(&quorum.quorum_names)
}

/// Whether any part of the guard is up.
pub fn is_up(map: &OsdMap) -> bool {
    map.pools.iter().any(|pool| pool.min_size == GUARDED_COPIES)
}

/// The one OSD that a cell lacks, if it is not about to start.
struct Absence {
    id: OsdId,
    /// The last map in which it was up and the guard was not.
    before: OsdMap,
}

/// Fails unless the guard has done its work.
pub async fn check(node: &Node, map: &OsdMap, placement: &Placement) -> Result<()> {
    let Err(why) = check_compared(node.machine(), map, placement, None) else { return Ok(()) };
    let absence = find_absence(node, map).await.ok().flatten().ok_or(why)?;
    check_compared(node.machine(), map, placement, Some(&absence))
}

async fn find_absence(node: &Node, map: &OsdMap) -> Result<Option<Absence>> {
    let is_on_silent_machine = |osd: &OsdEntry| {
        let owner = node.cell().with_role(Role::Osd).find(|it| family(&node.plan, it) == osd.family());
        owner.is_some_and(|it| node.links.is_silent(&node.plan.machines[it.machine].name))
    };
    let is_away = |osd: &OsdEntry| osd.is_unwritable() || is_on_silent_machine(osd);
    let absent: Vec<_> =
        map.osds.iter().filter(|osd| !osd.is_up() && (osd.is_in() || is_away(osd))).collect();
    let osd = match absent[..] {
        [osd] if is_away(osd) => osd,
        _ => return Ok(None),
    };
    for epoch in (1..osd.down_at).rev().take(MOST_GUARDED_MAPS) {
        let before: OsdMap = ask(node, &format!("osd dump {epoch}")).await?;
        if !changes(&before, GUARDED_COPIES).is_empty() {
            return Ok(Some(Absence { id: osd.id, before }));
        }
    }
    Ok(None)
}

fn check_compared(
    here: &Machine,
    map: &OsdMap,
    placement: &Placement,
    absence: Option<&Absence>,
) -> Result<()> {
    let is_absent = |osd: &OsdEntry| absence.is_some_and(|absence| absence.id == osd.id);
    let suspects: Vec<_> =
        map.osds.iter().filter(|osd| osd.is_suspect() && osd.is_in() && !is_absent(osd)).collect();
    let is_settled = |group: &Group| {
        group.is_active() || absence.is_some_and(|absence| two_took_every_write(map, absence, group))
    };
    // The previous release marks no suspects. Racks are named only once it is gone, and until then the guard is for all.
    let is_compared = if here.rack.is_some() && !map.osds.iter().any(OsdEntry::is_suspect) {
        // It was raised late, for one that has been cleared since.
        true
    } else if suspects.is_empty() || here.rack.is_none() {
        let since = map.osds.iter().map(|osd| osd.down_at).fold(map.pools_changed_at()?, u64::max);
        placement.all_since(since, is_settled)
    } else {
        let since = suspects.iter().map(|osd| osd.up_from).fold(map.pools_changed_at()?, u64::max);
        let is_in_question = |group: &Group| {
            suspects.iter().any(|osd| group.up.contains(&osd.id) || group.acting.contains(&osd.id))
        };
        let is_cleared =
            |group: &Group| !is_in_question(group) || is_settled(group) || has_witness(map, group);
        suspects.iter().all(|osd| osd.is_up()) && placement.all_since(since, is_cleared)
    };
    ensure!(
        is_compared,
        "several OSDs were down, and any may have an old disk, so all copies must be compared"
    );
    Ok(())
}

/// Whether two OSDs have agreed on a group, and no write that the third acknowledged was made without either of them.
/// At most one disk is old, so the other then has all that the third could add.
///
/// The monitors' record must show it, since an old disk does not know what it has missed.
fn two_took_every_write(map: &OsdMap, Absence { id, before }: &Absence, group: &Group) -> bool {
    let whole_at = group.last_epoch_clean;
    // Before a group goes on without an OSD, its primary has the monitors note the epoch.
    let last_peering = before.osds.iter().map(|osd| osd.up_thru).max().unwrap_or(0);
    let took_part = |osd: &&OsdEntry| {
        (1..=whole_at).contains(&osd.up_from) && (osd.is_up() || osd.down_at > last_peering)
    };
    let witnesses = before.osds.iter().filter(took_part).filter(|osd| group.acting.contains(&osd.id));
    let is_unmoved =
        before.osds.iter().chain(&map.osds).all(|osd| osd.id == *id || has_kept_share(osd, group));
    group.is_whole() && is_unmoved && witnesses.count() >= USUAL_COPIES.into()
}

/// Otherwise another OSD may have been given the group after it was last whole.
fn has_kept_share(osd: &OsdEntry, group: &Group) -> bool {
    osd.is_in() || osd.down_at <= group.last_epoch_clean
}

/// Whether a group has peered with an OSD that has been up ever since the group was whole. No write was acknowledged
/// without that one, so the third copy can have nothing that it lacks.
fn has_witness(map: &OsdMap, group: &Group) -> bool {
    let whole_at = group.last_epoch_clean;
    let is_witness = |osd: &OsdEntry| osd.is_up() && !osd.is_suspect() && osd.up_from <= whole_at;
    group.has_history()
        && map.osds.iter().all(|osd| has_kept_share(osd, group))
        && map.osds.iter().any(|osd| group.acting.contains(&osd.id) && is_witness(osd))
}

/// Has the guard put up for an OSD that is marked down.
pub async fn request(node: &Node, id: OsdId) -> Result<()> {
    let is_marked =
        async || anyhow::Ok(OsdMap::look(node).await?.osds.iter().any(|it| it.id == id && it.is_suspect()));
    if !is_marked().await? {
        tell(node, &format!("osd set-group noout osd.{id}")).await?;
    }
    CephQuery::RaiseGuard.request::<()>(node).await?;
    ensure!(is_marked().await?, "an earlier outage has only just ended");
    Ok(())
}

/// Puts the guard up. It stays until it has done its work for every OSD that was marked down before now.
pub async fn raise(node: &Node) -> Result<()> {
    // What would keep us from finishing must not leave the guard up, with nobody let in to take it down.
    revoke(node, &permits(node).await?).await?;
    let map = OsdMap::look(node).await?;
    // Or Ceph would in time replace a missing third copy with one made from the other two.
    if !map.keeps_osds_in() {
        tell(node, "osd set noout").await?;
    }
    try_join_all(changes(&map, GUARDED_COPIES).iter().map(|change| tell(node, change))).await?;
    revoke(node, &permits(node).await?).await?;
    let map = OsdMap::look(node).await?;
    ensure!(
        map.keeps_osds_in() && changes(&map, GUARDED_COPIES).is_empty(),
        "an earlier outage has only just ended"
    );
    Ok(())
}

/// Takes the guard down, if it has done its work.
pub async fn lower(node: &Node) -> Result<()> {
    #[derive(Deserialize)]
    struct Created {
        key: String,
    }
    let quorum = Quorum::look(node).await?;
    let away: String = quorum.absent().map(|monitor| without(&quorum, monitor)).collect();
    let permit = format!("{PERMIT}{}{away}", Uuid::new_v4());
    let mut create = program(node, "ceph");
    create.args(["--format", "json", "auth", "get-or-create", &permit, "mon", "allow rw"]);
    let [Created { key }] = serde_json::from_slice(&process::output(&mut create, ASK_LIMIT).await?)?;
    let tell_permitted = async |words: &str| {
        let mut command = program(node, "ceph");
        command.env("CEPH_ARGS", format!("--key={key}")).args(["--name", &permit]).args(words.split(' '));
        process::output(&mut command, ASK_LIMIT).await
    };
    let lowered = async {
        let (map, placement) = tokio::try_join!(OsdMap::look(node), Placement::look(node))?;
        if is_up(&map) {
            check(node, &map, &placement).await?;
            tell_permitted("osd unset noout").await?;
            try_join_all(changes(&map, USUAL_COPIES).iter().map(|change| tell_permitted(change))).await?;
        }
        let cleared = map
            .osds
            .iter()
            .filter(|osd| osd.is_suspect() && (osd.is_up() || !osd.is_in() || osd.is_unwritable()));
        let cleared: Vec<_> = cleared.map(|osd| format!("osd.{}", osd.id)).collect();
        if !cleared.is_empty() {
            tell_permitted(&format!("osd unset-group noout {}", cleared.join(" "))).await?;
        }
        Ok(())
    }
    .await;
    // Only to spare the next outage the work.
    let _ = revoke(node, &[permit]).await;
    lowered
}

/// The commands that make every pool need this many copies.
fn changes(map: &OsdMap, copies: u8) -> Vec<String> {
    let pools = map.pools.iter().filter(|pool| pool.min_size != copies);
    pools.map(|pool| format!("osd pool set {} min_size {copies}", pool.pool_name)).collect()
}

/// Revokes the permits that were `seen` at an earlier call too. Their makers have failed, and they would hold up the
/// guard if a monitor left.
pub async fn revoke_abandoned(node: &Node, seen: &mut Vec<String>) -> Result<()> {
    let mut earlier = std::mem::replace(seen, permits(node).await?);
    earlier.retain(|permit| seen.contains(permit));
    revoke(node, &earlier).await
}

async fn permits(node: &Node) -> Result<Vec<String>> {
    #[derive(Deserialize)]
    struct Keys {
        auth_dump: Vec<Key>,
    }
    #[derive(Deserialize)]
    struct Key {
        entity: String,
    }
    let keys: Keys = ask(node, "auth ls").await?;
    Ok(keys.auth_dump.into_iter().map(|key| key.entity).filter(|name| name.starts_with(PERMIT)).collect())
}

/// Succeeds once no command under these permits can take effect any more.
///
/// A monitor reads a key's rights when a session begins, so taking them away stops only new sessions.
/// The old ones must be seen to have ended, and until then the key stays, to show that they may not have.
/// A monitor that is left out of the quorum passes nothing on, and soon drops its sessions.
async fn revoke(node: &Node, permits: &[String]) -> Result<()> {
    #[derive(Deserialize)]
    struct Session {
        entity_name: String,
    }
    if permits.is_empty() {
        return Ok(());
    }
    for permit in permits {
        let mut strip = program(node, "ceph");
        process::output(strip.args(["auth", "caps", permit, "mon", "allow r"]), ASK_LIMIT).await?;
    }
    let quorum = Quorum::look(node).await?;
    let sessions = try_join_all(
        (monitors_with_sessions(&quorum, permits)?.iter())
            .map(async |monitor| ask::<Vec<Session>>(node, &format!("tell mon.{monitor} sessions")).await),
    );
    ensure!(
        !sessions.await?.iter().flatten().any(|session| permits.contains(&session.entity_name)),
        "a supervisor is still ending the last outage"
    );
    for permit in permits {
        tell(node, &format!("auth rm {permit}")).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, from_value, json};

    use super::super::voters::tests::quorum;
    use super::*;

    /// OSD 0 has started under the guard at epoch 20, 1 is down for good, and the rest came up at `others_up_from`.
    fn is_compared(others_up_from: u64, groups: &[(&str, &[OsdId])]) -> bool {
        let osd = |id: OsdId| {
            let (up_from, state) = if id == 0 { (20, vec!["noout"]) } else { (others_up_from, vec![]) };
            json!({"osd": id, "uuid": Uuid::nil(), "up": u8::from(id != 1), "in": 1, "up_from": up_from,
                "down_at": 15, "state": state})
        };
        let group = |(state, osds): &(&str, &[OsdId])| json!({"state": state, "reported_epoch": 21, "last_epoch_clean": 10, "up": osds, "acting": osds});
        let map =
            json!({"epoch": 21, "osds": (0..4).map(osd).collect::<Value>(), "pools": [], "flags_set": []});
        let placement = json!({"pg_ready": true, "pg_stats": groups.iter().map(group).collect::<Value>()});
        let here = Machine { rack: Some("r1".into()), ..Machine::default() };
        check_compared(&here, &from_value(map).unwrap(), &from_value(placement).unwrap(), None).is_ok()
    }

    #[test]
    fn the_guard_waits_only_for_the_groups_of_its_suspects() {
        assert!(is_compared(12, &[("active", &[0, 2, 3]), ("down", &[2, 3])]));
        assert!(!is_compared(12, &[("peering", &[0, 2, 3]), ("active", &[2, 3])]));
    }

    #[test]
    fn a_monitor_that_is_gone_holds_up_the_guard_only_until_its_sessions_have_ended() {
        let permits = [format!("{PERMIT}1{}", without(&quorum("abc", "ab", 0), "c"))];
        assert!(monitors_with_sessions(&quorum("abc", "ab", 1), &permits).is_err());
        assert_eq!(monitors_with_sessions(&quorum("abc", "ab", 60), &permits).unwrap(), ["a", "b"]);
    }

    #[test]
    fn a_monitor_that_has_left_since_a_permit_was_made_is_waited_for() {
        for permit in [format!("{PERMIT}1"), format!("{PERMIT}1{}", without(&quorum("abc", "bc", 0), "a"))] {
            let permits = [permit];
            assert!(monitors_with_sessions(&quorum("abc", "ab", 86_400), &permits).is_err());
            assert!(monitors_with_sessions(&quorum("abc", "abc", 0), &permits).is_ok());
        }
    }

    #[test]
    fn a_monitor_that_may_have_been_back_since_a_permit_was_made_is_waited_for() {
        let mut quorum = quorum("abc", "ab", 86_400);
        let permits = [format!("{PERMIT}1{}", without(&quorum, "c"))];
        quorum.election_epoch += 4;
        assert!(monitors_with_sessions(&quorum, &permits).is_err());
    }

    #[test]
    fn a_guard_that_was_raised_for_nobody_comes_down_though_copies_are_missing() {
        let map = from_value(json!({"epoch": 21, "osds": [], "pools": [], "flags_set": ["noout"]})).unwrap();
        let group =
            json!({"state": "undersized+peered", "reported_epoch": 21, "up": [0, 1], "acting": [0, 1]});
        let placement = from_value(json!({"pg_ready": true, "pg_stats": [group]})).unwrap();
        check_compared(&Machine { rack: Some("r1".into()), ..Machine::default() }, &map, &placement, None)
            .unwrap();
    }

    #[test]
    fn two_osds_speak_for_an_absent_third_only_if_neither_missed_a_write() {
        // The group was whole at epoch 10, and some primary last peered at 12.
        let are_enough = |up: u8, up_from: u64, down_at: u64| {
            let osd = |id: OsdId, up: u8, up_from: u64, down_at: u64| json!({"osd": id, "uuid": Uuid::nil(), "up": up, "in": 1, "up_from": up_from, "up_thru": 12, "down_at": down_at});
            let osds = [osd(0, 1, 5, 0), osd(1, 1, 5, 0), osd(2, up, up_from, down_at)];
            let before = json!({"epoch": 14, "osds": osds, "pools": [], "flags_set": []});
            let group = json!({"state": "undersized+peered", "reported_epoch": 21, "last_epoch_clean": 10,
                "up": [1, 2], "acting": [1, 2]});
            let absence = Absence { id: 0, before: from_value(before).unwrap() };
            two_took_every_write(&absence.before, &absence, &from_value(group).unwrap())
        };
        assert!(are_enough(1, 5, 0));
        assert!(are_enough(0, 5, 13), "it was marked down only after the power had failed");
        assert!(!are_enough(0, 5, 12), "the others went on without it");
        assert!(!are_enough(1, 12, 11), "it had not caught up again");
    }

    #[test]
    fn a_missing_third_copy_is_waited_for_unless_the_second_has_seen_every_write() {
        assert!(is_compared(5, &[("undersized+peered", &[0, 2])]));
        assert!(!is_compared(12, &[("undersized+peered", &[0, 2])]));
        assert!(!is_compared(5, &[("undersized+peered", &[0])]));
    }
}
