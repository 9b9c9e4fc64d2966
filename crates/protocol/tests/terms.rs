//! A search for two histories, in a model that runs the programs' own [`Holder`], [`KnownTerm`], [`Pulse`] and [`Issued`].
//!
//! A source has three servers and two groups. Two `follow`s with their survivors, an operator at the source and `promote` work on
//! it, while any of them is paused, cut off, killed or restarted, and any message is lost or comes late. Whatever a program does
//! between two requests is one step, so it can be paused between a read and the write that follows.

use std::collections::BTreeSet;

use pagefold_format::Timestamp;
use pagefold_protocol::region::Doubt;
use pagefold_protocol::region::terms::{
    GOOD_FOR, Holder, Issued, KnownTerm, Look, Pulse, Report, Tenure, Term, TermStatus, in_force,
};

const SECOND: u64 = 1_000_000;
const TICK: u64 = SECOND / 5;
const SERVERS: usize = 3;
const GROUPS: usize = 2;
const FOLLOWS: usize = 2;
const SEEDS: u64 = 20_000;

/// A rule that is left out, to show that the search would find that.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// `promote` does not make its write depend on what it has read.
    PromotesOnOldNews,
    /// A server says that every group has a term as soon as it has heard of that.
    AnswersBeforeStoring,
    /// A sign counts from when it is read.
    LateSignCounts,
    /// Any `follow` ends a doubt, as one of 0.2.0 would.
    AnyoneReassures,
    /// The survivor is not told that the term is given up.
    EndsWhatIsGivenUp,
    /// The operator's word at the source does not wait for the follower.
    ResumesAlone,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Record {
    pulse: u64,
    tenure: Option<Tenure>,
}

/// Where a server is in its look at a group.
#[derive(Clone, Copy, Default)]
enum Looking {
    #[default]
    Idle,
    Read(usize, Record, u64),
    Raising(usize, Record),
}

#[derive(Default)]
struct Server {
    run: u64,
    known: KnownTerm,
    stored: Option<Tenure>,
    /// The newest term that it has seen in each group.
    told: [Option<Tenure>; GROUPS],
    pulses: [Option<Pulse>; GROUPS],
    sure_until: u64,
    looking: Looking,
}

#[derive(Default)]
struct Follow {
    run: u64,
    holder: Holder,
    moments: [Option<Doubt>; SERVERS],
    above: u64,
    /// It asks for one term at a time.
    asks_until: u64,
    /// What its survivor would end.
    last_term: Option<Term>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    Server(usize),
    Follow(usize),
    Follower,
    Operator,
}

#[derive(Clone, Copy)]
enum Message {
    Sign(Option<Term>, Option<Doubt>),
    EndTerm(Term),
    Reassure(Doubt),
    TermStatus(TermStatus),
    TakeTerm(u64),
    Taken(Option<Term>),
    Report(Report),
    Newest(Term, Option<Term>),
    PromoteAfter(Term),
}

struct Letter {
    from: Party,
    to: Party,
    /// That of the `follow` which has sent it, or which it answers.
    run: u64,
    due: u64,
    message: Message,
}

struct World {
    flaw: Option<Flaw>,
    random: fastrand::Rng,
    now: u64,
    runs: u64,
    groups: [Record; GROUPS],
    servers: [Server; SERVERS],
    follows: [Follow; FOLLOWS],
    issued: Option<Issued>,
    is_promoted: bool,
    /// The follower has lost its commit store, and is not recovered yet.
    is_emptied: bool,
    letters: Vec<Letter>,
    paused_until: Vec<(Party, u64)>,
    cuts: BTreeSet<(Party, Party)>,
    has_faults: bool,
    /// Faults come thick just after this.
    last_term_taken: u64,
}

impl World {
    fn new(seed: u64, flaw: Option<Flaw>) -> Self {
        let mut world = Self {
            flaw,
            random: fastrand::Rng::with_seed(seed),
            now: 100 * SECOND,
            runs: 0,
            groups: Default::default(),
            servers: Default::default(),
            follows: Default::default(),
            issued: None,
            is_promoted: false,
            is_emptied: false,
            letters: Vec::new(),
            paused_until: Vec::new(),
            cuts: BTreeSet::new(),
            has_faults: true,
            last_term_taken: 0,
        };
        (0..FOLLOWS).for_each(|it| world.restart_follow(it, false));
        world.servers.iter_mut().for_each(|it| it.sure_until = world.now + GOOD_FOR);
        world
    }

    fn takes_writes(&self) -> bool {
        self.servers.iter().any(|it| self.now < it.sure_until)
    }

    fn is_paused(&self, party: Party) -> bool {
        self.paused_until.iter().any(|(it, until)| *it == party && self.now < *until)
    }

