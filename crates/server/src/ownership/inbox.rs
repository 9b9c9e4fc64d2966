//! Letters to a server, in its home group. Servers send each other no messages, so each looks there twice a second.

use std::sync::Arc;
use std::time::Duration;

use pagefold_access::Access;
use pagefold_format::DatabaseId;
use pagefold_protocol::Refusal;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::planner::Successor;
use super::relays::relay_while_named;
use super::standby::Duty;
use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;
use crate::node::Node;
use crate::peers::members::position;
use crate::placement::Task;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const LETTERS_AT_ONCE: usize = 64;

/// A later letter about the same database replaces it, unless just one of the two is for a relay.
#[derive(Serialize, Deserialize)]
pub struct Letter {
    database: DatabaseId,
    /// Version 4 neither writes nor reads this, and takes each letter for an invitation.
    #[serde(deserialize_with = "pagefold_protocol::recovery::if_sent")]
    subject: Option<Subject>,
}

#[derive(Serialize, Deserialize)]
pub enum Subject {
    /// From the database's owner, to the server that is to stand by.
    Invitation(Duty),
    /// From the planner to the owner, with the other server that it concerns.
    Order { task: Task, address: String, home: u16 },
    /// From the database's owner, to a server that its roster names.
    Relay,
}

/// A server's letter about a database, or the prefix of all its letters.
fn key<'a>(home: &'a Group, server: &str, letter: Option<&Letter>) -> Key<'a, Letter> {
    let rest = match letter {
        Some(Letter { database, subject: Some(Subject::Relay) }) => format!("{database}/relay"),
        Some(Letter { database, .. }) => database.to_string(),
        None => String::new(),
    };
    Key::new(&home.records, format!("invite/{:016x}/{rest}", position(server)))
}

pub async fn send(to: &Successor, database: DatabaseId, subject: Subject) -> Result<(), Refusal> {
    let letter = Letter { database, subject: Some(subject) };
    key(&to.home, &to.address, Some(&letter)).set(Some(&letter)).await
}

/// Does what a server's letters say, until it is cancelled.
pub async fn keep_reading(node: &Arc<Node>) {
    let mut tasks = JoinSet::new();
    loop {
        sleep(LOOK_EVERY).await;
        while tasks.try_join_next().is_some() {}
        if node.planner.has_fast_failover()
            && node.owners.accepting().is_ok()
            && let Err(refusal) = read(node, &mut tasks).await
        {
            tracing::debug!(%refusal, "could not look for invitations and orders");
        }
    }
}

async fn read(node: &Arc<Node>, tasks: &mut JoinSet<()>) -> Result<(), Refusal> {
    let all = key(&node.members.home, &node.address, None);
    for letter in all.following_within(&all, LETTERS_AT_ONCE).await? {
        key(&node.members.home, &node.address, Some(&letter)).set(None).await?;
        let (Letter { database, subject }, node) = (letter, node.clone());
        tasks.spawn(async move {
            match subject.unwrap_or(Subject::Invitation(Duty::Succeed)) {
                Subject::Invitation(duty) => {
                    // Clients find it sooner so. And none may come for a long time, while only an owner folds.
                    if let Some(failed) = node.standbys.stand_by(database, duty).await {
                        _ = Box::pin(node.route(database, failed, false, Access::Admin)).await;
                        node.standbys.forget(database);
                    }
                }
                Subject::Relay => Box::pin(relay_while_named(&node, database)).await,
                Subject::Order { task, address, home } => {
                    let Some(home) = node.groups.numbered(home) else { return };
                    Box::pin(node.handovers.obey(database, task, Successor { address, home })).await;
                }
            }
        });
    }
    Ok(())
}
