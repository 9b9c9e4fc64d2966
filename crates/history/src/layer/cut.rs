//! Layers that count only for a range of pages.

use std::ops::Range;

use pagefold_format::PageNo;
use serde::{Deserialize, Serialize};

use super::scan::children_from;
use super::{Layer, Root};

/// What counts of a layer. Collection rewrites the oldest layers a range of pages at a time, and cuts each range off
/// them as soon as it has been replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cut {
    pub pages: Range<u32>,
    /// The packs before this one had only lower pages, and may be gone.
    pub first_pack: u32,
    /// By how much the range and the layer's size have shrunk since it was written.
    pub gone_pages: u32,
    pub gone_bytes: u64,
}

impl Default for Cut {
    fn default() -> Self {
        Self { pages: 0..u32::MAX, first_pack: 0, gone_pages: 0, gone_bytes: 0 }
    }
}

impl Layer {
    /// This layer without the pages below `page`, and without the packs that have nothing else.
    pub fn cut_below(&self, page: u32, root: &Root) -> Self {
        let mut rest = self.clone();
        rest.cut.pages.start = page.max(self.cut.pages.start);
        rest.cut.gone_pages += rest.cut.pages.start - self.cut.pages.start;
        // The commits are needed until the last step. They may begin in a pack of pages, and the last pages follow them.
        let with_commits = root.commits.first().map_or(self.root.pack, |(.., extent)| extent.pack);
        let may_go = self.cut.first_pack..with_commits.min(self.root.pack);
        let gone = root.directories.len() - children_from(&root.directories, PageNo(page)).len();
        for (_, directory) in root.directories[..gone].iter().filter(|(_, it)| may_go.contains(&it.pack)) {
            // A pack that has only pages ends with its directory.
            rest.bytes = rest.bytes.saturating_sub(u64::from(directory.offset) + u64::from(directory.length));
            rest.cut.first_pack = directory.pack + 1;
        }
        rest.cut.gone_bytes += self.bytes - rest.bytes;
        rest
    }

    /// This layer before anything was cut off it.
    pub fn as_written(&self) -> Self {
        let pages = self.cut.pages.start.saturating_sub(self.cut.gone_pages)..self.cut.pages.end;
        Self { bytes: self.written_bytes(), cut: Cut { pages, ..Cut::default() }, ..self.clone() }
    }

    pub(super) fn written_bytes(&self) -> u64 {
        self.bytes.saturating_add(self.cut.gone_bytes)
    }
}
