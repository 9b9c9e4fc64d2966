//! What a block holds, before it is compressed.

use bytes::Bytes;
use pagefold_format::proof::Proof;
use pagefold_format::{Author, Delta, PageNo, Version};
use serde::Serialize;

use super::{CommitBlock, Directory, Extent, Key, Root};
use crate::keys::EXTENDED_FORMAT;
use crate::record::CommitMetadata;
use crate::revision::{Chain, Revision};

/// One revision of one page.
pub(crate) type Entry = (Key, Revision);

pub(crate) trait Block: Sized + Send + Sync + 'static {
    /// Whether it leads to pages, and holds none.
    const IS_INDEX: bool = true;

    fn decode(raw: Bytes) -> Option<Self>;

    /// Roughly the memory that it takes, if it was decoded from this many bytes.
    fn weight(&self, raw_length: usize) -> usize;

    /// Whether it is of use only to the readers of one page.
    fn is_of_one_page(&self) -> bool {
        false
    }
}

impl Block for Root {
    fn decode(raw: Bytes) -> Option<Self> {
        postcard::from_bytes(&raw).ok()
    }

    fn weight(&self, raw_length: usize) -> usize {
        raw_length + size_of::<Self>() + size_of_val(&*self.directories) + size_of_val(&*self.commits)
    }
}

impl Block for Directory {
    fn decode(raw: Bytes) -> Option<Self> {
        postcard::from_bytes(&raw).ok()
    }

    fn weight(&self, _: usize) -> usize {
        self.0.capacity() * size_of::<(Key, Extent)>()
    }
}

/// What follows a block's commits if any has an author or a proof. Like is kept with like, for the compressor.
type Attestations = (Vec<Author>, Vec<Option<Proof>>);

impl CommitBlock {
    pub(super) fn encode(&self) -> Vec<u8> {
        if self.commits.iter().all(|each| each.author.is_anonymous() && each.proof.get().is_none()) {
            return encode(self);
        }
        let attestations: Attestations =
            self.commits.iter().map(|each| (each.author.clone(), each.proof.get().copied())).unzip();
        encode(&(self, EXTENDED_FORMAT, attestations))
    }
}

impl Block for CommitBlock {
    fn decode(raw: Bytes) -> Option<Self> {
        let (mut block, rest): (Self, _) = postcard::take_from_bytes(&raw).ok()?;
        let (authors, proofs): Attestations = match rest {
            [] => return Some(block),
            [EXTENDED_FORMAT, rest @ ..] => postcard::from_bytes(rest).ok()?,
            _ => return None,
        };
        for ((each, author), proof) in block.commits.iter_mut().zip(authors).zip(proofs) {
            (each.author, each.proof) = (author, proof.map(Into::into).unwrap_or_default());
        }
        Some(block)
    }

    fn weight(&self, raw_length: usize) -> usize {
        raw_length + self.commits.iter().map(CommitMetadata::weight).sum::<usize>()
    }
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types can be encoded")
}

const FREE: u32 = 0;
const IMAGE: u32 = 1;
const DELTA: u32 = 2;

/// An entry without its content: the step from the previous entry's page, its version (as a step too, on
/// the same page), and its content's length times four plus its kind.
type Header = (u32, u64, u32);

/// Revisions in key order. A page's revisions are only ever split before one that stands alone, so one
/// block has all that its layer can say about a page at a version.
pub(super) struct PageBlock(pub Vec<Entry>);

impl PageBlock {
    /// The revisions that count at a version, copied so that they do not keep the block in memory.
    pub fn chain(&self, page: PageNo, version: Version, version_of: impl Fn(Version) -> Version) -> Chain {
        let end = self.0.partition_point(|(key, _)| *key <= (page, version));
        let revisions = self.0[..end].iter().rev().take_while(|((of, _), _)| *of == page);
        let mut chain = Chain::default();
        chain.extend(revisions.map(|((_, version), revision)| {
            (version_of(*version), revision_of(kind_of(revision), Bytes::copy_from_slice(revision.bytes())))
        }));
        chain
    }
}

