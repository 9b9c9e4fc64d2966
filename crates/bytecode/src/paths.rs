//! The ways through a program's branches that can't be decided.

/// How those branches are taken on this path, so that every path gets its turn.
#[derive(Default)]
pub struct Paths {
    jumps: Vec<bool>,
    used: usize,
}

impl Paths {
    /// Whether this path jumps at its next such branch.
    pub fn jumps(&mut self) -> bool {
        if self.used == self.jumps.len() {
            self.jumps.push(false);
        }
        self.used += 1;
        self.jumps[self.used - 1]
    }

    /// Prepares the next path, if there is one.
    pub fn advance(&mut self) -> bool {
        self.used = 0;
        while self.jumps.pop_if(|jumps| *jumps).is_some() {}
        self.jumps.last_mut().map(|last| *last = true).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_path_is_taken_once_however_long_it_is() {
        let (mut paths, mut taken) = (Paths::default(), Vec::new());
        loop {
            // A loop that ends at its first jump, or after three rounds.
            taken.push((0..3).position(|_| paths.jumps()));
            if !paths.advance() {
                break;
            }
        }
        assert_eq!(taken, [None, Some(2), Some(1), Some(0)]);
    }
}
