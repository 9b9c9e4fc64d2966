//! A relay's life: it warms up, attaches to the owner, and does so again whenever that changes or its trunk fails.
//!
//! Its clients no longer talk to the owner, so it is the one to watch the lease of an owner that falls silent. But it accuses nobody:
//! an owner that goes on renewing keeps its database, unless a client complains.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use pagefold_format::DatabaseId;
use pagefold_history::Pushed;
use pagefold_protocol::admin::Destination;
use pagefold_protocol::trunk::{self, Down, Up};
use pagefold_protocol::{Refusal, frame};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::jobs::Jobs;
use super::uplink::{SILENCE, Uplink};
use super::{Listed, Relays};
use crate::node::Node;
use crate::ownership::Following;

const TICK: Duration = Duration::from_millis(20);
/// A trunk is closed once a question has waited this long with no message at all, though the owner keeps its lease. The writers on
/// it can then reclaim their locks by another way, well before those lapse.
const LONGEST_SILENCE: Duration = Duration::from_secs(1);
/// A writer that waits for a page holds others up, so a small database is first read into memory. But the owner wants help soon.
const TO_PRELOAD: Duration = Duration::from_secs(2);
/// For the connection, its proof, and the owner's first message.
const TO_ATTACH: Duration = Duration::from_secs(3);
/// The pause between attempts is a quarter of the time for which they have failed, within these bounds.
const SHORTEST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A server that is next in line has this long to take the database over. Then a relay does.
const FOR_SUCCESSOR: Duration = Duration::from_millis(1500);

type Downs = BoxStream<'static, std::io::Result<Down>>;

/// Why an attachment has ended, or never came about.
#[derive(Debug, thiserror::Error)]
enum End {
    /// The server can't be reached, or has stopped answering.
    #[error("{0}")]
    Unheard(String),
    /// It has said that it is not the owner, or that has been found out elsewhere.
    #[error("{0}")]
    Refused(Refusal),
    /// Something is wrong here, or with what was pushed. The commit store settles that at the next attempt.
    #[error("{0}")]
    Astray(String),
}

struct Relay<'a> {
    node: &'a Arc<Node>,
    listed: Listed<'a>,
}

/// Ends an uplink when it is dropped. Only then may the follower read the log again.
struct Attached {
    uplink: Arc<Uplink>,
    pushed: Pushed,
    hearing: Hearing,
}

/// How the owner's messages are coming.
#[derive(Default)]
struct Hearing {
    /// The ticks since the last one was taken up.
    quiet_ticks: AtomicU32,
    /// Whether that one is still being applied, so that the silence is this server's own.
    is_applying: AtomicBool,
}

impl Drop for Attached {
    fn drop(&mut self) {
        self.uplink.end();
    }
}

impl Relays {
    /// Relays a database until this is cancelled, or the database is gone. It returns at once if that is being done already.
    /// While this server is the owner, it only waits.
    pub async fn serve(&self, node: &Arc<Node>, database: DatabaseId) {
        let Some(listed) = self.list(database) else { return };
        let relay = Relay { node, listed };
        // The group has to be known before anything is read from it.
        while !matches!(relay.find_owner(Vec::new(), false).await, Err(Refusal::NoDatabase)) {
            if node.owner(database).is_none() && node.groups.known(database).is_some() {
                let following = node.standbys.follow_as_relay(database);
                tokio::select! {
                    biased;
                    () = following.until_promoted() => {}
                    () = relay.keep_attaching(&following) => return,
                }
                relay.listed.publish(None);
            }
            sleep(LONGEST_PAUSE).await;
        }
    }
}

