//! A booking product as Rails would write it, with all tenants in one database: `AUTOINCREMENT` ids, foreign keys,
//! counter caches, parents that are touched, sessions, an audit trail and a table of jobs. Tenants are drawn by Zipf.

mod data;

use self::data::{BOOKINGS, LISTINGS, USERS, email_of, owned, some_word, token_of, words};
use crate::draw::micros_now;
use crate::scenario::Begin::{Autocommit, LoneRead};
use crate::scenario::{Stop, Tables};
use crate::scenarios::prelude::*;

pub const PLAIN: Scenario = Scenario {
    mb: 100.0,
    ..Scenario::new(
        "saas",
        "a booking product in the manner of Rails, with 1,000 tenants in 100 MB",
        &data::PLAIN,
        &kinds::<1>(Kind::read("list", 5, list)),
    )
    .portable()
};
pub const WITH_SEARCH: Scenario = Scenario {
    name: "saas-search",
    about: "saas, with a full-text index of the bookings' notes",
    data: &data::WITH_SEARCH,
    kinds: &kinds::<1>(Kind::read("search", 5, search).begin(LoneRead)),
    postgres: Some(Tables::Translated { then: data::SEARCH_IN_POSTGRES }),
    ..PLAIN
};
pub const WITH_QUEUES: Scenario = Scenario {
    name: "saas-queues",
    about: "saas, with its jobs in 16 queues",
    data: &data::WITH_QUEUES,
    kinds: &kinds::<16>(Kind::read("list", 5, list)),
    ..PLAIN
};

/// A job's priority names its queue.
const fn kinds<const QUEUES: i64>(search: Kind) -> [Kind; 10] {
    [
        Kind::read("show", 30, show).after(authenticate),
        Kind::read("list", 15, list).after(authenticate),
        search.after(authenticate),
        Kind::write("book", 15, 1, book::<QUEUES>).after(authenticate),
        Kind::write("comment", 8, 1, comment).after(authenticate),
        Kind::write("edit", 6, 1, edit).after(authenticate),
        Kind::write("refresh", 4, 0, refresh).after(authenticate).begin(Autocommit),
        Kind::write("sign_in", 2, 1, sign_in).after(check_password),
        Kind::write("claim", 15, 0, claim::<QUEUES>),
        Kind::write("finish", 0, 1, finish),
    ]
}

/// Places in [`crate::draw::Writer::remembered`]: a tenant and its booking, and a job and its booking.
const LAST_BOOKED: usize = 0;
const CLAIMED: usize = 1;

/// A tenant and one of its users. Every request draws this first, so its two parts agree.
fn visitor(draw: &mut Draw) -> [i64; 2] {
    let tenant = draw.popular_of(draw.sizes[0]);
    [tenant, owned(draw, tenant, USERS)]
}

fn authenticate(db: &Db, draw: &mut Draw) -> Step {
    let visitor @ [_, user] = visitor(draw);
    let found = db.one(
        "SELECT account_id, users.id, name FROM sessions JOIN users ON users.id = user_id WHERE token = ? LIMIT 1",
        [token_of(user)],
    )?;
    expect(found == visitor, "a session is somebody else's")
}

fn check_password(db: &Db, draw: &mut Draw) -> Step {
    let [_, user] = visitor(draw);
    let [found] = db.one("SELECT id, password FROM users WHERE email = ? LIMIT 1", [email_of(user)])?;
    expect(found == user, "another user was found")
}

fn touch_account(db: &Db, tenant: i64, new_bookings: i64) -> Step {
    db.change_one(
        "UPDATE accounts SET bookings_count = COALESCE(bookings_count, 0) + ?, updated_at = ? WHERE id = ?",
        [new_bookings, micros_now(), tenant],
    )
}

