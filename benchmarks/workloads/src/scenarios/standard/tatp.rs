//! TATP: a telephone network's register of subscribers. Four transactions in five are lone queries.

use crate::arguments::Argument;
use crate::scenario::Begin::{Autocommit, LoneRead};
use crate::scenario::Stop;
use crate::scenarios::prelude::*;

pub const SCENARIO: Scenario = Scenario {
    mb: 40.0,
    ..Scenario::new(
        "tatp",
        "TATP, with 100,000 subscribers in 40 MB",
        &DATA,
        &[
            Kind::read("get_subscriber_data", 35, get_subscriber_data).begin(LoneRead),
            Kind::read("get_new_destination", 10, get_new_destination).begin(LoneRead),
            Kind::read("get_access_data", 35, get_access_data).begin(LoneRead),
            Kind::write("update_subscriber_data", 2, 0, update_subscriber_data),
            Kind::write("update_location", 14, 0, update_location).begin(Autocommit),
            Kind::write("insert_call_forwarding", 2, 1, insert_call_forwarding),
            Kind::write("delete_call_forwarding", 2, 0, delete_call_forwarding),
        ],
    )
    .portable()
};

const DATA: Data = Data {
    name: "tatp",
    takes_keys: false,
    load,
    sizes: "SELECT max(s_id) FROM subscriber",
    balance: "SELECT count(*) FROM call_forwarding",
    rules: &[(
        "forwardings have no facility",
        "SELECT count(*) FROM call_forwarding LEFT JOIN special_facility USING (s_id, sf_type) WHERE is_active IS NULL",
    )],
};

const START_TIMES: [i64; 3] = [0, 8, 16];
const LOCATIONS: i64 = u32::MAX as i64;

/// A subscriber has one to four of the four types of access. Which ones follows from the id, so answers can be checked.
fn has_access(id: i64, kind: i64) -> bool {
    (id / 16 + kind) % 4 <= id.count_ones() as i64 % 4
}

fn has_facility(id: i64, kind: i64) -> bool {
    has_access(id * 7919, kind)
}

fn number_of(id: i64) -> String {
    format!("{id:015}")
}

fn subscriber(draw: &mut Draw) -> i64 {
    draw.uneven(65_535, draw.sizes[0])
}

fn subscriber_by_number(db: &Db, draw: &mut Draw) -> Step<i64> {
    let id = subscriber(draw);
    let [found] = db.one("SELECT s_id FROM subscriber WHERE sub_nbr = ?", [number_of(id)])?;
    expect(found == id, "another subscriber was found").map(|()| id)
}

fn start_time(draw: &mut Draw) -> i64 {
    START_TIMES[draw.below(3) as usize]
}

fn get_subscriber_data(db: &Db, draw: &mut Draw) -> Step {
    let id = subscriber(draw);
    let row = db.row("SELECT * FROM subscriber WHERE s_id = ?", [id])?;
    expect(row.text(1) == number_of(id), "another subscriber was found")
}

fn get_new_destination(db: &Db, draw: &mut Draw) -> Step {
    let (id, kind) = (subscriber(draw), draw.any_of(4));
    let numbers = db.all(
        "SELECT numberx FROM special_facility JOIN call_forwarding USING (s_id, sf_type)
         WHERE s_id = ? AND sf_type = ? AND is_active = 1 AND start_time <= ? AND end_time > ?",
        [id, kind, start_time(draw), draw.any_of(24)],
    )?;
    expect(numbers.is_empty() || has_facility(id, kind), "a call was forwarded without a facility")
}

fn get_access_data(db: &Db, draw: &mut Draw) -> Step {
    let (id, kind) = (subscriber(draw), draw.any_of(4));
    let rows = db.all(
        "SELECT data1, data2, data3, data4 FROM access_info WHERE s_id = ? AND ai_type = ?",
        [id, kind],
    )?;
    expect(rows.len() == usize::from(has_access(id, kind)), "a subscriber has the wrong types of access")
}

fn update_subscriber_data(db: &Db, draw: &mut Draw) -> Step {
    let (id, kind) = (subscriber(draw), draw.any_of(4));
    db.change_one("UPDATE subscriber SET bit_1 = ? WHERE s_id = ?", [draw.below(2), id])?;
    let sql = "UPDATE special_facility SET data_a = ? WHERE s_id = ? AND sf_type = ?";
    let changed = db.change(sql, [draw.below(256), id, kind])?;
    expect(changed == usize::from(has_facility(id, kind)), "a subscriber has the wrong facilities")
}

