//! Where checkpoints are kept: `checkpoints/<id>/<sequence>-<hash>.<copy>`, beside any fence and claims.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_format::DatabaseId;
use pagefold_store::{PackEntry, PackError, PackStore};
use xxhash_rust::xxh3::xxh3_64;

use super::Checkpoint;
use crate::Error;

const ROOT: &str = "checkpoints";
const FENCE: &str = "fence";
const CLAIM: &str = "claim-";
/// The newest checkpoint, and one to fall back on: a second copy, or the one before if that is still whole.
const KEPT: usize = 2;
/// An owner that is alive replaces its checkpoints while they are being read, but not this often.
const MOST_LISTINGS: usize = 8;
const PARALLEL_READS: usize = 32;

/// One database's checkpoints in a pack store, as of some listing.
#[derive(Clone, Debug)]
pub struct Folder {
    id: DatabaseId,
    /// Oldest first.
    entries: Vec<Entry>,
    is_fenced: bool,
    claims: Vec<DatabaseId>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    sequence: u64,
    hash: u64,
    copy: u8,
    size: u64,
}

/// What was read from a [`Folder`].
#[derive(Clone, Debug, Default)]
pub struct Found {
    /// Newest first, and each once.
    pub checkpoints: Vec<Checkpoint>,
    /// The names of those that could not be read, and have no copy or successor that could.
    pub damaged: Vec<String>,
    /// The same for those that do have a successor.
    pub damaged_earlier: Vec<String>,
}

impl Entry {
    fn parse(file: &str, size: u64) -> Option<Self> {
        let (sequence, rest) = file.split_once('-')?;
        let (hash, copy) = rest.split_once('.')?;
        let hex = |text| u64::from_str_radix(text, 16).ok();
        Some(Self { sequence: hex(sequence)?, hash: hex(hash)?, copy: copy.parse().ok()?, size })
    }

    fn name(&self, id: DatabaseId) -> String {
        format!("{ROOT}/{id}/{:016x}-{:016x}.{}", self.sequence, self.hash, self.copy)
    }
}

impl Folder {
    /// That of a database which has no checkpoint yet.
    pub fn empty(id: DatabaseId) -> Self {
        Self { id, entries: Vec::new(), is_fenced: false, claims: Vec::new() }
    }

    /// Lists one database's.
    pub async fn list(store: &dyn PackStore, id: DatabaseId) -> Result<Self, Error> {
        Ok(Self::of(id, store.list(&format!("{ROOT}/{id}")).await?))
    }

    /// The same, for whoever goes on unless it is fenced. A bare mount point has no fence, and so gives an error.
    pub async fn list_own(store: &dyn PackStore, id: DatabaseId) -> Result<Self, Error> {
        Ok(Self::of(id, store.list_own(&format!("{ROOT}/{id}")).await?))
    }

    fn of(id: DatabaseId, objects: Vec<PackEntry>) -> Self {
        Self::sort(objects).remove(&id).unwrap_or(Self::empty(id))
    }

    /// Lists and reads every database's.
    pub async fn read_all(store: &dyn PackStore) -> Result<BTreeMap<DatabaseId, (Self, Found)>, Error> {
        Self::read_all_but(store, &BTreeSet::new()).await
    }

    /// The same without some databases.
    pub async fn read_all_but(
        store: &dyn PackStore,
        left_out: &BTreeSet<DatabaseId>,
    ) -> Result<BTreeMap<DatabaseId, (Self, Found)>, Error> {
        let read = |(id, mut folder): (DatabaseId, Self)| {
            async move { folder.read(store).await.map(|found| (id, (folder, found))) }.boxed()
        };
        let mut folders = Self::sort(store.list(ROOT).await?);
        folders.retain(|id, _| !left_out.contains(id));
        let reads: Vec<_> = folders.into_iter().map(read).collect();
        stream::iter(reads).buffer_unordered(PARALLEL_READS).try_collect().await
    }

    fn sort(objects: Vec<PackEntry>) -> BTreeMap<DatabaseId, Self> {
        let mut folders = BTreeMap::new();
        for PackEntry { name, size, .. } in objects {
            let [_, id, file] = name.split('/').collect::<Vec<_>>()[..] else { continue };
            let Ok(id) = id.parse() else { continue };
            let folder = folders.entry(id).or_insert(Self::empty(id));
            folder.is_fenced |= file == FENCE;
            folder.claims.extend(file.strip_prefix(CLAIM).and_then(|id| id.parse::<DatabaseId>().ok()));
            folder.entries.extend(Entry::parse(file, size));
        }
        folders.values_mut().for_each(|folder| folder.entries.sort());
        folders
    }

    /// Says for good that a recovery has taken this id's packs over.
    pub async fn fence(store: &dyn PackStore, id: DatabaseId) -> Result<(), Error> {
        let note = Bytes::from_static(b"This database was recovered under another id.\n");
        Ok(store.put(&format!("{ROOT}/{id}/{FENCE}"), note).await?)
    }

    /// Whether a recovery has taken its packs over.
    pub fn is_fenced(&self) -> bool {
        self.is_fenced
    }

