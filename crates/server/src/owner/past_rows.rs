//! Looking in the history for rows that have come and gone.

use std::time::Duration;

use pagefold_format::tree::{self, BTree, WorkBudget};
use pagefold_format::{PageNo, Version};
use pagefold_history::{History, Stored};
use pagefold_protocol::rows::RowidAllocation;

use super::turns::now;

/// More than lie on the way to two neighbouring leaves.
const MOST_PAGES: usize = 64;
/// A search is given up after this long, once it has looked at so many versions.
const LONGEST_SEARCH: Duration = Duration::from_secs(1);
const LEAST_LOOKS: usize = 16;

/// Whether a row is found that has had one of these ids in a version after `snapshot`. None is if that has been collected.
pub async fn finds_row(
    history: &History,
    allocations: &[RowidAllocation],
    snapshot: Version,
    before_look: impl Fn(),
) -> bool {
    let Ok(_pin) = history.pin(snapshot) else { return false };
    let (deadline, mut looks) = (now() + LONGEST_SEARCH, 0);
    for ids in allocations {
        let mut version = history.head().version;
        while version > snapshot && (looks < LEAST_LOOKS || now() < deadline) {
            looks += 1;
            before_look();
            match look(history, ids, version).await {
                Some((true, _)) => return true,
                Some((false, since)) => version = Version(since.min(version).0.saturating_sub(1)),
                None => break,
            }
            tokio::task::yield_now().await;
        }
    }
    false
}

/// Whether one version has such a row, and since when the pages which say so have been as they are.
async fn look(history: &History, ids: &RowidAllocation, version: Version) -> Option<(bool, Version)> {
    let mut loaded: Vec<(PageNo, Stored)> = Vec::new();
    while loaded.len() < MOST_PAGES {
        let page = |number| {
            let found = loaded.iter().find(|(page, _)| *page == number);
            found.map(|(_, stored)| stored.page.clone()).ok_or(tree::Error::Missing(number))
        };
        let outcome = BTree::table(ids.table).has_row_in(&ids.ids(), &mut WorkBudget::MAX_ROWID.on(page));
        match outcome {
            Ok(has_row) => return Some((has_row, loaded.iter().map(|(_, stored)| stored.written).max()?)),
            Err(tree::Error::Missing(page)) => loaded.push((page, history.read(page, version).await.ok()??)),
            Err(_) => break,
        }
    }
    None
}
