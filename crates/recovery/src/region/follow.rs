//! Keeping a follower current.
//!
//! Each database has a task, which rests only while a server of the source keeps reporting the very head that the copy has. So news
//! that is lost costs time, and never a commit. Those reports are passed on to the follower's servers, which is how an idle
//! database's past stays readable there at no request of its own.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::rc::Rc;
use std::time::Duration;

use pagefold_client::Name;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_protocol::region::{Answer, Change, Head, Overview, Peer, Promotion, Request};
use tokio::sync::{Semaphore, watch};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{Instant, sleep, timeout};

use super::census::{Key, Original, Subject};
use super::stream::Stream;
use super::touch::Hold;
use super::{Pair, is_gone, unexpected};
use crate::Error;

/// The pauses between two questions to a server and between two censuses. Each database adds a little to them.
const ASK_EVERY: Duration = Duration::from_millis(200);
const ASKING_FOR_EACH: Duration = Duration::from_micros(50);
const COUNT_EVERY: Duration = Duration::from_millis(400);
const COUNTING_FOR_EACH: Duration = Duration::from_micros(100);
/// A database of which no server has reported for so many of those questions is asked itself.
const MISSED_REPORTS: u32 = 5;
const SHOW_EVERY: Duration = Duration::from_millis(500);
const TO_COPY_ABSENCES: Duration = Duration::from_secs(5);
const CHORES_EVERY: Duration = Duration::from_secs(60);
/// How many batches are under way for databases that are known to have commits, and how many for the others. Those may be waiting for
/// a cell that is down.
const DUE_TURNS: usize = 256;
const BLIND_TURNS: usize = 128;

/// How far a follower is behind.
pub struct Lag {
    /// How many live databases the source has.
    pub databases: usize,
    /// How many of those have no copy yet.
    pub copying: usize,
    /// The bytes of packs that this command has copied.
    pub copied: u64,
    /// The follower has every commit up to this time, of every database.
    pub through: Timestamp,
    /// How long ago that is, by the source's clock.
    pub behind: Duration,
    /// The database that is furthest behind, unless what is oldest is the list of them.
    pub slowest: Option<Name>,
    /// Why some are not being followed.
    pub problems: Vec<String>,
}

/// What is known of one database.
#[derive(Default)]
struct Entry {
    is_live: bool,
    /// Whether the source has dropped it, and the follower may yet lack that drop or some of its commits.
    is_drop_due: bool,
    /// Whether the source had no record of it at the last look. Its copy then waits for an operator, and lacks nothing.
    is_orphan: bool,
    has_copy: bool,
    is_running: bool,
    /// When its last task ended. An earlier census does not show what that did.
    ended: Option<Instant>,
    /// What needs no more work.
    settled: Option<Subject>,
    through: Timestamp,
    problem: Option<String>,
}

/// A server's report on a database, or nothing if the database's copy has to be looked for.
type News = watch::Sender<Option<Head>>;

struct Following {
    pair: Pair,
    hold: Hold,
    /// The follower's identity.
    identity: u64,
    entries: RefCell<BTreeMap<Key, Entry>>,
    /// By the originals' ids.
    listeners: RefCell<HashMap<DatabaseId, News>>,
    watched: RefCell<HashSet<String>>,
    /// For each of the follower's servers that has a task, the reports that it has yet to get, by the originals' ids.
    unsent: RefCell<HashMap<String, HashMap<DatabaseId, Head>>>,
    /// The source's date just before the last census, and when that was.
    counted: Cell<Option<(Timestamp, Instant)>>,
    /// Why there has been none since.
    outage: RefCell<Option<String>>,
    due_turns: Semaphore,
    blind_turns: Semaphore,
}