    fn send(&mut self, from: Party, to: Party, run: u64, message: Message) {
        let is_late = self.has_faults && self.random.u32(..300) == 0;
        let due = self.now + if is_late { self.random.u64(..30 * SECOND) } else { 0 };
        let is_lost = self.has_faults && self.random.u32(..5) == 0;
        if !is_lost && !self.cuts.contains(&(from, to)) {
            self.letters.push(Letter { from, to, run, due, message });
        }
    }

    fn tick(&mut self) {
        self.now += TICK;
        for follow in 0..FOLLOWS {
            if !self.is_paused(Party::Follow(follow)) {
                self.step_follow(follow);
            }
        }
        for server in 0..SERVERS {
            if !self.is_paused(Party::Server(server)) {
                self.step_server(server);
            }
        }
        for _request_and_answer in 0..2 {
            let mut letters = std::mem::take(&mut self.letters);
            self.random.shuffle(&mut letters);
            for letter in letters {
                match letter.due <= self.now && !self.is_paused(letter.to) {
                    true => self.deliver(letter),
                    false => self.letters.push(letter),
                }
            }
        }
    }

    fn step_follow(&mut self, number: usize) {
        let (follow, from) = (&mut self.follows[number], Party::Follow(number));
        follow.holder.give_up_if_due(self.now);
        let is_stale = self.flaw == Some(Flaw::EndsWhatIsGivenUp);
        follow.last_term = follow.holder.farewell().or(follow.last_term.filter(|_| is_stale));
        let (run, term, report, moments) =
            (follow.run, follow.holder.term(), follow.holder.report(), follow.moments);
        for (server, moment) in moments.into_iter().enumerate() {
            self.send(from, Party::Server(server), run, Message::Sign(term, moment));
            // As any `follow` does, of any release, that has found the follower unpromoted after that moment.
            if let Some(moment) =
                moment.filter(|_| !self.is_promoted && self.servers[server].sure_until <= self.now)
            {
                self.send(from, Party::Server(server), run, Message::Reassure(moment));
            }
        }
        if let Some(report) = report {
            self.send(from, Party::Follower, run, Message::Report(report));
        }
    }

    fn step_server(&mut self, number: usize) {
        let (server, now) = (&mut self.servers[number], self.now);
        let group = self.random.usize(..GROUPS);
        if server.told[group] < server.known.newest() && self.random.bool() {
            self.groups[group].tenure = self.groups[group].tenure.max(server.known.newest());
            server.told[group] = server.known.newest();
            server.stored = server.stored.max(server.told[group]);
        }
        server.looking = match server.looking {
            Looking::Idle => {
                let group = if now < server.sure_until { number % GROUPS } else { group };
                Looking::Read(group, self.groups[group], now)
            }
            Looking::Read(group, record, asked) => {
                server.learn(record);
                let read = Pulse::new(record.pulse, asked);
                let pulse = server.pulses[group].get_or_insert(read);
                let look = pulse.look(read, server.known.vouched(asked), now < server.sure_until, now);
                if let Look::Raise(since) | Look::Borrow(since) = look {
                    server.sure_until = server.sure_until.max(since + GOOD_FOR);
                }
                if let Look::Raise(_) = look { Looking::Raising(group, record) } else { Looking::Idle }
            }
            Looking::Raising(group, record) => {
                if self.groups[group] == record {
                    self.groups[group] = Record { pulse: record.pulse + 1, tenure: server.known.newest() };
                    server.pulses[group].as_mut().unwrap().raise();
                }
                Looking::Idle
            }
        };
    }

    fn deliver(&mut self, Letter { from, to, run, message, .. }: Letter) {
        let answer = match to {
            Party::Server(server) => self.ask_server(server, message),
            Party::Follower => self.ask_follower(run, message),
            Party::Follow(follow) if self.follows[follow].run == run => {
                return self.answer_follow(follow, from, message);
            }
            Party::Follow(_) => None,
            Party::Operator => {
                if let Message::Taken(Some(term)) = message {
                    self.send(to, Party::Server(0), run, Message::EndTerm(term));
                }
                None
            }
        };
        if let Some(answer) = answer {
            self.send(to, from, run, answer);
        }
    }

    fn ask_server(&mut self, number: usize, message: Message) -> Option<Message> {
        let (server, now) = (&mut self.servers[number], self.now);
        match message {
            Message::Sign(Some(term), after) => {
                let after = after.filter(|it| it.run == server.run).map(|it| it.uptime);
                server.known.hear(
                    term,
                    if self.flaw == Some(Flaw::LateSignCounts) { Some(now) } else { after },
                    now,
                );
            }
            Message::Sign(None, _) => {}
            Message::EndTerm(term) => {
                server.known.learn(Some(Tenure { term, has_ended: true }));
                return None;
            }
            Message::Reassure(doubt) if doubt.run == server.run => {
                server.learn(self.groups[number % GROUPS]);
                let vouched =
                    if self.flaw == Some(Flaw::AnyoneReassures) { now } else { server.known.vouched(now) };
                server.sure_until = server.sure_until.max(doubt.uptime.min(vouched) + GOOD_FOR);
                return None;
            }
            _ => return None,
        }
        let is_early = self.flaw == Some(Flaw::AnswersBeforeStoring);
        Some(Message::TermStatus(TermStatus {
            tenure: if is_early { server.known.newest() } else { server.stored },
            is_everywhere: is_early || server.told == [server.stored; GROUPS],
            is_heard: server.known.is_heard(now),
            is_paired: true,
            takes_terms: true,
            moment: Doubt { run: server.run, uptime: now },
        }))
    }

