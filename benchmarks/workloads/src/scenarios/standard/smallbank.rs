//! SmallBank, with the payment that H-Store added. Nine draws in ten fall on a hundredth of the customers.

use crate::scenario::Stop;
use crate::scenarios::prelude::*;

pub const SCENARIO: Scenario = Scenario {
    mb: 8.0,
    ..Scenario::new(
        "smallbank",
        "SmallBank, with 100,000 customers in 8 MB",
        &DATA,
        &[
            Kind::write("amalgamate", 15, 0, amalgamate),
            Kind::read("balance", 15, balance),
            Kind::write("deposit_checking", 15, 0, deposit_checking),
            Kind::write("send_payment", 25, 0, send_payment),
            Kind::write("transact_savings", 15, 0, transact_savings),
            Kind::write("write_check", 15, 0, write_check),
        ],
    )
    .portable()
};

const DATA: Data = Data {
    name: "smallbank",
    takes_keys: false,
    load,
    sizes: "SELECT max(custid) FROM accounts",
    balance: "SELECT CAST((SELECT sum(bal) FROM savings) + (SELECT sum(bal) FROM checking) AS BIGINT)",
    rules: &[("savings are overdrawn", "SELECT count(*) FROM savings WHERE bal < 0")],
};

const LOCK_SAVINGS: &str = "SELECT bal FROM savings WHERE custid = ? FOR UPDATE";
const LOCK_CHECKING: &str = "SELECT bal FROM checking WHERE custid = ? FOR UPDATE";
const ADD_TO_CHECKING: &str = "UPDATE checking SET bal = bal + ? WHERE custid = ?";
const OVERDRAFT_FEE: i64 = 100;

fn name_of(customer: i64) -> String {
    format!("Customer {customer:09}")
}

/// Draws a customer other than `not`, and finds them by name.
fn customer(db: &Db, draw: &mut Draw, not: Option<i64>) -> Step<i64> {
    let [customers, ..] = draw.sizes;
    let busy = (customers / 100).max(2);
    let id = if draw.percent(90) { draw.any_of(busy) } else { draw.between(busy + 1, customers) };
    if not == Some(id) {
        return customer(db, draw, not);
    }
    let [found] = db.one("SELECT custid FROM accounts WHERE name = ?", [name_of(id)])?;
    expect(found == id, "another customer was found").map(|()| id)
}

/// Locks both checking accounts, and gives the payer's balance.
fn lock_both(db: &Db, payer: i64, payee: i64) -> Step<i64> {
    let [lower] = db.one(LOCK_CHECKING, [payer.min(payee)])?;
    let [higher] = db.one(LOCK_CHECKING, [payer.max(payee)])?;
    Ok(if payer < payee { lower } else { higher })
}

fn amalgamate(db: &Db, draw: &mut Draw) -> Step {
    let payer = customer(db, draw, None)?;
    let payee = customer(db, draw, Some(payer))?;
    let [saved] = db.one(LOCK_SAVINGS, [payer])?;
    let total = saved + lock_both(db, payer, payee)?;
    db.change_one("UPDATE savings SET bal = 0 WHERE custid = ?", [payer])?;
    db.change_one("UPDATE checking SET bal = 0 WHERE custid = ?", [payer])?;
    db.change_one(ADD_TO_CHECKING, [total, payee])
}

fn balance(db: &Db, draw: &mut Draw) -> Step {
    let id = customer(db, draw, None)?;
    let [saved] = db.one("SELECT bal FROM savings WHERE custid = ?", [id])?;
    db.one::<1>("SELECT bal FROM checking WHERE custid = ?", [id])?;
    expect(saved >= 0, "savings are overdrawn")
}

fn deposit_checking(db: &Db, draw: &mut Draw) -> Step {
    let id = customer(db, draw, None)?;
    draw.change = draw.between(100, 10_000);
    db.change_one(ADD_TO_CHECKING, [draw.change, id])
}

fn send_payment(db: &Db, draw: &mut Draw) -> Step {
    let payer = customer(db, draw, None)?;
    let (payee, amount) = (customer(db, draw, Some(payer))?, draw.any_of(500));
    if lock_both(db, payer, payee)? < amount {
        return Err(Stop::Refused);
    }
    db.change_one(ADD_TO_CHECKING, [-amount, payer])?;
    db.change_one(ADD_TO_CHECKING, [amount, payee])
}

fn transact_savings(db: &Db, draw: &mut Draw) -> Step {
    let id = customer(db, draw, None)?;
    let [saved] = db.one(LOCK_SAVINGS, [id])?;
    draw.change = draw.between(-1000, 5000);
    if saved + draw.change < 0 {
        return Err(Stop::Refused);
    }
    db.change_one("UPDATE savings SET bal = bal + ? WHERE custid = ?", [draw.change, id])
}

fn write_check(db: &Db, draw: &mut Draw) -> Step {
    let (id, amount) = (customer(db, draw, None)?, draw.any_of(500));
    let ([saved], [held]) = (db.one(LOCK_SAVINGS, [id])?, db.one(LOCK_CHECKING, [id])?);
    draw.change = -amount - if saved + held < amount { OVERDRAFT_FEE } else { 0 };
    db.change_one(ADD_TO_CHECKING, [draw.change, id])
}

fn load(db: &Db, draw: &mut Draw, mb: f64, _: Keys) -> Step {
    db.script(
        "CREATE TABLE accounts(custid INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE);
         CREATE TABLE savings(custid INTEGER PRIMARY KEY, bal BIGINT NOT NULL);
         CREATE TABLE checking(custid INTEGER PRIMARY KEY, bal BIGINT NOT NULL)",
    )?;
    let customers = rows(mb, 80);
    (1..=customers).try_for_each(|id| db.insert("accounts", params![id, name_of(id)]))?;
    for table in ["savings", "checking"] {
        (1..=customers).try_for_each(|id| db.insert(table, [id, draw.between(1_000_000, 5_000_000)]))?;
    }
    Ok(())
}
