//! Whose turn it is. All of this is advice: it avoids work that would be wasted, and decides nothing.
//! Losing all of it costs only conflicts.
//!
//! A writer can wait at three places. At the *door*, while another has the database to itself. At its class's
//! *window*, before it has read anything that can go stale. And for an *intent*, the exclusive use of a leaf,
//! which passes on when the holder's commit is durable. Whoever falls silent for a lease loses all three.

mod door;
mod gates;
mod heat;
mod intents;
mod line;
mod trees;
mod window;
mod writer;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::{PageNo, Version};
use pagefold_protocol::transaction::{Advice, Route, TreeReport};

use self::gates::Gates;
use self::heat::Heat;
use self::intents::Intents;
use self::trees::Trees;
use self::window::{LossRate, Window};
use self::writer::{Place, State, Writer};

/// The database counts as contended for this long after two writers overlap.
const CONTENTION_MEMORY: Duration = Duration::from_secs(2);
/// A leaf that has not been written for this long is unlikely to be written in the next moment.
const RECENT: Duration = Duration::from_millis(500);
/// The head start in a line for each loss, and for holding a page that others may be waiting for.
const HEAD_START: Duration = Duration::from_millis(100);
/// Classes are roots of trees, so only a hostile client would name more.
const MOST_CLASSES: usize = 4096;

/// One connection of one client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct WriterId {
    /// The client's link to this server.
    pub link: u64,
    /// The client's number for the connection.
    pub handle: u32,
}

/// The turns of one database's writers.
#[derive(Default)]
pub struct Scheduler {
    /// How long a writer may be silent. If that is no time at all, nobody holds anything or waits for anyone.
    lease: Duration,
    writers: HashMap<WriterId, Writer>,
    /// Those whose wait is over.
    ready: VecDeque<WriterId>,
    /// Who waits at the door, and whether to be alone.
    door: VecDeque<(WriterId, bool)>,
    sole: Option<WriterId>,
    windows: HashMap<PageNo, Window>,
    losses: LossRate,
    intents: Intents,
    gates: Gates,
    /// Interior pages in which a commit that is not yet durable has changed an entry.
    shaken: Vec<(Version, PageNo)>,
    heat: Heat,
    trees: Trees,
    last_overlap: Option<Instant>,
    /// Those that are `Saving`, and those that wait at `Place::Log`.
    at_log: Vec<WriterId>,
    /// The saved versions of one to two `RECENT` ago and of up to one ago, and when the second was taken.
    marks: [Version; 2],
    marked: Option<Instant>,
    /// How many pages a commit usually allocates.
    growth: f32,
}

impl Scheduler {
    pub fn new(lease: Duration) -> Self {
        Self { lease, ..Self::default() }
    }

    /// The next writer that may go on.
    pub fn next_ready(&mut self) -> Option<WriterId> {
        self.ready.pop_front()
    }

    pub fn expect_company(&mut self, now: Instant) {
        self.last_overlap = Some(now);
    }

    /// Whether nobody is writing.
    pub fn is_idle(&self) -> bool {
        self.writers.is_empty()
    }

    pub fn is_sole(&self, id: WriterId) -> bool {
        self.sole == Some(id)
    }

    /// Whether a writer holds the page that is holding the database back.
    pub fn is_awaited(&self, id: WriterId) -> bool {
        self.writers
            .get(&id)
            .is_some_and(|writer| writer.intents.iter().any(|page| self.intents.is_bottleneck(*page)))
    }

    /// What a writer that has passed the door should do, if it has company.
    pub fn advice(&self, id: WriterId, now: Instant) -> Option<Advice> {
        let is_contended = self.last_overlap.is_some_and(|at| now < at + CONTENTION_MEMORY);
        (is_contended && !self.is_sole(id)).then(|| Advice {
            // Enough for what a few thousand commits allocate while this writer waits.
            headroom: 256 + (4096.0 * self.growth).min(65_536.0) as u32,
            recent: self.marks[0],
            crowded: self
                .windows
                .iter()
                .filter(|(_, w)| w.is_crowded(self.writers.len()))
                .map(|(class, _)| *class)
                .collect(),
            gates: self.gates(),
        })
    }

