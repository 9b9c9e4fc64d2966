//! What a history costs its owner: for each commit, at a takeover, and while it is idle.
//!
//! `cargo run --release -p pagefold-history --example costs`

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagefold_format::{DatabaseId, Delta, Page, PageNo, Shape};
use pagefold_history::{Archive, Change, Commit, History, Options, Record};
use pagefold_store::{CommitStore, Memory, Objects};

const PAGES: u32 = 50_000;
/// Each changes four pages. Together they about fill the log of one fold.
const COMMITS: u32 = 25_000;
const IDLE_DATABASES: u64 = 4000;

#[tokio::main]
async fn main() {
    let (store, packs) = (Arc::new(Memory::default()), Arc::new(Objects::memory()));
    let server = || {
        let (store, options) = (store.clone(), Options { fold_bytes: u64::MAX / 2, ..Options::default() });
        Archive::new(Arc::new(move |_| store.clone()), packs.clone(), options)
    };

    let (archive, before, mut idle) = (server(), resident_bytes(), Vec::new());
    for id in 1..=IDLE_DATABASES {
        idle.push(archive.take_over(DatabaseId(id), None).await.unwrap());
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    println!("an idle database: {} bytes", (resident_bytes() - before) / IDLE_DATABASES);

    let history = archive.take_over(DatabaseId(0), None).await.unwrap();
    commit(&history, &*store, 1..=PAGES).await;
    history.fold().await.unwrap();
    let mut spent = Duration::ZERO;
    for _ in 0..COMMITS {
        let quarter = |n| n * PAGES / 4 + fastrand::u32(1..=PAGES / 4);
        spent += commit(&history, &*store, (0..4).map(quarter)).await;
    }
    println!("log_write and append: {:.1?} a commit", spent / COMMITS);

    let start = Instant::now();
    let successor = server().take_over(DatabaseId(0), None).await.unwrap();
    println!("a takeover that replays {COMMITS} commits: {:.0?}", start.elapsed());
    let start = Instant::now();
    successor.fold().await.unwrap();
    println!("folding them: {:.0?}", start.elapsed());
}

/// Changes 100 bytes of each page, and returns the time spent in the history.
async fn commit(history: &History, store: &dyn CommitStore, pages: impl Iterator<Item = u32>) -> Duration {
    let (head, mut changes, mut images) = (history.head().version, Vec::new(), Vec::new());
    for number in pages.map(PageNo) {
        let old = history.versions().read(number, head).await.unwrap().map(|stored| stored.page);
        let mut page = old.as_ref().map_or(vec![0; 4096], |old| old.to_vec());
        fastrand::fill(&mut page[fastrand::usize(..3900)..][..100]);
        let delta = old.map(|old| Change::Delta(Delta::between(&old, &page)));
        changes.push((number, delta.unwrap_or_else(|| Change::Image(Delta::image(&page)))));
        images.push((number, Page::from(page)));
    }
    let (version, shape) = (head.next(), Shape { page_count: PAGES, ..Shape::default() });
    let commit = Commit { version, time: history.times().stamp(version), shape, ..Commit::default() };
    let record = Record { commit, changes, staged: None, author: Default::default() };

    let start = Instant::now();
    let write = history.log_write(std::slice::from_ref(&record));
    history.append(record, images);
    let spent = start.elapsed();
    store.write(vec![write]).await.unwrap();
    spent
}

fn resident_bytes() -> u64 {
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
    4096 * pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap()
}
