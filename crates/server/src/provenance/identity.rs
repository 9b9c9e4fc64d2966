//! Who this server is, and which others are of its cluster. See [`pagefold_protocol::identity`].
//!
//! A server draws a number as it starts, and notes that *run* in every group. A copy of the stores lacks the runs that
//! began after it was made, and the original lacks the copy's.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, ready, select_ok};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_protocol::Refusal;
use pagefold_protocol::identity::{Identity, Introduction, MOST_KNOWN, ServerId};
use pagefold_store::{Op, Write};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::{Key, bounded};
use crate::peers::members::{self, Members};
use crate::provenance::whereabouts::Whereabouts;

/// A client that has been idle through more restarts than this of every server that it knows starts again from its URL.
const RUNS_KEPT: usize = 16;
const MOST_REMEMBERED: usize = 4096;
/// Those who ask have shown no token yet, so they get no more of the commit store than this.
const INTRODUCTIONS_AT_ONCE: usize = 8;
const READS_AT_ONCE: usize = 4;
const PEERS_WATCHED: usize = 8;
/// A group that replaces a lost one has no runs. So the home is looked at this often, and one of the others in turn.
const LOOK_EVERY: Duration = Duration::from_secs(8);
/// A rival shows itself in every round, but not in step with this server's.
const RIVALRY_LASTS: Duration = LOOK_EVERY.saturating_mul(3);

/// The servers that have advertised one address.
#[derive(Default, Serialize, Deserialize)]
pub struct Runs {
    /// The machine and the socket of the last.
    place: String,
    /// Oldest first.
    runs: Vec<u64>,
}

/// One run of a server.
pub struct Run {
    id: ServerId,
    address: String,
    groups: Arc<Groups>,
    members: Arc<Members>,
    home: Arc<Group>,
    /// Runs that have been found in the commit store.
    peers: Cache<ServerId, ()>,
    introductions: Semaphore,
    /// The place of another server that has lately claimed the same address, and when it did.
    rival: Mutex<Option<(String, Instant)>>,
}

fn key(group: &Group, position: u64) -> Key<'_, Runs> {
    Key::new(&group.records, format!("run/{position:016x}"))
}

/// A damaged record is as good as none, since its server writes it again.
async fn read(group: &Group, position: u64) -> Result<Runs, Refusal> {
    match key(group, position).get().await {
        Err(Refusal::Damaged(_)) => Ok(Runs::default()),
        runs => runs.map(Option::unwrap_or_default),
    }
}

async fn forget_runs(group: &Group) -> Result<(), Refusal> {
    let all = Write { guards: Vec::new(), ops: vec![Op::Delete("run/".into().."run0".into())] };
    bounded(group.store.write(vec![all])).await.map(drop)
}

/// A group at new addresses may be a copy, whose original is stopped. So only a client's URL may lead to it.
///
/// This precedes every use of a group's runs, since the group may have been down when the server started.
pub async fn forget_if_moved(group: &Group, groups: &Groups, members: &Members) -> Result<(), Refusal> {
    if group.has_own_runs.get().is_some() {
        return Ok(());
    }
    let whereabouts = Whereabouts::of_etcd(group, "runs");
    let has_moved = || whereabouts.has_moved();
    // Another may have dealt with the move while the peers were watched.
    if has_moved().await? && !has_live_peer(group, members).await? && has_moved().await? {
        tracing::warn!("the commit store has moved, so clients must find this cluster by their URLs again");
        // Any other may be a copy too, at its old addresses. One that is down must hold nothing up.
        let others = groups
            .all()
            .into_iter()
            .filter(|it| it.number != group.number && it.has_own_runs.get().is_none());
        join_all(others.map(async |other| forget_runs(&other).await)).await;
        forget_runs(group).await?;
    }
    whereabouts.note().await?;
    _ = group.has_own_runs.set(());
    Ok(())
}

async fn has_live_peer(group: &Group, members: &Members) -> Result<bool, Refusal> {
    let mut pool = members::all(group).await?;
    pool.sort_by_key(|member| Reverse(member.reported));
    let watches = pool.iter().take(PEERS_WATCHED).map(|it| members.goes_on_reporting(group, &it.address));
    FuturesUnordered::from_iter(watches).try_any(ready).await
}

impl Run {
    pub fn new(address: String, groups: Arc<Groups>, members: Arc<Members>) -> Self {
        Self {
            id: ServerId { position: members::position(&address), run: fastrand::u64(..) },
            address,
            groups,
            home: members.home.clone(),
            members,
            peers: Cache::new(MOST_REMEMBERED),
            introductions: Semaphore::new(INTRODUCTIONS_AT_ONCE),
            rival: Mutex::default(),
        }
    }

    /// Makes this server's address its own, before it reports. [`Refusal::Invalid`] if a live server has it.
    ///
    /// A server's `place` is its machine and its socket. No two can have the same at once, so a restart need not wait.
    pub async fn claim_address(&self, place: &str) -> Result<(), Refusal> {
        let members = &self.members;
        if self.is_alone() {
            return members.forget_all_but(&self.address).await;
        }
        let last = read(&self.home, self.id.position).await?;
        if !last.runs.is_empty()
            && last.place != place
            && members.goes_on_reporting(&self.home, &self.address).await?
        {
            return Err(Refusal::Invalid(self.clash_with(&last.place)));
        }
        self.note_in(&self.home, place).await
    }

