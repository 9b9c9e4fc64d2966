//! Moving through a b-tree as a cursor would, as far as the pages at hand allow.

use pagefold_format::btree::{DEEPEST, Kind, Node, Tree};
use pagefold_format::row::Row;
use pagefold_format::{Page, PageNo};

use super::seen::{Seen, node};

/// No walk goes further, whatever a damaged tree says.
const MOST_STEPS: usize = 20_000;
/// Which of two courses is the live one shows in this many pages behind.
const NEAR: usize = 4;

/// All that a guess is made from.
pub struct Sight<'a> {
    pub seen: &'a Seen,
    pub at_hand: &'a dyn Fn(PageNo) -> Option<Page>,
    /// The most pages to ask for on one course.
    pub window: usize,
}

impl Sight<'_> {
    pub fn page(&self, number: PageNo) -> Option<Page> {
        self.seen.interior(number).cloned().or_else(|| (self.at_hand)(number))
    }

    /// How far to look ahead on a course that has this many pages behind it.
    pub fn reach(&self, behind: usize) -> usize {
        (behind - behind / 8).min(self.window)
    }

    /// Measures the start of `behind` that was read, as far as that can matter.
    pub fn streak(&self, behind: impl Iterator<Item = PageNo>) -> Streak {
        let times = behind.map_while(|page| self.seen.read_at(page)).take(self.window + self.window / 4);
        times.fold(Streak::default(), |Streak { latest, length }, at| Streak {
            latest: if length < NEAR { latest.max(at) } else { latest },
            length: length + 1,
        })
    }
}

/// The leaves that lie behind on a course. Of two, the greater is the likelier to go on.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Streak {
    /// When the nearest were last read.
    latest: u64,
    pub length: usize,
}

impl Streak {
    pub fn of(length: usize) -> Self {
        Self { latest: 0, length }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Up = 1,
    Down = -1,
}

impl Direction {
    pub const BOTH: [Self; 2] = [Self::Down, Self::Up];

    pub fn back(self) -> Self {
        if self == Self::Up { Self::Down } else { Self::Up }
    }
}

/// One cell of one page.
#[derive(Clone)]
pub struct Cell {
    pub number: PageNo,
    pub page: Page,
    pub index: usize,
}

impl Cell {
    pub fn row(&self) -> Option<Row<'_>> {
        node(self.number, &self.page).row(self.index)
    }
}

/// What a walk comes to.
pub enum Step {
    /// A page, and its kind if it is at hand. What is in it or under it comes next.
    Page { number: PageNo, depth: usize, kind: Option<Kind> },
    /// A row. An index keeps some of its rows in interior pages.
    Row(Cell),
}

/// The pages, and perhaps the rows, on one side of a place in a tree.
pub struct Walk<'a> {
    sight: &'a Sight<'a>,
    /// From the root down.
    frames: Vec<Frame>,
    direction: Direction,
    has_rows: bool,
    /// All leaves are equally deep. So once one has been seen, the others need not be parsed.
    leaves: Option<(usize, Kind)>,
    /// Whether they are then all taken to be at hand.
    is_trusting: bool,
    steps: usize,
}

struct Frame {
    number: PageNo,
    page: Page,
    /// In a leaf, a cell. In an interior page, children are even and dividers odd.
    slot: isize,
}

impl<'a> Walk<'a> {
    /// The pages beyond one.
    pub fn pages(sight: &'a Sight<'a>, from: PageNo, direction: Direction) -> Self {
        let frames = sight.seen.ancestors(from).map_while(|(number, place)| {
            Some(Frame { number, page: sight.page(number)?, slot: 2 * place as isize })
        });
        let mut frames: Vec<_> = frames.collect();
        frames.reverse();
        Self { sight, frames, direction, has_rows: false, leaves: None, is_trusting: false, steps: 0 }
    }

    /// The same, for one who does not care which of the leaves are at hand.
    pub fn trusting(self) -> Self {
        Self { is_trusting: true, ..self }
    }

    /// The rows beyond one. It ends at the first page that is not at hand.
    pub fn rows(
        sight: &'a Sight<'a>,
        from: &Cell,
        direction: Direction,
    ) -> impl Iterator<Item = Cell> + use<'a> {
        let mut walk = Self { has_rows: true, ..Self::pages(sight, from.number, direction) };
        let index = from.index as isize;
        let slot = if node(from.number, &from.page).is_interior() { 2 * index + 1 } else { index };
        walk.frames.push(Frame { number: from.number, page: from.page.clone(), slot });
        walk.take_while(|step| !matches!(step, Step::Page { kind: None, .. })).filter_map(|step| match step {
            Step::Row(cell) => Some(cell),
            Step::Page { .. } => None,
        })
    }

    fn enter(&mut self, number: PageNo) -> Step {
        let depth = self.frames.len();
        if let Some((_, kind)) = self.leaves.filter(|(usual, _)| *usual == depth && !self.has_rows) {
            let is_at_hand = self.is_trusting || (self.sight.at_hand)(number).is_some();
            return Step::Page { number, depth, kind: is_at_hand.then_some(kind) };
        }
        let page = self.sight.page(number);
        let found = page.as_ref().map(|page| node(number, page));
        let kind = found.map(|node| node.kind());
        if let Some(leaf @ Kind::Leaf(_)) = kind {
            self.leaves = Some((depth, leaf));
        }
        if let (Some(node), Some(page)) = (found, &page)
            && (node.is_interior() || self.has_rows)
            && depth < DEEPEST
        {
            let slot = if self.direction == Direction::Up { -1 } else { slots(&node) };
            self.frames.push(Frame { number, page: page.clone(), slot });
        }
        Step::Page { number, depth, kind }
    }
}

impl Iterator for Walk<'_> {
    type Item = Step;

    fn next(&mut self) -> Option<Step> {
        self.steps += 1;
        loop {
            let frame = self.frames.last_mut().filter(|_| self.steps <= MOST_STEPS)?;
            frame.slot += self.direction as isize;
            let node = frame.node();
            match node.kind() {
                _ if !(0..slots(&node)).contains(&frame.slot) => _ = self.frames.pop(),
                Kind::Interior(_) if frame.slot % 2 == 0 => {
                    let child = node.child(frame.slot as usize / 2)?;
                    return Some(self.enter(child));
                }
                Kind::Interior(Tree::Index) if self.has_rows => {
                    return Some(Step::Row(frame.cell(frame.slot / 2)));
                }
                Kind::Interior(_) => {}
                _ => return Some(Step::Row(frame.cell(frame.slot))),
            }
        }
    }
}

impl Frame {
    fn node(&self) -> Node<'_> {
        node(self.number, &self.page)
    }

    fn cell(&self, index: isize) -> Cell {
        Cell { number: self.number, page: self.page.clone(), index: index as usize }
    }
}

fn slots(node: &Node<'_>) -> isize {
    let cells = node.cell_count() as isize;
    if node.is_interior() { 2 * cells + 1 } else { cells }
}
