//! Ownership follows load: a busy server hands databases to a quieter one.
//!
//! It never moves its busiest, which would only stall the most clients and take the problem along. It moves
//! the others away, and so a hot database gets room. A move costs a stall and a cold cache, so it waits until
//! the difference has lasted.
//!
//! A server is *starved* if its threads are late for over a third of the time though it uses little processor time: something else has its cores.
//! It says so in its reports, and so is given no databases, and then hands its own to servers that are not starved. If all
//! are, nothing moves.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use rustix::time::{ClockId, clock_gettime};

use super::OwnershipState;
use super::lag::Lag;
use crate::manage::pack_store_trouble;
use crate::members::Member;
use crate::node::Node;
use crate::owner::{Owner, Suspension};

/// How long one round waits for reservations in all. The server's next report to the cluster waits too.
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(1);
/// How long it waits for the pack store to show that it is up.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A gap smaller than this, in requests a second, is not worth a cold cache.
const MIN_GAP: u64 = 2000;
const MAX_MOVES: usize = 8;
/// For how many heartbeats in a row a server must be among the busy ones. When load rises everywhere, each
/// sees its own rise before it hears of the others'.
const BUSY_BEATS: u32 = 3;
/// A server that uses less of a core than this delays nobody, however much less the others use. It is not a part
/// of all its cores, since one reactor can be the limit.
const BUSY_CORES: f64 = 0.5;
/// One that is often late, and yet uses less than this, is not late for work of its own.
const STARVED_CORES: f64 = 0.25;
/// A pause makes a server late for two heartbeats at most.
const BEATS_UNTIL_STARVED: u32 = 3;
/// By then any server that was starved along with it has said so.
const BEATS_UNTIL_LEAVING: u32 = BEATS_UNTIL_STARVED + 4;
/// A starved server keeps a database that it was handed less than this long ago. Under a small quota of processor
/// time it is the database that starves its owner, and would starve the next one too. That is no reason to keep one
/// which came when the server was late already.
const SHORTEST_STAY: Duration = Duration::from_secs(600);

/// What is carried from one heartbeat to the next.
#[derive(Default)]
pub struct Strain {
    cpu_time: Duration,
    /// How many cores the process has used in the last period.
    cores: f64,
    busy_beats: u32,
    starved_beats: u32,
    /// Whether the last period was like those of a starved server.
    pub was_late: bool,
}

impl Strain {
    /// Takes stock of the period that has just ended.
    pub fn measure(&mut self, period: Duration, lag: &Lag) {
        let before = self.cpu_time;
        self.cpu_time = clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative");
        self.cores = self.cpu_time.saturating_sub(before).div_duration_f64(period);
        self.was_late = lag.take_punctual_time() < period * 2 / 3 && self.cores < STARVED_CORES;
        // Even a starved server has a good period now and then.
        let beats = self.starved_beats.saturating_add_signed(if self.was_late { 1 } else { -1 });
        self.starved_beats = beats.min(BEATS_UNTIL_LEAVING);
    }

    pub fn is_starved(&self) -> bool {
        self.starved_beats >= BEATS_UNTIL_STARVED
    }
}

impl Node {
    /// Hands over some databases if this server is starved, or is busy and another has much less to do. `loads` are in
    /// requests a second.
    pub async fn balance(&self, loads: Vec<(Arc<Owner>, u64)>, strain: &mut Strain) {
        if strain.starved_beats >= BEATS_UNTIL_LEAVING {
            return self.hand_over_busiest(loads).await;
        }
        let (is_busy, busy_beats) = (strain.cores > BUSY_CORES, &mut strain.busy_beats);
        let successor = if is_busy && loads.len() > 1 { self.find_less_busy_server().await } else { None };
        *busy_beats = if successor.is_some() { *busy_beats + 1 } else { 0 };
        let Some(successor) = successor.filter(|_| *busy_beats >= BUSY_BEATS) else { return };
        let deadline = Instant::now() + HOLDERS_TIMEOUT;
        for owner in moves(loads, successor.load) {
            *busy_beats = 0;
            if !self.hand_over_by(deadline, &owner, &successor.address).await {
                return;
            }
        }
    }

