//! Guessing which pages a transaction reads next, from the b-trees that it is reading.
//!
//! | what it has been doing | what names the next pages |
//! | --- | --- |
//! | reading a leaf and then its neighbour ([`scan`]) | the interior pages above |
//! | reading long values to their ends ([`values`]) | the rows that come next |
//! | reading leaves in order with gaps, or many under one parent in no order | the interior pages above |
//! | reading the file in order, as a backup does | counting |
//!
//! These need no program, and cost nothing for each row. Whatever seeks by keys is left to a [scout](crate::scouts), and comes here
//! only if that has lost its way, as it does in a virtual table or after a function of the application's.
//!
//! One rule sizes every guess: look back along the same course, count the pages that were read, and ask for
//! fewer than that ahead. So a guess grows as it comes true, and wastes less than was used. Where leaves are skipped,
//! it wastes fewer than [`PAGES_FOR_A_ROUND_TRIP`] for each that was used.
//!
//! This is pure: it takes what was read and what is at hand, and returns page numbers. A wrong guess, or a
//! page that is not what it seems, costs only time. journal/prefetch.md has the figures.

mod scan;
mod seen;
mod values;
mod walk;

use foldhash::HashSet;
use pagefold_format::row::Chain;
use pagefold_format::{Page, PageNo};

use self::scan::Scan;
use self::seen::{Seen, node};
use self::walk::Sight;

/// A course is trusted once this many leaves lie behind on it. Splitting a page reads fewer neighbours.
const SHORTEST_STREAK: usize = 3;
/// Until a transaction has read this many leaves it is taken for a few point lookups.
const FEWEST_LOOKUPS: usize = 12;

/// Fetching so many more pages costs less than one more round trip.
const PAGES_FOR_A_ROUND_TRIP: usize = 16;
/// After this many misses with no guess, a transaction's reads are taken to follow no course.
const MOST_UNGUESSED: usize = 64;

/// One connection's guesses.
#[derive(Default)]
pub struct Predictor {
    seen: Seen,
    /// How many pages this transaction has had to ask for.
    asked: usize,
    /// How many of those it has asked for alone.
    unguessed: usize,
    /// The pages whose children it has all asked for.
    families: HashSet<PageNo>,
}

impl Predictor {
    /// Notes that SQLite asks for a page, whether it is stored or not.
    pub fn approach(&mut self, number: PageNo) {
        self.seen.approach(number);
    }

    /// Notes that SQLite has read a page.
    pub fn add(&mut self, number: PageNo, page: &Page) {
        self.seen.add(number, page);
    }

    /// Notes the end of a transaction. What it read is remembered, since SQLite may not ask for that again.
    pub fn rest(&mut self) {
        self.seen.rest();
        self.families.clear();
        (self.asked, self.unguessed) = (0, 0);
    }

    /// Whether a guess is worth trying. A short transaction pays for no more than this question.
    pub fn is_awake(&self) -> bool {
        let pace = &self.seen.pace;
        pace.leaves >= FEWEST_LOOKUPS
            || pace.leaves_in_a_row.max(pace.in_file_order) >= SHORTEST_STREAK
            || pace.chain.is_some()
    }

    /// The pages to ask for in place of `missed` alone, which is among them; none if there is no guess.
    /// They are up to about `window` leaves and as many overflow pages.
    pub fn predict(
        &mut self,
        missed: PageNo,
        window: usize,
        at_hand: &dyn Fn(PageNo) -> Option<Page>,
    ) -> Vec<Chain> {
        self.seen.digest();
        let sight = Sight { seen: &self.seen, at_hand, window };
        let in_file_order = self.seen.pace.in_file_order;
        let mut chains = if in_file_order > window { Vec::new() } else { self.follow_trees(&sight, missed) };
        if size(&chains) <= 1 && in_file_order >= SHORTEST_STREAK {
            let next = (missed.0..=u32::MAX).take(sight.reach(in_file_order)).map(PageNo);
            chains = next.filter(|page| at_hand(*page).is_none()).map(Chain::single).collect();
        }
        if size(&chains) <= 1 && self.unguessed >= MOST_UNGUESSED {
            chains = rest_of_family(&sight, missed, &mut self.families).unwrap_or_default();
        }
        let size = size(&chains);
        self.unguessed += usize::from(size <= 1);
        self.asked += size.max(1);
        if size > 1 { chains } else { Vec::new() }
    }

