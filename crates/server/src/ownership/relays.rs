//! Seeing to it that each of a server's databases has the relays that it should, and being one for others.
//!
//! [`placement`](crate::placement) says how many and which. This keeps the [`Roster`] and sends the letters.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::DatabaseId;
use pagefold_protocol::{ProtocolVersion, Refusal};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::inbox::{self, Subject};
use super::planner::Successor;
use super::{Handovers, OwnershipRecord};
use crate::node::Node;
use crate::ownership::owner_table::OwnerEntry;
use crate::ownership::roster::{Kept, Part, Post, PostState, Roster, Rosters};
use crate::peers::members::{HEARTBEAT, LONGEST_BEAT};
use crate::placement::relaying::{self, Change, Field, Sizer};
use crate::placement::{Paces, Server};
use crate::relay::RelayState;

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// How often each relay of a database that is in demand is timed.
const ECHO_EVERY: Duration = Duration::from_millis(50);
/// A database with so many requests a second looks whether an earlier owner has left it relays.
const TO_LOOK_FOR_ROSTER: u64 = 100;
/// How often a relay reads the roster while it has no owner to tell it of a change.
const READ_EVERY: Duration = Duration::from_secs(3);
/// One that is not attached is invited this often, since it may have been restarted.
const INVITE_EVERY: Duration = Duration::from_secs(2);
/// One that has lost its owner stays on the clients' list for the first of these, which covers a failover. After the second it
/// is replaced.
const UNLISTED_AFTER: Duration = Duration::from_millis(1500);
const REPLACED_AFTER: Duration = Duration::from_secs(3);
/// How long a new one may take to attach.
const TO_WARM_UP: Duration = Duration::from_secs(60);
/// How long one that is leaving goes on serving. By then every client that is at work has heard.
const TO_DRAIN: Duration = Duration::from_secs(5);
/// A server that was replaced is the last choice for so long.
const AVOIDED_FOR: Duration = Duration::from_secs(120);
/// When many databases come into use at once, so many get their first relays at each review.
const NEW_AT_ONCE: usize = 2;
/// How many other pools are looked at.
const LENDERS: usize = 3;

/// How many relays a server gives its databases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RelayCount {
    /// So many for each that is in use, whatever its load.
    Fixed(usize),
    /// As many as each one's load needs.
    #[default]
    ByLoad,
}

/// What an owner remembers of one database's relays.
struct Team<'a> {
    entry: Arc<OwnerEntry>,
    kept: Kept<'a>,
    /// As it is stored, unless it has to be read.
    roster: Option<Option<Roster>>,
    watches: BTreeMap<String, Watch>,
    /// Since when each server that has failed as a relay is avoided, and each that was too slow.
    avoided: [BTreeMap<String, Instant>; 2],
    formed: Instant,
    sizer: Sizer,
    paces: Paces,
    /// How many of its relays may rest, by the last reports.
    spare: usize,
    /// How many it is to have, once it has read how many it has.
    wanted: Option<usize>,
    /// Pools whose servers are considered too while it looks for one, and when they were drawn.
    lenders: (Vec<u16>, Option<Instant>),
}

/// The times of one post.
struct Watch {
    /// When it was last seen attached, was appointed, or began to leave.
    since: Instant,
    has_served: bool,
    invited: Option<Instant>,
}

impl Watch {
    fn new(has_served: bool) -> Self {
        Self { since: Instant::now(), has_served, invited: None }
    }
}

/// Looks after the relays of this server's databases, until it is cancelled.
pub async fn keep_relays(handovers: &Handovers, rosters: &Rosters) {
    tokio::join!(keep_reviewing(handovers, rosters), keep_timing(handovers, rosters));
}

/// This is apart from the reviews, which wait for the commit store.
async fn keep_timing(handovers: &Handovers, rosters: &Rosters) {
    loop {
        let owned = rosters.databases(Part::Owner).into_iter().filter_map(|id| handovers.owners.entry(id));
        let timed =
            owned.filter(|it| is_timed(handovers, it)).map(|it| it.owner.trunks.send_echoes()).count();
        sleep(if timed > 0 { ECHO_EVERY } else { REVIEW_EVERY }).await;
    }
}

