//! Seeing to it that each of a server's databases that is in use has a standby.
//!
//! A standby says in its reports what it follows, so one that is well costs its owner no traffic.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagefold_protocol::Refusal;
use tokio::time::{Instant, sleep};

use super::Handovers;
use super::inbox::{self, Subject};
use super::planner::{Successor, is_hindered};
use super::standby::{Duty, Standby};
use crate::ownership::owner_table::OwnerEntry;
use crate::peers::heartbeat::MOST_REPORTED;
use crate::peers::members::{LONGEST_BEAT, STALE};

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// How many of a server's databases, the busiest, are followed closely.
const MOST_FOLLOWED_CLOSELY: usize = 3;
/// The load of a quiet database jumps by up to so many requests a second.
const NOISE: u64 = 20;
/// When many databases come into use at once, so many of the quiet ones get a standby at each review.
const NEW_AT_ONCE: usize = 2;

/// What an owner remembers of its standby.
#[derive(Clone)]
pub struct Appointment {
    pub server: Successor,
    duty: Duty,
    made: Instant,
}

/// Does so until it is cancelled.
pub async fn keep_standbys(handovers: &Handovers) {
    loop {
        sleep(REVIEW_EVERY).await;
        if handovers.planner.has_fast_failover() && handovers.owners.accepting().is_ok() {
            let (mut duties, mut new) = (duties(handovers), 0..NEW_AT_ONCE);
            duties.retain(|(entry, duty)| {
                *duty != Some(Duty::Light) || entry.tracker.lock().standby.is_some() || new.next().is_some()
            });
            join_all(duties.iter().map(|(entry, duty)| review(handovers, entry, *duty))).await;
        }
    }
}

/// Each database that has a standby or should have one, and what that should do.
fn duties(Handovers { planner, owners, .. }: &Handovers) -> Vec<(Arc<OwnerEntry>, Option<Duty>)> {
    let busy_load = planner.groups.host().standby_load;
    let weigh = |entry: Arc<OwnerEntry>| {
        let tracker = entry.tracker.lock();
        let (duty, is_in_use) = (tracker.standby.as_ref().map(|it| it.duty), tracker.is_in_use());
        // What it has already counts double, or two with the same load would take turns.
        let load = tracker.load() << u32::from(duty > Some(Duty::Light));
        let rank = if duty.is_some() { 2 * tracker.load() + NOISE } else { load };
        (is_in_use || duty.is_some() || load >= busy_load).then(|| (entry.clone(), rank, load, is_in_use))
    };
    let mut all = Vec::from_iter(owners.lively_entries().into_iter().filter_map(weigh));
    all.sort_by_key(|(_, rank, ..)| std::cmp::Reverse(*rank));
    let decide = |(place, (entry, _, load, is_in_use))| match place {
        ..MOST_FOLLOWED_CLOSELY if load >= busy_load => (entry, Some(Duty::Close)),
        ..MOST_REPORTED if is_in_use => (entry, Some(Duty::Light)),
        _ => (entry, None),
    };
    all.into_iter().enumerate().map(decide).collect()
}

/// Appoints, replaces or dismisses a database's standby. What fails is tried again at the next review.
async fn review(handovers: &Handovers, entry: &OwnerEntry, duty: Option<Duty>) -> Result<(), Refusal> {
    let Ok(_appointing) = entry.appointing.try_lock() else { return Ok(()) };
    let (planner, current) = (&handovers.planner, entry.tracker.lock().standby.clone());
    let Some(duty) = duty else {
        return if current.is_some() { handovers.dismiss(entry).await } else { Ok(()) };
    };
    if let Some(Appointment { server, duty: given, made }) = &current {
        let pool = planner.members.servers(&server.home, LONGEST_BEAT).await;
        let report = pool.iter().find(|it| it.address == server.address).map(|it| &it.report);
        let is_following = report.is_some_and(|it| it.follows.iter().any(|(id, _)| *id == entry.id()));
        // After an outage of the commit store nobody has reported lately, and that says nothing of the standby.
        let is_excused = made.elapsed() < STALE && report.is_some() || !planner.members.is_in_touch();
        let relays = entry.tracker.lock().relays.clone();
        let is_in_place = relays.is_empty() || relays.iter().any(|it| it.address == server.address);
        if relays.len() > 1
            && pool.iter().any(|it| it.address == server.address && is_hindered(it))
            && let Some(other) = handovers.choose_standby(entry, None).await
            && planner
                .members
                .known_servers(&other.home)
                .iter()
                .any(|it| it.address == other.address && !is_hindered(it))
        {
            return handovers.appoint(entry, &other, duty).await;
        }
        if (is_following || is_excused) && is_in_place {
            return if *given == duty { Ok(()) } else { handovers.invite(entry, server, duty).await };
        }
    }
    match handovers.choose_standby(entry, current.as_ref().map(|it| &*it.server.address)).await {
        Some(successor) => handovers.appoint(entry, &successor, duty).await,
        None if current.is_some() => handovers.dismiss(entry).await,
        None => Ok(()),
    }
}

/// Whoever calls these holds [`OwnerEntry::appointing`].
impl Handovers {
    pub(super) async fn choose_standby(&self, entry: &OwnerEntry, avoid: Option<&str>) -> Option<Successor> {
        let demand = entry.tracker.lock().demand(&entry.owner, self.planner.groups.number_of(entry.id()));
        let (owner, relays) = (self.heartbeat.server(), entry.tracker.lock().relays.clone());
        if relays.is_empty() {
            return self.planner.choose_standby(&demand, &owner, avoid).await;
        }
        // A relay has the pages in memory, and the others are attached to it the sooner.
        self.planner.choose_among(&demand, &owner, relays).await
    }

    /// Gives the duty of a database's standby, if it has one, to another server.
    pub(super) async fn replace_standby(
        &self,
        entry: &OwnerEntry,
        server: &Successor,
    ) -> Result<(), Refusal> {
        let duty = entry.tracker.lock().standby.as_ref().map(|it| it.duty);
        let Some(duty) = duty else { return Ok(()) };
        self.appoint(entry, server, duty).await
    }

    /// Names a server in the standby record, and invites it.
    pub(super) async fn appoint(
        &self,
        entry: &OwnerEntry,
        server: &Successor,
        duty: Duty,
    ) -> Result<(), Refusal> {
        let group = self.planner.groups.of(entry.id()).await?;
        let nonce = entry.owner.ownership().nonce().ok_or(Refusal::NotOwner)?;
        let record = Standby { server: server.address.clone(), nonce, beats: 0, is_warm: false };
        Standby::replace(&group, entry.owner.ownership(), Some(&record)).await?;
        self.invite(entry, server, duty).await
    }

    async fn invite(&self, entry: &OwnerEntry, server: &Successor, duty: Duty) -> Result<(), Refusal> {
        inbox::send(server, entry.id(), Subject::Invitation(duty)).await?;
        // Not only once it is known to be warm, or it would lack the layers of the seconds in between.
        entry.owner.history().set_followed(true);
        entry.tracker.lock().standby =
            Some(Appointment { server: server.clone(), duty, made: Instant::now() });
        Ok(())
    }

    async fn dismiss(&self, entry: &OwnerEntry) -> Result<(), Refusal> {
        entry.owner.history().set_followed(false);
        Standby::replace(&*self.planner.groups.of(entry.id()).await?, entry.owner.ownership(), None).await?;
        entry.tracker.lock().standby = None;
        Ok(())
    }
}
