//! TPC-B as pgbench runs it, which draws the account, the teller and the branch independently.

use crate::scenarios::prelude::*;

pub const SCENARIO: Scenario = Scenario {
    mb: 100.0,
    ..Scenario::new(
        "tpcb",
        "TPC-B as in pgbench, with a branch for each 10 MB",
        &DATA,
        &[Kind::write("transfer", 1, 1, transfer)],
    )
    .portable()
};

const ACCOUNTS_IN_BRANCH: i64 = 100_000;
const TELLERS_IN_BRANCH: i64 = 10;

const DATA: Data = Data {
    name: "tpcb",
    takes_keys: false,
    load,
    sizes: "SELECT (SELECT max(aid) FROM accounts), (SELECT max(tid) FROM tellers), (SELECT max(bid) FROM branches)",
    balance: "SELECT count(*) FROM history",
    rules: &[
        (
            "accounts disagree with the history",
            unbalanced!(by "id": "SELECT aid, abalance FROM accounts WHERE abalance != 0",
                                 "SELECT aid, -delta FROM history"),
        ),
        (
            "tellers disagree with the history",
            unbalanced!(by "id": "SELECT tid, tbalance FROM tellers", "SELECT tid, -delta FROM history"),
        ),
        (
            "branches disagree with the history",
            unbalanced!(by "id": "SELECT bid, bbalance FROM branches", "SELECT bid, -delta FROM history"),
        ),
    ],
};

fn transfer(db: &Db, draw: &mut Draw) -> Step {
    let [account, teller, branch] = draw.sizes.map(|count| draw.any_of(count));
    let delta = draw.between(-5000, 5000);
    db.change_one("UPDATE accounts SET abalance = abalance + ? WHERE aid = ?", [delta, account])?;
    db.one::<1>("SELECT abalance FROM accounts WHERE aid = ?", [account])?;
    db.change_one("UPDATE tellers SET tbalance = tbalance + ? WHERE tid = ?", [delta, teller])?;
    db.change_one("UPDATE branches SET bbalance = bbalance + ? WHERE bid = ?", [delta, branch])?;
    db.change_one(
        "INSERT INTO history(tid, bid, aid, delta, mtime) VALUES (?, ?, ?, ?, CURRENT_TIMESTAMP)",
        [teller, branch, account, delta],
    )
}

fn load(db: &Db, _: &mut Draw, mb: f64, _: Keys) -> Step {
    db.script(
        "CREATE TABLE branches(bid INTEGER PRIMARY KEY, bbalance BIGINT, filler TEXT);
         CREATE TABLE tellers(tid INTEGER PRIMARY KEY, bid INT, tbalance BIGINT, filler TEXT);
         CREATE TABLE accounts(aid INTEGER PRIMARY KEY, bid INT, abalance BIGINT, filler TEXT);
         CREATE TABLE history(tid INT, bid INT, aid INT, delta INT, mtime TIMESTAMP, filler TEXT)",
    )?;
    let (accounts, filler) = (rows(mb, 100), " ".repeat(84));
    let branch_of = |id: i64, in_each: i64| (id - 1) / in_each + 1;
    let branches = branch_of(accounts, ACCOUNTS_IN_BRANCH);
    (1..=branches).try_for_each(|id| db.insert("branches", params![id, 0, ""]))?;
    (1..=branches * TELLERS_IN_BRANCH)
        .try_for_each(|id| db.insert("tellers", params![id, branch_of(id, TELLERS_IN_BRANCH), 0, ""]))?;
    (1..=accounts)
        .try_for_each(|id| db.insert("accounts", params![id, branch_of(id, ACCOUNTS_IN_BRANCH), 0, filler]))
}