fn is_timed(handovers: &Handovers, entry: &OwnerEntry) -> bool {
    relaying::is_in_demand(entry.load() as f32)
        && handovers.planner.groups.upgrade().is_complete(ProtocolVersion::V8)
}

async fn keep_reviewing(handovers: &Handovers, rosters: &Rosters) {
    let (mut teams, planner) = (BTreeMap::<DatabaseId, Team<'_>>::new(), &handovers.planner);
    // Those whose rosters have been read since they came.
    let mut looked_for = BTreeMap::<DatabaseId, Weak<OwnerEntry>>::new();
    loop {
        sleep(REVIEW_EVERY).await;
        let count = *handovers.relay_count.lock();
        teams.retain(|_, team| {
            team.entry.is_serving()
                && (team.roster != Some(None) || may_need_relays(handovers, count, &team.entry))
        });
        let is_possible = planner.has_fast_failover() && handovers.owners.accepting().is_ok();
        if !is_possible {
            continue;
        }
        looked_for.retain(|_, entry| entry.upgrade().is_some_and(|it| it.is_serving()));
        let mut new = 0..NEW_AT_ONCE;
        for entry in handovers.owners.lively_entries() {
            // The last owner's relays come by themselves, unless they have been restarted too.
            let may_have_relays = !looked_for.contains_key(&entry.id()) && entry.load() >= TO_LOOK_FOR_ROSTER;
            if !teams.contains_key(&entry.id())
                && (!attached(&entry).is_empty()
                    || (may_have_relays || may_need_relays(handovers, count, &entry)) && new.next().is_some())
            {
                looked_for.insert(entry.id(), Arc::downgrade(&entry));
                teams.extend(
                    rosters.keep(entry.id(), Part::Owner).map(|it| (entry.id(), Team::new(entry, it))),
                );
            }
        }
        let review = async |team: &mut Team<'_>| {
            if let Err(refusal) = team.review(handovers, count).await {
                tracing::debug!(database = %team.entry.id(), %refusal, "will try again to appoint relays");
            }
        };
        join_all(teams.values_mut().map(review)).await;
    }
}

fn attached(entry: &OwnerEntry) -> Vec<String> {
    entry.owner.trunks.relays()
}

/// Whether a database that has no relays may be about to get some.
fn may_need_relays(handovers: &Handovers, count: RelayCount, entry: &OwnerEntry) -> bool {
    match count {
        RelayCount::Fixed(count) => count > 0 && entry.tracker.lock().was_asked_lately(),
        RelayCount::ByLoad => {
            let load = {
                let tracker = entry.tracker.lock();
                (tracker.load() as f32, tracker.cores())
            };
            handovers.heartbeat.cores().is_some_and(|cores| relaying::is_candidate(load, cores))
        }
    }
}

impl<'a> Team<'a> {
    fn new(entry: Arc<OwnerEntry>, kept: Kept<'a>) -> Self {
        let (roster, watches, avoided, sizer, paces, spare, wanted, lenders) = Default::default();
        Self {
            entry,
            kept,
            roster,
            watches,
            avoided,
            formed: Instant::now(),
            sizer,
            paces,
            spare,
            wanted,
            lenders,
        }
    }

