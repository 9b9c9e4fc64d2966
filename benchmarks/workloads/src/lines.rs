//! The requests that are due, and whose database has all of the threads that it may have.
//!
//! With one pool for all, a database that has fallen behind ends up with every thread. The process then stops offering the others'
//! requests, and their figures say nothing about them. A database's reads and its writes each have a line.

use std::collections::{HashMap, VecDeque};
use std::sync::Mutex;

/// A database's number, and whether this is for its writes.
pub(crate) type Line = (usize, bool);

pub(crate) struct Lines<T> {
    most_threads: usize,
    /// How many are being served, and those that wait.
    lines: Mutex<HashMap<Line, (usize, VecDeque<T>)>>,
}

impl<T> Lines<T> {
    pub fn new(most_threads: usize) -> Self {
        Self { most_threads, lines: Mutex::default() }
    }

    /// Gives the request back if this thread is to serve it. The thread must then call [`Self::next`] until that has none.
    pub fn join(&self, line: Line, request: T) -> Option<T> {
        let mut lines = self.lines.lock().expect("no holder panics");
        let (serving, waiting) = lines.entry(line).or_default();
        if *serving == self.most_threads {
            waiting.push_back(request);
            return None;
        }
        *serving += 1;
        Some(request)
    }

    /// The oldest that waits, for a thread that has finished one.
    pub fn next(&self, line: Line) -> Option<T> {
        let mut lines = self.lines.lock().expect("no holder panics");
        let (serving, waiting) = lines.get_mut(&line).expect("the thread has joined it");
        *serving -= usize::from(waiting.is_empty());
        waiting.pop_front()
    }
}

#[cfg(test)]
#[test]
fn a_full_line_keeps_its_requests_in_order_and_holds_up_no_other() {
    let (lines, busy) = (Lines::new(2), (0, true));
    assert_eq!([1, 2, 3, 4].map(|it| lines.join(busy, it)), [Some(1), Some(2), None, None]);
    assert_eq!([lines.join((0, false), 5), lines.join((1, true), 6)], [Some(5), Some(6)]);
    assert_eq!([(); 3].map(|()| lines.next(busy)), [Some(3), Some(4), None]);
    assert_eq!([7, 8].map(|it| lines.join(busy, it)), [Some(7), None]);
}
