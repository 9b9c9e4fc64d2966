//! The *guard*: while it is up, no placement group answers until all three of its OSDs have compared
//! histories.
//!
//! Taking it down is a command that Ceph cannot make conditional, and that may arrive long after the
//! look which justified it. So that command is sent under a *permit*: a key of its own, made before
//! the look. Whoever needs the guard revokes every permit, and only then relies on it.

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use serde::Deserialize;
use uuid::Uuid;

use super::map::{Group, OsdMap, Placement};
use super::{ASK_LIMIT, ask, program, tell};
use crate::node::Node;
use crate::plan::{Role, VOTERS};
use crate::process;

pub const USUAL_COPIES: u8 = 2;
const GUARDED_COPIES: u8 = 3;
const PERMIT: &str = "client.unguard-";

/// Whether any part of the guard is up.
pub fn is_up(map: &OsdMap) -> bool {
    map.pools.iter().any(|pool| pool.min_size == GUARDED_COPIES)
}

/// Fails unless every group has answered under the guard since any OSD last went down.
pub fn check_compared(map: &OsdMap, placement: &Placement) -> Result<()> {
    let since = map.osds.iter().map(|osd| osd.down_at).fold(map.pools_changed_at()?, u64::max);
    ensure!(
        placement.all_since(since, Group::is_active),
        "several OSDs were down, and any may have an old disk, so all copies must be compared"
    );
    Ok(())
}

/// Puts the guard up. It stays until it has done its work for every OSD that was marked down before now.
pub async fn raise(node: &Node) -> Result<()> {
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
    let permit = format!("{PERMIT}{}", Uuid::new_v4());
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
            check_compared(&map, &placement)?;
            tell_permitted("osd unset noout").await?;
            try_join_all(changes(&map, USUAL_COPIES).iter().map(|change| tell_permitted(change))).await?;
        }
        Ok(())
    }
    .await;
    // Only to spare the next outage the work, which takes all three monitors.
    let _ = revoke(node, &[permit]).await;
    lowered
}

/// The commands that make every pool need this many copies.
fn changes(map: &OsdMap, copies: u8) -> Vec<String> {
    let pools = map.pools.iter().filter(|pool| pool.min_size != copies);
    pools.map(|pool| format!("osd pool set {} min_size {copies}", pool.pool_name)).collect()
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
async fn revoke(node: &Node, permits: &[String]) -> Result<()> {
    #[derive(Deserialize)]
    struct Quorum {
        quorum: Vec<u8>,
    }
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
    let Quorum { quorum } = ask(node, "quorum_status").await?;
    ensure!(
        quorum.len() == VOTERS,
        "the last outage's end may still be under way, so all monitors must be up"
    );
    let sessions = try_join_all(node.plan.with_role(Role::Mon).map(async |monitor| {
        ask::<Vec<Session>>(node, &format!("tell mon.{} sessions", monitor.name)).await
    }));
    ensure!(
        !sessions.await?.iter().flatten().any(|session| permits.contains(&session.entity_name)),
        "a supervisor is still ending the last outage"
    );
    for permit in permits {
        tell(node, &format!("auth rm {permit}")).await?;
    }
    Ok(())
}
