//! Saying that a task's reads of the commit store may wait a moment, so as to share a call with other servers'.

use std::time::Duration;

/// The longest that such a read is kept waiting for that.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_millis(25);

tokio::task_local! {
    static MAY_WAIT: bool;
}

/// Does work for which nobody is waiting. What it reads is as current as ever.
pub async fn unhurried<T>(work: impl Future<Output = T>) -> T {
    unhurried_if(true, work).await
}

/// The same on a condition.
pub async fn unhurried_if<T>(may_wait: bool, work: impl Future<Output = T>) -> T {
    MAY_WAIT.scope(may_wait, work).await
}

pub(crate) fn may_wait() -> bool {
    MAY_WAIT.try_with(|it| *it).unwrap_or(false)
}
