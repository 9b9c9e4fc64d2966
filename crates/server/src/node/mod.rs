//! A page server without its sockets: its parts, put together, and its chores.

mod continuity;
mod gaps;
pub(crate) mod handler;
mod recent_changes;
mod session;
#[cfg(test)]
pub mod tests;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use pagefold_format::DatabaseId;
use pagefold_history::{Archive, Clock, Options};
use pagefold_protocol::{ProtocolVersion, Refusal};
use pagefold_store::{PackStore, unhurried};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tracing::{Instrument, debug_span};

use self::gaps::Gaps;
pub use self::session::ClientSession;
use crate::access::tenant::Tenants;
use crate::admin::actions::Actions;
use crate::admin::caches::Caches;
use crate::admin::examiner::Examiner;
use crate::admin::fullness::CellSpace;
use crate::admin::retirement::keep_deleting_late_copies;
use crate::clocks::trusted_clock::Clocks;
use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::{Marker, Upgrade};
use crate::naming::catalog::Catalog;
use crate::naming::names::Recent;
use crate::owner::{Owner, TurnSettings};
use crate::ownership::owner_table::OwnerTable;
use crate::ownership::roster::{Part, Rosters};
use crate::ownership::{
    Acquired, Handovers, Planner, Quarantine, Standbys, keep_answering_release_requests,
    keep_reading_arrivals, keep_reading_letters, keep_relays, keep_standbys,
};
use crate::peers::heartbeat::Heartbeat;
use crate::peers::members::{HEARTBEAT, Members};
use crate::peers::upgrade::{OldestRunning, Upgrader};
use crate::provenance::identity::Run;
use crate::provenance::marks::Marked;
use crate::provenance::newcomers::Newcomer;
use crate::provenance::restarts::Restarts;
use crate::provenance::seeding::Seeder;
use crate::recovery::{
    Backups, Borrowers, Calls, Contacts, Suspensions, Watermarks, fold_for, keep_listening,
};
use crate::region::{KeptTies, Region};
use crate::relay::Relays;

const BEATS_BETWEEN_GROUP_LISTS: u32 = 20;

/// One server's state.
pub struct Node {
    pub address: String,
    /// The address of the supervisor that started this server, if one did.
    pub supervisor: Option<String>,
    pub run: Run,
    pub groups: Arc<Groups>,
    /// Says whether this release's new records and features may be used.
    pub upgrade: Upgrade,
    pub archive: Arc<Archive>,
    pub actions: Actions,
    /// Its time of day is only ever shown, or used as advice.
    pub clock: Arc<dyn Clock>,
    pub members: Arc<Members>,
    pub owners: Arc<OwnerTable>,
    pub relays: Relays,
    pub heartbeat: Arc<Heartbeat>,
    pub clocks: Clocks,
    pub planner: Arc<Planner>,
    pub handovers: Handovers,
    pub backups: Backups,
    pub region: Arc<Region>,
    pub recent: Recent,
    pub catalog: Arc<Catalog>,
    pub seeder: Seeder,
    pub turns: TurnSettings,
    pub tenants: Tenants,
    pub quarantine: Quarantine,
    pub acquired: Acquired,
    pub borrowers: Borrowers,
    pub calls: Calls,
    pub standbys: Arc<Standbys>,
    pub rosters: Rosters,
    /// Its pack store, if that is checked for being the cluster's.
    pub marked: Arc<OnceLock<Arc<Marked>>>,
    restarts: Arc<Restarts>,
    pub examiner: OnceLock<Examiner>,
    gaps: Gaps,
    oldest_running: OldestRunning,
    client_sessions: AtomicU64,
    /// When the chores last went through all owners.
    last_tick: watch::Sender<Option<Instant>>,
}

