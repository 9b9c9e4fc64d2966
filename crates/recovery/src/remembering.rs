//! A backup's place as one run sees it, with few requests for the databases that have not changed.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use pagefold_format::DatabaseId;
use pagefold_history::Checkpoint;
use pagefold_store::{PackEntry, PackError, PackStore};
use parking_lot::Mutex;

use crate::survey::Survey;

/// One listing of everything is kept in memory only if it has about this many packs at most.
const MOST_PACKS: u64 = 500_000;
const TYPICAL_PACK: u64 = 4 << 20;

/// It reads each checkpoint only once, since its name has its hash, and it can list all folders of packs together.
pub struct Remembering {
    store: Arc<dyn PackStore>,
    checkpoints: Mutex<HashMap<String, Bytes>>,
    /// The folders of packs that it has not changed since.
    listed: Mutex<HashMap<String, Vec<PackEntry>>>,
}

impl Remembering {
    pub fn new(store: Arc<dyn PackStore>) -> Self {
        Self { store, checkpoints: Mutex::default(), listed: Mutex::default() }
    }

    /// Lists all packs now, in place of each database's later, unless they are too many or listing is free.
    pub async fn list_packs(&self, survey: &Survey) -> Result<(), PackError> {
        let packs: u64 =
            survey.all().flat_map(Checkpoint::sized_layers).map(|(_, bytes)| 1 + bytes / TYPICAL_PACK).sum();
        let mut listed = HashMap::<_, Vec<_>>::new();
        if packs <= MOST_PACKS && !self.store.may_be_unmounted() {
            for entry in self.store.list("").await? {
                listed.entry(top_folder(&entry.name).to_owned()).or_default().push(entry);
            }
            listed.retain(|folder, _| folder.parse::<DatabaseId>().is_ok());
        }
        *self.listed.lock() = listed;
        Ok(())
    }

    fn forget(&self, name: &str) {
        self.checkpoints.lock().remove(name);
        self.listed.lock().remove(top_folder(name));
    }
}

fn top_folder(name: &str) -> &str {
    name.split('/').next().unwrap_or_default()
}

#[async_trait]
impl PackStore for Remembering {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        self.forget(name);
        self.store.put(name, content).await
    }

    async fn get(&self, name: &str) -> Result<Bytes, PackError> {
        self.store.get(name).await
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        if let Some(bytes) =
            self.checkpoints.lock().get(name).filter(|bytes| range == (0..bytes.len() as u64))
        {
            return Ok(bytes.clone());
        }
        let bytes = self.store.get_range(name, range.clone()).await?;
        if top_folder(name) == "checkpoints" && range.start == 0 {
            self.checkpoints.lock().insert(name.into(), bytes.clone());
        }
        Ok(bytes)
    }

    async fn list(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        if let Some(entries) = self.listed.lock().get(folder) {
            return Ok(entries.clone());
        }
        self.store.list(folder).await
    }

    async fn folders(&self) -> Result<Vec<String>, PackError> {
        self.store.folders().await
    }

    async fn delete(&self, name: &str) -> Result<(), PackError> {
        self.forget(name);
        self.store.delete(name).await
    }
}
