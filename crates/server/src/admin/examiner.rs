//! A server's part in `pagefold doctor`. Only whoever starts it knows its files and its stores' addresses.

use std::time::UNIX_EPOCH;

use futures::future::BoxFuture;
use pagefold_format::Timestamp;
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::{Answer, NodeStatus};

/// Checks what a server runs on.
pub struct Examiner {
    /// What was found as it started, for `status` to repeat.
    pub warning: Option<String>,
    /// Runs the checks, and those of the stores too if it is given true.
    pub examine: Box<dyn Fn(bool) -> BoxFuture<'static, Vec<NodeStatus>> + Send + Sync>,
}

pub async fn answer(examiner: Option<&Examiner>, with_stores: bool) -> Result<Answer, Refusal> {
    let examiner = examiner.ok_or_else(|| Refusal::Later("it is starting".into()))?;
    let date = Timestamp(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
    Ok(Answer::Examined(date, (examiner.examine)(with_stores).await))
}
