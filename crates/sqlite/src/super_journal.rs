//! Having local files follow the cluster, when SQLite commits them along with a Pagefold database.
//!
//! SQLite writes and syncs each file in turn, and then commits them all by deleting the *super-journal*. Until then it can
//! undo any local file from its journal, but our commit is final. So that waits for the deletion.
//!
//! The process may die between the two, or never learn the outcome. So each attempt's voucher is first added to the
//! super-journal. SQLite undoes a file only after it has asked whether that exists, and the cluster gives the answer.
//! A SQLite without the extension can't ask, so the local files are [barred](crate::barring) until the outcome is known.
//! Each has a copy of the vouchers beside it, since the super-journal may go with a container's working directory.

use std::cell::RefCell;
use std::ffi::{CStr, CString, OsStr, c_int};
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use pagefold_callbacks::Failure;
use pagefold_client::note::with_suffix;
use pagefold_client::{Voucher, VoucherKeeper};
use rustix::fs::OFlags;

use crate::{barring, ffi};

const JOURNAL: &str = "-journal";

/// Follows a voucher whose attempt is known not to have been saved.
const NOT_SAVED: &str = "pagefold-commit not saved";

/// A rollback asks for each of its files. For this long after the cluster has given no answer, none waits for it again.
const RESPITE: Duration = Duration::from_millis(250);

thread_local! {
    /// The super-journal that this thread has last made, and the file whose commit waits for it. SQLite makes, syncs and
    /// deletes within one step, so a file that is found here is still open.
    static OPEN: RefCell<Option<(CString, Option<Waiting>)>> = const { RefCell::new(None) };
    /// The one whose outcome it has last failed to learn, with when and why.
    static IN_DOUBT: RefCell<Option<(PathBuf, Instant, String)>> = const { RefCell::new(None) };
}

/// A file whose commit waits for the deletion of its super-journal.
pub struct Waiting {
    file: *mut ffi::File,
    name: PathBuf,
    entries: Vec<u8>,
    /// The locks keep `pagefold settle` from a commit that is under way, also where it sees only a local file's folder.
    locks: Vec<File>,
    /// Whether the local files are to be undone. `None` if they must stay barred.
    outcome: Option<Settled>,
}

impl Drop for Waiting {
    fn drop(&mut self) {
        // SQLite goes on by its descriptors, and the next use of a file tries again.
        self.outcome.inspect(|settled| free_files(&self.name, &self.entries, *settled));
        // A child of a fork may have the descriptors too.
        self.locks.iter().for_each(|file| _ = file.unlock());
    }
}

/// Whether a name has the form that SQLite gives to a super-journal's.
pub fn is_name(name: &[u8]) -> bool {
    name.last_chunk::<12>().is_some_and(|end| {
        end.starts_with(b"-mj") && end[9] == b'9' && end[3..].iter().all(u8::is_ascii_hexdigit)
    })
}

/// SQLite has found this name free, as it does before it makes a super-journal, through a VFS whose deletions we hear of.
pub fn note_free(name: &CStr) {
    _ = OPEN.try_with(|open| open.replace(Some((name.into(), None))));
}

/// Has the file's commit wait for the deletion of this super-journal. False if we would not hear of that.
///
/// The journals `ahead` are barred at once. SQLite is about to name the super-journal in them, and would keep their files if
/// that were then lost. Any failure of that shows again at the commit.
pub fn wait_for(name: &CStr, file: *mut ffi::File, ahead: &[PathBuf]) -> bool {
    OPEN.with_borrow_mut(|open| {
        let Some((_, waiting @ None)) = open.as_mut().filter(|(made, _)| made.as_c_str() == name) else {
            return false;
        };
        let (name, entries) = (path(name), read(path(name)).unwrap_or_default());
        let locks = Vec::from_iter(journals(&entries).chain([name]).filter_map(|it| {
            barring::open(it, OFlags::RDWR | OFlags::NOFOLLOW).ok().filter(|file| file.lock().is_ok())
        }));
        for journal in ahead {
            _ = barring::bar(journal, name).or_else(|_| barring::unbar(journal, name));
        }
        *waiting = Some(Waiting { file, name: name.into(), entries, locks, outcome: Some(Settled::Undone) });
        true
    })
}

