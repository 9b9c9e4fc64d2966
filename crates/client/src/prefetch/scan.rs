//! A cursor that moves from leaf to leaf, in either direction and wherever they lie in the file.

use pagefold_format::PageNo;
use pagefold_format::btree::Kind;

use super::seen::node;
use super::walk::{Direction, Sight, Step, Streak, Walk};
use super::{PAGES_FOR_A_ROUND_TRIP, SHORTEST_STREAK};

/// An interior page that is not at hand hides its leaves, and counts for one in this many of them. Counting
/// for one leaf could fetch hundreds of interior pages early; counting for all leaves batches half empty.
const HIDDEN_SHARE: usize = 16;

/// A cursor that skips leaves is trusted once it has read this many, and has never skipped more than so many at once.
const FEWEST_WITH_GAPS: usize = 12;
const LONGEST_GAP: usize = 4 * PAGES_FOR_A_ROUND_TRIP;

pub struct Scan<'a> {
    pub streak: Streak,
    sight: &'a Sight<'a>,
    at: PageNo,
    direction: Direction,
}

impl<'a> Scan<'a> {
    /// The scan that has come to a page, if the leaves on one side of it were read.
    pub fn find(sight: &'a Sight<'a>, at: PageNo) -> Option<Self> {
        let scans = Direction::BOTH.map(|direction| {
            let streak = sight.streak(leaves(sight, at, direction.back()).map(|(leaf, _)| leaf));
            Self { streak, sight, at, direction }
        });
        scans.into_iter().filter(|scan| scan.streak.length >= SHORTEST_STREAK).max_by_key(|scan| scan.streak)
    }

    /// The same for one that skips leaves, as when it looks up a sorted list of keys. Those count as behind it.
    pub fn with_gaps(sight: &'a Sight<'a>, at: PageNo) -> Option<Self> {
        Direction::BOTH.into_iter().find_map(|direction| {
            let (mut later, mut read, mut span) = (u64::MAX, 0, 0);
            for ((leaf, _), distance) in leaves(sight, at, direction.back()).zip(1..2 * sight.window) {
                match sight.seen.read_lately_at(leaf) {
                    Some(time) if time < later => (later, read, span) = (time, read + 1, distance),
                    None if distance - span <= LONGEST_GAP => {}
                    _ => break,
                }
            }
            let is_worthwhile = read >= FEWEST_WITH_GAPS && span <= read * PAGES_FOR_A_ROUND_TRIP;
            is_worthwhile.then(|| Self { streak: Streak::of(span), sight, at, direction })
        })
    }

    /// Those of the next pages that are not at hand.
    pub fn ahead(&self) -> Vec<PageNo> {
        let leaf_depth =
            leaves(self.sight, self.at, self.direction.back()).next().map_or(0, |(_, depth)| depth);
        let parent = self
            .sight
            .seen
            .ancestors(self.at)
            .find_map(|(number, _)| Some((number, self.sight.page(number)?)));
        let hidden = 1 + parent.map_or(0, |(number, page)| node(number, &page).cell_count()) / HIDDEN_SHARE;
        let (mut reach, mut missing) = (self.sight.reach(self.streak.length), Vec::new());
        for step in Walk::pages(self.sight, self.at, self.direction) {
            let Step::Page { number, depth, kind } = step else { continue };
            if reach <= 1 {
                break;
            }
            missing.extend(kind.is_none().then_some(number));
            reach = reach.saturating_sub(if kind.is_none() && depth < leaf_depth { hidden } else { 1 });
        }
        missing
    }
}

/// The leaves beyond a page and their depths, along with any page that is not at hand.
fn leaves<'a>(
    sight: &'a Sight<'a>,
    from: PageNo,
    direction: Direction,
) -> impl Iterator<Item = (PageNo, usize)> {
    Walk::pages(sight, from, direction).trusting().filter_map(|step| match step {
        Step::Page { kind: Some(Kind::Interior(_)), .. } | Step::Row(_) => None,
        Step::Page { number, depth, .. } => Some((number, depth)),
    })
}
