//! Asking where a database's history is stored, moving it, and purging it.

use std::time::UNIX_EPOCH;

use pagefold_format::{DatabaseId, Timestamp};
use pagefold_protocol::admin::{self, Cluster, Manage};
use pagefold_protocol::storage::{self, Forget, Report, Retirement};
use pagefold_protocol::{Answer, Request};

use crate::admin::for_each;
use crate::{Admin, Error};

/// What a purge has done.
pub struct Purged {
    /// What is stored now.
    pub report: Report,
    /// Why bytes that have expired may be left all the same, in words. The purge is complete only if there is no reason.
    pub delays: Vec<String>,
}

impl Admin {
    /// What is stored of a database, unless its owner is of a release that can't say.
    pub fn storage(&self, name: &str) -> Result<Option<Report>, Error> {
        Ok(Some(self.ask_of_storage(name, storage::Request::Describe)?.1.report))
    }

    /// Moves a database's history to a cell, and waits for that.
    pub fn move_to_cell(&self, name: &str, cell: u16) -> Result<Report, Error> {
        Ok(self.ask_of_storage(name, storage::Request::MoveToCell(cell))?.1.report)
    }

    /// Names the cluster's pack stores, unless the server can't or the token may not see them.
    pub fn pack_stores(&self) -> Option<String> {
        match self.client.process().ok()?.network.ask_any(Cluster::PackStores) {
            Ok(Ok(admin::Answer::Described(names))) => Some(names).filter(|it| !it.is_empty()),
            _ => None,
        }
    }

    /// Takes a step in retiring a cell.
    pub fn retire(&self, step: Retirement) -> Result<(), Error> {
        Ok(self.client.process()?.network.ask_any(Cluster::Retire(step))?.map(drop)?)
    }

    /// Removes every byte that no kept version has from a database's packs, and from the servers' disks. The servers in
    /// the report are those that did not answer, and any follower.
    pub fn purge_expired(&self, name: &str) -> Result<Purged, Error> {
        self.purge_by(name, storage::Request::Purge)
    }

    /// The same for one of the forks that such a report names.
    pub fn purge_relative(&self, name: &str) -> Result<Purged, Error> {
        self.purge_by(name, storage::Request::PurgeRelative)
    }

    /// Tells a database's owner that the disks of all servers which have left the cluster are gone.
    pub fn forget_stopped_servers(&self, name: &str) -> Result<(), Error> {
        self.ask_of_storage(name, storage::Request::ForgetStoppedServers).map(drop)
    }

    fn purge_by(&self, name: &str, request: fn(Timestamp) -> storage::Request) -> Result<Purged, Error> {
        let now = Timestamp(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
        let (database, Purged { mut report, delays }) = self.ask_of_storage(name, request(now))?;
        let (network, copies) = (&self.client.process()?.network, report.copies.get_or_insert_default());
        let request = Request::Cluster(Cluster::Forget(Forget { database, homes: copies.homes.clone() }));
        let follower = copies.take_follower();
        let fails =
            |server: &str| !matches!(network.ask_at(server, &request, &mut network.deadline()), Ok(Ok(_)));
        let mut failures = for_each(&copies.servers, fails).into_iter();
        copies.servers.retain(|_| failures.next() == Some(true));
        copies.servers.extend(follower);
        Ok(Purged { report, delays })
    }

    fn ask_of_storage(&self, name: &str, request: storage::Request) -> Result<(DatabaseId, Purged), Error> {
        match self.manage_whichever(name, Manage::Storage(request))? {
            (database, Answer::Admin(admin::Answer::Storage(report))) => {
                Ok((database, Purged { report, delays: Vec::new() }))
            }
            (database, Answer::Admin(admin::Answer::Unfinished(report, delays))) => {
                Ok((database, Purged { report, delays }))
            }
            _ => Err(Error::unexpected_answer()),
        }
    }
}
