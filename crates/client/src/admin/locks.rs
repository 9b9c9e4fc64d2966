//! Seeing who holds a database's lock, and ending that hold.

use std::time::Duration;

use pagefold_protocol::admin::{self, Manage};
use pagefold_protocol::locks::{Hold, Locks, Request};
use pagefold_protocol::{Answer, ProtocolVersion};

use super::{Admin, PROBES_AT_ONCE, for_each};
use crate::Error;
use crate::net::Remote;

const NO_WORD: &str = "the holder no longer has the lock, but its transaction may be saved: a server of an older release \
    can't confirm an end. End the holder's process to be sure";

impl Admin {
    /// The locks of each of these databases. That takes an admin's token.
    pub fn locks_of(&self, names: &[String]) -> Vec<Result<Locks, Error>> {
        let show = |name: &str| self.ask_about_locks(name, Request::Show);
        names.chunks(PROBES_AT_ONCE).flat_map(|some| for_each(some, show)).collect()
    }

    /// The same of one, for any token. It does not say who the holders are.
    pub fn outline_of_locks(&self, name: &str) -> Result<Locks, Error> {
        self.ask_about_locks(name, Request::Outline)
    }

    /// Ends a hold, and waits for its holder's word that it will save nothing. Fails without that.
    pub fn end_hold(&self, name: &str, hold: &Hold) -> Result<(), Error> {
        let network = &self.client.process()?.network;
        let version = Remote::open(network, &name.parse()?, false, |remote, _| Ok(remote.version()))?;
        self.ask_about_locks(name, Request::End(hold.number))?;
        if version < ProtocolVersion::V8 { Err(Error::Invalid(NO_WORD.into())) } else { Ok(()) }
    }

    /// Has any hold on the exclusive lock ended once it has been idle for so long, or none.
    pub fn set_idle_lock(&self, name: &str, limit: Option<Duration>) -> Result<(), Error> {
        self.manage(name, Manage::Locks(Request::SetIdleLimit(limit))).map(drop)
    }

    fn ask_about_locks(&self, name: &str, request: Request) -> Result<Locks, Error> {
        match self.manage(name, Manage::Locks(request))? {
            Answer::Admin(admin::Answer::Locks(locks)) => Ok(locks),
            _ => Err(Error::unexpected_answer()),
        }
    }
}
