//! TPC-C's five transactions. Clients are dealt to the warehouses in turn, and Delivery is one transaction.

mod data;

use self::data::{DISTRICTS, STOCK_LEVELS, price_of, some_surname};
use crate::draw::micros_now;
use crate::scenario::Stop;
use crate::scenarios::prelude::*;

pub const WITHOUT_ROWIDS: Scenario = Scenario {
    mb: 1000.0,
    ..Scenario::new(
        "tpcc",
        "TPC-C with a warehouse for each 100 MB, and WITHOUT ROWID where a key has several columns",
        &data::WITHOUT_ROWIDS,
        &[
            Kind::write("new_order", 45, 1, new_order),
            Kind::write("payment", 43, 1, payment),
            Kind::read("order_status", 4, order_status),
            Kind::write("delivery", 4, 0, delivery),
            Kind::read("stock_level", 4, stock_level),
        ],
    )
    .portable()
};
pub const WITH_ROWIDS: Scenario = Scenario {
    name: "tpcc-rowids",
    about: "tpcc, with the schema as it would come from another database",
    data: &data::WITH_ROWIDS,
    ..WITHOUT_ROWIDS
};

fn home(draw: &Draw) -> i64 {
    1 + draw.writer.number % draw.sizes[0]
}

/// Any warehouse but the client's own, if there is one.
fn remote(draw: &mut Draw) -> i64 {
    let [warehouses, ..] = draw.sizes;
    1 + (home(draw) + draw.below((warehouses - 1).max(1))) % warehouses
}

fn some_customer(draw: &mut Draw) -> i64 {
    draw.uneven(1023, draw.sizes[2])
}

/// Three in five give only their surname, and the middle one of those who have it is taken.
fn identify_customer(db: &Db, draw: &mut Draw, w: i64, d: i64) -> Step<i64> {
    if draw.percent(40) {
        return Ok(some_customer(draw));
    }
    let namesakes = db.all(
        "SELECT c_id, c_first FROM customer WHERE c_w_id = ? AND c_d_id = ? AND c_last = ? ORDER BY c_first",
        params![w, d, some_surname(draw)],
    )?;
    expect(!namesakes.is_empty(), "nobody has a surname that was loaded")?;
    Ok(namesakes[(namesakes.len() - 1) / 2].int(0))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    item: i64,
    supplier: i64,
    quantity: i64,
}

impl Line {
    /// Those of one order, in the order of locking. One order in a hundred ends with an item that does not exist.
    fn draw_all(draw: &mut Draw) -> Vec<Self> {
        let (count, [_, items, _]) = (draw.between(5, 15), draw.sizes);
        let line = |_| Self {
            item: draw.uneven(8191, items),
            supplier: if draw.percent(1) { remote(draw) } else { home(draw) },
            quantity: draw.any_of(10),
        };
        let mut lines: Vec<_> = (0..count).map(line).collect();
        if draw.percent(1) {
            lines[0].item = items + 1;
        }
        lines.sort();
        lines
    }

    fn fill(self, db: &Db, draw: &Draw, [w, d, order]: [i64; 3], number: i64) -> Step {
        let Self { item, supplier, quantity } = self;
        let found = db.rows::<1>("SELECT i_price, i_name, i_data FROM item WHERE i_id = ?", [item])?;
        if found.count == 0 && item > draw.sizes[1] {
            return Err(Stop::Refused);
        }
        expect(found.first == [price_of(item)], "an item has the wrong price")?;
        let stock = db.row(
            "SELECT s_quantity, s_dist_01, s_dist_02, s_dist_03, s_dist_04, s_dist_05, s_dist_06, s_dist_07, s_dist_08,
                    s_dist_09, s_dist_10, s_data
             FROM stock WHERE s_w_id = ? AND s_i_id = ? FOR UPDATE",
            [supplier, item],
        )?;
        expect(STOCK_LEVELS.contains(&stock.int(0)), "a stock level is impossible")?;
        let left = stock.int(0) - quantity;
        db.change_one(
            "UPDATE stock SET s_quantity = ?, s_ytd = s_ytd + ?, s_order_cnt = s_order_cnt + 1,
                              s_remote_cnt = s_remote_cnt + ?
             WHERE s_w_id = ? AND s_i_id = ?",
            [
                if STOCK_LEVELS.contains(&left) { left } else { left + 91 },
                quantity,
                (supplier != w).into(),
                supplier,
                item,
            ],
        )?;
        db.change_one(
            "INSERT INTO order_line VALUES (?, ?, ?, ?, ?, ?, NULL, ?, ?, ?)",
            params![
                w,
                d,
                order,
                number,
                item,
                supplier,
                quantity,
                quantity * price_of(item),
                stock.text(d as usize)
            ],
        )
    }
}

