//! Stores that can fail, a clock that can jump, and a database kept twice: in a history and in a plain map.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use fastrand::Rng;
use futures::future::OptionFuture;
use pagefold_format::proof::{ContentHash, ORIGIN};
use pagefold_format::*;
use pagefold_history::*;
use pagefold_store::*;
use parking_lot::Mutex;
use tokio::sync::oneshot;

pub const HOUR: Duration = Duration::from_secs(3600);
pub const DAY: Duration = Duration::from_secs(24 * 3600);

pub struct TestClock {
    wall: AtomicI64,
    steady: AtomicU64,
}

impl TestClock {
    pub fn pass(&self, time: Duration) {
        self.jump(time.as_micros() as i64);
        self.steady.fetch_add(time.as_micros() as u64, SeqCst);
    }

    pub fn jump(&self, micros: i64) {
        self.wall.fetch_add(micros, SeqCst);
    }
}

impl Clock for TestClock {
    fn wall(&self) -> Timestamp {
        Timestamp(self.wall.load(SeqCst) as u64)
    }

    fn steady(&self) -> Duration {
        Duration::from_micros(self.steady.load(SeqCst))
    }
}

/// Both stores, with meters and faults.
pub struct Stores {
    pub commits: Memory,
    pub packs: Objects,
    pub packs_down: AtomicBool,
    pub lists_slowly: AtomicBool,
    /// Each of the first three groups has a cell, and only the first of those works. This counts the others' puts.
    pub hung_puts: AtomicU64,
    /// The change that takes this to zero is made but reported as failed. Later ones just fail.
    pub changes_left: AtomicI64,
    pub requests: AtomicU64,
    /// Those of them that read a pack, and those that list packs.
    pub gets: AtomicU64,
    pub lists: AtomicU64,
    pub bytes_put: AtomicU64,
    pub puts: AtomicU64,
    pub bytes_got: AtomicU64,
    /// The size of each cell, if it has one, and what each object takes.
    pub disks: Mutex<[Option<u64>; 3]>,
    pub sizes: Mutex<BTreeMap<String, u64>>,
    /// If set, it chooses how long each request and each answer is on its way.
    pub delays: Mutex<Option<Rng>>,
    /// The milliseconds that each read of a pack takes besides.
    pub read_millis: AtomicU64,
    /// The next read of a pack takes this, and waits for it.
    pub next_read: Mutex<Option<oneshot::Receiver<()>>>,
}

impl Stores {
    async fn delay(&self) {
        let millis = self.delays.lock().as_mut().map(|rng| match rng.u32(..100) {
            0..2 => rng.u64(..3000),
            2..10 => rng.u64(..100),
            _ => rng.u64(..3),
        });
        if let Some(millis) = millis {
            tokio::time::sleep(Duration::from_millis(millis)).await;
        }
    }

    async fn delayed<T>(&self, request: impl Future<Output = T>) -> T {
        self.delay().await;
        let answer = request.await;
        self.delay().await;
        answer
    }

    /// Whether to make a change, and whether to say so.
    fn change(&self) -> (bool, bool) {
        self.requests.fetch_add(1, SeqCst);
        let left = self.changes_left.fetch_sub(1, SeqCst);
        (left > 0, left > 1)
    }

    fn reach_packs(&self) -> Result<&Objects, PackError> {
        self.requests.fetch_add(1, SeqCst);
        if self.packs_down.load(SeqCst) {
            Err(PackError::Unavailable("down".into()))
        } else {
            Ok(&self.packs)
        }
    }

    async fn change_packs(
        &self,
        change: impl Future<Output = Result<(), PackError>>,
    ) -> Result<(), PackError> {
        let (made, answered) = self.change();
        if made {
            self.delayed(change).await?;
        }
        answered.then_some(()).ok_or(PackError::Unavailable("crashed".into()))
    }
}