    fn ask_follower(&mut self, run: u64, message: Message) -> Option<Message> {
        let date = Timestamp(self.now);
        match message {
            Message::TakeTerm(_) if self.is_promoted || self.is_emptied => Some(Message::Taken(None)),
            Message::TakeTerm(above) => {
                self.issued = Some(Issued::next(self.issued, above, u128::from(run).to_le_bytes(), date));
                Some(Message::Taken(self.issued.map(|it| it.term)))
            }
            Message::Report(report) => {
                self.issued = self.issued.map(|it| it.after(report, date));
                Some(Message::Newest(report.term, self.issued.map(|it| it.term)))
            }
            Message::PromoteAfter(term) => {
                let holds = self.issued.is_some_and(|it| it.is_given_up(term));
                self.is_promoted |= holds || self.flaw == Some(Flaw::PromotesOnOldNews);
                None
            }
            _ => None,
        }
    }

    fn answer_follow(&mut self, number: usize, from: Party, message: Message) {
        let follow = &mut self.follows[number];
        match (from, message) {
            (Party::Server(server), Message::TermStatus(status)) => {
                let wants_term = follow.holder.hear(&status, self.now);
                (follow.moments[server], follow.above) =
                    (Some(status.moment), follow.above.max(status.number()));
                if wants_term && self.now >= follow.asks_until {
                    follow.asks_until = self.now + 2 * SECOND;
                    let (run, above) = (follow.run, follow.above);
                    self.send(Party::Follow(number), Party::Follower, run, Message::TakeTerm(above));
                }
            }
            (_, Message::Taken(term)) => {
                follow.asks_until = 0;
                self.last_term_taken = self.now;
                term.inspect(|term| follow.holder.take(*term));
                follow.last_term = follow.holder.farewell();
            }
            (_, Message::Newest(reported, newest)) => follow.holder.hear_follower(reported, newest, self.now),
            _ => {}
        }
    }

    fn say_farewell(&mut self, number: usize, term: Option<Term>) {
        for (term, server) in term.into_iter().flat_map(|term| (0..SERVERS).map(move |it| (term, it))) {
            self.send(Party::Follow(number), Party::Server(server), 0, Message::EndTerm(term));
        }
    }

    fn restart_follow(&mut self, number: usize, has_survivor: bool) {
        self.say_farewell(number, self.follows[number].last_term.filter(|_| has_survivor));
        self.runs += 1;
        self.follows[number] = Follow { run: self.runs, ..Follow::default() };
    }

    fn pause(&mut self, party: Party) {
        let longest = if self.random.bool() { 4 } else { 25 };
        self.paused_until.retain(|(_, until)| *until > self.now);
        self.paused_until.push((party, self.now + self.random.u64(..longest * SECOND)));
    }

    fn cut(&mut self, follow: usize, others: impl IntoIterator<Item = Party>) {
        let (follow, way) = (Party::Follow(follow), self.random.u8(..6));
        for other in others {
            self.cuts.extend((way != 0).then_some((follow, other)));
            self.cuts.extend((way != 1).then_some((other, follow)));
        }
    }

    fn strike(&mut self) {
        let (follow, server) = (self.random.usize(..FOLLOWS), self.random.usize(..SERVERS));
        let servers = (0..SERVERS).map(Party::Server);
        match self.random.u8(..15) {
            0 | 1 => self.cut(follow, servers),
            2 => (0..FOLLOWS).for_each(|it| self.cut(it, servers.clone())),
            3 => self.cut(follow, [Party::Server(server)]),
            4 => self.cut(follow, [Party::Follower]),
            5 => self.cuts.retain(|(one, other)| ![one, other].contains(&&Party::Follow(follow))),
            6 => self.pause(Party::Follow(follow)),
            7 => self.pause(Party::Server(server)),
            8 => self.pause(Party::Follower),
            9 => self.restart_follow(follow, true),
            10 => self.restart_follow(follow, false),
            11 => {
                self.runs += 1;
                self.servers[server] = Server { run: self.runs, ..Server::default() };
            }
            // Its token is refused.
            12 => {
                self.follows[follow].holder.leave(self.now);
                self.say_farewell(follow, self.follows[follow].holder.farewell());
            }
            13 => self.resume(),
            _ => self.pause(Party::Operator),
        }
    }

