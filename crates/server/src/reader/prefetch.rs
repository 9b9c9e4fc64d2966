//! Many pages in one answer. They are only ever a head start, so whatever can't be read is left out: the
//! client asks again for a page that it really needs, and learns then what is wrong.

use pagefold_format::btree::Node;
use pagefold_format::row::Chain;
use pagefold_format::{PageNo, Version, schema};
use pagefold_history::Commit;
use pagefold_protocol::Refusal;
use pagefold_protocol::transaction::{Answer, Fetched, PREFETCH_BYTES};

use super::Reader;

/// What a process is sent when it opens a database.
pub const OPENING_BYTES: usize = 192 << 10;

/// A request may read ahead this many pages for each that it asks for.
const READ_AHEAD_FACTOR: usize = 8;

/// How many more pages a request may read on a guess. A chain that runs backwards makes each guess wrong, and would
/// otherwise cost the square of its length.
struct ReadAhead(usize);

impl ReadAhead {
    fn of(chains: &[Chain]) -> Self {
        Self(READ_AHEAD_FACTOR * chains.iter().map(|chain| chain.length as usize).sum::<usize>())
    }

    /// The pages that the chains have if they lie in file order, as far as they may be read.
    fn take(&mut self, chains: &[Chain]) -> Vec<PageNo> {
        let likely = |chain: &Chain| (chain.first.0..chain.first.0.saturating_add(chain.length)).map(PageNo);
        let pages = Vec::from_iter(chains.iter().flat_map(likely).take(self.0));
        self.0 -= pages.len();
        pages
    }
}

impl Reader {
    /// Follows all the chains side by side, so that reads from the packs go out together.
    pub async fn prefetch(&self, snapshot: Version, mut chains: Vec<Chain>) -> Result<Answer, Refusal> {
        self.check_known(snapshot)?;
        let commit = self.versions.commit(snapshot).await.map_err(|error| self.refusal(error))?;
        let mut room = (PREFETCH_BYTES / commit.shape.page_size.bytes()) as u32;
        chains.retain_mut(|chain| {
            chain.length = chain.length.min(room);
            room -= chain.length;
            chain.length > 0
        });
        let (mut found, mut read_ahead) = (Vec::new(), ReadAhead::of(&chains));
        while !chains.is_empty() {
            self.warm_up(&chains, snapshot, &mut read_ahead).await;
            let pages = self.read_some(chains.iter().map(|chain| chain.first).collect(), snapshot).await;
            let rest = chains.iter().zip(&pages).filter_map(|(chain, page)| {
                let first = Chain::next(&page.as_ref()?.1.content)?;
                (chain.length > 1).then(|| Chain { first, length: chain.length - 1 })
            });
            chains = rest.collect();
            found.extend(pages.into_iter().flatten());
        }
        Ok(Answer::Pages(found))
    }

    /// Following a chain through the packs would wait once for each link. Most chains lie in file order.
    async fn warm_up(&self, chains: &[Chain], snapshot: Version, read_ahead: &mut ReadAhead) {
        let is_cold =
            |chain: &Chain| chain.length > 1 && self.versions.cached(chain.first, snapshot).is_none();
        if chains.iter().any(is_cold) {
            self.read_some(read_ahead.take(chains), snapshot).await;
        }
    }

    /// The schema's pages from the top down, and then the roots that they name if those are wanted.
    pub(super) async fn first_pages(&self, commit: &Commit, wants_roots: bool) -> Vec<(PageNo, Fetched)> {
        let most = OPENING_BYTES / commit.shape.page_size.bytes();
        let (mut found, mut level, mut roots) = (Vec::new(), vec![PageNo::FIRST], Vec::new());
        while !level.is_empty() {
            level.truncate(most - found.len());
            let pages = self.read_some(std::mem::take(&mut level), commit.version).await;
            for (number, page) in pages.into_iter().flatten() {
                let node = Node::guess(number, &page.content);
                level.extend(node.children());
                roots.extend(schema::entries(&node).iter().map(|entry| entry.root));
                found.push((number, page));
            }
        }
        roots.truncate(if wants_roots { most - found.len() } else { 0 });
        found.extend(self.read_some(roots, commit.version).await.into_iter().flatten());
        found
    }

    /// Those of the pages that can be read.
    pub async fn read_some(&self, pages: Vec<PageNo>, snapshot: Version) -> Vec<Option<(PageNo, Fetched)>> {
        let stored = self.versions.read_many(&pages, snapshot).await.unwrap_or_default();
        let fetched =
            |(page, stored): (PageNo, Option<_>)| Some((page, self.fetched(page, snapshot, stored?)));
        pages.into_iter().zip(stored).map(fetched).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_that_runs_backwards_costs_no_more_than_a_few_times_its_length() {
        let rest = |length| [Chain { first: PageNo(length + 1), length }];
        let mut read_ahead = ReadAhead::of(&rest(4096));
        let read = Vec::from_iter((1..=4096).rev().map(|length| read_ahead.take(&rest(length)).len()));
        assert_eq!((read[0], read.iter().sum()), (4096, READ_AHEAD_FACTOR * 4096));
    }
}
