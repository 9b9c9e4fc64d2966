//! TPC-C's tables, their first rows, and its consistency conditions.

use std::ops::RangeInclusive;

use crate::arguments::Argument;
use crate::draw::micros_now;
use crate::scenarios::prelude::*;

pub const DISTRICTS: i64 = 10;
pub const STOCK_LEVELS: RangeInclusive<i64> = 10..=100;
/// Every customer has paid this once.
const FIRST_PAYMENT: i64 = 1000;

pub const WITH_ROWIDS: Data =
    Data { name: "tpcc-rowids", load: |db, draw, mb, _| load(db, draw, mb, ""), ..WITHOUT_ROWIDS };

pub const WITHOUT_ROWIDS: Data = Data {
    name: "tpcc",
    takes_keys: false,
    load: |db, draw, mb, _| load(db, draw, mb, "WITHOUT ROWID"),
    sizes: "SELECT (SELECT max(w_id) FROM warehouse), (SELECT max(i_id) FROM item),
                   (SELECT max(c_id) FROM customer WHERE c_w_id = 1 AND c_d_id = 1)",
    // Orders, payments and deliveries each add one.
    balance: "SELECT (SELECT sum(d_next_o_id) FROM district) + (SELECT count(*) FROM history)
                     + (SELECT count(o_carrier_id) FROM orders)",
    rules: &[
        (
            "warehouses disagree with their districts",
            unbalanced!(by "w": "SELECT w_id, w_ytd FROM warehouse", "SELECT d_w_id, -d_ytd FROM district"),
        ),
        (
            "districts disagree with the history",
            unbalanced!(by "w, d": "SELECT d_w_id, d_id, d_ytd FROM district",
                                   "SELECT h_w_id, h_d_id, -h_amount FROM history"),
        ),
        (
            "districts have skipped or repeated an order's number",
            "SELECT count(*) FROM district
             JOIN (SELECT o_w_id, o_d_id, max(o_id) AS last, count(*) AS made FROM orders GROUP BY o_w_id, o_d_id) o
               ON o_w_id = d_w_id AND o_d_id = d_id
             WHERE last != d_next_o_id - 1 OR last != made",
        ),
        (
            "districts have delivered out of turn",
            "SELECT count(*) FROM district
             JOIN (SELECT no_w_id, no_d_id, min(no_o_id) + count(*) AS next FROM new_order GROUP BY no_w_id, no_d_id) n
               ON no_w_id = d_w_id AND no_d_id = d_id
             WHERE next != d_next_o_id",
        ),
        (
            "orders without a carrier are not those that wait",
            unbalanced!(by "w, d, o": "SELECT o_w_id, o_d_id, o_id, 1 FROM orders WHERE o_carrier_id IS NULL",
                                      "SELECT no_w_id, no_d_id, no_o_id, -1 FROM new_order"),
        ),
        (
            "orders disagree with their lines",
            unbalanced!(by "w, d, o, waits":
                "SELECT o_w_id, o_d_id, o_id, o_carrier_id IS NULL, o_ol_cnt FROM orders",
                "SELECT ol_w_id, ol_d_id, ol_o_id, ol_delivery_d IS NULL, -count(*) FROM order_line GROUP BY 1, 2, 3, 4"),
        ),
        (
            "customers' payments disagree with the history",
            unbalanced!(by "w, d, c": "SELECT c_w_id, c_d_id, c_id, c_ytd_payment FROM customer",
                                      "SELECT h_c_w_id, h_c_d_id, h_c_id, -h_amount FROM history"),
        ),
        (
            "customers' balances disagree with their payments and deliveries",
            unbalanced!(by "w, d, c":
                "SELECT c_w_id, c_d_id, c_id, c_balance + c_ytd_payment FROM customer",
                "SELECT o_w_id, o_d_id, o_c_id, -ol_amount
                 FROM order_line JOIN orders ON o_w_id = ol_w_id AND o_d_id = ol_d_id AND o_id = ol_o_id
                 WHERE ol_delivery_d IS NOT NULL AND ol_amount != 0"),
        ),
        (
            "stock disagrees with what was ordered",
            unbalanced!(by "w, i": "SELECT s_w_id, s_i_id, s_ytd FROM stock WHERE s_ytd != 0",
                                   "SELECT ol_supply_w_id, ol_i_id, -ol_quantity FROM order_line
                                    WHERE ol_o_id > (SELECT max(c_id) FROM customer WHERE c_w_id = 1 AND c_d_id = 1)"),
        ),
    ],
};

/// It follows from the id, so that answers can be checked.
pub fn price_of(item: i64) -> i64 {
    100 + item * 6007 % 9901
}

/// The first third of a district's customers have one surname each, and the others share those.
pub fn some_surname(draw: &mut Draw) -> String {
    surname(draw.uneven(255, draw.sizes[2] / 3) - 1)
}

fn surname(number: i64) -> String {
    const SYLLABLES: [&str; 10] =
        ["BAR", "OUGHT", "ABLE", "PRI", "PRES", "ESE", "ANTI", "CALLY", "ATION", "EING"];
    [100, 10, 1].map(|place| SYLLABLES[(number / place % 10) as usize]).concat()
}

/// Under 100 MB there is one warehouse, with fewer items and customers than TPC-C asks for.
fn load(db: &Db, draw: &mut Draw, mb: f64, layout: &str) -> Step {
    create(db, layout)?;
    let scaled = |count: f64| ((count * mb / 100.0).min(count) as i64).max(30);
    let [warehouses, items, customers] = [((mb / 100.0) as i64).max(1), scaled(100_000.0), scaled(3000.0)];
    draw.sizes = [warehouses, items, customers];
    for id in 1..=items {
        db.insert(
            "item",
            params![id, draw.any_of(10_000), draw.letters(14, 24), price_of(id), draw.letters(26, 50)],
        )?;
    }
    for w in 1..=warehouses {
        let (paid, tax) = (DISTRICTS * customers * FIRST_PAYMENT, draw.below(2000));
        insert_with_texts(db, draw, "warehouse", params![w, paid, tax], NAME_AND_ADDRESS)?;
        for item in 1..=items {
            let level = draw.between(*STOCK_LEVELS.start(), *STOCK_LEVELS.end());
            let values = params![w, item, level, 0, 0, 0, draw.letters(26, 50)];
            insert_with_texts(db, draw, "stock", values, &[(24, 24); DISTRICTS as usize])?;
        }
        for d in 1..=DISTRICTS {
            let values = params![w, d, customers * FIRST_PAYMENT, draw.below(2000), customers + 1];
            insert_with_texts(db, draw, "district", values, NAME_AND_ADDRESS)?;
            (1..=customers).try_for_each(|c| load_customer(db, draw, [w, d, c]))?;
            (1..=customers).try_for_each(|order| load_order(db, draw, [w, d, order]))?;
        }
    }
    db.script(
        "CREATE INDEX customer_by_name ON customer(c_w_id, c_d_id, c_last, c_first, c_id);
         CREATE INDEX orders_by_customer ON orders(o_w_id, o_d_id, o_c_id, o_id)",
    )
}

/// The least and the greatest length of each.
const NAME_AND_ADDRESS: &[(usize, usize)] = &[(6, 10), (10, 20), (10, 20), (10, 20), (2, 2), (9, 9)];

fn insert_with_texts(
    db: &Db,
    draw: &mut Draw,
    table: &str,
    first: &[&dyn Argument],
    lengths: &[(usize, usize)],
) -> Step {
    let texts: Vec<_> = lengths.iter().map(|&(fewest, most)| draw.letters(fewest, most)).collect();
    let values: Vec<_> = first.iter().copied().chain(texts.iter().map(|text| text as _)).collect();
    db.insert(table, &values[..])
}

fn load_customer(db: &Db, draw: &mut Draw, [w, d, c]: [i64; 3]) -> Step {
    let last = if c <= draw.sizes[2] / 3 { surname(c - 1) } else { some_surname(draw) };
    let (discount, credit) = (draw.below(5000), if draw.percent(10) { "BC" } else { "GC" });
    let (paid, now, phone, notes) =
        (FIRST_PAYMENT, micros_now(), draw.letters(16, 16), draw.letters(300, 500));
    let values =
        params![w, d, c, discount, credit, 5_000_000, -paid, paid, 1, 0, now, phone, notes, last, "OE"];
    insert_with_texts(db, draw, "customer", values, NAME_AND_ADDRESS)?;
    db.insert("history", params![c, d, w, d, w, now, paid, draw.letters(12, 24)])
}

/// Each customer has one. The oldest seven tenths have been delivered, and cost nothing.
fn load_order(db: &Db, draw: &mut Draw, key @ [w, d, order]: [i64; 3]) -> Step {
    const PRIME: i64 = 7919;
    let ([_, items, customers], now, lines) = (draw.sizes, micros_now(), draw.between(5, 15));
    let delivered = (order <= customers * 7 / 10).then_some(now);
    let carrier = delivered.map(|_| draw.any_of(10));
    db.insert("orders", params![w, d, order, 1 + order * PRIME % customers, now, carrier, lines, 1])?;
    for number in 1..=lines {
        let (item, amount) = (draw.any_of(items), if delivered.is_some() { 0 } else { draw.any_of(999_999) });
        db.insert(
            "order_line",
            params![w, d, order, number, item, w, delivered, 5, amount, draw.letters(24, 24)],
        )?;
    }
    if delivered.is_none() { db.insert("new_order", key) } else { Ok(()) }
}

fn create(db: &Db, layout: &str) -> Step {
    db.script(&format!(
        "CREATE TABLE item(i_id INTEGER PRIMARY KEY, i_im_id INT, i_name TEXT, i_price INT, i_data TEXT);
         CREATE TABLE warehouse(
             w_id INTEGER PRIMARY KEY, w_ytd BIGINT, w_tax INT,
             w_name TEXT, w_street_1 TEXT, w_street_2 TEXT, w_city TEXT, w_state TEXT, w_zip TEXT);
         CREATE TABLE stock(
             s_w_id INT, s_i_id INT, s_quantity INT, s_ytd INT, s_order_cnt INT, s_remote_cnt INT, s_data TEXT,
             s_dist_01 TEXT, s_dist_02 TEXT, s_dist_03 TEXT, s_dist_04 TEXT, s_dist_05 TEXT,
             s_dist_06 TEXT, s_dist_07 TEXT, s_dist_08 TEXT, s_dist_09 TEXT, s_dist_10 TEXT,
             PRIMARY KEY(s_w_id, s_i_id)) {layout};
         CREATE TABLE district(
             d_w_id INT, d_id INT, d_ytd BIGINT, d_tax INT, d_next_o_id INT,
             d_name TEXT, d_street_1 TEXT, d_street_2 TEXT, d_city TEXT, d_state TEXT, d_zip TEXT,
             PRIMARY KEY(d_w_id, d_id)) {layout};
         CREATE TABLE customer(
             c_w_id INT, c_d_id INT, c_id INT, c_discount INT, c_credit TEXT, c_credit_lim BIGINT, c_balance BIGINT,
             c_ytd_payment BIGINT, c_payment_cnt INT, c_delivery_cnt INT, c_since BIGINT, c_phone TEXT, c_data TEXT,
             c_last TEXT, c_middle TEXT,
             c_first TEXT, c_street_1 TEXT, c_street_2 TEXT, c_city TEXT, c_state TEXT, c_zip TEXT,
             PRIMARY KEY(c_w_id, c_d_id, c_id)) {layout};
         CREATE TABLE history(
             h_c_id INT, h_c_d_id INT, h_c_w_id INT, h_d_id INT, h_w_id INT, h_date BIGINT, h_amount BIGINT, h_data TEXT);
         CREATE TABLE orders(
             o_w_id INT, o_d_id INT, o_id INT, o_c_id INT, o_entry_d BIGINT, o_carrier_id INT, o_ol_cnt INT,
             o_all_local INT, PRIMARY KEY(o_w_id, o_d_id, o_id)) {layout};
         CREATE TABLE new_order(no_w_id INT, no_d_id INT, no_o_id INT, PRIMARY KEY(no_w_id, no_d_id, no_o_id)) {layout};
         CREATE TABLE order_line(
             ol_w_id INT, ol_d_id INT, ol_o_id INT, ol_number INT, ol_i_id INT, ol_supply_w_id INT, ol_delivery_d BIGINT,
             ol_quantity INT, ol_amount INT, ol_dist_info TEXT, PRIMARY KEY(ol_w_id, ol_d_id, ol_o_id, ol_number)) {layout}"
    ))
}
