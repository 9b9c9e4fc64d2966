//! Gathering the size and the load of many databases, with one request to each of their servers.

use std::collections::{BTreeMap, BTreeSet};

pub use pagefold_protocol::admin::Usage;
use pagefold_protocol::admin::{self, Cluster, Manage};
pub use pagefold_protocol::usage::{Cost, Costs, Load, MOST_STATEMENTS};
use pagefold_protocol::{Answer, Name};

use crate::admin::{PROBES_AT_ONCE, for_each};
use crate::{Admin, Error};

/// By each database's name, its owner's address and its usage.
pub type Usages = BTreeMap<Name, (String, Usage)>;

impl Admin {
    /// What these servers say of their databases whose names start with `prefix`. One that is down adds none.
    pub fn usage_on(&self, servers: &[String], prefix: &str) -> Usages {
        let ask = |server: &str| match self.ask_server(server, Cluster::Usage(prefix.into())) {
            Some(Ok(admin::Answer::Usage(all))) => all,
            _ => Vec::new(),
        };
        let by_name = |(server, all): (&String, Vec<Usage>)| {
            Vec::from_iter(all.into_iter().map(|it| (it.activity.name.clone(), (server.clone(), it))))
        };
        servers.iter().zip(for_each(servers, ask)).flat_map(by_name).collect()
    }

    /// The same of the servers that own these databases, for any token. It lacks one whose owner can't be reached.
    pub fn usage_of(&self, names: &[Name], prefix: &str) -> Usages {
        let (mut found, mut names) = (Usages::new(), names.iter());
        loop {
            let lacking = names.by_ref().filter(|name| !found.contains_key(name)).map(Name::to_string);
            let lacking = Vec::from_iter(lacking.take(PROBES_AT_ONCE));
            if lacking.is_empty() {
                return found;
            }
            let ask = |name: &str| match self.manage(name, Manage::Usage) {
                Ok(Answer::Admin(admin::Answer::OwnUsage(owner, usage, _))) => Some((owner, usage)),
                _ => None,
            };
            let answers = Vec::from_iter(for_each(&lacking, ask).into_iter().flatten());
            let asked = BTreeSet::from_iter(found.values().map(|(owner, _)| owner.clone()));
            let owners = BTreeSet::from_iter(answers.iter().map(|(owner, _)| owner.clone()));
            found.extend(self.usage_on(&Vec::from_iter(&owners - &asked), prefix));
            found.extend(answers.into_iter().map(|it| (it.1.activity.name.clone(), it)));
        }
    }

    /// One database's usage, and what its clients have said of their statements.
    pub fn statement_costs(&self, name: &str) -> Result<(Usage, Costs), Error> {
        match self.manage(name, Manage::Usage)? {
            Answer::Admin(admin::Answer::OwnUsage(_, usage, costs)) => Ok((usage, costs)),
            _ => Err(Error::unexpected_answer()),
        }
    }
}
