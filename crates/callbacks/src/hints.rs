//! What SQLite says of itself, other than through the file.
//!
//! These signals tell the tracker when it is worth trying rows. If one of them is wrong, that must cost no more than an
//! attempt, apart from the few cases that design/rows.md lists as trusted. To show it,
//! `PRAGMA pagefold_falsify_hints = SEED` has a connection drop, repeat and falsify one kind of them at random in each
//! transaction, and the serial replay runs under that.

use fastrand::Rng;

use crate::{Event, HostView, StatementView};

/// While a kind of hint is being falsified, one in so many is wrong.
const ONE_IN: u32 = 4;

/// Far more pages than a statement that goes as rows can use.
const LEAP: u32 = 1 << 24;

/// The tracker's only way to these signals.
#[derive(Default)]
pub struct Hints {
    falsifier: Option<Falsifier>,
    /// SQLite's counts at the last look, and how often one of them has been found to have fallen.
    hits_and_misses: [u32; 2],
    falls: u32,
}

struct Falsifier {
    rng: Rng,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Events,
    Verbs,
    Steps,
    PageAccesses,
    CacheSize,
    Changes,
}

impl Hints {
    /// Starts to falsify them.
    pub fn falsify(&mut self, seed: u64) {
        self.falsifier = Some(Falsifier { rng: Rng::with_seed(seed), kind: Kind::Events });
    }

    /// A transaction has ended, so the next may have another kind of hint wrong.
    pub fn shuffle(&mut self) {
        use Kind::*;
        if let Some(Falsifier { rng, kind }) = &mut self.falsifier {
            *kind = rng
                .choice([Events, Events, Verbs, Steps, PageAccesses, CacheSize, Changes])
                .unwrap_or(Events);
        }
    }

    /// What is heard of an event of the trace callback.
    pub fn events(&mut self, event: Event) -> [Option<Event>; 2] {
        match self.lie(Kind::Events).map(|rng| rng.u32(..4)) {
            None => [Some(event), None],
            Some(0) => [Some(event); 2],
            Some(1) => [self.pick([Event::Start, Event::NestedStart, Event::End]), None],
            Some(_) => [None; 2],
        }
    }

    /// A statement's first word.
    pub fn verb<'a>(&mut self, statement: impl StatementView<'a>) -> Option<&'a [u8]> {
        match self.lie(Kind::Verbs) {
            Some(_) => self.pick([&b"select"[..], b"update", b"savepoint", b"rollback"]),
            None => statement.verb(),
        }
    }

    /// A statement's count of opcodes.
    pub fn steps<'a>(&mut self, statement: impl StatementView<'a>) -> u32 {
        statement.steps().wrapping_add_signed(self.lie(Kind::Steps).map_or(0, |rng| rng.i32(-3..=3)))
    }

    /// The connection's count of the times that it has used a page. It leaps if SQLite's statistics have been reset
    /// since the last look, so that later uses can't make up the old number.
    pub fn page_accesses(&mut self, host: &impl HostView) -> u32 {
        let [hits, misses] = host.hits_and_misses();
        let [hits_before, misses_before] = std::mem::replace(&mut self.hits_and_misses, [hits, misses]);
        self.falls = self.falls.wrapping_add((hits < hits_before || misses < misses_before).into());
        hits.wrapping_add(misses)
            .wrapping_add(self.falls.wrapping_mul(LEAP))
            .wrapping_add_signed(self.lie(Kind::PageAccesses).map_or(0, |rng| rng.i32(-3..=3)))
    }

    /// Whether the connection's caches take the memory that they did when they were empty.
    pub fn is_cache_empty(&mut self, host: &impl HostView, size_when_empty: i32) -> bool {
        self.lie(Kind::CacheSize).map_or_else(|| host.cache_size() == size_when_empty, Rng::bool)
    }

    /// Whether a change is to fall off the list, as if a statement's pages had been misread.
    pub fn loses_a_change(&mut self) -> bool {
        self.lie(Kind::Changes).is_some()
    }

    fn lie(&mut self, about: Kind) -> Option<&mut Rng> {
        let Falsifier { rng, kind } = self.falsifier.as_mut()?;
        (*kind == about && rng.u32(..ONE_IN) == 0).then_some(rng)
    }

    fn pick<T, const N: usize>(&mut self, choices: [T; N]) -> Option<T> {
        self.falsifier.as_mut()?.rng.choice(choices)
    }
}
