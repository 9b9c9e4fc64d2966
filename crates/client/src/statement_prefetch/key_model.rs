//! What one statement's values say about the leaves that its transaction reads.
//!
//! Nothing is read from the schema or the SQL. A guess says that some of the values make a key in some tree,
//! and is scored by whether that key leads to a leaf that was read. For a tree whose best guess has just
//! failed, every single value is tried, and every way of making that guess one value longer.
//!
//! The entries that start with a key may run on into the next leaf. A guess also learns how often that one is read.

use pagefold_format::btree::{DEEPEST, Kind, Node, Tree};
use pagefold_format::row::Value;
use pagefold_format::{Page, PageNo};

const LONGEST_KEY: usize = 4;
const MOST_GUESSES: usize = 32;
/// About how many tries a score stands for.
const MEMORY: f32 = 32.0;
/// A statement with `LIMIT` reads only some of its entries' rows. So many pages cost less than a round trip for one.
const KEYS_FOR_A_HIT: f32 = 3.0;

/// The pages that a search may use.
pub type AtHand<'a> = &'a dyn Fn(PageNo) -> Option<Page>;

#[derive(Clone, Default)]
pub struct KeyModel {
    /// Best first.
    guesses: Vec<Guess>,
}

#[derive(Clone)]
struct Guess {
    tree: PageNo,
    source: Source,
    hits: f32,
    tries: f32,
    /// The same for the next leaf, of the tries in which a key's entries ran on into it.
    next_hits: f32,
    next_tries: f32,
}

/// Where the keys for a tree come from.
#[derive(Clone, PartialEq)]
enum Source {
    /// These of the statement's values.
    Values(Vec<usize>),
    /// The last value of each entry that the statement finds in this index: the rowid of its row.
    Entries(PageNo),
}

/// Where a search ends.
pub enum End {
    Leaf(PageNo, Page),
    /// At a page that is not at hand.
    Missing(PageNo),
}

impl Guess {
    /// How often it comes true. A few lucky tries count for little.
    fn odds(&self) -> f32 {
        self.hits / (self.tries + 2.0)
    }

    /// The same for the next leaf, weighted since that spares a round trip for the price of a page.
    fn next_odds(&self) -> f32 {
        KEYS_FOR_A_HIT * self.next_hits / (self.next_tries + 2.0)
    }

    fn learn(&mut self, trial: Self) {
        let add = |old: &mut f32, new| *old = *old * (1.0 - 1.0 / MEMORY) + new;
        add(&mut self.hits, trial.hits);
        add(&mut self.tries, trial.tries);
        if trial.next_tries > 0.0 {
            add(&mut self.next_hits, trial.next_hits);
            add(&mut self.next_tries, trial.next_tries);
        }
    }
}

impl KeyModel {
    /// The best odds of any guess.
    pub fn odds(&self) -> f32 {
        self.guesses.first().map_or(0.0, Guess::odds)
    }

