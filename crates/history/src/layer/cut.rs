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
}

impl Default for Cut {
    fn default() -> Self {
        Self { pages: 0..u32::MAX, first_pack: 0 }
    }
}

impl Layer {
    /// This layer without the pages below `page`, and without the packs that have nothing else.
    pub fn cut_below(&self, page: u32, root: &Root) -> Self {
        let mut rest = self.clone();
        rest.cut.pages.start = page.max(self.cut.pages.start);
        let gone = root.directories.len() - children_from(&root.directories, PageNo(page)).len();
        for (_, directory) in root.directories[..gone].iter().filter(|(_, it)| it.pack >= self.cut.first_pack)
        {
            // A pack that has only pages ends with its directory.
            rest.bytes = rest.bytes.saturating_sub(u64::from(directory.offset) + u64::from(directory.length));
            rest.cut.first_pack = directory.pack.saturating_add(1).min(self.root.pack);
        }
        rest
    }
}
