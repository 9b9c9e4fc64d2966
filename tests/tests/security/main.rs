//! Tokens, TLS, and clients that mean harm.

mod eviction;
mod forks;
mod fuzz;
mod guarded;
mod hostile;
mod limits;
mod lines;
mod locks;
mod raw;
mod relays;
mod remains;
mod rows;
mod scopes;
mod staging;
mod tenants;
mod tls;
mod tokens;
mod work;
