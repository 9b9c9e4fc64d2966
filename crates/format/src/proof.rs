//! Cryptographic digests of a version's content, and of the history that led to it.
//!
//! The content is hashed with LtHash (Lewi, Kim, Maykov and Weis, 2019), which a commit can update from its
//! own pages. Unlike the [`Checksum`](crate::Checksum), it cannot be steered to a chosen value.
//! `design/formats.md` has every byte that is hashed.

use std::fmt;

use serde::{Deserialize, Serialize};
use solana_lattice_hash::lt_hash::LtHash;

use crate::{Author, PageNo, Shape, Timestamp, Version};

const CONTENT_CONTEXT: &str = "pagefold 2027-01-04 content of a version";
const LINK_CONTEXT: &str = "pagefold 2027-01-04 link of a history";
const BATCH_CONTEXT: &str = "pagefold 2027-01-05 batch of the cluster's log";

/// A BLAKE3 hash.
pub type Digest = blake3::Hash;

/// What stands before the first link of a chain.
pub const ORIGIN: Digest = Digest::from_bytes([0; 32]);

/// What a version's digest is computed from, besides its number, time and author.
///
/// The digest itself is not stored, so whoever computes it has checked all that it covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// The digest of the version before.
    pub previous: Digest,
    /// The digest of its pages alone, with which a file can be compared.
    pub content: Digest,
}

impl Proof {
    /// The version's digest, which covers its whole history. This is the one to write down.
    pub fn digest(&self, version: Version, time: Timestamp, author: &Author) -> Digest {
        let mut hasher = blake3::Hasher::new_derive_key(LINK_CONTEXT);
        hasher.update(self.previous.as_bytes()).update(self.content.as_bytes());
        hasher.update(&version.0.to_le_bytes()).update(&time.0.to_le_bytes());
        for label in [&author.subject, &author.note] {
            match label.as_ref().map(|label| label.as_str().as_bytes()) {
                Some(text) => hasher.update(&[1, text.len() as u8]).update(text),
                None => hasher.update(&[0]),
            };
        }
        hasher.finalize()
    }
}

/// The digest of an encoded batch of the cluster's log.
pub fn digest_of_batch(encoded: &[u8]) -> Digest {
    blake3::Hasher::new_derive_key(BATCH_CONTEXT).update(encoded).finalize()
}

/// The hash of a set of numbered pages. Pages can be added and removed in any order, and the default is of none.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<u8>", into = "Vec<u8>")]
pub struct ContentHash(Box<LtHash>);

impl ContentHash {
    /// The hash of one page, in its stored form.
    pub fn of_page(number: PageNo, page: &[u8]) -> Self {
        // The number comes last so that the page's chunks are aligned, and are hashed side by side.
        Self(LtHash::with(blake3::Hasher::new().update(page).update(&number.0.to_le_bytes())).into())
    }

    /// Adds the pages of another set.
    pub fn add(&mut self, other: &Self) {
        self.0.mix_in(&other.0);
    }

    /// Removes the pages of another set.
    pub fn remove(&mut self, other: &Self) {
        self.0.mix_out(&other.0);
    }

    /// The digest of a version that has these pages. Its other pages are free.
    pub fn digest(&self, shape: &Shape) -> Digest {
        let mut hasher = blake3::Hasher::new_derive_key(CONTENT_CONTEXT);
        hasher.update(&self.0.checksum().0);
        hasher.update(&u32::from(shape.page_size).to_le_bytes()).update(&shape.page_count.to_le_bytes());
        hasher.finalize()
    }
}

impl Default for ContentHash {
    fn default() -> Self {
        Self(LtHash::identity().into())
    }
}

impl<P: AsRef<[u8]>> FromIterator<(PageNo, P)> for ContentHash {
    fn from_iter<I: IntoIterator<Item = (PageNo, P)>>(pages: I) -> Self {
        let mut hash = Self::default();
        pages.into_iter().for_each(|(number, page)| hash.add(&Self::of_page(number, page.as_ref())));
        hash
    }
}

impl fmt::Debug for ContentHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ContentHash({})", self.0.checksum())
    }
}

impl From<ContentHash> for Vec<u8> {
    fn from(hash: ContentHash) -> Self {
        hash.0.0.iter().flat_map(|element| element.to_le_bytes()).collect()
    }
}

impl TryFrom<Vec<u8>> for ContentHash {
    type Error = &'static str;

    fn try_from(bytes: Vec<u8>) -> Result<Self, Self::Error> {
        let elements: Vec<u16> = bytes.as_chunks().0.iter().copied().map(u16::from_le_bytes).collect();
        Ok(Self(LtHash(elements.try_into().map_err(|_| "a content hash has 2,048 bytes")?).into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Label;

    #[test]
    fn the_hash_of_pages_depends_on_their_places_and_not_on_how_they_came_there() {
        let hash =
            |pages: &[(u32, &str)]| ContentHash::from_iter(pages.iter().map(|(n, page)| (PageNo(*n), page)));
        let mut changed = hash(&[(2, "b"), (1, "old")]);
        changed.remove(&hash(&[(1, "old")]));
        changed.add(&hash(&[(1, "a")]));
        assert_eq!(changed, hash(&[(1, "a"), (2, "b")]));
        assert_ne!(changed, hash(&[(1, "b"), (2, "a")]));
        assert_ne!(hash(&[(1, "a"), (1, "a")]), hash(&[]), "a page does not cancel itself, as under XOR");
    }

    /// People write digests down, so no release may compute another.
    #[test]
    fn digests_never_change() {
        let pages = ContentHash::from_iter([(PageNo(1), [7; 512]), (PageNo(3), [8; 512])]);
        let content = pages.digest(&Shape { page_count: 3, ..Shape::default() });
        let author = Author { subject: Some(Label::truncated("ada")), note: None };
        let digest = Proof { previous: ORIGIN, content }.digest(Version(1), Timestamp(2), &author);
        assert_eq!(digest.to_string(), "780d3f4229a7b91e2db9f5eb6e8aadd9d25d81611b98bc5f412a46dce431a738");
    }

    #[test]
    fn a_link_tells_a_subject_from_a_note() {
        let digest = |subject: Option<&str>, note: Option<&str>| {
            let author = Author { subject: subject.map(Label::truncated), note: note.map(Label::truncated) };
            Proof { previous: ORIGIN, content: ORIGIN }.digest(Version(1), Timestamp(2), &author)
        };
        assert_ne!(digest(Some("a"), None), digest(None, Some("a")));
        assert_ne!(digest(Some("ab"), Some("c")), digest(Some("a"), Some("bc")));
    }
}
