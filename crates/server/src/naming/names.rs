//! Opening a name without the catalog, which all databases share.
//!
//! Each name picks a group, where its database is created and a *signpost* repeats the catalog's entry. A
//! signpost can be missing or stale, but not misleading: a name changes hands only after its database's ownership record
//! says that it is being dropped, and whoever follows a signpost reads that ownership record.
//!
//! Hundreds of processes open each name, and all ask the same server. That one remembers its answer for a few
//! seconds, and says so. The client then has the owner confirm that the database is there.

use std::time::Duration;

use pagefold_access::Access;
use pagefold_format::DatabaseId;
use pagefold_protocol::admin::Destination;
use pagefold_protocol::{Name, Refusal};
use quick_cache::sync::Cache;
use tokio::time::Instant;

use crate::access::authorization::Requester;
use crate::access::chores::is_plain_search;
use crate::commit_store::groups::Group;
use crate::naming::catalog::signpost;
use crate::node::Node;

const REMEMBER_FOR: Duration = Duration::from_secs(10);
const MOST_REMEMBERED: usize = 8192;

/// Where names led lately, and who owned the database when, if that was found out.
pub struct Recent(Cache<Name, (DatabaseId, Option<(String, Instant)>)>);

impl Default for Recent {
    fn default() -> Self {
        Self(Cache::new(MOST_REMEMBERED))
    }
}

impl Node {
    /// The number of the group that opening a name will ask first.
    pub fn likely_group(&self, name: &Name) -> u16 {
        let remembered = self.recent.0.get(name).and_then(|(database, ..)| self.groups.known(database));
        remembered.unwrap_or_else(|| self.catalog.group_for(name)).number
    }

    /// Where a name leads without the catalog, if it has a signpost that can be read.
    pub async fn follow_signpost(&self, name: &Name) -> Option<(DatabaseId, Destination)> {
        let posted = signpost(&self.catalog.signpost_group(name), name)?.get().await.ok()?;
        self.follow(posted).await.ok()?
    }

    /// Where a name led a moment ago, unless that was here: an owner is sure of it at no cost.
    pub fn recall(&self, name: &Name) -> Option<(DatabaseId, Destination)> {
        let (database, Some((owner, learned))) = self.recent.0.get(name)? else { return None };
        (learned.elapsed() < REMEMBER_FOR && owner != self.address)
            .then_some((database, Destination::Owner(owner)))
    }

    /// The database with this name, and where to go for it. With a `creator`, one that is missing is created.
    pub async fn open(
        &self,
        name: &Name,
        creator: Option<&Requester>,
    ) -> Result<(DatabaseId, Destination), Refusal> {
        let (database, destination) = self.find(name, creator).await?;
        if let Destination::Owner(owner) = &destination {
            self.recent.0.insert(name.clone(), (database, Some((owner.clone(), Instant::now()))));
        }
        Ok((database, destination))
    }

    async fn find(
        &self,
        name: &Name,
        creator: Option<&Requester>,
    ) -> Result<(DatabaseId, Destination), Refusal> {
        if let Some((database, _)) = self.recent.0.get(name) {
            match self.follow(Some(database)).await? {
                Some(found) => return Ok(found),
                None => drop(self.recent.0.remove(name)),
            }
        }
        let group = self.catalog.group_for(name);
        let mut needs_signpost = false;
        if let Some(key) = signpost(&group, name)
            && let Ok(posted) = paced(&group, key.get()).await
        {
            match self.follow_and_remember(name, posted).await? {
                Some(found) => return Ok(found),
                None => needs_signpost = true,
            }
        }
        let listed = match paced(&self.groups.first(), self.catalog.listed(name)).await {
            Err(refusal) if group.number == 0 => return self.follow_signpost(name).await.ok_or(refusal),
            listed => listed?,
        };
        let mut found = match needs_signpost {
            true => self.follow(listed).await?,
            false => self.follow_and_remember(name, listed).await?,
        };
        if listed.is_some() && found.is_none() {
            // It may be lost, or its drop may have been undone.
            found = self.follow(self.look_up(name).await?).await?;
        }
        if let Some(found) = found {
            if needs_signpost {
                self.catalog.post(name, Some(found.0)).await;
            }
            return Ok(found);
        }
        let database = match creator.filter(|creator| creator.limits.databases != Some(0)) {
            Some(creator) => self.create(name, creator).await?,
            None if listed.is_none() && self.is_used(name).await? => self.look_up_used(name).await?,
            None => return Err(Refusal::NoDatabase),
        };
        self.follow(Some(database)).await?.ok_or(Refusal::NoDatabase)
    }

    /// Whoever has to ask again then need not read the name again.
    async fn follow_and_remember(
        &self,
        name: &Name,
        database: Option<DatabaseId>,
    ) -> Result<Option<(DatabaseId, Destination)>, Refusal> {
        let outcome = self.follow(database).await;
        if let Some(database) = database.filter(|_| !matches!(outcome, Ok(None))) {
            _ = self.recent.0.get_or_insert_with(name, || Ok::<_, ()>((database, None)));
        }
        outcome
    }

    /// The way to a database, if it still exists.
    async fn follow(
        &self,
        database: Option<DatabaseId>,
    ) -> Result<Option<(DatabaseId, Destination)>, Refusal> {
        let Some(database) = database else { return Ok(None) };
        match self.route(database, Vec::new(), false, Access::Read).await {
            Err(Refusal::NoDatabase) => Ok(None),
            routed => Ok(Some((database, routed?))),
        }
    }
}

async fn paced<T>(group: &Group, read: impl Future<Output = Result<T, Refusal>>) -> Result<T, Refusal> {
    if is_plain_search() { group.lookups.pace(read).await } else { read.await }
}
