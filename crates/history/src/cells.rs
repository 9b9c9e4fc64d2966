//! Which cell a database's new layers go to, and how much room there is.
//!
//! A layer's name says which cell has its packs, so a history can lie in several. The manifest names a cell before anything
//! is put there, so that whatever is left behind can be found. The checkpoints go with the new layers.

use std::collections::BTreeSet;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_store::PackError;
use pagefold_store::space::{self, Space};
use serde::{Deserialize, Serialize};

use crate::layer::{Checker, Layer};
use crate::manifest::Manifest;
use crate::put_notes::PutNotes;
use crate::rewrite::Wanted;
use crate::{Error, History};

const PARALLEL_COPIES: usize = 4;

/// The cells of a database other than its own. Each goes by the number of a commit group there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct OtherCells {
    /// The one that new layers go to.
    pub current: Option<u16>,
    /// Whether the older layers are to follow them.
    pub gathers: bool,
    /// All that it has put packs in, and not seen empty since.
    pub used: BTreeSet<u16>,
    /// Those that it has. Only a put that arrived late can be there.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub left: BTreeSet<u16>,
}

impl OtherCells {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// The cells that have a database's packs, and the room there.
#[derive(Clone, Copy)]
pub struct Whereabouts<'a>(pub(crate) &'a History);

