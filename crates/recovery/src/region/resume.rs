//! Having a source take writes again on an operator's word.
//!
//! That its follower was not promoted says nothing of the next moment. So the follower is first made to issue a term, which
//! outdates any that has been given up, and which the source is then told has ended.

use std::sync::Arc;
use std::time::Duration;

use pagefold_client::Touch;
use pagefold_protocol::region::terms::{Sign, Term, TermStatus};
use pagefold_protocol::region::{Answer, Change, DOWN_AFTER, Overview, Request};
use tokio::time::{sleep, timeout};

use super::farewell::Farewell;
use super::touch::EVERY;
use crate::{Cluster, Error};

/// The follower may well be lost.
const TO_FIND_FOLLOWER: Duration = Duration::from_secs(5);

/// What an operator says of a source's follower.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FollowerWord {
    /// It has not been promoted so far.
    WasNotPromoted,
    /// Nor will it be until `follow` has reached both clusters again. If it is, there are two histories.
    StaysUnpromoted,
    /// It never will be, and is forgotten.
    IsForgotten,
}

impl Cluster {
    /// Has a source take writes again. `secret` is random, and `follower` is that cluster, or why it can't be used.
    pub async fn resume(
        &self,
        seen: &Overview,
        word: FollowerWord,
        follower: Result<Cluster, Error>,
        secret: [u8; 16],
    ) -> Result<(), Error> {
        if let Some(peer) = &seen.ties.follower
            && let Some(status) = self.term_status(&seen.server, peer.identity).await?
        {
            let take = async { follower?.take_term(peer.identity, &status, secret).await };
            let taken = timeout(TO_FIND_FOLLOWER, take).await;
            let term = match (
                taken.unwrap_or_else(|_| Err(Error::Refused("it does not answer".into()))),
                word,
            ) {
                (Ok(Some(term)), _) => Some(term),
                (_, FollowerWord::IsForgotten) => None,
                (Ok(None), _) => return Err(promoted()),
                // Its holder keeps the source going.
                (Err(_), FollowerWord::WasNotPromoted) if status.is_heard => None,
                // Even if its term has ended: a commit store that was lost or put back has no record of a later one.
                (Err(why), FollowerWord::WasNotPromoted) => {
                    return Err(Error::Refused(format!(
                        "nothing is changed, since the follower at {} cannot be told ({why}), and could then be promoted as if \
                         this cluster had stopped. If it is lost, pass --forget-follower instead. If you will see to it that \
                         it is not promoted, add --accept-two-histories",
                        peer.url
                    )));
                }
                (Err(_), _) => Some(status.tenure.map_or(Term { number: 0, holder: secret }, |it| it.term)),
            };
            let farewell = Farewell { term, servers: [seen.server.clone()].into(), ..Farewell::default() };
            if word != FollowerWord::IsForgotten && !farewell.say(self).await {
                return Err(Error::Refused("the source has not stored that; run this again".into()));
            }
        }
        let change = if word == FollowerWord::IsForgotten { Change::ForgetFollower } else { Change::Resume };
        // Only that server knows of the farewell.
        let changed = self.ask_server(&seen.server, Request::ChangeFrom(seen.ties.serial, change)).await?;
        let Overview { ties, server, .. } = super::overview(changed)?;
        if ties.followed().is_some() {
            return Err(Error::Refused("this cluster is the follower; run that on its source".into()));
        } else if ties.is_fenced {
            return Err(promoted());
        }
        // The word is tied to a moment, so that it counts for nothing if it is read after a pause or a restart.
        if let Some(follower) = ties.follower
            && let Answer::Heads(_, Some(doubt)) = self.ask_server(&server, Request::Heads).await?
        {
            self.ask_server(&server, Request::Reassure(follower.identity, doubt)).await?;
        }
        Ok(())
    }

    /// Nothing if the source can have no term yet.
    async fn term_status(&self, server: &str, follower: u64) -> Result<Option<TermStatus>, Error> {
        let touch = Arc::new(Touch::new(server.into()));
        let ask = async {
            loop {
                match self.touch(&touch, Request::Sign(Sign { follower, term: None, after: None })).await {
                    Ok(Some(Answer::TermStatus(status))) => {
                        return Ok(status.takes_terms.then_some(status));
                    }
                    Err(pagefold_client::Error::Invalid(_)) => return Ok(None),
                    Err(error) => return Err(error.into()),
                    Ok(_) => sleep(EVERY).await,
                }
            }
        };
        timeout(DOWN_AFTER, ask)
            .await
            .unwrap_or_else(|_| Err(Error::Refused(format!("{server} does not answer"))))
    }

    /// Nothing if it has been promoted.
    async fn take_term(
        &self,
        identity: u64,
        source: &TermStatus,
        holder: [u8; 16],
    ) -> Result<Option<Term>, Error> {
        let overview = self.overview().await?;
        if overview.identity != identity {
            return Err(Error::Refused("from here that URL leads to another cluster".into()));
        } else if overview.ties.promotion.is_some() {
            return Ok(None);
        }
        match self.ask(Request::TakeTerm { above: source.number(), holder }).await {
            Ok(Answer::Issued(Some(issued))) => Ok(Some(issued.term)),
            Ok(_) => Err(super::unexpected()),
            Err(_) if self.overview().await?.ties.promotion.is_some() => Ok(None),
            Err(error) => Err(error),
        }
    }
}

fn promoted() -> Error {
    Error::Refused(
        "the source takes no writes, since the follower has been promoted, or may be at any moment; run `pagefold promote` \
         there. If it will never be used, pass --forget-follower here"
            .into(),
    )
}
