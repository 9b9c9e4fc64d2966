//! Where checkpoints are kept: `checkpoints/<id>/<sequence>-<hash>.<copy>`, beside any fence and claims.
//!
//! They follow a database's new layers to another cell, as `checkpoints/<group>/<id>/…`. A *signpost* in its own cell then names
//! that group. A cell that refuses every put gets none, and so a folder without any checkpoint means: ask the other cells.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_format::{DatabaseId, Locator};
use pagefold_store::{PackEntry, PackError, PackStore};
use xxhash_rust::xxh3::xxh3_64;

use super::Checkpoint;
use crate::Error;
use crate::History;
use crate::put_notes::PutNotes;

const ROOT: &str = "checkpoints";
const FENCE: &str = "fence";
const CLAIM: &str = "claim-";
const SIGNPOST: &str = "in-";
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
    /// The groups that its signposts name.
    signposts: BTreeSet<u16>,
    /// Those that it knows not to be only in a cell that is being retired, as a failed put can leave one.
    sure_signposts: BTreeSet<u16>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    sequence: u64,
    hash: u64,
    copy: u8,
    size: u64,
    /// A commit group in the cell that has it, unless that is its database's.
    host: Option<u16>,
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
    fn parse(file: &str, size: u64, host: Option<u16>) -> Option<Self> {
        let (sequence, rest) = file.split_once('-')?;
        let (hash, copy) = rest.split_once('.')?;
        let hex = |text| u64::from_str_radix(text, 16).ok();
        Some(Self { sequence: hex(sequence)?, hash: hex(hash)?, copy: copy.parse().ok()?, size, host })
    }

    fn name(&self, id: DatabaseId) -> String {
        format!("{}/{:016x}-{:016x}.{}", folder_of(id, self.host), self.sequence, self.hash, self.copy)
    }
}

/// The pack store goes by the first id in a name.
fn folder_of(id: DatabaseId, host: Option<u16>) -> String {
    host.map_or_else(|| format!("{ROOT}/{id}"), |group| format!("{ROOT}/{}/{id}", Locator::start_of(group)))
}

fn signpost(id: DatabaseId, host: u16) -> String {
    format!("{ROOT}/{id}/{SIGNPOST}{host}")
}

impl Folder {
    /// That of a database which has no checkpoint yet.
    pub fn empty(id: DatabaseId) -> Self {
        Self {
            id,
            entries: Vec::new(),
            is_fenced: false,
            claims: Vec::new(),
            signposts: BTreeSet::new(),
            sure_signposts: BTreeSet::new(),
        }
    }

    /// Lists one database's.
    pub async fn list(store: &dyn PackStore, id: DatabaseId) -> Result<Self, Error> {
        Self::of(id, store.list(&folder_of(id, None)).await?).and_elsewhere(store, None).await
    }

    /// Adds the checkpoints that the signposts lead to, and those in the cell of `host`.
    pub(crate) async fn and_elsewhere(
        mut self,
        store: &dyn PackStore,
        host: Option<u16>,
    ) -> Result<Self, Error> {
        for host in &self.signposts | &BTreeSet::from_iter(host) {
            self.add(store.list(&folder_of(self.id, Some(host))).await?);
        }
        Ok(self)
    }

    /// Looks in every cell that answers, unless it has found a checkpoint already.
    pub(crate) async fn search(&mut self, store: &dyn PackStore) -> Result<(), Error> {
        if self.entries.is_empty() && store.cell_count() > 1 {
            let list = |host| list_if_up(store, self.id, host).boxed();
            let hosts = (0..store.cell_count()).flat_map(|cell| store.groups_in(cell));
            for listed in join_all(Vec::from_iter(hosts.map(list))).await.into_iter().flatten() {
                self.add(listed?);
            }
        }
        Ok(())
    }

    fn add(&mut self, objects: Vec<PackEntry>) {
        self.entries.extend(Self::of(self.id, objects).entries);
        self.entries.sort();
    }

    /// The folders that the signposts among some objects lead to.
    pub fn signposted(objects: Vec<PackEntry>) -> Vec<String> {
        let of = |it: Self| it.signposts.into_iter().map(move |host| folder_of(it.id, Some(host)));
        Self::sort(objects).into_values().flat_map(of).collect()
    }

