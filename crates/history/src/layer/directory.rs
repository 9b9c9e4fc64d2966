//! A [`Directory`] as the cache holds it: in some 12 bytes for each block, and searched without being unpacked.

use bytes::Bytes;
use pagefold_format::{PageNo, Version};

use super::block::Block;
use super::{Directory, Extent, Key};

/// An entry's numbers are chosen to differ little within one pack.
const PAGE_LESS_PLACE: usize = 0;
const VERSION: usize = 1;
const PACK: usize = 2;
const OFFSET: usize = 3;
const GAP_BEFORE_NEXT: usize = 4;
const RAW_LENGTH: usize = 5;
const HASH: usize = 6;
const COLUMNS: usize = 7;

/// Rows of one width, which hold each number less the least of its column in as few bytes as the greatest needs.
pub(super) struct PackedDirectory {
    columns: [Column; COLUMNS],
    count: usize,
    width: usize,
    /// Eight spare bytes follow, so that any number can be read and written as a whole word.
    rows: Box<[u8]>,
    /// Where the last block ends.
    end: i64,
}

#[derive(Clone, Copy)]
struct Column {
    least: i64,
    start: usize,
    mask: u64,
}

impl PackedDirectory {
    fn of(Directory(entries): &Directory) -> Self {
        let end_of = |extent: &Extent| i64::from(extent.offset) + i64::from(extent.length);
        let (count, end) = (entries.len(), entries.last().map_or(0, |(_, extent)| end_of(extent)));
        let numbers = |place: usize| -> [i64; COLUMNS] {
            let ((page, version), extent @ Extent { pack, offset, raw_length, hash, .. }) = entries[place];
            let gap = entries.get(place + 1).map_or(end, |(_, next)| next.offset.into()) - end_of(&extent);
            let page = i64::from(page.0) - place as i64;
            [page, version.0 as i64, pack.into(), offset.into(), gap, raw_length.into(), hash as i64]
        };
        let mut ranges = [(i64::MAX, i64::MIN); COLUMNS];
        for row in (0..count).map(numbers) {
            ranges.iter_mut().zip(row).for_each(|(it, number)| *it = (it.0.min(number), it.1.max(number)));
        }
        let mut width = 0;
        let columns = ranges.map(|(least, most)| {
            let spare = most.abs_diff(least).leading_zeros() / 8;
            let column = Column { least, start: width, mask: u64::MAX.unbounded_shr(8 * spare) };
            width += 8 - spare as usize;
            column
        });
        let mut rows = vec![0; count * width + 8].into_boxed_slice();
        for place in 0..count {
            for (column, number) in columns.iter().zip(numbers(place)) {
                rows[place * width + column.start..][..8]
                    .copy_from_slice(&number.abs_diff(column.least).to_le_bytes());
            }
        }
        Self { columns, count, width, rows, end }
    }

    /// The last block that starts at or before a key.
    pub fn find(&self, key: Key) -> Option<Extent> {
        let (mut low, mut high) = (0, self.count);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if self.key(middle) <= key { (middle + 1, high) } else { (low, middle) };
        }
        Some(self.extent(low.checked_sub(1)?))
    }

    fn key(&self, place: usize) -> Key {
        let page = self.number(place, PAGE_LESS_PLACE) + place as i64;
        (PageNo(page as u32), Version(self.number(place, VERSION) as u64))
    }

    fn extent(&self, place: usize) -> Extent {
        let next = if place + 1 < self.count { self.number(place + 1, OFFSET) } else { self.end };
        let [pack, offset, gap, raw_length, hash] =
            [PACK, OFFSET, GAP_BEFORE_NEXT, RAW_LENGTH, HASH].map(|column| self.number(place, column));
        Extent {
            pack: pack as u32,
            offset: offset as u32,
            length: (next - gap - offset) as u32,
            raw_length: raw_length as u32,
            hash: hash as u64,
        }
    }

    fn number(&self, place: usize, column: usize) -> i64 {
        let Column { least, start, mask } = self.columns[column];
        let word = self.rows[place * self.width + start..].first_chunk().expect("eight spare bytes follow");
        least.wrapping_add_unsigned(u64::from_le_bytes(*word) & mask)
    }
}

impl Block for PackedDirectory {
    fn decode(raw: Bytes) -> Option<Self> {
        Directory::decode(raw).as_ref().map(Self::of)
    }

    fn weight(&self, _: usize) -> usize {
        size_of::<Self>() + self.rows.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(entries: Vec<(Key, Extent)>) -> PackedDirectory {
        let packed = PackedDirectory::of(&Directory(entries.clone()));
        assert_eq!(packed.find((PageNo(0), Version(0))), None);
        for (place, &(key, extent)) in entries.iter().enumerate() {
            assert_eq!((packed.key(place), packed.find(key)), (key, Some(extent)));
        }
        packed
    }

    #[test]
    fn any_numbers_come_back_and_those_of_a_pack_of_images_take_12_bytes() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in 0..200 {
            let mut any = || rng.u64(..) >> (8 * (count % 8)) | 1;
            let mut entries = Vec::from_iter((0..count).map(|_| {
                let [page, pack, offset, length, raw_length] = [(); 5].map(|()| any() as u32);
                ((PageNo(page), Version(any())), Extent { pack, offset, length, raw_length, hash: any() })
            }));
            entries.sort_by_key(|(key, _)| *key);
            entries.dedup_by_key(|(key, _)| *key);
            check(entries);
        }
        let mut end = 8;
        let images = (3_000_000..3_002_048).map(|page| {
            let (offset, length) = (end, rng.u32(900..4100));
            end += length;
            let extent = Extent { pack: 9, offset, length, raw_length: 4104 + page % 2, hash: rng.u64(..) };
            ((PageNo(page), Version(1)), extent)
        });
        assert_eq!(check(images.collect()).width, 12);
    }
}
