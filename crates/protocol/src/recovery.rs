//! Messages for dropped databases, backups and recovery. Any server takes them, and each is safe to repeat.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use pagefold_format::{DatabaseId, Timestamp, Version};
use serde::{Deserialize, Deserializer, Serialize};

use crate::name::{Listing, Name};

/// The most bytes in one [`Request::ReadPack`].
pub const READ_BYTES: u64 = 2 << 20;
/// The most bytes in one [`Request::Upload`].
pub const UPLOAD_BYTES: usize = 12 << 20;
/// How long a [`Request::Lock`] lasts.
pub const LOCK_TERM: Duration = Duration::from_secs(20);

/// What can be done about databases that have lost their names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Dropped {
    /// Lists those that can be brought back, in order of id.
    List {
        /// The last id of the previous answer.
        after: Option<DatabaseId>,
    },
    /// Waits until the pack store knows of a drop.
    Settle(DatabaseId),
    /// Gives one its name back.
    Undo {
        /// Which.
        database: DatabaseId,
        /// The date of the drop that is meant, so that a server which reads this late leaves a later drop alone.
        /// Earlier commands send none, and earlier servers ignore it, as they do whatever follows a message.
        #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "if_sent")]
        at: Option<Timestamp>,
    },
    /// Deletes one for good.
    Purge(DatabaseId),
    /// Drops a database for good that was lost, and frees its name.
    Forget(Name),
    /// Asks where a drop stands among those of its name.
    Order {
        /// Which database.
        database: DatabaseId,
        /// The date of its drop.
        at: Timestamp,
    },
    /// Deletes those of a name whose time is up. Lists those that can't be brought back, but whose packs have to stay until
    /// they are released.
    Clear(Name),
}

/// Reads a field at the very end of a frame or a record, where an earlier release's has ended already.
pub fn if_sent<'de, D: Deserializer<'de>, T: Deserialize<'de>>(rest: D) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(rest).unwrap_or(None))
}

/// The steps of a backup or a recovery. They need an admin's token for all databases.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Lists the databases that the groups have, named or not, in order of id.
    Inventory {
        /// The last id of the previous answer.
        after: Option<DatabaseId>,
    },
    /// Lists a folder of the pack store, in order of name.
    ListPacks {
        /// Which.
        folder: String,
        /// The last name of the previous answer, or nothing.
        after: String,
    },
    /// Lists the folders at the top of the pack store.
    ListFolders,
    /// Reads from the pack store.
    ReadPack {
        /// Which object.
        name: String,
        /// Which bytes.
        range: Range<u64>,
    },
    /// Says what has become of an id.
    Examine(DatabaseId),
    /// Shuts out whoever may still have a database that is lost here.
    Fence(DatabaseId),
    /// Has every server on the pack store look for new fences.
    Announce,
    /// Chooses the id under which a lost database comes back.
    Reserve {
        /// Its name.
        name: Name,
        /// When it was created.
        created: Timestamp,
        /// The id that it had.
        lost: DatabaseId,
    },
    /// Adds a pack to the folder of such an id, or an object to the log of actions.
    Upload {
        /// The pack's whole name.
        name: String,
        /// How many parts came before.
        part: u8,
        /// Whether this completes it.
        is_last: bool,
        /// The part.
        content: Bytes,
    },
    /// Gives such an id its history.
    Adopt {
        /// The id.
        database: DatabaseId,
        /// The history.
        checkpoint: Bytes,
        /// The id to whose folder its packs were uploaded, unless they stay in place.
        copied_to: Option<DatabaseId>,
    },
    /// Puts a database that was adopted, or whose name was lost, in the catalog. A checkpoint that was lost is stored again.
    Publish(DatabaseId),
    /// Lets the packs of a fenced id be deleted once nothing here needs them.
    Release(DatabaseId),
    /// Notes that a backup is complete.
    NoteBackup {
        /// Where it went, without any secret.
        destination: String,
        /// How long ago it began.
        age: Duration,
    },
    /// Asks what time it is.
    Time,
    /// Keeps other clusters from recovering in this pack store for the next [`LOCK_TERM`], unless one is doing so.
    Lock,
    /// Ends that.
    Unlock,
    /// Like `Upload`, but puts back a pack that is damaged or missing. It must be just what its database says it was.
    Mend {
        /// The pack's whole name.
        name: String,
        /// How many parts came before.
        part: u8,
        /// Whether this completes it.
        is_last: bool,
        /// The part.
        content: Bytes,
    },
    /// Has a server take a new pack store in place of a lost one.
    ReplaceLostStore,
    /// The same, but it is refused if the lost one had commits after these versions, which a source has.
    ReplaceStoreIfCovered(Vec<(DatabaseId, Version)>),
    /// Calls the servers of the other clusters on this pack store, and tells them that these ids are fenced.
    CallOthers(Vec<DatabaseId>),
    /// Has later recoveries call none of those servers, unless it is running.
    ForgetOthers,
    /// Leaves a tombstone for a lost database whose drop can no longer be undone.
    Expire(DatabaseId),
    /// Like `Lock`, but the end of another run in this cluster does not end it. The number is this run's.
    LockFor(u64),
    /// Ends that.
    UnlockFor(u64),
    /// Takes the name of a database that is about to come back, so that it is listed as lost until then.
    KeepName(Listing),
    /// Keeps what the operator has yet to be told of a reserved id, or with no words forgets it.
    SetUntold(Untold),
    /// Lists those, in order of id.
    ListUntold {
        /// The last id of the previous answer.
        after: DatabaseId,
    },
    /// Asks whether a lost id has its name only until some database of that name is recovered.
    IsExpected(DatabaseId),
}

