//! Several pack stores as one. Each is a *cell*, with machines and faults of its own.
//!
//! The [`Locator`] knows each database's commit group, and each group belongs to a cell. So whatever is
//! in a folder named after a database is in that cell, and a call about it needs no other. Any other object is put
//! in the caller's own cell unless that is full, and looked for in all.
//!
//! Whatever is put in a cell that is being retired, or deleted there, is put or deleted in its successor too. It is also
//! looked for there, since a server that has been given the new cells uses only the successor.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, join_all, try_join_all};
use pagefold_format::Locator;

use crate::gauge::{Closure, MARKS};
use crate::objects::Objects;
use crate::pack::{PackEntry, PackError, PackStore, is_found};
use crate::space::Space;

/// Each recovery leaves an object in this folder, so that a server need not look for each database's fence. Every
/// server lists it all the time, so each cell has all of it.
pub const ANNOUNCEMENTS: &str = "recoveries";
/// The first cell also has the packs of groups that it knows nothing of, as after a recovery from a larger cluster.
const FIRST: usize = 0;

/// The pack stores of a cluster of several cells.
pub struct Cells {
    cells: Vec<Cell>,
    /// For each group, an index into `cells`.
    groups: Vec<usize>,
    own: usize,
    locator: Locator,
}

/// Most servers never use most cells, so each is opened when it is first needed.
struct Cell {
    location: String,
    store: OnceLock<Objects>,
    closure: Closure,
}

impl Cell {
    fn store(&self) -> Result<&Objects, PackError> {
        if let Some(store) = self.store.get() {
            return Ok(store);
        }
        let opened = Objects::open(&self.location)?;
        Ok(self.store.get_or_init(|| opened))
    }

    async fn measure_space(&self) -> Option<Space> {
        let store = self.store().ok()?;
        let (space, ()) = futures::join!(store.measure_space(0), self.closure.ask(store));
        Some(self.closure.apply_to(space?))
    }

    /// Whether it takes small objects, if it answers.
    async fn has_room(&self) -> Option<bool> {
        Some(self.measure_space().await?.for_collection() > 0)
    }
}

impl Cells {
    /// Opens one location, as [`Objects::open`] takes it, or a line with one for each group. The caller's own
    /// cell is that of the group `home`.
    pub fn open(locations: &str, home: u16, locator: Locator) -> Result<Arc<dyn PackStore>, PackError> {
        let (mut cells, mut groups) = (Vec::<Cell>::new(), Vec::new());
        for location in locations.lines() {
            let known = cells.iter().position(|cell| cell.location == location);
            groups.push(known.unwrap_or(cells.len()));
            if known.is_none() {
                cells.push(Cell {
                    location: location.into(),
                    store: OnceLock::new(),
                    closure: Closure::default(),
                });
            }
        }
        if cells.len() <= 1 {
            return Ok(Arc::new(Objects::open(locations.lines().next().unwrap_or_default())?));
        }
        let own = groups.get(usize::from(home)).copied().unwrap_or(FIRST);
        cells[own].store()?;
        Ok(Arc::new(Self { cells, groups, own, locator }))
    }

    /// The one cell that has all of a folder, if there is one.
    fn cell_of(&self, folder: &str) -> Option<usize> {
        let id = folder.split('/').find_map(|part| part.parse().ok())?;
        Some(self.cell_of_group(self.locator.group_of(id)))
    }

    /// Reads from the likeliest cell first. An object is missing only if every cell that could have it says so.
    async fn read<'a>(
        &'a self,
        name: &str,
        read: impl Fn(&'a Objects) -> BoxFuture<'a, Result<Bytes, PackError>>,
    ) -> Result<Bytes, PackError> {
        let home = self.cell_of(folder_of(name));
        let cells: Vec<_> = match home {
            Some(cell) => match read(self.cells[cell].store()?).await {
                Err(PackError::Missing(_)) if !is_mark(name) => {
                    self.after(cell).await?.into_iter().chain((cell != FIRST).then_some(FIRST)).collect()
                }
                answer => return answer,
            },
            None => {
                [self.own].into_iter().chain((0..self.cells.len()).filter(|it| *it != self.own)).collect()
            }
        };
        let mut outcome = PackError::Missing(name.into());
        for cell in cells {
            match async { read(self.cells[cell].store()?).await }.await {
                Err(PackError::Missing(_)) => {}
                Err(error) if home.is_none() => outcome = error,
                answer => return answer,
            }
        }
        Err(outcome)
    }

