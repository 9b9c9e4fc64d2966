//! The product's tables, their first rows, and what must hold between them.

use crate::draw::micros_now;
use crate::scenarios::prelude::*;

/// How many of each a tenant starts with. Ids are dealt to the tenants in turn.
pub const USERS: i64 = 20;
pub const LISTINGS: i64 = 10;
pub const BOOKINGS: i64 = 200;
const PRICE: i64 = 5000;
const VOCABULARY: i64 = 20_000;

pub const PLAIN: Data = Data {
    name: "saas",
    takes_keys: false,
    load,
    sizes: "SELECT max(id) FROM accounts",
    balance: "SELECT (SELECT count(*) + sum(mails) FROM bookings) + (SELECT count(*) FROM comments)
                     + (SELECT count(*) FROM audits) + (SELECT count(*) FROM sessions)",
    rules: &[
        (
            "accounts have miscounted their bookings",
            unbalanced!(by "id": "SELECT id, bookings_count FROM accounts", "SELECT account_id, -1 FROM bookings"),
        ),
        (
            "listings have miscounted their bookings",
            unbalanced!(by "id": "SELECT id, bookings_count FROM listings", "SELECT listing_id, -1 FROM bookings"),
        ),
        (
            "bookings have miscounted their items",
            unbalanced!(by "id": "SELECT id, items_count FROM bookings", "SELECT booking_id, -1 FROM line_items"),
        ),
        (
            "bookings have the wrong total",
            unbalanced!(by "id": "SELECT id, total FROM bookings", "SELECT booking_id, -amount FROM line_items"),
        ),
        (
            "bookings have miscounted their comments",
            unbalanced!(by "id": "SELECT id, comments_count FROM bookings", "SELECT booking_id, -1 FROM comments"),
        ),
        (
            "bookings disagree with the audit trail",
            unbalanced!(by "id": "SELECT id, lock_version FROM bookings", "SELECT booking_id, -1 FROM audits"),
        ),
        (
            "users have miscounted their sessions",
            unbalanced!(by "id": "SELECT id, sign_ins FROM users", "SELECT user_id, -1 FROM sessions"),
        ),
        (
            "jobs were lost or done twice",
            unbalanced!(by "id": "SELECT id, mails - 1 FROM bookings", "SELECT booking_id, 1 FROM jobs"),
        ),
    ],
};

pub const WITH_QUEUES: Data = Data { name: "saas-queues", ..PLAIN };
pub const WITH_SEARCH: Data = Data {
    name: "saas-search",
    load: |db, draw, mb, keys| load(db, draw, mb, keys).and_then(|()| db.script(SEARCH_IN_SQLITE)),
    ..PLAIN
};

const SEARCH_IN_SQLITE: &str = "
    CREATE VIRTUAL TABLE booking_words USING fts5(note, content = 'bookings', content_rowid = 'id');
    INSERT INTO booking_words(booking_words) VALUES ('rebuild');
    CREATE TRIGGER index_booking AFTER INSERT ON bookings BEGIN
        INSERT INTO booking_words(rowid, note) VALUES (new.id, new.note);
    END;
    CREATE TRIGGER reindex_booking AFTER UPDATE OF note ON bookings BEGIN
        INSERT INTO booking_words(booking_words, rowid, note) VALUES ('delete', old.id, old.note);
        INSERT INTO booking_words(rowid, note) VALUES (new.id, new.note);
    END";

/// Every search scans the index's list of pending entries, so that is kept short.
pub const SEARCH_IN_POSTGRES: &str = "
    ALTER TABLE bookings ADD words tsvector GENERATED ALWAYS AS (to_tsvector('simple', note)) STORED;
    CREATE INDEX booking_words ON bookings USING gin(words) WITH (gin_pending_list_limit = 256)";

const SCHEMA: &str = "
    CREATE TABLE accounts($ID, name TEXT NOT NULL, bookings_count INT, $TIMES);
    CREATE TABLE users($ID, account_id BIGINT NOT NULL REFERENCES accounts, email TEXT NOT NULL UNIQUE, name TEXT,
                       password TEXT, sign_ins INT, $TIMES);
    CREATE TABLE sessions($ID, user_id BIGINT NOT NULL REFERENCES users, token TEXT NOT NULL UNIQUE, $TIMES);
    CREATE TABLE listings($ID, account_id BIGINT NOT NULL REFERENCES accounts, title TEXT, price INT,
                          bookings_count INT, $TIMES);
    CREATE TABLE bookings($ID, account_id BIGINT NOT NULL REFERENCES accounts,
                          listing_id BIGINT NOT NULL REFERENCES listings, user_id BIGINT NOT NULL REFERENCES users,
                          status TEXT DEFAULT 'new', total INT, items_count INT, comments_count INT DEFAULT 0,
                          mails INT DEFAULT 0, lock_version INT DEFAULT 0, note TEXT, $TIMES);
    CREATE TABLE line_items($ID, booking_id BIGINT NOT NULL REFERENCES bookings, description TEXT, amount INT, $TIMES);
    CREATE TABLE comments($ID, booking_id BIGINT NOT NULL REFERENCES bookings,
                          user_id BIGINT NOT NULL REFERENCES users, body TEXT, $TIMES);
    CREATE TABLE audits($ID, booking_id BIGINT NOT NULL, user_id BIGINT, version INT, old_note TEXT, created_at BIGINT);
    CREATE TABLE jobs($ID, priority INT NOT NULL, run_at BIGINT NOT NULL, locked_by INT, booking_id BIGINT, handler TEXT)";