    /// For a server that starts without its home: notes it in any group that answers.
    pub async fn note_anywhere(&self, place: &str) -> Result<(), Refusal> {
        let groups = self.groups.all();
        select_ok(groups.iter().map(|group| self.note_in(group, place).boxed())).await.map(drop)
    }

    /// Keeps this run in every group, so that no group's outage makes it a stranger to the others' servers.
    pub async fn keep_noted(&self, place: &str) {
        let mut due = self.groups.all();
        for round in (self.id.position as u16 as usize..).take_while(|_| !self.is_alone()) {
            let noted = join_all(due.iter().map(|group| self.note_in(group, place))).await;
            let failed = due.into_iter().zip(noted).filter(|(_, noted)| noted.is_err());
            let all = self.groups.all();
            due = failed
                .map(|(group, _)| group)
                .chain([self.home.clone(), all[round % all.len()].clone()])
                .collect();
            due.sort_by_key(|group| group.number);
            due.dedup_by_key(|group| group.number);
            sleep(LOOK_EVERY).await;
        }
    }

    pub fn id(&self) -> ServerId {
        self.id
    }

    pub fn number(&self) -> u64 {
        self.id.run
    }

    /// For a server on a copy of a running cluster's stores: forgets the runs that were copied, so that the original's
    /// clients take the copy for a stranger. The copy's other servers note theirs again.
    pub async fn forget_copied(&self, place: &str) {
        tracing::warn!("the commit store is a copy of a running cluster's, whose clients will not be served");
        let forget = async |group: Arc<Group>| {
            while forget_runs(&group).await.is_err() || self.note_in(&group, place).await.is_err() {
                sleep(LOOK_EVERY).await;
            }
            self.peers.clear();
        };
        join_all(self.groups.all().into_iter().map(forget)).await;
    }

    /// Fails while another server advertises this one's address. Two can, if they started at once or one was paused.
    pub fn health(&self) -> Result<(), Refusal> {
        match &*self.rival.lock() {
            Some((place, seen)) if seen.elapsed() < RIVALRY_LASTS => {
                Err(Refusal::Unavailable(self.clash_with(place)))
            }
            _ => Ok(()),
        }
    }

    /// Tells a client who this is, and whether it is of the client's cluster.
    pub async fn answer(&self, Introduction { mut known, .. }: Introduction) -> Identity {
        known.truncate(MOST_KNOWN);
        Identity {
            server: self.id,
            address: self.address.clone(),
            is_alone: self.is_alone(),
            admits_nameless: false,
            // The store's own words are not for those who have shown no token.
            knows_any: self.knows_any(known).await.map_err(|_| "its commit store does not answer".into()),
        }
    }

    async fn knows_any(&self, servers: Vec<ServerId>) -> Result<bool, Refusal> {
        let is_remembered = || servers.iter().any(|it| *it == self.id || self.peers.get(it).is_some());
        if servers.is_empty() || self.is_alone() || is_remembered() {
            return Ok(is_remembered());
        }
        let _turn = self.introductions.acquire().await;
        if is_remembered() {
            return Ok(true);
        }
        let mut groups = self.groups.all();
        groups.sort_by_key(|group| group.number != self.home.number);
        let find = async |server: ServerId, group: Arc<Group>| {
            let runs = self.own_runs(&group, server.position).await?.runs;
            Ok::<_, Refusal>(runs.contains(&server.run).then_some(server))
        };
        let finds: Vec<_> = servers
            .iter()
            .flat_map(|server| groups.iter().map(|group| find(*server, group.clone()).boxed()))
            .collect();
        let mut answers = stream::iter(finds).buffer_unordered(READS_AT_ONCE);
        let mut verdict = None;
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Some(server)) => {
                    self.peers.insert(server, ());
                    return Ok(true);
                }
                Ok(None) => verdict = Some(Ok(false)),
                Err(refusal) => _ = verdict.get_or_insert(Err(refusal)),
            }
        }
        verdict.expect("there is a server and a group")
    }

    async fn own_runs(&self, group: &Group, position: u64) -> Result<Runs, Refusal> {
        forget_if_moved(group, &self.groups, &self.members).await?;
        read(group, position).await
    }

    async fn note_in(&self, group: &Group, place: &str) -> Result<(), Refusal> {
        let Runs { place: last_place, mut runs } = self.own_runs(group, self.id.position).await?;
        if runs.last() == Some(&self.id.run) {
            return Ok(());
        }
        if runs.contains(&self.id.run) {
            tracing::error!("{}", self.clash_with(&last_place));
            *self.rival.lock() = Some((last_place, Instant::now()));
            runs.retain(|run| *run != self.id.run);
        }
        runs.push(self.id.run);
        runs.drain(..runs.len().saturating_sub(RUNS_KEPT));
        key(group, self.id.position).set(Some(&Runs { place: place.into(), runs })).await
    }

    /// Whether the commit store is this process's alone. Any other server that it names is then an earlier run, or the
    /// original of which this is a copy.
    fn is_alone(&self) -> bool {
        self.home.records.is_exclusive()
    }

    fn clash_with(&self, place: &str) -> String {
        format!(
            "the server on {place} advertises {} too, and each needs an address that leads to it alone; \
             put a load balancer's address in PAGEFOLD_URL, and not in --advertise",
            self.address
        )
    }
}