    /// A closed cell's successor, and any of that one's.
    async fn after(&self, cell: usize) -> Result<Vec<usize>, PackError> {
        let (mut successors, mut last) = (Vec::new(), &self.cells[cell]);
        while let Some(group) = last.closure.successor(last.store()?).await? {
            let next = self.cell_of_group(group);
            if next == cell || successors.contains(&next) {
                break;
            }
            successors.push(next);
            last = &self.cells[next];
        }
        Ok(successors)
    }

    /// Makes a change in one cell and in any successor. It asks for that afterwards, so a change which is not passed on was
    /// complete before the retirement began to copy.
    async fn change<'a>(
        &'a self,
        cell: usize,
        change: impl Fn(&'a Objects) -> BoxFuture<'a, Result<(), PackError>>,
    ) -> Result<(), PackError> {
        change(self.cells[cell].store()?).await?;
        for successor in self.after(cell).await? {
            change(self.cells[successor].store()?).await?;
        }
        Ok(())
    }

    /// A copy can arrive after a retirement has been cancelled. The cell must not depend on that successor any more.
    async fn delete_late_copies(&self, cell: usize, name: &str) -> Result<(), PackError> {
        let own = &self.cells[cell];
        for group in own.closure.former_successors(own.store()?).await? {
            let other = &self.cells[self.cell_of_group(group)];
            other.closure.unless_silent(async { other.store()?.delete(name).await }).await;
        }
        Ok(())
    }

    /// Puts an object that belongs to no cell.
    async fn put_anywhere(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        let own = &self.cells[self.own];
        if own.has_room().await != Some(false) {
            let outcome = own.store()?.put(name, content.clone()).await;
            if outcome.is_ok() || own.has_room().await != Some(false) {
                return outcome;
            }
        }
        for cell in &self.cells {
            if cell.has_room().await == Some(true) {
                return cell.store()?.put(name, content).await;
            }
        }
        own.store()?.put(name, content).await
    }

    async fn list_by<'a>(
        &'a self,
        folder: &'a str,
        list: impl Fn(&'a Objects) -> BoxFuture<'a, Result<Vec<PackEntry>, PackError>>,
    ) -> Result<Vec<PackEntry>, PackError> {
        if let Some(cell) = self.cell_of(folder).or((folder == ANNOUNCEMENTS).then_some(self.own)) {
            let mut entries = list(self.cells[cell].store()?).await?;
            if folder != ANNOUNCEMENTS && !is_mark(folder) {
                for successor in self.after(cell).await? {
                    entries = merged(vec![entries, list(self.cells[successor].store()?).await?]);
                }
            }
            // As in `read`. Only a folder of packs, which starts with its id, is ever left behind like that.
            let may_be_older =
                cell != FIRST && folder.split('/').next().and_then(|it| self.cell_of(it)).is_some();
            if !may_be_older || has_packs(&entries) {
                return Ok(entries);
            }
            return Ok(merged(vec![entries, list(self.cells[FIRST].store()?).await?]));
        }
        self.in_all(list).await.map(merged)
    }

    async fn in_all<'a, T>(
        &'a self,
        call: impl Fn(&'a Objects) -> BoxFuture<'a, Result<T, PackError>>,
    ) -> Result<Vec<T>, PackError> {
        let calls = self.cells.iter().map(|cell| Ok(call(cell.store()?)));
        try_join_all(calls.collect::<Result<Vec<_>, PackError>>()?).await
    }
}

fn folder_of(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(folder, _)| folder)
}

fn is_mark(name: &str) -> bool {
    name.split('/').next() == Some(MARKS)
}

/// Whether there is more than what uploads have left.
fn has_packs(entries: &[PackEntry]) -> bool {
    entries.iter().any(|entry| entry.name.ends_with(".pack"))
}

