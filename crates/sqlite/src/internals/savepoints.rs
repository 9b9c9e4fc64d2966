//! A connection's open savepoints. Nothing else tells whether a `RELEASE` ends a transaction whose beginning went unheard.

use std::ffi::{CStr, c_char, c_int};
use std::ptr;

use pagefold_callbacks::Savepoints;

use super::Internals;
use super::hooks::word;
use crate::api::Api;
use crate::ffi;
use crate::query::Scratch;

/// Its name follows it in the same allocation.
#[repr(C)]
struct Savepoint {
    name: *const c_char,
    _violations: [i64; 2],
    outer: *const Savepoint,
}

/// Which of a connection's words is `pSavepoint`, and which of its integers is `nSavepoint`. That counts all but one which
/// has begun the transaction.
#[derive(Clone, Copy)]
pub struct Place {
    innermost: usize,
    count: usize,
}

impl Place {
    pub fn find(scratch: &Scratch) -> Option<Self> {
        const LOWEST_ADDRESS: usize = 1 << 16;
        let db = scratch.raw();
        // SAFETY: nothing outside the connection's own allocation is read, and SQLite has zeroed all of that.
        let after = |sql| unsafe {
            scratch.execute(sql)?;
            let bytes = scratch.api().msize(db) as usize;
            let integers = (0..bytes / size_of::<c_int>()).map(|at| db.cast::<c_int>().add(at).read());
            Some((
                Vec::from_iter((0..bytes / size_of::<usize>()).map(|at| word(db, at))),
                Vec::from_iter(integers),
            ))
        };
        let steps = [c"BEGIN", c"SAVEPOINT a", c"SAVEPOINT b", c"RELEASE b", c"COMMIT"];
        let states = steps.map(after).into_iter().collect::<Option<Vec<_>>>()?;
        let is_list = |at: &usize| {
            let [before, one, two, again, ended] = std::array::from_fn(|step| states[step].0[*at]);
            let is_address = |it: usize| it >= LOWEST_ADDRESS && it.is_multiple_of(align_of::<Savepoint>());
            (before, again, ended) == (0, one, 0) && one != two && is_address(one) && is_address(two)
        };
        let is_count = |at: &usize| states.iter().map(|it| it.1[*at]).eq([0, 1, 2, 1, 0]);
        let only = |places: Vec<usize>| <[usize; 1]>::try_from(places).ok().map(|[place]| place);
        let count = only((0..states[0].1.len()).filter(is_count).collect())?;
        // An integer that is the upper half of a word makes that look like an address.
        let lists =
            (0..states[0].0.len()).filter(|at| *at != count * size_of::<c_int>() / size_of::<usize>());
        let place = Self { innermost: only(lists.filter(is_list).collect())?, count };
        scratch.execute(c"SAVEPOINT first; SAVEPOINT second")?;
        // SAFETY: only the list has come and gone with each savepoint, and `read` checks each link.
        let found = unsafe { place.read(db) }?;
        (found.has_begun_transaction && found.names == [&b"first"[..], b"second"]).then_some(place)
    }

    unsafe fn read(self, db: *mut ffi::Db) -> Option<Savepoints> {
        // SAFETY: the caller's promise. A savepoint's pointers are followed only if its name is where it is declared to be.
        unsafe {
            let (mut next, mut names) =
                (ptr::with_exposed_provenance::<Savepoint>(word(db, self.innermost)), Vec::new());
            while !next.is_null() {
                let Savepoint { name, outer, .. } = next.read();
                (name.addr() == next.addr() + size_of::<Savepoint>()).then_some(())?;
                names.push(CStr::from_ptr(name).to_bytes().to_vec());
                next = outer;
            }
            names.reverse();
            let has_begun_transaction = names.len() > db.cast::<c_int>().add(self.count).read() as usize;
            Some(Savepoints { names, has_begun_transaction })
        }
    }
}

/// Those of a connection, if they can be read. The caller must hold its mutex.
pub unsafe fn savepoints(api: Api, db: *mut ffi::Db) -> Option<Savepoints> {
    // SAFETY: all connections of one SQLite have one layout, and the place has been proved.
    unsafe { Internals::of(api).savepoints(api)?.read(db) }
}
