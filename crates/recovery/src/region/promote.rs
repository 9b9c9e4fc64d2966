//! Having a follower take its source's place.
//!
//! One write to the follower's first group decides it. Before that the source is fenced and drained, and its fence is sealed.
//! After it each copy is made writable, as its next owner would do unasked.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use pagefold_client::Name;
use pagefold_format::{DatabaseId, Timestamp, words};
use pagefold_history::Checkpoint;
use pagefold_protocol::admin::Listing;
use pagefold_protocol::feed::Position;
use pagefold_protocol::recovery::{self, State};
use pagefold_protocol::region::terms::{Issued, Term};
use pagefold_protocol::region::{Answer, Change, DOWN_AFTER, Overview, Promotion, Request, Step};
use tokio::time::{sleep, timeout};

use super::census::{Key, Original, Subject};
use super::{Pair, is_gone, overview, unexpected};
use crate::Error;

const PARALLEL_DATABASES: usize = 256;
/// A database may be dropped, or be at work under `pagefold follow`, just as it is its turn.
const DRAINS: usize = 3;
/// A source that is said to be down, and answers all the same, is read for no longer than this.
const LAST_CHANCE: Duration = Duration::from_secs(20);
/// How long a running `follow` may take to attest, once the source has been looked for.
const TO_ATTEST: Duration = Duration::from_secs(5);

/// What the operator says of the source.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Word {
    /// Nothing, so it must be fenced and give up all of its commits.
    None,
    /// Its last commits may be done without. It must be fenced, or be attested to have stopped.
    IsDown,
    /// The same, and it may even go on taking commits.
    MayGoOn,
}

/// Why the follower may be promoted.
enum Ground {
    /// The source is fenced, or the operator's word stands for that.
    Settled(Promotion),
    /// This term has been given up. That holds only for as long as it is the newest.
    GivenUp(Term),
}

/// What a promotion has done.
pub struct Promoted {
    /// Whether the source has no commit that the follower lacks.
    pub is_whole: bool,
    /// Whether the source has said, after the promotion, that it is fenced.
    pub is_fenced: bool,
    /// Unless it is whole, a database is known to have a copy only if it was created before this.
    pub has_all_before: Option<Timestamp>,
    /// Each copy's last commit from the source, and up to when it is known to have them all, in order of name.
    pub databases: Vec<(Name, Position, Timestamp)>,
    /// What is still to be done, such as making some copies writable.
    pub problems: Vec<String>,
}

/// Makes the follower writable. Without the operator's `word` it first takes all of that one's commits, or fails.
///
/// Running it again completes one that was cut short, and fences a source that could not be reached before.
pub async fn promote(pair: &Pair, word: Word) -> Result<Promoted, Error> {
    let own = pair.follower.overview().await?;
    let source =
        own.ties.source.ok_or_else(|| Error::Refused("this cluster follows no other".into()))?.identity;
    let (ground, is_reached) = match (own.ties.promotion, word) {
        (Some(promotion), _) => (Ground::Settled(promotion), false),
        (None, Word::None) => match pair.take_over(source, own.identity).await {
            Ok(date) => (Ground::Settled(Promotion::Whole(date)), true),
            // Another run has overtaken this one, so the advice to lift the fence would be wrong.
            Err(_) if pair.follower.overview().await.is_ok_and(|it| it.ties.promotion.is_some()) => {
                return Box::pin(promote(pair, word)).await;
            }
            Err(error) => return Err(error),
        },
        (None, Word::IsDown | Word::MayGoOn) => match pair.look_for_source(source).await {
            Ok(()) => (pair.take_what_there_is(source, own.identity, word).await?, true),
            Err(error) => (pair.go_on_unfenced(error, word).await?, false),
        },
    };
    // Before an application can take their names, and again once no `follow` can free another.
    if own.ties.promotion.is_none() {
        pair.name_replacements().await?;
    }
    let promotion = pair.decide(ground).await?.ties.promotion;
    pair.name_replacements().await?;
    let mut promoted = Promoted {
        is_whole: promotion != Some(Promotion::Partial),
        is_fenced: false,
        has_all_before: own.progress,
        databases: Vec::new(),
        problems: Vec::new(),
    };
    pair.open_all(&mut promoted, own.ties.promotion.is_none()).await?;
    if is_reached || own.ties.promotion.is_some() {
        match pair.fence_again(own.identity).await {
            // Only a source that was told to forget this follower, and has been rejoined, lifts a sealed fence.
            Ok(false) if promoted.is_whole => {
                return Err(Error::Refused(
                    "the follower is promoted, but the source's fence was lifted meanwhile, so that may have later commits. \
                     It is fenced again; compare `pagefold log` in both, and export what only the source has"
                        .into(),
                ));
            }
            Ok(_) => promoted.is_fenced = true,
            Err(error) if is_reached && promoted.is_whole => {
                promoted.problems.push(format!("the source may not be fenced any more: {error}"));
            }
            Err(error) => pair.do_without(&error),
        }
    }
    if promoted.is_fenced
        && let Err(error) = pair.copy_the_rest(source).await
    {
        let problem =
            format!("the source's log of actions and its records of drops are not all copied: {error}");
        if promoted.is_whole { promoted.problems.push(problem) } else { (pair.warn)(problem) }
    }
    Ok(promoted)
}