const INDEXES: &str = "
    CREATE INDEX users_by_account ON users(account_id);
    CREATE INDEX sessions_by_user ON sessions(user_id);
    CREATE INDEX listings_by_account ON listings(account_id);
    CREATE INDEX bookings_by_account ON bookings(account_id, created_at);
    CREATE INDEX bookings_by_listing ON bookings(listing_id);
    CREATE INDEX bookings_by_user ON bookings(user_id);
    CREATE INDEX line_items_by_booking ON line_items(booking_id);
    CREATE INDEX comments_by_booking ON comments(booking_id);
    CREATE INDEX comments_by_user ON comments(user_id);
    CREATE UNIQUE INDEX audits_by_booking ON audits(booking_id, version);
    CREATE INDEX jobs_ready ON jobs(priority, run_at) WHERE locked_by IS NULL";

/// One of the `count` users, listings or bookings that the tenant started with.
pub fn owned(draw: &mut Draw, tenant: i64, count: i64) -> i64 {
    tenant + draw.sizes[0] * draw.below(count)
}

pub fn email_of(user: i64) -> String {
    format!("user.{user}@example.com")
}

/// That of the user's first session.
pub fn token_of(user: i64) -> String {
    format!("{:016x}{user:x}", user.reverse_bits())
}

/// Any word of the vocabulary, so most likely a rare one.
pub fn some_word(draw: &mut Draw) -> String {
    word(draw.any_of(VOCABULARY))
}

/// A sentence, whose words are drawn by Zipf.
pub fn words(draw: &mut Draw) -> String {
    (0..draw.between(5, 20)).map(|_| word(draw.popular_of(VOCABULARY))).collect::<Vec<_>>().join(" ")
}

fn word(number: i64) -> String {
    format!("a{number}z")
}

fn load(db: &Db, draw: &mut Draw, mb: f64, _: Keys) -> Step {
    let schema = SCHEMA.replace("$ID", "id INTEGER PRIMARY KEY AUTOINCREMENT");
    db.script(&schema.replace("$TIMES", "created_at BIGINT NOT NULL, updated_at BIGINT NOT NULL"))?;
    let tenants = rows(mb, 100_000);
    draw.sizes[0] = tenants;
    let (tenant_of, then) = (|id: i64| 1 + (id - 1) % tenants, micros_now() - 3_600_000_000);
    (1..=tenants)
        .try_for_each(|id| db.insert("accounts", params![id, draw.letters(8, 30), BOOKINGS, then, then]))?;
    for id in 1..=USERS * tenants {
        let (name, password) = (draw.letters(8, 30), draw.letters(60, 60));
        db.insert("users", params![id, tenant_of(id), email_of(id), name, password, 1, then, then])?;
        db.insert("sessions", params![id, id, token_of(id), then, then])?;
    }
    for id in 1..=LISTINGS * tenants {
        let title = draw.letters(10, 60);
        db.insert("listings", params![id, tenant_of(id), title, PRICE, BOOKINGS / LISTINGS, then, then])?;
    }
    for id in 1..=BOOKINGS * tenants {
        let (tenant, listing, items, at) =
            (tenant_of(id), 1 + (id - 1) % (LISTINGS * tenants), draw.any_of(6), then + id);
        let (user, note, total) = (owned(draw, tenant, USERS), words(draw), PRICE * items);
        // Each tenant's last booking still has its job.
        let mails = i64::from(id <= (BOOKINGS - 1) * tenants);
        db.insert(
            "bookings",
            params![id, tenant, listing, user, "confirmed", total, items, 0, mails, 0, note, at, at],
        )?;
        for _ in 0..items {
            db.insert("line_items", params![None::<i64>, id, draw.letters(10, 40), PRICE, at, at])?;
        }
        if mails == 0 {
            db.insert("jobs", params![None::<i64>, 0, at, None::<i64>, id, draw.letters(100, 200)])?;
        }
    }
    db.script(INDEXES)
}
