//! Saying how soon a task's calls of the commit store are needed, so that a funnel knows which may wait to share a call.

use std::time::Duration;

/// The longest that an unhurried read is kept waiting for that.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_millis(25);

/// A funnel is told this as a number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Haste {
    Usual,
    Unhurried,
    Pressing,
}

tokio::task_local! {
    static HASTE: Haste;
    static LOOKUP: ();
}

/// Does reads that any number of clients can ask for. They wait in a line of their own, and so delay no takeover.
pub async fn as_lookup<T>(work: impl Future<Output = T>) -> T {
    LOOKUP.scope((), work).await
}

pub(crate) fn is_lookup() -> bool {
    LOOKUP.try_with(|()| ()).is_ok()
}

/// Does work for which nobody is waiting. What it reads is as current as ever.
pub async fn unhurried<T>(work: impl Future<Output = T>) -> T {
    unhurried_if(true, work).await
}

/// The same on a condition.
pub async fn unhurried_if<T>(may_wait: bool, work: impl Future<Output = T>) -> T {
    HASTE.scope(if may_wait { Haste::Unhurried } else { Haste::Usual }, work).await
}

/// Does work whose writes, if it `is_pressing`, set the pace of a very busy database. Other servers' writes then go along with them.
pub async fn pressing_if<T>(is_pressing: bool, work: impl Future<Output = T>) -> T {
    HASTE.scope(if is_pressing { Haste::Pressing } else { Haste::Usual }, work).await
}

impl Haste {
    pub fn of_this_task() -> Self {
        HASTE.try_with(|it| *it).unwrap_or(Self::Usual)
    }

    pub fn numbered(number: Option<u64>) -> Self {
        [Self::Unhurried, Self::Pressing]
            .into_iter()
            .find(|it| Some(*it as u64) == number)
            .unwrap_or(Self::Usual)
    }
}
