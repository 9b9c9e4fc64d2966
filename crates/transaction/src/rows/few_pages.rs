//! A set for the pages of one statement, which are usually too few to be worth an allocation.

use std::ops::BitOrAssign;

use arrayvec::ArrayVec;
use pagefold_format::PageSet;

#[derive(Default)]
pub struct FewPages {
    /// Has the bit of each member's remainder by 64. Most questions are about the other children of an interior page.
    filter: u64,
    first: ArrayVec<u32, 15>,
    rest: PageSet,
}

impl FewPages {
    #[inline]
    pub fn contains(&self, number: u32) -> bool {
        self.filter & 1 << (number % 64) != 0 && (self.first.contains(&number) || self.rest.contains(number))
    }

    /// Says whether it is new.
    pub fn insert(&mut self, number: u32) -> bool {
        self.filter |= 1 << (number % 64);
        !self.first.contains(&number) && (self.first.try_push(number).is_ok() || self.rest.insert(number))
    }

    pub fn extend(&mut self, numbers: impl IntoIterator<Item = u32>) {
        numbers.into_iter().for_each(|number| _ = self.insert(number));
    }

    /// Its members, in no order.
    pub fn iter(&self) -> impl Iterator<Item = u32> {
        self.first.iter().copied().chain(&self.rest)
    }
}

impl BitOrAssign for FewPages {
    fn bitor_assign(&mut self, other: Self) {
        self.extend(other.iter());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_a_set_of_any_size() {
        let (mut few, mut model) = (FewPages::default(), PageSet::new());
        for number in (0..200).map(|step| step * step % 211) {
            assert_eq!(few.insert(number), model.insert(number));
            assert!((0..256).all(|other| few.contains(other) == model.contains(other)));
            assert_eq!(few.iter().collect::<PageSet>(), model);
        }
    }
}
