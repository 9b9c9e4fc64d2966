//! Keeping an extension of protocol version 5 from the mistakes by which it could damage a database.
//!
//! Its commits don't say what their pages were made from, so they can't be checked. Instead it is never given an answer
//! from which it is known to draw a wrong conclusion. Each answer here is still true, and only says less.

use pagefold_format::btree::Node;
use pagefold_format::{PageNo, PageSet, Shape, Version, pages_above};
use pagefold_history::Stored;
use pagefold_protocol::protection::Protection;
use pagefold_protocol::{ProtocolVersion, Refusal};

use super::Owner;
use super::stage::MOST_PADDING;

/// So many bytes of pages are read at a time.
const CHUNK_BYTES: usize = 1 << 20;

pub fn is_old(client: ProtocolVersion) -> bool {
    client < ProtocolVersion::V6
}

/// With an exact view it offers to move, and leaves out the leaves that it has changed. Such a view fits only a file that is
/// as long as its ceiling, so one page less keeps it where it is. A padded view loses one page of its padding.
pub fn keep_exact_view_in_place(wanted: &mut Protection) {
    wanted.ceiling = wanted.ceiling.saturating_sub(1);
}

/// Every page that a commit can have written. It takes "not known" to mean that none of them was renumbered.
pub fn all_pages_of(shape: Shape) -> PageSet {
    pages_above(0, shape.page_count.saturating_mul(2).saturating_add(MOST_PADDING))
}

impl Owner {
    /// Adds the pages that are now reached in another way. An index that catches up takes all others to be in the same tree.
    pub(super) async fn with_moved_pages(
        &self,
        changed: PageSet,
        from: Version,
        to: Version,
    ) -> Result<PageSet, Refusal> {
        let (mut moved, mut level) = (PageSet::new(), self.links_gained(&changed, Some(from), to).await?);
        while !level.is_empty() {
            moved |= &level;
            level = self.links_gained(&level, None, to).await? - &moved;
        }
        Ok(changed | moved)
    }

    /// The pages that some others lead to in a version, apart from those that the same ones led to `before`.
    async fn links_gained(
        &self,
        pages: &PageSet,
        before: Option<Version>,
        version: Version,
    ) -> Result<PageSet, Refusal> {
        let read = async |numbers: Vec<PageNo>, version| {
            self.history.versions().read_many(&numbers, version).await.map_err(|error| self.failed(error))
        };
        let (mut gained, mut left, shape) = (PageSet::new(), pages.clone(), self.history.head().shape);
        while !left.is_empty() {
            let chunk: Vec<_> = left.iter().take(CHUNK_BYTES / shape.page_size.bytes()).map(PageNo).collect();
            left.remove_smallest(chunk.len() as u64);
            let earlier = match before {
                Some(before) => read(chunk.clone(), before).await?,
                None => Vec::new(),
            };
            for (place, now) in read(chunk.clone(), version).await?.iter().enumerate() {
                let then = earlier.get(place).and_then(Option::as_ref);
                gained |= links(chunk[place], now.as_ref(), shape) - links(chunk[place], then, shape);
            }
            tokio::task::consume_budget().await;
        }
        Ok(gained)
    }
}

fn links(number: PageNo, stored: Option<&Stored>, shape: Shape) -> PageSet {
    let Some(stored) = stored else { return PageSet::new() };
    let node = Node::new(number, &stored.page, PageNo(shape.page_count));
    let targets = node.links().into_iter().flatten().map(|link| node.follow(link).0);
    targets.filter(|page| (2..=shape.page_count).contains(page)).collect()
}
