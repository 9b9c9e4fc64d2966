//! Every version of a database: the log, packs, fold, collection and time.
//!
//! ```text
//!   oldest                                                                        newest
//!   [ base ][      layer      ][  layer  ][ layer ][ ][ ]  |  [ segment ][ segment ...
//!   `---------- packs, listed by the manifest ----------'     `-- the log and memtable ---'
//! ```
//!
//! A commit is first a record in the *log*, in the commit store, and in the *memtable*, which is the log's
//! copy in memory. *Fold* rewrites the memtable as a *layer*: every page version in a range of commits,
//! sorted by page. Neighbouring layers are merged so that they stay few. *Collection* rewrites the oldest
//! as a *base*, which has one image of each page in place of all that has left the window, and the *sweep* deletes the packs
//! that nobody needs any more. A *checkpoint* copies the manifest to the pack store, for recovery.
//! `design/formats.md` has every byte.
//!
//! [`Versions`] reads all of this. A [`History`] is the owner's, and changes it. A [`Follower`] replays what another
//! server changes. Each of the two has a `Versions`. A history's rarer work is reached by subject, as in [`History::times`].

mod ages;
mod archive;
mod cache;
mod cells;
mod checkpoint;
mod clock;
mod collect;
mod commits;
mod delays;
mod disk;
mod error;
mod extras;
mod fold;
mod follower;
mod fork;
mod handover;
mod history;
mod hold;
mod images;
mod inline;
mod jobs;
mod keys;
mod lapses;
mod layer;
mod layer_refs;
mod leaps;
mod lived;
mod log;
mod logs;
mod maintenance;
mod manifest;
mod memtable;
mod mend;
mod merge;
mod mirror;
mod misdating;
mod offload;
mod origins;
mod pinned;
mod pins;
mod preload;
mod present;
mod proof;
mod purge;
mod pushed;
mod put_notes;
mod read;
mod record;
mod replaced;
mod replayed;
mod reread;
mod revision;
mod rewrite;
mod sightings;
mod spare_time;
mod spin_then_park;
mod stage;
mod state;
mod steps;
mod sweep;
mod time;
mod verify;
mod versions;
pub mod witness;

pub use archive::{Archive, EveryStore, Options, Placement, Pressure, Reservation};
pub use cells::Whereabouts;
pub use checkpoint::{
    Checkpoint, Checkpoints, Clocks, Copies, Damage, DatabaseLabel, Filled, Folder, Found, Has, LayerFolder,
    Now, Presence, Retired, Supply, Watermark,
};
pub use clock::{Clock, MOST_DISAGREEMENT, SystemClock, TOLERANCE, TrustedClock};
pub use collect::Collector;
pub use delays::purge_and_explain;
pub use disk::DiskCache;
pub use error::Error;
pub use extras::{Dropped, Gap, Settings};
pub use follower::{Approach, Follower, Pace};
pub use history::{History, Usage};
pub use jobs::Workers;
pub use lapses::{IdLock, LapseRecord};
pub use lived::Runtime;
pub use log::value_in;
pub use logs::{await_followers, first_log_entries};
pub use mend::mend_logs;
pub use merge::Merger;
pub use mirror::{Intake, Mirroring, Shipment};
pub use offload::offload;
pub use origins::{LONGEST_FORK, LoggedFork, Origin};
pub use pins::Pin;
pub use preload::{Preload, Preloaded};
pub use present::Presents;
pub use proof::Proofs;
pub use purge::{Purger, Storage};
pub use pushed::{Feed, Pushed};
pub use put_notes::finish_puts;
pub use record::{Change, Commit, MAX_INLINE_BYTES, MOST_LISTED_FREE, Record, Stored, Summary};
pub use spare_time::{Urgency, in_spare_time, spare_time_used};
pub use spin_then_park::SpinThenPark;
pub use stage::{Staged, Staging};
pub use time::Times;
pub use verify::Verifier;
pub use versions::Versions;
