//! Servers with real sockets inside the test's process, each on a cable to the store that can be pulled.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use pagefold_format::Timestamp;
use pagefold_history::{Clock, SystemClock};
use pagefold_server::{CommitStores, Config, Options, Server, StartError};
use pagefold_store::{CommitStore, Entries, Guard, Memory, Objects, Op, PackStore, StoreError, Write};
use tokio::runtime::{Builder, Runtime};

/// One server's way to the commit store.
#[derive(Default)]
pub struct Cable {
    pub store: Arc<Memory>,
    /// Calls wait until this is unset, and writes are then made, however late.
    pub cut: AtomicBool,
    /// Writes are made, and their answers are lost.
    pub deaf: AtomicBool,
    /// Only small writes are taken, as by a store whose disk is nearly full.
    pub full: AtomicBool,
    /// No name can be given, as if the server died each time that it was about to.
    pub nameless: AtomicBool,
    /// The next write to a fence finds that a rival has raised it first.
    pub outrun: AtomicBool,
    /// This many more writes of how far the upgrade has come get no answer, and are not made.
    pub lost_markers: AtomicU64,
    /// What a third replica says of any name, after two that agree with the store.
    pub third_replica: Option<Result<Entries, StoreError>>,
    /// Calls on any key of a database or a lease.
    pub database_calls: AtomicU64,
}

impl Cable {
    async fn carry(&self, key: &[u8]) {
        // A server keeps these whether or not there are databases.
        let servers_own: [&[u8]; 4] = [b"member/", b"group/", b"run/", b"witnessed"];
        if !servers_own.iter().any(|own| key.starts_with(own)) {
            self.database_calls.fetch_add(1, SeqCst);
        }
        while self.cut.load(SeqCst) {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    }
}

#[async_trait]
impl CommitStore for Cable {
    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
        self.carry(&key).await;
        self.store.get(key).await
    }

    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        self.carry(&range.start).await;
        self.store.scan(range, limit).await
    }

    fn scan_replicas(
        &self,
        range: Range<Bytes>,
        limit: usize,
        _with_values: bool,
    ) -> BoxStream<'_, Result<Entries, StoreError>> {
        let Some(third) = self.third_replica.clone().filter(|_| range.start.starts_with(b"name/")) else {
            return stream::empty().boxed();
        };
        let two = stream::iter(0..2).then(move |_| self.store.scan(range.clone(), limit));
        two.chain(stream::iter([third])).boxed()
    }

    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
        self.carry(writes[0].guards.first().map_or(b"member/", |guard| &guard.key)).await;
        let gives_name = |guard: &Guard| guard.key.starts_with(b"name/") && guard.value.is_none();
        if self.nameless.load(SeqCst) && writes[0].guards.iter().any(gives_name) {
            return Err(StoreError::Unknown("no answer came".into()));
        }
        let is_marker = |op: &Op| matches!(op, Op::Put(key, _) if key == "group/release");
        if writes.iter().flat_map(|write| &write.ops).any(is_marker)
            && self.lost_markers.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)).is_ok()
        {
            return Err(StoreError::Unknown("no answer came".into()));
        }
        let is_fenced = writes[0].guards.first().is_some_and(|guard| guard.key.ends_with(b"fence"));
        if is_fenced && self.outrun.swap(false, SeqCst) {
            return Ok(vec![false; writes.len()]);
        }
        if self.full.load(SeqCst) && writes.iter().any(|write| write.bytes() > 512) {
            return Err(StoreError::Refused("the disk is full".into()));
        }
        let result = self.store.write(writes).await;
        if self.deaf.load(SeqCst) { Err(StoreError::Unknown("no answer came".into())) } else { result }
    }
}

/// Some servers over one store.
pub struct Rack {
    pub servers: Vec<(Server, Arc<Cable>)>,
    pub store: Arc<Memory>,
    pub packs: Arc<dyn PackStore>,
    pub clock: Arc<Hurried>,
    /// The machine that the next server is on.
    pub host: [u8; 4],
    runtime: Runtime,
}

/// The system's clocks, with time that can be made to pass at once.
#[derive(Default)]
pub struct Hurried {
    pub seconds_passed: AtomicU64,
    /// How far the date is wrong.
    pub seconds_ahead: AtomicU64,
}

impl Clock for Hurried {
    fn wall(&self) -> Timestamp {
        let seconds = self.seconds_passed.load(SeqCst) + self.seconds_ahead.load(SeqCst);
        Timestamp(SystemClock.wall().0 + seconds * 1_000_000)
    }

    fn steady(&self) -> Duration {
        SystemClock.steady() + Duration::from_secs(self.seconds_passed.load(SeqCst))
    }
}

impl Rack {
    pub fn of(count: usize) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap();
        let mut rack = Self::on(runtime);
        (0..count).for_each(|_| rack.add());
        rack
    }

    /// One without servers yet.
    pub fn on(runtime: Runtime) -> Self {
        let (servers, store, clock) = Default::default();
        Self { servers, store, packs: Arc::new(Objects::memory()), clock, host: [127, 0, 0, 1], runtime }
    }

    pub fn add(&mut self) {
        self.add_with(Options::default());
    }

    pub fn add_with(&mut self, options: Options) {
        self.add_on(Cable::default(), options);
    }

    /// Adds a server whose cable is as given from its start.
    pub fn add_on(&mut self, cable: Cable, options: Options) {
        let options = Options { clock: self.clock.clone(), ..options };
        self.try_to_add(cable, |config| config.options = options).unwrap();
    }

    /// The same, with any other changes to its configuration.
    pub fn try_to_add(&mut self, cable: Cable, change: impl FnOnce(&mut Config)) -> Result<(), StartError> {
        let cable = Arc::new(Cable { store: self.store.clone(), ..cable });
        let mut config = Config {
            security: Default::default(),
            supervisor: None,
            packs_are_given: false,
            turn_lease: Duration::from_millis(50),
            forces_rows: false,
            schedules_at_random: false,
            listen: (self.host, 0).into(),
            advertise: None,
            commits: CommitStores::Given(vec![cable.clone()]),
            home: 0,
            places: Default::default(),
            packs: self.packs.clone(),
            options: Options { clock: self.clock.clone(), ..Options::default() },
        };
        change(&mut config);
        self.servers.push((self.runtime.block_on(Server::start(config))?, cable));
        Ok(())
    }

    pub fn address(&self, server: usize) -> &str {
        self.servers[server].0.address()
    }

    pub fn cable(&self, server: usize) -> &Cable {
        &self.servers[server].1
    }

    /// The server that owns a database. No cable may be cut.
    pub fn owner(&self, name: &str) -> usize {
        let owner = crate::admin(self.address(0)).info(name).unwrap().owner;
        self.servers.iter().position(|(server, _)| server.address() == owner).unwrap()
    }
}
