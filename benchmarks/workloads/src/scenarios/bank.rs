//! Transfers between accounts, a few of which are very popular; and the same beside a writer that
//! takes the most popular account and then does not let go.

use std::time::Duration;

use super::prelude::*;
use crate::scenario::Companion;
use crate::worker::DIED_ON_PURPOSE;

pub const TRANSFERS: Scenario = Scenario {
    mb: 10.0,
    companion: each_second(Kind::read("audit", 1, audit)),
    ..Scenario::new(
        "bank",
        "transfers between accounts drawn by Zipf, while an auditor adds them up",
        &DATA,
        &[Kind::write("transfer", 1, 2, transfer)],
    )
};
pub const STALL: Scenario = Scenario {
    name: "stall",
    about: "bank, while one writer keeps stalling for 3 s inside its transaction",
    companion: each_second(Kind::write("stall", 1, 1, stall)),
    ..TRANSFERS
};
pub const CRASH: Scenario = Scenario {
    name: "crash",
    about: "bank, while every second a writer dies inside its transaction",
    companion: each_second(Kind::write("crash", 1, 0, crash)),
    ..TRANSFERS
};

const fn each_second(kind: Kind) -> Option<Companion> {
    Some(Companion { kind, pause: Duration::from_secs(1) })
}

const NET_WORTH: &str = "SELECT sum(cents) FROM accounts";

const DATA: Data = Data {
    name: "bank",
    takes_keys: false,
    load,
    sizes: "SELECT max(id) FROM accounts",
    balance: "SELECT sum(moves) FROM accounts",
    rules: &[("money was made or lost", NET_WORTH)],
};

/// Reads and then writes, so that a stale read would lose money.
fn credit(db: &Db, account: i64, amount: i64) -> Step {
    let [cents, moves] = db.one("SELECT cents, moves FROM accounts WHERE id = ?", [account])?;
    db.change_one(
        "UPDATE accounts SET cents = ?, moves = ? WHERE id = ?",
        [cents + amount, moves + 1, account],
    )
}

fn transfer(db: &Db, draw: &mut Draw) -> Step {
    let (amount, [accounts, ..]) = (draw.any_of(10_000), draw.sizes);
    credit(db, draw.popular_of(accounts), -amount)?;
    credit(db, draw.popular_of(accounts), amount)
}

fn audit(db: &Db, _: &mut Draw) -> Step {
    expect(db.number(NET_WORTH)? == 0, "the auditor saw half a transfer")
}

fn stall(db: &Db, _: &mut Draw) -> Step {
    credit(db, 1, 0)?;
    std::thread::sleep(Duration::from_secs(3));
    Ok(())
}

fn crash(db: &Db, _: &mut Draw) -> Step {
    credit(db, 1, 1_000_000)?;
    std::process::exit(DIED_ON_PURPOSE)
}

fn load(db: &Db, draw: &mut Draw, mb: f64, _: Keys) -> Step {
    db.script(
        "CREATE TABLE accounts(id INTEGER PRIMARY KEY, cents INT NOT NULL, moves INT NOT NULL, holder TEXT)",
    )?;
    (0..rows(mb, 85))
        .try_for_each(|_| db.change_one("INSERT INTO accounts VALUES (NULL, 0, 0, ?)", [draw.note()]))
}
