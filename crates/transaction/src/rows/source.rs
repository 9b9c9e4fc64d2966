//! The pages that a transaction's rows are read from.

use foldhash::HashMap;
use pagefold_format::tree::{self, Pages};
use pagefold_format::{Page, PageNo, Version};

use super::few_pages::FewPages;
use crate::{Context, Error, FileState};

/// The snapshot's pages that a transaction has used for rows, each with the version that wrote it. It keeps them
/// itself, since the process's cache moves on.
#[derive(Default)]
pub struct BasePages(HashMap<PageNo, (Version, Page)>);

impl BasePages {
    pub fn get(&self, number: PageNo) -> Option<&Page> {
        self.0.get(&number).map(|(_, page)| page)
    }

    pub fn extend(&mut self, pages: Vec<(PageNo, Version, Page)>) {
        self.0.extend(pages.into_iter().map(|(number, written, page)| (number, (written, page))));
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn remove(&mut self, number: PageNo) {
        self.0.remove(&number);
    }

    pub fn numbers(&self) -> impl Iterator<Item = PageNo> {
        self.0.keys().copied()
    }

    /// Those of them that are also right for a later snapshot.
    pub fn keeping(&self, unchanged: &[PageNo]) -> Self {
        Self(unchanged.iter().filter_map(|number| Some((*number, self.0.get(number)?.clone()))).collect())
    }
}

/// Which version of the database a [`Source`] shows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Layer {
    Snapshot,
    /// The snapshot under the transaction's own writes.
    Own,
}

/// What is done about a page that is not in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnMiss {
    /// It is reported as missing.
    Report,
    /// It is fetched.
    Fetch,
}

/// One version of the database, for reading trees from.
pub struct Source<'a> {
    file: &'a FileState,
    context: &'a mut dyn Context,
    base: &'a mut BasePages,
    layer: Layer,
    on_miss: OnMiss,
    /// The stored pages that it has given out.
    pub used: FewPages,
    /// Those, and the transaction's own that it has given out.
    pub visited: FewPages,
    /// The version that wrote the last of them.
    pub last_written: Version,
    /// Why a page could not be fetched.
    failure: Option<Error>,
}

impl<'a> Source<'a> {
    pub fn new(
        file: &'a FileState,
        context: &'a mut dyn Context,
        base: &'a mut BasePages,
        layer: Layer,
        on_miss: OnMiss,
    ) -> Self {
        Self {
            file,
            context,
            base,
            layer,
            on_miss,
            used: FewPages::default(),
            visited: FewPages::default(),
            last_written: Version(0),
            failure: None,
        }
    }

    /// Fails if a page was missing because the cluster could not give it.
    pub fn check(&mut self) -> Result<(), Error> {
        self.failure.take().map_or(Ok(()), Err)
    }

    /// A page of the snapshot. `None` if it is free, or is not in memory and not to be fetched.
    pub fn stored(&mut self, number: PageNo) -> Result<Option<Page>, Error> {
        if !self.base.0.contains_key(&number) {
            let found = match self.context.cached(self.file.snapshot.version, number) {
                None if self.on_miss == OnMiss::Fetch => self.fetch(number)?,
                found => found,
            };
            let Some(found) = found else { return Ok(None) };
            self.base.0.insert(number, found);
        }
        let (written, page) = &self.base.0[&number];
        self.last_written = *written;
        self.used.insert(number.0);
        Ok(Some(page.clone()))
    }

    fn fetch(&mut self, number: PageNo) -> Result<Option<(Version, Page)>, Error> {
        self.context.prefetch(self.file, number)?;
        let prefetched = self.context.cached(self.file.snapshot.version, number);
        prefetched.map_or_else(|| self.context.fetch(self.file.snapshot, number), |it| Ok(Some(it)))
    }

    /// One of the transaction's own pages, whatever the layer.
    pub fn own(&mut self, number: PageNo) -> Result<Page, tree::Error> {
        let page = self.file.write_set.blocks.get(number).map_err(|error| self.failure = Some(error));
        page.ok().flatten().ok_or(tree::Error::Missing(number))
    }

    fn find(&mut self, number: PageNo) -> Result<Option<Page>, Error> {
        self.visited.insert(number.0);
        if self.layer == Layer::Own
            && let Some(own) = self.file.write_set.blocks.get(number)?
        {
            return Ok(Some(own));
        }
        self.stored(number)
    }
}

impl Pages for Source<'_> {
    fn page(&mut self, number: PageNo) -> Result<Page, tree::Error> {
        if self.failure.is_some() {
            return Err(tree::Error::Missing(number));
        }
        match self.find(number) {
            Ok(Some(page)) => Ok(page),
            Ok(None) if self.on_miss == OnMiss::Fetch => Err(tree::Error::Malformed),
            Ok(None) => Err(tree::Error::Missing(number)),
            Err(error) => {
                self.failure = Some(error);
                Err(tree::Error::Missing(number))
            }
        }
    }

    fn spend(&mut self, _steps: usize) -> Result<(), tree::Error> {
        Ok(())
    }
}
