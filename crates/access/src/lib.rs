//! Who may do what, and who may listen. `docs/security.md` has the user's view.
//!
//! A token is a signed JSON Web Token, whose claims are a [`Grant`]. Servers hold only a
//! [`Keyring`] of public keys, so breaking into one gives no power to make tokens.

mod authorities;
mod grant;
mod keys;
pub mod tls;

pub use authorities::Authorities;
pub use grant::{Access, Grant, Quota, Scope};
pub use keys::{
    BadKey, BadToken, Keyring, KeyringSummary, PublicKey, SigningKey, claim_the_same, revocation,
};
