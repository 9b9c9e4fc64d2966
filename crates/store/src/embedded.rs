//! The commit store of a single machine: one redb file, synced before every acknowledgement.
//!
//! All calls that wait to write share the next sync. With one each, a slow disk would fall behind for good: callers
//! give up, try again, and queue behind what they have left.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use redb::{Database, ReadableDatabase, ReadableTable, Table, TableDefinition};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::unconstrained;

use crate::commit::{CommitStore, MAX_WRITE_BYTES, Op, StoreError, Write, check_writes};
use crate::{files, space};

const ENTRIES: TableDefinition<&[u8], &[u8]> = TableDefinition::new("entries");
const CACHE_BYTES: usize = 32 << 20;

/// Writes this small may use the reserve: they renew the leases without which reads would stop too.
const SMALL_WRITE_BYTES: usize = 512;

/// The most that is queued or being written. Further calls wait in order, and leave nothing behind if they give up.
const MOST_QUEUED_BYTES: usize = 8 * MAX_WRITE_BYTES;
/// What a call counts for, beyond its keys and values.
const CALL_BYTES: usize = 1024;
/// Callers try again many times a second.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The embedded engine.
pub struct Embedded {
    file: Arc<StoreFile>,
    /// The way into the next transaction. It closes as that begins.
    next_batch: Mutex<mpsc::UnboundedSender<Call>>,
    /// A permit for each byte that may yet be queued.
    room: Arc<Semaphore>,
}

/// A call of [`CommitStore::write`] that waits for its transaction.
struct Call {
    writes: Vec<Write>,
    answer: oneshot::Sender<Result<Vec<bool>, StoreError>>,
    _room: OwnedSemaphorePermit,
}

struct StoreFile {
    folder: PathBuf,
    /// `None` after a failure: redb then refuses everything until it is opened again.
    database: RwLock<Option<Database>>,
    /// Held while a batch is written.
    writing: Mutex<()>,
    last_warning: Mutex<Option<Instant>>,
    /// Keeps other processes out, even while the database is closed.
    _lock: File,
}

impl Embedded {
    /// Opens the store in a folder, creating both if need be. One process can have it open at a time.
    pub fn open(folder: &Path) -> Result<Self, StoreError> {
        let open = || -> Result<_, Box<dyn std::error::Error>> {
            files::create_folder(folder)?;
            files::make_private(folder);
            let folder = folder.canonicalize()?;
            let lock = File::create(folder.join("commits.lock"))?;
            lock.try_lock()
                .map_err(|_| "another server is using it; stop that one or name another folder")?;
            let database = open_database(&folder)?;
            Ok(StoreFile {
                folder,
                database: RwLock::new(Some(database)),
                writing: Mutex::default(),
                last_warning: Mutex::default(),
                _lock: lock,
            })
        };
        let file =
            open().map_err(|e| StoreError::Refused(format!("cannot open {}: {e}", folder.display())))?;
        Ok(Self {
            file: Arc::new(file),
            next_batch: Mutex::new(mpsc::unbounded_channel().0),
            room: Semaphore::new(MOST_QUEUED_BYTES).into(),
        })
    }

    fn enqueue(&self, call: Call) {
        let mut next_batch = self.next_batch.lock().unwrap_or_else(PoisonError::into_inner);
        let Err(mpsc::error::SendError(call)) = next_batch.send(call) else { return };
        let (file, (sender, others)) = (self.file.clone(), mpsc::unbounded_channel());
        *next_batch = sender;
        tokio::task::spawn_blocking(move || file.write_batch(call, others));
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> Result<T, redb::Error> + Send + 'static,
    ) -> Result<T, StoreError> {
        let file = self.file.clone();
        tokio::task::spawn_blocking(move || file.run(work))
            .await
            .map_err(|e| StoreError::Unknown(e.to_string()))?
    }
}

impl StoreFile {
    fn run<T>(&self, work: impl FnOnce(&Database) -> Result<T, redb::Error>) -> Result<T, StoreError> {
        let explain = |error| self.report(error);
        let mut database = self.database.read().unwrap_or_else(PoisonError::into_inner);
        if database.is_none() {
            drop(database);
            self.reopen().map_err(|e| StoreError::Refused(explain(e)))?;
            database = self.database.read().unwrap_or_else(PoisonError::into_inner);
        }
        let result =
            work(database.as_ref().ok_or_else(|| StoreError::Refused(explain(redb::Error::PreviousIo)))?);
        drop(database);
        result.map_err(|e| {
            *self.database.write().unwrap_or_else(PoisonError::into_inner) = None;
            StoreError::Unknown(explain(e))
        })
    }