impl Whereabouts<'_> {
    /// The cell that new layers go to. The sequencer asks for each commit, so this takes no lock.
    pub fn cell(self) -> usize {
        self.0.archive.pack_store().cell_of_group(self.group_for_layers())
    }

    /// Whether the cluster has no other cell.
    pub fn is_in_only_cell(self) -> bool {
        self.0.archive.pack_store().cell_count() == 1
    }

    fn group_for_layers(self) -> u16 {
        self.0
            .versions
            .published
            .load()
            .group_for_layers
            .unwrap_or(self.0.archive.options.locator.group_of(self.0.id))
    }

    pub(crate) fn cell_of(self, layer: &Layer) -> usize {
        let group = layer.id.host.unwrap_or(self.0.archive.options.locator.group_of(layer.id.home));
        self.0.archive.packs.store.cell_of_group(group)
    }

    fn space(self) -> Option<Space> {
        self.0.archive.packs.store.space(self.group_for_layers())
    }

    /// For folds and merges.
    pub(crate) fn room(self) -> u64 {
        self.space().map_or(u64::MAX, |space| space.for_layers())
    }

    pub(crate) fn require_room(self, bytes: u64) -> Result<(), Error> {
        let full = || Error::Unavailable("the disk is full; free some space in the pack store".into());
        (bytes <= self.room()).then_some(()).ok_or_else(full)
    }

    /// Whether commits are refused for that, or soon will be.
    pub(crate) fn is_short_of_room(self) -> bool {
        self.room() < space::LEFT_BY_COMMITS + self.0.archive.unfolded(self.cell())
    }

    /// For collection, which has a reserve.
    pub(crate) fn room_to_collect(self) -> u64 {
        self.space().map_or(u64::MAX, |space| space.for_collection())
    }

    /// Sends new layers to another cell, if theirs is nearly full and another has much more room.
    pub(crate) async fn find_room(self) -> Result<(), Error> {
        let store = &*self.0.archive.packs.store;
        let Some(here) = store.measure_space(self.group_for_layers()).await else { return Ok(()) };
        // A move that was asked for goes on while its layers fit.
        let fits = self.choose_to_move(&self.0.manifest()).map(|layer| layer.bytes <= here.for_layers());
        // A layer that is being copied has taken some of its room already.
        if fits == Some(false) && self.0.maintenance.rewriting.try_lock().is_ok() {
            self.give_up_move(self.cell()).await?;
            let Some(there) = store.measure_space(self.group_for_layers()).await else { return Ok(()) };
            return self.leave_if_short(there, false).await;
        }
        self.leave_if_short(here, fits == Some(true)).await
    }

    async fn leave_if_short(self, here: Space, is_moving: bool) -> Result<(), Error> {
        let store = &*self.0.archive.packs.store;
        let is_short = here.is_nearly_full() && !is_moving || self.is_short_of_room();
        if !is_short || store.cell_count() == 1 || !(self.0.archive.options.may_reshape)() {
            return Ok(());
        }
        let others = (0..store.cell_count()).filter(|cell| *cell != self.cell());
        let others = others.filter_map(|cell| store.group_in(cell).map(|group| (cell, group)));
        let measured =
            others.map(|(cell, group)| store.measure_space(group).map(move |space| Some((cell, space?))));
        let measured = join_all(Vec::from_iter(measured));
        let mut cells: Vec<_> = measured.await.into_iter().flatten().collect();
        cells.retain(|(_, there)| there.for_layers() / 2 > here.for_layers() && there.free / 2 > here.free);
        if cells.iter().any(|(_, there)| !there.is_nearly_full()) {
            cells.retain(|(_, there)| !there.is_nearly_full());
        }
        if here == Space::CLOSED
            && let Ok([successor, ..]) = store.successors(self.group_for_layers()).await.as_deref()
            && cells.iter().any(|(cell, _)| *cell == store.cell_of_group(*successor))
        {
            cells.retain(|(cell, _)| *cell == store.cell_of_group(*successor));
        }
        // At random, or all of a cell's databases would fill the same one next.
        let Some((cell, _)) = fastrand::choice(cells) else { return Ok(()) };
        tracing::warn!(database = %self.0.id, "cell {} is nearly full, so new layers go to cell {cell}", self.cell());
        self.use_cell(cell, false).await
    }

    /// Has new layers go to a cell, moves the others there, and waits for that. A later owner goes on with it.
    ///
    /// Layers that are shared through forks are left to a retirement into that cell, which copies them once for all.
    pub async fn move_to_cell(self, cell: usize) -> Result<(), Error> {
        let store = &*self.0.archive.packs.store;
        let no_cell =
            || Error::Invalid(format!("there is no cell {cell}; the last is {}", store.cell_count() - 1));
        let space = store.measure_space(store.group_in(cell).ok_or_else(no_cell)?).await;
        let space = space.ok_or_else(|| Error::Invalid(format!("cell {cell} does not answer")))?;
        let no_room = || {
            Error::Invalid(match store.group_in(cell).and_then(|group| store.space(group)) {
                Some(Space::CLOSED) => format!("cell {cell} is being retired"),
                _ => format!("cell {cell} has too little room for the database"),
            })
        };
        if space != Space::CLOSED
            && self.is_being_retired_into(cell).await?
            && self.0.purger().shares_packs().await?
        {
            self.use_cell(cell, false).await?;
            return self.0.checkpoints().checkpoint().await;
        }
        let bytes: u64 = self.outside(&self.0.manifest(), cell).map(|it| it.bytes).sum();
        if space.for_layers() < bytes + space::LEFT_BY_COMMITS + self.0.archive.unfolded(self.cell()) {
            return Err(no_room());
        }
        let folded = self.0.manifest().folded.version;
        self.use_cell(cell, true).await?;
        if let Err(error) = Box::pin(self.0.tidy_now(Wanted::Now)).await {
            _ = self.give_up_move(cell).await;
            return Err(error);
        }
        // Newer layers may have gone on to a cell with more room by now.
        let manifest = self.0.manifest();
        if self.cell() == cell || self.outside(&manifest, cell).all(|layer| layer.first > folded) {
            Ok(())
        } else if manifest.extras.cells.gathers {
            Err(Error::Invalid(format!("a later move has taken the database to cell {}", self.cell())))
        } else {
            Err(no_room())
        }
    }

    /// Whether some of its layers are in a cell that this one is to replace.
    async fn is_being_retired_into(self, cell: usize) -> Result<bool, Error> {
        let store = &*self.0.archive.packs.store;
        let others = BTreeSet::from_iter(self.outside(&self.0.manifest(), cell).map(|it| self.cell_of(it)));
        for other in others {
            if let Some(group) = store.group_in(other)
                && store.successors(group).await?.iter().any(|it| store.cell_of_group(*it) == cell)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Ends a move to `cell` that is unfinished. New layers go to where the rest of the history is.
    async fn give_up_move(self, cell: usize) -> Result<(), Error> {
        let rest = self.choose_to_move(&self.0.manifest()).map(|layer| self.cell_of(&layer));
        match rest.filter(|_| self.cell() == cell) {
            Some(rest) => self.use_cell(rest, false).await,
            None => Ok(()),
        }
    }

    async fn use_cell(self, cell: usize, gathers: bool) -> Result<(), Error> {
        let store = &*self.0.archive.packs.store;
        let own = store.cell_of_group(self.0.archive.options.locator.group_of(self.0.id));
        let current = store.group_in(cell).filter(|_| cell != own);
        self.0
            .publish(|manifest| {
                let cells = &mut manifest.extras.cells;
                (cells.current, cells.gathers) = (current, gathers);
                cells.used.extend(current);
                cells.left.retain(|host| Some(*host) != current);
            })
            .await
    }

    /// Stops depending on the cells in which it has nothing any more.
    pub(crate) async fn leave_empty_cells(self) -> Result<(), Error> {
        let is_idle =
            |cells: &OtherCells, host| cells.current != Some(host) && !self.0.layer_refs.knows_host(host);
        let cells = self.0.manifest().extras.cells.clone();
        for &host in &cells.used {
            if is_idle(&cells, host) && self.0.archive.layers_in(self.0.id, Some(host)).await?.is_empty() {
                self.0
                    .publish(|manifest| {
                        let cells = &mut manifest.extras.cells;
                        if is_idle(cells, host) && cells.used.remove(&host) {
                            cells.left.insert(host);
                        }
                    })
                    .await?;
            }
        }
        Ok(())
    }

    fn outside(self, manifest: &Manifest, cell: usize) -> impl Iterator<Item = &Layer> {
        manifest.all_layers().filter(move |layer| layer.inline.is_none() && self.cell_of(layer) != cell)
    }

    /// The next layer that is to follow the new ones.
    pub(crate) fn choose_to_move(self, manifest: &Manifest) -> Option<Layer> {
        self.outside(manifest, self.cell()).take_while(|_| manifest.extras.cells.gathers).next().cloned()
    }

    /// Replaces a layer with a copy. That has the same fingerprint, so a backup need not copy it again.
    pub(crate) async fn move_layer(self, layer: Layer) -> Result<(), Error> {
        self.require_room(layer.bytes)?;
        let (packs, is_damaged) = (&self.0.archive.packs, self.0.manifest().is_damaged(&layer));
        let (id, reference) = self.0.new_layer();
        let copy = Layer { id, reference, ..layer.clone() };
        let mut checker = None;
        if !is_damaged {
            checker = Some(Checker::new(
                &layer,
                &packs.store.get(&layer.id.pack_name(layer.packs().end - 1)).await?,
            )?);
        }
        let (from, checker) = (layer.id, &checker);
        let copy_pack = |pack| {
            async move {
                let content = match packs.store.get(&from.pack_name(pack)).await {
                    Err(PackError::Missing(_)) if is_damaged => return Ok(()),
                    content => content?,
                };
                checker.as_ref().map_or(Ok(()), |checker| checker.check(pack, &content))?;
                let packs = packs.clone();
                let put = async move { packs.put(&id.pack_name(pack), content).await };
                PutNotes::around(PutNotes::of(self.0), put).await
            }
            .boxed()
        };
        let copies: Vec<_> = layer.packs().map(copy_pack).collect();
        stream::iter(copies).buffer_unordered(PARALLEL_COPIES).try_collect::<()>().await?;
        self.0.layer_refs.note_finished(&copy);
        packs.expect_damage([&copy].into_iter().filter(|_| is_damaged));
        self.0.announce(&copy).await;
        self.0
            .publish(|manifest| {
                let layers = manifest.layers.iter_mut().chain(manifest.pinned.layers_mut());
                layers.filter(|it| it.id == from).for_each(|it| *it = copy.clone());
            })
            .await
    }
}