    /// The interior pages that a writer should claim before it reads them.
    pub fn gates(&self) -> Vec<PageNo> {
        self.gates.pages().chain(self.shaken.iter().map(|(_, page)| *page)).collect()
    }

    /// The pages to hand over along with one that is claimed.
    pub fn companions(&self, page: PageNo) -> &[PageNo] {
        self.intents.companions(page)
    }

    /// Whether whoever reads this interior page before the log catches up is sure to lose.
    pub fn is_shaken(&self, page: PageNo) -> bool {
        self.shaken.iter().any(|(_, shaken)| *shaken == page)
    }

    /// Notes that a commit which is not yet durable has changed an entry in an interior page.
    pub fn shake(&mut self, page: PageNo, version: Version) {
        self.shaken.push((version, page));
    }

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

    /// A writer is about to read a page.
    pub fn claim(
        &mut self,
        id: WriterId,
        class: PageNo,
        losses: u8,
        route: Route,
        is_leaf: bool,
        now: Instant,
    ) {
        let Route { page, tree, parent, is_last_child } = route;
        // One who started without asking is counted in if there is room. It's too late to make it wait.
        if self.writer(id, losses, now).seat.is_none() && self.window(class).is_some_and(|it| it.has_room()) {
            self.seat(id, class);
        }
        if is_leaf {
            self.writer(id, losses, now).leaves.push((page, tree));
            parent.inspect(|parent| self.gates.passed(*parent, is_last_child));
        }
        let is_worth_holding =
            if is_leaf { losses > 0 || self.trees.is_written(tree) } else { self.gates.contains(page) };
        if !is_worth_holding || self.is_sole(id) || self.lease.is_zero() {
            return self.wake(id, now);
        }
        match self.intents.holder(page) {
            None => {
                self.intents.take(page, id);
                self.writer(id, losses, now).intents.push(page);
                self.wake(id, now);
            }
            // One of a cycle has to lose. Letting this one go on leaves that to validation.
            Some(holder) if self.waits_for(holder, id) => self.wake(id, now),
            Some(_) => {
                let holds = !self.writer(id, losses, now).intents.is_empty();
                self.intents.queue(page, id, now, HEAD_START * (u32::from(losses) + u32::from(holds)));
                self.wait(id, Place::Intent { page, tree }, now);
                let appends_under = if is_leaf {
                    parent.filter(|_| is_last_child)
                } else {
                    Some(page).filter(|gate| self.gates.is_for_appends(*gate))
                };
                if let Some(parent) = appends_under {
                    self.gates.waited(parent, now);
                }
            }
        }
    }

    /// As [`Scheduler::claim`], for a writer that will not wait. Says whether it may read the leaves.
    pub fn take_if_free(&mut self, id: WriterId, leaves: &[(PageNo, PageNo)]) -> bool {
        let is_free = leaves.iter().all(|(leaf, _)| self.intents.holder(*leaf).is_none());
        let Some(writer) = self.writers.get_mut(&id).filter(|_| is_free) else { return false };
        for &(leaf, tree) in leaves {
            writer.leaves.push((leaf, tree));
            if (writer.losses > 0 || self.trees.is_written(tree)) && !self.lease.is_zero() {
                self.intents.take(leaf, id);
                writer.intents.push(leaf);
            }
        }
        true
    }

    /// A writer can't go on until more of the log is durable.
    pub fn await_log(&mut self, id: WriterId, now: Instant) {
        self.wait(id, Place::Log, now);
        self.at_log.push(id);
    }