impl Pair {
    /// Returns the source's date after its last commit.
    async fn take_over(&self, source: u64, follower: u64) -> Result<Timestamp, Error> {
        self.source_with(source).await.map_err(|error| {
            Error::Refused(format!(
                "nothing is promoted, since the source cannot be asked and may still be taking writes: {error}. If you are \
                 sure that it is not, pass --source-is-down"
            ))
        })?;
        // So that the source stops only for its last moments, and not at all if something stands in the way.
        self.drain(source, false).await.map_err(|error| {
            Error::Refused(format!("nothing is promoted, since the follower cannot catch up: {error}"))
        })?;
        let rest = async {
            let seen = self.source_with(source).await?;
            self.drain_for_good(&self.source.change_from(&seen, Change::Fence(follower)).await?).await
        };
        rest.await.map_err(|error| {
            Error::Refused(format!(
                "nothing is promoted, but the source may be fenced: {error}. Run this again, or go back with \
                 `pagefold promote --follower-was-not-promoted` on the source"
            ))
        })
    }

    /// Unless another cluster answers, this fails only after so long that a source which is paused takes no writes when it wakes.
    async fn look_for_source(&self, source: u64) -> Result<(), Error> {
        let mut why = Error::Refused("it does not answer".into());
        let look = async {
            loop {
                match self.source_with(source).await {
                    Err(error @ Error::Cluster(_)) => why = error,
                    answer => return answer.map(drop),
                }
                sleep(DOWN_AFTER / 50).await;
            }
        };
        timeout(DOWN_AFTER.mul_f64(1.1), look).await.unwrap_or(Err(why))
    }

    /// The one write that promotes the follower.
    async fn decide(&self, ground: Ground) -> Result<Overview, Error> {
        match ground {
            Ground::Settled(promotion) => self.follower.change(Change::Promote(promotion)).await,
            Ground::GivenUp(term) => match self.follower.ask(Request::PromoteAfter(term)).await {
                Err(Error::Cluster(pagefold_client::Error::Invalid(why))) => {
                    Err(Error::Refused(format!("nothing is promoted, since {why}; run this again")))
                }
                answer => overview(answer?),
            },
        }
    }

    async fn take_what_there_is(&self, source: u64, follower: u64, word: Word) -> Result<Ground, Error> {
        let fenced = match self.source.change(Change::Fence(follower)).await {
            Ok(fenced) => fenced,
            Err(error) => {
                let ground = self.go_on_unfenced(error, word).await?;
                self.try_for_rest(self.drain(source, false)).await;
                return Ok(ground);
            }
        };
        if let Some(date) = self.try_for_rest(self.drain_for_good(&fenced)).await {
            return Ok(Ground::Settled(Promotion::Whole(date)));
        }
        match self.seal(&fenced).await {
            Ok(_) => Ok(Ground::Settled(Promotion::Partial)),
            Err(error) => self.go_on_unfenced(error, word).await,
        }
    }