    async fn review(&mut self, handovers: &Handovers, count: RelayCount) -> Result<(), Refusal> {
        let (planner, database) = (&handovers.planner, self.entry.id());
        let group = planner.groups.of(database).await?;
        let key = Roster::key(&group, database);
        let old = match self.roster.take() {
            Some(known) => known,
            None => key.get().await?,
        };
        let mut posts = old.iter().flat_map(|it| it.posts.clone()).collect::<Vec<_>>();
        self.wanted = self.wanted.or(Some(staying(&posts).len()));
        posts.retain(|it| it.address != planner.address);

        let attached = attached(&self.entry);
        let is_complete =
            posts.iter().filter(|it| attached.contains(&it.address)).count() >= self.wanted.unwrap_or(0);
        if is_complete && !self.sizer.is_seeking() {
            self.lenders = Default::default();
        } else if self.lenders.1.is_none_or(|since| since.elapsed() > LONGEST_BEAT) {
            self.lenders =
                (fastrand::choose_multiple(planner.groups.numbers(), LENDERS), Some(Instant::now()));
        }
        let mut homes = Vec::from_iter(posts.iter().map(|it| it.home));
        homes.extend([group.number, planner.members.home.number].iter().chain(&self.lenders.0));
        let servers = planner.servers_of(homes, HEARTBEAT).await;
        // After an outage of the commit store nobody has reported lately, and that says nothing of a relay.
        let is_up = |post: &Post| {
            servers.iter().any(|it| it.address == post.address) || !planner.members.is_in_touch()
        };
        self.time(handovers, &staying(&posts));
        posts.retain_mut(|post| self.follow(post, &attached, is_up(post)));
        self.resize(&mut posts, &attached, handovers, count, &servers);

        let mut new = old.clone();
        if old.as_ref().map_or(&[][..], |it| &it.posts) != posts {
            // By the date, so that it also rises over a roster that was deleted.
            let edition = planner.members.date().0.max(old.as_ref().map_or(0, |it| it.edition) + 1);
            new = (!posts.is_empty()).then(|| Roster { edition, posts: posts.clone() });
            let (owned, ownership) =
                (OwnershipRecord::key(&group, database), Some(self.entry.owner.ownership()));
            let swaps = [key.change(old.as_ref(), new.as_ref()), owned.change(ownership, ownership)];
            if !group.records.swap_all(&swaps).await? {
                return Ok(());
            }
            let relays = Vec::from_iter(posts.iter().map(|it| (&it.address, it.state)));
            tracing::info!(database = %self.entry.owner.ownership().listing.name, ?relays, delays_ms = ?self.paces.delays(), "changed relays");
        }
        self.kept.set(new.clone().unwrap_or_default());
        self.roster = Some(new);
        self.watches.retain(|address, _| posts.iter().any(|it| it.address == *address));

        let successor = |post: &Post| {
            Some(Successor { address: post.address.clone(), home: planner.groups.numbered(post.home)? })
        };
        let resting = self.paces.resting();
        let serving =
            posts.iter().filter(|it| it.state == PostState::Serving || resting.contains(&it.address));
        self.entry.tracker.lock().relays = serving.filter_map(successor).collect();
        for post in posts.iter().filter(|it| is_awaited(it, &attached)) {
            let watch = self.watches.entry(post.address.clone()).or_insert_with(|| Watch::new(false));
            if let Some(server) = successor(post)
                && watch.invited.is_none_or(|it| it.elapsed() > INVITE_EVERY)
            {
                watch.invited = Some(Instant::now());
                inbox::send(&server, database, Subject::Relay).await?;
            }
        }
        Ok(())
    }

    /// Takes in how long its relays have taken since the last review.
    fn time(&mut self, handovers: &Handovers, staying: &[String]) {
        let is_timed = is_timed(handovers, &self.entry);
        let delays = self.entry.owner.trunks.take_delays().filter(|(it, _)| is_timed && staying.contains(it));
        self.paces.review(self.formed.elapsed(), delays, self.spare);
    }

    /// Brings a post's state up to date, and says whether it stays.
    fn follow(&mut self, post: &mut Post, attached: &[String], is_up: bool) -> bool {
        let state = if self.paces.resting().contains(&post.address) {
            PostState::Warming
        } else {
            PostState::Serving
        };
        // If none has come by itself, they have all been restarted, and need their time to warm up.
        let inherited = || Watch::new(post.state == PostState::Serving && !attached.is_empty());
        let watch = self.watches.entry(post.address.clone()).or_insert_with(inherited);
        if post.state == PostState::Leaving {
            return watch.since.elapsed() < TO_DRAIN;
        } else if attached.contains(&post.address) {
            (*watch, post.state) = (Watch::new(true), state);
        } else if watch.since.elapsed() > UNLISTED_AFTER {
            post.state = PostState::Warming;
        }
        let stays =
            watch.since.elapsed() < if watch.has_served || !is_up { REPLACED_AFTER } else { TO_WARM_UP };
        if !stays {
            // It may be appointed again at once, for want of another.
            self.watches.remove(&post.address);
            self.avoided[0].insert(post.address.clone(), Instant::now());
        }
        stays
    }

