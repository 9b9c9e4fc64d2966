//! What a step's name says of its place in the order.

use std::cmp::Ordering;

/// Prisma, Drizzle and Diesel give each step a folder, with one of these in it.
const STEP_IN_A_FOLDER: [&str; 2] = ["migration.sql", "up.sql"];

/// The folder that stands for this file, if it is such a step.
pub fn own_folder(name: &str) -> Option<&str> {
    let (folder, file) = name.rsplit_once('/')?;
    STEP_IN_A_FOLDER.contains(&&*file.to_ascii_lowercase()).then_some(folder)
}

pub fn words(text: &str) -> Vec<String> {
    text.split(|c: char| !c.is_alphanumeric()).filter(|it| !it.is_empty()).map(str::to_lowercase).collect()
}

/// The letter with which Flyway tells the kind of a file, as in `V1_2__name.sql`.
pub fn flyway_kind(file: &str) -> Option<&str> {
    let (letter, version) = file.split_once("__")?.0.split_at_checked(1)?;
    let is_version = version.starts_with(|c: char| c.is_ascii_digit());
    ((["V", "U", "B"].contains(&letter) && is_version) || (letter, version) == ("R", "")).then_some(letter)
}

/// What release 5645dc8 sorted by, and so the order of the records that it made. Numbers were padded to eight digits.
pub fn former_order(name: &str) -> Vec<u8> {
    let pad = |run: &[u8]| {
        let zeros = if run[0].is_ascii_digit() { 8_usize.saturating_sub(run.len()) } else { 0 };
        [&b"0".repeat(zeros), run].concat()
    };
    let name = name.replacen("__", " ", usize::from(flyway_kind(name).is_some()));
    name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit()).flat_map(pad).collect()
}

/// Digits without leading zeros, which are ordered by their value however many they are.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Number(usize, String);

/// `V1.2b__name.sql` is of the series `v`, and has the numbers 1 and 2 and the letter `b`.
#[derive(Clone, Default)]
pub struct Rank {
    pub series: String,
    numbers: Vec<Number>,
    letter: Option<char>,
    /// The numbers as they are written.
    written: Vec<String>,
    label: String,
    /// Where the last number begins, if it may be a part of a word, as in `1_2fa.sql`.
    doubtful: Option<usize>,
}

impl Rank {
    pub fn of(name: &str) -> Self {
        let label = own_folder(name).unwrap_or(name).to_lowercase();
        let letter = |text: &str| {
            let mut chars = text.chars();
            chars
                .next()
                .filter(|c| c.is_ascii_alphabetic() && !chars.next().is_some_and(char::is_alphanumeric))
        };
        let Some(start) = label.find(|c: char| c.is_ascii_digit()) else {
            return Self { letter: letter(&label), ..Self::default() };
        };
        let (series, mut rest) = label.split_at(start);
        let digits = |text: &str| text.find(|c: char| !c.is_ascii_digit()).unwrap_or(text.len());
        let (mut written, mut doubtful) = (Vec::new(), None);
        loop {
            let number;
            (number, rest) = rest.split_at(digits(rest));
            written.push(number.to_owned());
            let next = rest.strip_prefix(['.', '_', '-', ':', ' ', 't', 'q', 'w']);
            let Some(next) = next.filter(|next| digits(next) > 0) else { break };
            if next[digits(next)..].chars().take_while(|c| c.is_alphabetic()).count() > 1 {
                doubtful = Some(label.len() - next.len());
            }
            rest = next;
        }
        let values = written.iter().map(|number| number.trim_start_matches('0'));
        let mut numbers = Vec::from_iter(values.map(|value| Number(value.len(), value.into())));
        while numbers.len() > 1 && numbers.pop_if(|last| last.0 == 0).is_some() {}
        Self { series: series.into(), numbers, letter: letter(rest), written, doubtful, label }
    }

    /// Whether it has the number of an earlier step, or may have: `2_2fa` is after `2_1_a`, but perhaps not after `2_b` or `2.1_a`.
    pub fn may_tie_with(&self, earlier: &Self) -> bool {
        let is_word = |at: usize| {
            let (start, count) = (&self.label[..at], self.written.len() - 1);
            let rest = earlier.label.strip_prefix(start);
            earlier.numbers.iter().take(count).eq(self.numbers.iter().take(count))
                && !start.ends_with('.')
                && (earlier.doubtful == Some(at)
                    || !rest.is_some_and(|rest| rest.starts_with(|c: char| c.is_ascii_digit())))
        };
        self.compare(earlier) == Some(Ordering::Equal) || self.doubtful.is_some_and(is_word)
    }

    /// Whether no whole number fits between an earlier step, or the start, and this one.
    pub fn is_next_after(&self, earlier: Option<&Self>) -> bool {
        let value = |rank: &Self| match &rank.written[..] {
            [only] => only.parse::<u64>().ok(),
            _ => None,
        };
        value(self).zip(earlier.map_or(Some(0), value)).is_some_and(|(own, other)| own.abs_diff(other) <= 1)
    }

    pub fn is_numbered(&self) -> bool {
        !self.numbers.is_empty()
    }

    /// `None` if the two are not numbered in one way.
    pub fn compare(&self, other: &Self) -> Option<Ordering> {
        (self.series == other.series && self.is_numbered() == other.is_numbered())
            .then(|| (&self.numbers, self.letter).cmp(&(&other.numbers, other.letter)))
    }

    /// Whether both look like dates, and this one may be the later, as `20270102` is beside `20270101120000`.
    pub fn may_be_dated_after(&self, other: &Self) -> bool {
        let mut readings = self.dates().into_iter().zip(other.dates());
        readings.any(|pair| matches!(pair, (Some(own), Some(theirs)) if own > theirs))
    }

    /// Its digits from the year down, if it is read with the year, the day or the month first.
    fn dates(&self) -> [Option<String>; 3] {
        let parts = Vec::from_iter(self.written.iter().map(|number| "0".repeat(number.len() % 2) + number));
        let reordered = |order: [usize; 3]| {
            let rest = parts.get(3..).filter(|_| parts[2].len() == 4 && parts[0].len() == 2)?;
            Some(order.map(|at| &*parts[at]).concat() + &rest.concat())
        };
        let is_date = |digits: &String| {
            let date = digits.get(..8).and_then(|date| date.parse::<jiff::civil::Date>().ok());
            date.is_some_and(|date| (1990..2100).contains(&date.year()))
        };
        [Some(parts.concat()), reordered([2, 1, 0]), reordered([2, 0, 1])]
            .map(|digits| digits.filter(is_date))
    }
}