impl Node {
    pub fn new(
        address: String,
        supervisor: Option<String>,
        groups: Arc<Groups>,
        home: Arc<Group>,
        packs: Arc<dyn PackStore>,
        options: Options,
        turns: TurnSettings,
    ) -> Arc<Self> {
        let placed = groups.clone();
        let placement =
            move |id| placed.known(id).expect("a database is opened through its group").store.clone();
        let all = groups.clone();
        let every_store = move || {
            let all = all.clone();
            async move {
                all.every_store().await.map_err(|why| pagefold_history::Error::Unavailable(why.to_string()))
            }
        };
        let own_clock = options.clock.clone();
        let logged_fork =
            Actions::new(groups.clone(), packs.clone(), move || own_clock.wall()).into_logged_fork();
        let known = groups.clone();
        let restarts = Arc::<Restarts>::default();
        let (watched, restarted) = (restarts.clone(), groups.clone());
        let last_restart = move |id| {
            let (restarts, group) = (watched.clone(), restarted.known(id));
            async move { restarts.last(&*group?).await }.boxed()
        };
        let options = Options {
            last_restart: Arc::new(last_restart),
            every_store: Some(Arc::new(move || Box::pin(every_store()))),
            is_out_of_reach: Arc::new(move |group| {
                known.numbered(group).is_none() && known.numbers().contains(&group)
            }),
            logged_fork,
            ..options
        };
        let (clock, archive) =
            (options.clock.clone(), Archive::new(Arc::new(placement), packs.clone(), options));
        let members = Arc::new(Members::new(home, clock.clone(), archive.clone()));
        let owners = Arc::new(OwnerTable::new(address.clone()));
        let planner =
            Arc::new(Planner { address: address.clone(), groups: groups.clone(), members: members.clone() });
        let heartbeat = Arc::new(Heartbeat::new(
            address.clone(),
            groups.clone(),
            members.clone(),
            owners.clone(),
            archive.cache_bytes(),
        ));
        let catalog = Arc::new(Catalog::new(groups.clone()));
        let dater = archive.clone();
        let marked = Arc::<OnceLock<_>>::default();
        Arc::new(Self {
            borrowers: Borrowers::new(groups.clone(), archive.clone()),
            seeder: Seeder::new(groups.clone(), catalog.clone(), archive.clone(), marked.clone()),
            clocks: Clocks {
                address: address.clone(),
                groups: groups.clone(),
                members: members.clone(),
                archive: archive.clone(),
                clock: clock.clone(),
            },
            handovers: Handovers::new(planner.clone(), owners.clone(), heartbeat.clone()),
            standbys: Standbys::new(planner.clone(), owners.clone(), archive.clone()).into(),
            backups: Backups::new(groups.clone(), clock.clone()),
            region: Region::new(groups.clone()).into(),
            run: Run::new(address.clone(), groups.clone(), members.clone()),
            actions: Actions::new(groups.clone(), packs, move || dater.trusted_clock().date()),
            address,
            supervisor,
            upgrade: groups.upgrade(),
            groups,
            members,
            owners,
            relays: Relays::default(),
            heartbeat,
            planner,
            clock,
            recent: Recent::default(),
            catalog,
            archive,
            turns,
            tenants: Tenants::default(),
            quarantine: Quarantine::default(),
            calls: Calls::default(),
            rosters: Rosters::default(),
            acquired: Acquired::default(),
            marked,
            restarts,
            examiner: OnceLock::new(),
            gaps: Gaps::default(),
            oldest_running: OldestRunning::default(),
            client_sessions: AtomicU64::new(0),
            last_tick: watch::Sender::new(None),
        })
    }

    /// A database's owner, if it is here and serving.
    pub fn owner(&self, database: DatabaseId) -> Option<Arc<Owner>> {
        self.owners.get(database)
    }

    fn allow_short_terms_if_useful(&self) {
        if self.planner.has_fast_failover() {
            self.groups.conditions().allow_short_terms();
        }
    }

    /// What this server is doing, in words, or what is wrong with it.
    pub fn describe(&self) -> Result<String, Refusal> {
        self.owners.accepting()?;
        self.run.health()?;
        self.groups
            .all()
            .iter()
            .filter_map(|group| group.leases.own())
            .try_for_each(|lease| lease.health())?;
        let warning =
            self.examiner.get().and_then(|it| it.warning.as_ref()).map(|it| format!("; warning: {it}"));
        Ok(self.placement_in_words() + &warning.unwrap_or_default())
    }

