//! What a server tells an operator about its load, and about why its databases are here.

use std::time::Duration;

use pagefold_protocol::Name;
use pagefold_protocol::admin::NodeStatus;
use pagefold_protocol::placement::{DatabasePlacement, PostState, RelayReport, ServerPlacement};

use crate::node::Node;
use crate::ownership::roster::{Part, Post};
use crate::peers::members::{Member, STALE};
use crate::placement::Strain;

/// `status` mentions the last database to come for this long.
const NEWS_FOR: Duration = Duration::from_secs(3600);

impl Node {
    pub fn placement(&self) -> ServerPlacement {
        let (server, entries) = (self.heartbeat.server(), self.owners.serving_entries());
        let databases = entries.iter().map(|entry| {
            let tracker = entry.tracker.lock();
            DatabasePlacement {
                name: entry.owner.ownership().listing.name.clone(),
                cores: tracker.cores(),
                came: tracker.arrival.time,
                why: tracker.arrival.why.clone(),
                is_assigned: tracker.arrival.assigned == Some(server.key),
            }
        });
        ServerPlacement {
            load: server.report.load,
            capacity: server.report.headroom.map(|it| it.capacity.max(server.report.load)),
            is_overloaded: self.heartbeat.strain() > Strain::Calm,
            databases: databases.collect(),
        }
    }

    /// Those of this server's databases that have relays.
    pub fn relayed_databases(&self) -> Vec<(Name, Vec<RelayReport>)> {
        let of = |database| {
            let report = |Post { address, home, state, .. }: &Post| {
                let pool = self.groups.numbered(*home).map(|it| self.members.known_servers(&it));
                let server = pool.into_iter().flatten().find(|it| it.address == *address);
                RelayReport {
                    address: address.clone(),
                    state: *state,
                    cores: server.map(|it| it.relaying(database)),
                }
            };
            let name = self.owner(database)?.ownership().listing.name.clone();
            Some((name, self.rosters.get(database)?.posts.iter().map(report).collect()))
        };
        self.rosters.databases(Part::Owner).into_iter().filter_map(of).collect()
    }

    /// A row for `status` that names those of all servers that are overloaded. They are up, so it is not a failure.
    pub fn warning_of_overload(&self, all: &[Member]) -> Option<NodeStatus> {
        let is_overloaded = |it: &&Member| {
            it.report.headroom.is_some_and(|it| it.strain > Strain::Calm)
                && !self.members.is_silent(it, STALE)
        };
        let overloaded = Vec::from_iter(all.iter().filter(is_overloaded).map(|it| &*it.address));
        (!overloaded.is_empty()).then(|| NodeStatus {
            name: "warning".into(),
            role: "placement".into(),
            healthy: true,
            detail: format!("overloaded: {}", overloaded.join(", ")),
        })
    }

    /// [`Self::placement`] in one line.
    pub fn placement_in_words(&self) -> String {
        let ServerPlacement { load, capacity, databases, .. } = self.placement();
        let mut words =
            format!("databases: {}, requests a second: {}", databases.len(), self.heartbeat.load());
        if let Some(capacity) = capacity {
            words += &format!(", cores: {load:.2} of {capacity:.2}");
        }
        let relayed = self.relayed_databases();
        let serving =
            |relays: &[RelayReport]| relays.iter().filter(|it| it.state == PostState::Serving).count();
        if let Some((name, relays)) = relayed.iter().max_by_key(|(_, relays)| relays.len()) {
            words += &format!("; {name} has relays: {} of {} serving", serving(relays), relays.len());
        }
        if relayed.len() > 1 {
            words += &format!("; others with relays: {}", relayed.len() - 1);
        }
        if let count @ 1.. = self.rosters.databases(Part::Relay).len() {
            words += &format!("; databases that it relays: {count}");
        }
        match (
            self.heartbeat.strain(),
            databases.iter().max_by(|one, other| one.cores.total_cmp(&other.cores)),
        ) {
            (Strain::Calm, _) => {}
            (Strain::Starved, _) | (_, None) => words += "; overloaded: it gets too little processor time",
            (Strain::Overloaded | Strain::Saturated, Some(busiest)) => {
                words += &format!("; overloaded, most of all by {}", busiest.name);
            }
        }
        let moved = databases.iter().filter_map(|it| Some((it.came, &it.name, it.why.as_ref()?))).max();
        if let Some((came, name, why)) = moved {
            let ago = Duration::from_micros(self.clock.wall().0.saturating_sub(came.0));
            if ago < NEWS_FOR {
                words += &format!("; {name} came {} s ago: {why}", ago.as_secs());
            }
        }
        words
    }
}
