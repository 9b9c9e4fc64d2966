//! How many writers may hold one table's ids at once.
//!
//! A writer that waits for its first id can't lose by that, and is at hand to fill a vacancy. One that waits with an id in
//! hand can lose. So a line is kept no longer than is useful, and no longer than its table can afford to lose.
//!
//! Long waits are no reason to shorten it. In overload all wait long, and a short line then stops for each stalled holder in
//! turn, where a long one waits for many at once (journal/ids-in-overload.md).

use crate::scheduling::tuning::ids::{
    COMMITS_FOR_EACH_DROP, FIRST_WINDOW, HELD_UP_HOLDERS, USUAL_WINDOW, WINDOW_HEADROOM,
};

const MOST_SURPLUS: isize = (USUAL_WINDOW * COMMITS_FOR_EACH_DROP).cast_signed();

pub struct Window {
    /// It falls while holders only queue for something else, and otherwise rises.
    useful: usize,
    /// Commits earn this, and holders that are dropped spend it.
    credit: usize,
    /// By how much the commits have more than paid for the drops. While they have, the window grows as TCP's does in slow start.
    surplus: isize,
}

impl Default for Window {
    fn default() -> Self {
        Self { useful: FIRST_WINDOW, credit: USUAL_WINDOW * COMMITS_FOR_EACH_DROP, surplus: 0 }
    }
}

impl Window {
    pub fn size(&self) -> usize {
        self.useful.min(self.credit / COMMITS_FOR_EACH_DROP).max(1)
    }

    /// A holder has committed from a line of this length.
    pub fn note_commit(&mut self, length: usize, is_too_long: bool) {
        let ample = USUAL_WINDOW.max(length * WINDOW_HEADROOM);
        self.useful = match is_too_long {
            true => (self.useful - 1).max(HELD_UP_HOLDERS),
            false => self.useful + usize::from(self.useful < ample),
        };
        if self.credit < ample * COMMITS_FOR_EACH_DROP {
            self.credit += if self.surplus < 0 { 1 } else { COMMITS_FOR_EACH_DROP };
        }
        self.surplus = MOST_SURPLUS.min(self.surplus + 1);
    }

    /// The line is much longer than is of use.
    pub fn halve(&mut self, least: usize) {
        self.useful = (self.useful / 2).max(least).min(self.useful);
    }

    /// A holder's ids have turned out to be wrong.
    pub fn note_drop(&mut self) {
        self.credit = self.credit.saturating_sub(COMMITS_FOR_EACH_DROP);
        self.surplus = self.surplus.saturating_sub_unsigned(COMMITS_FOR_EACH_DROP);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_often_a_line_is_made_void_few_of_its_attempts_are_lost() {
        for commits_between in [3, 30, 300, 3000] {
            let (mut window, mut dropped) = (Window::default(), 0);
            for commit in 1..=100_000 {
                let length = window.size().min(200);
                window.note_commit(length, false);
                if commit % commits_between == 0 {
                    (1..length).for_each(|_| window.note_drop());
                    dropped += length - 1;
                }
            }
            assert!(dropped < 3000, "{dropped} with {commits_between}");
        }
    }

    #[test]
    fn a_few_drops_after_a_long_calm_do_not_keep_a_line_from_growing() {
        let mut window = Window::default();
        (0..2000).for_each(|_| window.note_commit(4, false));
        (0..10).for_each(|_| window.note_drop());
        (0..200).for_each(|_| window.note_commit(window.size(), false));
        assert!(window.size() >= 200, "{}", window.size());
    }

    #[test]
    fn a_window_closes_while_its_holders_queue_elsewhere_and_opens_once_they_do_not() {
        let mut window = Window::default();
        (0..FIRST_WINDOW).for_each(|_| window.note_commit(window.size(), true));
        assert_eq!(window.size(), HELD_UP_HOLDERS);
        (0..200).for_each(|_| window.note_commit(window.size(), false));
        assert!(window.size() >= 200);
    }
}