/// Half of the time, of the booking that this client made last.
fn show(db: &Db, draw: &mut Draw) -> Step {
    let [tenant, _] = visitor(draw);
    let own = draw.writer.remembered[LAST_BOOKED];
    let key @ [_, booking] =
        if own != [0, 0] && draw.percent(50) { own } else { [tenant, owned(draw, tenant, BOOKINGS)] };
    let [total, item_count, comment_count] = db.one(
        "SELECT total, items_count, comments_count, status, note FROM bookings WHERE account_id = ? AND id = ? LIMIT 1",
        key,
    )?;
    let items =
        db.all("SELECT amount, id, description FROM line_items WHERE booking_id = ? ORDER BY id", [booking])?;
    let sum: i64 = items.iter().map(|item| item.int(0)).sum();
    expect(items.len() as i64 == item_count && sum == total, "a booking disagrees with its items")?;
    let comments = db.all(
        "SELECT id, user_id, body FROM comments WHERE booking_id = ? ORDER BY id DESC LIMIT 20",
        [booking],
    )?;
    expect(
        comments.len() as i64 == comment_count.min(20) || !db.has_snapshots(),
        "a count of comments is wrong",
    )
}

fn list(db: &Db, draw: &mut Draw) -> Step {
    let [tenant, _] = visitor(draw);
    db.row("SELECT bookings_count, name, updated_at FROM accounts WHERE id = ? LIMIT 1", [tenant])?;
    let page = db.all(
        "SELECT b.created_at, b.account_id, b.id, total, title FROM bookings b JOIN listings l ON l.id = listing_id
         WHERE b.account_id = ? ORDER BY b.created_at DESC LIMIT 20",
        [tenant],
    )?;
    let is_right = page.iter().all(|row| row.int(1) == tenant) && page.is_sorted_by_key(|row| -row.int(0));
    expect(page.len() == 20 && is_right, "a list of bookings is wrong")
}

fn search(db: &Db, draw: &mut Draw) -> Step {
    let sql = match db {
        Db::Sqlite(_) => {
            "SELECT bookings.note, id FROM booking_words JOIN bookings ON id = booking_words.rowid
             WHERE booking_words MATCH ? ORDER BY booking_words.rowid DESC LIMIT 10"
        }
        Db::Postgres(_) => {
            "SELECT note, id FROM bookings WHERE words @@ to_tsquery('simple', ?) ORDER BY id DESC LIMIT 10"
        }
    };
    let word = some_word(draw);
    let hits = db.all(sql, [&word])?;
    expect(hits.iter().all(|hit| hit.text(0).contains(&word)), "a search found a booking without the word")
}

fn book<const QUEUES: i64>(db: &Db, draw: &mut Draw) -> Step {
    let [tenant, user] = visitor(draw);
    let (listing, items, now) = (owned(draw, tenant, LISTINGS), draw.any_of(6), micros_now());
    let [price] = db.one(
        "SELECT price, title FROM listings WHERE account_id = ? AND id = ? LIMIT 1",
        [tenant, listing],
    )?;
    let [booking] = db.one(
        "INSERT INTO bookings(account_id, listing_id, user_id, total, items_count, note, created_at, updated_at)
         VALUES (?, ?, ?, ?, ?, ?, ?, ?) RETURNING id",
        params![tenant, listing, user, price * items, items, words(draw), now, now],
    )?;
    for _ in 0..items {
        db.one::<1>(
            "INSERT INTO line_items(booking_id, description, amount, created_at, updated_at)
             VALUES (?, ?, ?, ?, ?) RETURNING id",
            params![booking, draw.letters(10, 40), price, now, now],
        )?;
    }
    match QUEUES {
        1 => db.one::<1>(
            "INSERT INTO jobs(priority, run_at, booking_id, handler) VALUES (0, ?, ?, ?) RETURNING id",
            params![micros_now(), booking, draw.letters(100, 200)],
        ),
        _ => db.one::<1>(
            "INSERT INTO jobs(priority, run_at, booking_id, handler) VALUES (?, ?, ?, ?) RETURNING id",
            params![draw.below(QUEUES), micros_now(), booking, draw.letters(100, 200)],
        ),
    }?;
    db.change_one(
        "UPDATE listings SET bookings_count = COALESCE(bookings_count, 0) + 1, updated_at = ? WHERE id = ?",
        [now, listing],
    )?;
    draw.writer.remembered[LAST_BOOKED] = [tenant, booking];
    touch_account(db, tenant, 1)
}

