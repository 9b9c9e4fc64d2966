//! Reading whole layers in order, past the cache and in little memory.

use std::collections::VecDeque;

use pagefold_format::{Page, PageNo};

use super::block::PageBlock;
use super::packs::spans;
use super::{Directory, Entry, Extent, Key, Kind, Layer, Packs};
use crate::Error;
use crate::revision::Revision;

/// Every revision in some neighbouring layers, in key order. The images that only repeat what others add up to are left
/// out, so it gives the same however the layers were merged.
pub(crate) struct Scan<'a> {
    /// Oldest first, which is also the order of one page's revisions.
    cursors: Vec<Cursor<'a>>,
    /// The page that is being read, and the cursor that is giving its revisions.
    at: Option<(PageNo, usize)>,
    fresh: Option<Page>,
}

impl<'a> Scan<'a> {
    pub fn new(packs: &'a Packs, layers: &'a [Layer]) -> Self {
        let bottom = layers.iter().position(|layer| layer.kind != Kind::Part);
        let cursors = layers.iter().enumerate().map(|(at, layer)| Cursor {
            packs,
            layer,
            skips_damage: false,
            hides_carried: layer.kind == Kind::Full && Some(at) != bottom,
            from: PageNo(layer.cut.pages.start),
            directories: None,
            spans: VecDeque::new(),
            entries: VecDeque::new(),
        });
        Self { cursors: cursors.collect(), at: None, fresh: None }
    }

    /// One that leaves out the blocks that are damaged.
    pub fn around_damage(packs: &'a Packs, layers: &'a [Layer]) -> Self {
        let mut scan = Self::new(packs, layers);
        scan.cursors.iter_mut().for_each(|cursor| cursor.skips_damage = true);
        scan
    }

    /// Begins at a page.
    pub fn starting_at(mut self, page: u32) -> Self {
        self.cursors.retain(|cursor| page < cursor.layer.cut.pages.end);
        self.cursors.iter_mut().for_each(|cursor| cursor.from = cursor.from.max(PageNo(page)));
        self
    }

    pub async fn next(&mut self) -> Result<Option<Entry>, Error> {
        let same_page = self.at.and_then(|(page, from)| {
            Some((page, (from..self.cursors.len()).find(|at| self.cursors[*at].page() == Some(page))?))
        });
        self.at = if same_page.is_some() { same_page } else { self.next_page().await? };
        let Some((_, at)) = self.at else { return Ok(None) };
        let cursor = &mut self.cursors[at];
        let entry = cursor.pop().await?;
        self.fresh = None;
        if let (key, Revision::Delta(_)) = &entry
            && let Some((next, Revision::Image(image))) = cursor.entries.front()
            && next == key
        {
            let (image, repeated) = (image.clone(), cursor.pop().await?);
            match cursor.page() == Some(key.0) {
                // Only a page's last revision has a fresh image, so this one is forged, and must be seen.
                true => cursor.entries.push_front(repeated),
                false => self.fresh = Some(image),
            }
        }
        Ok(Some(entry))
    }

    /// What the last entry made of its page, if its layer has that as a fresh image.
    pub fn take_fresh(&mut self) -> Option<Page> {
        self.fresh.take()
    }

    /// A layer is opened only when its pages are reached.
    async fn next_page(&mut self) -> Result<Option<(PageNo, usize)>, Error> {
        loop {
            self.cursors.retain(|cursor| cursor.page().is_some());
            let next =
                self.cursors.iter().zip(0..).filter_map(|(cursor, at)| Some((cursor.page()?, at))).min();
            let is_due =
                |it: &&mut Cursor| it.directories.is_none() && it.page() == next.map(|(page, _)| page);
            let Some(cursor) = self.cursors.iter_mut().find(is_due) else { return Ok(next) };
            Box::pin(cursor.open()).await?;
        }
    }
}

struct Cursor<'a> {
    packs: &'a Packs,
    layer: &'a Layer,
    skips_damage: bool,
    hides_carried: bool,
    from: PageNo,
    /// `None` until it is opened.
    directories: Option<VecDeque<Extent>>,
    spans: VecDeque<Vec<Extent>>,
    /// Once it is open, empty only at the layer's end.
    entries: VecDeque<Entry>,
}

impl Cursor<'_> {
    /// Until it is opened, the lowest that it may have.
    fn page(&self) -> Option<PageNo> {
        if self.directories.is_none() {
            Some(self.from)
        } else {
            self.entries.front().map(|((page, _), _)| *page)
        }
    }

    async fn open(&mut self) -> Result<(), Error> {
        self.directories = Some(match self.packs.root(self.layer).await {
            Err(Error::Damaged(_)) if self.skips_damage => VecDeque::new(),
            root => children_from(&root?.directories, self.from).collect(),
        });
        self.refill().await
    }

    async fn pop(&mut self) -> Result<Entry, Error> {
        let entry = self.entries.pop_front().expect("a cursor that has a page has an entry");
        if self.entries.is_empty() {
            Box::pin(self.refill()).await?;
        }
        Ok(entry)
    }

    async fn refill(&mut self) -> Result<(), Error> {
        let layer = self.layer;
        while self.entries.is_empty() {
            if let Some(span) = self.spans.pop_front() {
                let entries = match self.packs.fetch::<PageBlock>(layer, &span).await {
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
                self.entries.extend(entries.filter(|((page, version), _)| {
                    (self.from.0..layer.cut.pages.end).contains(&page.0)
                        && *version <= layer.last
                        && !(self.hides_carried && *version < layer.first)
                }));
            } else if let Some(directory) = self.directories.as_mut().and_then(VecDeque::pop_front) {
                let directory = match self.packs.fetch::<Directory>(layer, &[directory]).await {
                    Err(Error::Damaged(_)) if self.skips_damage => continue,
                    blocks => blocks?.remove(0),
                };
                self.spans = spans(children_from(&directory.0, self.from)).into();
            } else {
                break;
            }
        }
        Ok(())
    }
}

/// The children of an index that may have this page or a later one.
pub(super) fn children_from(
    children: &[(Key, Extent)],
    page: PageNo,
) -> impl ExactSizeIterator<Item = Extent> {
    let first = children.partition_point(|((first, _), _)| *first < page).saturating_sub(1);
    children[first..].iter().map(|(_, extent)| *extent)
}
