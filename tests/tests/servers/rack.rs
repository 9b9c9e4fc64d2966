//! Servers with real sockets inside the test's process, each on a cable to the store that can be pulled.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use pagefold_server::{CommitStores, Config, Options, Server};
use pagefold_store::{CommitStore, Memory, Objects, StoreError, Write};
use tokio::runtime::{Builder, Runtime};

/// One server's way to the commit store.
pub struct Cable {
    store: Arc<Memory>,
    /// Calls wait until this is unset, and writes are then made, however late.
    pub cut: AtomicBool,
    /// Writes are made, and their answers are lost.
    pub deaf: AtomicBool,
    /// Only small writes are taken, as by a store whose disk is nearly full.
    pub full: AtomicBool,
    /// Calls on any key of a database or a lease.
    pub database_calls: AtomicU64,
}

impl Cable {
    async fn carry(&self, key: &[u8]) {
        if !key.starts_with(b"member/") && !key.starts_with(b"group/") {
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

    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
        self.carry(writes[0].guards.first().map_or(b"member/", |guard| &guard.key)).await;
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
    _runtime: Runtime,
}

impl Rack {
    pub fn of(count: usize) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap();
        let (store, packs) = (Arc::new(Memory::default()), Arc::new(Objects::memory()));
        let start = |_| {
            let (cut, deaf, full, database_calls) = Default::default();
            let cable = Arc::new(Cable { store: store.clone(), cut, deaf, full, database_calls });
            let config = Config {
                security: Default::default(),
                supervisor: None,
                turn_lease: Duration::from_millis(50),
                listen: ([127, 0, 0, 1], 0).into(),
                advertise: None,
                commits: CommitStores::Given(vec![cable.clone()]),
                home: 0,
                packs: packs.clone(),
                options: Options::default(),
            };
            (runtime.block_on(Server::start(config)).unwrap(), cable)
        };
        Self { servers: (0..count).map(start).collect(), store, _runtime: runtime }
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
