//! What the Python package needs to follow a function into other connections and threads.
//!
//! It calls a transaction's function again only if that has saved nothing. Any `sqlite3` connection can commit, or read for
//! the function, and only the extension sees them all.

use std::cell::Cell;

use pagefold_format::DatabaseId;

/// Stands for any database, once a thread has read more than are kept.
const ANY: u64 = u64::MAX;

thread_local! {
    static COMMITS: Cell<u16> = const { Cell::new(0) };
    /// 0 marks a free place.
    static READS: Cell<[u64; 8]> = const { Cell::new([0; _]) };
}

/// Notes that this thread has saved something, or may have.
pub fn note_commit() {
    COMMITS.set(COMMITS.get().saturating_add(1));
}

/// How often it has since it last asked.
#[unsafe(no_mangle)]
pub extern "C" fn pagefold_take_commits() -> u32 {
    COMMITS.take().into()
}

/// Notes that this thread has taken a snapshot of a database's present.
pub fn note_read(DatabaseId(id): DatabaseId) {
    let mut reads = READS.get();
    match reads.iter().position(|it| [0, id].contains(it)) {
        Some(place) => reads[place] = id,
        None => reads[0] = ANY,
    }
    READS.set(reads);
}

/// The id of one such database, which is then forgotten, or 0 if none is left.
#[unsafe(no_mangle)]
pub extern "C" fn pagefold_take_read() -> u64 {
    let mut reads = READS.get();
    let id = reads.iter_mut().rfind(|it| **it != 0).map_or(0, std::mem::take);
    READS.set(reads);
    id
}

/// Has the locks with these answers to `PRAGMA pagefold_offer_lock` give way to this thread's writes. 0 stands for none.
#[unsafe(no_mangle)]
pub extern "C" fn pagefold_work_for(first: u64, second: u64, third: u64, fourth: u64) {
    pagefold_client::work_for([first, second, third, fourth]);
}
