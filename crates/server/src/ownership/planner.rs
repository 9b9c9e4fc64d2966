//! Gathering what [`placement`](crate::placement) decides by, and passing its plan on to the owners.
//!
//! A pool's planner is the first of its largest servers that is reporting and not starved. All see that from the same reports,
//! so it takes no write. Two that plan at once for a moment cost a needless move at worst, and with none nothing moves.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::DatabaseId;
use pagefold_protocol::Refusal;
use pagefold_store::PackStore;
use tokio::time::{Instant, sleep, timeout};

use super::inbox::{self, Subject};
use crate::admin::manage::pack_store_trouble;
use crate::commit_store::groups::{Group, Groups};
use crate::peers::members::{HEARTBEAT, LONGEST_BEAT, Members, QUICK_BEAT};
use crate::placement::{Demand, Plan, Server, ServerKey, Step, Task, choice, host};

const PLAN_EVERY: Duration = Duration::from_secs(1);
/// Too few for both a busy database and etcd's leader.
const FEW_CORES: f32 = 2.0;
/// How many other pools a planner looks at in one round, for each of its two reasons to.
const OTHER_POOLS: usize = 3;
/// A cell that is down holds up another's round for no longer than this.
const TO_READ_OTHER_POOL: Duration = Duration::from_millis(500);
/// How long a move waits for the pack store to show that it is up.
const TO_PROBE: Duration = Duration::from_secs(3);

/// A server that may be given a database.
#[derive(Clone)]
pub struct Successor {
    pub address: String,
    /// The group in which it reports.
    pub home: Arc<Group>,
}

impl Successor {
    pub fn key(&self) -> ServerKey {
        ServerKey::new(self.home.number, &self.address)
    }
}

/// Whether etcd's leader or its host takes so much of a server's machine that a busy database would be slow to catch up there.
pub fn is_hindered(server: &Server) -> bool {
    !server.report.leads.is_empty() && server.cores() <= FEW_CORES || server.has_busy_host()
}

/// This server, and what it can find out about the others.
pub struct Planner {
    pub address: String,
    pub groups: Arc<Groups>,
    pub members: Arc<Members>,
}

impl Planner {
    /// Plans for this server's pool whenever that falls to it, until it is cancelled.
    pub async fn keep_planning(&self, packs: &dyn PackStore) {
        let (mut plan, began) = (Plan::new(self.members.home.has_funnels()), Instant::now());
        loop {
            sleep(PLAN_EVERY).await;
            if self.is_in_charge()
                && let Err(refusal) = self.plan_once(&mut plan, began.elapsed(), packs).await
            {
                tracing::debug!(%refusal, "could not plan");
            }
        }
    }

    pub fn is_in_charge(&self) -> bool {
        let pool = self.members.known_servers(&self.members.home);
        let first = pool.iter().min_by_key(|it| (it.is_starved, Reverse(it.cores() as u32), it.key));
        self.has_fast_failover() && first.is_some_and(|it| it.address == self.address)
    }

