//! Tokens, TLS, and clients that mean harm.

mod guarded;
mod hostile;
mod raw;
mod tls;
mod tokens;