/// The file's write has ended, in whatever way.
pub fn forget(file: *mut ffi::File) {
    let is_its = |waiting: &Option<Waiting>| waiting.as_ref().is_some_and(|it| it.file == file);
    // A file may be closed as its thread ends.
    _ = OPEN.try_with(|open| open.borrow_mut().take_if(|(_, waiting)| is_its(waiting)));
}

/// What must commit before this file is deleted. A rollback deletes it too, but does not sync the folder.
pub fn take_waiting(name: &CStr, sync_folder: c_int) -> Option<Waiting> {
    let open = OPEN.try_with(|open| open.borrow_mut().take_if(|(made, _)| made.as_c_str() == name));
    open.ok()??.1.filter(|_| sync_folder != 0)
}

impl Waiting {
    /// Runs that commit, and deletes the super-journal if it succeeds. The local files stay barred only if its outcome is unknown.
    pub fn conclude(
        mut self,
        commit: impl FnOnce(*mut ffi::File) -> c_int,
        delete: impl FnOnce() -> c_int,
    ) -> c_int {
        self.outcome = None;
        let code = commit(self.file);
        if code != ffi::OK {
            self.outcome = (code != ffi::IOERR_FSYNC).then_some(Settled::Undone);
            return code;
        }
        // One that changed nothing here has no voucher, by which a barred file could be kept.
        if read(&self.name).is_ok_and(|entries| last_voucher(&entries).is_none()) {
            free_files(&self.name, &self.entries, Settled::Kept);
        }
        let code = delete();
        self.outcome = (code == ffi::OK).then_some(Settled::Kept);
        code
    }
}

/// Unbars the files of a transaction. One that is to be undone no longer depends on the super-journal, which may yet be lost.
fn free_files(name: &Path, entries: &[u8], settled: Settled) {
    for journal in journals(entries) {
        let second = barring::barred_by(journal, name).filter(|_| settled == Settled::Undone);
        let _turn = second.as_deref().map(take_turn);
        if second.is_none_or(|second| barring::detach(&second).is_ok()) {
            _ = barring::unbar(journal, name);
        }
    }
}

/// One process at a time may change a barred journal, since a late one would write to one that is in use again.
fn take_turn(second: &Path) -> io::Result<File> {
    barring::open(&barring::vouchers_of(second), OFlags::RDONLY).inspect(|file| _ = file.lock())
}

/// Bars the local files, and keeps the vouchers of that commit. Each file must have been synced, since it may be kept as it is.
pub fn voucher_keeper(name: &CStr) -> VoucherKeeper {
    let name = path(name).to_owned();
    Box::new(move |voucher| {
        let entries = read(&name)?;
        journals(&entries)
            .try_for_each(|journal| barring::bar_if_named(journal, &name))
            // Most programs show only "disk I/O error", and each retry would fail too.
            .inspect_err(|why| _ = writeln!(io::stderr(), "pagefold: nothing was saved, since {why}"))?;
        let copies = journals(&entries).filter_map(barring::second_name).map(|it| barring::vouchers_of(&it));
        [name.clone()]
            .into_iter()
            .chain(copies)
            .try_for_each(|it| append(&it, &voucher.to_string())?.sync_data())
    })
}

/// That commit has failed, and SQLite is about to roll back.
pub fn note_failure(name: &CStr, failure: &Failure) {
    if failure.code == ffi::IOERR_FSYNC {
        note_doubt(path(name), &failure.message);
    } else {
        // This only spares a question.
        _ = append(path(name), NOT_SAVED);
    }
}

/// What becomes of the local files' part of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Settled {
    /// It stays, since the cluster has saved the commit.
    Kept,
    /// SQLite undoes it at the next use of each file.
    Undone,
}

/// Why the cluster has not said whether it saved a commit.
#[derive(Debug, thiserror::Error)]
#[error("the cluster has not said whether it saved the commit to {database}: {why}")]
pub struct NoAnswer {
    database: String,
    why: String,
}

