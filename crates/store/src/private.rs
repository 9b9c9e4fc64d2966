//! A store's errors are for the operator. They name endpoints, buckets, folders and other tenants' keys.

use crate::{PackError, StoreError};

/// If a message quotes a store's error, its length up to where the store's own words begin.
///
/// Errors become text long before it is known who will read them. So they are found by the words that introduce them.
pub fn public_length(message: &str) -> Option<usize> {
    let commit_store = [StoreError::Refused, StoreError::Unknown, StoreError::Damaged];
    let introductions = commit_store.into_iter().map(|error| error(String::new()).to_string());
    let end = |words: String| Some(message.find(&words)? + words.trim_end_matches([':', ' ']).len());
    introductions.chain([PackError::Unavailable(String::new()).to_string()]).filter_map(end).min()
}

#[test]
fn what_either_store_says_is_private() {
    let errors = [
        PackError::Unavailable("secret".into()).to_string(),
        StoreError::Refused("secret".into()).to_string(),
        StoreError::Damaged("secret".into()).to_string(),
        StoreError::Unknown(format!("secret, and {}", StoreError::Refused("more".into()))).to_string(),
    ];
    for message in errors.map(|error| format!("group 1: {error}")) {
        assert!(message[public_length(&message).unwrap()..].starts_with(": secret"), "{message}");
    }
    assert_eq!(public_length("version 3 has expired"), None);
}
