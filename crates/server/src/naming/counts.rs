//! The count of each name, which keeps a request that is carried out late from undoing what came after it.
//!
//! A client that gets no answer asks another server, and the first may still have the request. So a request that changes a
//! name or its database must give the name's count, and raises it, even if it is refused. Whichever copy comes second finds
//! that the count has moved, and does nothing. It is answered with the new count, which only a client that still waits uses.
//!
//! Names share a fixed number of counts, so that no number of names can fill the store. That costs a round trip when two
//! that share one are changed at once. Nobody can choose whom to share with, since the cluster's secret decides.

use std::sync::Arc;

use pagefold_protocol::{Name, Refusal};

use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::{Key, Swap};

/// What a request says of its name's count.
#[derive(Clone, Copy)]
pub enum Counting {
    /// It is not a [`Request::Counted`](pagefold_protocol::Request::Counted).
    Uncounted,
    /// It has this count, or has yet to be told one.
    Given(Option<u64>),
}

/// A name's count, as it was when it was read.
pub struct Count {
    first: Arc<Group>,
    slot: u16,
    stored: Option<u64>,
}

impl Count {
    pub async fn of(groups: &Groups, name: &Name) -> Result<Self, Refusal> {
        let secret = groups.identity().await?.to_le_bytes();
        let hash = blake3::Hasher::new().update(&secret).update(name.as_str().as_bytes()).finalize();
        let slot = u16::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        let unread = Self { first: groups.first(), slot, stored: None };
        Ok(Self { stored: unread.key().get().await?, ..unread })
    }

    pub fn value(&self) -> u64 {
        self.stored.unwrap_or(0)
    }

    /// For a write that is to be made only if it is still the same.
    pub fn unmoved(&self) -> Swap {
        self.key().change(self.stored.as_ref(), self.stored.as_ref())
    }

    /// Raises it, unless another has since it was read. Says whether this did.
    async fn raise(&self) -> Result<bool, Refusal> {
        self.key().swap(self.stored.as_ref(), Some(&(self.value() + 1))).await
    }

    fn key(&self) -> Key<'_, u64> {
        Key::new(&self.first.records, format!("count/{:04x}", self.slot))
    }
}

/// One request's right to change a name, which lasts until the count moves. An uncounted request's never ends.
pub struct Mandate(Option<Count>);

impl Mandate {
    /// Refuses a request unless it gives the count of `name`.
    pub async fn take(groups: &Groups, counting: Counting, name: &Name) -> Result<Self, Refusal> {
        Self::take_above(0, groups, counting, name).await
    }

    /// The same for a request that rests on the database `source` too. It gives the sum of both counts.
    pub async fn take_from(
        source: &Name,
        groups: &Groups,
        counting: Counting,
        name: &Name,
    ) -> Result<Self, Refusal> {
        Self::take_above(Count::of(groups, source).await?.value(), groups, counting, name).await
    }

    async fn take_above(
        base: u64,
        groups: &Groups,
        counting: Counting,
        name: &Name,
    ) -> Result<Self, Refusal> {
        let count = Count::of(groups, name).await?;
        match (counting, base + count.value()) {
            // It must still end the mandates of others.
            (Counting::Uncounted, _) => count.raise().await.map(|_| Self(None)),
            (Counting::Given(given), due) if given == Some(due) => Ok(Self(Some(count))),
            (Counting::Given(_), due) => Err(Refusal::Recount(due)),
        }
    }

    /// Raises the count, or fails if the mandate has ended. Something else must guard the change that follows.
    pub async fn spend(&self) -> Result<(), Refusal> {
        match &self.0 {
            Some(count) if !count.raise().await? => Err(Refusal::Recount(count.value() + 1)),
            _ => Ok(()),
        }
    }

    /// The same, as part of the write that gives out the name.
    pub fn as_swap(&self) -> Option<Swap> {
        self.0.as_ref().map(|count| count.key().change(count.stored.as_ref(), Some(&(count.value() + 1))))
    }

    /// Does work that uses [`Self::as_swap`]. A refusal that would end the command is given only once the mandate is spent.
    /// If it can't be, a copy of the request may have succeeded, and the client has to ask again.
    pub async fn spend_if_refused<T>(
        &self,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let outcome = work.await;
        if outcome.as_ref().is_err_and(|refusal| !is_retried(refusal)) {
            self.spend().await?;
        }
        outcome
    }
}

/// Whether a client that is refused so asks again.
fn is_retried(refusal: &Refusal) -> bool {
    use Refusal::*;
    match refusal {
        NotOwner | Ailing(_) | Later(_) | Abandoned | NoRoom | Recount(_) | AwaitingHolder | Detached => true,
        Crowded(..) => false,
        Unavailable(_) | NoDatabase | ReadOnly | OutOfRange(_) | Invalid(_) | Denied(_) | Overloaded
        | Damaged(_) => false,
    }
}
