//! A real server, with a clock that can be wound on and a pack store that is metered.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use pagefold_format::Timestamp;
use pagefold_history::{Clock, Options, SystemClock};
use pagefold_server::{CommitStores, Config, Server};
use pagefold_store::{Memory, Objects, PackEntry, PackError, PackStore};
use serde::{Deserialize, Serialize};
use tokio::runtime::Builder;

/// As in `pagefold serve`.
const IDLE_THREADS_LAST: Duration = Duration::from_millis(100);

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

struct Metered {
    packs: Objects,
    bytes_written: AtomicU64,
    reads: AtomicU64,
    bytes_read: AtomicU64,
    sizes: Mutex<HashMap<String, u64>>,
    peak: AtomicU64,
}

impl Metered {
    fn readings(&self, server: &Server) -> Readings {
        let sizes = self.sizes.lock().unwrap();
        let packs = sizes.keys().filter(|name| name.ends_with(".pack"));
        Readings {
            url: format!("pagefold://{}", server.address()),
            stored: sizes.values().sum(),
            most_stored: self.peak.load(Relaxed),
            layers: BTreeSet::from_iter(packs.map(|name| name.split('/').nth(1))).len(),
            written: self.bytes_written.load(Relaxed),
            reads: self.reads.load(Relaxed),
            bytes_read: self.bytes_read.load(Relaxed),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    Wind(Duration),
    /// The new server has a new address, so its clients' caches are as cold as its own.
    Restart,
    Report,
}

/// What the pack store has, whether or not a manifest knows, and what it has done so far.
#[derive(Serialize, Deserialize)]
pub struct Readings {
    pub url: String,
    pub stored: u64,
    pub most_stored: u64,
    pub layers: usize,
    pub written: u64,
    pub reads: u64,
    pub bytes_read: u64,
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

/// Serves until its input ends. Each line of that is an order, and gets a line of readings unless it winds the clock.
pub fn serve(folder: &Path, options: Options) {
    let packs = Arc::new(Metered {
        packs: Objects::folder(folder).unwrap(),
        bytes_written: 0.into(),
        reads: 0.into(),
        bytes_read: 0.into(),
        sizes: Mutex::default(),
        peak: 0.into(),
    });
    let (clock, commits) = (Arc::new(WoundClock::default()), Arc::new(Memory::default()));
    let runtime =
        Builder::new_multi_thread().enable_all().thread_keep_alive(IDLE_THREADS_LAST).build().unwrap();
    let config = || Config {
        listen: ([127, 0, 0, 1], 0).into(),
        advertise: None,
        security: Default::default(),
        turn_lease: Duration::from_millis(50),
        forces_rows: false,
        schedules_at_random: false,
        supervisor: None,
        packs_are_given: false,
        commits: CommitStores::Given(vec![commits.clone()]),
        home: 0,
        places: Default::default(),
        packs: packs.clone(),
        options: Options { clock: clock.clone(), pin_grace: Duration::ZERO, ..options.clone() },
    };
    let mut server = runtime.block_on(Server::start(config())).unwrap();
    for line in std::io::stdin().lines() {
        match serde_json::from_str(&line.unwrap()).unwrap() {
            Order::Wind(time) => {
                clock.wind(time);
                continue;
            }
            Order::Restart => {
                runtime.block_on(server.shutdown());
                server = runtime.block_on(Server::start(config())).unwrap();
            }
            Order::Report => {}
        }
        println!("{}", serde_json::to_string(&packs.readings(&server)).unwrap());
    }
}
