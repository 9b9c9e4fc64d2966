//! Keeping the monitors at three.
//!
//! A monitor with a new name joins by itself, and the one that it replaces stays in the map. Four need three for a
//! majority, so with that one gone they could not lose another.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::{ask, poll, tell};
use crate::node::Node;
use crate::plan::{Role, VOTERS};

/// Has the name of the monitor that was the last to join.
const NEWCOMER: &str = "pagefold/newcomer";

/// The monitors that agree with each other, and all that have a vote.
#[derive(Deserialize)]
pub struct Quorum {
    pub quorum_names: Vec<String>,
    /// Seconds since their election.
    pub quorum_age: u64,
    pub election_epoch: u64,
    monmap: Map,
}

#[derive(Deserialize)]
struct Map {
    mons: Vec<Entry>,
}

#[derive(Deserialize)]
struct Entry {
    name: String,
}

impl Quorum {
    pub async fn look(node: &Node) -> Result<Self> {
        poll::monitors(node, "quorum_status").await
    }

    pub fn has(&self, monitor: &str) -> bool {
        self.quorum_names.iter().any(|name| name == monitor)
    }

    /// Those that have a vote and take no part.
    pub fn absent(&self) -> impl Iterator<Item = &str> {
        self.voters().filter(|name| !self.has(name))
    }

    /// It goes by their number, since this machine's configuration may be the one that is out of date.
    pub fn check_count(&self) -> Result<()> {
        let voters: Vec<_> = self.voters().collect();
        ensure!(
            voters.len() <= VOTERS,
            "{} all have a vote, so a retired monitor still counts; it is removed once it has stopped",
            voters.join(", ")
        );
        Ok(())
    }

    fn voters(&self) -> impl Iterator<Item = &str> {
        self.monmap.mons.iter().map(|monitor| monitor.name.as_str())
    }

    /// Only a configuration whose three monitors all take part can be believed that the others are retired.
    fn retired(&self, planned: &[&str]) -> Vec<&str> {
        self.absent().filter(|_| planned.iter().all(|name| self.has(name))).collect()
    }
}

/// For a monitor that is about to join under a new name.
pub async fn announce_newcomer(node: &Node) -> Result<()> {
    tell(node, &format!("config-key set {NEWCOMER} {}", node.me.name)).await.map(drop)
}

/// Takes the vote from each monitor that has stopped, and whose place another has taken.
pub async fn remove_retired(node: &Node, quorum: &Quorum) -> Result<()> {
    let planned: Vec<_> = node.cell().with_role(Role::Mon).map(|monitor| monitor.name.as_str()).collect();
    for name in quorum.retired(&planned) {
        // Nobody has taken the place of the last to join, so it is this configuration that is out of date.
        let keys: BTreeMap<String, String> = ask(node, &format!("config-key dump {NEWCOMER}")).await?;
        if keys.get(NEWCOMER).is_some_and(|it| it == name) && quorum.voters().last() == Some(name) {
            continue;
        }
        tracing::warn!("{name} is no longer in the configuration, and loses its vote");
        tell(node, &format!("mon remove {name}")).await?;
    }
    Ok(())
}

#[cfg(test)]
pub mod tests {
    use serde_json::{from_value, json};

    use super::*;

    /// Each letter is a monitor.
    pub fn quorum(voters: &str, present: &str, quorum_age: u64) -> Quorum {
        let mons: Vec<_> = voters.chars().map(|name| json!({"name": name})).collect();
        let present: Vec<_> = present.chars().collect();
        from_value(json!({"quorum_names": present, "quorum_age": quorum_age,
            "election_epoch": 8, "monmap": {"mons": mons}}))
        .unwrap()
    }

    #[test]
    fn a_monitor_loses_its_vote_only_once_it_has_stopped_and_its_successor_takes_part() {
        let (old, new) = (["a", "b", "c"], ["b", "c", "d"]);
        assert_eq!(quorum("abcd", "bcd", 0).retired(&new), ["a"]);
        for (voters, present, planned) in [("abcd", "bcd", old), ("abcd", "abcd", new), ("abc", "bc", new)] {
            assert!(quorum(voters, present, 0).retired(&planned).is_empty(), "{present} of {voters}");
        }
        assert!(
            quorum("abcd", "abcd", 0).check_count().is_err() && quorum("bcd", "bc", 0).check_count().is_ok()
        );
    }
}
