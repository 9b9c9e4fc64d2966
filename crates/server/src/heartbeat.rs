//! What a server finds out about itself, and tells the cluster.
//!
//! A server is *starved* if its threads are late for over a third of the time though it uses little processor time: something
//! else has its cores. It says so in its reports, and so is given no databases.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use pagefold_format::DatabaseId;
use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::sleep;

use crate::members::{Members, QUICK_BEAT};
use crate::owner_table::OwnerTable;
use crate::ownership::Lag;
use crate::placement::Pressure;

/// A server that uses less of a core than this delays nobody, however much less the others use. It is not a part
/// of all its cores, since one reactor can be the limit.
const BUSY_CORES: f64 = 0.5;
/// One that is often late, and yet uses less than this, is not late for work of its own.
const STARVED_CORES: f64 = 0.25;
/// A pause makes a server late for two heartbeats at most.
const BEATS_UNTIL_STARVED: u32 = 3;
/// By then any server that was starved along with it has said so.
const BEATS_UNTIL_LEAVING: u32 = BEATS_UNTIL_STARVED + 4;

pub struct Heartbeat {
    address: String,
    members: Arc<Members>,
    owners: Arc<OwnerTable>,
    /// Held while reporting, so that a heartbeat cannot put back a server that has left.
    reporting: tokio::sync::Mutex<()>,
    /// Requests a second, in the last period.
    load: AtomicU64,
    strain: Mutex<Strain>,
}

impl Heartbeat {
    pub fn new(address: String, members: Arc<Members>, owners: Arc<OwnerTable>) -> Self {
        let (reporting, load, strain) = Default::default();
        Self { address, members, owners, reporting, load, strain }
    }

    /// Requests a second, in the last period.
    pub fn load(&self) -> u64 {
        self.load.load(Relaxed)
    }

    pub fn is_starved(&self) -> bool {
        self.strain.lock().is_starved()
    }

    /// Whether the last period was like those of a starved server.
    pub fn was_late(&self) -> bool {
        self.strain.lock().was_late
    }

    /// Takes stock of the period that has just ended. Returns how the server is doing, and each database's requests a second.
    pub fn take_stock(&self, period: Duration, lag: &Lag) -> (Pressure, Vec<(DatabaseId, u64)>) {
        let loads = self.owners.weigh(period);
        self.load.store(loads.iter().map(|(_, load)| load).sum(), Relaxed);
        let mut strain = self.strain.lock();
        strain.measure(period, lag);
        (strain.pressure(), loads)
    }

    pub async fn report(&self) -> Result<(), Refusal> {
        let _reporting = self.reporting.lock().await;
        self.owners.accepting()?;
        self.members.report(&self.address, self.load(), self.is_starved(), self.owners.count() as u64).await
    }

    /// Reports new databases without waiting for the heartbeat, which would repeat a report that fails.
    pub async fn keep_count(&self) {
        loop {
            self.owners.gained.notified().await;
            let _ = self.report().await;
            sleep(QUICK_BEAT).await;
        }
    }

    /// Takes the server off the list, once its table of owners is closed.
    pub async fn leave(&self) -> Result<(), Refusal> {
        let _reporting = self.reporting.lock().await;
        self.members.leave(&self.address).await
    }
}

/// What is carried from one heartbeat to the next.
#[derive(Default)]
struct Strain {
    cpu_time: Duration,
    /// How many cores the process has used in the last period.
    cores: f64,
    starved_beats: u32,
    /// Whether the last period was like those of a starved server.
    was_late: bool,
}

impl Strain {
    /// Takes stock of the period that has just ended.
    fn measure(&mut self, period: Duration, lag: &Lag) {
        let before = self.cpu_time;
        self.cpu_time = clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative");
        self.cores = self.cpu_time.saturating_sub(before).div_duration_f64(period);
        self.was_late = lag.take_punctual_time() < period * 2 / 3 && self.cores < STARVED_CORES;
        // Even a starved server has a good period now and then.
        let beats = self.starved_beats.saturating_add_signed(if self.was_late { 1 } else { -1 });
        self.starved_beats = beats.min(BEATS_UNTIL_LEAVING);
    }

    fn is_starved(&self) -> bool {
        self.starved_beats >= BEATS_UNTIL_STARVED
    }

    fn pressure(&self) -> Pressure {
        if self.starved_beats >= BEATS_UNTIL_LEAVING {
            Pressure::Starved
        } else if self.cores > BUSY_CORES {
            Pressure::Busy
        } else {
            Pressure::Calm
        }
    }
}
