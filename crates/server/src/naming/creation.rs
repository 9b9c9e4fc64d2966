//! Creating a database under a name, looking the name up, and deleting the database again.
//!
//! Each takes writes to the catalog and to the database's ownership record, which are in different groups. So whoever looks a
//! name up also completes what was cut short between the two.

use pagefold_access::Scope;
use pagefold_format::DatabaseId;
use pagefold_protocol::admin::Listing;
use pagefold_protocol::{Name, Refusal};

use crate::access::authorization::Requester;
use crate::admin::fullness::first_with_room;
use crate::commit_store::groups::Group;
use crate::commit_store::keys::Swap;
use crate::naming::catalog::key;
use crate::naming::counts::Mandate;
use crate::node::Node;
use crate::ownership::{OwnershipRecord, OwnershipState, label};
use crate::provenance::echoes;

/// What the ids of all attempts at one request have in common, so that a repeat knows its own work.
#[derive(Clone, Copy)]
pub struct Mark {
    bits: u64,
    /// Whether it comes from a client, which may give the number of a database that has been deleted.
    is_chosen: bool,
}

impl Mark {
    /// Each attempt needs an unused id, so they differ in these.
    const ATTEMPT_BITS: u32 = 12;

    pub fn draw_id(self, group: &Group) -> DatabaseId {
        group.database_id(self.bits << Self::ATTEMPT_BITS | fastrand::u64(..1 << Self::ATTEMPT_BITS))
    }
}

impl Node {
    /// The database with this name. One that is being dropped has none.
    pub async fn look_up(&self, name: &Name) -> Result<Option<DatabaseId>, Refusal> {
        let Some(listing) = key(&self.groups.first(), name.as_str()).get().await? else { return Ok(None) };
        if let Some(marked) = self.marked.get() {
            marked.unless_strange(0).await?;
        }
        if self.owner(listing.id).is_some() {
            return Ok(Some(listing.id));
        }
        let Some(mut ownership) = OwnershipRecord::of(&self.groups, listing.id).await? else {
            return Err(lost(name));
        };
        let group = self.groups.of(listing.id).await?;
        let key = OwnershipRecord::key(&group, listing.id);
        if let OwnershipState::Unnamed | OwnershipState::Discarding(_) | OwnershipState::Discarded(_) =
            ownership.state
        {
            match ownership.state {
                OwnershipState::Discarding(dropped) | OwnershipState::Discarded(dropped) => {
                    self.reconcile(&group, &ownership, dropped).await?;
                }
                // An orphan scan that looked before the name was there may be about to drop it. This settles who wins.
                _ => {
                    _ = key
                        .swap(
                            Some(&ownership),
                            Some(&ownership.with(OwnershipState::Vacant { successor: None })),
                        )
                        .await?
                }
            }
            let Some(settled) = key.get().await? else { return Ok(None) };
            ownership = settled;
        }
        match ownership.state {
            OwnershipState::Dropping | OwnershipState::Dropped(_) => {
                self.finish_drop(&listing).await.map(|()| None)
            }
            OwnershipState::Discarding(_) | OwnershipState::Discarded(_) => Ok(None),
            _ => Ok(Some(listing.id)),
        }
    }

    /// Creates an empty database, unless another has just taken the name, and returns whichever has it.
    pub async fn create(&self, name: &Name, creator: &Requester) -> Result<DatabaseId, Refusal> {
        self.create_marked(name, creator, Mark { bits: fastrand::u64(..), is_chosen: false }).await
    }

    /// The same, but it fails if the name is that of a database which no attempt at this request has made.
    pub async fn create_new(
        &self,
        name: &Name,
        creator: &Requester,
        nonce: u64,
    ) -> Result<DatabaseId, Refusal> {
        let mark = self.mark_of(nonce).await?;
        let named = match self.look_up(name).await? {
            Some(named) => {
                // A copy of this request must not make the database once the name is free.
                Mandate::take(&self.groups, creator.counting, name).await?.spend().await?;
                named
            }
            None => self.create_marked(name, creator, mark).await?,
        };
        self.check_mark(name, named, mark).await.map(|()| named)
    }

