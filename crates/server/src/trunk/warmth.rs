//! Keeping pages in the memory of an owner that no longer serves them.
//!
//! Without relays, a commit's pages are there because its writer has just been sent them. Otherwise each miss would come in the
//! commit's turn, where those behind it in a table with exact ids wait too.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pagefold_format::PageNo;
use pagefold_history::{Preload, Preloaded, Versions, in_spare_time};
use tokio::sync::{Mutex, Semaphore};

/// With so many reads under way, more are left until their commits need them.
const MOST_READS: usize = 64;

pub struct Warmth {
    /// Locked while a task is at it.
    preload: Arc<Mutex<Preload>>,
    is_preloaded: AtomicBool,
    reads: Arc<Semaphore>,
}

impl Warmth {
    pub fn new() -> Arc<Self> {
        let reads = Arc::new(Semaphore::new(MOST_READS));
        Arc::new(Self { preload: Arc::default(), is_preloaded: false.into(), reads })
    }

    /// Whether relays should say which pages their writers use.
    pub fn wants_pages(&self) -> bool {
        !self.is_preloaded.load(Relaxed)
    }

    /// Starts to read what is missing of a small database, unless that is under way. Call it every second.
    pub fn preload(self: &Arc<Self>, versions: &Arc<Versions>) {
        let Ok(mut preload) = self.preload.clone().try_lock_owned() else { return };
        let (this, versions) = (Arc::downgrade(self), Arc::downgrade(versions));
        tokio::spawn(in_spare_time(Arc::new(|| 0.0), async move {
            while let Some((this, versions)) = this.upgrade().zip(versions.upgrade()) {
                let outcome = preload.step(&versions).await;
                this.is_preloaded.store(matches!(outcome, Ok(Preloaded::All)), Relaxed);
                if !matches!(outcome, Ok(Preloaded::Part)) {
                    return;
                }
                tokio::task::yield_now().await;
            }
        }));
    }

    /// Starts to read those of some pages that are not in memory.
    pub fn read(&self, versions: &Arc<Versions>, mut pages: Vec<PageNo>) {
        let head = versions.head().version;
        pages.retain(|page| versions.cached(*page, head).is_none());
        if !pages.is_empty()
            && let Ok(permit) = self.reads.clone().try_acquire_owned()
        {
            let versions = versions.clone();
            tokio::spawn(async move { (versions.read_many(&pages, head).await.is_ok(), permit) });
        }
    }
}
