//! The pack store: a large, durable home for immutable files.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::SystemTime;

use async_trait::async_trait;
use bytes::Bytes;

use crate::space::Space;

/// One stored pack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PackEntry {
    /// Its whole name.
    pub name: String,
    /// Its length in bytes.
    pub size: u64,
    /// When it was stored, by the store's clock.
    pub stored: SystemTime,
}

impl PackEntry {
    /// Whether this is what a put has left, or is still writing.
    pub fn is_unfinished(&self) -> bool {
        self.name.contains('#')
    }
}

/// Why the pack store gave no answer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum PackError {
    /// No pack has this name, or it is shorter than was asked for. Asking again will not help.
    #[error("the pack {0} does not exist")]
    Missing(String),
    /// Worth trying again later. A put or a delete may have been made, or may yet be.
    #[error("the pack store failed: {0}")]
    Unavailable(String),
}

/// What Pagefold needs from an object store.
///
/// A name is made of parts joined by `/`, such as `7f3a/12-0004.pack`, and a part of letters,
/// digits and `-_.`. Every call ends, with an error if need be, within a few minutes.
#[async_trait]
pub trait PackStore: Send + Sync + 'static {
    /// Stores a pack, all of it or none, and durably before it returns.
    /// A name that is put again must be given the same bytes.
    async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError>;

    /// The same for a pack that was damaged or lost. It goes where its database's other packs are.
    async fn put_back(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        self.put(name, content).await
    }

    /// Reads a whole pack.
    async fn get(&self, name: &str) -> Result<Bytes, PackError>;

    /// Whether there is an object.
    async fn has(&self, name: &str) -> Result<bool, PackError> {
        is_found(self.get(name).await)
    }

    /// Reads exactly a range of a pack. A range that reaches past its end is missing.
    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError>;

    /// Lists, sorted by name, the packs whose names begin with the whole parts in `folder`.
    /// What a put has left unfinished may be listed too, under a longer name, so that it can be deleted.
    async fn list(&self, folder: &str) -> Result<Vec<PackEntry>, PackError>;

    /// The same, for a caller that relies on what is absent. It fails if this may be another store than the cluster's.
    async fn list_own(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        self.list(folder).await
    }

    /// Lists, sorted, the first parts of the names that have several.
    async fn folders(&self) -> Result<Vec<String>, PackError> {
        let first_part = |pack: &PackEntry| Some(pack.name.split_once('/')?.0.to_owned());
        let folders: BTreeSet<_> = self.list("").await?.iter().filter_map(first_part).collect();
        Ok(folders.into_iter().collect())
    }

    /// The same for what follows a folder in the names that begin with it.
    async fn folders_in(&self, folder: &str) -> Result<BTreeSet<String>, PackError> {
        let next_part =
            |pack: &PackEntry| Some(pack.name.get(folder.len() + 1..)?.split_once('/')?.0.to_owned());
        Ok(self.list(folder).await?.iter().filter_map(next_part).collect())
    }

    /// Removes a pack, if it exists.
    async fn delete(&self, name: &str) -> Result<(), PackError>;

    /// Fails unless this process may change a commit group's cell. Nothing else guards what [`Self::cell`] gives.
    async fn check_writable(&self, _group: u16) -> Result<(), PackError> {
        Ok(())
    }

    /// Whether another store can take its place while it is open, as when a folder's mount goes.
    fn may_be_unmounted(&self) -> bool {
        false
    }

    /// Rises whenever it finds that this has happened. Between two equal counts, each put, delete, [`Self::has`] and
    /// [`Self::list_own`] that has succeeded speaks of the same store.
    fn remounts(&self) -> u64 {
        0
    }

    /// Whether it may carry out a put after the call has ended, or after this process has. See [`crate::watch_puts`].
    fn may_put_late(&self) -> bool {
        false
    }

    /// The space in a commit group's cell, if that is known. It answers at once, perhaps with what it last heard.
    fn space(&self, _group: u16) -> Option<Space> {
        None
    }

    /// The same, but it asks the cell unless it has lately. It waits for seconds at most. `None` if there is no answer.
    async fn measure_space(&self, group: u16) -> Option<Space> {
        self.space(group).or(Some(Space::UNLIMITED))
    }

    /// How many parts it has that can fail on their own.
    fn cell_count(&self) -> usize {
        1
    }

    /// One of those by itself, if there are several.
    fn cell(&self, _cell: usize) -> Option<&dyn PackStore> {
        None
    }

    /// A commit group in each cell to which the changes in this group's are passed on, since that is being retired.
    async fn successors(&self, _group: u16) -> Result<Vec<u16>, PackError> {
        Ok(Vec::new())
    }

    /// Whether this is a pack that its own cell does not give, and that the first may have from before there was such a cell.
    async fn may_be_left_in_first_cell(&self, _name: &str) -> Result<bool, PackError> {
        Ok(false)
    }

    /// Which of those has a commit group's packs.
    fn cell_of_group(&self, _group: u16) -> usize {
        0
    }

    /// The first commit group of a cell.
    fn group_in(&self, cell: usize) -> Option<u16> {
        (0..=u16::MAX)
            .take_while(|_| cell < self.cell_count())
            .find(|group| self.cell_of_group(*group) == cell)
    }

    /// All that it is known to have. Any may have been the first, before another cell was retired into it.
    fn groups_in(&self, cell: usize) -> Vec<u16> {
        Vec::from_iter(self.group_in(cell))
    }

    /// Whether a commit group's packs are where a server that has not been told of the group would look.
    fn is_in_first_cell(&self, group: u16) -> bool {
        self.cell_of_group(group) == 0
    }
}

pub(crate) fn is_found(read: Result<Bytes, PackError>) -> Result<bool, PackError> {
    match read {
        Err(PackError::Missing(_)) => Ok(false),
        found => found.map(|_| true),
    }
}

/// Repeats some calls until all of them have met the same store, whatever is mounted meanwhile.
pub async fn in_one_mount<T, F: Future<Output = Result<T, PackError>>>(
    store: &dyn PackStore,
    calls: impl Fn() -> F,
) -> Result<T, PackError> {
    loop {
        let before = store.remounts();
        let outcome = calls().await?;
        if store.remounts() == before {
            return Ok(outcome);
        }
    }
}