fn new_order(db: &Db, draw: &mut Draw) -> Step {
    let (w, d, c, lines) = (home(draw), draw.any_of(DISTRICTS), some_customer(draw), Line::draw_all(draw));
    db.one::<1>("SELECT w_tax FROM warehouse WHERE w_id = ?", [w])?;
    db.row(
        "SELECT c_discount, c_last, c_credit FROM customer WHERE c_w_id = ? AND c_d_id = ? AND c_id = ?",
        [w, d, c],
    )?;
    let [order] =
        db.one("SELECT d_next_o_id, d_tax FROM district WHERE d_w_id = ? AND d_id = ? FOR UPDATE", [w, d])?;
    db.change_one("UPDATE district SET d_next_o_id = ? WHERE d_w_id = ? AND d_id = ?", [order + 1, w, d])?;
    let all_local = lines.iter().all(|line| line.supplier == w);
    db.change_one(
        "INSERT INTO orders VALUES (?, ?, ?, ?, ?, NULL, ?, ?)",
        params![w, d, order, c, micros_now(), lines.len() as i64, i64::from(all_local)],
    )?;
    db.insert("new_order", [w, d, order])?;
    lines.into_iter().zip(1..).try_for_each(|(line, number)| line.fill(db, draw, [w, d, order], number))
}

fn payment(db: &Db, draw: &mut Draw) -> Step {
    let (w, d, amount) = (home(draw), draw.any_of(DISTRICTS), draw.between(100, 500_000));
    db.change_one("UPDATE warehouse SET w_ytd = w_ytd + ? WHERE w_id = ?", [amount, w])?;
    let warehouse = db.row(
        "SELECT w_name, w_street_1, w_street_2, w_city, w_state, w_zip FROM warehouse WHERE w_id = ?",
        [w],
    )?;
    db.change_one("UPDATE district SET d_ytd = d_ytd + ? WHERE d_w_id = ? AND d_id = ?", [amount, w, d])?;
    let district = db.row(
        "SELECT d_name, d_street_1, d_street_2, d_city, d_state, d_zip FROM district WHERE d_w_id = ? AND d_id = ?",
        [w, d],
    )?;
    let (c_w, c_d) = if draw.percent(15) { (remote(draw), draw.any_of(DISTRICTS)) } else { (w, d) };
    let c = identify_customer(db, draw, c_w, c_d)?;
    charge(db, [c_w, c_d, c], amount, &format!("{c} {c_d} {c_w} {d} {w} {amount}"))?;
    let names = format!("{}    {}", warehouse.text(0), district.text(0));
    db.insert("history", params![c, c_d, c_w, d, w, micros_now(), amount, names])
}

/// A customer with bad credit also gets the `remark` at the front of their notes.
fn charge(db: &Db, key @ [w, d, c]: [i64; 3], amount: i64, remark: &str) -> Step {
    let old = db.row(
        "SELECT c_balance, c_ytd_payment, c_payment_cnt, c_credit, c_credit_lim, c_first, c_middle, c_last, c_street_1,
                c_city, c_phone, c_since
         FROM customer WHERE c_w_id = ? AND c_d_id = ? AND c_id = ? FOR UPDATE",
        key,
    )?;
    let [balance, paid, payments] = [old.int(0) - amount, old.int(1) + amount, old.int(2) + 1];
    if old.text(3) != "BC" {
        return db.change_one(
            "UPDATE customer SET c_balance = ?, c_ytd_payment = ?, c_payment_cnt = ?
             WHERE c_w_id = ? AND c_d_id = ? AND c_id = ?",
            params![balance, paid, payments, w, d, c],
        );
    }
    let notes = db.row("SELECT c_data FROM customer WHERE c_w_id = ? AND c_d_id = ? AND c_id = ?", key)?;
    let mut notes = format!("{remark} {}", notes.text(0));
    notes.truncate(500);
    db.change_one(
        "UPDATE customer SET c_balance = ?, c_ytd_payment = ?, c_payment_cnt = ?, c_data = ?
         WHERE c_w_id = ? AND c_d_id = ? AND c_id = ?",
        params![balance, paid, payments, notes, w, d, c],
    )
}

