-- Every write stores a number that no other write has, in a column named `stamp` or in a text. So it changes the
-- file whenever it changes a row, and a row that should not be there says whose it is.

CREATE TABLE accounts(id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE UNIQUE, balance INTEGER CHECK (balance >= 0), stamp);
CREATE INDEX rich_accounts ON accounts(balance) WHERE balance > 1000;
CREATE TABLE settings(scope INTEGER, name TEXT, value, stamp, PRIMARY KEY (scope, name)) WITHOUT ROWID;
CREATE TABLE slots(id INTEGER PRIMARY KEY, owner INTEGER, note TEXT, stamp);
CREATE INDEX slots_by_owner ON slots(owner);
CREATE INDEX slots_by_note ON slots(length(note), lower(substr(note, 1, 3)));
CREATE TABLE jobs(id INTEGER PRIMARY KEY, priority INTEGER, stamp);
CREATE UNIQUE INDEX one_urgent_job ON jobs(priority) WHERE priority > 90;

CREATE TABLE customers(id INTEGER PRIMARY KEY, orders INTEGER NOT NULL DEFAULT 0, stamp);
CREATE TABLE orders(
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    customer INTEGER NOT NULL REFERENCES customers ON DELETE CASCADE,
    total INTEGER NOT NULL DEFAULT 0,
    stamp
);
CREATE INDEX orders_by_customer ON orders(customer);
CREATE TABLE items(
    "order" INTEGER REFERENCES orders ON DELETE CASCADE,
    line INTEGER,
    price INTEGER,
    slot INTEGER REFERENCES slots ON DELETE SET NULL,
    stamp,
    PRIMARY KEY ("order", line)
);
CREATE TABLE events(id INTEGER PRIMARY KEY AUTOINCREMENT, account INTEGER, amount INTEGER);
CREATE TRIGGER order_added AFTER INSERT ON orders BEGIN
    UPDATE customers SET orders = orders + 1 WHERE id = new.customer;
END;
CREATE TRIGGER order_removed AFTER DELETE ON orders BEGIN
    UPDATE customers SET orders = orders - 1 WHERE id = old.customer;
END;
CREATE TRIGGER item_added AFTER INSERT ON items BEGIN
    UPDATE orders SET total = total + new.price WHERE id = new."order";
    SELECT RAISE(ABORT, 'too dear') FROM orders WHERE id = new."order" AND total > 150;
END;
CREATE TRIGGER large_payment AFTER UPDATE OF balance ON accounts WHEN abs(new.balance - old.balance) > 180 BEGIN
    INSERT INTO events(account, amount) VALUES (new.id, new.balance - old.balance);
    DELETE FROM events WHERE id <= last_insert_rowid() - 50;
END;

CREATE VIRTUAL TABLE text3 USING fts3(body);
CREATE VIRTUAL TABLE text4 USING fts4(body, prefix=2);
CREATE VIRTUAL TABLE text5 USING fts5(body);
CREATE TABLE articles(id INTEGER PRIMARY KEY, body TEXT);
CREATE VIRTUAL TABLE article_index USING fts5(body, content=articles, content_rowid=id);
CREATE TRIGGER article_added AFTER INSERT ON articles BEGIN
    INSERT INTO article_index(rowid, body) VALUES (new.id, new.body);
END;
CREATE TRIGGER article_removed AFTER DELETE ON articles BEGIN
    INSERT INTO article_index(article_index, rowid, body) VALUES ('delete', old.id, old.body);
END;

CREATE VIRTUAL TABLE zones USING rtree(id, west, east, south, north, +stamp);
CREATE TABLE files(id INTEGER PRIMARY KEY, content BLOB);

CREATE TEMP VIEW numbers AS WITH RECURSIVE s(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 599) SELECT n FROM s;
INSERT INTO accounts SELECT n, 'Account ' || n, 1000, 0 FROM numbers WHERE n < 100;
INSERT INTO slots SELECT n, n % 20, printf('%.*c', n % 60, 's'), 0 FROM numbers WHERE n < 300 AND n % 3;
INSERT INTO customers SELECT n, 0, 0 FROM numbers WHERE n < 30;
INSERT INTO text3(rowid, body) SELECT n, 'w' || (n % 7) || ' w' || (n % 40) FROM numbers WHERE n < 60;
INSERT INTO text4(rowid, body) SELECT rowid, body FROM text3;
INSERT INTO text5(rowid, body) SELECT rowid, body FROM text3;
INSERT INTO articles SELECT rowid, body FROM text3;
INSERT INTO zones SELECT n, n * 37 % 1000, n * 37 % 1000 + 9, n * 91 % 1000, n * 91 % 1000 + 9, 0 FROM numbers;
INSERT INTO files SELECT n, zeroblob(2000) FROM numbers WHERE n < 12;
ANALYZE accounts;
ANALYZE slots;