#[async_trait]
impl CommitStore for Stores {
    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
        self.requests.fetch_add(1, SeqCst);
        self.delayed(self.commits.get(key)).await
    }

    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        self.requests.fetch_add(1, SeqCst);
        self.delayed(self.commits.scan(range, limit)).await
    }

    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
        let (made, answered) = self.change();
        let outcome = if made { self.delayed(self.commits.write(writes)).await? } else { Vec::new() };
        answered.then_some(outcome).ok_or(StoreError::Unknown("crashed".into()))
    }
}

#[async_trait]
impl PackStore for Stores {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        if name.starts_with("0001") || name.starts_with("0002") {
            self.hung_puts.fetch_add(1, SeqCst);
            return std::future::pending().await;
        }
        if self.space(cell_of(name)).is_some_and(|space| {
            (if content.len() > 16 << 10 { space.for_collection() } else { space.free })
                < content.len().max(1) as u64
        }) {
            return Err(PackError::Unavailable("the disk is full".into()));
        }
        self.sizes.lock().insert(name.into(), content.len() as u64);
        self.puts.fetch_add(1, SeqCst);
        self.bytes_put.fetch_add(content.len() as u64, SeqCst);
        self.change_packs(self.reach_packs()?.put(name, content)).await
    }

    async fn get(&self, name: &str) -> Result<Bytes, PackError> {
        self.gets.fetch_add(1, SeqCst);
        self.reach_packs()?.get(name).await
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        self.gets.fetch_add(1, SeqCst);
        self.bytes_got.fetch_add(range.end - range.start, SeqCst);
        let held = self.next_read.lock().take();
        OptionFuture::from(held).await;
        if let millis @ 1.. = self.read_millis.load(SeqCst) {
            tokio::time::sleep(Duration::from_millis(millis)).await;
        }
        self.delayed(self.reach_packs()?.get_range(name, range)).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        self.lists.fetch_add(1, SeqCst);
        if self.lists_slowly.load(SeqCst) {
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
        self.delayed(self.reach_packs()?.list(folder)).await
    }

    async fn delete(&self, name: &str) -> Result<(), PackError> {
        self.sizes.lock().remove(name);
        self.change_packs(self.reach_packs()?.delete(name)).await
    }

    fn space(&self, group: u16) -> Option<space::Space> {
        let size = self.disks.lock()[self.cell_of_group(group)]?;
        Some(space::Space {
            size,
            free: size.saturating_sub(
                self.sizes
                    .lock()
                    .iter()
                    .filter(|(name, _)| cell_of(name) == group)
                    .map(|(_, size)| size)
                    .sum(),
            ),
        })
    }

    fn cell_count(&self) -> usize {
        3
    }

    fn cell_of_group(&self, group: u16) -> usize {
        if group < 3 { group.into() } else { 0 }
    }
}

fn cell_of(name: &str) -> u16 {
    let rest = name.strip_prefix("guests/").or(name.strip_prefix("checkpoints/"));
    rest.map_or(0, |rest| rest[..4].parse().unwrap())
}

pub struct World {
    pub stores: Arc<Stores>,
    pub clock: Arc<TestClock>,
    pub options: Options,
}

impl World {
    pub fn new() -> Self {
        let clock = Arc::new(TestClock { wall: 1_800_000_000_000_000.into(), steady: 0.into() });
        let stores = Arc::new(Stores {
            commits: Memory::default(),
            packs: Objects::memory(),
            packs_down: false.into(),
            lists_slowly: false.into(),
            hung_puts: 0.into(),
            changes_left: i64::MAX.into(),
            requests: 0.into(),
            gets: 0.into(),
            lists: 0.into(),
            bytes_put: 0.into(),
            bytes_got: 0.into(),
            puts: 0.into(),
            disks: Mutex::default(),
            sizes: Mutex::default(),
            delays: None.into(),
            read_millis: 0.into(),
            next_read: None.into(),
        });
        let options = Options {
            cache_bytes: 32 << 20,
            pin_grace: Duration::ZERO,
            clock: clock.clone(),
            ..Options::default()
        };
        Self { stores, clock, options }
    }

