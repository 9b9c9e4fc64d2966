//! Keeping Go's monitor thread from waking thousands of times a second.
//!
//! After each `fsync` it goes back to looking round every 20 µs. On a small machine that is a sixth of etcd's processor time, and
//! interrupts the threads that carry a write. All that it finds can wait. journal/the-logs-write.md has the figures.

use std::convert::Infallible;
use std::time::Duration;
use std::{fs, io};

use crate::node::Node;

/// By how much the kernel may prolong its sleeps.
const SLACK: Duration = Duration::from_millis(2);

/// Runs beside one process of a member. Without `CAP_SYS_NICE` it changes nothing.
pub async fn keep_calm(node: &Node) -> Infallible {
    // Until it has answered, the process may not be etcd yet.
    let pid = node.state.subscribe().wait_for(|it| it.settled).await.ok().and_then(|it| it.pid);
    if let Some(Err(why)) = pid.filter(|_| super::has_few_cores()).map(calm) {
        tracing::debug!("the monitor thread of {} is left as it is: {why}", node.me.name);
    }
    std::future::pending().await
}

/// Threads are listed in the order of their start, and Go starts this one first.
fn calm(pid: u32) -> io::Result<()> {
    let thread = fs::read_dir(format!("/proc/{pid}/task"))?.nth(1).ok_or(io::ErrorKind::NotFound)??;
    fs::write(format!("/proc/{}/timerslack_ns", thread.file_name().display()), SLACK.as_nanos().to_string())
}