/// Makes an empty cluster a follower, or goes on with one, and shows the lag twice a second. The URLs are the source's and the
/// follower's. It returns once the follower has been promoted and the source is fenced.
///
/// The caller [ends](Hold::end) the `hold`, however this has ended.
pub async fn follow(
    pair: Pair,
    hold: Hold,
    [from, to]: [String; 2],
    show: impl FnMut(Lag),
) -> Result<(), Error> {
    let mut is_waiting = false;
    let (source, follower) = loop {
        // In this order, since the follower may be promoted while the source is waited for.
        let source = pair.source.overview().await;
        let follower = match pair.follower.overview().await {
            Err(Error::Cluster(pagefold_client::Error::Unavailable(_))) if is_waiting => {
                sleep(COUNT_EVERY).await;
                continue;
            }
            follower => follower?,
        };
        let is_its_source = follower.ties.source.as_ref().is_some_and(|known| {
            known.url == from || source.as_ref().is_ok_and(|source| source.identity == known.identity)
        });
        match (source, follower.ties.promotion) {
            (_, Some(promotion)) if is_its_source && (promotion == Promotion::Partial || is_waiting) => {
                pair.fence_when_it_answers(&follower).await;
                return Ok(());
            }
            (Err(Error::Cluster(pagefold_client::Error::Unavailable(why))), None) if is_its_source => {
                (pair.warn)(format!("waiting for the source: {why}"));
                is_waiting = true;
                sleep(COUNT_EVERY).await;
            }
            (Err(why), _) => return Err(Error::Refused(format!("cannot ask the source: {why}"))),
            (Ok(source), _) => break (source, follower),
        }
    };
    check_pairing(&source, &follower, pair.rejoins)?;
    let follow = Change::Follow(Peer { identity: source.identity, url: from });
    let follower = pair.follower.change_from(&follower, follow).await?;
    pair.source
        .change_from(&source, Change::AddFollower(Peer { identity: follower.identity, url: to }))
        .await?;
    // Before the follower is said to have caught up. If this fails, the chores do it or say why not.
    _ = timeout(TO_COPY_ABSENCES, pair.copy_absences(source.identity)).await;
    let _signs = hold
        .begin(pair.follower.clone(), follower.identity)
        .await
        .map_err(|error| Error::Refused(format!("cannot start a thread: {error}")))?;
    let (entries, listeners, watched, unsent, counted, outage) = Default::default();
    let (due_turns, blind_turns) = (Semaphore::new(DUE_TURNS), Semaphore::new(BLIND_TURNS));
    let identity = follower.identity;
    let this = Rc::new(Following {
        pair,
        hold,
        identity,
        entries,
        listeners,
        watched,
        unsent,
        counted,
        outage,
        due_turns,
        blind_turns,
    });
    let work = async {
        tokio::select! {
            promotion = this.until_promoted() => Ok(promotion),
            error = this.keep_counting(source.identity) => Err(error),
            _ = async { tokio::join!(this.keep_showing(show), this.keep_noting(source.date), this.keep_doing_chores(source.identity)) } => {
                unreachable!("these never end")
            }
        }
    };
    let promotion = LocalSet::new().run_until(work).await?;
    this.hold.fall_silent();
    if promotion == Promotion::Partial {
        this.pair.fence_when_it_answers(&follower).await;
    }
    Ok(())
}

impl Pair {
    async fn fence_when_it_answers(&self, follower: &Overview) {
        (self.warn)(
            "the follower has been promoted; this will fence the source if that answers again".into(),
        );
        let fence = async || {
            // One that has lost its commit store is another cluster until it has been recovered.
            self.source_with(follower.ties.source.as_ref().map_or(0, |it| it.identity)).await?;
            self.source.change(Change::Fence(follower.identity)).await
        };
        while let Err(error) = fence().await {
            if let Error::Cluster(pagefold_client::Error::Invalid(_)) = error {
                return (self.warn)(format!("the source is not fenced: {error}"));
            }
            sleep(ASK_EVERY).await;
        }
    }
}

/// Fails, before anything is changed, if the source would refuse the follower or was told to forget it.
fn check_pairing(source: &Overview, follower: &Overview, rejoins: bool) -> Result<(), Error> {
    // A source whose ties have never changed has forgotten nobody. The first `follow` was then cut short.
    let has_followed = (follower.progress.is_some() || source.ties.serial > 0)
        && follower.ties.followed().is_some_and(|it| it.identity == source.identity);
    Err(Error::Refused(match (source.ties.followed(), &source.ties.follower) {
        _ if source.identity == follower.identity => {
            "--from and PAGEFOLD_URL lead to the same cluster, or to a copy of its folder".into()
        }
        (Some(other), _) => format!("the source is itself a follower, of {}", other.url),
        (_, Some(other)) if other.identity != follower.identity => format!(
            "the source has another follower, at {}; if that one will never be promoted, run \
             `pagefold promote --forget-follower` on the source",
            other.url
        ),
        // A service that restarts must not undo that, or a drill would fence the source.
        (_, None) if has_followed && !rejoins => {
            "the source has been told to forget this follower; pass --rejoin to follow it again".into()
        }
        _ => return Ok(()),
    }))
}

impl Following {
    async fn until_promoted(&self) -> Promotion {
        loop {
            sleep(COUNT_EVERY).await;
            if let Some(promotion) = self.pair.follower.overview().await.ok().and_then(|it| it.ties.promotion)
            {
                return promotion;
            }
        }
    }