impl Relay<'_> {
    /// Returns only if the database is gone.
    async fn keep_attaching(&self, following: &Following) {
        while !following.is_warm() {
            sleep(TICK).await;
        }
        let began = Instant::now();
        while !following.is_preloaded() && began.elapsed() < TO_PRELOAD {
            sleep(TICK).await;
        }
        // When it last served, and when the database was last known to have an owner.
        let (mut suspects, mut served_at, mut owned_at) = (Vec::new(), Instant::now(), Instant::now());
        loop {
            // The second suspect is the server that was next in line.
            let may_take_over = suspects.len() > 1 || owned_at.max(served_at).elapsed() > FOR_SUCCESSOR;
            match self.find_owner(suspects.clone(), may_take_over).await {
                Err(Refusal::NoDatabase) => return,
                Err(refusal) => {
                    tracing::debug!(database = %self.listed.database, %refusal, "a relay found no owner")
                }
                Ok(Destination::Owner(owner)) if owner == self.node.address => {}
                Ok(destination) => {
                    let is_owner = matches!(destination, Destination::Owner(_));
                    if is_owner {
                        (suspects, owned_at) = (Vec::new(), Instant::now());
                    }
                    // A server that is next in line takes the call for a sign that its turn has come.
                    let (Destination::Owner(server) | Destination::Candidate(server)) = destination;
                    let Err(end) = self.attach(&server, following).await;
                    tracing::debug!(database = %self.listed.database, server, %end, "a relay is detached");
                    if self.node.relays.uplink(self.listed.database).is_some_and(|it| it.began >= served_at) {
                        served_at = Instant::now();
                    }
                    let is_dead = (self.node.groups.host().is_refusing)(server.clone());
                    if matches!(end, End::Unheard(_))
                        && !suspects.contains(&server)
                        && (is_owner || is_dead.await)
                    {
                        suspects.push(server);
                    }
                }
            }
            sleep((served_at.elapsed() / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
        }
    }

    /// A takeover that this starts goes on though the relay ends, as it will when its follower is taken.
    async fn find_owner(&self, suspects: Vec<String>, may_take_over: bool) -> Result<Destination, Refusal> {
        let (node, database) = (self.node.clone(), self.listed.database);
        let route = async move { node.route(database, suspects, may_take_over, None).await };
        tokio::spawn(route).await.unwrap_or(Err(Refusal::Abandoned))
    }

    /// Serves under one owner.
    async fn attach(&self, owner: &str, following: &Following) -> Result<Infallible, End> {
        let (database, doubt) = (self.listed.database, Notify::new());
        let attached = async {
            let dial = async {
                let dial = self.node.relays.dial.get().ok_or_else(|| End::astray("it can't dial"))?;
                let (trunk, mut downs) = dial(owner.into(), database).await.map_err(End::unheard)?;
                let attach: Up = Up::Attach { database, relay: self.node.address.clone() };
                trunk.send(&frame::encode(frame::ONE_WAY, &attach).map_err(End::astray)?);
                match next(&mut downs).await? {
                    Down::Attached(attachment) => Ok((trunk, downs, *attachment)),
                    _ => Err(End::astray("the owner's first message is not its attachment")),
                }
            };
            let keep_doubting = async {
                loop {
                    sleep(SILENCE).await;
                    doubt.notify_one();
                }
            };
            let (trunk, mut downs, attachment) = tokio::select! {
                biased;
                dialed = timeout(TO_ATTACH, dial) => dialed.map_err(End::unheard)??,
                never = keep_doubting => never,
            };
            let head = (attachment.head.version, attachment.head.time);
            let pushed = following.feed().attach(head).await.map_err(End::astray)?;
            let uplink = Uplink::new(attachment, pushed.versions().clone(), trunk, &self.node.owners.backlog);
            let attached = Attached { uplink, pushed, hearing: Hearing::default() };
            tokio::select! {
                biased;
                never = attached.uplink.keep_sending() => match never {},
                end = watch(&attached, &doubt) => Err(end),
                end = self.listen(&attached, &mut downs, &doubt) => end,
            }
        };
        tokio::select! {
            biased;
            end = attached => end,
            end = self.outlast(owner, &doubt) => Err(end),
        }
    }

    /// Suspects the owner whenever there is `doubt` of it, and returns once the database has passed to another.
    async fn outlast(&self, owner: &str, doubt: &Notify) -> End {
        loop {
            doubt.notified().await;
            match self.find_owner(vec![owner.into()], false).await {
                Ok(Destination::Owner(same)) if same == owner => {}
                Ok(_) => return End::unheard("it has lost its lease"),
                Err(_) => {}
            }
            sleep(TICK).await;
        }
    }

    /// Acts on the owner's messages, in their order.
    async fn listen(
        &self,
        Attached { uplink, pushed, hearing }: &Attached,
        downs: &mut Downs,
        doubt: &Notify,
    ) -> Result<Infallible, End> {
        let (invalidations, mut jobs, mut is_serving) =
            (&uplink.served.reader.invalidations, Jobs::default(), false);
        let mut roster = None;
        loop {
            if !is_serving && pushed.is_level() {
                is_serving = true;
                self.listed.publish(Some(uplink.clone()));
                uplink.tell(&Up::Serving);
            }
            hearing.is_applying.store(false, Relaxed);
            let message = next(downs).await?;
            hearing.quiet_ticks.store(0, Relaxed);
            hearing.is_applying.store(true, Relaxed);
            match message {
                Down::Alive => {}
                Down::Root(root) => pushed.keep_root(&root).map_err(End::astray)?,
                Down::Log(value) => {
                    let note = |record: &_, images: &_| invalidations.extend([(record, images)].into_iter());
                    pushed.append(&value, note).await.map_err(End::astray)?;
                }
                Down::Manifest(stored) => pushed.adopt_manifest(stored).await.map_err(End::astray)?,
                Down::Vouch(Err(Refusal::NotOwner)) => return Err(End::Refused(Refusal::NotOwner)),
                Down::Vouch(vouch) => {
                    if vouch.as_ref().is_ok_and(|it| roster.replace(it.roster) != Some(it.roster)) {
                        self.node.rosters.note_change(self.listed.database);
                    }
                    if let Err(Refusal::Ailing(_)) = vouch {
                        doubt.notify_one();
                    }
                    uplink.hear_vouch(vouch).map_err(End::astray)?;
                }
                Down::Decided(_, id, decision) => uplink.hear_decision(id, decision),
                Down::Answers(_, frames) => {
                    for answer in trunk::responses(&frames) {
                        let (id, response) = answer.map_err(End::astray)?;
                        uplink.hear_answer(id, response);
                    }
                }
                Down::Expelled(client) => uplink.hear_expelled(client),
                Down::Job(number, job) => jobs.start(number, pushed.job(job), uplink.clone()),
                Down::Cancel(number) => jobs.cancel(number),
                Down::Echo => uplink.tell(&Up::Echo),
                Down::Attached(_) | Down::Detached(_) => return Err(End::astray("it is attached already")),
            }
            tokio::task::consume_budget().await;
        }
    }
}

/// Returns once the owner has been silent for too long. Before that it raises `doubt`.
async fn watch(Attached { uplink, hearing, .. }: &Attached, doubt: &Notify) -> End {
    loop {
        sleep(TICK).await;
        let silence = uplink.tick(TICK).min(TICK * (hearing.quiet_ticks.fetch_add(1, Relaxed) + 1));
        match (silence >= LONGEST_SILENCE, hearing.is_applying.load(Relaxed)) {
            (true, true) => return End::astray("it is slow to apply what the owner has sent"),
            (true, false) => return End::unheard("it does not answer"),
            (false, false) if silence >= SILENCE => doubt.notify_one(),
            (false, _) => {}
        }
    }
}

/// The next message, unless it is the last.
async fn next(downs: &mut Downs) -> Result<Down, End> {
    match downs.next().await.ok_or_else(|| End::unheard("the trunk has closed"))?.map_err(End::unheard)? {
        Down::Detached(why) => Err(End::Refused(why)),
        down => Ok(down),
    }
}

impl End {
    fn unheard(why: impl ToString) -> Self {
        Self::Unheard(why.to_string())
    }

    fn astray(why: impl ToString) -> Self {
        Self::Astray(why.to_string())
    }
}
