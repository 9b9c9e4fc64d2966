//! What Django or Rails would send: plain `BEGIN`, whole rows read and written back, savepoints,
//! `AUTOINCREMENT` and `RETURNING`. Nothing says that a transaction will write until it does.

use super::prelude::*;
use crate::draw::micros_now;
use crate::scenario::Begin::Deferred;

pub const SCENARIO: Scenario = Scenario::new(
    "orm",
    "a blog as an ORM drives it: plain BEGIN, read and then write",
    &DATA,
    &[
        Kind::write("save", 5, 1, save).begin(Deferred),
        Kind::write("comment", 2, 1, comment).begin(Deferred),
        Kind::read("show", 3, show),
    ],
);

const DATA: Data = Data {
    name: "orm",
    takes_keys: false,
    load,
    sizes: "SELECT max(id) FROM posts",
    balance: "SELECT sum(lock_version) FROM posts",
    rules: &[(
        "a post's count of comments is wrong",
        "SELECT count(*) FROM posts WHERE comments_count != (SELECT count(*) FROM comments WHERE post_id = posts.id)",
    )],
};

struct Post {
    id: i64,
    lock_version: i64,
    comments_count: i64,
}

impl Post {
    fn get(db: &Db, draw: &mut Draw) -> Step<Self> {
        let [id, lock_version, comments_count] =
            db.one("SELECT * FROM posts WHERE id = ? LIMIT 21", [draw.any_of(draw.sizes[0])])?;
        Ok(Self { id, lock_version, comments_count })
    }

    fn save(&self, db: &Db, draw: &mut Draw) -> Step {
        db.change_one(
            "UPDATE posts SET lock_version = ?, comments_count = ?, updated_at = ?, body = ? WHERE id = ?",
            params![self.lock_version + 1, self.comments_count, micros_now(), draw.text(200), self.id],
        )
    }
}

fn save(db: &Db, draw: &mut Draw) -> Step {
    Post::get(db, draw)?.save(db, draw)
}

fn comment(db: &Db, draw: &mut Draw) -> Step {
    let mut post = Post::get(db, draw)?;
    db.change("SAVEPOINT s1", [])?;
    let [id] = db.one(
        "INSERT INTO comments(post_id, body) VALUES (?, ?) RETURNING id",
        params![post.id, draw.note()],
    )?;
    draw.was_given("comments", Source::Sequence, id);
    db.change("RELEASE s1", [])?;
    post.comments_count += 1;
    post.save(db, draw)
}

fn show(db: &Db, draw: &mut Draw) -> Step {
    let post = Post::get(db, draw)?;
    let comments = db.rows::<1>("SELECT * FROM comments WHERE post_id = ? ORDER BY id", [post.id])?;
    expect(comments.count == post.comments_count, "a post and its comments are of different versions")
}

fn load(db: &Db, draw: &mut Draw, mb: f64, _: Keys) -> Step {
    db.script(
        "CREATE TABLE posts(id INTEGER PRIMARY KEY AUTOINCREMENT, lock_version INT NOT NULL,
                            comments_count INT NOT NULL, updated_at INT NOT NULL, body TEXT NOT NULL);
         CREATE TABLE comments(id INTEGER PRIMARY KEY AUTOINCREMENT, body TEXT NOT NULL,
                               post_id INT NOT NULL REFERENCES posts DEFERRABLE INITIALLY DEFERRED);
         CREATE INDEX comments_by_post ON comments(post_id);",
    )?;
    let posts = rows(mb, 450);
    draw.sizes[0] = posts;
    (0..posts)
        .try_for_each(|_| db.change_one("INSERT INTO posts VALUES (NULL, 0, 0, 0, ?)", [draw.text(200)]))?;
    (0..2 * posts).try_for_each(|_| comment(db, draw))
}