fn comment(db: &Db, draw: &mut Draw) -> Step {
    let [tenant, user] = visitor(draw);
    let (booking, now) = (owned(draw, tenant, BOOKINGS), micros_now());
    db.row("SELECT id, status FROM bookings WHERE account_id = ? AND id = ? LIMIT 1", [tenant, booking])?;
    db.one::<1>(
        "INSERT INTO comments(booking_id, user_id, body, created_at, updated_at) VALUES (?, ?, ?, ?, ?) RETURNING id",
        params![booking, user, words(draw), now, now],
    )?;
    db.change_one(
        "UPDATE bookings SET comments_count = COALESCE(comments_count, 0) + 1, updated_at = ? WHERE id = ?",
        [now, booking],
    )?;
    touch_account(db, tenant, 0)
}

fn edit(db: &Db, draw: &mut Draw) -> Step {
    let [tenant, user] = visitor(draw);
    let (booking, now) = (owned(draw, tenant, BOOKINGS), micros_now());
    let old = db.row(
        "SELECT lock_version, note FROM bookings WHERE account_id = ? AND id = ? LIMIT 1 FOR UPDATE",
        [tenant, booking],
    )?;
    let version = old.int(0);
    db.change_one(
        "UPDATE bookings SET note = ?, lock_version = ?, updated_at = ? WHERE id = ? AND lock_version = ?",
        params![words(draw), version + 1, now, booking, version],
    )?;
    db.one::<1>(
        "INSERT INTO audits(booking_id, user_id, version, old_note, created_at) VALUES (?, ?, ?, ?, ?) RETURNING id",
        params![booking, user, version + 1, old.text(1), now],
    )?;
    touch_account(db, tenant, 0)
}

fn refresh(db: &Db, draw: &mut Draw) -> Step {
    // A user's first session has the user's id.
    let [_, session] = visitor(draw);
    db.change_one("UPDATE sessions SET updated_at = ? WHERE id = ?", [micros_now(), session])
}

fn sign_in(db: &Db, draw: &mut Draw) -> Step {
    let ([_, user], now) = (visitor(draw), micros_now());
    db.one::<1>(
        "INSERT INTO sessions(user_id, token, created_at, updated_at) VALUES (?, ?, ?, ?) RETURNING id",
        params![user, draw.letters(32, 32), now, now],
    )?;
    db.change_one("UPDATE users SET sign_ins = sign_ins + 1, updated_at = ? WHERE id = ?", [now, user])
}

fn claim<const QUEUES: i64>(db: &Db, draw: &mut Draw) -> Step {
    let first = match QUEUES {
        1 => db.rows(
            "SELECT id, booking_id, handler FROM jobs WHERE locked_by IS NULL AND run_at <= ?
             ORDER BY priority, run_at LIMIT 1 FOR UPDATE SKIP LOCKED",
            [micros_now()],
        ),
        _ => db.rows(
            "SELECT id, booking_id, handler FROM jobs WHERE locked_by IS NULL AND priority = ? AND run_at <= ?
             ORDER BY run_at LIMIT 1 FOR UPDATE SKIP LOCKED",
            [draw.below(QUEUES), micros_now()],
        ),
    }?;
    let (1, claimed @ [job, _]) = (first.count, first.first) else { return Err(Stop::Refused) };
    draw.writer.remembered[CLAIMED] = claimed;
    draw.writer.next = Some("finish");
    db.change_one(
        "UPDATE jobs SET locked_by = ? WHERE id = ? AND locked_by IS NULL",
        [draw.writer.number, job],
    )
}

fn finish(db: &Db, draw: &mut Draw) -> Step {
    let [job, booking] = draw.writer.remembered[CLAIMED];
    db.change_one(
        "UPDATE bookings SET status = 'confirmed', mails = mails + 1, updated_at = ? WHERE id = ?",
        [micros_now(), booking],
    )?;
    db.change_one("DELETE FROM jobs WHERE id = ? AND locked_by = ?", [job, draw.writer.number])
}