    /// Tells the cluster of this server, and learns of other groups. The last server to be upgraded says so.
    pub async fn announce(&self) -> Result<(), Refusal> {
        let first = self.groups.first();
        if first.records.learn_stage().await? == Marker::NONE {
            // A group that is silent must not keep this server from starting.
            _ = self.groups.learn_stage().await;
            first.records.catch_up().await?;
        }
        self.groups.refresh().await?;
        self.upgrader().reach_oldest().await?;
        self.heartbeat.report(self.standbys.follows()).await?;
        if !self.upgrade.is_complete(ProtocolVersion::CURRENT) {
            match self.upgrader().try_to_complete().await {
                Ok(()) => {}
                // A new cluster that took its first database now would have to wait, as if old servers were stopping.
                Err(refusal @ Refusal::Later(_)) => return Err(refusal),
                Err(refusal) => tracing::debug!(%refusal, "left the upgrade for later"),
            }
        }
        self.allow_short_terms_if_useful();
        Ok(())
    }

    /// Fails unless every server has `release`. In a cluster that has just started, this one may not have heard yet.
    pub async fn require_upgrade(&self, release: ProtocolVersion, feature: &str) -> Result<(), Refusal> {
        if !self.upgrade.is_complete(release) {
            self.announce().await?;
        }
        self.upgrade.require(release, feature)
    }