    /// Adds posts, or has some leave.
    fn resize(
        &mut self,
        posts: &mut Vec<Post>,
        attached: &[String],
        handovers: &Handovers,
        count: RelayCount,
        servers: &[Server],
    ) {
        let (present, groups) = (staying(posts), &handovers.planner.groups);
        let (resting, slowest) = (self.paces.resting(), self.paces.slowest(self.formed.elapsed()));
        let wanted = self.wanted.get_or_insert_default();
        if let RelayCount::Fixed(count) = count {
            if self.entry.tracker.lock().was_asked_lately() {
                *wanted = count;
            } else if self.formed.elapsed() > LONGEST_BEAT {
                // Not sooner, since a new owner has yet to be asked anything.
                *wanted = 0;
            }
            self.spare = count;
            if *wanted == present.len() {
                return;
            }
        }
        let [failed, dropped] = self.avoided.each_mut().map(|avoided| {
            avoided.retain(|_, since| since.elapsed() < AVOIDED_FOR);
            Vec::from_iter(avoided.keys().cloned())
        });
        let demand = self.entry.tracker.lock().demand(&self.entry.owner, groups.number_of(self.entry.id()));
        let owner = handovers.heartbeat.server();
        let field = Field {
            demand: &demand,
            owner: &owner,
            servers,
            failed: &failed,
            dropped: &dropped,
            resting: &resting,
            slowest: slowest.as_deref(),
        };
        let mut leave = |posts: &mut [Post], address: &str| {
            for post in posts.iter_mut().filter(|it| it.address == address) {
                post.state = PostState::Leaving;
                self.watches.insert(post.address.clone(), Watch::new(true));
            }
        };
        if count == RelayCount::ByLoad {
            self.spare = field.spare(&present);
            let is_warming = posts.iter().any(|it| is_awaited(it, attached));
            match self.sizer.next(self.formed.elapsed(), &field, &present, is_warming) {
                Some(Change::Resize(count)) => *wanted = count,
                Some(Change::Drop(address)) => {
                    leave(posts, &address);
                    *wanted = staying(posts).len();
                    self.avoided[1].insert(address, Instant::now());
                }
                None => {}
            }
        }
        for _ in *wanted..staying(posts).len() {
            field.best_to_remove(&staying(posts)).inspect(|address| leave(posts, address));
        }
        while staying(posts).len() < *wanted {
            let taken = Vec::from_iter(posts.iter().map(|it| it.address.clone()));
            let is_fit = |it: &&Server| count != RelayCount::ByLoad || field.can_bear(it);
            let Some(server) = field.best_to_add(&taken).filter(is_fit) else { return };
            posts.push(Post {
                address: server.address.clone(),
                home: server.key.home,
                fault_domain: xxh3_64(server.fault_domain().as_bytes()) as u32,
                state: PostState::Warming,
            });
        }
    }
}

fn is_awaited(post: &Post, attached: &[String]) -> bool {
    post.state != PostState::Leaving && !attached.contains(&post.address)
}

/// The addresses of those that are not leaving.
fn staying(posts: &[Post]) -> Vec<String> {
    posts.iter().filter(|it| it.state != PostState::Leaving).map(|it| it.address.clone()).collect()
}

/// Relays a database for as long as its roster names this server. It returns at once if that is being done already.
pub async fn relay_while_named(node: &Arc<Node>, database: DatabaseId) {
    let (Some(kept), Ok(group)) = (node.rosters.keep(database, Part::Relay), node.groups.of(database).await)
    else {
        return;
    };
    let is_named = async || {
        let roster = Roster::key(&group, database).get().await?.unwrap_or_default();
        let is_named = roster.post(&node.address).is_some();
        kept.set(roster);
        Ok::<_, Refusal>(is_named)
    };
    let dismissal = async {
        let (mut last_read, mut has_failed) = (Instant::now(), false);
        while node.owners.accepting().is_ok() {
            sleep(REVIEW_EVERY).await;
            let may_miss_news = has_failed || node.relays.state(database) != Some(RelayState::Serving);
            if node.rosters.take_change(database) || may_miss_news && last_read.elapsed() > READ_EVERY {
                match is_named().await {
                    Ok(false) => return,
                    // While the store is away, the owner could not have dismissed it.
                    outcome => (last_read, has_failed) = (Instant::now(), outcome.is_err()),
                }
            }
        }
    };
    if is_named().await == Ok(true) {
        tokio::select! {
            biased;
            () = dismissal => {}
            () = node.relays.serve(node, database) => {}
        }
    }
}
