//! A page written as its differences from an earlier page.
//!
//! A delta is a list of steps, each `literal length, literal bytes, copy length, copy shift`, with the
//! numbers as LEB128. The copy reads the base at the output's position plus the zigzag-coded shift.
//!
//! General compressors do this job well but take tens of microseconds a page, and a commit is encoded
//! while others queue for its pages. SQLite leaves most bytes in place and slides the rest in blocks, which
//! a few comparisons find.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Page, PageSize};

/// A match shorter than this costs about as much to describe as to repeat.
const MIN_MATCH: usize = 8;
/// After this many literal bytes in a row it pays to index the base and look for moved cells.
const SEARCH_AFTER: usize = 160;

static ZEROS: [u8; 65_536] = [0; 65_536];

/// The differences between two pages of one size.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta(Bytes);

/// A delta that doesn't describe a page of the base's size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a page delta is malformed")]
pub struct BadDelta;

impl Delta {
    /// What turns `base` into `page`.
    pub fn between(base: &[u8], page: &[u8]) -> Self {
        let mut out = Vec::with_capacity(256);
        let mut index = None;
        let (mut literal_from, mut at, mut last_shift) = (0, 0, 0);
        while at + MIN_MATCH <= page.len() {
            let wanted = word(page, at);
            let fits =
                |shift: &isize| at.checked_add_signed(*shift).is_some_and(|from| word(base, from) == wanted);
            // Adding or removing a cell slides the array of cell pointers by two bytes.
            let mut shift = [0, last_shift, -2, 2].into_iter().find(fits);
            if shift.is_none() && (index.is_some() || at - literal_from >= SEARCH_AFTER) {
                let index = index.get_or_insert_with(|| Index::of(base));
                shift = wanted.map(|word| index.guess(word) as isize - at as isize).filter(fits);
            }
            let Some(shift) = shift else {
                at += 1;
                continue;
            };
            let mut from = at.wrapping_add_signed(shift);
            while at > literal_from && from > 0 && base[from - 1] == page[at - 1] {
                (at, from) = (at - 1, from - 1);
            }
            let length = common_prefix(&base[from..], &page[at..]);
            push_step(&mut out, &page[literal_from..at], length, shift);
            at += length;
            (literal_from, last_shift) = (at, shift);
        }
        if literal_from < page.len() {
            push_step(&mut out, &page[literal_from..], 0, 0);
        }
        Self(out.into())
    }

    /// A delta that needs no earlier page. It leaves out the page's empty space.
    pub fn image(page: &[u8]) -> Self {
        Self::between(&ZEROS[..page.len().min(ZEROS.len())], page)
    }

    /// The page that this delta makes of `base`.
    pub fn apply(&self, base: &[u8]) -> Result<Page, BadDelta> {
        let mut page = Vec::with_capacity(base.len());
        self.each_step(base.len(), |_, literal, copied| {
            page.extend_from_slice(literal);
            page.extend_from_slice(&base[copied]);
        })?;
        Ok(page.into())
    }

    /// The same, but if nobody else has the base, only the bytes that change are touched.
    pub fn apply_to_own(&self, base: Page) -> Result<Page, BadDelta> {
        let mut page = match base.try_into_mut() {
            Ok(page) => page,
            Err(shared) => return self.apply(&shared),
        };
        let mut moved = Vec::new();
        self.each_step(page.len(), |at, literal, copied| {
            if copied.start != at + literal.len() {
                moved.extend_from_slice(&page[copied]);
            }
        })?;
        let mut moved = &moved[..];
        self.each_step(page.len(), |at, literal, copied| {
            let to = at + literal.len();
            page[at..to].copy_from_slice(literal);
            if copied.start != to {
                page[to..][..copied.len()].copy_from_slice(&moved[..copied.len()]);
                moved = &moved[copied.len()..];
            }
        })?;
        Ok(page.freeze())
    }