    /// Starts a task for each database that needs one, until there is no sense in going on.
    async fn keep_counting(self: &Rc<Self>, source: u64) -> Error {
        loop {
            let began = Instant::now();
            match self.pair.census(source).await {
                Ok((_, overview))
                    if overview.ties.follower.as_ref().is_none_or(|it| it.identity != self.identity) =>
                {
                    return Error::Refused("the source has been told to forget this follower".into());
                }
                Ok((subjects, overview)) => {
                    let date = Timestamp(overview.date.0.saturating_sub(began.elapsed().as_micros() as u64));
                    self.counted.set(Some((date, began)));
                    self.outage.take();
                    self.watch(overview.server);
                    self.take_up(subjects, date, began);
                }
                Err(error) => *self.outage.borrow_mut() = Some(format!("cannot list the databases: {error}")),
            }
            sleep(self.pause(COUNT_EVERY, COUNTING_FOR_EACH)).await;
        }
    }

    fn pause(&self, least: Duration, for_each: Duration) -> Duration {
        least + for_each * self.entries.borrow().len() as u32
    }

    fn take_up(self: &Rc<Self>, subjects: BTreeMap<Key, Subject>, date: Timestamp, counted: Instant) {
        let mut entries = self.entries.borrow_mut();
        entries.retain(|key, entry| entry.is_running || subjects.contains_key(key));
        for (key, subject) in subjects {
            let entry =
                entries.entry(key.clone()).or_insert_with(|| Entry { through: key.1, ..Entry::default() });
            let is_unsettled = entry.settled.as_ref().is_none_or(|it| it.original != subject.original);
            entry.is_orphan &= subject.original == Original::Unlisted;
            entry.is_drop_due = match subject.original {
                Original::Live(_) | Original::Lost => false,
                Original::Dropped(..) => is_unsettled,
                Original::Unlisted if entry.is_orphan => false,
                // A task that began before the drop may still be making a copy.
                Original::Erased(_) | Original::Unlisted => {
                    subject.live_copy().is_some()
                        || (entry.is_live || entry.is_drop_due) && (entry.is_running || is_unsettled)
                }
            };
            entry.is_live = matches!(subject.original, Original::Live(_) | Original::Lost);
            if entry.is_running || entry.ended > Some(counted) {
                continue;
            } else if entry.settled.as_ref() == Some(&subject) {
                // Or undoing its drop would show all the time since as lag.
                entry.through = date;
                continue;
            }
            (entry.is_running, entry.has_copy) = (true, subject.live_copy().is_some());
            let this = self.clone();
            spawn_local(async move {
                let outcome = this.tend(&key, &subject).await;
                this.change(&key, |entry| {
                    (entry.is_running, entry.ended) = (false, Some(Instant::now()));
                    entry.is_orphan =
                        subject.original == Original::Unlisted && matches!(outcome, Err(Error::Refused(_)));
                    entry.settled = outcome.is_ok().then_some(subject);
                    entry.problem =
                        outcome.err().filter(|it| !is_gone(it)).map(|it| format!("{}: {it}", key.0));
                });
            });
        }
    }

    fn change(&self, key: &Key, change: impl FnOnce(&mut Entry)) {
        change(self.entries.borrow_mut().get_mut(key).expect("an entry stays while its task runs"));
    }

    /// For a live database this ends only with an error.
    async fn tend(self: &Rc<Self>, key: &Key, subject: &Subject) -> Result<(), Error> {
        let turn = if subject.live_copy().is_some() { Some(self.blind_turns.acquire().await) } else { None };
        let Some(stream) = self.pair.arrange(subject).await? else { return Ok(()) };
        drop(turn);
        let (original, (sender, news)) = (stream.original.id, watch::channel(None));
        self.listeners.borrow_mut().insert(original, sender);
        let outcome = self.keep_streaming(key, stream, news).await;
        self.listeners.borrow_mut().remove(&original);
        outcome
    }

    async fn keep_streaming(
        self: &Rc<Self>,
        key: &Key,
        mut stream: Stream,
        mut news: watch::Receiver<Option<Head>>,
    ) -> Result<(), Error> {
        let reach = |through: Timestamp| {
            self.change(key, |entry| (entry.through, entry.has_copy) = (entry.through.max(through), true));
        };
        let mut turns = &self.blind_turns;
        reach(stream.holding.through);
        loop {
            let turn = turns.acquire().await;
            stream.advance(&self.pair, false).await?;
            drop(turn);
            self.change(key, |entry| entry.problem = None);
            reach(stream.holding.through);
            self.watch(stream.owner.clone());
            turns = &self.due_turns;
            if stream.has_more {
                continue;
            }
            loop {
                let heard =
                    timeout(MISSED_REPORTS * self.pause(ASK_EVERY, ASKING_FOR_EACH), news.changed()).await;
                let Some(head) = heard.ok().and(*news.borrow_and_update()) else {
                    turns = &self.blind_turns;
                    break;
                };
                if !stream.has_reached(&head) {
                    break;
                }
                reach(head.through);
                self.pass_on(&stream, head);
            }
        }
    }

