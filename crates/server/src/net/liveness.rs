//! Showing a supervisor that no thread on a request's path is stuck.
//!
//! A connection to the clients' port tries only the one reactor that it is given. This socket answers a
//! connection with a byte once every reactor and the shared runtime have had a turn. It waits for no store and
//! in no queue of transactions, so a server that is overloaded or cut off still answers.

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
        // The supervisor may have stopped waiting.
        let _ = socket.write_all(b"\n").await;
    }
}
