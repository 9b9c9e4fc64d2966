//! Tokens, TLS, and clients that mean harm.

mod fuzz;
mod guarded;
mod hostile;
mod raw;
mod tls;
mod tokens;
