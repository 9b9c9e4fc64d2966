//! Checking a file against a version, and a history against a digest that was written down.
//!
//! All hashing is done here, so a server that lies can make a check fail but cannot make a digest match.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, Read};

use pagefold_client::{Attested, Inspector, LogEntry};
use pagefold_format::header::{self, Header};
use pagefold_format::proof::{ContentHash, Digest, ORIGIN};
use pagefold_format::{Page, PageNo, PageSet, Shape, Timestamp, Version, free_list, pages_above, row, words};

use crate::Error;
use crate::reader::Reader;

const BUFFER_BYTES: usize = 1 << 20;
/// How many times are looked up in one request.
const TIMES_AT_ONCE: usize = 900;
/// Of the free pages that a commit has changed, this many are asked for. The digest shows that the rest are not needed.
const FREE_PAGES_TO_READ: usize = 16;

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

/// Succeeds only if a kept version has this digest, every kept digest follows from the one before it, and the times
/// lead to the commits that have them. `asked` is the version to be checked next, if that is not the digest's own,
/// and `time` is a time that the cluster has said to mean that version.
pub fn check_chain(
    inspector: &mut Inspector,
    digest: Digest,
    asked: Option<Version>,
    time: Option<Timestamp>,
) -> Result<Chain, Error> {
    let (head, mut times) =
        (inspector.info().head.version, Times::new(inspector.duplicate(), time.zip(asked)));
    let (mut chain, mut later, mut unproved) = (None::<Chain>, None, 0);
    let mut broken = None;
    for commit in inspector.history(head, Version(0)) {
        let commit = commit?;
        let version = commit.entry.version;
        times.add(&commit)?;
        let (Some(proof), Some(own)) = (commit.proof, commit.digest()) else {
            unproved += 1;
            continue;
        };
        if let Some((later, _)) =
            later.replace((version, proof.previous)).filter(|(_, previous)| *previous != own)
        {
            broken = Some((version, later));
            break;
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
    if let Some((version, later)) = broken {
        let how = format!("version {later} does not follow from version {version}");
        // Anyone who could rewrite the history could say so too, so it is no less of a failure.
        let is_lost = inspector.gaps()?.iter().any(|it| (it.after, it.resumes) == (version, later));
        return Err(match is_lost && version.next() < later {
            true => Error::Disproved(format!(
                "{how}. The cluster says that the commits between were lost, and without them nothing shows whether \
                 the history has been rewritten"
            )),
            false => rewritten(how),
        });
    }
    if let Some(chain) = &mut chain {
        times.finish()?;
        // Only commits from before the chain began may go without digests. So may the oldest alone, which in a fork can be
        // another scope's. The chain does not claim to cover it.
        let is_excused = unproved == 1 || later.is_some_and(|(_, previous)| previous == ORIGIN);
        chain.unproved += if is_excused { 0 } else { unproved };
    }
    chain.ok_or_else(|| {
        Error::Disproved(format!(
            "no kept version has that digest. If it is of version {} or later, the history has been rewritten",
            inspector.info().oldest.max(Version(1))
        ))
    })
}

fn rewritten(how: String) -> Error {
    Error::Disproved(format!("the history has been rewritten: {how}"))
}

/// Holds the cluster's way from a time to a version against the commits' own times, which the digests cover.
struct Times {
    inspector: Inspector,
    /// An answer that the cluster has given, until the commits have gone back to its time.
    answered: Option<(Timestamp, Version)>,
    /// The commit that was added last.
    later: Option<LogEntry>,
    /// Times that are still to be looked up, and the version that each must mean.
    due: Vec<(Timestamp, Version)>,
}

impl Times {
    fn new(inspector: Inspector, answered: Option<(Timestamp, Version)>) -> Self {
        Self { inspector, answered, later: None, due: Vec::new() }
    }

    /// Takes the commits newest first.
    fn add(&mut self, commit: &Attested) -> Result<(), Error> {
        let LogEntry { version, time, .. } = commit.entry;
        if let Some((asked, answer)) = self.answered.take_if(|(asked, _)| time <= *asked)
            && answer < version
        {
            return Err(misdated(asked, answer, version));
        }
        let later = self.later.replace(commit.entry);
        if let Some(later) = later.filter(|later| later.time <= time || later.version <= version) {
            return Err(rewritten(format!("version {} is not later than version {version}", later.version)));
        }
        if let Some((asked, _)) = self.answered.filter(|(_, answer)| *answer == version) {
            return Err(rewritten(format!(
                "{} opens version {version}, which came later",
                words::time(asked)
            )));
        }
        if commit.proof.is_some() {
            self.due.push((time, version));
            // Where versions were lost, so were the times.
            let next = later.filter(|later| later.version == version.next());
            self.due.extend(next.map(|next| (Timestamp(next.time.0 - 1), version)));
        }
        if self.due.len() >= TIMES_AT_ONCE {
            self.look_up()?;
        }
        Ok(())
    }

    /// Also fails if the commits have ended short of the oldest that can be opened.
    fn finish(&mut self) -> Result<(), Error> {
        let oldest = self.look_up()?.max(Version(1));
        match self.later.filter(|last| last.version > oldest) {
            Some(last) => {
                Err(rewritten(format!("the log ends at version {}, and not {oldest}", last.version)))
            }
            None => Ok(()),
        }
    }

    /// Returns the oldest version that can be opened, which is the answer for all that has expired meanwhile.
    fn look_up(&mut self) -> Result<Version, Error> {
        let times = [Timestamp(0)].into_iter().chain(self.due.iter().map(|(time, _)| *time)).collect();
        let mut answers = self.inspector.timeline(times)?.into_iter();
        let oldest = answers.next().unwrap_or_default();
        for (time, version) in self.due.drain(..) {
            match answers.next().unwrap_or_default() {
                answer if answer == version.max(oldest) => {}
                answer => return Err(misdated(time, answer, version)),
            }
        }
        Ok(oldest)
    }
}

fn misdated(time: Timestamp, answer: Version, truth: Version) -> Error {
    rewritten(format!("{} opens version {answer}, but it was version {truth} then", words::time(time)))
}

/// How far back the pages of a chain's versions have been checked.
pub struct Checked {
    /// How many versions.
    pub count: u64,
    /// The last of them. Any before it have expired meanwhile, as some always do in a busy database.
    pub oldest: Option<Version>,
}

/// Succeeds only if the pages of every version that a chain covers, and that can still be opened, match its digest.
/// `progress` is told the number done.
///
/// It reads the chain's version whole, and goes back from there by the pages that differ. On the way it checks what
/// `diff` and `blame` take on trust: each commit's list of pages, the free pages, and which version wrote each page.
pub fn check_pages(
    inspector: Inspector,
    chain: &Chain,
    mut progress: impl FnMut(u64),
) -> Result<Checked, Error> {
    let mut log = inspector.duplicate();
    log.pin_snapshot(chain.oldest);
    let (mut content, mut expected) = (Content::new(inspector), chain.digest);
    let mut checked = Checked { count: 0, oldest: None };
    let outcome = log.history(chain.version, chain.oldest).try_for_each(|commit| {
        let commit = commit?;
        let Some(proof) = commit.proof else { return Ok(()) };
        let LogEntry { version, shape, .. } = commit.entry;
        if commit.digest() != Some(expected) || content.go_back_to(version, shape)? != proof.content {
            return Err(rewritten(format!("version {version} does not match its digest")));
        }
        content.check_free_pages(version, shape)?;
        (expected, checked) = (proof.previous, Checked { count: checked.count + 1, oldest: Some(version) });
        progress(checked.count);
        Ok(())
    });
    // A version that has been collected is refused.
    if let Ok(()) | Err(Error::Client(_)) = outcome {
        let kept = log.timeline(vec![Timestamp(0)])?.pop().unwrap_or_default();
        if checked.oldest.is_some_and(|last| last <= kept.max(chain.oldest)) {
            return Ok(checked);
        }
    }
    outcome?;
    Err(Error::Unanswerable(format!("version {} expired meanwhile; try a later digest", chain.version)))
}

/// The hash of the pages that the cluster serves for one version.
struct Content {
    inspector: Inspector,
    /// `None` until the first has been read.
    version: Option<(Version, Shape)>,
    hash: ContentHash,
    /// The pages in the hash, and the same by the version that wrote them.
    pages: PageSet,
    written: BTreeSet<(Version, PageNo)>,
    /// What the cluster says that version's free pages are.
    free: PageSet,
}

impl Content {
    fn new(inspector: Inspector) -> Self {
        let (version, hash, pages, written, free) = Default::default();
        Self { inspector, version, hash, pages, written, free }
    }

    /// Returns that version's content digest.
    fn go_back_to(&mut self, version: Version, shape: Shape) -> Result<Digest, Error> {
        // Of the pages that are read again, those that the later version says were the same in this one.
        let (mut unchanged, mut unchanged_hash) = (BTreeSet::new(), ContentHash::default());
        self.free = self.inspector.free_pages(version)?;
        let pages = match self.version.replace((version, shape)) {
            Some((later, later_shape)) => {
                let changed = self.inspector.changed(version, later)?;
                let mut written_since = self.written.range((version.next(), PageNo(0))..);
                if let Some((writer, page)) = written_since.find(|(_, page)| !changed.contains(page.0)) {
                    return Err(rewritten(format!(
                        "version {writer} wrote page {page}, and does not list it"
                    )));
                }
                let hashed = &changed & &self.pages;
                read_pages(&mut self.inspector, &hashed, (later, later_shape), |number, written, page| {
                    let hash = ContentHash::of_page(number, page);
                    self.hash.remove(&hash);
                    self.pages.remove(number.0);
                    self.written.remove(&(written, number));
                    if written <= version {
                        unchanged.insert((written, number));
                        unchanged_hash.add(&hash);
                    }
                })?;
                // A few bytes can add a billion free pages, and each would take a round trip.
                let sample: PageSet = (&changed & &self.free).iter().take(FREE_PAGES_TO_READ).collect();
                (changed - &self.free) | sample
            }
            None => pages_above(0, shape.page_count) - &self.free,
        };
        read_pages(&mut self.inspector, &pages, (version, shape), |number, written, page| {
            let hash = ContentHash::of_page(number, page);
            self.hash.add(&hash);
            self.pages.insert(number.0);
            self.written.insert((written, number));
            if unchanged.remove(&(written, number)) {
                unchanged_hash.remove(&hash);
            }
        })?;
        if unchanged_hash != ContentHash::default() {
            return Err(rewritten(format!(
                "a page that was written after version {version} is dated earlier"
            )));
        }
        Ok(self.hash.digest(&shape))
    }

    /// An export blanks the free pages, and `diff` passes over them.
    fn check_free_pages(&self, version: Version, shape: Shape) -> Result<(), Error> {
        let unused = pages_above(0, shape.page_count) - &self.pages;
        let mut disputed = unused ^ &self.free;
        disputed.remove(shape.page_size.lock_page().0);
        if let Some(page) = disputed.min() {
            return Err(rewritten(format!("version {version} is wrong about whether page {page} is free")));
        }
        // These two go into the file's header.
        if (shape.free_count, shape.first_free) != (self.free.len() as u32, self.free.min().map(PageNo)) {
            return Err(rewritten(format!("version {version} has a false summary of its free pages")));
        }
        Ok(())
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