    /// A mark that every server derives from a client's number, and that the client cannot steer to another database's id.
    pub async fn mark_of(&self, nonce: u64) -> Result<Mark, Refusal> {
        let secret = self.groups.identity().await?;
        let hash = blake3::hash([secret, nonce].map(u64::to_le_bytes).as_flattened());
        let bits = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        Ok(Mark { bits, is_chosen: true })
    }

    /// Fails unless the database that has a name is one request's own work.
    pub async fn check_mark(&self, name: &Name, named: DatabaseId, mark: Mark) -> Result<(), Refusal> {
        match mark.draw_id(&*self.groups.of(named).await?).0 >> Mark::ATTEMPT_BITS
            == named.0 >> Mark::ATTEMPT_BITS
        {
            true => Ok(()),
            false => Err(Refusal::Invalid(format!("{name} exists already; choose another name"))),
        }
    }

    async fn create_marked(
        &self,
        name: &Name,
        creator: &Requester,
        mark: Mark,
    ) -> Result<DatabaseId, Refusal> {
        let mandate = Mandate::take(&self.groups, creator.counting, name).await?;
        match mandate.spend_if_refused(self.create_with(&mandate, name, creator, mark)).await {
            // Hundreds may be opening the name, and one of them has most likely made it.
            Err(refusal @ Refusal::Recount(_)) => self.look_up(name).await?.ok_or(refusal),
            outcome => outcome,
        }
    }

    async fn create_with(
        &self,
        mandate: &Mandate,
        name: &Name,
        creator: &Requester,
        mark: Mark,
    ) -> Result<DatabaseId, Refusal> {
        creator.unless_expired()?;
        if Scope::parent_of_working_copy(name.as_str()).is_some() {
            return Err(Refusal::Invalid(format!(
                "names like {name} are kept for Pagefold's working copies"
            )));
        }
        self.groups.refresh().await?;
        let mut group = first_with_room(self.archive.pack_store(), self.catalog.groups_for(name)).await;
        if group.check_number().await.is_err() {
            group = self.groups.first();
        }
        let id = mark.draw_id(&group);
        if mark.is_chosen && self.archive.has_trace_of(id).await.map_err(crate::request::refusal::of)? {
            return Err(Refusal::Later("two databases drew the same id".into()));
        }
        let listing = self.reserve(name, &group, id).await?;
        let registered = match mark.is_chosen {
            true => self.register(&listing, creator, mandate, None).await?,
            // An open that fails promises nothing, and is spared the note's two writes.
            false => self.give_name(&listing, creator, mandate, None).await?,
        };
        if registered == Ok(true) {
            return Ok(id);
        }
        OwnershipRecord::key(&group, id).set(None).await?;
        registered?;
        mandate.spend().await?;
        self.look_up_used(name).await
    }

    /// The database with a name that has just been found to be in use.
    pub async fn look_up_used(&self, name: &Name) -> Result<DatabaseId, Refusal> {
        let why =
            "the name is being created and dropped, or its record is being mended; see `pagefold status`";
        self.look_up(name).await?.ok_or_else(|| Refusal::Later(why.into()))
    }

    /// Whether a name is in use. If it is not, no request that has expired will give it out.
    pub async fn is_used(&self, name: &Name) -> Result<bool, Refusal> {
        self.settle_name(name).await?;
        self.is_on_record(name).await
    }

    /// Whether anything shows that a name is in use, though a read of the catalog may not.
    ///
    /// Two replicas that lack it are no proof, since one may be a copy of the other's damaged store. So all are asked,
    /// and unless one has it, the other records that repeat the name.
    async fn is_on_record(&self, name: &Name) -> Result<bool, Refusal> {
        match key(&self.groups.first(), name.as_str()).is_on_any_replica().await {
            Some(true) => Ok(true),
            Some(false) => {
                Ok(self.catalog.put_back(name).await? || echoes::put_back(&self.groups, name).await?)
            }
            None => Ok(self.catalog.is_owned(name).await?
                || echoes::find(&self.groups, name).await?.is_some()
                || self.follow_signpost(name).await.is_some()),
        }
    }

