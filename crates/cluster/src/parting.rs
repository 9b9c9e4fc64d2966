//! Restarting a voter while another of its group is away.
//!
//! Its disk may have been put back meanwhile, so by the rule of [`crate::rejoin`] it would wait for word of all three.
//! But as it stops, it tells the voter that remains how far its disk reaches. If it comes back with just that, and has
//! not run in between, it has forgotten nothing, and may go on as one that was merely slow.
//!
//! The note is kept in memory, and is void once the voter could have run again:
//!
//! - by this way, since that uses it up;
//! - covered by the other two, since that adds to the log of the one that keeps it;
//! - after a comparison of all three disks, since whoever compares them has it dropped first.
//!
//! It also goes with the process of the voter that keeps it, whose disk may be old in its turn.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::plan::{NodePlan, Role};
use crate::rejoin::Position;
use crate::report;

/// For each of the two steps. The group takes no writes during the second.
const LIMIT: Duration = Duration::from_secs(8);
const RETRY: Duration = Duration::from_millis(100);
/// A busy peer may miss a question.
const MOST_SILENCES: u32 = 3;

/// What a voter leaves with the one that remains.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    name: String,
    position: Position,
    term: u64,
    /// How far the one that remains had got.
    keeper: Position,
}

/// For a voter that is about to stop, the one that would be left alone, if the two have a majority now.
pub async fn sole_peer(node: &Node) -> Option<&NodePlan> {
    let find = async {
        let mut silences = 0;
        while silences < MOST_SILENCES {
            let settled = node.plan.peers(&node.me).zip(node.ask_if_peers_are_settled().await);
            let peers: Vec<_> = settled.filter_map(|(peer, settled)| settled.ok()?.then_some(peer)).collect();
            match peers[..] {
                [] => silences += 1,
                [peer] if node.trouble().await.is_none() => return Some(peer),
                [_] => sleep(RETRY).await,
                _ => break,
            }
        }
        None
    };
    // A note on the same machine would not outlast this supervisor.
    let is_apart = node.plan.peers(&node.me).all(|peer| peer.machine != node.me.machine);
    let is_voting =
        node.me.role.votes() && node.state.borrow().settled && !node.plan.is_retired(node.me.machine);
    if is_voting && is_apart { timeout(LIMIT, find).await.ok()? } else { None }
}

/// For that voter, once it has stopped.
pub async fn leave_note(node: &Node, peer: &NodePlan) -> Result<()> {
    let leave = async {
        // It gives no word of its disk until it has noticed that it no longer leads.
        let theirs = loop {
            match report::replica_position(&node.links, peer).await {
                Ok(theirs) => break theirs.disk,
                Err(_) => sleep(RETRY).await,
            }
        };
        let mine = node.replica_position().await?.disk;
        ensure!(!mine.has_gap() && mine.has_commits_of(&theirs), "its disk lacks commits");
        let (name, keeper) = (node.me.name.clone(), progress(node, theirs.position));
        let note = Note { name, position: mine.position, term: mine.term, keeper };
        report::keep_note(&node.links, peer, Some(note)).await
    };
    timeout(LIMIT, leave).await.with_context(|| format!("there is no word of {}", peer.name))?
}

/// The remaining voter's part in that.
pub fn keep_note(node: &Node, note: Option<Note>) {
    node.state.send_modify(|state| state.note = note.filter(|_| state.settled));
}

/// The note that a voter has left with this one, unless it is void.
pub async fn find_note(node: &Node, name: &str, use_up: bool) -> Result<Option<Note>> {
    let is_left = |note: &Note| note.name == name;
    if !node.state.borrow().note.as_ref().is_some_and(is_left) {
        return Ok(None);
    }
    let now = progress(node, node.replica_position().await?.disk.position);
    let mut note = None;
    node.state.send_modify(|state| note = if use_up { state.note.take() } else { state.note.clone() });
    Ok(note.filter(|note| is_left(note) && note.keeper == now))
}

/// The term of a stopped voter, if a peer's note shows that it has forgotten nothing. The others must know that it
/// means to start before the note is used up, or one of them might start on the grounds that it does not run.
pub async fn term_if_unchanged(node: &Node, peer: &NodePlan) -> Option<u64> {
    let use_up = node.state.borrow().admitted;
    let note = report::find_note(&node.links, peer, &node.me, use_up).await.ok()??;
    let me = node.replica_position().await.ok()?;
    let is_unchanged = (me.disk.position, me.disk.term) == (note.position, note.term);
    let is_sound = !me.is_damaged() && !me.lineage.is_misplaced();
    (is_unchanged && is_sound && note.position > Position::Founding).then_some(note.term)
}

/// A monitor that is left alone may still propose one change, which shows nothing.
fn progress(node: &Node, position: Position) -> Position {
    match position {
        Position::At(committed, _) if node.me.role == Role::Mon => Position::At(committed, committed),
        position => position,
    }
}
