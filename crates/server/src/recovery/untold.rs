//! Keeping what a recovery has lost until a command has said so, since the one that found it may be killed.

use pagefold_format::DatabaseId;
use pagefold_protocol::Refusal;
use pagefold_protocol::recovery::Untold;

use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;

const IN_AN_ANSWER: usize = 64;

fn key(first: &Group, database: DatabaseId) -> Key<'_, Untold> {
    Key::new(&first.records, format!("untold/{database}"))
}

pub async fn list(first: &Group, after: DatabaseId) -> Result<Vec<Untold>, Refusal> {
    key(first, after).following(IN_AN_ANSWER).await
}

pub async fn set(first: &Group, untold: &Untold) -> Result<(), Refusal> {
    key(first, untold.database).set(Some(untold).filter(|it| !it.problems.is_empty())).await
}

pub async fn add(first: &Group, database: DatabaseId, problem: String) -> Result<(), Refusal> {
    let mut problems = key(first, database).get().await?.map(|it| it.problems).unwrap_or_default();
    if !problems.contains(&problem) {
        problems.push(problem);
    }
    set(first, &Untold { database, problems }).await
}
