//! The feed's threads: one that watches each server, one that lists the names, and a few that take the databases' turns.
//! They all report to the one that has the schedule. At most one answer is read ahead, so a slow consumer only makes the turns longer.

use std::collections::{HashMap, HashSet};
use std::io::{self, IsTerminal};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use indicatif::ProgressBar;
use pagefold_client::feed::{Heads, Watch};
use pagefold_client::{Error, Listing, Name};
use pagefold_format::{Timestamp, Version};
use quick_cache::Weighter;
use quick_cache::unsync::Cache;

use super::cursor::Place;
use super::schedule::{Cause, Schedule};
use super::tail::{Broken, Feed, Reached, Tail};
use crate::daemon::{allow_many_files, on_stop_signals};
use crate::output::{self, Closed};

/// How many turns are under way at most, for each cause. Those that wait for a dead server hold up none of the others.
const TURNS: usize = 12;
/// For the schemas and interior pages of the databases that have had commits lately.
const CACHE_BYTES: u64 = 256 << 20;
/// Commits gather for this long between two questions to a server, so that a busy database has few turns.
const GATHER: Duration = Duration::from_millis(50);
const SAVE_EVERY: Duration = Duration::from_millis(100);
/// Only a new database on a server that has none of the others must be found by listing, which is rare once there are many.
const NAMES_LISTED_IN_A_SECOND: usize = 500;
const RETRY_OUTAGE: Duration = Duration::from_secs(1);
const RETRY_DAMAGE: Duration = Duration::from_secs(30);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

type Turn = (Name, Cause, Option<Box<Tail>>);

enum Event {
    Ended(Name, Cause, anyhow::Result<Option<Reached>>),
    Heard(Arc<str>, Heads),
    /// What this server has said holds no longer.
    Lost(Arc<str>),
    /// It may be watched again.
    Unwatched(Arc<str>),
    Listed(Result<Vec<Listing>, Error>),
    Interrupted,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Name, Box<Tail>> for ByBytes {
    fn weight(&self, _: &Name, tail: &Box<Tail>) -> u64 {
        tail.bytes as u64
    }
}

struct Fleet {
    feed: Arc<Feed>,
    follows: bool,
    schedule: Schedule,
    tails: Cache<Name, Box<Tail>, ByBytes>,
    events: Sender<Event>,
    watched: HashSet<Arc<str>>,
    /// Unless it follows, where each database ends: at the head of its first turn.
    ends: HashMap<Name, Version>,
    under_way: [usize; 2],
    failed: usize,
    complaints: Complaints,
}

/// Says now and then what is being waited out.
struct Complaints {
    next: Instant,
}

impl Complaints {
    fn of(&mut self, error: &anyhow::Error, now: Instant) {
        if now >= self.next {
            output::complain(format!("{error:#}; trying again"));
            self.next = now + COMPLAIN_EVERY;
        }
    }

    fn of_listing(&mut self, error: Error, now: Instant) {
        self.of(&anyhow!(error).context("cannot list the databases"), now);
    }
}

/// Asks what a feed must know to begin. One that follows waits out an outage here too.
pub fn ask_first<T>(follows: bool, ask: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
    let mut complaints = Complaints { next: Instant::now() };
    loop {
        match ask() {
            Err(error) if follows && !is_final(&error) => complaints.of_listing(error, Instant::now()),
            outcome => return outcome,
        }
        thread::sleep(RETRY_OUTAGE);
    }
}

/// Whether waiting would not help.
fn is_final(error: &Error) -> bool {
    matches!(error, Error::Denied(_) | Error::Invalid(_))
}

pub fn run(feed: Feed, names: Vec<Name>, follows: bool, began: Timestamp) -> anyhow::Result<()> {
    allow_many_files();
    let (feed, (sender, events), now) = (Arc::new(feed), mpsc::channel(), Instant::now());
    let mut fleet = Fleet {
        feed: feed.clone(),
        follows,
        schedule: Schedule::new(began),
        tails: Cache::with_weighter(names.len().max(1000), CACHE_BYTES, ByBytes),
        events: sender.clone(),
        watched: HashSet::new(),
        ends: HashMap::new(),
        under_way: [0; 2],
        failed: 0,
        complaints: Complaints { next: now },
    };
    on_stop_signals(&[], move || _ = sender.send(Event::Interrupted))?;
    if follows {
        fleet.keep_listing(names.len());
        output::complain(format!("following {}", output::databases(names.len())));
    }
    for name in names {
        let printed = feed.cursor().place(&name).and_then(Place::position);
        fleet.schedule.add(name, printed, now);
    }
    let outcome = fleet.serve(&events);
    let closed = feed.out.close(|| events.try_iter().any(|event| matches!(event, Event::Interrupted)));
    let saved = feed.cursor().save();
    saved.and(outcome).and(closed)
}

impl Fleet {
    fn serve(&mut self, events: &Receiver<Event>) -> anyhow::Result<()> {
        let (turns, all, mut saved) = (self.start_workers(), self.schedule.count(), Instant::now());
        let bar =
            if io::stdout().is_terminal() { ProgressBar::hidden() } else { output::spinner("starting") };
        while self.follows || self.schedule.count() > 0 {
            for cause in [Cause::Behind, Cause::Unknown] {
                while self.under_way[cause as usize] < TURNS
                    && let Some(name) = self.schedule.take(cause, Instant::now())
                {
                    let tail = self.tails.remove(&name).map(|(_, tail)| tail);
                    self.under_way[cause as usize] += 1;
                    turns.send((name, cause, tail)).map_err(|_| anyhow!("its threads have ended"))?;
                }
            }
            match events.recv_timeout(SAVE_EVERY) {
                Ok(Event::Interrupted) if self.follows => return Ok(()),
                Ok(event) => self.heed(event, Instant::now())?,
                Err(_) => {}
            }
            if saved.elapsed() >= SAVE_EVERY {
                self.feed.cursor().save()?;
                let (commits, left) =
                    (self.feed.commits.load(Relaxed), output::databases(self.schedule.count()));
                bar.set_message(format!(
                    "{commits} commits, {left} {}",
                    if self.follows { "followed" } else { "left" }
                ));
                saved = Instant::now();
            }
        }
        ensure!(self.failed == 0, "{} of {} failed", self.failed, output::databases(all));
        Ok(())
    }

