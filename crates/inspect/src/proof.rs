//! Checking a file against a version, and a history against a digest that was written down.
//!
//! All hashing is done here, so a server that lies can make a check fail but cannot make a digest match.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, Read};

use pagefold_client::{Attested, Inspector, LogEntry};
use pagefold_format::header::{self, Header};
use pagefold_format::proof::{ContentHash, Digest};
use pagefold_format::{Page, PageNo, PageSet, Shape, Version, free_list, row};

use crate::Error;
use crate::reader::Reader;

const BUFFER_BYTES: usize = 1 << 20;

/// Succeeds only if a file is what `export` writes for a commit, apart from SQLite's change counter.
///
/// A version from before the chain of digests is compared page by page. `progress` is told the bytes done.
pub fn check_file(
    inspector: Inspector,
    commit: &Attested,
    file: File,
    mut progress: impl FnMut(u64),
) -> Result<(), Error> {
    let (version, shape) = (commit.entry.version, commit.entry.shape);
    let differs = |how: String| Err(Error::Disproved(format!("the file is not version {version}: {how}")));
    let length = file.metadata()?.len();
    if length != shape.file_size() {
        return differs(format!("it has {length} bytes, and that version has {}", shape.file_size()));
    }
    let mut reader = Reader::open(inspector, version)?;
    // These need not be trusted: the digest is of exactly the other pages.
    let free = reader.inspector.free_pages(version)?;
    let (mut file, mut page) =
        (BufReader::with_capacity(BUFFER_BYTES, file), vec![0; shape.page_size.bytes()]);
    let mut content = ContentHash::default();
    for number in (1..=shape.page_count).map(PageNo) {
        file.read_exact(&mut page)?;
        progress(u64::from(number.0) * page.len() as u64);
        if free.contains(number.0) || number == shape.page_size.lock_page() {
            if page != free_list::page(&free, number, shape.page_size) {
                return differs(format!("page {number} should be unused, and has something in it"));
            }
            continue;
        }
        if number == PageNo::FIRST {
            let mut expected = page.clone();
            let shape = Shape { free_count: free.len() as u32, first_free: free.min().map(PageNo), ..shape };
            header::stamp(&mut expected, Header::parse(&page).map_or(0, |it| it.change_counter), &shape);
            if page != expected {
                return differs("its header differs, as it does once SQLite has written to a file".into());
            }
            header::unstamp(&mut page);
        }
        if commit.proof.is_some() {
            content.add(&ContentHash::of_page(number, &page));
            continue;
        }
        if !reader.has(number) {
            reader.load((number.0..=shape.page_count).take(reader.batch()).map(PageNo))?;
        }
        if page != reader.whole_page(number)? {
            return differs(format!("page {number} differs"));
        }
    }
    match commit.proof {
        Some(proof) if proof.content != content.digest(&shape) => {
            differs("its pages do not match the digest".into())
        }
        _ => Ok(()),
    }
}

/// What a history's chain of digests vouches for.
pub struct Chain {
    /// The version that has the digest which was written down.
    pub version: Version,
    /// The oldest kept version that this digest covers.
    pub oldest: Version,
    /// How many commits between the two have no digest, because packs were damaged at the time.
    pub unproved: u64,
    digest: Digest,
    /// The digest that the version which was asked about had in the chain.
    asked: Option<Digest>,
}

impl Chain {
    /// Whether the digest that was written down vouches for this commit, which is the one that was asked about.
    pub fn covers(&self, commit: &Attested) -> bool {
        self.asked.is_some() && self.asked == commit.digest()
    }
}

/// Succeeds only if a kept version has this digest, and every kept digest follows from the one before it.
/// `asked` is the version to be checked next, if that is not the digest's own.
pub fn check_chain(
    inspector: &mut Inspector,
    digest: Digest,
    asked: Option<Version>,
) -> Result<Chain, Error> {
    let head = inspector.info().head.version;
    let (mut chain, mut later, mut unproved) = (None::<Chain>, None, 0);
    for commit in inspector.history(head, Version(0)) {
        let commit = commit?;
        let version = commit.entry.version;
        let (Some(proof), Some(own)) = (commit.proof, commit.digest()) else {
            unproved += 1;
            continue;
        };
        if let Some((later, _)) =
            later.replace((version, proof.previous)).filter(|(_, previous)| *previous != own)
        {
            return Err(Error::Disproved(format!(
                "the history has been rewritten: version {later} does not follow from version {version}"
            )));
        }
        let skipped = std::mem::take(&mut unproved);
        match &mut chain {
            Some(chain) => (chain.oldest, chain.unproved) = (version, chain.unproved + skipped),
            None if own == digest => {
                chain = Some(Chain { version, oldest: version, unproved: 0, digest, asked: None })
            }
            None => {}
        }
        if let Some(chain) = chain.as_mut().filter(|chain| asked.unwrap_or(chain.version) == version) {
            chain.asked = Some(own);
        }
    }
    chain.ok_or_else(|| {
        Error::Disproved(format!(
            "no kept version has that digest. If it is of version {} or later, the history has been rewritten",
            inspector.info().oldest.max(Version(1))
        ))
    })
}

