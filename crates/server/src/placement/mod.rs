//! Where databases and their standbys should be. This only decides: it has no I/O, no clock and no randomness, so a
//! simulation can call it. `ownership` gathers the facts, and acts. All of it is advice, and a wrong plan costs only time.
//!
//! - Each server [assesses](Assessor) its headroom, and [reports](Report) that with its databases' demand.
//! - One server of each pool keeps a [`Plan`], which says what moves, and which standbys are in the wrong place.
//! - A database that lacks an owner or a standby can't wait for that, so any server [chooses](choice) one from the same reports.
//! - The owner of a busy database says from them how many [relays](relaying) it needs, and which. It times them, and [slow ones](Paces) rest.

mod assessment;
pub mod choice;
mod escape;
mod growth;
mod pace;
mod plan;
pub mod relaying;
mod relief;
mod report;
mod round;
#[cfg(test)]
mod simulation;
mod speed;
#[cfg(test)]
mod tests;
mod tidying;

pub use assessment::{Assessor, Usage, smooth};
pub use pace::Paces;
pub use plan::{Plan, Reason, Step, Task};
pub use report::{Demand, Headroom, Relayed, Report, Server, ServerKey, Strain, host};
pub use round::UNTIL_MEASURED;
pub use speed::BETWEEN_MOVES_FOR_SPEED;
