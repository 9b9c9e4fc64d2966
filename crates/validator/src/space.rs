//! Which pages are in use.

use pagefold_format::{PageNo, PageSet, PageSize, Shape, pages_above, truncate_set};

/// The length of the file and the holes in it.
#[derive(Clone, Debug, Default)]
pub struct Space {
    page_size: PageSize,
    page_count: u32,
    free: PageSet,
    /// Pages that are left to commits which are on their way. It is advice, and changes only which pages others get.
    set_aside: PageSet,
}

impl Space {
    pub fn new(shape: Shape, free: PageSet) -> Self {
        Self { page_size: shape.page_size, page_count: shape.page_count, free, set_aside: PageSet::new() }
    }

    /// A file with no pages.
    pub fn empty(page_size: PageSize) -> Self {
        Self { page_size, ..Self::default() }
    }

    pub fn shape(&self) -> Shape {
        Shape {
            page_size: self.page_size,
            page_count: self.page_count,
            free_count: self.free.len() as u32,
            first_free: self.free.min().map(PageNo),
        }
    }

    pub fn page_size(&self) -> PageSize {
        self.page_size
    }

    pub fn page_count(&self) -> u32 {
        self.page_count
    }

    pub fn is_vacant(&self, page: u32) -> bool {
        self.free.contains(page) || (page > self.page_count && page != self.page_size.lock_page().0)
    }

    pub fn is_used(&self, page: u32) -> bool {
        page != 0 && page != self.page_size.lock_page().0 && !self.is_vacant(page)
    }

    /// Every page that could be allocated and is not set aside, lowest first.
    pub fn released_allocations(&self) -> impl Iterator<Item = u32> {
        let (is_plain, end) = (self.set_aside.is_empty(), self.end());
        let holes = is_plain.then_some(&self.free).into_iter().flatten();
        // Most commits take no page, so this is worked out only if one is asked for.
        let unclaimed = (!is_plain).then_some(end).into_iter().flat_map(|end| self.unclaimed(end));
        let beyond = (end..u32::MAX - 1).map(|page| page + 1);
        holes.chain(unclaimed).chain(beyond.filter(|page| self.is_vacant(*page)))
    }

    /// The last page that is in the file, or set aside.
    pub fn end(&self) -> u32 {
        self.page_count.max(self.set_aside.max().unwrap_or(0))
    }

    /// The pages that are vacant and not set aside: the holes, and those past the file's end up to `end`.
    pub fn unclaimed(&self, end: u32) -> PageSet {
        let mut pages = (pages_above(self.page_count, end) | &self.free) - &self.set_aside;
        pages.remove(self.page_size.lock_page().0);
        pages
    }

    pub fn set_aside(&mut self, pages: PageSet) {
        self.set_aside = pages;
    }

    pub fn is_any_set_aside(&self, pages: &PageSet) -> bool {
        !self.set_aside.is_disjoint(pages)
    }

    /// The pages above `page_count` that have content.
    pub fn used_above(&self, page_count: u32) -> PageSet {
        let mut pages = pages_above(page_count, self.page_count) - &self.free;
        pages.remove(self.page_size.lock_page().0);
        pages
    }

    /// Whether growing to this length would add pages other than those allocated and the lock page.
    pub fn would_gain_gap(&self, allocated: &PageSet, page_count: u32) -> bool {
        u64::from(page_count.saturating_sub(self.page_count)) > allocated.len() + 1
    }

    /// Takes and frees pages, and sets the file's length. Pages that it gains without content are free.
    pub fn update(&mut self, allocated: &PageSet, freed: &PageSet, page_count: u32) {
        if page_count > self.page_count {
            self.free.insert_range(self.page_count + 1..=page_count);
            self.free.remove(self.page_size.lock_page().0);
        }
        self.free |= freed;
        self.free -= allocated;
        if page_count < self.page_count {
            truncate_set(&mut self.free, page_count);
        }
        self.page_count = page_count;
    }
}
