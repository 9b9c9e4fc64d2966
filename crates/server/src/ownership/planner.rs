//! Gathering what [`placement`] decides by.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use pagefold_format::DatabaseId;
use pagefold_protocol::Refusal;

use crate::groups::{Group, Groups};
use crate::members::{Member, Members};
use crate::placement::{self, Database, Plan, Pressure, Server, Servers, Situation, Unsampled};

/// A server that may be given a database.
pub struct Successor {
    pub address: String,
    /// The group in which it reports.
    pub home: Arc<Group>,
}

/// This server, and what it can find out about the others.
pub struct Planner {
    pub address: String,
    pub groups: Arc<Groups>,
    pub members: Arc<Members>,
}

impl Planner {
    /// Plans for some databases, and samples the server pools that this turns out to need.
    pub async fn plan(&self, pressure: Pressure, databases: Vec<(DatabaseId, Situation)>) -> Plan {
        let describe = |(id, situation)| Database { id, group: self.groups.number_of(id), situation };
        let databases = Vec::from_iter(databases.into_iter().map(describe));
        let mut servers = Servers {
            own_address: self.address.clone(),
            home: self.members.home.number,
            pressure,
            any_group: fastrand::choice(self.groups.all()).expect("there is a first group").number,
            pools: BTreeMap::new(),
            seed: fastrand::u64(..),
        };
        loop {
            let number = match placement::plan(&servers, &databases) {
                Ok(plan) => return plan,
                Err(Unsampled(number)) => number,
            };
            let pool = match self.groups.numbered(number) {
                Some(group) => self.members.server_pool(&group).await,
                None => Vec::new(),
            };
            servers.pools.insert(number, pool.into_iter().map(server_of).collect());
        }
    }

    /// The server that one database should be given, as its owner or as its standby.
    pub async fn choose(&self, database: DatabaseId, situation: Situation) -> Option<Successor> {
        let step = self.plan(Pressure::Calm, vec![(database, situation)]).await.steps.pop()?;
        Some(Successor { address: step.server, home: self.groups.numbered(step.home)? })
    }

    /// The server with this address, if it has reported lately.
    pub async fn find_successor(&self, address: &str) -> Result<Option<Successor>, Refusal> {
        let (groups, mut failure) = (self.groups.all(), None);
        let answers = join_all(groups.iter().map(|group| self.members.is_reporting(group, address))).await;
        for (home, answer) in groups.into_iter().zip(answers) {
            match answer {
                Ok(true) => return Ok(Some(Successor { address: address.into(), home })),
                Ok(false) => {}
                Err(refusal) => failure = Some(refusal),
            }
        }
        failure.map_or(Ok(None), Err)
    }

    /// Whether another server may be there to take over.
    pub fn has_fast_failover(&self) -> bool {
        !self.groups.are_private() || self.members.addresses().len() > 1
    }
}

fn server_of(Member { address, load, is_starved, databases, .. }: Member) -> Server {
    Server { address, load, databases, is_starved }
}