    /// A server that has just started.
    pub fn server(&self) -> Arc<Archive> {
        let stores = self.stores.clone();
        Archive::new(Arc::new(move |_| stores.clone()), self.stores.clone(), self.options.clone())
    }

    pub async fn create(&self, id: u64) -> Database {
        self.create_on(self.server(), id).await
    }

    pub async fn create_on(&self, server: Arc<Archive>, id: u64) -> Database {
        let history = server.take_over(DatabaseId(id), None).await.unwrap();
        let versions = vec![(history.head(), BTreeMap::new())];
        Database {
            id: DatabaseId(id),
            history,
            versions,
            stores: self.stores.clone(),
            logged: Vec::new(),
            rng: Rng::with_seed(id),
        }
    }

    pub async fn packs(&self) -> Vec<PackEntry> {
        let mut packs = self.stores.packs.list("guests").await.unwrap();
        for id in 0..16 {
            packs.extend(self.stores.packs.list(&DatabaseId(id).to_string()).await.unwrap());
        }
        packs
    }

    pub async fn pack_bytes(&self) -> u64 {
        self.packs().await.iter().map(|pack| pack.size).sum()
    }

    pub async fn keys(&self) -> Vec<String> {
        let entries = self.stores.commits.scan("db/".into().."db0".into(), usize::MAX).await.unwrap();
        entries.iter().map(|(key, _)| String::from_utf8_lossy(key).into()).collect()
    }
}

pub type Pages = BTreeMap<u32, Page>;

#[derive(Clone)]
pub struct Database {
    pub id: DatabaseId,
    pub history: Arc<History>,
    /// The independent record: every version, whole.
    pub versions: Vec<(Commit, Pages)>,
    /// The values that it has added to the log.
    pub logged: Vec<Bytes>,
    pub rng: Rng,
    stores: Arc<Stores>,
}

/// A commit that is ready for the log.
pub struct Prepared {
    pub record: Record,
    images: Vec<(PageNo, Page)>,
    after: Pages,
}

impl Database {
    pub fn head(&self) -> Commit {
        self.versions.last().unwrap().0
    }

    pub async fn move_to(&mut self, server: Arc<Archive>) {
        self.history = server.take_over(self.id, None).await.unwrap();
    }

    /// Goes on as a history in another world, which may have added a commit that changes nothing.
    pub fn go_on_in(&mut self, world: &World, id: DatabaseId, history: Arc<History>) {
        if history.head() != self.head() {
            self.versions.push((history.head(), self.versions.last().unwrap().1.clone()));
        }
        (self.id, self.history, self.stores) = (id, history, world.stores.clone());
    }

    pub async fn fork(&self, version: Version, id: u64, server: Arc<Archive>) -> Self {
        self.history.fork(version, DatabaseId(id)).await.unwrap();
        let mut child = Self { id: DatabaseId(id), rng: Rng::with_seed(id), ..self.clone() };
        child.versions.truncate(version.0 as usize + 1);
        child.move_to(server).await;
        child
    }

    pub fn random_page(&mut self, size: PageSize) -> Page {
        let mut page = vec![0; size.bytes()];
        self.rng.fill(&mut page);
        page.into()
    }

    /// The page with a few bytes changed, or a new one if it has no content.
    fn edited(&mut self, page: u32, size: PageSize) -> Page {
        let Some(old) = self.versions.last().unwrap().1.get(&page).filter(|old| old.len() == size.bytes())
        else {
            return self.random_page(size);
        };
        let (mut new, at) = (old.to_vec(), self.rng.usize(..size.bytes() - 60));
        self.rng.fill(&mut new[at..at + 60]);
        new.into()
    }

