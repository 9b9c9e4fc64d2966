//! Drops that can be undone, holds, and the steps of backups and recovery.

use pagefold_format::{DatabaseId, Locator, Timestamp};
use pagefold_protocol::admin::{self, Cluster, Manage};
use pagefold_protocol::recovery::{Answer, Dropped, Request, State};

use crate::{Admin, Error, Listing};

/// A database that is dropped and can be brought back.
#[derive(Clone, Debug)]
pub struct DroppedDatabase {
    /// Its entry in the catalog, as that was.
    pub listing: Listing,
    /// When it was dropped.
    pub at: Timestamp,
    /// Until when it can be brought back.
    pub until: Timestamp,
}

/// A list of all groups but those that are down.
#[derive(Debug)]
pub struct Partial<T> {
    /// What the others have.
    pub found: Vec<T>,
    /// Each group that did not answer, and why.
    pub down: Vec<(u16, Error)>,
}

impl<T> Partial<T> {
    /// Fails unless every group has answered.
    pub fn whole(self) -> Result<Vec<T>, Error> {
        self.down.into_iter().next().map_or(Ok(self.found), |(_, error)| Err(error))
    }
}

impl Admin {
    /// Drops a database so that [`Admin::undrop`] can bring it back, and returns its id.
    pub fn discard(&self, name: &str) -> Result<DatabaseId, Error> {
        let (database, _) = self.manage_whichever(name, Manage::Discard)?;
        match self.settle_drop(database) {
            // What cannot be opened can still be dropped.
            Ok(()) | Err(Error::Damaged(_)) => Ok(database),
            Err(error) => Err(Error::Unavailable(format!(
                "{name} is dropped, but the pack store does not know yet: {error}"
            ))),
        }
    }

    /// Waits until the pack store has all of a dropped database, and knows that it is dropped. It fails as damaged if
    /// the last commits cannot be put there.
    pub fn settle_drop(&self, database: DatabaseId) -> Result<(), Error> {
        self.ask(Cluster::Dropped(Dropped::Settle(database))).map(drop)
    }

    /// The databases that are dropped and can be brought back, in order of name.
    pub fn list_dropped(&self) -> Result<Partial<DroppedDatabase>, Error> {
        let dropped = |(listing, state)| match state {
            State::Dropped { at, until } => Some(DroppedDatabase { listing, at, until }),
            _ => None,
        };
        let Partial { found, down } = self.databases(|after| Cluster::Dropped(Dropped::List { after }))?;
        let mut found: Vec<_> = found.into_iter().filter_map(dropped).collect();
        found.sort_by_key(|it| (it.listing.name.clone(), it.at));
        Ok(Partial { found, down })
    }

    /// A number that is higher for each later drop of one name, if the cluster has one for this drop.
    pub fn order_of(
        &self,
        DroppedDatabase { listing, at, .. }: &DroppedDatabase,
    ) -> Result<Option<u64>, Error> {
        Ok(match self.ask(Cluster::Dropped(Dropped::Order { database: listing.id, at: *at }))? {
            Answer::Order(order) => order,
            _ => None,
        })
    }

    /// Gives a dropped database its name back. It undoes the drop that was listed, and no later one.
    pub fn undrop(&self, DroppedDatabase { listing, at, .. }: &DroppedDatabase) -> Result<(), Error> {
        self.ask(Cluster::Dropped(Dropped::Undo { database: listing.id, at: Some(*at) }))?;
        // Its first owner tells the pack store.
        self.info(listing.name.as_str()).map(drop)
    }

    /// Deletes a dropped database for good.
    pub fn purge(&self, database: DatabaseId) -> Result<(), Error> {
        self.ask(Cluster::Dropped(Dropped::Purge(database))).map(drop)
    }

    /// Deletes the dropped databases of a name whose time is up. Says whether any deleted one has left packs, which a
    /// recovery keeps until they are released.
    pub fn clear(&self, name: &str) -> Result<bool, Error> {
        match self.ask(Cluster::Dropped(Dropped::Clear(name.parse()?)))? {
            Answer::Databases(unreleased, _) => Ok(!unreleased.is_empty()),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Drops a database for good that is lost. Its packs stay until they are released.
    pub fn forget_lost(&self, name: &str) -> Result<(), Error> {
        self.ask(Cluster::Dropped(Dropped::Forget(name.parse()?))).map(drop)
    }

    /// Places or lengthens a hold if `until` is given, and says when the database's hold ends.
    pub fn hold(&self, name: &str, until: Option<Timestamp>) -> Result<Option<Timestamp>, Error> {
        match self.manage(name, Manage::Hold(until))? {
            pagefold_protocol::Answer::Admin(admin::Answer::Recovery(Answer::Held(until))) => Ok(until),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// A checkpoint with all of a database's commits so far. Its packs are kept for a minute.
    pub fn borrow_checkpoint(&self, name: &str) -> Result<Vec<u8>, Error> {
        match self.manage(name, Manage::Lend)? {
            pagefold_protocol::Answer::Admin(admin::Answer::Recovery(Answer::Checkpoint(bytes))) => {
                Ok(bytes.into())
            }
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Has those packs kept for another minute, or no longer.
    pub fn renew_loan(&self, name: &str, sequence: u64, is_needed: bool) -> Result<(), Error> {
        self.manage(name, Manage::RenewLoan { sequence, is_needed }).map(drop)
    }

    /// Every database that the groups have, whether or not it has a name.
    pub fn inventory(&self) -> Result<Partial<(Listing, State)>, Error> {
        self.databases(|after| Cluster::Recovery(Request::Inventory { after }))
    }

    /// The cluster's date, which only a token for all databases is told.
    pub fn date(&self) -> Result<Timestamp, Error> {
        match self.recovery_step(Request::Time)? {
            Answer::Time { agreed, .. } => Ok(agreed),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Takes one step of a backup or a recovery.
    pub fn recovery_step(&self, request: Request) -> Result<Answer, Error> {
        self.ask(Cluster::Recovery(request))
    }

    fn databases(
        &self,
        list: impl Fn(Option<DatabaseId>) -> Cluster,
    ) -> Result<Partial<(Listing, State)>, Error> {
        let (mut all, mut after) = (Partial { found: Vec::new(), down: Vec::new() }, None::<DatabaseId>);
        loop {
            after = match (self.ask(list(after)), after.map_or(0, Locator::group_at)) {
                (Ok(Answer::Databases(more, next)), _) => {
                    all.found.extend(more);
                    next
                }
                (Ok(_), _) => return Err(Error::unexpected_answer()),
                // The first has the catalog, and nothing goes without that.
                (Err(error), 0 | u16::MAX) => return Err(error),
                (Err(error), group) => {
                    // This asks no other group, and so fails if the fault is not that one's.
                    self.ask(list(Some(DatabaseId(u64::MAX))))?;
                    all.down.push((group, error));
                    Some(Locator::start_of(group + 1))
                }
            };
            if after.is_none() {
                return Ok(all);
            }
        }
    }

    fn ask(&self, request: Cluster) -> Result<Answer, Error> {
        match self.client.process()?.network.ask_any(request)?? {
            admin::Answer::Recovery(answer) => Ok(answer),
            _ => Err(Error::unexpected_answer()),
        }
    }
}