    /// Looks at a page that a writer is about to commit. If it is a leaf that would be better as two, says
    /// which tree it is in, and where to cut it.
    pub fn suggest_cut(
        &mut self,
        id: WriterId,
        page: PageNo,
        before: &[u8],
        after: &[u8],
    ) -> Option<(PageNo, usize)> {
        if !self.intents.is_bottleneck(page) {
            self.heat.calm(page);
            return None;
        }
        let (_, tree) = self.writers.get(&id)?.leaves.iter().find(|(leaf, _)| *leaf == page)?;
        Some((*tree, self.heat.contended(page, before, after)?))
    }

    /// A writer's commit has a version. It keeps its intents until that is durable.
    pub fn sequenced(
        &mut self,
        id: WriterId,
        version: Version,
        wrote: &[PageNo],
        new_pages: u64,
        now: Instant,
    ) {
        self.growth += (new_pages as f32 - self.growth) / 256.0;
        let Some(writer) = self.writers.get_mut(&id) else { return };
        for page in &writer.intents {
            self.intents.wrote(*page, wrote);
            // Its last leaf was handed over with it, and so was not claimed.
            if !self.intents.companions(*page).is_empty() {
                self.gates.passed(*page, true);
            }
        }
        for (page, tree) in writer.leaves.drain(..) {
            self.trees.claimed(tree, wrote.contains(&page));
        }
        self.set_state(id, State::Saving(version));
        self.at_log.push(id);
        self.unseat(id, false, now);
    }

    /// Every version up to this one is durable.
    pub fn saved(&mut self, saved: Version, now: Instant) {
        if self.marked.is_none_or(|marked| now > marked + RECENT) {
            (self.marks, self.marked) = ([self.marks[1], saved], Some(now));
        }
        self.shaken.retain(|(version, _)| *version > saved);
        for id in std::mem::take(&mut self.at_log) {
            match self.writers.get(&id).map(|writer| writer.state) {
                Some(State::Saving(version)) if version <= saved => self.end(id, now),
                Some(State::Saving(_)) => self.at_log.push(id),
                Some(State::Waiting { at: Place::Log, .. }) => self.wake(id, now),
                _ => {}
            }
        }
    }

    /// A writer shows that it is still at work.
    pub fn renew(&mut self, id: WriterId, now: Instant) {
        if let Some(Writer { state: State::Running { heard }, .. }) = self.writers.get_mut(&id) {
            *heard = now;
        }
    }

    /// A writer has lost, because this page changed under it.
    pub fn lose(&mut self, id: WriterId, page: PageNo, now: Instant) {
        // Fewer writers at a time would not have helped against a change of schema.
        let counts = page != PageNo::FIRST;
        let window = self.writers.get(&id).and_then(|writer| self.windows.get(&writer.seat?));
        if counts && window.is_some_and(|window| window.is_beaten(&self.losses)) {
            self.gates.blamed(page, now);
        }
        self.forget(id, counts, now);
    }

    /// A writer has committed, rolled back or gone away.
    pub fn end(&mut self, id: WriterId, now: Instant) {
        self.forget(id, false, now);
    }

    /// Passes on all that a writer held.
    fn forget(&mut self, id: WriterId, has_lost: bool, now: Instant) {
        let Some(state) = self.writers.get(&id).map(|writer| writer.state) else { return };
        if let State::Waiting { at, .. } = state {
            match at {
                Place::Door => self.door.retain(|(other, _)| *other != id),
                Place::Window(class) => self.windows.entry(class).or_default().line.leave(id),
                Place::Intent { page, .. } => self.intents.leave(page, id),
                Place::Exit | Place::Log => {}
            }
        }
        self.set_state(id, State::Running { heard: now });
        self.unseat(id, has_lost, now);
        self.ready.retain(|other| *other != id);
        for page in self.writers.remove(&id).map(|writer| writer.intents).unwrap_or_default() {
            self.pass_on(page, now);
        }
        if self.sole.take_if(|sole| *sole == id).is_some() {
            for id in self.find(|_, writer| matches!(writer.state, State::Waiting { at: Place::Exit, .. })) {
                self.wake(id, now);
            }
        }
        self.open_door(now);
    }

