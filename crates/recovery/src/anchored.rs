//! Telling a backup's folder from the bare mount point that is in its place while it is unmounted.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use async_trait::async_trait;
use bytes::Bytes;
use pagefold_store::{PackEntry, PackError, PackStore, in_one_mount};

use crate::survey::BACKUP_MARKER;

/// Once the place has been seen to have a backup's marker, a request counts only if that is there before and after it.
pub struct Anchored {
    store: Arc<dyn PackStore>,
    had_marker: AtomicBool,
}

impl Anchored {
    pub fn if_mounted(store: Arc<dyn PackStore>) -> Arc<dyn PackStore> {
        if store.may_be_unmounted() { Arc::new(Self { store, had_marker: false.into() }) } else { store }
    }

    /// For a place that may be no backup, or one whose marker is lost or unreadable.
    pub async fn if_marked(store: Arc<dyn PackStore>) -> Arc<dyn PackStore> {
        let is_marked =
            store.may_be_unmounted() && store.cell_count() == 1 && store.get(BACKUP_MARKER).await.is_ok();
        if is_marked { Arc::new(Self { store, had_marker: true.into() }) } else { store }
    }

    async fn check(&self) -> Result<(), PackError> {
        let had_marker = self.had_marker.load(SeqCst);
        match self.store.has(BACKUP_MARKER).await? {
            false if had_marker => Err(PackError::Unavailable(format!(
                "{BACKUP_MARKER} has just vanished; check the backup's mount"
            ))),
            is_there => {
                self.had_marker.fetch_or(is_there, SeqCst);
                Ok(())
            }
        }
    }

    async fn guard<T>(&self, request: impl Future<Output = Result<T, PackError>>) -> Result<T, PackError> {
        self.check().await?;
        let outcome = request.await;
        self.check().await.and(outcome)
    }

    /// Asks again if nothing is found, since a whole unmount can fit between the two looks at the marker.
    async fn read<T, F: Future<Output = Result<T, PackError>>>(
        &self,
        request: impl Fn() -> F,
        is_empty: fn(&T) -> bool,
    ) -> Result<T, PackError> {
        match self.guard(request()).await {
            Err(PackError::Missing(_)) => {}
            Ok(found) if is_empty(&found) => {}
            outcome => return outcome,
        }
        self.guard(request()).await
    }
}

#[async_trait]
impl PackStore for Anchored {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        in_one_mount(&*self.store, || self.guard(self.store.put(name, content.clone()))).await
    }

    async fn get(&self, name: &str) -> Result<Bytes, PackError> {
        self.read(|| self.store.get(name), |_| false).await
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        self.read(|| self.store.get_range(name, range.clone()), |_| false).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        self.read(|| self.store.list(folder), Vec::is_empty).await
    }

    async fn folders(&self) -> Result<Vec<String>, PackError> {
        self.read(|| self.store.folders(), Vec::is_empty).await
    }

    async fn delete(&self, name: &str) -> Result<(), PackError> {
        in_one_mount(&*self.store, || self.guard(self.store.delete(name))).await
    }

    fn may_be_unmounted(&self) -> bool {
        true
    }
}
