//! Names. The catalog says which database a name stands for, and nothing else.
//!
//! A database's deed is made before its name and removed after it, so a name always leads somewhere.

use pagefold_access::Scope;
use pagefold_format::DatabaseId;
use pagefold_protocol::admin::{Listing, MAX_ENTRIES};
use pagefold_protocol::{Name, Refusal};

use crate::groups::Group;
use crate::keys::Key;
use crate::node::Node;
use crate::ownership::{Deed, Title};

fn key<'a>(first: &'a Group, name: &str) -> Key<'a, Listing> {
    Key::new(&first.records, format!("name/{name}"))
}

impl Node {
    /// The database that the catalog has for this name, which may be on its way out.
    pub async fn listed(&self, name: &Name) -> Result<Option<DatabaseId>, Refusal> {
        Ok(key(&self.groups.first(), name.as_str()).get().await?.map(|listing| listing.id))
    }

    /// The database with this name. One that is being dropped has none.
    pub async fn look_up(&self, name: &Name) -> Result<Option<DatabaseId>, Refusal> {
        let Some(listing) = key(&self.groups.first(), name.as_str()).get().await? else { return Ok(None) };
        if self.owner(listing.id).is_some() {
            return Ok(Some(listing.id));
        }
        let group = self.groups.of(listing.id).await?;
        let key = Deed::key(&group, listing.id);
        let mut deed = key.get().await?;
        if let Some(unnamed) = deed.as_ref().filter(|deed| deed.title == Title::Unnamed) {
            // A patrol that looked before the name was there may be about to drop it. This settles who wins.
            key.swap(Some(unnamed), Some(&unnamed.with(Title::Vacant { heir: None }))).await?;
            deed = key.get().await?;
        }
        match deed.map(|deed| deed.title) {
            Some(Title::Dropping | Title::Dropped(_)) | None => {
                self.finish_drop(&listing).await.map(|()| None)
            }
            Some(_) => Ok(Some(listing.id)),
        }
    }

    /// Creates an empty database, unless another has just taken the name, and returns whichever has it.
    pub async fn create(&self, name: &Name) -> Result<DatabaseId, Refusal> {
        self.groups.refresh().await?;
        let mut group = self.group_for(name);
        if group.check_number().await.is_err() {
            group = self.groups.first();
        }
        let id = group.database_id(fastrand::u64(..));
        if self.register(&self.reserve(name, &group, id).await?).await? {
            return Ok(id);
        }
        Deed::key(&group, id).set(None).await?;
        self.look_up(name)
            .await?
            .ok_or_else(|| Refusal::Later("the name is being created and dropped".into()))
    }

    /// Makes the deed of a new id, by which all that is then stored for it can be found.
    pub async fn reserve(&self, name: &Name, group: &Group, id: DatabaseId) -> Result<Listing, Refusal> {
        group.check_number().await?;
        let listing = Listing { name: name.clone(), id, group: group.number, created: self.clock.wall() };
        let deed = Deed { listing, title: Title::Unnamed };
        if !Deed::key(group, id).swap(None, Some(&deed)).await? {
            return Err(Refusal::Later("two databases drew the same id".into()));
        }
        Ok(deed.listing)
    }

    /// Gives a reserved id its name, and says whether the name was free.
    pub async fn register(&self, listing: &Listing) -> Result<bool, Refusal> {
        let first = self.groups.first();
        let key = key(&first, listing.name.as_str());
        let is_ours = key.swap(None, Some(listing)).await? || key.get().await?.as_ref() == Some(listing);
        if is_ours {
            self.post(&listing.name, Some(listing.id)).await;
        }
        Ok(is_ours)
    }

    /// Names are in order, so those in a scope are next to each other.
    pub async fn list(&self, scope: &Scope, after: Option<&Name>) -> Result<Vec<Listing>, Refusal> {
        let first = self.groups.first();
        let after = after.map(Name::as_str).filter(|after| *after >= scope.prefix());
        let from = key(&first, after.unwrap_or(scope.prefix()));
        let at_prefix = if after.is_none() { from.get().await? } else { None };
        let listings = at_prefix.into_iter().chain(from.following(MAX_ENTRIES - 1).await?);
        Ok(listings.filter(|listing| scope.covers(listing.name.as_str())).collect())
    }

    pub async fn name_of(&self, database: DatabaseId) -> Result<Name, Refusal> {
        let deed = Deed::key(&*self.groups.of(database).await?, database).get().await?;
        Ok(deed.ok_or(Refusal::NoDatabase)?.listing.name)
    }

    /// Deletes a database that is being dropped, or will never be named. Whoever finds such a deed calls this.
    pub async fn finish_drop(&self, listing: &Listing) -> Result<(), Refusal> {
        let (first, group) = (self.groups.first(), self.groups.of(listing.id).await?);
        self.archive.destroy(listing.id).await.map_err(crate::refusal::of)?;
        let key = key(&first, listing.name.as_str());
        if let Some(named) = key.get().await?.filter(|named| named.id == listing.id) {
            self.post(&listing.name, None).await;
            key.swap(Some(&named), None).await?;
        }
        let deed = Deed { listing: listing.clone(), title: Title::Dropped(self.clock.wall()) };
        Deed::key(&group, listing.id).set(Some(&deed)).await
    }
}
