//! All that Pagefold knows of SQLite's private memory. Nothing outside this module reads or writes any.
//!
//! No function gives what is needed here:
//!
//! - A statement's instructions (`program`). `EXPLAIN` compiles the text a second time, which may give another program.
//! - A statement's bound values. `sqlite3_expanded_sql` rounds reals, cuts a text at a NUL, and takes 45 ms for each
//!   megabyte of a blob.
//! - A setter for a connection's `changes` and `total_changes` (`counters`). A statement that is run again must count once.
//! - A file's `journal_mode` and the lock that SQLite takes it to have, from inside a call to that file (`pager`).
//! - A setter for the length of a file that is being read, and for its `data_version` (`length`).
//! - Whether a connection has an update hook or a progress handler (`hooks`), or a pre-update hook (`preupdate`).
//! - How many of its statements are running (`activity`), without a look at each that is prepared.
//! - A getter for a connection's trace callback (`trace_hook`).
//! - A progress handler that is called in each step, and leaves the application's alone (`progress`).
//! - An authorizer and a profile callback that do the same (`spare_hook`).
//! - Ways to fail a statement as it starts, and to keep `BEGIN IMMEDIATE` from `temp` (`program`).
//! - A way to fail a `COMMIT` that comes to no file and to no callback (`violations`).
//! - A way to give a failed look at the schema as the error of a statement that is being prepared (`preparation`).
//! - The savepoints that are open (`savepoints`), and where the text of a `BEGIN` lay (`begin_source`).
//! - A way to interrupt one statement and not the cursors beside it (`interruption`).
//!
//! `structs` declares the fields that are read. None is believed until `proof` has held it against the public functions,
//! in a scratch connection of the same SQLite. If that fails, or [`SWITCH`] says so, whatever needs it is done without.
//! journal/own-instructions.md has the reasons, and the alternatives.

mod activity;
mod begin_source;
mod counters;
mod hooks;
mod interruption;
mod length;
mod pager;
mod preparation;
mod preupdate;
mod program;
mod progress;
mod proof;
mod releases;
mod savepoints;
mod spare_hook;
mod structs;
mod trace_hook;
mod violations;

use std::env;
use std::ffi::CStr;
use std::sync::OnceLock;

use pagefold_client::Obstacle;

pub use self::begin_source::{BeginSource, note_preparation};
pub use self::counters::Counters;
pub use self::length::change_data_version;
pub use self::pager::Pager;
pub use self::preparation::{is_preparing, replace_error};
pub use self::program::{ForeignCode, Layout, Listing};
#[cfg(test)]
pub use self::proof::is_explained_by;
pub use self::releases::{certificate, certified_by_operator};
pub use self::savepoints::savepoints;
pub use self::spare_hook::SpareHook;
pub use self::trace_hook::Hook;
pub use self::violations::forbid_commit;
use crate::api::Api;
use crate::ffi;
use crate::query::Scratch;

// Setting it gains independence of SQLite's private layout, which was not measured. It is not the default
// because transactions then go by pages and conflict more, and lone statements are not run again. Set it if
// you distrust those reads on your build of SQLite. See journal/two-modes.md.
/// The environment variable that keeps a process out of SQLite's private memory. See [`Setting`].
const SWITCH: &str = "PAGEFOLD_SQLITE_INTERNALS";

/// How much of that memory a process may use.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Setting {
    On,
    /// Only what keeps a failure from going unnoticed, and each part only once it is needed: the trace callback, the profile
    /// callback, the count that fails a lost commit, the error of a preparation, and the savepoints.
    Off,
    /// None, so such a connection is refused.
    Never,
}

