//! Names that are about to be given out.
//!
//! A write that has left for the commit store in time may arrive after its request has expired, and after its client has found
//! the name missing. So it is noted first, and whoever finds a name missing sees to it that no noted write can still succeed.

use std::time::Duration;

use futures::future::try_join_all;
use pagefold_access::Scope;
use pagefold_format::DatabaseId;
use pagefold_protocol::admin::{Listing, MAX_ENTRIES};
use pagefold_protocol::{Name, ProtocolVersion, Refusal};
use tokio::time::{Instant, sleep};

use super::counts::{Counting, Mandate};
use crate::access::authorization::Requester;
use crate::commit_store::groups::Group;
use crate::commit_store::keys::{Key, Swap};
use crate::node::Node;
use crate::request::expiry::Expiry;

/// A write that is on its way gets this long, or those who wait for a name would keep it from being given.
const TO_ARRIVE: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(20);

fn key<'a>(first: &'a Group, name: &str) -> Key<'a, DatabaseId> {
    Key::new(&first.records, format!("coming/{name}"))
}

impl Node {
    /// Gives a reserved id its name, as [`Node::give_name`] does, under a note that stays if the outcome is unknown.
    pub async fn register(
        &self,
        listing: &Listing,
        creator: &Requester,
        mandate: &Mandate,
        once: Option<Swap>,
    ) -> Result<Result<bool, Refusal>, Refusal> {
        let give = self.give_name(listing, creator, mandate, once);
        if creator.expiry == Expiry::NEVER || !self.upgrade.is_complete(ProtocolVersion::V8) {
            return give.await;
        }
        let (first, Listing { name, id, .. }) = (self.groups.first(), listing);
        let note = key(&first, name.as_str());
        if !note.swap(None, Some(id)).await? {
            self.settle_name(name).await?;
            return Ok(Err(Refusal::Later(format!("{name} is being created"))));
        }
        let outcome = give.await?;
        _ = note.swap(Some(id), None).await;
        Ok(outcome)
    }

    /// Settles every name of a scope, which must come before they are listed.
    pub async fn settle_names(&self, scope: &Scope) -> Result<(), Refusal> {
        let noted = key(&self.groups.first(), scope.prefix()).keys_within(MAX_ENTRIES).await?;
        let names = noted.iter().filter_map(|it| it.split_once('/')?.1.parse::<Name>().ok());
        let settle = async |name: Name| match self.settle_name(&name).await {
            // One damaged record must not stop all listing.
            Err(Refusal::Damaged(_)) => Ok(()),
            settled => settled,
        };
        try_join_all(names.filter(|it| scope.covers(it.as_str())).map(settle)).await.map(drop)
    }

    /// After this, a name that is found missing is given out only by a request that has not expired yet.
    pub async fn settle_name(&self, name: &Name) -> Result<(), Refusal> {
        let (first, began) = (self.groups.first(), Instant::now());
        let note = key(&first, name.as_str());
        let Some(id) = note.get().await? else { return Ok(()) };
        while began.elapsed() < TO_ARRIVE {
            sleep(LOOK_EVERY).await;
            if note.get().await? != Some(id) {
                return Ok(());
            }
        }
        // This raises the count, on which the write depends.
        Mandate::take(&self.groups, Counting::Uncounted, name).await?;
        note.swap(Some(&id), None).await.map(drop)
    }
}