fn order_status(db: &Db, draw: &mut Draw) -> Step {
    let (w, d) = (home(draw), draw.any_of(DISTRICTS));
    let key = [w, d, identify_customer(db, draw, w, d)?];
    db.row("SELECT c_balance, c_first, c_middle, c_last FROM customer WHERE c_w_id = ? AND c_d_id = ? AND c_id = ?", key)?;
    let order = db.row(
        "SELECT o_id, o_ol_cnt, o_carrier_id, o_entry_d FROM orders WHERE o_w_id = ? AND o_d_id = ? AND o_c_id = ?
         ORDER BY o_id DESC LIMIT 1",
        key,
    )?;
    let lines = db.all(
        "SELECT ol_delivery_d, ol_i_id, ol_supply_w_id, ol_quantity, ol_amount FROM order_line
         WHERE ol_w_id = ? AND ol_d_id = ? AND ol_o_id = ?",
        [w, d, order.int(0)],
    )?;
    expect(lines.len() as i64 == order.int(1), "an order lacks lines")?;
    let agree = lines.iter().all(|line| (line.int(0) > 0) == (order.int(2) > 0));
    expect(agree || !db.has_snapshots(), "an order is half delivered")
}

fn delivery(db: &Db, draw: &mut Draw) -> Step {
    let (w, carrier) = (home(draw), draw.any_of(10));
    for d in 1..=DISTRICTS {
        let oldest = db.rows(
            "SELECT no_o_id FROM new_order WHERE no_w_id = ? AND no_d_id = ? ORDER BY no_o_id LIMIT 1 FOR UPDATE",
            [w, d],
        )?;
        if let (1, [order]) = (oldest.count, oldest.first) {
            deliver(db, [w, d, order], carrier)?;
            draw.change += 1;
        }
    }
    Ok(())
}

fn deliver(db: &Db, key @ [w, d, order]: [i64; 3], carrier: i64) -> Step {
    db.change_one("DELETE FROM new_order WHERE no_w_id = ? AND no_d_id = ? AND no_o_id = ?", key)?;
    let old = db.row(
        "SELECT o_c_id, o_ol_cnt, o_carrier_id FROM orders WHERE o_w_id = ? AND o_d_id = ? AND o_id = ?",
        key,
    )?;
    expect(old.int(2) == 0, "an order was delivered twice")?;
    db.change_one(
        "UPDATE orders SET o_carrier_id = ? WHERE o_w_id = ? AND o_d_id = ? AND o_id = ?",
        [carrier, w, d, order],
    )?;
    let lines = db.change(
        "UPDATE order_line SET ol_delivery_d = ? WHERE ol_w_id = ? AND ol_d_id = ? AND ol_o_id = ?",
        [micros_now(), w, d, order],
    )?;
    expect(lines as i64 == old.int(1), "an order lacks lines")?;
    let [total] = db.one(
        "SELECT sum(ol_amount) FROM order_line WHERE ol_w_id = ? AND ol_d_id = ? AND ol_o_id = ?",
        key,
    )?;
    db.change_one(
        "UPDATE customer SET c_balance = c_balance + ?, c_delivery_cnt = c_delivery_cnt + 1
         WHERE c_w_id = ? AND c_d_id = ? AND c_id = ?",
        [total, w, d, old.int(0)],
    )
}

fn stock_level(db: &Db, draw: &mut Draw) -> Step {
    let (w, d) = (home(draw), 1 + draw.writer.number / draw.sizes[0] % DISTRICTS);
    let [next] = db.one("SELECT d_next_o_id FROM district WHERE d_w_id = ? AND d_id = ?", [w, d])?;
    // To SQLite, CROSS JOIN says which table to start with.
    let [low] = db.one(
        "SELECT count(DISTINCT s_i_id) FROM order_line CROSS JOIN stock
         WHERE ol_w_id = ?1 AND ol_d_id = ?2 AND ol_o_id BETWEEN ?3 AND ?4
           AND s_w_id = ?1 AND s_i_id = ol_i_id AND s_quantity < ?5",
        [w, d, next - 20, next - 1, draw.between(10, 20)],
    )?;
    expect(low <= 20 * 15, "more items are low than were ordered")
}
