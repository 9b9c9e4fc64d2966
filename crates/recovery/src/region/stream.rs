//! Carrying one database's commits from its owner in the source to that of its copy.

use std::rc::Rc;

use pagefold_protocol::admin::Listing;
use pagefold_protocol::region::{Answer, BATCH_BYTES, Head, Holding, Sent, Step};
use tokio::sync::Semaphore;

use super::{Pair, unexpected};
use crate::Error;

/// The bytes that one server may owe. It closes a connection on which much more is waiting.
const WINDOW_BYTES: usize = 20 << 20;
const FEWEST_BYTES: u32 = 32 << 10;

pub struct Stream {
    pub original: Listing,
    pub copy: Listing,
    pub holding: Holding,
    /// The address of the original's owner, once that has answered.
    pub owner: String,
    pub has_more: bool,
    policy: Option<u64>,
    /// How much to ask for. It follows what the database needs, so that hundreds of quiet ones fit in one window.
    most_bytes: u32,
}

impl Stream {
    pub async fn open(pair: &Pair, original: Listing, copy: Listing) -> Result<Self, Error> {
        let holding = holding_in(pair.follower.ask_owner(&copy, Step::Append(None)).await?)?;
        Ok(Self {
            original,
            copy,
            holding,
            owner: String::new(),
            has_more: true,
            policy: None,
            most_bytes: FEWEST_BYTES,
        })
    }

    /// Whether the copy has all that the source's head does.
    pub fn has_reached(&self, head: &Head) -> bool {
        (self.holding.place.position, self.policy) == (head.position, Some(head.policy))
    }

    /// Carries one batch. If it `is_last` and leaves no more, the original will never have another commit.
    pub async fn advance(&mut self, pair: &Pair, is_last: bool) -> Result<(), Error> {
        let (after, most_bytes) = (self.holding.place, self.most_bytes);
        let new_window = || Rc::new(Semaphore::new(WINDOW_BYTES));
        let window = pair.windows.borrow_mut().entry(self.owner.clone()).or_insert_with(new_window).clone();
        let room = window.acquire_many(most_bytes).await;
        let answer = pair.source.ask_owner(&self.original, Step::Read { after, most_bytes, is_last }).await?;
        drop(room);
        let version = after.position.version;
        let why = match answer {
            Answer::Sent(sent) => return self.deliver(pair, sent).await,
            Answer::Expired => format!("the source does not have the version after {version}"),
            Answer::Diverged if pair.replaces_diverged => format!("the source has lost version {version}"),
            Answer::Diverged => {
                return Err(Error::Refused(format!(
                    "the follower has version {version}, which the source has lost; export it from the follower, and \
                     then run `pagefold follow` with --replace-diverged"
                )));
            }
            _ => return Err(unexpected()),
        };
        (pair.warn)(format!("{} is copied afresh, since {why}", self.original.name));
        let copy = pair.seed(&self.original, Some(&self.copy)).await?;
        *self = Self::open(pair, self.original.clone(), copy).await?;
        Ok(())
    }

    async fn deliver(
        &mut self,
        pair: &Pair,
        Sent { batch, bytes, head, policy, owner }: Sent,
    ) -> Result<(), Error> {
        self.holding = holding_in(pair.follower.ask_owner(&self.copy, Step::Append(Some(batch))).await?)?;
        // By the copy's own word, since it ignores a batch that another has overtaken, or whose earlier parts it has lost.
        (self.has_more, self.policy, self.owner) =
            (self.holding.place.position.version < head, Some(policy), owner);
        let wanted = if self.has_more { self.most_bytes * 8 } else { (self.most_bytes / 2).max(bytes * 2) };
        self.most_bytes = wanted.clamp(FEWEST_BYTES, BATCH_BYTES);
        Ok(())
    }
}

fn holding_in(answer: Answer) -> Result<Holding, Error> {
    if let Answer::Holding(holding) = answer { Ok(holding) } else { Err(unexpected()) }
}
