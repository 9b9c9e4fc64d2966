//! The holds that an operator wants ended. Only a holder's process can end one, so only its word counts as success.

use std::collections::VecDeque;

use pagefold_protocol::Refusal;

use super::names::HoldName;
use super::{Question, State, Visit};
use crate::access::caller::Caller;

/// An order outlasts its hold, since a holder that was frozen takes the lock again. So many are kept.
const MOST_KEPT: usize = 64;

#[derive(Default)]
pub struct Endings(VecDeque<Order>);

struct Order {
    /// The hold's place among this owner's grants.
    count: u64,
    name: HoldName,
    is_obeyed: bool,
}

impl Endings {
    /// A holder says that it has ended its hold.
    pub fn note_obeyed(&mut self, name: HoldName) {
        self.0.iter_mut().filter(|it| it.name.fits(name)).for_each(|it| it.is_obeyed = true);
    }
}

impl State {
    /// Whether a claimant is now to be told to end its hold, which may have lapsed if it has a number.
    pub(super) fn passes_order_on(&self, caller: Caller, name: HoldName) -> bool {
        if self.endings.0.is_empty() {
            return false;
        }
        let own = self.holders.name_of(caller.into()).filter(|_| self.has_hold(caller, name));
        self.endings.0.iter().any(|order| {
            own.is_some_and(|(_, count)| count == order.count) || name.number.is_some() && order.name == name
        })
    }
}

/// Has the process that holds this grant told to end it. What has come of that so far?
pub struct OrderEnd(pub u64);

pub enum Ending {
    /// The holder has said that it will save nothing.
    Obeyed,
    StillHeld,
    /// It has finished by itself, has lapsed and may come back, or is of a release that gives no word.
    Gone,
}

impl Question for OrderEnd {
    type Answer = Result<Ending, Refusal>;

    fn answer(self, Visit { state, .. }: &mut Visit) -> Self::Answer {
        let is_obeyed = state.endings.0.iter().find(|it| it.count == self.0).map(|it| it.is_obeyed);
        if is_obeyed == Some(true) {
            return Ok(Ending::Obeyed);
        }
        let State { sequencer, holders, endings, .. } = state.serving()?;
        let mut held = sequencer.validator().reservations.holders().filter_map(|id| holders.name_of(id));
        let Some((name, count)) = held.find(|(_, count)| *count == self.0) else { return Ok(Ending::Gone) };
        if is_obeyed.is_none() {
            endings.0.push_front(Order { count, name, is_obeyed: false });
            endings.0.truncate(MOST_KEPT);
        }
        Ok(Ending::StillHeld)
    }
}

/// Takes that order back.
pub struct WithdrawOrder(pub u64);

impl Question for WithdrawOrder {
    type Answer = ();

    fn answer(self, visit: &mut Visit) {
        visit.state.endings.0.retain(|it| it.count != self.0);
    }
}