/// What has been proved of one copy of SQLite.
pub struct Internals {
    /// The address of its table of functions.
    sqlite: usize,
    activity: Option<activity::Place>,
    counters: Option<counters::Place>,
    layout: Option<Layout>,
    hooks: Option<hooks::Places>,
    preupdate_hook: preupdate::Place,
    trace_hook: OnceLock<Option<trace_hook::Place>>,
    interruption: Option<interruption::Place>,
    violations: OnceLock<Option<violations::Place>>,
    preparation: OnceLock<Option<preparation::Place>>,
    savepoints: OnceLock<Option<savepoints::Place>>,
    begin_source: OnceLock<Option<begin_source::Place>>,
    /// Where the profile callback is, if that was proved later than the other hooks would have been.
    late_profile_hook: OnceLock<Option<spare_hook::Place>>,
    has_data_version: bool,
    is_certified: bool,
    /// The next copy in this process. The list takes no lock to read, so a fork can't leave one held.
    next: OnceLock<Box<Self>>,
}

static FIRST: OnceLock<Box<Internals>> = OnceLock::new();

impl Internals {
    /// As [`Internals::of`], but it proves nothing. Any connection may ask this, even that of the proof.
    #[inline]
    pub fn if_proved(api: Api) -> Option<&'static Self> {
        let mut all = std::iter::successors(FIRST.get(), |it| it.next.get());
        all.find(|it| it.sqlite == api.as_ptr().addr()).map(Box::as_ref)
    }

    #[inline]
    pub fn of(api: Api) -> &'static Self {
        let mut link = &FIRST;
        loop {
            match link.get() {
                Some(known) if known.sqlite == api.as_ptr().addr() => return known,
                Some(other) => link = &other.next,
                // If another thread has been quicker, the next round finds that.
                None => Self::add(link, api),
            }
        }
    }

    #[cold]
    fn add(link: &OnceLock<Box<Self>>, api: Api) {
        _ = link.set(Self::prove(api).into());
    }

    /// How many statements are running, if that can be told. The connection must be of this SQLite, and the caller must
    /// hold its mutex.
    pub unsafe fn running_count(&self, db: *mut ffi::Db) -> Option<usize> {
        // SAFETY: the caller's promise.
        self.activity.map(|place| unsafe { place.count(db) })
    }

    /// Whether one may be inside a step. The caller must keep the same contract.
    pub unsafe fn may_be_stepping(&self, db: *mut ffi::Db) -> bool {
        // SAFETY: the caller's promise.
        self.activity.is_none_or(|place| unsafe { place.is_stepping(db) })
    }

    /// Whether a callback of `sqlite3_profile` may be set. The caller must keep the same contract.
    pub unsafe fn may_have_profile_callback(&self, db: *mut ffi::Db) -> bool {
        // SAFETY: the caller's promise.
        self.hooks.is_none_or(|it| unsafe { it.has_profile_callback(db) })
    }

    /// Whether a connection is known to have opened no database but the main one. The caller must keep the same contract.
    pub unsafe fn has_only_main(&self, db: *mut ffi::Db) -> bool {
        let connection = db.cast::<structs::Connection>();
        // SAFETY: a layout proves these fields, and the second database is always `temp`.
        self.layout.is_some()
            && unsafe {
                (*connection).database_count == 2 && (*(*connection).databases.add(1)).btree.is_null()
            }
    }

    /// Where a connection has its progress handler, if that is known.
    pub fn progress(&self) -> Option<progress::Place> {
        self.hooks?.tripwire
    }

    /// The SQLite of a connection that has our progress handler. The caller must hold its mutex.
    pub unsafe fn by_progress_handler(db: *mut ffi::Db) -> Option<(Api, progress::Place)> {
        // SAFETY: the caller's promise.
        unsafe { Self::by_hook(db, |it| it.progress().filter(|place| place.has_ours(db))) }
    }

    /// The copy of SQLite whose place for a hook has ours in this connection. If two have the same place, its VFS decides.
    unsafe fn by_hook<T>(db: *mut ffi::Db, place: impl Fn(&Self) -> Option<T>) -> Option<(Api, T)> {
        let all = std::iter::successors(FIRST.get(), |it| it.next.get());
        // SAFETY: a table lives as long as its SQLite, and every connection starts with its VFS.
        unsafe {
            let api = |it: &Self| Api::new(std::ptr::with_exposed_provenance(it.sqlite));
            let mut fitting = all.filter_map(|it| Some((api(it)?, place(it)?)));
            let (first, vfs) = (fitting.next()?, db.cast::<*mut ffi::Vfs>().read());
            Some(fitting.find(|(api, _)| api.vfs_find((*vfs).name) == vfs).unwrap_or(first))
        }
    }

    /// Where a connection has such a hook, if that is known.
    pub fn spare_hook(&self, kind: SpareHook) -> Option<spare_hook::Place> {
        match (self.hooks, kind) {
            (Some(hooks), _) => hooks.spare(kind),
            (None, SpareHook::Profile) => *self.late_profile_hook.get()?,
            (None, SpareHook::Authorizer) => None,
        }
    }

    /// Finds that out for the profile callback, if it has been put off and is allowed.
    pub fn prove_profile_hook(&self, api: Api) {
        if self.hooks.is_none() && self.prove_trace_hook(api) {
            let find = |scratch: &Scratch| hooks::Places::find(scratch)?.spare(SpareHook::Profile);
            prove_once(&self.late_profile_hook, api, find);
        }
    }

    /// The SQLite of a connection that has ours. The caller must hold its mutex.
    pub unsafe fn by_spare_hook(kind: SpareHook, db: *mut ffi::Db) -> Option<Api> {
        // SAFETY: the caller's promise.
        unsafe { Some(Self::by_hook(db, |it| it.spare_hook(kind).filter(|place| place.has_ours(db)))?.0) }
    }

    /// The last of a connection's statements to have been prepared, if that can be told. The caller must hold its mutex.
    pub unsafe fn newest_statement(&self, db: *mut ffi::Db) -> Option<*mut ffi::Stmt> {
        self.layout.as_ref()?;
        // SAFETY: a layout proves this field.
        let newest = unsafe { (*db.cast::<structs::Connection>()).newest_statement };
        (!newest.is_null()).then_some(newest.cast_mut().cast())
    }

    pub fn has_counters(&self) -> bool {
        self.counters.is_some()
    }

    /// The connection must be of this SQLite, and the caller must hold its mutex.
    pub unsafe fn may_have_preupdate_hook(&self, db: *mut ffi::Db) -> bool {
        // SAFETY: the caller's promise.
        unsafe { self.preupdate_hook.may_have_hook(db) }
    }

    /// Whether SQLite may call the application in the middle of any statement. The caller must keep the same contract.
    pub unsafe fn has_hook(&self, db: *mut ffi::Db) -> bool {
        let is_known = self.preupdate_hook != preupdate::Place::Unknown;
        // SAFETY: the caller's promise.
        unsafe { self.hooks.is_none_or(|it| it.has_hook(db)) || is_known && self.may_have_preupdate_hook(db) }
    }

    /// Whether it may have a commit hook or a rollback hook. The caller must hold its mutex.
    pub unsafe fn has_ending_hook(&self, db: *mut ffi::Db) -> bool {
        // SAFETY: the caller's promise.
        unsafe { self.hooks.is_none_or(|it| it.has_ending_hook(db)) }
    }

    /// How to read and write a connection's trace callback, if that is known.
    pub fn trace_hook(&self) -> Option<trace_hook::Place> {
        *self.trace_hook.get()?
    }

    /// Finds that out, if it has been put off and is allowed. Says whether it is now known.
    pub fn prove_trace_hook(&self, api: Api) -> bool {
        if self.trace_hook.get().is_none() && setting() == Ok(Setting::Off) {
            _ = self.trace_hook.set(Scratch::open(api).as_ref().and_then(trace_hook::Place::find));
        }
        self.trace_hook().is_some()
    }

    /// Where a connection counts broken foreign keys. Few processes need to know, so it is proved only now.
    fn violations(&self, api: Api) -> Option<violations::Place> {
        prove_once(&self.violations, api, violations::Place::find)
    }

    /// The same for where it has the statement that is being prepared.
    fn preparation(&self, api: Api) -> Option<preparation::Place> {
        prove_once(&self.preparation, api, preparation::Place::find)
    }

    /// The same for its savepoints.
    fn savepoints(&self, api: Api) -> Option<savepoints::Place> {
        prove_once(&self.savepoints, api, savepoints::Place::find)
    }

    /// The same for the text of that statement.
    fn begin_source(&self, api: Api) -> Option<begin_source::Place> {
        prove_once(&self.begin_source, api, |it| begin_source::Place::find(it, self.preparation(api)?))
    }

    /// As [`Self::begin_source`], but it proves nothing.
    fn proved_begin_source(&self) -> Option<begin_source::Place> {
        *self.begin_source.get()?
    }

    /// How to take back an interruption, if that is known.
    pub fn interruption(&self) -> Option<interruption::Place> {
        self.interruption
    }

    /// How to read a statement, if this is a version whose instructions are understood.
    pub fn layout(&self) -> Option<&Layout> {
        self.layout.as_ref()
    }

    /// Why its statements can't be given a dry run.
    pub fn obstacle(&self) -> Option<Obstacle> {
        if self.counters.is_some() && self.layout.is_some() {
            None
        } else if is_allowed() != Ok(true) {
            Some(Obstacle::InternalsOff)
        } else if self.is_certified {
            Some(Obstacle::UnknownBuild)
        } else {
            Some(Obstacle::NewerSqlite)
        }
    }

    fn prove(api: Api) -> Self {
        let scratch = (is_allowed() == Ok(true)).then(|| Scratch::open(api)).flatten();
        // SAFETY: every version has these functions, and the text is a constant.
        let (release, source_id) = unsafe { (api.libversion_number(), CStr::from_ptr(api.sourceid())) };
        let is_certified = releases::is_certified(release, &source_id.to_string_lossy());
        let counters = scratch.as_ref().and_then(counters::Place::find);
        let hooks = scratch.as_ref().and_then(hooks::Places::find);
        let layout = scratch.as_ref().filter(|_| is_certified).and_then(proof::prove);
        Self {
            sqlite: api.as_ptr().expose_provenance(),
            activity: scratch.as_ref().and_then(activity::Place::find),
            counters,
            hooks,
            preupdate_hook: preupdate::Place::among(hooks),
            trace_hook: scratch.as_ref().map_or_else(OnceLock::new, |it| trace_hook::Place::find(it).into()),
            interruption: scratch.as_ref().and_then(interruption::Place::find),
            violations: OnceLock::new(),
            preparation: OnceLock::new(),
            savepoints: OnceLock::new(),
            begin_source: OnceLock::new(),
            late_profile_hook: OnceLock::new(),
            has_data_version: scratch
                .as_ref()
                .zip(layout.as_ref())
                .is_some_and(|(it, layout)| length::has_data_version(it, layout)),
            layout,
            is_certified,
            next: OnceLock::new(),
        }
    }
}

/// Finds a place when it is first needed, unless no private memory may be used.
fn prove_once<T: Copy>(
    place: &OnceLock<Option<T>>,
    api: Api,
    find: impl FnOnce(&Scratch) -> Option<T>,
) -> Option<T> {
    // Not `get_or_init`, which a fork could leave waiting for ever.
    if place.get().is_none() && matches!(setting(), Ok(Setting::On | Setting::Off)) {
        _ = place.set(Scratch::open(api).as_ref().and_then(find));
    }
    *place.get()?
}

/// Whether all of that memory may be used.
pub fn is_allowed() -> Result<bool, String> {
    setting().map(|it| it == Setting::On)
}

/// What [`SWITCH`] said when the extension was first loaded.
fn setting() -> Result<Setting, String> {
    static SETTING: OnceLock<Result<Setting, String>> = OnceLock::new();
    let read = || match env::var_os(SWITCH).unwrap_or_default().to_str() {
        Some("" | "on") => Ok(Setting::On),
        Some("off") => Ok(Setting::Off),
        Some("never") => Ok(Setting::Never),
        _ => Err(format!("{SWITCH} must be on, off or never")),
    };
    SETTING.get_or_init(read).clone()
}
