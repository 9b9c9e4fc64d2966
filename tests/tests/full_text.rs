//! The recipe of docs/full-text-search.md, with the SQL that is printed there.

use std::thread;

use pagefold_tests::*;
use rusqlite::{Connection, Result, params};

struct Recipe {
    schema: &'static str,
    read: &'static str,
    unindex: &'static str,
    index: &'static str,
    finish: &'static str,
    search: &'static str,
}

/// A note's id, its count of changes, and its body.
type Pending = (i64, i64, Option<String>);

impl Recipe {
    fn printed() -> Self {
        let blocks = include_str!("../../docs/full-text-search.md").split("```sql\n").skip(1);
        let blocks: Vec<_> = blocks.map(|block| block.split_once("```").unwrap().0).collect();
        let [schema, read, unindex, index, finish, search] = blocks.try_into().unwrap();
        Self { schema, read, unindex, index, finish, search }
    }

    fn read(&self, db: &Connection, after: i64) -> Result<Vec<Pending>> {
        db.prepare(self.read)?.query_map([after], |row| row.try_into())?.collect()
    }

    fn index(&self, db: &Connection, batch: &[Pending]) -> Result<()> {
        db.execute_batch("BEGIN IMMEDIATE")?;
        for (id, _, body) in batch {
            db.execute(self.unindex, [id])?;
            db.execute(self.index, params![id, body])?;
        }
        db.execute_batch("COMMIT")
    }

    fn finish(&self, db: &Connection, batch: &[Pending]) -> Result<()> {
        db.execute_batch("BEGIN IMMEDIATE")?;
        batch.iter().try_for_each(|(id, changes, _)| db.execute(self.finish, [id, changes]).map(drop))?;
        db.execute_batch("COMMIT")
    }

    /// Goes through the pending rows once.
    fn run_indexer(&self, db: &Connection) {
        let mut after = Some(i64::MIN);
        while let Some(id) = after {
            after = retry(db, || {
                let batch = self.read(db, id)?;
                self.index(db, &batch)?;
                self.finish(db, &batch)?;
                Ok(batch.last().map(|(id, ..)| *id))
            });
        }
    }

    fn search(&self, db: &Connection, query: &str) -> Vec<i64> {
        let mut search = db.prepare(self.search).unwrap();
        search.query_map([query], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
    }
}

fn assert_all_is_indexed(db: &Connection) {
    assert_eq!(db.number("SELECT count(*) FROM notes_pending"), 0);
    let all =
        |table| db.text(&format!("SELECT group_concat(rowid || ' ' || body ORDER BY rowid) FROM {table}"));
    assert_eq!(all("notes_search"), all("notes"));
    db.run("INSERT INTO notes_search(notes_search) VALUES ('integrity-check')");
}

#[test]
fn writers_go_by_rows_beside_the_indexer_and_the_index_catches_up() {
    for ids in ["exact", "loose"] {
        let (pagefold, recipe) = (Pagefold::serve_with(&["--force-rows"]), Recipe::printed());
        let indexer = pagefold.open("db");
        indexer.run(recipe.schema);
        // With AUTOINCREMENT a table's first row always goes as pages.
        indexer.run("INSERT INTO notes(body) VALUES ('first')");
        pagefold.command(&["set", "db", "ids", ids]);
        let write = |db: Connection, writer: usize| {
            let run =
                |sql: String| retry(&db, || db.execute_batch(&format!("BEGIN IMMEDIATE; {sql}; COMMIT")));
            for round in 0..60 {
                run(format!("INSERT INTO notes(body) VALUES ('new w{writer} r{round}')"));
                let id = db.last_insert_rowid();
                match round % 3 {
                    0 => run(format!("UPDATE notes SET body = 'edited w{writer} r{round}' WHERE id = {id}")),
                    1 => run(format!("DELETE FROM notes WHERE id = {id}")),
                    _ => {}
                }
            }
            assert_eq!(db.stat("row_commits"), 100, "{}", db.text("PRAGMA pagefold_fallback"));
        };
        thread::scope(|scope| {
            let connections = (0..8).map(|writer| (pagefold.open("db"), writer));
            let writers: Vec<_> =
                connections.map(|(db, writer)| scope.spawn(move || write(db, writer))).collect();
            while !writers.iter().all(|writer| writer.is_finished()) {
                recipe.run_indexer(&indexer);
            }
        });
        recipe.run_indexer(&indexer);
        assert_all_is_indexed(&indexer);
        assert_eq!(["new", "edited"].map(|word| recipe.search(&indexer, word).len()), [160, 160]);
    }
}

#[test]
fn no_change_is_missed_between_the_indexers_steps_or_when_it_stops_after_any() {
    let (pagefold, recipe) = (Pagefold::serve_with(&["--force-rows"]), Recipe::printed());
    let (indexer, writer) = (pagefold.open("db"), pagefold.open("db"));
    indexer.run(recipe.schema);
    for steps_after_reading in 0..=2 {
        writer.run(
            "DELETE FROM notes; INSERT INTO notes VALUES (1, 'old'), (2, 'old'), (3, 'old'), (4, 'kept')",
        );
        let batch = recipe.read(&indexer, 0).unwrap();
        writer.run(
            "UPDATE notes SET body = 'new' WHERE id = 1; DELETE FROM notes WHERE id = 2;
             REPLACE INTO notes VALUES (3, 'replaced')",
        );
        for step in &[Recipe::index, Recipe::finish][..steps_after_reading] {
            step(&recipe, &indexer, &batch).unwrap();
        }
        assert!(!recipe.search(&writer, "old").contains(&2));
        recipe.run_indexer(&indexer);
        assert_all_is_indexed(&indexer);
    }
}

#[test]
fn hot_points_writers_of_a_full_text_index_to_the_recipe() {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", "0"]);
    let (winner, loser) = (pagefold.open("db"), pagefold.open("db"));
    winner.run("CREATE VIRTUAL TABLE my_words USING fts5(body)");
    loser.run("BEGIN IMMEDIATE; INSERT INTO my_words VALUES ('one')");
    winner.run("INSERT INTO my_words VALUES ('two')");
    assert!(is_busy(&loser.execute_batch("COMMIT").unwrap_err()));
    drop(loser);
    // This follows the loser's last word on the same socket, so that has arrived.
    winner.run("SELECT * FROM my_words");
    let shown = pagefold.command(&["hot", "db"]);
    assert!(
        shown.contains("full-text index my_words,") && shown.contains("docs/full-text-search.md"),
        "{shown}"
    );
}
