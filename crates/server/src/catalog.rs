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
    Key::new(&*first.store, format!("name/{name}"))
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
        match Deed::key(&*self.groups.of(listing.id).await?, listing.id).get().await? {
            Some(deed) if deed.title != Title::Dropping => Ok(Some(listing.id)),
            _ => self.finish_drop(&listing).await.map(|()| None),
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
        if self.register(name, &group, id).await? {
            return Ok(id);
        }
        self.look_up(name)
            .await?
            .ok_or_else(|| Refusal::Later("the name is being created and dropped".into()))
    }

    /// Gives a name to a new id, and says whether the name was free. It is safe to repeat.
    pub async fn register(&self, name: &Name, group: &Group, id: DatabaseId) -> Result<bool, Refusal> {
        group.check_number().await?;
        let listing = Listing { name: name.clone(), id, group: group.number, created: self.clock.wall() };
        let (deed, deed_key) = (Deed { listing, title: Title::Vacant { heir: None } }, Deed::key(group, id));
        if !deed_key.swap(None, Some(&deed)).await?
            && deed_key.get().await?.is_none_or(|earlier| earlier.listing.name != *name)
        {
            return Err(Refusal::Later("two databases drew the same id".into()));
        }
        let first = self.groups.first();
        let key = key(&first, name.as_str());
        if key.swap(None, Some(&deed.listing)).await? || key.get().await?.is_some_and(|named| named.id == id)
        {
            self.post(name, Some(id)).await;
            return Ok(true);
        }
        deed_key.swap(Some(&deed), None).await?;
        Ok(false)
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

    /// Deletes a database whose deed says that it is being dropped. Whoever finds such a deed calls this.
    pub async fn finish_drop(&self, listing: &Listing) -> Result<(), Refusal> {
        let (first, group) = (self.groups.first(), self.groups.of(listing.id).await?);
        self.archive.destroy(listing.id).await.map_err(crate::refusal::of)?;
        let key = key(&first, listing.name.as_str());
        if let Some(named) = key.get().await?.filter(|named| named.id == listing.id) {
            self.post(&listing.name, None).await;
            key.swap(Some(&named), None).await?;
        }
        Deed::key(&group, listing.id).set(None).await
    }
}
