//! The commit store's groups. Each stands alone: a database's commits, its ownership record and its owner's lease are
//! all in one, so the loss of any other does not touch it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, join_all, select_ok};
use pagefold_format::{DatabaseId, Locator};
use pagefold_protocol::{ProtocolVersion, Refusal};
use pagefold_store::etcd::{Memo, Room};
use pagefold_store::{Checksummed, CommitStore, Etcd, StoreError, names};
use parking_lot::RwLock;
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::commit_store::keys::{Key, Records, Upgrade};
use crate::commit_store::log::Log;
use crate::commit_store::lookups::Lookups;
use crate::ownership::{Conditions, Leases, on_lease_thread, piggyback};

/// In the list of groups, this precedes the URLs of one whose packs are in a cell of its own. A server that has not
/// been told where that is must not use the group, and one of the previous release cannot.
const OWN_CELL: &str = "own cell ";
/// Has the random name of a group's [mark](crate::provenance::marks) in the pack store.
pub const MARK_KEY: &str = "pack-store";
/// All that one server sends to another whose lease it watches. No client starts with this byte, with TLS or without.
pub const WATCHING: u8 = b'?';
/// How many groups a server tries, if it has to start without the first or its home.
const GROUPS_TO_START_WITH: usize = 3;

/// The commit store's groups, in the same order on every server. The first also holds the catalog.
pub enum CommitStores {
    /// Stores in this process.
    Given(Vec<Arc<dyn CommitStore>>),
    /// Groups of etcd. A server learns of any further ones from the servers that name them.
    Etcd {
        /// Each group's client URLs.
        urls: Vec<String>,
        /// Unless supervisors run them, a folder of this server's, in which it notes how to know each again.
        memos: Option<PathBuf>,
    },
}

/// What a simulation replaces.
#[derive(Clone, Copy)]
pub struct Host {
    /// A clock that runs while the process is stopped and while the machine sleeps.
    pub uptime: fn() -> Duration,
    /// Starts a group's log writer.
    pub start_log: fn(Arc<dyn CommitStore>) -> Log,
    /// Starts the task that renews a lease.
    pub start_renewals: fn(BoxFuture<'static, ()>),
    /// Whether connections to a server's address are refused. If not, that server learns that it is watched.
    pub is_refusing: fn(String) -> BoxFuture<'static, bool>,
    /// The requests a second from which a database is worth a standby.
    pub standby_load: u64,
}

impl Host {
    pub const REAL: Self = Self {
        uptime: || clock_gettime(ClockId::Boottime).try_into().expect("uptime is not negative"),
        start_log: Log::on_own_thread,
        start_renewals: on_lease_thread,
        is_refusing: |address| Box::pin(is_refusing(address)),
        standby_load: 200,
    };
}

async fn is_refusing(address: String) -> bool {
    match names::connect(&address).await {
        // A proxy accepts a connection for a server that has died, and then closes it.
        Ok(mut socket) => socket.write_u8(WATCHING).await.is_err() || socket.read_u8().await.is_err(),
        Err(error) => error.kind() == io::ErrorKind::ConnectionRefused,
    }
}

/// What all of a server's groups have in common.
struct Common {
    host: Host,
    upgrade: Upgrade,
    conditions: Arc<Conditions>,
    memos: Option<PathBuf>,
}

/// One group, as this server uses it.
pub struct Group {
    pub number: u16,
    pub store: Arc<dyn CommitStore>,
    pub records: Records,
    pub leases: Leases,
    pub lookups: Lookups,
    /// Where this server reaches it, if it is in etcd.
    pub urls: Vec<String>,
    /// Is set once it is known to hold no [runs](crate::provenance::identity) that were copied from another cluster.
    pub has_own_runs: OnceLock<()>,
    etcd: Option<Arc<Etcd>>,
    /// The same store, over a connection that nothing else delays.
    log_store: Arc<dyn CommitStore>,
    log: OnceLock<Log>,
    host: Host,
}

impl Group {
    fn new(
        number: u16,
        urls: Vec<String>,
        etcd: Option<Arc<Etcd>>,
        stores: [Arc<dyn CommitStore>; 3],
        Common { host, upgrade, conditions, .. }: &Common,
    ) -> Arc<Self> {
        let [store, for_log, for_leases] = stores;
        let [for_log, for_leases] = piggyback::join([for_log, for_leases], host.uptime);
        let [store, log_store, lease_store] =
            [store, for_log, for_leases].map(|store| -> Arc<dyn CommitStore> {
                let upgrade = upgrade.clone();
                // From when the records are rewritten, so that those of version 2 get checksums too.
                Arc::new(Checksummed::new(store, move || upgrade.oldest_admitted() >= ProtocolVersion::V3))
            });
        let records = Records::new(store.clone(), upgrade.clone());
        let for_renewals = records.through(lease_store);
        let leases =
            Leases::new(records.clone(), for_renewals, host.uptime, host.start_renewals, conditions.clone());
        let (log, has_own_runs) = Default::default();
        Arc::new(Self {
            number,
            store,
            records,
            leases,
            lookups: Lookups::default(),
            urls,
            has_own_runs,
            etcd,
            log_store,
            log,
            host: *host,
        })
    }