    fn follow_trees(&self, sight: &Sight<'_>, missed: PageNo) -> Vec<Chain> {
        let value = values::Value::find(sight, missed);
        let leaf = value.as_ref().and_then(values::Value::leaf).unwrap_or(missed);
        let scan = Scan::find(sight, leaf);
        let scanned = scan.as_ref().map_or(0, |scan| scan.streak.length);
        let mut chains = match value {
            Some(value) => value.ahead(sight, self.asked),
            None => vec![Chain::single(missed)],
        };
        let may_skip = self.seen.pace.leaves >= FEWEST_LOOKUPS && scanned < sight.window;
        let skipping = may_skip.then(|| Scan::with_gaps(sight, leaf)).flatten();
        let scan = skipping.filter(|it| it.streak.length > scanned).or(scan);
        let pages = scan.map(|scan| scan.ahead()).unwrap_or_default();
        chains.extend(pages.into_iter().filter(|page| *page != missed).map(Chain::single));
        chains
    }
}

/// A page and its missing siblings, if so many of those have been read that the rest cost less than they did.
fn rest_of_family(sight: &Sight<'_>, missed: PageNo, families: &mut HashSet<PageNo>) -> Option<Vec<Chain>> {
    let (parent, _) = sight.seen.ancestors(missed).next()?;
    let page = sight.page(parent)?;
    let siblings = || node(parent, &page).children().filter(|child| *child != missed);
    let read = siblings().filter(|child| sight.seen.read_lately_at(*child).is_some()).count();
    let missing =
        siblings().filter(|child| sight.seen.read_at(*child).is_none() && sight.page(*child).is_none());
    // Only once, since a cache that has lost them would lose them again.
    (read >= SHORTEST_STREAK
        && siblings().count() <= read * PAGES_FOR_A_ROUND_TRIP
        && families.insert(parent))
    .then(|| [missed].into_iter().chain(missing).take(2 * sight.window).map(Chain::single).collect())
}

fn size(chains: &[Chain]) -> usize {
    chains.iter().map(|chain| chain.length as usize).sum()
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const PAGES: u8 = 12;

    /// A page whose cells are noise, and whose links lead anywhere, back to itself too.
    fn tangled_page() -> impl Strategy<Value = Page> {
        let cell = (0..=PAGES, vec(prop_oneof![8 => 0..4u8, 1 => any::<u8>()], 12));
        (prop::sample::select(vec![0, 2, 5, 10, 10, 13, 13]), 0..=PAGES, vec(cell, 0..8)).prop_map(
            |(flag, link, cells)| {
                let (mut page, is_interior) = (vec![0; 512], flag < 10);
                (page[0], page[4], page[if flag == 0 { 3 } else { 11 }]) = (flag, cells.len() as u8, link);
                for (index, (child, body)) in cells.into_iter().enumerate() {
                    let at = 100 + 16 * index;
                    page[at + 3] = child;
                    page[at + 4..][..12].copy_from_slice(&body);
                    page[if is_interior { 13 } else { 9 } + 2 * index] =
                        at as u8 + if is_interior { 0 } else { 4 };
                }
                page.into()
            },
        )
    }

    proptest! {
        #[test]
        fn a_tangle_of_pages_gives_a_bounded_guess(
            pages in vec(tangled_page(), usize::from(PAGES)),
            reads in vec(0..u32::from(PAGES), 0..60),
            window in 1..20usize,
        ) {
            let mut predictor = Predictor::default();
            for number in reads.into_iter().map(PageNo) {
                let at_hand = |page: PageNo| pages.get(page.0 as usize).filter(|_| page != number).cloned();
                predictor.approach(number);
                prop_assert!(size(&predictor.predict(number, window, &at_hand)) <= 1 + 3 * window);
                predictor.add(number, &pages[number.0 as usize]);
            }
        }
    }
}