    async fn try_for_rest<T>(&self, drain: impl Future<Output = Result<T, Error>>) -> Option<T> {
        let outcome = timeout(LAST_CHANCE, drain).await.ok()?;
        outcome.inspect_err(|error| (self.warn)(format!("the source may have more: {error}"))).ok()
    }

    /// For a source that could not be fenced. One that is cut off stops by itself only if a `follow` was running.
    async fn go_on_unfenced(&self, why: Error, word: Word) -> Result<Ground, Error> {
        if word == Word::MayGoOn {
            self.do_without(&why);
            return Ok(Ground::Settled(Promotion::Partial));
        }
        let mut last = self.newest_term().await;
        // A record that no running `follow` renews may be from a commit store that was put back.
        let watch = async {
            while let Ok(Some(before)) = last {
                sleep(TO_ATTEST / 25).await;
                last = self.newest_term().await;
                if matches!(last, Ok(Some(now)) if now.is_given_up(before.term) && now != before) {
                    return Some(before.term);
                }
            }
            None
        };
        if let Ok(Some(term)) = timeout(TO_ATTEST, watch).await {
            self.do_without(&why);
            return Ok(Ground::GivenUp(term));
        }
        let known = match last {
            Ok(Some(Issued { noted, .. })) => format!("It last ran at {}", words::time(noted)),
            Ok(None) => "The follower has no record of one. It keeps that only once `follow` and both clusters are of 0.3.0 or later".into(),
            Err(error) => format!("The follower cannot say when it last ran: {error}"),
        };
        Err(Error::Refused(format!(
            "nothing is promoted, since the source may go on taking commits that this cluster never gets. It is not fenced \
             ({why}), and no running `pagefold follow` attests that it has stopped. {known}. Make sure that the source or its \
             applications are stopped, and add --accept-two-histories"
        )))
    }

    async fn newest_term(&self) -> Result<Option<Issued>, Error> {
        match self.follower.ask(Request::NewestTerm(None)).await? {
            Answer::Issued(newest) => Ok(newest),
            _ => Err(unexpected()),
        }
    }

    /// Takes the last commits of a source that was `fenced`, and seals that fence. Returns the source's date after them.
    async fn drain_for_good(&self, fenced: &Overview) -> Result<Timestamp, Error> {
        self.drain(fenced.identity, true).await?;
        self.copy_lost_names(fenced.identity).await?;
        self.seal(fenced).await
    }

    /// Keeps an operator's word from lifting the fence, and returns the source's date.
    async fn seal(&self, fenced: &Overview) -> Result<Timestamp, Error> {
        let sealed = overview(self.source.ask(Request::Seal(fenced.ties.serial)).await?)?;
        let has_held = (sealed.identity, &sealed.ties) == (fenced.identity, &fenced.ties);
        self.drained_at.set(has_held.then_some(fenced.ties.serial));
        has_held
            .then_some(sealed.date)
            .ok_or_else(|| Error::Refused("the source's fence may have been lifted meanwhile".into()))
    }

    /// Says whether the source was fenced already, and has been since its last commits if this run took those.
    async fn fence_again(&self, follower: u64) -> Result<bool, Error> {
        let held = match self.drained_at.get() {
            Some(serial) => serial,
            None => self.source.overview().await?.ties.serial,
        };
        Ok(self.source.change(Change::Fence(follower)).await?.ties.serial == held)
    }

    fn do_without(&self, error: &Error) {
        (self.warn)(format!("the source is not fenced: {error}"));
    }