    fn etcd(number: u16, urls: &str, common: &Common) -> Result<Arc<Self>, StoreError> {
        let memo = |folder: &PathBuf| Memo {
            path: folder.join(format!("etcd-group-{number}")),
            key: MARK_KEY.into(),
        };
        let [watcher, clients @ ..] = Etcd::several::<4>(urls, common.memos.as_ref().map(memo))?;
        let room = Room::watch(watcher);
        let clients = clients.map(|etcd| Arc::new(etcd.within(room.clone())));
        let (etcd, stores) = (clients[0].clone(), clients.map(|it| it as Arc<dyn CommitStore>));
        let urls = urls.split(',').map(|url| url.trim().to_owned()).collect();
        Ok(Self::new(number, urls, Some(etcd), stores, common))
    }

    /// Notes how to know the group again, once it has its mark. Without that, the next start needs most of its URLs.
    pub async fn leave_memo(&self) {
        if let Some(etcd) = &self.etcd
            && let Err(error) = etcd.leave_memo().await
        {
            tracing::debug!(%error, group = self.number, "could not note which etcd group this is");
        }
    }

    /// The log writer, which is started by the first database that needs it.
    pub fn log(&self) -> Log {
        self.log.get_or_init(|| (self.host.start_log)(self.log_store.clone())).clone()
    }

    /// Whether servers' writes to it are merged, so that their number matters little.
    pub fn has_funnels(&self) -> bool {
        self.etcd.as_ref().is_some_and(|it| it.has_funnels())
    }

    /// An id in this group.
    pub fn database_id(&self, random: u64) -> DatabaseId {
        Locator::id_in(self.number, random)
    }

    /// Fails if another server has given this group another number.
    pub async fn check_number(&self) -> Result<(), Refusal> {
        let key = Key::new(&self.records, "number".into());
        let number = match key.get().await? {
            None if key.swap(None, Some(&self.number)).await? => return Ok(()),
            None => key.get().await?,
            number => number,
        };
        match number {
            Some(other) if other != self.number => Err(Refusal::Unavailable(format!(
                "this server's group {} is the others' group {other}; list the groups in one order everywhere",
                self.number
            ))),
            _ => Ok(()),
        }
    }
}

/// The groups that this server knows of.
pub struct Groups {
    known: RwLock<BTreeMap<u16, Arc<Group>>>,
    /// Where the configured groups are, until the catalog has been told.
    unpublished: RwLock<Vec<String>>,
    /// Those that the catalog lists, but whose packs this server could not find.
    out_of_reach: RwLock<BTreeSet<u16>>,
    are_private: bool,
    locator: Locator,
    common: Common,
}

impl Groups {
    pub fn new(stores: CommitStores, locator: Locator, host: Host) -> Result<Arc<Self>, StoreError> {
        let memos = match &stores {
            CommitStores::Etcd { memos, .. } => memos.clone(),
            CommitStores::Given(_) => None,
        };
        let common = Common {
            host,
            upgrade: Upgrade::default(),
            conditions: Conditions::new(host.uptime).into(),
            memos,
        };
        let are_private = matches!(stores, CommitStores::Given(_));
        let (groups, unpublished): (Vec<_>, _) = match stores {
            CommitStores::Given(stores) => {
                let group = |(number, store): (u16, Arc<_>)| {
                    Group::new(
                        number,
                        Vec::new(),
                        None,
                        [Arc::clone(&store), Arc::clone(&store), store],
                        &common,
                    )
                };
                ((0..).zip(stores).map(group).collect(), Vec::new())
            }
            CommitStores::Etcd { urls, .. } => {
                let groups = (0..).zip(&urls).map(|(number, urls)| Group::etcd(number, urls, &common));
                (groups.collect::<Result<_, _>>()?, urls)
            }
        };
        if groups.is_empty() {
            return Err(StoreError::Refused("no group was named".into()));
        }
        let known = RwLock::new(groups.into_iter().map(|group| (group.number, group)).collect());
        Ok(Arc::new(Self {
            known,
            unpublished: RwLock::new(unpublished),
            out_of_reach: RwLock::default(),
            are_private,
            locator,
            common,
        }))
    }

    /// Says, before the catalog is told of the groups, which have their packs in a cell of their own.
    pub fn mark_cells(&self, has_own_cell: impl Fn(u16) -> bool) {
        for (number, urls) in (0..).zip(self.unpublished.write().iter_mut()) {
            if has_own_cell(number) {
                urls.insert_str(0, OWN_CELL);
            }
        }
    }

