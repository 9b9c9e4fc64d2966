//! Which changes of a cluster's ties are allowed. This does no I/O.

use pagefold_protocol::Refusal;
use pagefold_protocol::region::{Change, Peer, Ties};

/// The ties after a change. Making one again changes nothing.
fn after(old: &Ties, change: &Change) -> Result<Ties, Refusal> {
    let is = |peer: &Option<Peer>, identity| peer.as_ref().is_some_and(|it| it.identity == identity);
    let refuse = |why: &str| Err(Refusal::Invalid(why.into()));
    let mut new = old.clone();
    match change {
        Change::Follow(_) if old.follower.is_some() => {
            return refuse("a cluster with a follower cannot follow");
        }
        Change::Follow(_) if old.promotion.is_some() => {
            return refuse("this cluster has been promoted, and cannot follow again; start an empty one");
        }
        Change::Follow(source) => new.source = Some(source.clone()),
        Change::Promote(_) if old.source.is_none() => return refuse("this cluster follows no other"),
        Change::Promote(promotion) => new.promotion = old.promotion.or(Some(*promotion)),
        Change::AddFollower(_) if old.followed().is_some() => {
            return refuse("the source is itself a follower");
        }
        Change::AddFollower(follower) if old.follower.is_none() || is(&old.follower, follower.identity) => {
            new.follower = Some(follower.clone());
        }
        Change::AddFollower(_) => return refuse("the source has another follower"),
        Change::Fence(follower) if is(&old.follower, *follower) => new.is_fenced = true,
        Change::Fence(_) => return refuse("the source has been told to forget this follower"),
        Change::Resume | Change::ForgetFollower if old.followed().is_some() => {
            return refuse("this cluster is the follower; run that on its source");
        }
        Change::Resume => new.is_fenced = false,
        Change::ForgetFollower => (new.follower, new.is_fenced) = (None, false),
    }
    new.serial += u64::from(new != *old);
    Ok(new)
}

/// The same, for a change that was meant for the ties with some `serial`, and a fence that perhaps `is_sealed`.
pub fn after_checked(
    old: &Ties,
    change: &Change,
    serial: Option<u64>,
    is_sealed: bool,
) -> Result<Ties, Refusal> {
    let new = after(old, change)?;
    let is_lifted = old.is_fenced && !new.is_fenced;
    let why = match serial {
        Some(serial) if serial != old.serial && new != *old => {
            "the cluster's ties to the other region have changed meanwhile; see `pagefold status`"
        }
        _ if is_lifted && is_sealed && new.follower.is_some() => {
            "the follower has been promoted, or may be at any moment; run `pagefold promote` there. If it will never be \
             used, pass --forget-follower here"
        }
        None if is_lifted => "use a newer `pagefold` to lift a fence",
        _ => return Ok(new),
    };
    Err(Refusal::Invalid(why.into()))
}

#[cfg(test)]
mod tests {
    use pagefold_format::Timestamp;
    use pagefold_protocol::region::Promotion;

    use super::*;

    fn peer(identity: u64) -> Peer {
        Peer { identity, url: format!("pagefold://{identity}") }
    }

    fn after_all(changes: &[Change]) -> Result<Ties, Refusal> {
        changes.iter().try_fold(Ties::default(), |ties, change| after(&ties, change))
    }

    #[test]
    fn only_its_own_follower_fences_a_source_and_only_an_operator_undoes_that() {
        let add = |identity| Change::AddFollower(peer(identity));
        assert!(after_all(&[add(1), Change::Fence(1), add(1)]).unwrap().is_fenced);
        assert!(!after_all(&[add(1), Change::Fence(1), Change::Resume]).unwrap().is_fenced);
        assert!(after_all(&[add(1), Change::Fence(2)]).is_err());
        assert!(after_all(&[add(1), add(2)]).is_err());
        assert!(after_all(&[add(1), Change::ForgetFollower, Change::Fence(1)]).is_err());
        assert_eq!(after_all(&[add(1), add(1), Change::ForgetFollower, add(2)]).unwrap().serial, 3);
    }

    #[test]
    fn a_promotion_is_for_good() {
        let (follow, partial) = (Change::Follow(peer(1)), Change::Promote(Promotion::Partial));
        let whole = Change::Promote(Promotion::Whole(Timestamp(1)));
        let twice = after_all(&[follow.clone(), partial.clone(), whole, Change::AddFollower(peer(2))]);
        assert_eq!(twice.unwrap().promotion, Some(Promotion::Partial));
        assert!(after_all(&[follow.clone(), Change::AddFollower(peer(2))]).is_err());
        assert!(after_all(&[follow.clone(), partial, follow]).is_err());
    }
}
