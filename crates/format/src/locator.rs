//! Where a database lives.

use crate::DatabaseId;

/// An id starts with the number of the group in which its database was made, so that finding it needs no catalog.
const GROUP_SHIFT: u32 = 48;

/// Knows the commit group of every database, and so its cell. Nothing else may work that out from an id.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Locator;

impl Locator {
    /// The group that has a database. That is the one in which it was made, since none has ever left its group.
    pub fn group_of(&self, id: DatabaseId) -> u16 {
        Self::group_at(id)
    }

    /// An id for a database that is made in a group. Only the low 48 bits of `random` are used.
    pub fn id_in(group: u16, random: u64) -> DatabaseId {
        DatabaseId(u64::from(group) << GROUP_SHIFT | random & ((1 << GROUP_SHIFT) - 1))
    }

    /// Where a group's ids begin. It also names the folders of what belongs to the group and to none of its databases.
    pub fn start_of(group: u16) -> DatabaseId {
        Self::id_in(group, 0)
    }

    /// The group that a listing in the order of ids has reached at `position`.
    pub fn group_at(position: DatabaseId) -> u16 {
        (position.0 >> GROUP_SHIFT) as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_ids_keep_their_groups() {
        let id = "0102ffffffffffff".parse().unwrap();
        assert_eq!((Locator.group_of(id), Locator::id_in(0x102, u64::MAX)), (0x102, id));
        assert_eq!(Locator::start_of(0x103), DatabaseId(id.0 + 1));
    }
}