    /// Puts a failure in words, and logs it. A caller whose retry succeeds tells nobody, and the disk may be dying.
    fn report(&self, error: redb::Error) -> String {
        let why = format!("{error}; check the disk and free space at {}", self.folder.display());
        let mut last_warning = self.last_warning.lock().unwrap_or_else(PoisonError::into_inner);
        if last_warning.is_none_or(|then| then.elapsed() >= WARNING_INTERVAL) {
            *last_warning = Some(Instant::now());
            tracing::warn!(%why, "the commit store's file has failed");
        }
        why
    }

    fn write_batch(self: Arc<Self>, first: Call, mut others: mpsc::UnboundedReceiver<Call>) {
        let writing = self.writing.lock().unwrap_or_else(PoisonError::into_inner);
        others.close();
        let calls: Vec<_> =
            [first].into_iter().chain(std::iter::from_fn(|| others.blocking_recv())).collect();
        let outcome = self.run(|database| commit(database, &calls));
        drop(writing);
        // Whoever has its answer may close the store and open it again.
        drop(self);
        for (index, call) in calls.into_iter().enumerate() {
            // Its caller may have given up.
            let _ =
                call.answer.send(outcome.as_ref().map(|held| held[index].clone()).map_err(StoreError::clone));
        }
    }

    fn reopen(&self) -> Result<(), redb::Error> {
        let mut database = self.database.write().unwrap_or_else(PoisonError::into_inner);
        if database.is_none() {
            *database = Some(open_database(&self.folder)?);
        }
        Ok(())
    }

    fn check_space(&self, writes: &[Write]) -> Result<(), StoreError> {
        let adds_data = |write: &Write| {
            write.bytes() > SMALL_WRITE_BYTES && !write.ops.iter().any(|op| matches!(op, Op::Delete(_)))
        };
        if !writes.iter().any(adds_data) {
            return Ok(());
        }
        let needed = space::LEFT_BY_COMMITS + 2 * writes.iter().map(Write::bytes).sum::<usize>() as u64;
        space::check(&self.folder, needed).map_err(StoreError::Refused)
    }
}

/// Whoever had the file last, in this process or another, may have met a failed `fsync`.
fn open_database(folder: &Path) -> Result<Database, redb::Error> {
    let path = folder.join("commits.redb");
    if path.try_exists()? {
        // Somebody may have removed the lock file. redb's own lock is on the file that the copy replaces.
        let old = File::options().read(true).write(true).open(&path)?;
        old.try_lock().map_err(|_| redb::Error::DatabaseAlreadyOpen)?;
        files::write_again(&path)?;
        old.unlock()?;
    } else {
        // redb refuses a file that it has not finished making.
        let draft = path.with_extension("tmp");
        let file = files::create_file(&draft)?;
        drop(Database::create(&draft)?);
        file.sync_all()?;
        fs::rename(&draft, &path)?;
        files::sync_folder_of(&path)?;
    }
    let database = Database::builder().set_cache_size(CACHE_BYTES).create(path)?;
    let transaction = database.begin_write()?;
    transaction.open_table(ENTRIES)?;
    transaction.commit()?;
    Ok(database)
}

/// Makes the calls in their order, in one transaction.
fn commit(database: &Database, calls: &[Call]) -> Result<Vec<Vec<bool>>, redb::Error> {
    let transaction = database.begin_write()?;
    let mut table = transaction.open_table(ENTRIES)?;
    let held = calls.iter().map(|call| apply(&mut table, &call.writes)).collect::<Result<_, _>>()?;
    drop(table);
    transaction.commit()?;
    Ok(held)
}

fn apply(table: &mut Table<&[u8], &[u8]>, writes: &[Write]) -> Result<Vec<bool>, redb::Error> {
    let mut held = vec![true; writes.len()];
    for (write, held) in writes.iter().zip(&mut held) {
        for guard in &write.guards {
            *held &= table.get(&*guard.key)?.as_ref().map(|found| found.value()) == guard.value.as_deref();
        }
    }
    for op in writes.iter().zip(&held).filter(|(_, held)| **held).flat_map(|(write, _)| &write.ops) {
        match op {
            Op::Put(key, value) => drop(table.insert(&**key, &**value)?),
            Op::Delete(range) if range.is_empty() => {}
            Op::Delete(range) => table.retain_in(&*range.start..&*range.end, |_, _| false)?,
        }
    }
    Ok(held)
}

