//! A running cluster, and its pack store as its servers offer it.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use pagefold_client::{Admin, Error};
use pagefold_format::{DatabaseId, Locator};
use pagefold_history::{Checkpoint, Clock, Folder, Now, SystemClock};
use pagefold_protocol::recovery::{Answer, READ_BYTES, Request, UPLOAD_BYTES};
use pagefold_store::{PackEntry, PackError, PackStore};
use tokio::sync::Semaphore;

/// The bytes of packs on their way at once. A server closes a connection on which much more is waiting.
const BYTES_IN_FLIGHT: usize = 24 << 20;

/// The cluster that is backed up, or recovered into.
#[derive(Clone)]
pub struct Cluster {
    admin: Arc<Admin>,
    window: Arc<Semaphore>,
    /// Whether what is put replaces a damaged pack.
    is_mending: bool,
    pub(crate) locator: Locator,
}

impl Cluster {
    /// The one that `admin` manages.
    pub fn new(admin: Admin) -> Self {
        Self {
            admin: Arc::new(admin),
            window: Semaphore::new(BYTES_IN_FLIGHT).into(),
            is_mending: false,
            locator: Locator::default(),
        }
    }

    /// The same pack store, for putting back packs that are damaged or missing.
    pub(crate) fn mending(&self) -> Self {
        Self { is_mending: true, ..self.clone() }
    }

    /// The time by this machine's clock and the cluster's.
    pub(crate) async fn now(&self) -> Result<Now, Error> {
        let (answer, wall) = (self.step(Request::Time).await, SystemClock.wall());
        match answer {
            Ok(Answer::Time { certain, agreed }) => {
                Ok(Now { certain: certain.min(wall), earliest: agreed.min(wall), latest: agreed.max(wall) })
            }
            Ok(_) => Err(Error::unexpected_answer()),
            Err(error) => Err(error),
        }
    }

    /// An id's newest checkpoint in its pack store.
    pub(crate) async fn newest_checkpoint(&self, id: DatabaseId) -> Result<Option<Checkpoint>, crate::Error> {
        Ok(Folder::list(self, id).await?.read(self).await?.checkpoints.into_iter().next())
    }

    /// Makes one of the client's blocking calls.
    pub(crate) async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Admin) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let admin = self.admin.clone();
        tokio::task::spawn_blocking(move || call(&admin)).await.expect("the client does not panic")
    }

    pub(crate) async fn step(&self, request: Request) -> Result<Answer, Error> {
        self.call(|admin| admin.recovery_step(request)).await
    }

    async fn transfer(&self, bytes: usize, request: Request) -> Result<Answer, PackError> {
        let _room = self.window.acquire_many(bytes as u32).await;
        self.step(request).await.map_err(|error| PackError::Unavailable(error.to_string()))
    }

    async fn read(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        let length = (range.end - range.start) as usize;
        match self.transfer(length, Request::ReadPack { name: name.into(), range }).await? {
            Answer::Bytes(bytes) => bytes.ok_or_else(|| PackError::Missing(name.into())),
            _ => Err(unsupported("read")),
        }
    }
}

#[async_trait]
impl PackStore for Cluster {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        let parts = content.len().div_ceil(UPLOAD_BYTES);
        for (part, bytes) in (0..=u8::MAX).zip(content.chunks(UPLOAD_BYTES)) {
            let (is_last, content) = (usize::from(part) + 1 == parts, content.slice_ref(bytes));
            let request = match self.is_mending {
                true => Request::Mend { name: name.into(), part, is_last, content },
                false => Request::Upload { name: name.into(), part, is_last, content },
            };
            self.transfer(bytes.len(), request).await?;
        }
        Ok(())
    }

    async fn get(&self, _name: &str) -> Result<Bytes, PackError> {
        Err(unsupported("read without a length"))
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        let starts = range.clone().step_by(READ_BYTES as usize);
        let reads = starts.map(|start| self.read(name, start..range.end.min(start + READ_BYTES)));
        Ok(try_join_all(reads).await?.concat().into())
    }

    async fn list(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        let mut all: Vec<PackEntry> = Vec::new();
        loop {
            let after = all.last().map(|last| last.name.clone()).unwrap_or_default();
            let request = Request::ListPacks { folder: folder.into(), after };
            let Answer::Packs(entries, has_more) = self.transfer(0, request).await? else {
                return Err(unsupported("list"));
            };
            all.extend(entries.into_iter().map(|(name, size, stored)| PackEntry { name, size, stored }));
            if !has_more {
                return Ok(all);
            }
        }
    }

    async fn folders(&self) -> Result<Vec<String>, PackError> {
        match self.transfer(0, Request::ListFolders).await? {
            Answer::Folders(folders) => Ok(folders),
            _ => Err(unsupported("list")),
        }
    }

    async fn delete(&self, _name: &str) -> Result<(), PackError> {
        Err(unsupported("delete"))
    }
}

fn unsupported(what: &str) -> PackError {
    PackError::Unavailable(format!("the cluster's servers do not {what}"))
}
