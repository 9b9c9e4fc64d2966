//! Which pages are in use.

use pagefold_format::{PageNo, PageSet, PageSize, Shape, pages_above, truncate_set};

/// The length of the file and the holes in it.
#[derive(Clone, Debug, Default)]
pub struct Space {
    page_size: PageSize,
    page_count: u32,
    free: PageSet,
}

impl Space {
    pub fn new(shape: Shape, free: PageSet) -> Self {
        Self { page_size: shape.page_size, page_count: shape.page_count, free }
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

    /// Every page that could be allocated, lowest first.
    pub fn released_allocations(&self) -> impl Iterator<Item = u32> {
        let beyond = (self.page_count..u32::MAX - 1).map(|page| page + 1);
        self.free.iter().chain(beyond.filter(|page| self.is_vacant(*page)))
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