    /// Shows `visit` where each step starts in a page of this size, its literal, and the part of the base that follows.
    fn each_step(
        &self,
        size: usize,
        mut visit: impl FnMut(usize, &[u8], Range<usize>),
    ) -> Result<(), BadDelta> {
        let (mut steps, mut at) = (&self.0[..], 0);
        while !steps.is_empty() {
            let literal = take_number(&mut steps)?;
            let literal = steps.split_off(..literal).ok_or(BadDelta)?;
            let (length, zigzag) = (take_number(&mut steps)?, take_number(&mut steps)?);
            let (to, shift) = (at + literal.len(), (zigzag >> 1) as isize ^ -((zigzag & 1) as isize));
            let from =
                to.checked_add_signed(shift).filter(|from| to.max(*from) + length <= size).ok_or(BadDelta)?;
            visit(at, literal, from..from + length);
            at = to + length;
        }
        if at == size { Ok(()) } else { Err(BadDelta) }
    }

    /// The page that [`Delta::image`] was given.
    pub fn expand(&self, size: PageSize) -> Result<Page, BadDelta> {
        self.apply(&ZEROS[..size.bytes()])
    }

    /// The encoded form.
    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    /// Takes an encoded form, which is checked when it is applied.
    pub fn from_bytes(bytes: Bytes) -> Self {
        Self(bytes)
    }
}

/// Where in the base some of its words are. Collisions only lose matches.
struct Index(Vec<u16>);

impl Index {
    const BITS: u32 = 12;

    fn of(base: &[u8]) -> Self {
        let mut places = vec![0; 1 << Self::BITS];
        for at in (0..base.len()).step_by(4.max(base.len() >> (Self::BITS - 1))) {
            if let Some(word) = word(base, at) {
                places[Self::slot(word)] = at as u16;
            }
        }
        Self(places)
    }

    fn guess(&self, word: u64) -> usize {
        self.0[Self::slot(word)].into()
    }

    fn slot(word: u64) -> usize {
        (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - Self::BITS)) as usize
    }
}

fn word(bytes: &[u8], at: usize) -> Option<u64> {
    bytes.get(at..)?.first_chunk().copied().map(u64::from_le_bytes)
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let blocks = a.as_chunks::<32>().0.iter().zip(b.as_chunks::<32>().0);
    let whole = 32 * blocks.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

fn push_step(out: &mut Vec<u8>, literal: &[u8], length: usize, shift: isize) {
    push_number(out, literal.len());
    out.extend_from_slice(literal);
    push_number(out, length);
    push_number(out, ((shift << 1) ^ (shift >> (isize::BITS - 1))) as usize);
}

fn push_number(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// No number in a delta needs more than three bytes.
fn take_number(bytes: &mut &[u8]) -> Result<usize, BadDelta> {
    let mut number = 0;
    for shift in [0, 7, 14] {
        let byte = *bytes.split_off_first().ok_or(BadDelta)?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(BadDelta)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_delta_gives_back_the_page(
            base in vec(any::<u8>(), 1024),
            slides in vec((0..700usize, 0..700usize, 0..300usize), 0..6),
            pokes in vec((0..1024usize, any::<u8>()), 0..20),
        ) {
            let mut page = base.clone();
            for (from, to, length) in slides {
                page.copy_within(from..from + length, to);
            }
            for (at, byte) in pokes {
                page[at] = byte;
            }
            prop_assert_eq!(Delta::between(&base, &page).apply(&base).unwrap(), &page);
            let (delta, shared) = (Delta::between(&base, &page), Page::from(base.clone()));
            prop_assert_eq!(delta.apply_to_own(shared.clone()).unwrap(), &page);
            prop_assert_eq!(&shared, &base);
            prop_assert_eq!(delta.apply_to_own(shared).unwrap(), &page);
            prop_assert_eq!(Delta::image(&page).expand(PageSize::new(1024).unwrap()).unwrap(), &page);
        }

        #[test]
        fn any_bytes_give_a_whole_page_or_an_error(bytes in vec(any::<u8>(), 0..40)) {
            if let Ok(page) = Delta::from_bytes(bytes.into()).apply(&[7; 512]) {
                prop_assert_eq!(page.len(), 512);
            }
        }
    }

    #[test]
    fn a_moved_block_costs_a_few_bytes() {
        let base: Vec<u8> = (0..1024u32).flat_map(|n| n.wrapping_mul(2_654_435_761).to_le_bytes()).collect();
        let mut page = base.clone();
        page.copy_within(100..2100, 1001);
        assert!(Delta::between(&base, &page).as_bytes().len() < 20);
    }
}