    pub fn upgrader(&self) -> Upgrader<'_> {
        Upgrader {
            upgrade: &self.upgrade,
            groups: &self.groups,
            members: &self.members,
            oldest: &self.oldest_running,
            address: &self.address,
        }
    }

    /// Does the chores until it is cancelled.
    pub async fn keep_house(self: Arc<Self>) {
        let Self { groups, owners, archive, .. } = &*self;
        let (upgrader, watermarks) = (self.upgrader(), Watermarks { groups, owners, archive });
        let may_take_over_in = || {
            let followed = self.standbys.follows().into_iter().filter_map(|(id, _)| groups.known(id));
            followed.chain([self.members.home.clone()]).collect()
        };
        let relayed = || {
            let uplinks =
                self.rosters.databases(Part::Relay).into_iter().filter_map(|it| self.relays.uplink(it));
            uplinks.map(|it| it.served.clone()).collect()
        };
        let chores = [
            ("upgrade", upgrader.keep_trying().boxed()),
            ("action_log", self.actions.keep_archiving().boxed()),
            ("tick", self.keep_ticking().boxed()),
            ("recent_changes", recent_changes::keep_bounding(owners).boxed()),
            ("heartbeat", unhurried(self.keep_reporting()).boxed()),
            ("news", self.heartbeat.keep_telling_news(|| self.standbys.follows()).boxed()),
            ("headroom", self.heartbeat.keep_measuring(relayed).boxed()),
            ("planner", unhurried(self.planner.keep_planning(archive.pack_store())).boxed()),
            ("arrivals", keep_reading_arrivals(groups, owners).boxed()),
            ("orphans", self.keep_patrolling().boxed()),
            ("working_copies", self.keep_ending_working_copies().boxed()),
            ("logs", self.keep_logs_moving().boxed()),
            ("witness", unhurried(self.seeder.keep_watching(self.members.home.number == 0)).boxed()),
            (
                "echoes",
                crate::provenance::echoes::keep_complete(
                    &self.groups,
                    &self.catalog,
                    self.members.home.number == 0,
                )
                .boxed(),
            ),
            ("appointments", keep_standbys(&self.handovers).boxed()),
            ("announcements", unhurried(self.standbys.keep_looking()).boxed()),
            ("relays", keep_relays(&self.handovers, &self.rosters).boxed()),
            ("letters", unhurried(keep_reading_letters(&self)).boxed()),
            ("release_requests", keep_answering_release_requests(&self).boxed()),
            ("watermarks", unhurried(watermarks.keep_raising()).boxed()),
            ("recoveries", keep_listening(groups, archive, owners).boxed()),
            ("region", self.region.keep_watching(&self.members.home).boxed()),
            ("ties", KeptTies::of(&self).keep_ties_stored().boxed()),
            ("restarts", self.restarts.keep_watching(may_take_over_in).boxed()),
            ("contact", Contacts::of(&self).keep_contact().boxed()),
            ("suspensions", unhurried(Suspensions::of(&self).keep_to_suspensions()).boxed()),
            ("space", CellSpace::of(&self).keep_sampling_space().boxed()),
            ("late_copies", keep_deleting_late_copies(archive, self.members.home.number).boxed()),
            ("caches", Caches::of(&self).keep_cache_noted().boxed()),
            ("newcomer", Newcomer::new(&self.groups, &self.heartbeat.cache).settle_in().boxed()),
            ("disk_cache", archive.keep_disk_tidy().boxed()),
            ("clocks", self.clocks.keep_comparing().boxed()),
            (
                "witnesses",
                crate::clocks::witnesses::keep_confirming(&self.address, &self.members, archive).boxed(),
            ),
        ];
        // A log at the debug level says which chore each line comes from.
        join_all(chores.map(|(name, chore)| chore.instrument(debug_span!("chore", name)))).await;
    }

    async fn keep_ticking(&self) {
        loop {
            sleep(Duration::from_secs(1)).await;
            self.allow_short_terms_if_useful();
            self.gaps.recount(&self.owners.serving());
            self.owners.tick();
            self.relays.tick();
            self.last_tick.send_replace(Some(Instant::now()));
        }
    }

    /// Returns unless the chores have come to a stop. They share one task, which takes each owner's lock every second.
    pub async fn see_chores_run(&self) {
        let is_fresh = |tick: &Option<Instant>| tick.is_none_or(|it| it.elapsed() < Duration::from_secs(5));
        _ = self.last_tick.subscribe().wait_for(is_fresh).await;
    }

    async fn keep_reporting(&self) {
        loop {
            // The jitter keeps servers that started together from reporting in step.
            sleep(HEARTBEAT.mul_f64(0.75 + fastrand::f64() / 2.0)).await;
            let reported = self.heartbeat.report(self.standbys.follows()).await;
            match reported.and(self.members.refresh(&self.members.home).await) {
                Ok(()) => self.clocks.hear_sample(),
                Err(refusal) => tracing::debug!(%refusal, "could not report to the cluster"),
            }
            // Every server asks the first group this, so each does it seldom. A failure can wait as long.
            if fastrand::u32(..BEATS_BETWEEN_GROUP_LISTS) == 0 {
                let _ = self.groups.refresh().await;
            }
        }
    }

    /// Gives up every database, so that others can take them at once.
    pub async fn drain(&self) {
        self.owners.close();
        let hand_over = async {
            self.handovers.hand_over_active().await;
            let owners = self.owners.serving();
            self.handovers.retire_for_shutdown().await;
            (owners, join_all(self.groups.all().iter().map(|group| group.leases.surrender())).await)
        };
        let (left, (owners, surrendered)) = tokio::join!(self.heartbeat.leave(), hand_over);
        if let Some(refusal) = surrendered.into_iter().chain([left]).find_map(Result::err) {
            tracing::warn!(%refusal, "left without saying so; others will wait for the lease to run out");
        }
        fold_for(owners).await;
        pagefold_history::finish_puts(&self.archive).await;
        tokio::join!(
            Contacts::of(self).remove_contact(),
            futures::future::OptionFuture::from(self.marked.get().map(|it| it.stamp()))
        );
    }

    /// Stops at once, and tells nobody.
    pub fn halt(&self) {
        self.owners.close();
        self.owners.all().iter().for_each(|owner| owner.stop());
        self.relays.halt();
        for group in self.groups.all() {
            group.leases.abandon();
        }
    }
}
