//! Getting a message to a database's owner, wherever that is now.
//!
//! A [`Remote`] is one connection's line to its database. It follows a `Route`, which the process shares,
//! to a `Link`, the process's one socket to that server. If the database has `relays`, the connection's `Course` leads through
//! one of those instead.
//!
//! What a process sends while it waits does not grow with its threads. A link has one probe (`health`), a server one dial
//! (`dial`), a database one search (`route`), and repeats take turns (`outage`, `gate`). None of these has a thread: whoever
//! waits carries the work on for a moment (`baton`), and may leave it to others after any such step.

mod acquaintance;
mod attempt;
mod attempts;
mod background;
mod baton;
mod call;
mod confidence;
mod contact;
mod course;
mod credentials;
mod crowd;
mod deadline;
mod dial;
mod failure;
mod gate;
mod health;
mod heartbeat;
mod hold;
mod lineage;
mod link;
mod meeting;
mod names;
mod neighbours;
mod network;
mod offer;
mod outage;
mod outbox;
mod pace;
mod pins;
mod pool;
mod question;
mod relay;
mod relays;
mod remote;
mod repeats;
mod resolver;
mod route;
mod servers;
mod shares;
mod slow;
mod socket;
mod stack;
mod touch;
mod wire;

use std::time::Duration;

pub use attempts::{Attempts, LONGEST_CHANGE};
pub use call::Call;
pub use credentials::Credentials;
pub use crowd::Permit;
pub use deadline::{Deadline, LONGEST_WORK};
pub use hold::Hold;
pub use lineage::{Lineage, LineageId};
pub use network::Network;
pub use offer::work_for;
pub use remote::{Hindrance, Outcome, Remote, Retry, is_for_reader};
pub use socket::take_inherited_sockets;
pub use stack::on_enough_stack;
pub use touch::Touch;
pub use wire::Departure;

/// "A moment": the longest that one step of any wait blocks. It is fixed, because changing a socket's would cost a system call.
const SLICE: Duration = Duration::from_millis(40);
/// Work that nobody has carried on for this long is started afresh.
const LEFT_AFTER: Duration = Duration::from_secs(2);
