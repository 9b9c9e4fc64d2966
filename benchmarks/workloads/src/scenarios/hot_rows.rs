//! A few rows that many transactions add to or set without reading them, as counter caches and stock levels are.

use super::prelude::*;
use crate::draw::micros_now;

pub const CACHE: Scenario = Scenario::new(
    "cache",
    "a new comment is counted in its post, which is touched, as Rails does it; Zipf over 1,000 posts",
    &POSTS,
    &[Kind::write("comment", 1, 1, comment)],
)
.portable();
pub const STOCK: Scenario = Scenario::new(
    "stock",
    "a sale takes one from a product's stock if there is any; Zipf over 20 products",
    &PRODUCTS,
    &[Kind::write("sell", 1, 1, sell_popular)],
)
.portable();
pub const SELLOUT: Scenario = Scenario::new(
    "sellout",
    "stock, of 20 products that keep running out",
    &PRODUCTS,
    &[Kind::write("sell", 399, 1, sell_scarce), Kind::write("restock", 1, 0, restock)],
)
.portable();

const POST_COUNT: i64 = 1000;
/// So many products never run out, and the same number after them start with one delivery.
const PRODUCT_COUNT: i64 = 20;
const DELIVERY: i64 = 300;

const POSTS: Data = Data {
    name: "posts",
    takes_keys: false,
    load: load_posts,
    sizes: "SELECT 0",
    balance: "SELECT coalesce(sum(comments_count), 0) FROM posts",
    rules: &[(
        "a post's count of comments is wrong",
        "SELECT count(*) FROM posts
         WHERE coalesce(comments_count, 0) <> (SELECT count(*) FROM comments WHERE post_id = posts.id)",
    )],
};

const PRODUCTS: Data = Data {
    name: "products",
    takes_keys: false,
    load: load_products,
    sizes: "SELECT 0",
    balance: "SELECT sum(delivered - stock) FROM products",
    rules: &[
        ("a product was oversold", "SELECT count(*) FROM products WHERE stock < 0"),
        (
            "a product's stock does not match its sales",
            "SELECT count(*) FROM products
             WHERE delivered - stock <> (SELECT count(*) FROM sales WHERE product_id = products.id)",
        ),
    ],
};

fn comment(db: &Db, draw: &mut Draw) -> Step {
    let post = draw.popular_of(POST_COUNT);
    db.change_one("INSERT INTO comments(post_id, body) VALUES (?, ?)", params![post, draw.note()])?;
    db.change_one(
        "UPDATE posts SET comments_count = COALESCE(comments_count, 0) + ?, updated_at = ? WHERE id = ?",
        [1, micros_now(), post],
    )
}

fn sell_popular(db: &Db, draw: &mut Draw) -> Step {
    sell(db, draw.popular_of(PRODUCT_COUNT), draw)
}

fn sell_scarce(db: &Db, draw: &mut Draw) -> Step {
    sell(db, PRODUCT_COUNT + draw.any_of(PRODUCT_COUNT), draw)
}

fn sell(db: &Db, product: i64, draw: &mut Draw) -> Step {
    db.change_any("UPDATE products SET stock = stock - ?2 WHERE id = ?1 AND stock >= ?2", [product, 1])?;
    db.change_one("INSERT INTO sales(product_id, note) VALUES (?, ?)", params![product, draw.note()])
}

fn restock(db: &Db, draw: &mut Draw) -> Step {
    db.change_one(
        "UPDATE products SET stock = stock + ?2, delivered = delivered + ?2 WHERE id = ?1",
        [PRODUCT_COUNT + draw.any_of(PRODUCT_COUNT), DELIVERY],
    )
}

fn load_posts(db: &Db, draw: &mut Draw, _: f64, _: Keys) -> Step {
    db.script(
        "CREATE TABLE posts(id INTEGER PRIMARY KEY, title TEXT, comments_count INT, updated_at BIGINT NOT NULL);
         CREATE TABLE comments(id INTEGER PRIMARY KEY AUTOINCREMENT, post_id INT NOT NULL REFERENCES posts, body TEXT);
         CREATE INDEX comments_by_post ON comments(post_id)",
    )?;
    (0..POST_COUNT)
        .try_for_each(|_| db.change_one("INSERT INTO posts VALUES (NULL, ?, NULL, 0)", [draw.note()]))?;
    (0..5 * POST_COUNT).try_for_each(|_| comment(db, draw))
}

fn load_products(db: &Db, draw: &mut Draw, _: f64, _: Keys) -> Step {
    db.script(
        "CREATE TABLE products(id INTEGER PRIMARY KEY, name TEXT, stock INT NOT NULL CHECK (stock >= 0), delivered INT);
         CREATE TABLE sales(id INTEGER PRIMARY KEY AUTOINCREMENT, product_id INT NOT NULL REFERENCES products, note TEXT);
         CREATE INDEX sales_by_product ON sales(product_id)",
    )?;
    for stock in [1_000_000_000, DELIVERY] {
        (0..PRODUCT_COUNT).try_for_each(|_| {
            db.change_one("INSERT INTO products VALUES (NULL, ?1, ?2, ?2)", params![draw.note(), stock])
        })?;
    }
    (0..5000).try_for_each(|_| sell_popular(db, draw))
}