/// Succeeds only if the pages of every version that a chain covers match its digest, and returns how many there are.
/// `progress` is told the number done.
///
/// It reads the chain's version whole, and goes back from there by the pages that differ.
pub fn check_pages(inspector: Inspector, chain: &Chain, mut progress: impl FnMut(u64)) -> Result<u64, Error> {
    let mut log = inspector.duplicate();
    log.hold(chain.oldest);
    let (mut content, mut expected, mut count) = (Content::new(inspector), chain.digest, 0);
    for commit in log.history(chain.version, chain.oldest) {
        let commit = commit?;
        let Some(proof) = commit.proof else { continue };
        let LogEntry { version, shape, .. } = commit.entry;
        if commit.digest() != Some(expected) || content.go_back_to(version, shape)? != proof.content {
            return Err(Error::Disproved(format!(
                "the history has been rewritten: version {version} does not match its digest"
            )));
        }
        (expected, count) = (proof.previous, count + 1);
        progress(count);
    }
    match content.version {
        Some((last, _)) if last == chain.oldest => Ok(count),
        _ => Err(Error::Unanswerable(format!("version {} expired meanwhile; try again", chain.oldest))),
    }
}

/// The hash of the pages that the cluster serves for one version.
struct Content {
    inspector: Inspector,
    /// `None` until the first has been read.
    version: Option<(Version, Shape)>,
    hash: ContentHash,
    /// Each page in the hash, by the version that wrote it. This finds a change that the commit does not own up to.
    written: BTreeSet<(Version, PageNo)>,
}

impl Content {
    fn new(inspector: Inspector) -> Self {
        Self { inspector, version: None, hash: ContentHash::default(), written: BTreeSet::new() }
    }

    /// Returns that version's content digest.
    fn go_back_to(&mut self, version: Version, shape: Shape) -> Result<Digest, Error> {
        let mut pages = PageSet::new();
        if let Some((later, later_shape)) = self.version.replace((version, shape)) {
            pages = self.inspector.changed(version, later)?;
            pages.extend(self.written.range((version.next(), PageNo(0))..).map(|(_, page)| page.0));
            read_pages(&mut self.inspector, &pages, (later, later_shape), |number, written, page| {
                self.hash.remove(&ContentHash::of_page(number, page));
                self.written.remove(&(written, number));
            })?;
        } else {
            pages.insert_range(1..=shape.page_count);
            pages -= self.inspector.free_pages(version)?;
        }
        read_pages(&mut self.inspector, &pages, (version, shape), |number, written, page| {
            self.hash.add(&ContentHash::of_page(number, page));
            self.written.insert((written, number));
        })?;
        Ok(self.hash.digest(&shape))
    }
}

/// Hands `take` those of some pages that a version has, each with the version that wrote it.
fn read_pages(
    inspector: &mut Inspector,
    pages: &PageSet,
    (version, shape): (Version, Shape),
    mut take: impl FnMut(PageNo, Version, &Page),
) -> Result<(), Error> {
    let pages: Vec<_> = pages.range(1..=shape.page_count.max(1)).map(PageNo).collect();
    for batch in pages.chunks(BUFFER_BYTES / shape.page_size.bytes()) {
        let mut fetched =
            inspector.prefetch(batch.iter().copied().map(row::Chain::single).collect(), version)?;
        for number in batch.iter().copied() {
            let stored = match fetched.remove(&number) {
                None => inspector.page(number, version)?,
                stored => stored,
            };
            if let Some((written, page)) = stored {
                take(number, written, &page);
            }
        }
    }
    Ok(())
}
