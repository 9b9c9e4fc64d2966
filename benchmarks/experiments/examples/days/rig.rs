//! A real server in this process, with a clock that can be wound on and a pack store that is metered.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use pagefold_client::{Admin, Client, Settings};
use pagefold_format::Timestamp;
use pagefold_history::{Clock, Options, SystemClock};
use pagefold_server::{CommitStores, Config, Server};
use pagefold_store::{Memory, Objects, PackEntry, PackError, PackStore};
use tokio::runtime::Runtime;

/// The system's clocks, plus this many microseconds.
#[derive(Default)]
pub struct WoundClock(AtomicU64);

impl WoundClock {
    pub fn wind(&self, time: Duration) {
        self.0.fetch_add(time.as_micros() as u64, Relaxed);
    }
}

impl Clock for WoundClock {
    fn wall(&self) -> Timestamp {
        Timestamp(SystemClock.wall().0 + self.0.load(Relaxed))
    }

    fn steady(&self) -> Duration {
        SystemClock.steady() + Duration::from_micros(self.0.load(Relaxed))
    }
}

pub struct Metered {
    packs: Objects,
    pub bytes_written: AtomicU64,
    pub reads: AtomicU64,
    pub bytes_read: AtomicU64,
    sizes: Mutex<HashMap<String, u64>>,
    peak: AtomicU64,
}

impl Metered {
    /// The most that it has held since the last call.
    pub fn take_peak(&self) -> u64 {
        self.peak.swap(0, Relaxed)
    }
}

pub struct Stored {
    pub bytes: u64,
    pub layers: usize,
}

#[async_trait]
impl PackStore for Metered {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        self.bytes_written.fetch_add(content.len() as u64, Relaxed);
        {
            let mut sizes = self.sizes.lock().unwrap();
            sizes.insert(name.into(), content.len() as u64);
            self.peak.fetch_max(sizes.values().sum(), Relaxed);
        }
        self.packs.put(name, content).await
    }

    async fn get(&self, name: &str) -> Result<Bytes, PackError> {
        self.packs.get(name).await
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        self.reads.fetch_add(1, Relaxed);
        self.bytes_read.fetch_add(range.end - range.start, Relaxed);
        self.packs.get_range(name, range).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        self.packs.list(folder).await
    }

    async fn delete(&self, name: &str) -> Result<(), PackError> {
        self.sizes.lock().unwrap().remove(name);
        self.packs.delete(name).await
    }
}

pub struct Rig {
    pub clock: Arc<WoundClock>,
    pub packs: Arc<Metered>,
    commits: Arc<Memory>,
    options: Options,
    server: Option<Server>,
    runtime: Runtime,
}

impl Rig {
    pub fn start(folder: &Path, options: Options) -> Self {
        let packs = Metered {
            packs: Objects::folder(folder).unwrap(),
            bytes_written: 0.into(),
            reads: 0.into(),
            bytes_read: 0.into(),
            sizes: Mutex::default(),
            peak: 0.into(),
        };
        let runtime = Runtime::new().unwrap();
        let mut rig = Self {
            clock: Arc::default(),
            packs: packs.into(),
            commits: Arc::default(),
            options,
            server: None,
            runtime,
        };
        rig.restart();
        rig
    }

    /// The new server has a new address, so its clients' caches are as cold as its own.
    pub fn restart(&mut self) {
        if let Some(server) = self.server.take() {
            self.runtime.block_on(server.shutdown());
        }
        let config = Config {
            listen: ([127, 0, 0, 1], 0).into(),
            advertise: None,
            security: Default::default(),
            turn_lease: Duration::from_millis(50),
            forces_rows: false,
            schedules_at_random: false,
            supervisor: None,
            packs_are_given: false,
            commits: CommitStores::Given(vec![self.commits.clone()]),
            home: 0,
            folder_id: None,
            packs: self.packs.clone(),
            options: Options { clock: self.clock.clone(), pin_grace: Duration::ZERO, ..self.options.clone() },
        };
        self.server = Some(self.runtime.block_on(Server::start(config)).unwrap());
    }

    pub fn url(&self) -> String {
        format!("pagefold://{}", self.server.as_ref().unwrap().address())
    }

    pub fn admin(&self) -> Admin {
        Admin::new(Client::new(Settings::new(&self.url())).unwrap())
    }

    /// All that the pack store has for a database, whether or not its manifest knows.
    pub fn stored(&self, name: &str) -> Stored {
        let folder = self.admin().info(name).unwrap().listing.id.to_string();
        let packs = self.runtime.block_on(self.packs.list(&folder)).unwrap();
        let layers: BTreeSet<_> = packs.iter().map(|pack| pack.name.split('/').nth(1)).collect();
        Stored { bytes: packs.iter().map(|pack| pack.size).sum(), layers: layers.len() }
    }
}