    /// Brings every copy up to its original.
    async fn drain(&self, source: u64, is_last: bool) -> Result<(), Error> {
        let drain_one = async |((name, _), subject): (Key, Subject)| {
            let drain = async {
                let mut stream = self.arrange(&subject).await?;
                while let Some(stream) = stream.as_mut().filter(|it| it.has_more) {
                    stream.advance(self, is_last).await?;
                }
                Ok::<_, Error>(())
            };
            let problem = drain.await.err().map(|error| format!("{name}: {error}"));
            self.progress.finish_one();
            Vec::from_iter(problem)
        };
        let mut problems = Vec::new();
        for _ in 0..DRAINS {
            let (subjects, _) = self.census(source).await?;
            self.progress.expect(subjects.len());
            problems.clear();
            // Those that are dropped free their names first.
            let (live, others): (Vec<_>, Vec<_>) =
                subjects.into_iter().partition(|(_, subject)| matches!(subject.original, Original::Live(_)));
            for subjects in [others, live] {
                problems.extend(
                    stream::iter(subjects).map(drain_one).buffer_unordered(PARALLEL_DATABASES).concat().await,
                );
            }
            if problems.is_empty() {
                return Ok(());
            }
        }
        let others =
            Some(problems.len() - 1).filter(|count| *count > 0).map(|count| format!(" (and {count} more)"));
        Err(Error::Refused(problems.swap_remove(0) + &others.unwrap_or_default()))
    }

    /// Completes the work of a `follow` that was cut off between making a copy and naming it. It may have dropped the old one.
    async fn name_replacements(&self) -> Result<(), Error> {
        let mut copies = self.follower.call(|admin| admin.inventory()?.whole()).await?;
        copies.sort_by_key(|(copy, _)| Reverse(copy.created));
        let live = copies.iter().filter(|(_, state)| *state == State::Live);
        let mut taken = BTreeSet::from_iter(live.map(|(copy, _)| &copy.name));
        for (copy, _) in copies.iter().filter(|(_, state)| *state == State::Recovering) {
            let Some(adopted) = self.adopted(copy.id).await? else { continue };
            if adopted.dropped().is_some() || taken.insert(&copy.name) {
                self.follower.step(recovery::Request::Publish(copy.id)).await?;
            }
        }
        Ok(())
    }

    /// The checkpoint of a database that is half made, if it is a copy and has all of its packs.
    async fn adopted(&self, id: DatabaseId) -> Result<Option<Checkpoint>, Error> {
        Ok(self.follower.newest_checkpoint(id).await?.filter(|it| it.mirrored_through().is_some()))
    }

    /// Unless the promotion `is_new`, a database that is half made may be a recovery's.
    async fn open_all(&self, promoted: &mut Promoted, is_new: bool) -> Result<(), Error> {
        let open = async |(copy, state): (Listing, State)| {
            let answer = match state {
                State::Live => self.follower.ask_owner(&copy, Step::Promote).await,
                State::Recovering if is_new || matches!(self.adopted(copy.id).await, Ok(Some(_))) => {
                    (self.warn)(format!("a copy of {} was not complete, and is given up", copy.name));
                    self.follower.ask(Request::Abandon(copy.id)).await
                }
                State::Recovering | State::Unnamed | State::Dropped { .. } | State::Destroyed => {
                    Ok(Answer::Done)
                }
            };
            self.progress.finish_one();
            (copy.name, answer)
        };
        let copies = self.follower.call(|admin| admin.inventory()?.whole()).await?;
        self.progress.expect(copies.len());
        let mut answers = stream::iter(copies).map(open).buffer_unordered(PARALLEL_DATABASES);
        while let Some((name, answer)) = answers.next().await {
            match answer {
                Ok(Answer::Promoted(Some((last, through)))) => promoted.databases.push((name, last, through)),
                Ok(Answer::Promoted(None) | Answer::Done) => {}
                Ok(_) => return Err(unexpected()),
                Err(error) if is_gone(&error) => {}
                Err(error) => promoted.problems.push(format!("{name}: {error}")),
            }
        }
        promoted.databases.sort_by(|one, other| one.0.cmp(&other.0));
        Ok(())
    }
}
