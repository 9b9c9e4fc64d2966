//! Telling whether a store may still carry out a put after the call has ended, in success or not.

use std::cell::Cell;

tokio::task_local! {
    static UNANSWERED: Cell<u32>;
}

/// Does puts, and says whether any attempt at one was sent and never answered. Its object may then appear at any time, even
/// after a later attempt has stored it and it has been deleted.
pub async fn watch_puts<T>(puts: impl Future<Output = T>) -> (T, bool) {
    UNANSWERED.scope(Cell::new(0), async { (puts.await, UNANSWERED.with(Cell::get) > 0) }).await
}

/// Makes one attempt. It stays unanswered if it is dropped, or has an outcome that is not `is_final`.
pub(crate) async fn attempt<T>(request: impl Future<Output = T>, is_final: impl Fn(&T) -> bool) -> T {
    _ = UNANSWERED.try_with(|it| it.set(it.get() + 1));
    let outcome = request.await;
    _ = UNANSWERED.try_with(|it| it.set(it.get() - u32::from(is_final(&outcome))));
    outcome
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_later_answer_does_not_make_up_for_an_attempt_that_had_none() {
        let answered = |is_final| attempt(ready(is_final), |it| *it);
        assert!(!watch_puts(answered(true)).await.1);
        assert!(watch_puts(async { (answered(false).await, answered(true).await) }).await.1);
        assert!(watch_puts(async { attempt(pending::<()>(), |()| true).now_or_never() }).await.1);
    }
}
