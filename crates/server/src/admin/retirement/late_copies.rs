//! Deleting the copies of a cancelled retirement that no delete has reached: those that arrived after their originals had
//! gone, or whose store was down just then.

use std::collections::BTreeSet;
use std::time::Duration;

use pagefold_history::Archive;
use pagefold_store::PackError;
use tokio::time::sleep;

use super::{COPIED, check_mark, successor_in};
use crate::provenance::sole_use::has;

const LOOK_EVERY: Duration = Duration::from_secs(3600);
const FIRST_RETRY: Duration = Duration::from_secs(5);

/// Sees to the cell of the commit group `home`.
pub async fn keep_deleting_late_copies(archive: &Archive, home: u16) {
    let mut retry = FIRST_RETRY;
    loop {
        match delete_late_copies(archive, archive.pack_store().cell_of_group(home)).await {
            Ok(()) => {
                retry = FIRST_RETRY;
                sleep(LOOK_EVERY).await
            }
            Err(error) => {
                tracing::debug!(%error, "could not look for the copies of a cancelled retirement");
                sleep(retry).await;
                retry = LOOK_EVERY.min(2 * retry);
            }
        }
    }
}

/// This needs no turn. What has been deleted for good is of no use to a later retirement either.
pub async fn delete_late_copies(archive: &Archive, own: usize) -> Result<(), PackError> {
    let store = archive.pack_store();
    let Some(cell) = store.cell(own) else { return Ok(()) };
    for list in cell.list(COPIED).await?.into_iter().filter(|it| !it.is_unfinished()) {
        let successor = successor_in(store, &list.name).and_then(|it| Some((it, store.cell(it)?)));
        let Some((number, successor)) = successor else { continue };
        let text = cell.get(&list.name).await?;
        let text = String::from_utf8_lossy(&text);
        let listed = BTreeSet::from_iter(text.lines().filter(|name| is_never_made_again(name)));
        let folders = BTreeSet::from_iter(listed.iter().filter_map(|name| name.split('/').next()));
        check_mark(store, number).await?;
        for folder in successor.folders().await?.iter().filter(|it| folders.contains(it.as_str())) {
            let mut copies = successor.list(folder).await?;
            copies.retain(|it| listed.contains(it.name.as_str()));
            if copies.is_empty() {
                continue;
            }
            // In a bare mount point every original would be missing.
            check_mark(store, own).await?;
            let originals = BTreeSet::from_iter(cell.list(folder).await?.into_iter().map(|it| it.name));
            let copies = BTreeSet::from_iter(copies.into_iter().map(|it| it.name));
            for copy in unneeded(archive, &copies - &originals).await? {
                let is_gone = !has(cell, &copy).await?;
                check_mark(store, own).await?;
                if is_gone {
                    successor.delete(&copy).await?;
                }
            }
        }
    }
    Ok(())
}

/// Of some copies without an original, those whose original was deleted, and not lost by its store.
pub(super) async fn unneeded(
    archive: &Archive,
    copies: BTreeSet<String>,
) -> Result<BTreeSet<String>, PackError> {
    let needed = archive.needed_among(&copies).await.map_err(|it| PackError::Unavailable(it.to_string()))?;
    Ok(&copies - &needed)
}

/// Packs and checkpoints, which are all that holds rows.
fn is_never_made_again(name: &str) -> bool {
    let is_numbered = name.rsplit('/').next().is_some_and(|it| it.starts_with(|c: char| c.is_ascii_digit()));
    name.ends_with(".pack") || (name.starts_with("checkpoints/") && is_numbered)
}