impl Block for PageBlock {
    const IS_INDEX: bool = false;

    fn decode(raw: Bytes) -> Option<Self> {
        let (headers, contents): (Vec<Header>, _) = postcard::take_from_bytes(&raw).ok()?;
        let mut contents = raw.slice_ref(contents);
        let (mut page, mut version) = (0u32, 0u64);
        let entries = headers.into_iter().map(|(page_step, version_step, length_and_kind)| {
            page = page.checked_add(page_step)?;
            version = version_step.checked_add(if page_step == 0 { version } else { 0 })?;
            let length = length_and_kind as usize / 4;
            let content = (length <= contents.len()).then(|| contents.split_to(length))?;
            Some(((PageNo(page), Version(version)), revision_of(length_and_kind % 4, content)))
        });
        entries.collect::<Option<_>>().map(Self)
    }

    fn weight(&self, raw_length: usize) -> usize {
        raw_length + self.0.capacity() * size_of::<Entry>()
    }

    fn is_of_one_page(&self) -> bool {
        self.0.first().map(|((page, _), _)| page) == self.0.last().map(|((page, _), _)| page)
    }
}

/// A page block that is being filled.
#[derive(Default)]
pub(super) struct PageBlockBuilder {
    /// The first key and the last.
    keys: Option<(Key, Key)>,
    headers: Vec<Header>,
    contents: Vec<u8>,
    /// How many of those bytes are images.
    pub image_bytes: usize,
}

impl PageBlockBuilder {
    pub fn len(&self) -> usize {
        self.contents.len() + 8 * self.headers.len()
    }

    pub fn push(&mut self, key: Key, revision: &Revision) {
        let (first, (page, version)) = self.keys.unwrap_or((key, (PageNo(0), Version(0))));
        assert!(key >= (page, version), "revisions are written in order");
        let version_step = if key.0 == page { key.1.0 - version.0 } else { key.1.0 };
        self.headers.push((
            key.0.0 - page.0,
            version_step,
            4 * revision.bytes().len() as u32 + kind_of(revision),
        ));
        self.contents.extend_from_slice(revision.bytes());
        if let Revision::Image(page) = revision {
            self.image_bytes += page.len();
        }
        self.keys = Some((first, key));
    }

    /// Empties the builder into an encoded block and its first key.
    pub fn take(&mut self) -> Option<(Key, Vec<u8>)> {
        let (first, _) = self.keys.take()?;
        let mut raw = encode(&self.headers);
        raw.append(&mut self.contents);
        self.headers.clear();
        self.image_bytes = 0;
        Some((first, raw))
    }
}

fn kind_of(revision: &Revision) -> u32 {
    match revision {
        Revision::Free => FREE,
        Revision::Image(_) => IMAGE,
        Revision::Delta(_) => DELTA,
    }
}

fn revision_of(kind: u32, content: Bytes) -> Revision {
    match kind {
        IMAGE => Revision::Image(content),
        DELTA => Revision::Delta(Delta::from_bytes(content)),
        _ => Revision::Free,
    }
}

#[cfg(test)]
mod tests {
    use serde::de::DeserializeOwned;

    use super::*;

    fn check<B: Block + Serialize + DeserializeOwned>(version: u8, kind: &str) {
        let decode = |bytes: &[u8]| B::decode(Bytes::copy_from_slice(bytes)).ok_or("it is not a block");
        pagefold_samples::check(version, kind, |block| encode(block), decode);
    }

    /// A page block is laid out by hand, and the test of an old data folder reads some.
    #[test]
    fn blocks_keep_their_bytes() {
        check::<Root>(2, "root");
        check::<Directory>(2, "directory");
        check::<CommitBlock>(2, "commit-block");
        let decode = |bytes: &[u8]| postcard::from_bytes::<Attestations>(bytes);
        pagefold_samples::check(3, "attestations", encode, decode);
    }
}
