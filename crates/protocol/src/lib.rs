//! The messages between a client and a page server, and how they are framed.
//!
//! A process has one connection to each server that it uses. Requests carry ids, and are answered in any
//! order.

pub mod admin;
mod at;
pub mod audit;
mod bounded;
pub mod conditions;
pub mod fallbacks;
pub mod feed;
pub mod frame;
mod handle;
pub mod identity;
pub mod locks;
pub mod log_objects;
mod message;
mod name;
pub mod obstacle;
mod overload;
pub mod passage;
pub mod placement;
pub mod protection;
pub mod recovery;
pub mod region;
pub mod rows;
mod settings;
pub mod stopwatch;
pub mod storage;
pub mod transaction;
pub mod trunk;
pub mod usage;
mod version;

pub use at::At;
pub use handle::Handle;
pub use message::{Answer, Change, Crowding, Refusal, Request, Response, Token};
pub use name::{BadName, Name};
pub use overload::{OVERLOAD_IS_REPEATED, OVERLOAD_IS_TOLD_AFTER};
pub use settings::{AllSettings, BadSetting, DatabaseSettings, Ids, Setting, Validation};
pub use version::ProtocolVersion;
