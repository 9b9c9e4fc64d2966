//! Reading whole layers in order, past the cache and in little memory.

use std::collections::VecDeque;

use pagefold_format::PageNo;

use super::block::PageBlock;
use super::packs::spans;
use super::{Directory, Entry, Extent, Layer, Packs};
use crate::Error;

/// Every revision in some neighbouring layers, in key order.
pub(crate) struct Scan<'a> {
    /// Oldest first, which is also the order of one page's revisions.
    cursors: Vec<Cursor<'a>>,
    /// The page that is being read, and the cursor that is giving its revisions.
    at: Option<(PageNo, usize)>,
}

impl<'a> Scan<'a> {
    pub async fn new(packs: &'a Packs, layers: &'a [Layer]) -> Result<Self, Error> {
        Self::open(packs, layers, false).await
    }

    /// One that leaves out the blocks that are damaged.
    pub async fn around_damage(packs: &'a Packs, layers: &'a [Layer]) -> Result<Self, Error> {
        Self::open(packs, layers, true).await
    }

    async fn open(packs: &'a Packs, layers: &'a [Layer], skips_damage: bool) -> Result<Self, Error> {
        let mut cursors = Vec::new();
        for layer in layers {
            let directories = match packs.root(layer).await {
                Err(Error::Damaged(_)) if skips_damage => continue,
                root => root?.directories.iter().map(|(_, extent)| *extent).collect(),
            };
            let (spans, entries) = Default::default();
            let mut cursor = Cursor { packs, layer, skips_damage, directories, spans, entries };
            cursor.refill().await?;
            cursors.push(cursor);
        }
        Ok(Self { cursors, at: None })
    }

    pub async fn next(&mut self) -> Result<Option<Entry>, Error> {
        let same_page = self.at.and_then(|(page, from)| {
            Some((page, (from..self.cursors.len()).find(|at| self.cursors[*at].page() == Some(page))?))
        });
        let next_page =
            || self.cursors.iter().zip(0..).filter_map(|(cursor, at)| Some((cursor.page()?, at))).min();
        self.at = same_page.or_else(next_page);
        let Some((_, at)) = self.at else { return Ok(None) };
        let entry = self.cursors[at].entries.pop_front();
        self.cursors[at].refill().await?;
        Ok(entry)
    }
}

struct Cursor<'a> {
    packs: &'a Packs,
    layer: &'a Layer,
    skips_damage: bool,
    directories: VecDeque<Extent>,
    spans: VecDeque<Vec<Extent>>,
    /// Empty only at the layer's end.
    entries: VecDeque<Entry>,
}

impl Cursor<'_> {
    fn page(&self) -> Option<PageNo> {
        self.entries.front().map(|((page, _), _)| *page)
    }

    async fn refill(&mut self) -> Result<(), Error> {
        let layer = self.layer;
        while self.entries.is_empty() {
            if let Some(span) = self.spans.pop_front() {
                let entries = match self.packs.fetch::<PageBlock>(layer.id, &span).await {
                    Err(Error::Damaged(_)) if self.skips_damage => {
                        if span.len() > 1 {
                            span.iter().rev().for_each(|block| self.spans.push_front(vec![*block]));
                        }
                        continue;
                    }
                    blocks => blocks?.into_iter().flat_map(|block| block.0),
                };
                let entries =
                    entries.map(|((page, version), revision)| ((page, layer.version_of(version)), revision));
                self.entries.extend(entries.filter(|((_, version), _)| *version <= layer.last));
            } else if let Some(directory) = self.directories.pop_front() {
                let directory = match self.packs.fetch::<Directory>(layer.id, &[directory]).await {
                    Err(Error::Damaged(_)) if self.skips_damage => continue,
                    blocks => blocks?.remove(0),
                };
                self.spans = spans(directory.0.into_iter().map(|(_, extent)| extent)).into();
            } else {
                break;
            }
        }
        Ok(())
    }
}