/// What has gone wrong in the recovery of a database, until some command has said so.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Untold {
    /// Its new id.
    pub database: DatabaseId,
    /// In words.
    pub problems: Vec<String>,
}

impl Untold {
    /// The words for a database that could not have its own name.
    pub fn renamed(own: &str, given: &Name) -> String {
        format!("{own} is recovered as {given}, since another has its name")
    }
}

/// What those requests return.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// There is nothing more to say.
    Done,
    /// For `Inventory`, `List` and `Clear`, with where to go on unless that was all.
    Databases(Vec<(Listing, State)>, Option<DatabaseId>),
    /// For `ListPacks`: names, sizes and times, and whether there are more.
    Packs(Vec<(String, u64, SystemTime)>, bool),
    /// For `ListFolders`.
    Folders(Vec<String>),
    /// For `ReadPack`, unless the object is missing.
    Bytes(Option<Bytes>),
    /// For `Examine`.
    Condition(Condition),
    /// For `Reserve`.
    Reserved(DatabaseId),
    /// For `Publish`: the name that it got, which is another if its own was taken.
    Published(Name),
    /// For [`Manage::Hold`](crate::admin::Manage::Hold): the end of the hold, while there is one.
    Held(Option<Timestamp>),
    /// For [`Manage::Lend`](crate::admin::Manage::Lend).
    Checkpoint(Bytes),
    /// For `Time`.
    Time {
        /// A time that has come even if a clock has jumped.
        certain: Timestamp,
        /// The server's clock, but no later than the other machines'.
        agreed: Timestamp,
    },
    /// For `Order`: a number that is higher for each later drop. One that version 4 or a recovery made has none.
    Order(Option<u64>),
    /// For `CallOthers`: the servers that may be running, of each cluster that could not be told. With no ids none is told.
    Unreached(Vec<String>),
    /// For `ListUntold`. It is empty if there are no more.
    Untold(Vec<Untold>),
    /// For `IsExpected`.
    Expected(bool),
}

/// What a database's group says of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// It can be opened.
    Live,
    /// It is being created, and may never get a name.
    Unnamed,
    /// It can be brought back.
    Dropped {
        /// When it was dropped.
        at: Timestamp,
        /// Until when.
        until: Timestamp,
    },
    /// It is being deleted, or has been.
    Destroyed,
    /// A recovery has begun to make it.
    Recovering,
}

/// Whether the cluster has an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// It has all that the pack store has of it.
    Present,
    /// It has nothing of it, or only an old state.
    Lost,
    /// It has deleted it on request.
    Destroyed,
}
