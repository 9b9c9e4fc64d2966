//! Serving a database that another server owns. [`pagefold_protocol::trunk`] has the messages, and the rules for their order.
//!
//! | module | its one job |
//! | --- | --- |
//! | `life` | follows the database, finds its owner and attaches to that, again and again |
//! | `uplink` | one attachment: what has been sent up, and what each message from the owner means for that |
//! | `batches` | decides when to send, and which readers an answer is good for |
//! | `client` | one client connection's use of an attachment |
//! | `forwarding` | splits a request into what the owner needs and what stays here |
//! | `jobs` | runs the owner's background work |
//! | `vouched` | the reader's authority |

mod batches;
mod client;
mod forwarding;
mod jobs;
mod life;
mod uplink;
mod vouched;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use pagefold_format::DatabaseId;
use pagefold_protocol::trunk::Down;
use parking_lot::Mutex;

pub use self::client::Client;
pub use self::forwarding::for_owner;
pub use self::uplink::Uplink;
use crate::commit_store::groups::Groups;
use crate::request::reply::Peer;
use crate::trunk;

/// A relay's end of a trunk: the way up, and what comes down.
pub type TrunkEnd = (Arc<dyn Peer>, BoxStream<'static, io::Result<Down>>);

/// Opens a trunk for a database to the server at an address.
pub type Dial = Box<dyn Fn(String, DatabaseId) -> BoxFuture<'static, io::Result<TrunkEnd>> + Send + Sync>;

/// Dials with TLS if this server has that itself.
pub fn over_sockets(groups: Arc<Groups>, has_tls: bool) -> Dial {
    Box::new(move |owner, database| {
        let groups = groups.clone();
        Box::pin(async move {
            let (up, downs) = trunk::dial(&groups, &owner, has_tls, database).await?;
            let downs = stream::unfold(downs, async |mut downs| Some((downs.next().await, downs)));
            Ok((up, Box::pin(downs) as _))
        })
    })
}

/// The databases that this server relays.
#[derive(Default)]
pub struct Relays {
    /// Each with its latest attachment, if it has had one.
    table: Mutex<BTreeMap<DatabaseId, Option<Arc<Uplink>>>>,
    /// A server without one relays nothing.
    pub dial: OnceLock<Dial>,
}

/// How far a relay has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelayState {
    /// It has yet to attach to an owner.
    Warming,
    Serving,
    /// It does not hear from the owner, and serves only the pages of snapshots that are open.
    Detached,
}

/// A database's place in the table, until it is dropped.
struct Listed<'a> {
    relays: &'a Relays,
    database: DatabaseId,
}

impl Relays {
    /// `None` if the database is not relayed here.
    pub fn state(&self, database: DatabaseId) -> Option<RelayState> {
        Some(match self.table.lock().get(&database)? {
            None => RelayState::Warming,
            Some(uplink) if uplink.check_heard().is_ok() => RelayState::Serving,
            Some(_) => RelayState::Detached,
        })
    }

    /// A database's latest attachment, which may have ended.
    pub fn uplink(&self, database: DatabaseId) -> Option<Arc<Uplink>> {
        self.table.lock().get(&database)?.clone()
    }

    /// Lets go of what silent clients have left. Call it every second.
    pub fn tick(&self) {
        self.uplinks().iter().for_each(|uplink| _ = uplink.served.reader.tick());
    }

    /// Ends every attachment at once.
    pub fn halt(&self) {
        self.uplinks().iter().for_each(|uplink| uplink.end());
    }

    fn uplinks(&self) -> Vec<Arc<Uplink>> {
        self.table.lock().values().flatten().cloned().collect()
    }

    /// `None` if the database is relayed here already.
    fn list(&self, database: DatabaseId) -> Option<Listed<'_>> {
        let mut table = self.table.lock();
        if table.contains_key(&database) {
            return None;
        }
        table.insert(database, None);
        Some(Listed { relays: self, database })
    }
}

impl Listed<'_> {
    /// Has sessions use this attachment, and no longer the last.
    fn publish(&self, uplink: Option<Arc<Uplink>>) {
        let last = self.relays.table.lock().insert(self.database, uplink);
        last.flatten().inspect(|uplink| uplink.served.reader.stop());
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.publish(None);
        self.relays.table.lock().remove(&self.database);
    }
}