    /// `promote --follower-was-not-promoted`.
    fn resume(&mut self) {
        let tenure = self.servers[0].stored;
        let moment = Doubt { run: self.servers[0].run, uptime: self.now };
        match in_force(tenure).filter(|_| self.flaw == Some(Flaw::ResumesAlone) && !self.is_promoted) {
            Some(term) => self.send(Party::Operator, Party::Server(0), 0, Message::EndTerm(term)),
            None => self.send(
                Party::Operator,
                Party::Follower,
                0,
                Message::TakeTerm(tenure.map_or(0, |it| it.term.number)),
            ),
        }
        self.send(Party::Operator, Party::Server(0), 0, Message::Reassure(moment));
    }

    /// `promote --source-is-down`, which may be held up before its write.
    fn promote(&mut self) {
        if let Some(Issued { term, .. }) = self.issued.filter(|it| it.is_given_up(it.term)) {
            let due = self.now + self.random.u64(..2) * self.random.u64(..15 * SECOND);
            let message = Message::PromoteAfter(term);
            self.letters.push(Letter { from: Party::Operator, to: Party::Follower, run: 0, due, message });
        }
    }

    /// Runs for a while, and says whether both regions took writes at some moment.
    fn has_two_histories(&mut self, seconds: u64, promotes: bool) -> bool {
        let calm = [4, 12, 30][self.random.usize(..3)];
        (0..seconds * SECOND / TICK).any(|tick| {
            let is_burst = tick % 100 < 3 || self.now <= self.last_term_taken + TICK;
            while self.has_faults && self.random.u32(..if is_burst { 2 } else { calm }) == 0 {
                self.strike();
            }
            if promotes && self.random.u32(..10) == 0 {
                self.promote();
            }
            self.tick();
            self.is_promoted && self.takes_writes()
        })
    }
}

impl Server {
    fn learn(&mut self, record: Record) {
        self.known.learn(record.tenure);
        self.stored = self.stored.max(record.tenure);
    }
}

#[test]
fn a_source_takes_no_write_once_its_follower_is_promoted() {
    let mut promotions = 0;
    for seed in 0..SEEDS {
        let mut world = World::new(seed, None);
        assert!(!world.has_two_histories(80, true), "with seed {seed}, at {} µs", world.now);
        promotions += u64::from(world.is_promoted);
    }
    println!("{promotions} of {SEEDS} runs had a promotion");
    assert!(promotions > SEEDS / 20);
}

#[test]
fn the_search_finds_two_histories_without_any_one_rule() {
    use Flaw::*;
    for flaw in [
        PromotesOnOldNews,
        AnswersBeforeStoring,
        LateSignCounts,
        AnyoneReassures,
        EndsWhatIsGivenUp,
        ResumesAlone,
    ] {
        let found = (0..SEEDS).find(|seed| World::new(*seed, Some(flaw)).has_two_histories(80, true));
        println!("{flaw:?} shows with seed {found:?}");
        assert!(found.is_some(), "{flaw:?}");
    }
}

#[test]
fn after_any_faults_one_follow_keeps_the_source_going_and_then_attests_its_loss() {
    for seed in 0..SEEDS / 10 {
        let mut world = World::new(seed, None);
        world.has_two_histories(40, false);
        (world.has_faults, world.cuts, world.paused_until) = Default::default();
        world.letters.clear();
        world.has_two_histories(15, false);
        let term = world.issued.map(|it| it.term);
        for _ in 0..15 {
            world.has_two_histories(1, false);
            assert!(world.servers.iter().all(|it| world.now < it.sure_until), "with seed {seed}");
        }
        assert_eq!(world.issued.map(|it| it.term), term, "with seed {seed}");
        (0..FOLLOWS).for_each(|it| world.cut(it, (0..SERVERS).map(Party::Server)));
        assert!(!world.has_two_histories(50, true) && world.is_promoted, "with seed {seed}");
    }
}

#[test]
fn a_follower_that_loses_its_store_stops_no_writes_and_has_a_term_again_once_it_is_recovered() {
    for seed in 0..SEEDS / 100 {
        let mut world = World::new(seed, None);
        world.has_faults = false;
        world.has_two_histories(15, false);
        (world.issued, world.is_emptied) = (None, true);
        for second in 0..40 {
            world.is_emptied = second < 25;
            world.has_two_histories(1, false);
            assert!(world.servers.iter().all(|it| world.now < it.sure_until), "with seed {seed}");
        }
        (0..FOLLOWS).for_each(|it| world.cut(it, (0..SERVERS).map(Party::Server)));
        assert!(!world.has_two_histories(50, true) && world.is_promoted, "with seed {seed}");
    }
}