    /// Ends the leases that have run out.
    pub fn tick(&mut self, now: Instant) {
        for id in self.find(|id, writer| writer.has_lapsed(self.lease, self.is_sole(id), now)) {
            self.end(id, now);
        }
        self.open_door(now);
        self.gates.expire(now);
    }

    /// The writers that came over one link.
    pub fn writers_of(&self, link: u64) -> Vec<WriterId> {
        self.find(|id, _| id.link == link)
    }

    /// Notes the tree that a client blames for a conflict.
    pub fn blame(&mut self, tree: PageNo) {
        self.trees.lost(tree);
    }

    /// The waits and conflicts of each tree so far.
    pub fn report(&self) -> Vec<TreeReport> {
        self.trees.report()
    }

    fn writer(&mut self, id: WriterId, losses: u8, now: Instant) -> &mut Writer {
        if self.writers.len() > usize::from(self.writers.contains_key(&id)) {
            self.last_overlap = Some(now);
        }
        self.writers.entry(id).or_insert_with(|| Writer {
            losses,
            since: now,
            state: State::Running { heard: now },
            seat: None,
            intents: Vec::new(),
            leaves: Vec::new(),
        })
    }

    fn find(&self, test: impl Fn(WriterId, &Writer) -> bool) -> Vec<WriterId> {
        self.writers.iter().filter(|(id, writer)| test(**id, writer)).map(|(id, _)| *id).collect()
    }

    fn wait(&mut self, id: WriterId, at: Place, now: Instant) {
        self.set_state(id, State::Waiting { at, since: now });
    }

    fn wake(&mut self, id: WriterId, now: Instant) {
        let Some(writer) = self.writers.get_mut(&id) else { return };
        if let State::Waiting { at, since } = writer.state {
            // Time spent waiting doesn't count against a writer.
            writer.since += now - since;
            if let Place::Intent { page, tree } = at {
                self.trees.waited(tree, now - since, self.gates.is_for_appends(page));
            }
            self.set_state(id, State::Running { heard: now });
        }
        self.renew(id, now);
        self.ready.push_back(id);
    }

    /// The one place where a writer's state changes, so that the count of the blocked stays true.
    fn set_state(&mut self, id: WriterId, state: State) {
        let Some(writer) = self.writers.get_mut(&id) else { return };
        let is_blocked = |state| matches!(state, State::Waiting { at: Place::Intent { .. }, .. });
        if let Some(window) = writer.seat.and_then(|class| self.windows.get_mut(&class)) {
            window.blocked =
                window.blocked + usize::from(is_blocked(state)) - usize::from(is_blocked(writer.state));
        }
        writer.state = state;
    }

    fn window(&mut self, class: PageNo) -> Option<&mut Window> {
        let has_room = self.windows.len() < MOST_CLASSES || self.windows.contains_key(&class);
        has_room.then(|| self.windows.entry(class).or_default())
    }

    fn seat(&mut self, id: WriterId, class: PageNo) {
        if let Some(window) = self.window(class) {
            window.enter();
            self.writers.entry(id).and_modify(|writer| writer.seat = Some(class));
        }
    }

    fn unseat(&mut self, id: WriterId, has_lost: bool, now: Instant) {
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

    fn pass_on(&mut self, page: PageNo, now: Instant) {
        let Some(id) = self.intents.pass_on(page) else { return };
        self.wake(id, now);
        self.writers.entry(id).and_modify(|writer| writer.intents.push(page));
    }

    /// Whether `from` is `to`, or waits for a page whose holder does, and so on.
    fn waits_for(&self, from: WriterId, to: WriterId) -> bool {
        let next = |id: &WriterId| match self.writers.get(id)?.state {
            State::Waiting { at: Place::Intent { page, .. }, .. } => self.intents.holder(page),
            _ => None,
        };
        std::iter::successors(Some(from), next).take(self.writers.len()).any(|id| id == to)
    }
}
