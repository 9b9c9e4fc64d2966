//! What the Python package needs to follow a function into other connections and threads.
//!
//! It calls a transaction's function again only if that has saved nothing. Any `sqlite3` connection can commit, and only the
//! extension sees them all.

use std::cell::Cell;

thread_local! {
    static COMMITS: Cell<u16> = const { Cell::new(0) };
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

/// Has the locks with these answers to `PRAGMA pagefold_offer_lock` give way to this thread's writes. 0 stands for none.
#[unsafe(no_mangle)]
pub extern "C" fn pagefold_work_for(first: u64, second: u64, third: u64, fourth: u64) {
    pagefold_client::work_for([first, second, third, fourth]);
}