    /// Stages new contents for the first `count` pages.
    pub async fn load(&mut self, count: u32) {
        let size = PageSize::new(512).unwrap();
        let pages = (1..=count).map(|page| (page, Some(self.random_page(size)))).collect();
        let prepared = self.prepare(size, count, pages, BTreeMap::new()).await;
        self.log(prepared).await;
    }

    pub async fn prepare_edit(&mut self, pages: impl IntoIterator<Item = u32>) -> Prepared {
        let Shape { page_size, page_count, .. } = self.head().shape;
        let edits = pages.into_iter().map(|page| (page, Some(self.edited(page, page_size)))).collect();
        self.prepare(page_size, page_count, BTreeMap::new(), edits).await
    }

    /// Stages a few changed bytes for each page.
    pub async fn edit_in_bulk(&mut self, pages: impl IntoIterator<Item = u32>) {
        let Shape { page_size, page_count, .. } = self.head().shape;
        let edits = pages.into_iter().map(|page| (page, Some(self.edited(page, page_size)))).collect();
        let prepared = self.prepare(page_size, page_count, edits, BTreeMap::new()).await;
        self.log(prepared).await;
    }

    pub async fn edit(&mut self, pages: impl IntoIterator<Item = u32>) -> Commit {
        let prepared = self.prepare_edit(pages).await;
        self.log(prepared).await
    }

    /// Makes any sort of commit.
    pub async fn churn(&mut self) {
        let Shape { mut page_size, mut page_count, .. } = self.head().shape;
        match self.rng.u32(..100) {
            0 => page_size = PageSize::new(512 << self.rng.u32(..3)).unwrap(),
            1..5 => page_count = self.rng.u32(..=page_count),
            5..20 => page_count += self.rng.u32(..40),
            _ => {}
        }
        let staged = if self.rng.u32(..30) == 0 { 200 } else { 0 };
        let [staged, inline] = [staged, 5].map(|most| {
            let mut writes = BTreeMap::new();
            for _ in 0..most.min(page_count) {
                let among = if self.rng.bool() { page_count.min(3) } else { page_count };
                let page = self.rng.u32(1..=among);
                let free = page > 2 && self.rng.u32(..10) == 0;
                writes.insert(page, (!free).then(|| self.edited(page, page_size)));
            }
            writes
        });
        let prepared = self.prepare(page_size, page_count, staged, inline).await;
        self.log(prepared).await;
    }

    pub async fn prepare(
        &mut self,
        page_size: PageSize,
        page_count: u32,
        staged: BTreeMap<u32, Option<Page>>,
        mut inline: BTreeMap<u32, Option<Page>>,
    ) -> Prepared {
        let (head, mut after) = self.versions.last().unwrap().clone();
        after.retain(|page, content| *page <= page_count && content.len() == page_size.bytes());
        let mut staging = None;
        if !staged.is_empty() {
            let mut stage = self.history.stage(head.version, page_size).await.unwrap();
            if inline.is_empty() || head.version.0.is_multiple_of(2) {
                inline.retain(|page, _| !staged.contains_key(page));
                stage = stage.with_deltas();
            }
            stage
                .push(staged.iter().map(|(page, new)| (PageNo(*page), new.clone())).collect())
                .await
                .unwrap();
            let stage = stage.finish(page_count).await.unwrap();
            staged.iter().for_each(|(page, new)| drop(set(&mut after, *page, new)));
            assert_eq!(head.checksum.0 ^ stage.checksum_change().0, checksum(&after).0);
            staging = Some(stage);
        }
        let (mut changes, mut images) = (Vec::new(), Vec::new());
        for (page, new) in inline.iter().rev() {
            let change = match (set(&mut after, *page, new), new) {
                (_, None) => Change::Free,
                (Some(old), Some(new)) if !staged.contains_key(page) => {
                    Change::Delta(Delta::between(&old, new))
                }
                (_, Some(new)) => Change::Image(Delta::image(new)),
            };
            changes.push((PageNo(*page), change));
            images.extend(new.clone().map(|new| (PageNo(*page), new)));
        }
        let commit = self.next_commit(Shape { page_size, page_count, ..Shape::default() }, checksum(&after));
        Prepared {
            record: Record { commit, changes, staged: staging, author: author_of(commit.version) },
            images,
            after,
        }
    }