    fn heed(&mut self, event: Event, now: Instant) -> anyhow::Result<()> {
        match event {
            Event::Ended(name, cause, outcome) => {
                self.under_way[cause as usize] -= 1;
                match outcome {
                    Ok(Some(reached)) => self.go_on(name, reached, now),
                    Ok(None) => self.schedule.remove(&name),
                    Err(error) => self.fail(&name, error.context(name.clone()), now)?,
                }
            }
            Event::Heard(server, Heads { heads, .. }) => {
                for (name, head) in heads {
                    if head.is_some() && !self.schedule.contains(&name) && self.feed.pattern.matches(&name) {
                        self.schedule.add(name.clone(), None, now);
                    }
                    self.schedule.report(&server, &name, head, now);
                }
            }
            Event::Lost(server) => self.schedule.forget_server(&server, now),
            Event::Unwatched(server) => _ = self.watched.remove(&server),
            Event::Listed(Ok(listings)) => {
                listings.into_iter().for_each(|it| self.schedule.add(it.name, None, now))
            }
            Event::Listed(Err(error)) if is_final(&error) => return Err(error.into()),
            Event::Listed(Err(error)) => self.complaints.of_listing(error, now),
            Event::Interrupted => return Err(anyhow!("it was interrupted")),
        }
        Ok(())
    }

    fn go_on(&mut self, name: Name, Reached { position, head, owner, tail }: Reached, now: Instant) {
        if self.follows {
            self.watch(owner.into());
        } else if position.version >= *self.ends.entry(name.clone()).or_insert(head) {
            return self.schedule.remove(&name);
        }
        self.schedule.reach(&name, position, position.version < head, now);
        self.tails.insert(name, tail);
    }

    /// One tenant's damage does not stop the others' commits, and an outage is waited out.
    fn fail(&mut self, name: &Name, error: anyhow::Error, now: Instant) -> anyhow::Result<()> {
        use pagefold_inspect::Error::{Client, Io};
        let of_client = error.downcast_ref().or_else(|| match error.downcast_ref() {
            Some(Client(inner)) => Some(inner),
            _ => None,
        });
        let is_local =
            error.is::<Closed>() || error.is::<io::Error>() || matches!(error.downcast_ref(), Some(Io(_)));
        let is_final = error.is::<Broken>() || of_client.is_some_and(is_final);
        if is_local || (is_final && self.follows) {
            return Err(error);
        }
        if !self.follows {
            output::complain(error);
            self.failed += 1;
            self.schedule.remove(name);
        } else if matches!(of_client, None | Some(Error::Damaged(_))) {
            output::complain(format!("{error:#}; its commits wait until that is mended"));
            self.schedule.delay(name, now + RETRY_DAMAGE);
        } else {
            self.complaints.of(&error, now);
            self.schedule.delay(name, now + RETRY_OUTAGE);
        }
        Ok(())
    }

    fn start_workers(&self) -> Sender<Turn> {
        let (sender, turns) = mpsc::channel::<Turn>();
        let turns = Arc::new(Mutex::new(turns));
        for _ in 0..2 * TURNS {
            let (feed, events, turns) = (self.feed.clone(), self.events.clone(), turns.clone());
            let next = move || turns.lock().ok()?.recv().ok();
            thread::spawn(move || {
                while let Some((name, cause, tail)) = next() {
                    let outcome = catch_unwind(AssertUnwindSafe(|| feed.turn(&name, tail)));
                    _ = events.send(Event::Ended(
                        name,
                        cause,
                        outcome.unwrap_or_else(|_| Err(anyhow!("it met a bug"))),
                    ));
                }
            });
        }
        sender
    }

    /// A server that fails is not tried again until a database is found to be there.
    fn watch(&mut self, server: Arc<str>) {
        if !self.watched.insert(server.clone()) {
            return;
        }
        let (feed, events) = (self.feed.clone(), self.events.clone());
        thread::spawn(move || {
            let mut watch = Watch { prefix: feed.pattern.prefix().into(), after: None };
            while let Ok(heads) = feed.admin.watch(&server, watch.clone()) {
                if watch.after.replace(heads.mark).is_some_and(|before| before.run != heads.mark.run) {
                    _ = events.send(Event::Lost(server.clone()));
                }
                _ = events.send(Event::Heard(server.clone(), heads));
                thread::sleep(GATHER);
            }
            _ = events.send(Event::Lost(server.clone()));
            thread::sleep(2 * GATHER);
            _ = events.send(Event::Unwatched(server));
        });
    }

    fn keep_listing(&self, mut count: usize) {
        let (feed, events) = (self.feed.clone(), self.events.clone());
        thread::spawn(move || {
            loop {
                thread::sleep(Duration::from_secs_f64(0.5 + count as f64 / NAMES_LISTED_IN_A_SECOND as f64));
                // The catalog's work goes by the names that have the prefix, however few of them match.
                let mut listed = feed.admin.list_under(feed.pattern.prefix());
                if let Ok(listings) = &mut listed {
                    count = listings.len();
                    listings.retain(|listing| feed.pattern.matches(&listing.name));
                }
                _ = events.send(Event::Listed(listed));
            }
        });
    }
}
