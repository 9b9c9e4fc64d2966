//! Keeping pages in the memory of an owner that no longer serves them.
//!
//! Without relays, a commit's pages are there because its writer has just been sent them. Otherwise each miss would come in the
//! commit's turn, where those behind it in a table with exact ids wait too.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Once};

use pagefold_format::PageNo;
use pagefold_history::{Versions, in_spare_time};
use tokio::sync::Semaphore;

/// With so many reads under way, more are left until their commits need them.
const MOST_READS: usize = 64;

pub struct Warmth {
    preloading: Once,
    is_preloaded: AtomicBool,
    reads: Arc<Semaphore>,
}

impl Warmth {
    pub fn new() -> Arc<Self> {
        let reads = Arc::new(Semaphore::new(MOST_READS));
        Arc::new(Self { preloading: Once::new(), is_preloaded: false.into(), reads })
    }

    /// Whether relays should say which pages their writers use.
    pub fn wants_pages(&self) -> bool {
        !self.is_preloaded.load(Relaxed)
    }

    /// Starts to read all of a small database, if that has not been done.
    pub fn preload(self: &Arc<Self>, versions: &Arc<Versions>) {
        let (this, versions) = (Arc::downgrade(self), Arc::downgrade(versions));
        let preload = async move {
            let mut next = PageNo::FIRST;
            while let Some((this, versions)) = this.upgrade().zip(versions.upgrade()) {
                match versions.preload_from(next).await {
                    Ok(Some(rest)) => next = rest,
                    outcome => {
                        return this.is_preloaded.store(outcome.is_ok() && versions.is_small(), Relaxed);
                    }
                }
                tokio::task::yield_now().await;
            }
        };
        self.preloading.call_once(|| drop(tokio::spawn(in_spare_time(Arc::new(|| 0.0), preload))));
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