    /// Searches for each key that has at least these odds, and if it `runs_on` for the leaf after. `found` is told its tree, its
    /// odds and the end.
    pub fn foresee(
        &self,
        values: &[Value<'_>],
        (least_odds, runs_on): (f32, bool),
        at_hand: AtHand<'_>,
        mut found: impl FnMut(PageNo, f32, &[Value<'_>], End),
    ) {
        for guess in self.guesses.iter().take_while(|guess| guess.odds() >= least_odds) {
            if self.best(guess.tree).is_some_and(|best| best.source == guess.source) {
                self.each_key(&guess.source, values, at_hand, &mut |key| {
                    let Some((end, next)) = search(guess.tree, key, at_hand) else { return };
                    found(guess.tree, guess.odds(), key, end);
                    let next = next.filter(|_| runs_on && guess.next_odds() >= least_odds);
                    if let Some((end, _)) = next.and_then(|next| search(next, key, at_hand)) {
                        found(guess.tree, guess.next_odds(), key, end);
                    }
                });
            }
        }
    }

    /// The table whose rows are read after their entries in an index, with at least these odds.
    pub fn table_of(&self, index: PageNo, least_odds: f32) -> Option<PageNo> {
        let guess = self.guesses.iter().find(|guess| guess.source == Source::Entries(index));
        guess.filter(|guess| guess.odds() >= least_odds).map(|guess| guess.tree)
    }

    /// Learns from one transaction. `read` has the pages that it read and no others, and `trees` their roots.
    pub fn study(&mut self, values: &[Value<'_>], trees: &[PageNo], read: AtHand<'_>) {
        let mut guesses = self.guesses.clone();
        for guess in &mut guesses {
            // In a tree of one page every key is right.
            if read(guess.tree).is_none() || trees.contains(&guess.tree) {
                guess.learn(self.try_out(guess.tree, &guess.source, values, read));
            }
        }
        for &tree in trees {
            let best = self.best(tree).map(|best| &best.source);
            if best.is_some_and(|best| self.try_out(tree, best, values, read).hits > 0.0) {
                continue;
            }
            let is_new =
                |source: &Source| !self.guesses.iter().any(|it| it.tree == tree && it.source == *source);
            let others = trees.iter().filter(|other| **other != tree).map(|other| Source::Entries(*other));
            let sources = longer(best, values.len()).chain(others).filter(is_new);
            guesses.extend(
                sources.map(|source| self.try_out(tree, &source, values, read)).filter(|it| it.hits > 0.0),
            );
        }
        guesses.sort_by(|a, b| b.odds().total_cmp(&a.odds()));
        guesses.truncate(MOST_GUESSES);
        self.guesses = guesses;
    }

    fn best(&self, tree: PageNo) -> Option<&Guess> {
        self.guesses.iter().find(|guess| guess.tree == tree)
    }

    /// A guess with the score of this one transaction.
    fn try_out(&self, tree: PageNo, source: &Source, values: &[Value<'_>], read: AtHand<'_>) -> Guess {
        let (mut hits, mut keys, mut next_hits, mut next_tries) = (0.0, 0.0_f32, 0.0, 0.0);
        let is_hit = |found: &Option<_>| f32::from(matches!(found, Some((End::Leaf(..), _))));
        self.each_key(source, values, read, &mut |key| {
            let found = search(tree, key, read);
            (hits, keys) = (hits + is_hit(&found), keys + 1.0);
            if let Some((_, Some(next))) = found {
                (next_hits, next_tries) = (is_hit(&search(next, key, read)), 1.0);
            }
        });
        Guess {
            tree,
            source: source.clone(),
            hits: (KEYS_FOR_A_HIT * hits / keys.max(1.0)).min(1.0),
            tries: keys.min(1.0),
            next_hits,
            next_tries,
        }
    }

    fn each_key(
        &self,
        source: &Source,
        values: &[Value<'_>],
        at_hand: AtHand<'_>,
        visit: &mut dyn FnMut(&[Value<'_>]),
    ) -> Option<()> {
        match source {
            Source::Values(places) => visit(&pick(values, places)?),
            Source::Entries(index) => {
                let Source::Values(places) = &self.best(*index)?.source else { return None };
                let key = pick(values, places)?;
                let (End::Leaf(number, page), _) = search(*index, &key, at_hand)? else { return None };
                Node::guess(number, &page).rowids(&key).for_each(|rowid| visit(&[rowid]));
            }
        }
        Some(())
    }
}

/// Each value alone, and each after those of `best`.
fn longer(best: Option<&Source>, values: usize) -> impl Iterator<Item = Source> {
    let start = match best {
        Some(Source::Values(places)) if places.len() < LONGEST_KEY => Some(&places[..]),
        _ => None,
    };
    [&[][..]].into_iter().chain(start).flat_map(move |start| {
        (0..values)
            .filter(|next| !start.contains(next))
            .map(move |next| Source::Values([start, &[next]].concat()))
    })
}

fn pick<'a>(values: &[Value<'a>], places: &[usize]) -> Option<Vec<Value<'a>>> {
    places.iter().map(|place| values.get(*place).copied().filter(|value| *value != Value::Null)).collect()
}

/// Goes down to the first leaf that could hold a key. `None` if the tree is malformed.
///
/// If the key's entries are seen to run on beyond the end, it also gives the page under which they do.
fn search(root: PageNo, key: &[Value<'_>], at_hand: AtHand<'_>) -> Option<(End, Option<PageNo>)> {
    let (mut number, mut next) = (root, None);
    for _ in 0..DEEPEST {
        let Some(page) = at_hand(number) else { return Some((End::Missing(number), next)) };
        let node = Node::guess(number, &page);
        if !node.is_interior() {
            return Some((End::Leaf(number, page), next));
        }
        let place = node.seek(key)?;
        if place < node.cell_count() && node.kind() == Kind::Interior(Tree::Index) {
            next = node.row(place).filter(|it| it.place(key).is_eq()).and_then(|_| node.child(place + 1));
        }
        number = node.child(place)?;
    }
    None
}