fn update_location(db: &Db, draw: &mut Draw) -> Step {
    let values = params![draw.any_of(LOCATIONS), number_of(subscriber(draw))];
    db.change_one("UPDATE subscriber SET vlr_location = ? WHERE sub_nbr = ?", values)
}

fn insert_call_forwarding(db: &Db, draw: &mut Draw) -> Step {
    let id = subscriber_by_number(db, draw)?;
    let kinds = db.all("SELECT sf_type FROM special_facility WHERE s_id = ?", [id])?;
    expect(!kinds.is_empty(), "a subscriber has no facility")?;
    let kind = kinds[draw.below(kinds.len() as i64) as usize].int(0);
    forward(db, id, kind, start_time(draw), draw)
        .map_err(|stop| if stop.is_duplicate_key() { Stop::Refused } else { stop })
}

fn forward(db: &Db, id: i64, kind: i64, start: i64, draw: &mut Draw) -> Step {
    db.insert(
        "call_forwarding",
        params![id, kind, start, start + draw.any_of(8), number_of(subscriber(draw))],
    )
}

fn delete_call_forwarding(db: &Db, draw: &mut Draw) -> Step {
    let key = [subscriber_by_number(db, draw)?, draw.any_of(4), start_time(draw)];
    let deleted =
        db.change("DELETE FROM call_forwarding WHERE s_id = ? AND sf_type = ? AND start_time = ?", key)?;
    draw.change = -(deleted as i64);
    Ok(())
}

fn load(db: &Db, draw: &mut Draw, mb: f64, _: Keys) -> Step {
    // Ten columns of each name, with values below each bound.
    let flags = [("bit", 2), ("hex", 16), ("byte2", 256)].map(|flag| (1..=10).map(move |n| (n, flag)));
    let flags = || flags.iter().cloned().flatten();
    let columns: String = flags().map(|(n, (name, _))| format!("{name}_{n} INT, ")).collect();
    db.script(&format!(
        "CREATE TABLE subscriber(s_id INTEGER PRIMARY KEY, sub_nbr TEXT NOT NULL UNIQUE, {columns}
                                 msc_location BIGINT, vlr_location BIGINT);
         CREATE TABLE access_info(s_id BIGINT REFERENCES subscriber, ai_type INT, data1 INT, data2 INT, data3 TEXT,
                                  data4 TEXT, PRIMARY KEY(s_id, ai_type)) WITHOUT ROWID;
         CREATE TABLE special_facility(s_id BIGINT REFERENCES subscriber, sf_type INT, is_active INT, error_cntrl INT,
                                       data_a INT, data_b TEXT, PRIMARY KEY(s_id, sf_type)) WITHOUT ROWID;
         CREATE TABLE call_forwarding(s_id BIGINT, sf_type INT, start_time INT, end_time INT, numberx TEXT,
                                      PRIMARY KEY(s_id, sf_type, start_time),
                                      FOREIGN KEY(s_id, sf_type) REFERENCES special_facility) WITHOUT ROWID"
    ))?;
    draw.sizes[0] = rows(mb, 400);
    for id in 1..=draw.sizes[0] {
        let bounds = flags().map(|(_, (_, bound))| bound).chain([LOCATIONS; 2]);
        let (number, others): (_, Vec<_>) = (number_of(id), bounds.map(|bound| draw.below(bound)).collect());
        let mut values = params![id, number].to_vec();
        values.extend(others.iter().map(|value| value as &dyn Argument));
        db.insert("subscriber", &values[..])?;
        for kind in (1..=4).filter(|&kind| has_access(id, kind)) {
            let [one, two] = [draw.below(256), draw.below(256)];
            db.insert("access_info", params![id, kind, one, two, draw.letters(3, 3), draw.letters(5, 5)])?;
        }
        for kind in (1..=4).filter(|&kind| has_facility(id, kind)) {
            let [is_active, control, data] = [draw.percent(85).into(), draw.below(256), draw.below(256)];
            db.insert("special_facility", params![id, kind, is_active, control, data, draw.letters(5, 5)])?;
            for start in START_TIMES {
                if draw.percent(50) {
                    forward(db, id, kind, start, draw)?;
                }
            }
        }
    }
    Ok(())
}
