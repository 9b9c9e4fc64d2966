//! Looking in the history for rows that have come and gone.

use std::time::Duration;

use pagefold_format::tree::{self, BTree, SequenceRow, WorkBudget};
use pagefold_format::{Page, PageNo, Version};
use pagefold_history::{History, Stored};
use pagefold_protocol::rows::{RowidAllocation, Sequence};

use super::turns::now;

/// More than lie on the way to two neighbouring leaves.
const MOST_PAGES: usize = 64;
/// A search is given up after this long, once it has looked at so many versions.
const LONGEST_SEARCH: Duration = Duration::from_secs(1);
const LEAST_LOOKS: usize = 16;

/// Whether one of these ids is found to have been used after `snapshot`. None is if that has been collected.
pub async fn finds_use(
    history: &History,
    allocations: &[(Sequence, RowidAllocation)],
    snapshot: Version,
    before_look: impl Fn(),
) -> bool {
    let Ok(_pin) = history.versions().pin(snapshot) else { return false };
    let (deadline, mut looks) = (now() + LONGEST_SEARCH, 0);
    for (sequence, ids) in allocations {
        let has_time = looks < LEAST_LOOKS || now() < deadline;
        if has_time && finds_in_sequence(history, sequence, ids, snapshot, &before_look).await == Some(true) {
            return true;
        }
        looks += 1;
        let mut version = history.head().version;
        while version > snapshot && (looks < LEAST_LOOKS || now() < deadline) {
            looks += 1;
            before_look();
            let has_row = |page: &Loaded<'_>| {
                BTree::table(ids.table).has_row_in(&ids.ids(), &mut WorkBudget::MAX_ROWID.on(page))
            };
            match look(history, version, has_row).await {
                Some((true, _)) => return true,
                Some((false, since)) => version = Version(since.min(version).0.saturating_sub(1)),
                None => break,
            }
            tokio::task::yield_now().await;
        }
    }
    false
}

/// Whether a commit after `snapshot` has left a table's sequence at one of these ids. That is all that shows of a row
/// which was added and deleted in one transaction.
async fn finds_in_sequence(
    history: &History,
    Sequence { root, name }: &Sequence,
    ids: &RowidAllocation,
    snapshot: Version,
    before_look: impl Fn(),
) -> Option<bool> {
    let value_at = async |version| {
        before_look();
        let find = |page: &Loaded<'_>| SequenceRow::find(*root, name, &mut WorkBudget::MAX_ROWID.on(page));
        Some(look(history, version, find).await?.0.map_or(0, |row| row.value))
    };
    // A sequence only rises, so this looks for the first version in which it has reached them.
    let (mut below, mut reached) = (snapshot, history.head().version);
    let mut value = value_at(reached).await?;
    if value <= ids.max_rowid || value_at(below).await? > ids.max_rowid {
        return Some(false);
    }
    while value > ids.last_id() && reached.0.saturating_sub(below.0) > 1 {
        let middle = Version(below.0.midpoint(reached.0));
        match value_at(middle).await? {
            found if found > ids.max_rowid => (reached, value) = (middle, found),
            _ => below = middle,
        }
    }
    Some(value <= ids.last_id())
}

/// The pages of one version that have been read so far.
type Loaded<'a> = dyn Fn(PageNo) -> Result<Page, tree::Error> + 'a;

/// What `read` finds in one version, and since when the pages which say so have been as they are.
async fn look<T: Send>(
    history: &History,
    version: Version,
    read: impl Fn(&Loaded<'_>) -> Result<T, tree::Error>,
) -> Option<(T, Version)> {
    let mut loaded: Vec<(PageNo, Stored)> = Vec::new();
    while loaded.len() < MOST_PAGES {
        let outcome = read(&|number| {
            let found = loaded.iter().find(|(page, _)| *page == number);
            found.map(|(_, stored)| stored.page.clone()).ok_or(tree::Error::Missing(number))
        });
        let missing = match outcome {
            Ok(found) => return Some((found, loaded.iter().map(|(_, stored)| stored.written).max()?)),
            Err(tree::Error::Missing(page)) => page,
            Err(_) => break,
        };
        loaded.push((missing, history.versions().read(missing, version).await.ok()??));
    }
    None
}
