//! Bringing all of a small database into the cache, and doing so again after a commit has replaced pages in bulk.

use pagefold_format::{PageNo, Version};

use crate::cache::CacheGeneration;
use crate::{Error, Versions};

const PAGES_IN_A_STEP: u32 = 512;

/// How far a pass over a database's pages has come.
#[derive(Default)]
pub struct Preload {
    pages_done: u32,
    /// As the pass began, the database's part of the cache, and the last commit that had taken pages out of that.
    since: Option<(CacheGeneration, Version)>,
}

/// What a [`Preload`] has yet to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Preloaded {
    /// It needs another step.
    Part,
    /// Nothing, for now.
    All,
    /// Nothing, since the database is too large.
    Never,
}

impl Preload {
    pub(crate) fn fits(versions: &Versions) -> bool {
        versions.head().shape.file_size() <= versions.archive.options.cache_bytes / 4
    }

    /// Reads the next few pages, if any are left.
    pub async fn step(&mut self, versions: &Versions) -> Result<Preloaded, Error> {
        let (head, latest) = {
            let state = versions.state.read();
            (state.head, (state.cache_generation, state.reshaped))
        };
        if !Self::fits(versions) {
            return Ok(Preloaded::Never);
        }
        let since = *self.since.get_or_insert(latest);
        let last = head.shape.page_count.min(self.pages_done.saturating_add(PAGES_IN_A_STEP));
        let pages = Vec::from_iter((self.pages_done..last).map(|before| PageNo(before + 1)));
        versions.read_many(&pages, head.version).await?;
        self.pages_done = last;
        match (last == head.shape.page_count, since == latest) {
            (true, true) => return Ok(Preloaded::All),
            // Only now, or frequent bulk commits would keep it from the last pages.
            (true, false) => *self = Self::default(),
            (false, _) => {}
        }
        Ok(Preloaded::Part)
    }
}