    /// Learns how far the upgrade has come, from a group or from one of those after it. Fails unless that is far
    /// enough to serve.
    pub async fn learn_stage_near(&self, group: &Group) -> Result<(), Refusal> {
        let mut groups = self.all();
        groups.sort_by_key(|other| other.number.wrapping_sub(group.number));
        let ask = |group: Arc<Group>| {
            Box::pin(async move {
                group.check_number().await?;
                group.records.learn_stage().await?;
                self.common.upgrade.require(ProtocolVersion::OLDEST, "serving")
            })
        };
        select_ok(groups.into_iter().take(GROUPS_TO_START_WITH).map(ask)).await.map(drop)
    }

    /// Learns how far the upgrade has come from every group, since one that replaces a lost group has no marker.
    /// Fails if any has not said, but learns from the others all the same.
    pub async fn learn_stage(&self) -> Result<(), Refusal> {
        let groups = self.all();
        let markers = join_all(groups.iter().map(|group| group.records.learn_stage())).await;
        markers.into_iter().try_for_each(|marker| marker.map(drop))
    }

    /// Whether the stores are in this process, so that no other can be using them.
    pub fn are_private(&self) -> bool {
        self.are_private
    }

    /// What these groups have shown of the cluster's upgrade.
    pub fn upgrade(&self) -> Upgrade {
        self.common.upgrade.clone()
    }

    pub fn host(&self) -> &Host {
        &self.common.host
    }

    /// Has this server renew the leases that it has left to lapse, so that whoever watches them finds it alive.
    pub fn note_watcher(&self) {
        self.all().iter().filter_map(|group| group.leases.own()).for_each(|lease| lease.note_watcher());
    }

    /// What this server's leases depend on.
    pub fn conditions(&self) -> &Arc<Conditions> {
        &self.common.conditions
    }

    /// The group that holds the catalog and the list of groups.
    pub fn first(&self) -> Arc<Group> {
        self.known.read()[&0].clone()
    }

    /// The cluster's own random number, which no tenant sees.
    pub async fn identity(&self) -> Result<u64, Refusal> {
        let first = self.first();
        let key = Key::<u64>::new(&first.records, "identity".into());
        loop {
            match key.get().await? {
                Some(identity) => return Ok(identity),
                None => key.swap(None, Some(&fastrand::u64(..))).await?,
            };
        }
    }

    /// The stores of all the groups that the cluster has by now, or else an error.
    pub async fn every_store(&self) -> Result<Vec<Arc<dyn CommitStore>>, Refusal> {
        self.refresh().await?;
        let out_of_reach = self.out_of_reach.read().first().copied();
        match out_of_reach {
            Some(number) => {
                Err(Refusal::Later(format!("group {number} was added after this server started")))
            }
            None => Ok(self.all().iter().map(|group| group.store.clone()).collect()),
        }
    }

    pub fn all(&self) -> Vec<Arc<Group>> {
        self.known.read().values().cloned().collect()
    }

    pub fn numbered(&self, number: u16) -> Option<Arc<Group>> {
        self.known.read().get(&number).cloned()
    }

    /// The numbers of all groups that this server has heard of, those that it can't use too.
    pub fn numbers(&self) -> BTreeSet<u16> {
        self.known.read().keys().chain(&*self.out_of_reach.read()).copied().collect()
    }

    /// The number of a database's group.
    pub fn number_of(&self, database: DatabaseId) -> u16 {
        self.locator.group_of(database)
    }

    /// A database's group, if this server has heard of it.
    pub fn known(&self, database: DatabaseId) -> Option<Arc<Group>> {
        self.numbered(self.number_of(database))
    }

    /// A database's group, which may have been added since this server started.
    pub async fn of(&self, database: DatabaseId) -> Result<Arc<Group>, Refusal> {
        if self.known(database).is_none() {
            self.refresh().await?;
        }
        if self.out_of_reach.read().contains(&self.number_of(database)) {
            let advice = "restart it with the new configuration";
            return Err(Refusal::Later(format!(
                "the database's cell was added after this server started; {advice}"
            )));
        }
        self.known(database).ok_or(Refusal::NoDatabase)
    }

    /// Tells the catalog of this server's groups, once, and learns of those after them.
    pub async fn refresh(&self) -> Result<(), Refusal> {
        let (first, unpublished) = (self.first(), self.unpublished.read().clone());
        let key = |number: u16| Key::<(u16, String)>::new(&first.records, format!("group/{number:05}"));
        if !unpublished.is_empty() {
            first.check_number().await?;
            let published = key(0).following(u16::MAX.into()).await?;
            for entry in (0..).zip(unpublished).skip(1).filter(|entry| !published.contains(entry)) {
                key(entry.0).set(Some(&entry)).await?;
            }
        }
        self.unpublished.write().clear();
        let last = self.known.read().keys().next_back().copied().unwrap_or(0);
        for (number, urls) in key(last).following(u16::MAX.into()).await? {
            if urls.starts_with(OWN_CELL) {
                self.out_of_reach.write().insert(number);
                continue;
            }
            let group = Group::etcd(number, &urls, &self.common)
                .map_err(|error| Refusal::Later(error.to_string()))?;
            self.known.write().entry(number).or_insert(group);
        }
        Ok(())
    }
}
