//! Giving out the seats of each class's window.

use std::time::Instant;

use pagefold_format::PageNo;

use super::window::Window;
use super::writer::Place;
use super::{HEAD_START, Scheduler, WriterId};

/// Classes are roots of trees, so only a hostile client would name more.
const MOST_CLASSES: usize = 4096;

impl Scheduler {
    /// A writer asks for a seat in its class's window, before its first read.
    pub fn admit(&mut self, id: WriterId, class: PageNo, losses: u8, now: Instant) {
        // One who is alone or holds a page can't wait for a seat: those who have them may be waiting for it.
        let is_exempt = self.is_sole(id) || self.lease.is_zero();
        let writer = self.writer(id, losses, now);
        let needs_seat = writer.seat.is_none() && writer.intents.is_empty() && !is_exempt;
        match self.window(class).filter(|_| needs_seat) {
            Some(window) => {
                window.line.join(id, now, HEAD_START * 10 * losses.into());
                self.wait(id, Place::Window(class), now);
                self.fill_window(class, now);
            }
            None => self.wake(id, now),
        }
    }

    pub(super) fn window(&mut self, class: PageNo) -> Option<&mut Window> {
        let has_room = self.windows.len() < MOST_CLASSES || self.windows.contains_key(&class);
        has_room.then(|| self.windows.entry(class).or_default())
    }

    pub(super) fn seat(&mut self, id: WriterId, class: PageNo) {
        if let Some(window) = self.window(class) {
            window.enter();
            self.writers.entry(id).and_modify(|writer| writer.seat = Some(class));
        }
    }

    pub(super) fn unseat(&mut self, id: WriterId, has_lost: bool, now: Instant) {
        let Some(class) = self.writers.get_mut(&id).and_then(|writer| writer.seat.take()) else { return };
        let window = self.windows.entry(class).or_default();
        window.learn(has_lost, &mut self.losses);
        window.exit();
        self.fill_window(class, now);
    }

    fn fill_window(&mut self, class: PageNo, now: Instant) {
        while let Some(id) = self.windows.get_mut(&class).and_then(Window::next) {
            self.seat(id, class);
            self.wake(id, now);
        }
    }
}