/// SQLite is asking whether this file exists. If it is a super-journal or a barred journal, the cluster decides first.
pub fn settle_before_look(name: &CStr) -> Result<(), Failure> {
    let file = path(name);
    if is_name(name.to_bytes()) {
        // If this thread's commit is waiting for it, SQLite is rolling that back.
        drop(take_waiting(name, 0));
        settle_transaction(file, None).map(drop).map_err(|why| {
            let entries = read(file).unwrap_or_default();
            refusal(journals(&entries).find(|it| is_in_doubt(it)), &why)
        })
    } else if name.to_bytes().ends_with(JOURNAL.as_bytes()) && is_in_doubt(file) {
        settle_journal(file, None).map(drop).map_err(|why| refusal(Some(file), &why))
    } else {
        Ok(())
    }
}

fn refusal(journal: Option<&Path>, why: &io::Error) -> Failure {
    let file = journal.and_then(|it| it.to_str()?.strip_suffix(JOURNAL)).unwrap_or("FILE");
    let message = format!(
        "a local file can't be used until it is known whether Pagefold has saved the transaction that last wrote it \
         ({why}); set PAGEFOLD_URL and the token, or open that database first; \
         if the cluster will never tell, run `pagefold settle {file}`"
    );
    Failure::new(ffi::IOERR_ACCESS, message)
}

/// Ends the doubt about the transaction that last wrote a local file, whose path must be resolved. `None` if there is none.
///
/// The cluster decides. The operator's `word` counts only if it gives no answer, which is otherwise a [`NoAnswer`].
pub fn settle(file: &Path, word: Option<Settled>) -> io::Result<Option<Settled>> {
    settle_journal(&with_suffix(file, JOURNAL), word)
}

/// Whether a link in the place of this journal bars its file.
pub fn is_in_doubt(journal: &Path) -> bool {
    barring::second_name(journal).is_some()
}

fn settle_journal(journal: &Path, word: Option<Settled>) -> io::Result<Option<Settled>> {
    let second = barring::second_name(journal);
    // It may have been barred ahead, by a commit that has yet to name the super-journal in it.
    match second.as_deref().map(open_unless_committing) {
        Some(Err(error)) if error.kind() == ErrorKind::Other => return Err(error),
        _ => {}
    }
    let name = barring::super_journal_of(second.as_deref().unwrap_or(journal))?;
    let name = name.filter(|it| is_name(it.as_os_str().as_bytes()));
    let settled = name.as_ref().map(|name| settle_transaction(name, word)).transpose()?.flatten();
    let Some(second) = second else { return Ok(settled) };
    match name.filter(|_| settled.is_none()).map(|name| settle_alone(journal, &second, &name, word)) {
        // Another process has been faster.
        Some(Err(error)) if error.kind() == ErrorKind::NotFound && !is_in_doubt(journal) => Ok(None),
        Some(settled) => settled.map(Some),
        None => {
            // A journal that names none is undone.
            let settled = settled.or(rustix::fs::stat(&second).is_ok().then_some(Settled::Undone));
            barring::put_back(&second, journal).map(|()| settled)
        }
    }
}

/// Settles a barred file whose super-journal is missing. A commit may have deleted that, or it may be lost or out of sight.
fn settle_alone(journal: &Path, second: &Path, name: &Path, word: Option<Settled>) -> io::Result<Settled> {
    let vouchers = barring::vouchers_of(second);
    let turn = take_turn(second);
    let _lock = open_unless_committing(second)?;
    let settled = match (read(&vouchers), word) {
        (Ok(entries), _) => decide(name, last_voucher(&entries).as_ref(), word)?,
        (Err(_), Some(word)) => word,
        (Err(error), None) => {
            let (name, vouchers) = (name.display(), vouchers.display());
            let why =
                format!("neither {name} nor {vouchers} can be read ({error}), so it takes --keep or --undo");
            return Err(io::Error::new(error.kind(), why));
        }
    };
    if settled == Settled::Undone {
        barring::detach(second)?;
    }
    barring::put_back(second, journal)?;
    drop(turn);
    Ok(settled)
}

/// Opens a journal or a super-journal with a shared lock.
fn open_unless_committing(name: &Path) -> io::Result<File> {
    let file = barring::open(name, OFlags::RDONLY)?;
    match file.try_lock_shared() {
        Err(TryLockError::WouldBlock) => Err(io::Error::other("a process is still making that commit")),
        _ => Ok(file),
    }
}