    /// Says that a recovery means to bring back as `successor` the database whose first id is `origin`, and returns the
    /// ids that others have claimed for it. Of two who do so at once, at least one hears of the other.
    pub async fn claim(
        store: &dyn PackStore,
        origin: DatabaseId,
        successor: DatabaseId,
    ) -> Result<Vec<DatabaseId>, Error> {
        store.put(&format!("{ROOT}/{origin}/{CLAIM}{successor}"), Bytes::new()).await?;
        let mut claims = Self::list(store, origin).await?.claims;
        claims.retain(|id| *id != successor);
        Ok(claims)
    }

    /// The ids under which recoveries have set out to bring back the database whose first id this is.
    pub fn claims(&self) -> &[DatabaseId] {
        &self.claims
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty() && !self.is_fenced && self.claims.is_empty()
    }

    pub(crate) fn newest_sequence(&self) -> Option<u64> {
        self.entries.last().map(|entry| entry.sequence)
    }

    /// Reads the checkpoints, and lists them again if one has just been replaced.
    pub async fn read(&mut self, store: &dyn PackStore) -> Result<Found, Error> {
        for _ in 0..MOST_LISTINGS {
            match self.read_listed(store).await {
                Err(PackError::Missing(_)) => *self = Self::list(store, self.id).await?,
                found => return Ok(found?),
            }
        }
        Err(Error::Unavailable(format!("the checkpoints of {} keep being replaced", self.id)))
    }

    async fn read_listed(&self, store: &dyn PackStore) -> Result<Found, PackError> {
        let mut found = Found::default();
        for copies in self.entries.chunk_by(|a, b| a.hash == b.hash).rev() {
            let mut checkpoint = None;
            for entry in copies {
                let bytes = store.get_range(&entry.name(self.id), 0..entry.size).await?;
                checkpoint = Checkpoint::decode(&bytes).ok().filter(|_| xxh3_64(&bytes) == entry.hash);
                if checkpoint.is_some() {
                    break;
                }
            }
            match checkpoint.filter(|checkpoint| checkpoint.id == self.id) {
                Some(checkpoint) => found.checkpoints.push(checkpoint),
                None if found.checkpoints.is_empty() => found.damaged.push(copies[0].name(self.id)),
                None => found.damaged_earlier.push(copies[0].name(self.id)),
            }
        }
        Ok(found)
    }

    /// Stores a checkpoint twice, so that no other is needed.
    pub async fn store(&mut self, store: &dyn PackStore, checkpoint: &Checkpoint) -> Result<(), Error> {
        self.store_copies(store, checkpoint, KEPT as u8).await
    }

    pub(crate) async fn store_copies(
        &mut self,
        store: &dyn PackStore,
        checkpoint: &Checkpoint,
        copies: u8,
    ) -> Result<(), Error> {
        let bytes = checkpoint.encode();
        let (sequence, hash, size) = (checkpoint.sequence(), xxh3_64(&bytes), bytes.len() as u64);
        let new: Vec<_> = (0..copies).map(|copy| Entry { sequence, hash, copy, size }).collect();
        // Before the puts, which may succeed without saying so.
        self.entries.retain(|entry| !new.contains(entry));
        self.entries.extend_from_slice(&new);
        let names: Vec<_> = new.iter().map(|entry| entry.name(self.id)).collect();
        try_join_all(names.iter().map(|name| store.put(name, bytes.clone()))).await?;
        Ok(())
    }

    /// Stores a checkpoint where there is no room for one more object. No pack can be deleted until that is done, so the
    /// copy that is kept to fall back on gives way.
    pub(crate) async fn store_in_place_of_spare(
        &mut self,
        store: &dyn PackStore,
        checkpoint: &Checkpoint,
    ) -> Result<(), Error> {
        let mut listed = Self::list(store, self.id).await?;
        let newest = Self { entries: Vec::from_iter(listed.entries.last().cloned()), ..Self::empty(self.id) };
        let is_sound = !newest.read_listed(store).await?.checkpoints.is_empty();
        if !is_sound || listed.newest_sequence() > Some(checkpoint.sequence()) {
            return Err(Error::Unavailable("the pack store has no room for a checkpoint".into()));
        }
        listed.keep_last(store, 1).await?;
        self.entries = listed.entries;
        self.store_copies(store, checkpoint, 1).await?;
        self.keep_last(store, 1).await
    }

    /// Whether it has listed both copies of a checkpoint.
    pub fn has(&self, checkpoint: &Checkpoint) -> bool {
        let hash = xxh3_64(&checkpoint.encode());
        self.entries.iter().filter(|entry| entry.hash == hash).count() >= KEPT
    }

    /// Deletes the objects that it has listed, apart from those of these checkpoints.
    pub async fn retain(&self, store: &dyn PackStore, kept: &[&Checkpoint]) -> Result<(), Error> {
        let kept: Vec<_> = kept.iter().map(|checkpoint| xxh3_64(&checkpoint.encode())).collect();
        for entry in self.entries.iter().filter(|entry| !kept.contains(&entry.hash)) {
            store.delete(&entry.name(self.id)).await?;
        }
        Ok(())
    }

    /// Deletes all but what was stored last. Call it only after that has succeeded.
    pub async fn trim(&mut self, store: &dyn PackStore) -> Result<(), Error> {
        self.keep_last(store, KEPT).await
    }

    pub(crate) async fn keep_last(&mut self, store: &dyn PackStore, count: usize) -> Result<(), Error> {
        while self.entries.len() > count {
            store.delete(&self.entries[0].name(self.id)).await?;
            self.entries.remove(0);
        }
        Ok(())
    }
}