fn merged(listings: Vec<Vec<PackEntry>>) -> Vec<PackEntry> {
    let mut entries = listings.concat();
    entries.sort_by(|a, b| a.name.cmp(&b.name));
    entries.dedup_by(|a, b| a.name == b.name);
    entries
}

#[async_trait]
impl PackStore for Cells {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        if folder_of(name) == ANNOUNCEMENTS {
            // A cell that is down must not keep it from the others.
            let content = &content;
            let puts =
                self.cells.iter().map(|cell| async move { cell.store()?.put(name, content.clone()).await });
            return join_all(puts).await.into_iter().collect();
        }
        match self.cell_of(folder_of(name)) {
            Some(cell) => self.change(cell, |store| store.put(name, content.clone())).await,
            None => self.put_anywhere(name, content).await,
        }
    }

    async fn put_back(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        let home = name.split('/').next().unwrap_or_default();
        // One pack in their own cell would hide from `list` all that were left in the first.
        if let Some(cell) = self.cell_of(home).filter(|cell| *cell != FIRST)
            && !has_packs(&self.cells[cell].store()?.list(home).await?)
            && has_packs(&self.cells[FIRST].store()?.list(home).await?)
        {
            return self.cells[FIRST].store()?.put(name, content).await;
        }
        self.put(name, content).await
    }

    async fn get(&self, name: &str) -> Result<Bytes, PackError> {
        self.read(name, |store| store.get(name)).await
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        self.read(name, |store| store.get_range(name, range.clone())).await
    }

    async fn has(&self, name: &str) -> Result<bool, PackError> {
        let missing = || PackError::Missing(name.into());
        is_found(
            self.read(name, |store| {
                Box::pin(async move { store.has(name).await?.then(Bytes::new).ok_or_else(missing) })
            })
            .await,
        )
    }

    async fn list(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        self.list_by(folder, |store| store.list(folder)).await
    }

    async fn list_own(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        self.list_by(folder, |store| store.list_own(folder)).await
    }

    async fn folders(&self) -> Result<Vec<String>, PackError> {
        let folders: BTreeSet<_> =
            self.in_all(|store| store.folders()).await?.into_iter().flatten().collect();
        Ok(folders.into_iter().collect())
    }

    async fn folders_in(&self, folder: &str) -> Result<BTreeSet<String>, PackError> {
        Ok(self.in_all(|store| store.folders_in(folder)).await?.into_iter().flatten().collect())
    }

    async fn delete(&self, name: &str) -> Result<(), PackError> {
        if let Some(cell) = self.cell_of(folder_of(name)) {
            if self.may_be_left_in_first_cell(name).await? {
                self.change(FIRST, |store| store.delete(name)).await?;
                self.delete_late_copies(FIRST, name).await?;
            }
            self.change(cell, |store| store.delete(name)).await?;
            return self.delete_late_copies(cell, name).await;
        }
        // A server mostly deletes what it has put itself, and that must not cost a call to every cell.
        let own = self.cells[self.own].store()?;
        match own.get(name).await {
            Ok(_) if folder_of(name) != ANNOUNCEMENTS => own.delete(name).await,
            _ => self.in_all(|store| store.delete(name)).await.map(drop),
        }
    }

    fn space(&self, group: u16) -> Option<Space> {
        let cell = &self.cells[self.cell_of_group(group)];
        Some(cell.closure.apply_to(cell.store().ok()?.space(group)?))
    }

    async fn measure_space(&self, group: u16) -> Option<Space> {
        self.cells[self.cell_of_group(group)].measure_space().await
    }

    fn cell(&self, cell: usize) -> Option<&dyn PackStore> {
        Some(self.cells.get(cell)?.store().ok()?)
    }

    async fn successors(&self, group: u16) -> Result<Vec<u16>, PackError> {
        let cells = self.after(self.cell_of_group(group)).await?;
        Ok(cells.into_iter().filter_map(|cell| self.group_in(cell)).collect())
    }

    async fn may_be_left_in_first_cell(&self, name: &str) -> Result<bool, PackError> {
        let home = name.split('/').next().filter(|_| name.ends_with(".pack"));
        let Some(cell) = home.and_then(|it| self.cell_of(it)).filter(|it| *it != FIRST) else {
            return Ok(false);
        };
        Ok(self.cells[cell].store()?.get_range(name, 0..1).await.is_err())
    }

    fn may_put_late(&self) -> bool {
        self.cells.iter().any(|cell| cell.location.starts_with("s3:"))
    }

    fn may_be_unmounted(&self) -> bool {
        self.cells.iter().any(|cell| !cell.location.starts_with("s3:"))
    }

    fn remounts(&self) -> u64 {
        self.cells.iter().filter_map(|cell| cell.store.get()).map(Objects::remounts).sum()
    }

    fn cell_count(&self) -> usize {
        self.cells.len()
    }

    fn groups_in(&self, cell: usize) -> Vec<u16> {
        (0..).zip(&self.groups).filter(|(_, it)| **it == cell).map(|(group, _)| group).collect()
    }

    fn cell_of_group(&self, group: u16) -> usize {
        self.groups.get(usize::from(group)).copied().unwrap_or(FIRST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gauge::{CLOSED, note_successor};

    const PACK: &str = "0001000000000abc/1-1/0.pack";

    #[tokio::test]
    async fn a_database_needs_only_its_own_cell_and_everything_else_is_found_from_any() {
        let folder = tempfile::tempdir().unwrap();
        let [first, second] = ["first", "second"].map(|name| folder.path().join(name));
        let locations = format!("{}\n{}", first.display(), second.display());
        let [here, there] = [0, 1].map(|home| Cells::open(&locations, home, Locator::default()).unwrap());
        let names = [PACK, "0009000000000abc/1-1/0.pack", "notes/0000000000000001", "recoveries/1"];
        for name in names {
            there.put(name, name.into()).await.unwrap();
            assert_eq!(here.get(name).await.unwrap(), name);
        }
        assert_eq!(names.map(|name| first.join(name).exists()), [false, true, false, true]);
        assert_eq!(here.list("").await.unwrap().len(), names.len());
        here.delete(names[2]).await.unwrap();
        assert!(matches!(there.get(names[2]).await, Err(PackError::Missing(_))));

        // From a time when the cluster had no such group.
        Objects::folder(&first).unwrap().put("0001000000000def/1-1/0.pack", "older".into()).await.unwrap();
        assert_eq!(there.list("0001000000000def").await.unwrap().len(), 1);

        // Neither a part that waits for the rest nor a pack that is put back hides it.
        there.put("0001000000000def/1-1/1.pack.part0", "part".into()).await.unwrap();
        there.put_back("0001000000000def/1-1/1.pack", "mended".into()).await.unwrap();
        assert_eq!(there.list("0001000000000def").await.unwrap().len(), 3);

        there.delete("0001000000000def/1-1/0.pack").await.unwrap();
        assert_eq!(there.list("0001000000000def").await.unwrap().len(), 2);

        let without_first =
            Cells::open(&format!("s3://?\n{}", second.display()), 1, Locator::default()).unwrap();
        assert_eq!(without_first.get_range(PACK, 0..4).await.unwrap(), "0001");
        assert_eq!(without_first.list("0001000000000abc").await.unwrap().len(), 1);
        without_first.put_back(PACK, PACK.into()).await.unwrap();
        without_first.delete(PACK).await.unwrap();
        assert!(matches!(without_first.list("notes").await, Err(PackError::Unavailable(_))));
    }

    #[tokio::test]
    async fn what_is_made_and_deleted_as_a_retirement_is_cancelled_leaves_no_copy() {
        let folder = tempfile::tempdir().unwrap();
        let [first, second] = ["first", "second"].map(|name| folder.path().join(name));
        let locations = format!("{}\n{}", first.display(), second.display());
        let [behind, informed] = [(); 2].map(|()| Cells::open(&locations, 1, Locator::default()).unwrap());
        let cell = informed.cell(1).unwrap();
        note_successor(cell, 0).await.unwrap();
        cell.put(CLOSED, "0".into()).await.unwrap();
        // As a server does for ten seconds after the cancel has listed the cell and opened it.
        behind.put(PACK, "rows".into()).await.unwrap();
        cell.delete(CLOSED).await.unwrap();
        assert!(first.join(PACK).exists());
        informed.delete(PACK).await.unwrap();
        assert!(!first.join(PACK).exists());
    }
}
