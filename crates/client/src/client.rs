//! What a process's connections share.

use std::fs::read_to_string;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use arc_swap::{ArcSwap, ArcSwapOption};
use pagefold_format::CommitId;
use pagefold_protocol::stopwatch::Machine;

use crate::busy::{BusyHandler, GRACE};
use crate::cache::Cache;
use crate::net::{Credentials, Departure, Network};
use crate::reports::Reports;
use crate::statement_prefetch::KeyModels;
use crate::statement_stats::StatementStats;
use crate::unsettled::Unsettled;
use crate::validation_mode::KnownValidationModes;
use crate::write_predictor::WritePredictor;
use crate::{Error, Settings, process_id};

/// How many different settings a process keeps clients for, beyond those that are in use.
const MAX_SHARED: usize = 16;
const MANY_DATABASES: usize = 16;

/// Those clients, newest first. Not a mutex, which a fork could leave locked for ever.
static CLIENTS: ArcSwapOption<Vec<Client>> = ArcSwapOption::const_empty();

/// Sockets, routes and the page cache. Cloning is cheap.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    settings: Settings,
    process: ArcSwap<Process>,
}

/// All of a client that a forked child must not use: its parent's sockets and commit ids, and locks that
/// were held by threads which the child does not have.
pub(crate) struct Process {
    pid: u32,
    pub machine: Option<Machine>,
    pub network: Arc<Network>,
    pub cache: Cache,
    pub write_predictor: WritePredictor,
    pub statement_stats: StatementStats,
    pub known_validation_modes: KnownValidationModes,
    pub key_models: KeyModels,
    pub unsettled: Unsettled,
    pub reports: Reports,
    /// How many prefetches are under way.
    pub prefetches: AtomicUsize,
    random: u128,
    commits: AtomicU64,
}

impl Client {
    /// A client of its own. It connects when first used.
    pub fn new(settings: Settings) -> Result<Self, Error> {
        let process = ArcSwap::from_pointee(Process::new(&settings)?);
        Ok(Self(Arc::new(Shared { settings, process })))
    }

    /// The client that this process shares for the settings now in its environment.
    pub fn from_env() -> Result<Self, Error> {
        Self::shared(Settings::from_env()?)
    }

    /// The client that this process shares for these settings.
    pub fn shared(settings: Settings) -> Result<Self, Error> {
        loop {
            let before = CLIENTS.load_full();
            let known = before.as_deref().map_or(&[][..], Vec::as_slice);
            if let Some(client) = known.iter().find(|client| client.0.settings == settings) {
                return Ok(client.clone());
            }
            // One that is in use stays, or its settings would get a second cache.
            let (recent, old) = known.split_at(known.len().min(MAX_SHARED - 1));
            let kept = recent.iter().chain(old.iter().filter(|client| Arc::strong_count(&client.0) > 1));
            let after = [Self::new(settings.clone())?].into_iter().chain(kept.cloned());
            CLIENTS.compare_and_swap(&before, Some(Arc::new(after.collect())));
        }
    }

    /// The busy handler of a call that has none of the application's. It waits out an overload as it would an outage.
    pub(crate) fn own_busy_handler(&self) -> impl BusyHandler + use<> {
        // One that allows more than the timeout is not turned away early for a crowd.
        let mut allowance = Some(self.0.settings.timeout.saturating_add(2 * GRACE));
        move || allowance.take()
    }

    pub(crate) fn all_shared() -> Vec<Self> {
        CLIENTS.load_full().as_deref().cloned().unwrap_or_default()
    }

    /// The state for the calling process, made afresh after a `fork`.
    pub(crate) fn process(&self) -> Result<Arc<Process>, Error> {
        let process = self.0.process.load_full();
        if process.is_current() {
            return Ok(process);
        }
        self.0.process.compare_and_swap(&process, Arc::new(Process::new(&self.0.settings)?));
        // The fork may have caught another thread halfway through changing it, so it is not safe to drop.
        std::mem::forget(process);
        Ok(self.0.process.load_full())
    }
}

impl Process {
    fn new(settings: &Settings) -> Result<Self, Error> {
        let mut random = [0; 16];
        getrandom::fill(&mut random)
            .map_err(|error| Error::Unavailable(format!("the system gave no random numbers: {error}")))?;
        Ok(Self {
            pid: process_id(),
            machine: read_to_string(Machine::BOOT_ID).ok().and_then(|id| Machine::from_boot_id(&id)),
            network: Network::new(settings.servers()?, Credentials::new(settings)?, settings.timeout),
            cache: Cache::new(settings.cache_bytes),
            write_predictor: WritePredictor::default(),
            statement_stats: StatementStats::default(),
            known_validation_modes: KnownValidationModes::default(),
            key_models: KeyModels::default(),
            unsettled: Unsettled::default(),
            reports: Reports::default(),
            prefetches: AtomicUsize::new(0),
            random: u128::from_le_bytes(random),
            commits: AtomicU64::new(0),
        })
    }

    /// Whether this is the caller's own, and not inherited from a parent.
    pub fn is_current(&self) -> bool {
        self.pid == process_id()
    }

    pub fn has_many_databases(&self) -> bool {
        self.cache.database_count() >= MANY_DATABASES
    }

    /// With many databases it has a report for most transactions, since it comes to each of them seldom.
    pub fn departure_of_reports(&self) -> Departure {
        if self.has_many_databases() { Departure::WithNext } else { Departure::Now }
    }

    /// An id that no other attempt has.
    pub fn commit_id(&self) -> CommitId {
        CommitId(self.random.wrapping_add(self.commits.fetch_add(1, Ordering::Relaxed).into()))
    }
}
