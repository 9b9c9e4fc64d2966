//! The part of `pagefold follow`.

use super::{GOOD_FOR, Report, Tenure, Term, TermStatus, in_force};

/// The tenth is for clocks that run at different rates.
const GIVE_UP_AFTER: u64 = GOOD_FOR + GOOD_FOR / 10;
/// No term is asked for this soon after any server has heard another holder, or two would take them in turn.
const STAND_BY_FOR: u64 = GOOD_FOR / 10;

/// What one `follow` may say of its term.
#[derive(Clone, Debug, Default)]
pub struct Holder {
    state: State,
    /// When any server last gave it a moment.
    answered: u64,
    /// The newest that any has shown.
    tenure: Option<Tenure>,
    /// One that the follower has lost with its commit store. It is signed until there is another.
    forgotten: Option<Term>,
    stands_by_until: u64,
    rests_until: u64,
}

#[derive(Clone, Copy, Debug, Default)]
enum State {
    #[default]
    New,
    /// Some server of the source may not know of it yet.
    Taken(Term),
    /// Every group of the source has it.
    Stored(Term),
    GivenUp(Term),
    /// It is neither signed nor given up from now on.
    Left(Term),
}

impl Holder {
    /// The term to sign with.
    pub fn term(&self) -> Option<Term> {
        match self.state {
            State::Taken(term) | State::Stored(term) => Some(term),
            State::New | State::GivenUp(_) | State::Left(_) => None,
        }
    }

    /// Whether the source stops if this falls silent.
    pub fn has_bound_source(&self) -> bool {
        matches!(self.state, State::Stored(_))
    }

    /// Whether the source, when last heard, needed the signs of another holder.
    pub fn stands_by(&self) -> bool {
        self.report().is_none() && in_force(self.tenure).is_some_and(|it| Some(it) != self.farewell())
    }

    /// Whether it holds a term, and the source may have stopped by this time for want of signs.
    pub fn is_missed_at(&self, time: u64) -> bool {
        self.term().is_some() && time > self.answered + GOOD_FOR
    }

    /// What to tell the follower.
    pub fn report(&self) -> Option<Report> {
        match self.state {
            State::Taken(term) | State::Stored(term) => Some(Report { term, is_given_up: false }),
            State::GivenUp(term) => Some(Report { term, is_given_up: true }),
            State::New | State::Left(_) => None,
        }
    }

    /// The term to say farewell to, once this has been [left](Self::leave) or the process has ended.
    pub fn farewell(&self) -> Option<Term> {
        match self.state {
            State::Taken(term) | State::Stored(term) | State::Left(term) => Some(term),
            State::New | State::GivenUp(_) => None,
        }
    }

    /// Takes note of a server's answer, before its moment is used. Says whether to ask the follower for a term.
    pub fn hear(&mut self, status: &TermStatus, now: u64) -> bool {
        self.answered = now;
        self.tenure = self.tenure.max(status.tenure);
        match self.state {
            State::Taken(term) | State::Stored(term) | State::GivenUp(term) if status.is_past(term) => {
                (self.state, self.stands_by_until) = (State::Left(term), now + STAND_BY_FOR);
            }
            State::Taken(term)
                if status.is_everywhere && status.tenure == Some(Tenure { term, has_ended: false }) =>
            {
                self.state = State::Stored(term);
            }
            _ if status.is_heard => self.stands_by_until = now + STAND_BY_FOR,
            _ => {}
        }
        let is_vacant = now >= self.stands_by_until || self.tenure.is_some_and(|it| it.has_ended);
        let needs_term = match self.term() {
            Some(term) => self.forgotten == Some(term),
            None => is_vacant && now >= self.rests_until,
        };
        needs_term && status.is_paired && status.takes_terms
    }

    /// Takes a term that the follower has issued to it.
    pub fn take(&mut self, term: Term) {
        self.state = State::Taken(term);
    }

    /// Takes note of the follower's `newest` term, as it was after the report on one.
    pub fn hear_follower(&mut self, reported: Term, newest: Option<Term>, now: u64) {
        if newest.is_none() {
            self.forgotten = Some(reported);
        } else if self.term() == Some(reported) && newest != Some(reported) {
            self.leave(now);
        }
    }

    /// Gives the term up, if every moment that it has been given is worthless by now.
    pub fn give_up_if_due(&mut self, now: u64) {
        if let State::Stored(term) = self.state
            && now > self.answered + GIVE_UP_AFTER
        {
            self.state = State::GivenUp(term);
        }
    }

    /// Makes sure that the term is never given up, unless it has been. It asks for no other for a while.
    pub fn leave(&mut self, now: u64) {
        self.rests_until = now + STAND_BY_FOR;
        if let Some(term) = self.term() {
            self.state = State::Left(term);
        }
    }
}
