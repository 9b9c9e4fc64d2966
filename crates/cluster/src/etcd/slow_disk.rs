//! Moving the lead of a group off a member whose disk has become slow.
//!
//! A leader flushes each write itself, but needs only the quicker of the two followers. So a disk that is slow, yet too quick
//! for an election, slows every commit of the group if it is the leader's, and none if it is a follower's.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use pagefold_store::etcd::MemberClient;
use tokio::time::{Instant, sleep};

use super::{client, hand_over};
use crate::node::Node;

const MEASURE_FOR: Duration = Duration::from_secs(1);
/// The members are compared after each of these parts of that time, since commits pile up meanwhile.
const STEPS: u32 = 8;
/// How often a busy leader is timed with a read, which waits for the flush under way.
const READ_EVERY: Duration = Duration::from_millis(100);
/// A group that has made so many writes since the last look is busy.
const BUSY_WRITES: i64 = 50;
/// In seconds. A flush that is quicker than this is not worth the pause of a new leader.
const SLOW: f64 = 0.025;
/// Both followers must be this many times as quick, since both would then serve each write.
const QUICKER: f64 = 10.0;
/// One slow flush happens on any disk.
const FEWEST_FLUSHES: f64 = 2.0;
/// A member that is elected again, and is still slow, keeps the lead for this long after it last gave it up.
const REST: Duration = Duration::from_secs(30);

/// What a member has flushed of its log since it started.
#[derive(Clone, Copy)]
struct Flushes {
    count: f64,
    seconds: f64,
}

impl Flushes {
    async fn of(member: &MemberClient) -> Result<Self> {
        let metrics = member.metrics().await?;
        let get = |part| metrics.get(&format!("etcd_disk_wal_fsync_duration_seconds_{part}"));
        let (count, seconds) = get("count").zip(get("sum")).context("its metrics have no flushes")?;
        Ok(Self { count, seconds })
    }

    /// How long one has taken, if there have been enough to tell.
    fn mean_since(self, earlier: Self) -> Option<f64> {
        let count = self.count - earlier.count;
        (count >= FEWEST_FLUSHES).then(|| (self.seconds - earlier.seconds) / count)
    }
}

/// Runs beside a member.
pub async fn keep_lead_on_a_quick_disk(node: &Node) -> Infallible {
    loop {
        match make_way(node).await {
            Ok(()) => sleep(REST).await,
            Err(why) => {
                tracing::debug!("could not look for a leader with a quicker disk: {why:#}");
                sleep(MEASURE_FOR).await;
            }
        }
    }
}

/// Ends once it has handed the lead over.
async fn make_way(node: &Node) -> Result<()> {
    let member = client(node, &node.me)?;
    let peers = Vec::from_iter(node.plan.peers(&node.me));
    let others = peers.iter().map(|peer| client(node, peer)).collect::<Result<Vec<_>>>()?;
    loop {
        until_slow_as_leader(&member).await?;
        let read_all =
            async || tokio::try_join!(Flushes::of(&member), try_join_all(others.iter().map(Flushes::of)));
        let (own_before, theirs_before) = read_all().await?;
        for _ in 0..STEPS {
            sleep(MEASURE_FOR / STEPS).await;
            let (own, theirs) = read_all().await?;
            // It was one slow read, as on any busy machine.
            if own.mean_since(own_before).is_some_and(|mean| mean < SLOW) {
                break;
            }
            let theirs =
                Vec::from_iter(theirs.iter().zip(&theirs_before).map(|(now, then)| now.mean_since(*then)));
            if let Some(at) = successor(own.mean_since(own_before), &theirs).filter(|_| node.links.are_calm())
            {
                tracing::warn!(
                    "{} steps down as leader, since its disk is much slower than the others'",
                    node.me.name
                );
                return hand_over(node, &member, peers[at]).await;
            }
        }
    }
}

/// A page of metrics costs milliseconds, so only a leader reads any, and the others' only while its own disk is slow.
async fn until_slow_as_leader(member: &MemberClient) -> Result<()> {
    let (mut earlier, mut revision) = (None, None);
    loop {
        let flushes = if member.leads().await? { Some(Flushes::of(member).await?) } else { None };
        if flushes.zip(earlier).and_then(|(now, earlier)| now.mean_since(earlier)) >= Some(SLOW) {
            return Ok(());
        }
        earlier = flushes;
        let before = revision;
        revision = if flushes.is_some() { Some(member.current_revision().await?) } else { None };
        if revision.zip(before).is_none_or(|(now, before)| now - before < BUSY_WRITES) {
            sleep(MEASURE_FOR).await;
        } else if has_slow_read(member).await? {
            return Ok(());
        }
    }
}

/// Times reads until the next look. The mean of a second's flushes shows a slow disk only once the quick ones are out of it.
async fn has_slow_read(member: &MemberClient) -> Result<bool> {
    let until = Instant::now() + MEASURE_FOR;
    while Instant::now() < until {
        sleep(READ_EVERY).await;
        let began = Instant::now();
        member.confirm_current().await?;
        if began.elapsed().as_secs_f64() >= SLOW {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The place of the quickest follower, given how long each member's flushes take.
fn successor(own: Option<f64>, theirs: &[Option<f64>]) -> Option<usize> {
    let own = own.filter(|own| *own >= SLOW)?;
    let theirs: Vec<f64> =
        theirs.iter().map(|it| it.filter(|it| it * QUICKER <= own)).collect::<Option<_>>()?;
    (0..theirs.len()).min_by(|one, other| theirs[*one].total_cmp(&theirs[*other]))
}

#[cfg(test)]
#[test]
fn the_lead_moves_only_if_both_followers_are_known_to_be_much_quicker() {
    assert_eq!(successor(Some(0.1), &[Some(0.004), Some(0.001)]), Some(1));
    assert_eq!(successor(Some(0.1), &[Some(0.04), Some(0.001)]), None);
    assert_eq!(successor(Some(0.1), &[None, Some(0.001)]), None);
    assert_eq!(successor(Some(0.01), &[Some(0.0001), Some(0.0001)]), None);
    assert_eq!(successor(None, &[Some(0.001), Some(0.001)]), None);
}