/// A commit without a voucher has not been sent.
fn decide(name: &Path, voucher: Option<&Voucher>, word: Option<Settled>) -> io::Result<Settled> {
    let Some(voucher) = voucher else { return Ok(Settled::Undone) };
    ask(name, voucher).or_else(|error| word.ok_or(io::Error::other(error)))
}

/// Makes the super-journal say what the cluster has done, and only then unbars its files. SQLite does the rest.
/// `None` if it is missing.
fn settle_transaction(name: &Path, word: Option<Settled>) -> io::Result<Option<Settled>> {
    let (_lock, entries) = match open_unless_committing(name).and_then(|file| Ok((file, read(name)?))) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidFilename) => {
            return Ok(None);
        }
        locked => locked?,
    };
    let voucher = last_voucher(&entries);
    let was_barred = journals(&entries).any(is_in_doubt);
    let settled = decide(name, voucher.as_ref(), word)?;
    let recorded = match settled {
        Settled::Kept => rustix::fs::unlink(name).map_err(io::Error::from),
        Settled::Undone if voucher.is_some() => append(name, NOT_SAVED).and_then(|it| it.sync_data()),
        Settled::Undone => Ok(()),
    };
    match recorded {
        // The opener of another of its files has been faster.
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        recorded => recorded?,
    }
    if settled == Settled::Kept {
        barring::sync_folder_of(name)?;
    }
    // The caller sees to its own file, and each of the others is tried again at its next use.
    free_files(name, &entries, settled);
    let needs_it = |journal: &Path| {
        is_in_doubt(journal)
            || barring::super_journal_of(journal).map_or(true, |it| it.as_deref() == Some(name))
    };
    if was_barred && !journals(&entries).any(needs_it) {
        // No SQLite will come to delete it.
        _ = rustix::fs::unlink(name);
    }
    Ok(Some(settled))
}

fn ask(name: &Path, voucher: &Voucher) -> Result<Settled, NoAnswer> {
    let no_answer = |why| NoAnswer { database: voucher.name().to_string(), why };
    let doubt = IN_DOUBT.try_with(|doubt| doubt.borrow().clone()).ok().flatten();
    if let Some((.., why)) = doubt.filter(|(it, since, _)| it == name && since.elapsed() < RESPITE) {
        return Err(no_answer(why));
    }
    let was_saved = voucher.was_saved().map_err(|error| {
        note_doubt(name, &error.to_string());
        no_answer(error.to_string())
    })?;
    Ok(if was_saved { Settled::Kept } else { Settled::Undone })
}

fn note_doubt(name: &Path, why: &str) {
    _ = IN_DOUBT.try_with(|doubt| doubt.replace(Some((name.into(), Instant::now(), why.into()))));
}

/// SQLite takes each entry for the name of a journal, and passes over those that don't exist.
fn append(name: &Path, entry: &str) -> io::Result<File> {
    let mut file = barring::open(name, OFlags::WRONLY | OFlags::APPEND)?;
    file.write_all(format!("{entry}\0").as_bytes())?;
    Ok(file)
}

fn read(name: &Path) -> io::Result<Vec<u8>> {
    let mut entries = Vec::new();
    barring::open(name, OFlags::RDONLY)?.read_to_end(&mut entries)?;
    Ok(entries)
}

/// The journals that SQLite has listed. Pagefold's own is among them, and so are those of files that were only locked.
fn journals(entries: &[u8]) -> impl Iterator<Item = &Path> {
    entries
        .split(|byte| *byte == 0)
        .filter(|it| it.starts_with(b"/"))
        .map(|it| OsStr::from_bytes(it).as_ref())
}

/// An attempt is made only once the one before is known to have failed, and is sent only once its voucher is whole.
fn last_voucher(entries: &[u8]) -> Option<Voucher> {
    let last = entries.strip_suffix(b"\0")?.rsplit(|byte| *byte == 0).next()?;
    str::from_utf8(last).ok()?.parse().ok()
}

fn path(name: &CStr) -> &Path {
    OsStr::from_bytes(name.to_bytes()).as_ref()
}
