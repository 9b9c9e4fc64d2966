//! Showing a supervisor that no thread on a request's path is stuck.
//!
//! A connection to the clients' port tries only the one reactor that it is given. This socket answers a
//! connection with a byte once every reactor and the shared runtime have had a turn, and the chores are running.
//! It waits for no store and in no queue of transactions, so a server that is overloaded or cut off still answers.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::UnixListener;
use tokio::time::sleep;

use super::ReactorThreads;
use crate::node::Node;

/// Answers until it is cancelled.
pub async fn answer_probes(listener: UnixListener, reactors: ReactorThreads, node: Arc<Node>) {
    loop {
        let Ok((mut socket, _)) = listener.accept().await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        reactors.visit_all().await;
        // Requests take the same locks to find their database.
        drop(node.owners.lively_entries());
        node.see_chores_run().await;
        // The supervisor may have stopped waiting.
        let _ = socket.write_all(b"\n").await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;
    use crate::node::tests::start_with_database;

    #[tokio::test(start_paused = true)]
    async fn a_server_whose_chores_are_stuck_gives_no_sign_of_life() {
        let ((node, _), spell) = (start_with_database().await, Duration::from_secs(10));
        let mut chores = Box::pin(node.clone().keep_house());
        for _ in 0..2 {
            timeout(spell, &mut chores).await.unwrap_err();
            timeout(spell, node.see_chores_run()).await.unwrap();
            sleep(spell).await;
            timeout(spell, node.see_chores_run()).await.unwrap_err();
        }
    }
}
