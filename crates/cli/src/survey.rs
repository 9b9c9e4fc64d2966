//! Asking many databases one question, several at a time, and taking their answers in order.

use std::collections::VecDeque;
use std::thread;

use pagefold_client::Name;

use crate::output;

/// A small question is mostly waiting for round trips.
pub const JOBS: u8 = 16;

/// No more than `jobs` answers are held at once. An error of `take` ends it.
pub fn run<T: Send>(
    names: &[Name],
    jobs: u8,
    ask: impl Fn(&Name) -> T + Sync,
    mut take: impl FnMut(&Name, T) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (bar, mut waiting) = (output::database_progress(names.len()), names.iter());
    thread::scope(|scope| {
        let mut asking = VecDeque::new();
        for name in names {
            let more = waiting.by_ref().take(usize::from(jobs) - asking.len());
            asking.extend(more.map(|name| scope.spawn(|| ask(name))));
            let answer = asking.pop_front().expect("it has been asked").join();
            bar.inc(1);
            bar.suspend(|| take(name, answer.unwrap_or_else(|panic| std::panic::resume_unwind(panic))))?;
        }
        Ok(())
    })
}

/// All the answers.
pub fn collect<T: Send>(names: &[Name], ask: impl Fn(&Name) -> T + Sync) -> Vec<T> {
    let mut answers = Vec::with_capacity(names.len());
    let keep = |_: &Name, answer| {
        answers.push(answer);
        Ok(())
    };
    run(names, JOBS, ask, keep).expect("keeping an answer does not fail");
    answers
}