    async fn plan_once(&self, plan: &mut Plan, now: Duration, packs: &dyn PackStore) -> Result<(), Refusal> {
        let home = &self.members.home;
        // In a pool that is larger than a sample, many take themselves for the first until they have read all of it.
        self.members.read_whole(home).await?;
        if !self.is_in_charge() {
            return Ok(());
        }
        let mut servers = self.members.servers_heard_within(home, LONGEST_BEAT);
        let mut others =
            BTreeSet::from_iter(fastrand::choose_multiple(Plan::pools_of_guests(&servers), OTHER_POOLS));
        others.extend(Plan::pools_of_successors(&servers));
        if plan.needs_loan() {
            let all = self.groups.numbers().into_iter().filter(|number| *number != home.number);
            others.extend(fastrand::choose_multiple(all, OTHER_POOLS));
        }
        let others = Vec::from_iter(others.into_iter().filter_map(|number| self.groups.numbered(number)));
        join_all(others.iter().map(|it| timeout(TO_READ_OTHER_POOL, self.members.servers(it, HEARTBEAT))))
            .await;
        servers.extend(others.iter().flat_map(|it| self.members.servers_heard_within(it, LONGEST_BEAT)));

        let mut steps = plan.next_steps(now, home.number, &servers);
        // A database may be served from memory where it is, while its successor would need the pack store.
        let moved = steps.iter().filter(|it| it.task != Task::AppointStandby);
        let groups = BTreeSet::from_iter(moved.map(|it| self.groups.number_of(it.database)));
        for group in groups.into_iter().filter_map(|number| self.groups.numbered(number)) {
            if let Some(trouble) = pack_store_trouble(packs, std::slice::from_ref(&group), TO_PROBE).await {
                tracing::info!(group = group.number, why = trouble.detail, "moves wait for the pack store");
                let is_of_group = |it: &mut Step<'_>| self.groups.number_of(it.database) == group.number;
                steps.extract_if(.., is_of_group).for_each(|it| plan.withdraw(it.database));
            }
        }
        let send = async |Step { database, owner, other, task }: Step<'_>| {
            let order = Subject::Order { task, address: other.address.clone(), home: other.key.home };
            inbox::send(&Successor { address: owner.address.clone(), home: home.clone() }, database, order)
                .await
        };
        join_all(steps.into_iter().map(send)).await.into_iter().collect()
    }

    /// A server for a database that has no owner: of its group's pool, or else of ours.
    pub async fn choose_owner(&self, database: DatabaseId, avoid: &[String]) -> Option<String> {
        for group in self.groups.known(database).iter().chain([&self.members.home]) {
            let pool = self.members.servers(group, QUICK_BEAT).await;
            let cores = pool.iter().find_map(|it| it.demand(database)).map_or(0.0, |it| it.cores);
            if let Some(server) =
                choice::owner_for(database, cores, pool.iter().filter(|it| !avoid.contains(&it.address)))
            {
                return Some(server.address.clone());
            }
        }
        None
    }

    /// A standby for one of the databases of `owner`, which is this server. A third pool is asked only if the database's and
    /// ours have no other machine that is well.
    pub async fn choose_standby(
        &self,
        demand: &Demand,
        owner: &Server,
        avoid: Option<&str>,
    ) -> Option<Successor> {
        let any = fastrand::choice(self.groups.all()).expect("there is a first group").number;
        let (mut servers, mut asked) = (Vec::<Server>::new(), BTreeSet::new());
        for (number, is_spare) in [(demand.group, false), (owner.key.home, false), (any, true)] {
            let is_fit = |it: &Server| !it.is_starved && host(&it.address) != host(&self.address);
            if !(is_spare && servers.iter().any(is_fit))
                && let Some(group) = self.groups.numbered(number).filter(|_| asked.insert(number))
            {
                let pool = self.members.servers(&group, QUICK_BEAT).await;
                servers.extend(pool.into_iter().filter(|it| Some(&*it.address) != avoid));
            }
        }
        let standby = choice::standby_for(demand, owner, &servers)?;
        Some(Successor { address: standby.address.clone(), home: self.groups.numbered(standby.key.home)? })
    }

    /// The servers of some pools, from samples of up to this age. Any that had missed a report by then is left out.
    pub async fn servers_of(&self, homes: impl IntoIterator<Item = u16>, age: Duration) -> Vec<Server> {
        let homes = BTreeSet::from_iter(homes).into_iter().filter_map(|number| self.groups.numbered(number));
        let read = async |home: Arc<Group>| {
            _ = timeout(TO_READ_OTHER_POOL, self.members.servers(&home, age)).await;
            self.members.servers_heard_within(&home, LONGEST_BEAT + age)
        };
        join_all(homes.map(read)).await.concat()
    }

    /// The best standby among a database's relays.
    pub async fn choose_among(
        &self,
        demand: &Demand,
        owner: &Server,
        relays: Vec<Successor>,
    ) -> Option<Successor> {
        let mut servers =
            self.servers_of(Vec::from_iter(relays.iter().map(|it| it.home.number)), HEARTBEAT).await;
        servers.retain(|server| relays.iter().any(|it| it.address == server.address));
        if !servers.iter().all(is_hindered) {
            servers.retain(|it| !is_hindered(it));
        }
        let standby = choice::standby_for(demand, owner, &servers)?;
        relays.into_iter().find(|it| it.address == standby.address)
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