    /// Lists only its own cell, for whoever goes on unless it is fenced. A bare mount point has no fence, and so gives an error.
    pub async fn list_own(store: &dyn PackStore, id: DatabaseId) -> Result<Self, Error> {
        Ok(Self::of(id, store.list_own(&folder_of(id, None)).await?))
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
            let (host, id, file) = match name.split('/').collect::<Vec<_>>()[..] {
                [_, id, file] => (None, id, file),
                [_, start, id, file] if let Ok(start) = start.parse() => {
                    (Some(Locator::group_at(start)), id, file)
                }
                _ => continue,
            };
            let Ok(id) = id.parse() else { continue };
            let folder = folders.entry(id).or_insert(Self::empty(id));
            folder.is_fenced |= file == FENCE;
            folder.claims.extend(file.strip_prefix(CLAIM).and_then(|id| id.parse::<DatabaseId>().ok()));
            folder.signposts.extend(file.strip_prefix(SIGNPOST).and_then(|group| group.parse::<u16>().ok()));
            folder.entries.extend(Entry::parse(file, size, host));
        }
        folders.values_mut().for_each(|folder| folder.entries.sort());
        folders
    }

    /// Says for good that a recovery has taken this id's packs over.
    pub async fn fence(store: &dyn PackStore, id: DatabaseId) -> Result<(), Error> {
        let note = Bytes::from_static(b"This database was recovered under another id.\n");
        store.put(&format!("{ROOT}/{id}/{FENCE}"), note).await?;
        // The recovery goes by signposts, for which the cell may have had no room until now.
        if store.cell_count() > 1 {
            let mut folder = Self::of(id, store.list(&folder_of(id, None)).await?);
            folder.search(store).await?;
            for host in BTreeSet::from_iter(folder.entries.iter().filter_map(|entry| entry.host)) {
                folder.point_to(store, host).await?;
            }
        }
        Ok(())
    }

    async fn point_to(&mut self, store: &dyn PackStore, host: u16) -> Result<(), PackError> {
        let own = Locator::default().group_of(self.id);
        let is_there = self.signposts.contains(&host)
            && (self.sure_signposts.contains(&host) || store.successors(own).await?.is_empty());
        if !is_there {
            self.sure_signposts.remove(&host);
            store.put(&signpost(self.id, host), Bytes::new()).await?;
            self.signposts.insert(host);
        }
        self.sure_signposts.insert(host);
        Ok(())
    }

    /// The same, unless the database's own cell is too full for that. Any successor of that cell gets it all the same.
    async fn point_if_room(&mut self, store: &dyn PackStore, host: u16) -> Result<(), PackError> {
        let Err(error) = self.point_to(store, host).await else { return Ok(()) };
        let own = Locator::default().group_of(self.id);
        let cell = store.cell(store.cell_of_group(own)).unwrap_or(store);
        cell.space(own).filter(|space| space.for_collection() == 0).ok_or(error)?;
        for group in store.successors(own).await? {
            if let Some(successor) = store.cell(store.cell_of_group(group)) {
                store.check_writable(group).await?;
                successor.put(&signpost(self.id, host), Bytes::new()).await?;
            }
        }
        Ok(())
    }

    /// Puts the signposts for which some cells have had no room.
    pub async fn complete_signposts(store: &dyn PackStore, cells: &[usize]) -> Result<(), Error> {
        for (id, mut folder) in Self::sort(store.list(ROOT).await?) {
            if cells.contains(&store.cell_of_group(Locator::default().group_of(id))) {
                let hosts = BTreeSet::from_iter(folder.entries.iter().filter_map(|entry| entry.host));
                for host in &hosts - &folder.signposts {
                    folder.point_if_room(store, host).await?;
                }
            }
        }
        Ok(())
    }

    /// Where a checkpoint is to go. It leaves a signpost unless the database's own cell is too full for that.
    async fn host_for(
        &mut self,
        store: &dyn PackStore,
        checkpoint: &Checkpoint,
    ) -> Result<Option<u16>, Error> {
        let own = Locator::default().group_of(self.id);
        let is_elsewhere = |host: &u16| store.cell_of_group(*host) != store.cell_of_group(own);
        let host = checkpoint.manifest.extras.cells.current.filter(is_elsewhere);
        if let Some(host) = host {
            self.point_if_room(store, host).await?;
        }
        Ok(host)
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
        self.entries.is_empty() && !self.is_fenced && self.claims.is_empty() && self.signposts.is_empty()
    }

    pub(crate) fn newest_sequence(&self) -> Option<u64> {
        self.entries.last().map(|entry| entry.sequence)
    }

    /// Whether an object is a later checkpoint than any that it has listed.
    pub(crate) fn is_behind(&self, name: &str) -> bool {
        let entry = name.rsplit('/').next().and_then(|file| Entry::parse(file, 0, None));
        entry.map(|it| it.sequence) > self.newest_sequence()
    }

    /// Reads the checkpoints, and lists them again if one has just been replaced.
    pub async fn read(&mut self, store: &dyn PackStore) -> Result<Found, Error> {
        for _ in 0..MOST_LISTINGS {
            self.search(store).await?;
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
        let (names, bytes) = self.enter(store, checkpoint, copies).await?;
        try_join_all(names.iter().map(|name| store.put(name, bytes.clone()))).await?;
        Ok(())
    }

    /// The same for an owner, which notes the puts of a checkpoint that has rows in it.
    pub(crate) async fn store_noted(
        &mut self,
        history: &History,
        checkpoint: &Checkpoint,
        copies: u8,
    ) -> Result<(), Error> {
        let store = history.archive.packs.store.clone();
        let (names, bytes) = self.enter(&*store, checkpoint, copies).await?;
        let has_rows = checkpoint.manifest.all_layers().any(|layer| layer.inline.is_some());
        let puts = async move {
            try_join_all(names.iter().map(|name| store.put(name, bytes.clone()))).await.map(drop)
        };
        PutNotes::around(PutNotes::of(history).filter(|_| has_rows), puts).await
    }

    /// Lists the copies of a checkpoint that are about to be put, and returns their names and bytes.
    async fn enter(
        &mut self,
        store: &dyn PackStore,
        checkpoint: &Checkpoint,
        copies: u8,
    ) -> Result<(Vec<String>, Bytes), Error> {
        let (bytes, host) = (checkpoint.encode(), self.host_for(store, checkpoint).await?);
        let (sequence, hash, size) = (checkpoint.sequence(), xxh3_64(&bytes), bytes.len() as u64);
        let new: Vec<_> = (0..copies).map(|copy| Entry { sequence, hash, copy, size, host }).collect();
        // Before the puts, which may succeed without saying so.
        self.entries.retain(|entry| !new.contains(entry));
        self.entries.extend_from_slice(&new);
        Ok((new.iter().map(|entry| entry.name(self.id)).collect(), bytes))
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
        *self = listed;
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

    /// Deletes those from before a sequence number, in the cells of `hosts` too. A later one must have been stored.
    pub(crate) async fn delete_before(
        &mut self,
        store: &dyn PackStore,
        sequence: u64,
        hosts: &BTreeSet<u16>,
    ) -> Result<(), Error> {
        for host in &self.signposts | hosts {
            self.add(store.list_own(&folder_of(self.id, Some(host))).await?);
        }
        for entry in self.entries.iter().filter(|entry| entry.sequence < sequence) {
            store.delete(&entry.name(self.id)).await?;
        }
        Ok(())
    }

    pub(crate) async fn keep_last(&mut self, store: &dyn PackStore, count: usize) -> Result<(), Error> {
        while self.entries.len() > count {
            store.delete(&self.entries[0].name(self.id)).await?;
            self.entries.remove(0);
        }
        for host in &self.signposts - &self.entries.iter().filter_map(|entry| entry.host).collect() {
            self.signposts.remove(&host);
            store.delete(&signpost(self.id, host)).await?;
        }
        Ok(())
    }
}

async fn list_if_up(
    store: &dyn PackStore,
    id: DatabaseId,
    host: u16,
) -> Option<Result<Vec<PackEntry>, PackError>> {
    store.measure_space(host).await?;
    Some(store.list(&folder_of(id, Some(host))).await)
}