    async fn hand_over_busiest(&self, mut loads: Vec<(Arc<Owner>, u64)>) {
        loads.retain(|(owner, _)| !self.has_received_within(owner.ownership().listing.id, SHORTEST_STAY));
        loads.sort_by_key(|(_, load)| std::cmp::Reverse(*load));
        let (deadline, avoid) = (Instant::now() + HOLDERS_TIMEOUT, [self.address.clone()]);
        for (owner, _) in loads.into_iter().filter(|(owner, _)| owner.is_serving()).take(MAX_MOVES) {
            let database = owner.ownership().listing.id;
            let group = self.groups.known(database).unwrap_or_else(|| self.members.home.clone());
            let Some(successor) = self.members.choose(&group, database, &avoid).await else { return };
            if successor.is_starved() || !self.hand_over_by(deadline, &owner, &successor.address).await {
                return;
            }
        }
    }

    /// Hands a database over, unless a reservation on it lasts past `deadline`. Says whether to go on with others.
    async fn hand_over_by(&self, deadline: Instant, owner: &Arc<Owner>, successor: &str) -> bool {
        let database = &owner.ownership().listing.name;
        // It may be served from memory here, while a takeover needs the pack store.
        let Some(group) = self.groups.known(owner.ownership().listing.id) else { return true };
        if let Some(trouble) = pack_store_trouble(self.archive.pack_store(), &[group], PROBE_TIMEOUT).await {
            tracing::info!(%database, why = trouble.detail, "not handed over, since the pack store is unwell");
            return false;
        }
        let suspension = Suspension::of(owner);
        if !suspension.outlasts_holders(deadline.saturating_duration_since(Instant::now())).await {
            tracing::info!(%database, "not handed over, since a transaction keeps its lock");
            return true;
        }
        let released =
            self.release(owner, OwnershipState::Vacant { successor: Some(successor.into()) }).await;
        match &released {
            Ok(true) => tracing::info!(%database, to = successor, "handed over"),
            Ok(false) => tracing::info!(%database, "not handed over, since it was no longer this server's"),
            Err(refusal) => tracing::warn!(%database, %refusal, "could not hand over"),
        }
        released.is_ok()
    }

    /// A server with much less to do: of this one's server pool if most of that has, or else of another server pool.
    async fn find_less_busy_server(&self) -> Option<Member> {
        let own = self.load();
        if own < MIN_GAP {
            return None;
        }
        let other_group = fastrand::choice(self.groups.all()).expect("there is a first group");
        for group in [&self.members.home, &other_group] {
            let mut server_pool = self.members.server_pool(group).await;
            server_pool.retain(|member| member.address != self.address);
            let everyone = server_pool.len();
            server_pool.retain(|member| is_far_below(member.load, own));
            if !server_pool.is_empty() && 2 * server_pool.len() >= everyone {
                // The quieter of two, since every busy server would pick the same quietest.
                fastrand::shuffle(&mut server_pool);
                return server_pool.into_iter().take(2).min_by_key(|member| member.load);
            }
        }
        None
    }
}

fn is_far_below(other: u64, own: u64) -> bool {
    own.saturating_sub(other) >= MIN_GAP.max(own / 3)
}

/// Which databases to give a server whose load is `other`.
fn moves<T>(mut loads: Vec<(T, u64)>, other: u64) -> Vec<T> {
    let own: u64 = loads.iter().map(|(_, load)| load).sum();
    if !is_far_below(other, own) {
        return Vec::new();
    }
    loads.sort_by_key(|(_, load)| std::cmp::Reverse(*load));
    let (gap, mut given, mut chosen) = (own - other, 0, Vec::new());
    for (database, load) in loads.into_iter().skip(1) {
        // Giving up half of the gap would level the two, but reports are a little old and others give too.
        // One database may be larger, or two hot ones would never part.
        let room = if chosen.is_empty() { gap * 2 / 3 } else { gap / 3 };
        if load > gap / 200 && given + load <= room && chosen.len() < MAX_MOVES {
            given += load;
            chosen.push(database);
        }
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_database_stays_and_its_neighbours_leave() {
        let loads = vec![("idle", 0), ("warm", 3000), ("hot", 90_000), ("mild", 900)];
        assert_eq!(moves(loads, 1000), ["warm", "mild"]);
    }

    #[test]
    fn two_hot_databases_part() {
        assert_eq!(moves(vec![("a", 21_000), ("b", 20_000), ("c", 500)], 3000), ["b"]);
    }

    #[test]
    fn nothing_moves_if_it_would_only_move_back() {
        assert!(moves(vec![("a", 5000), ("b", 5000)], 5000).is_empty());
        assert!(moves(vec![("a", 900), ("b", 500), ("c", 100)], 0).is_empty());
        assert!(moves(vec![("a", 90_000)], 0).is_empty());
    }
}