    /// Keeps asking a server of the source for its heads. One that fails is left until it is next heard of.
    fn watch(self: &Rc<Self>, server: String) {
        if !server.is_empty() && self.watched.borrow_mut().insert(server.clone()) {
            let this = self.clone();
            spawn_local(async move {
                while this.hear(&server).await.is_ok() {
                    sleep(this.pause(ASK_EVERY, ASKING_FOR_EACH)).await;
                }
                this.watched.borrow_mut().remove(&server);
            });
        }
    }

    async fn hear(&self, server: &str) -> Result<(), Error> {
        let Answer::Heads(heads, doubt) = self.pair.source.ask_server(server, Request::Heads).await? else {
            return Err(unexpected());
        };
        heads.into_iter().for_each(|head| self.tell(head.database, Some(head)));
        if let Some(doubt) = doubt.filter(|it| self.hold.may_reassure(server, *it)) {
            // Afresh, since the promotion may have been while that server was down.
            let Overview { identity, ties, .. } = self.pair.follower.overview().await?;
            if ties.followed().is_some() {
                self.hold.outdate_unheeded_term(server, &self.pair.follower).await?;
                self.pair.source.ask_server(server, Request::Reassure(identity, doubt)).await?;
            }
        }
        Ok(())
    }

    fn tell(&self, original: DatabaseId, news: Option<Head>) {
        self.listeners.borrow().get(&original).inspect(|listener| _ = listener.send_replace(news));
    }

    fn pass_on(self: &Rc<Self>, stream: &Stream, head: Head) {
        let start = |server: &String| {
            spawn_local(self.clone().keep_vouching(server.clone()));
            HashMap::new()
        };
        let mut unsent = self.unsent.borrow_mut();
        let heads = unsent.entry(stream.holding.owner.clone()).or_insert_with_key(start);
        heads.insert(head.database, Head { database: stream.copy.id, ..head });
    }

    /// Sends one of the follower's servers its reports, for as long as there are any.
    async fn keep_vouching(self: Rc<Self>, server: String) {
        loop {
            sleep(self.pause(ASK_EVERY, ASKING_FOR_EACH) / 2).await;
            let heads = self.unsent.borrow_mut().get_mut(&server).map(std::mem::take).unwrap_or_default();
            if heads.is_empty() {
                return drop(self.unsent.borrow_mut().remove(&server));
            }
            let request = Request::Vouch(heads.values().copied().collect());
            let unowned = match self.pair.follower.ask_server(&server, request).await {
                Ok(Answer::Unowned(ids)) => Some(BTreeSet::from_iter(ids)),
                _ => None,
            };
            let lost = heads
                .iter()
                .filter(|(_, head)| unowned.as_ref().is_none_or(|it| it.contains(&head.database)));
            lost.for_each(|(original, _)| self.tell(*original, None));
        }
    }

    fn lag(&self) -> Option<Lag> {
        let ((date, counted), entries) = (self.counted.get()?, self.entries.borrow());
        let live = entries.iter().filter(|(_, entry)| entry.is_live);
        let due = entries.iter().filter(|(_, entry)| entry.is_live || entry.is_drop_due);
        let slowest = due.filter(|(_, entry)| entry.through < date).min_by_key(|(_, entry)| entry.through);
        let through = slowest.map_or(date, |(_, entry)| entry.through);
        let problems = entries.values().filter_map(|entry| entry.problem.clone());
        Some(Lag {
            databases: live.clone().count(),
            copying: live.filter(|(_, entry)| !entry.has_copy).count(),
            copied: self.pair.progress.copied(),
            through,
            behind: counted.elapsed() + Duration::from_micros(date.0 - through.0),
            slowest: slowest.map(|((name, _), _)| name.clone()),
            problems: self.outage.borrow().clone().into_iter().chain(problems).collect(),
        })
    }

    async fn keep_showing(&self, mut show: impl FnMut(Lag)) {
        loop {
            sleep(SHOW_EVERY).await;
            self.lag().map(&mut show);
        }
    }

    /// It has `begun` at that date of the source's.
    async fn keep_noting(&self, begun: Timestamp) {
        loop {
            sleep(SHOW_EVERY).await;
            if let Some(lag) = self.lag() {
                if lag.through >= begun {
                    self.hold.note_all_informed();
                }
                // The census says so if the follower is down.
                _ = self.pair.follower.ask(Request::NoteProgress(lag.through)).await;
            }
        }
    }

    async fn keep_doing_chores(self: &Rc<Self>, source: u64) {
        loop {
            // A server that owns nothing must hear of the follower too, so that it can speak for the source when others restart.
            let servers = self.pair.source.call(|admin| admin.servers()).await;
            servers.into_iter().flatten().for_each(|server| self.watch(server));
            sleep(CHORES_EVERY).await;
            if let Err(error) = self.pair.copy_the_rest(source).await {
                (self.pair.warn)(format!(
                    "the source's log of actions and its records of drops are not all copied yet: {error}"
                ));
            }
        }
    }
}