#[async_trait]
impl CommitStore for Embedded {
    fn is_exclusive(&self) -> bool {
        true
    }

    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
        self.run(move |database| {
            // The table keeps the transaction open, and so keeps a writer from freeing the value's page.
            let table = database.begin_read()?.open_table(ENTRIES)?;
            Ok(table.get(&*key)?.map(|value| Bytes::copy_from_slice(value.value())))
        })
        .await
    }

    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        self.run(move |database| {
            let table = database.begin_read()?.open_table(ENTRIES)?;
            let entries = table.range(&*range.start..&*range.end)?.take(limit).map(|entry| {
                let (key, value) = entry?;
                Ok((Bytes::copy_from_slice(key.value()), Bytes::copy_from_slice(value.value())))
            });
            entries.collect()
        })
        .await
    }

    async fn scan_keys(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<Bytes>, StoreError> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        self.run(move |database| {
            let table = database.begin_read()?.open_table(ENTRIES)?;
            let entries = table.range(&*range.start..&*range.end)?.take(limit);
            entries.map(|entry| Ok(Bytes::copy_from_slice(entry?.0.value()))).collect()
        })
        .await
    }

    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
        check_writes(&writes)?;
        let bytes = CALL_BYTES + writes.iter().map(Write::bytes).sum::<usize>();
        // While there is room, a call takes its place at its first poll.
        let room = unconstrained(self.room.clone().acquire_many_owned(bytes as u32)).await;
        self.file.check_space(&writes)?;
        let (answer, answered) = oneshot::channel();
        self.enqueue(Call { writes, answer, _room: room.expect("the semaphore is never closed") });
        answered.await.map_err(|_| StoreError::Unknown("the write was cut short".into()))?
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, poll_immediate};
    use tokio::time::timeout;

    use super::*;
    use crate::commit::Guard;

    #[tokio::test]
    async fn writes_that_wait_for_a_slow_disk_hold_up_no_read_and_are_made_in_order() {
        let folder = tempfile::tempdir().unwrap();
        let store = Embedded::open(folder.path()).unwrap();
        let slow_write = store.file.database.read().unwrap().as_ref().unwrap().begin_write().unwrap();
        let (key, value) = (Bytes::from("counter"), |number: usize| Bytes::from(number.to_string()));
        // Of each two that would raise the counter to the same number, only the first can.
        let raise = |number: usize| Write {
            guards: vec![Guard { key: key.clone(), value: number.checked_sub(1).map(value) }],
            ops: vec![Op::Put(key.clone(), value(number))],
        };
        // More than there are threads for work that blocks.
        let mut writes: Vec<_> = (0..1000).map(|call| store.write(vec![raise(call / 2)])).collect();
        for write in &mut writes {
            assert!(poll_immediate(write).await.is_none());
        }
        let read = timeout(Duration::from_secs(30), store.get(key.clone())).await;
        drop(slow_write);
        assert_eq!(read.expect("a read waited for the writes").unwrap(), None);
        for (call, held) in join_all(writes).await.into_iter().enumerate() {
            assert_eq!(held.unwrap(), [call % 2 == 0]);
        }
        assert_eq!(store.get(key).await.unwrap(), Some(value(499)));
    }

    #[tokio::test]
    async fn writes_that_are_given_up_on_a_stalled_disk_do_not_pile_up() {
        let folder = tempfile::tempdir().unwrap();
        let store = Embedded::open(folder.path()).unwrap();
        let slow_write = store.file.database.read().unwrap().as_ref().unwrap().begin_write().unwrap();
        // Its size is in a guard, so that the disk has little to do.
        let value = Bytes::from(vec![0; MAX_WRITE_BYTES / 2]);
        let large =
            Write { guards: vec![Guard { key: "absent".into(), value: Some(value) }], ops: Vec::new() };
        let put = |key: String| Write { guards: Vec::new(), ops: vec![Op::Put(key.into(), Bytes::new())] };
        for number in 0..100 {
            let write = store.write(vec![large.clone(), put(format!("given up/{number}"))]);
            assert!(poll_immediate(write).await.is_none());
        }
        let mut patient = store.write(vec![large, put("patient".into())]);
        assert!(poll_immediate(&mut patient).await.is_none());
        drop(slow_write);
        assert_eq!(patient.await.unwrap(), [false, true]);
        let made = store.scan("given up/".into().."given up0".into(), 100).await.unwrap().len();
        assert!(made <= MOST_QUEUED_BYTES / (MAX_WRITE_BYTES / 2), "{made} were queued");
    }

    #[test]
    fn a_failure_of_the_disk_is_logged_though_the_retry_succeeds() {
        let folder = tempfile::tempdir().unwrap();
        let (store, log) = (Embedded::open(folder.path()).unwrap(), folder.path().join("log"));
        let subscriber = tracing_subscriber::fmt().with_writer(File::create(&log).unwrap()).finish();
        tracing::subscriber::with_default(subscriber, || {
            store.file.run::<()>(|_| Err(std::io::Error::other("the sync failed").into())).unwrap_err();
            store.file.run(|database| commit(database, &[])).unwrap();
        });
        assert!(fs::read_to_string(log).unwrap().contains("the sync failed"));
    }
}
