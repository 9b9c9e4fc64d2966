//! Reading the pages that a request's rows are on, many at a time.
//!
//! The sequencer finds a missing page only by failing on it. An owner with relays has not served its writers' reads, so it may lack
//! every one of them.

use std::borrow::Cow;

use pagefold_format::btree::Node;
use pagefold_format::tree::{self, BTree, KeyRange, Pages, WorkBudget};
use pagefold_format::{Page, PageNo, Version};
use pagefold_history::{Error, Versions};
use pagefold_protocol::rows::Rows;

/// A round reads one level of every tree, or twice as much of each range as the last.
const MOST_ROUNDS: usize = 16;
const MOST_PAGES: usize = 8192;

/// A range that has yet to be found whole in memory.
struct Wanted<'a> {
    tree: &'a BTree,
    range: Cow<'a, KeyRange>,
    /// How many of the pages that follow a missing one are read with it. It grows once the range has proved to be long.
    ahead: usize,
}

/// The pages that are in memory.
struct InMemory<'a> {
    versions: &'a Versions,
    version: Version,
    budget: WorkBudget,
    /// The interior pages that the last walk has passed.
    passed: Vec<(PageNo, Page)>,
}

/// Reads a page that is `missing`, and as far as that goes all others which some rows have been read from or are changed on.
pub(super) async fn load_rows(
    versions: &Versions,
    version: Version,
    rows: &Rows,
    missing: PageNo,
) -> Result<(), Error> {
    let read = rows.ranges.iter().map(|it| (&it.tree, Cow::Borrowed(&it.range)));
    let changed = rows.changes.iter().map(|it| (&it.tree, Cow::Owned(it.key())));
    let mut wanted =
        Vec::from_iter(read.chain(changed).map(|(tree, range)| Wanted { tree, range, ahead: 0 }));
    let (mut pages, mut left) = (vec![missing], MOST_PAGES);
    for _ in 0..MOST_ROUNDS {
        let mut memory = InMemory { versions, version, budget: WorkBudget::TRANSACTION, passed: Vec::new() };
        for mut each in std::mem::take(&mut wanted) {
            if each.note_missing(&mut memory, &mut pages) {
                wanted.push(each);
            }
            tokio::task::consume_budget().await;
        }
        pages.sort_unstable();
        pages.dedup();
        pages.truncate(left);
        if pages.is_empty() {
            break;
        }
        left -= pages.len();
        versions.read_many(&std::mem::take(&mut pages), version).await?;
    }
    Ok(())
}

impl Wanted<'_> {
    /// Adds the next pages that it lacks, and says whether there are any. Whatever else is wrong is for the sequencer to find.
    fn note_missing(&mut self, memory: &mut InMemory, pages: &mut Vec<PageNo>) -> bool {
        memory.passed.clear();
        let mut has_rows = false;
        let walked = self.tree.each_in(&self.range, memory, |_, _| {
            has_rows = true;
            Ok(())
        });
        let Err(tree::Error::Missing(page)) = walked else { return false };
        pages.push(page);
        if has_rows {
            let children = memory.passed.iter().rev().map(|(number, parent)| Node::guess(*number, parent));
            let following =
                children.flat_map(|node| node.children().skip_while(|child| *child != page).skip(1));
            pages.extend(following.take(self.ahead));
            self.ahead = 2 * self.ahead + 1;
        }
        true
    }
}

impl Pages for InMemory<'_> {
    fn page(&mut self, number: PageNo) -> Result<Page, tree::Error> {
        let stored = self.versions.cached(number, self.version).ok_or(tree::Error::Missing(number))?;
        let page = stored.ok_or(tree::Error::Malformed)?.page;
        if Node::guess(number, &page).is_interior() {
            self.passed.push((number, page.clone()));
        }
        Ok(page)
    }

    fn spend(&mut self, steps: usize) -> Result<(), tree::Error> {
        self.budget.spend(steps)
    }
}