    fn next_commit(&mut self, shape: Shape, checksum: Checksum) -> Commit {
        let version = self.head().version.next();
        Commit {
            version,
            time: self.history.times().stamp(version),
            id: CommitId(self.rng.u128(..)),
            shape,
            checksum,
        }
    }

    pub async fn log(&mut self, Prepared { record, images, after }: Prepared) -> Commit {
        let write = self.history.log_write(std::slice::from_ref(&record));
        self.logged.push(pagefold_history::value_in(&write));
        assert_eq!(self.stores.commits.write(vec![write]).await.unwrap(), [true]);
        self.versions.push((record.commit, after));
        self.history.append(record, images);
        self.head()
    }

    /// Compares all that the history says of a version with the independent record.
    pub async fn check(&self, version: Version) {
        self.check_in(self.history.versions(), version).await;
        self.check_proof(version).await;
    }

    /// Compares a version's pages, as somebody reads them, with those that were committed.
    pub async fn check_in(&self, read: &Versions, version: Version) {
        let (commit, pages) = &self.versions[version.0 as usize];
        assert_eq!(read.commit(version).await.unwrap(), *commit);
        let numbers: Vec<_> = (1..commit.shape.page_count + 3).rev().map(PageNo).collect();
        for (page, stored) in numbers.iter().zip(read.read_many(&numbers, version).await.unwrap()) {
            assert_eq!(
                stored.as_ref().map(|stored| &stored.page),
                pages.get(&page.0),
                "page {page} at {version}"
            );
            if let Some(Stored { written, page: content }) = stored {
                assert!(written <= version && self.versions[written.0 as usize].1[&page.0] == content);
            }
        }
        let free: PageSet = (1..=commit.shape.page_count).filter(|page| !pages.contains_key(page)).collect();
        assert_eq!(*read.free_pages(version).await.unwrap(), free, "free pages at {version}");
    }

    /// Compares a version's author and digests with those that its whole content and its predecessor give.
    pub async fn check_proof(&self, version: Version) {
        let Some(previous) = version.0.checked_sub(1) else { return };
        let (commit, pages) = &self.versions[version.0 as usize];
        self.history.proofs().prove(version).await.unwrap();
        let Summary { author, proof, .. } = self.history.versions().summary(version).await.unwrap();
        let proof = proof.unwrap_or_else(|| panic!("version {version} has no proof"));
        let content: ContentHash = pages.iter().map(|(number, page)| (PageNo(*number), page)).collect();
        assert_eq!(
            (&author, proof.content),
            (&author_of(version), content.digest(&commit.shape)),
            "at {version}"
        );
        if let Ok(previous) = self.history.versions().summary(Version(previous)).await {
            assert_eq!(proof.previous, previous.digest().unwrap_or(ORIGIN), "at {version}");
        }
    }

    pub async fn check_window(&self) {
        for version in self.history.times().oldest().await.unwrap().version.0..=self.head().version.0 {
            self.check(Version(version)).await;
        }
    }
}

/// Some commits have a subject, some a note, some both and some neither.
fn author_of(version: Version) -> Author {
    let label = |period| version.0.is_multiple_of(period).then(|| Label::truncated(&version.to_string()));
    Author { subject: label(3), note: label(5) }
}

fn set(pages: &mut Pages, page: u32, new: &Option<Page>) -> Option<Page> {
    match new {
        Some(new) => pages.insert(page, new.clone()),
        None => pages.remove(&page),
    }
}

fn checksum(pages: &Pages) -> Checksum {
    let mut checksum = Checksum::default();
    pages.iter().for_each(|(page, content)| checksum.toggle(PageNo(*page), content));
    checksum
}