    /// Makes the ownership record of a new id, by which all that is then stored for it can be found.
    pub async fn reserve(&self, name: &Name, group: &Group, id: DatabaseId) -> Result<Listing, Refusal> {
        let (_, _, is_in_use) = futures::try_join!(
            group.check_number(),
            self.region.admit_name(),
            OwnershipRecord::is_any_in(group)
        )?;
        group.records.catch_up().await?;
        self.region.tell(group).await?;
        self.seeder.seed_if_due(id).await?;
        if !is_in_use {
            self.unless_emptied(group).await?;
        }
        let listing = Listing {
            name: name.clone(),
            id,
            group: group.number,
            created: self.archive.trusted_clock().date(),
        };
        let ownership = OwnershipRecord { listing, state: OwnershipState::Unnamed };
        if !OwnershipRecord::key(group, id).swap(None, Some(&ownership)).await? {
            return Err(Refusal::Later("two databases drew the same id".into()));
        }
        Ok(ownership.listing)
    }

    /// Refuses a group that has none of its databases. Its real disks may only be unmounted, and going back to them would leave
    /// a new database behind.
    async fn unless_emptied(&self, group: &Group) -> Result<(), Refusal> {
        let lost = self.catalog.read_all().await?.into_iter().find(|it| it.group == group.number);
        match lost {
            // That one may have been created just now.
            Some(Listing { name, .. }) if !OwnershipRecord::is_any_in(group).await? => {
                Err(Refusal::Damaged(format!(
                    "no database can be created while the commit store lacks all that it had, such as {name}; mount its \
                 disks, or if they are lost, run `pagefold recover`"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Gives a reserved id its name, and says whether the name was free. After the inner error the id certainly
    /// has no name, and after the outer one it may.
    ///
    /// A name is free again after a drop, however long ago the request began. So it is given out only while `mandate`
    /// lasts. Version 4 moves no count, and goes by `once`: a swap that is made with the name, and fails if it has been made.
    pub(super) async fn give_name(
        &self,
        listing: &Listing,
        creator: &Requester,
        mandate: &Mandate,
        once: Option<Swap>,
    ) -> Result<Result<bool, Refusal>, Refusal> {
        let guards = Vec::from_iter(mandate.as_swap().into_iter().chain(once));
        let first = self.groups.first();
        let key = key(&first, listing.name.as_str());
        let is_added = match creator.limits.databases {
            _ if self.is_on_record(&listing.name).await? => Ok(false),
            Some(limit) => self.catalog.add_within(limit, listing, creator, guards).await?,
            None if let Err(expired) = creator.unless_expired() => Err(expired),
            None => Ok(key.create_with(listing, guards).await?),
        };
        let named = if is_added == Ok(true) { Some(listing.clone()) } else { key.get().await? };
        let Some(named) = named else { return Ok(is_added) };
        if named == *listing {
            futures::join!(self.catalog.post(&listing.name, Some(listing.id)), self.seeder.outdate_copies());
            self.region.confirm_name().await?;
        }
        Ok(Ok(named == *listing))
    }

    /// Deletes a database that is being dropped, or will never be named. Whoever finds such an ownership record calls this.
    pub async fn finish_drop(&self, listing: &Listing) -> Result<(), Refusal> {
        let group = self.groups.of(listing.id).await?;
        self.archive.destroy(listing.id, Some(label(listing))).await.map_err(crate::request::refusal::of)?;
        self.catalog.free_name_of(&listing.name, listing.id).await?;
        let ownership = OwnershipRecord {
            listing: listing.clone(),
            state: OwnershipState::Dropped(self.archive.trusted_clock().date()),
        };
        OwnershipRecord::key(&group, listing.id).set(Some(&ownership)).await
    }
}

fn lost(name: &Name) -> Refusal {
    Refusal::Damaged(format!("{name} was lost with its commit store; `pagefold recover` brings it back"))
}
