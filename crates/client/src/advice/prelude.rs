//! The queries with which a transaction that may only read has begun, which tell a reader from a writer.
//!
//! Readers and writers often share their first query, and part at a later one, or in how often they repeat one.

use crate::write_predictor::WritePredictor;

/// So many different queries are followed.
const MOST_QUERIES: usize = 32;
/// A loop that has run more often than this is a report's, until a write has been seen to follow it.
const LONGEST_UNKNOWN_LOOP: u32 = 8;

/// It ends with the transaction's first write.
pub struct Prelude {
    /// The fingerprint of each query and how often it has run, from the first on.
    queries: Vec<(u64, u32)>,
    /// What the predictor knows its steps by. A loop is one more step each time that its length doubles.
    steps: Vec<u64>,
}

impl Prelude {
    pub fn new(first: u64) -> Self {
        Self { queries: vec![(first, 1)], steps: Vec::new() }
    }

    /// Takes the next query. Returns whether that shows the transaction to be a reader.
    pub fn shows_reader(&mut self, query: u64, predictor: &WritePredictor) -> bool {
        if self.queries.len() < MOST_QUERIES && self.queries.iter().all(|(known, _)| *known != query) {
            self.queries.push((query, 0));
        }
        let Some((_, runs)) = self.queries.iter_mut().find(|(known, _)| *known == query) else {
            return false;
        };
        let earlier = std::mem::replace(runs, runs.saturating_add(1));
        if earlier > 0 && !earlier.is_power_of_two() {
            return false;
        }
        let step = (self.queries[0].0.rotate_left(1) ^ query).wrapping_add(earlier.into());
        self.steps.push(step);
        predictor.take_step(step).map_or(earlier >= LONGEST_UNKNOWN_LOOP, |leads_to_write| !leads_to_write)
    }

    /// The transaction has come to a write.
    pub fn end_in_write(self, predictor: &WritePredictor) {
        predictor.learn_steps_to_write(&self.steps);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a transaction, and returns the place of the query that has shown it to be a reader.
    fn run(predictor: &WritePredictor, queries: &[u64], writes: bool) -> Option<usize> {
        let mut prelude = Prelude::new(queries[0]);
        let shown: Vec<_> = queries[1..].iter().map(|it| prelude.shows_reader(*it, predictor)).collect();
        if writes {
            prelude.end_in_write(predictor);
        }
        shown.iter().position(|it| *it).map(|place| place + 1)
    }

    #[test]
    fn a_report_is_known_where_its_loop_outlasts_the_writers() {
        let predictor = WritePredictor::default();
        let shown = [(); 4].map(|()| [run(&predictor, &[1; 2], true), run(&predictor, &[1; 50], false)]);
        assert_eq!(shown, [[None, Some(8)], [None, Some(8)], [None, Some(2)], [None, Some(2)]]);
    }

    #[test]
    fn a_writer_that_was_taken_for_a_reader_is_known_from_then_on() {
        let predictor = WritePredictor::default();
        assert_eq!(run(&predictor, &[1; 20], true), Some(8));
        assert!((0..200).all(|_| run(&predictor, &[1; 20], false).is_none()));
    }

    #[test]
    fn a_reader_is_known_by_a_query_that_no_writer_runs() {
        let predictor = WritePredictor::default();
        let last =
            (0..3).map(|_| [run(&predictor, &[1, 2, 3], true), run(&predictor, &[1, 2, 4], false)]).last();
        assert_eq!(last, Some([None, Some(2)]));
    }
}
