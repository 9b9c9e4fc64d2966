//! What the console, the gateway and the metrics ports share: a listener, and guards against strangers.

mod headers;
mod limiter;
mod listener;
mod visitors;

pub use headers::{bearer_token, is_from_other_site};
pub use limiter::{Limiter, Permit};
pub use listener::serve;
pub use visitors::{Visitor, Visitors};
