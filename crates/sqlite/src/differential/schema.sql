-- Every table has the columns id, a, b, c and d, so that any statement fits any table.
-- The pages are small, so that a few rows make a deep tree and a few words an overflow chain.
PRAGMA page_size = 512;
PRAGMA foreign_keys = ON;

CREATE TABLE plain(id INTEGER PRIMARY KEY, a INT, b TEXT, c REAL, d);
CREATE INDEX plain_a ON plain(a);
CREATE INDEX plain_bc ON plain(b, c DESC);

CREATE TABLE counted(id INTEGER PRIMARY KEY AUTOINCREMENT, a INT UNIQUE, b TEXT COLLATE NOCASE, c NUMERIC, d);
CREATE INDEX counted_b ON counted(b);
CREATE INDEX counted_partial ON counted(c) WHERE a > 3;
CREATE INDEX counted_expression ON counted(lower(d));

CREATE TABLE keyed(id INT, a INT, b TEXT COLLATE RTRIM, c, d, PRIMARY KEY(a, id DESC)) WITHOUT ROWID;
CREATE UNIQUE INDEX keyed_b ON keyed(b);

CREATE TABLE typed(
  id INT NOT NULL UNIQUE, g INT AS (a + 1), a INTEGER, s TEXT AS (id * 2) STORED, b TEXT, c REAL, d ANY
) STRICT;
CREATE INDEX typed_a ON typed(a, s);
CREATE INDEX typed_b ON typed(b);
CREATE INDEX typed_c ON typed(c);
CREATE INDEX typed_g ON typed(g);

CREATE TABLE child(
  id INTEGER PRIMARY KEY, a INT REFERENCES plain ON DELETE CASCADE ON UPDATE CASCADE, b TEXT,
  c INT REFERENCES child ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED, d CHECK (d IS NOT 7)
);
CREATE INDEX child_a ON child(a);
CREATE INDEX child_c ON child(c);

-- Its columns lie on overflow pages, and its first rows are older than two of them.
CREATE TABLE wide(id INTEGER PRIMARY KEY, padding DEFAULT (zeroblob(700)), a INT, b TEXT);
INSERT INTO wide(id, a, b) VALUES (2, 1, 'a'), (3, 2, 'B'), (5, 2, NULL);
ALTER TABLE wide ADD COLUMN c TEXT DEFAULT 4;
ALTER TABLE wide ADD COLUMN d DEFAULT 2.5;
CREATE INDEX wide_a ON wide(a);

-- Its triggers fire from several places, under several ways of resolving conflicts, and fire each other.
CREATE TABLE fired(id INTEGER PRIMARY KEY, a INT, b TEXT UNIQUE, c, d);
CREATE INDEX fired_a ON fired(a);
CREATE TRIGGER before_insert BEFORE INSERT ON fired WHEN new.a = 6 BEGIN SELECT RAISE(IGNORE); END;
CREATE TRIGGER after_insert AFTER INSERT ON fired BEGIN
  UPDATE fired SET c = new.id WHERE id = new.a;
  INSERT OR IGNORE INTO counted(a, b) VALUES (new.a, new.b);
END;
CREATE TRIGGER after_update AFTER UPDATE OF c ON fired BEGIN
  UPDATE OR REPLACE fired SET c = old.c WHERE id = old.id + 1;
  UPDATE plain SET c = 0.1 + 0.2 WHERE id = new.id;
END;
CREATE TRIGGER after_delete AFTER DELETE ON fired BEGIN
  SELECT RAISE(ABORT, 'kept') FROM keyed WHERE a = old.id AND id = old.a;
  UPDATE fired SET c = x'0001' WHERE a = old.id;
END;

CREATE VIEW joined AS SELECT child.id, plain.a, plain.b, child.c, child.d FROM child LEFT JOIN plain ON plain.id = child.a;

-- These have no index that would make an update look at a column.
CREATE TABLE tallied(id INTEGER PRIMARY KEY, a INT CHECK (a < 14), b TEXT, c NUMERIC NOT NULL DEFAULT 0, d);
CREATE TABLE strictly(id INT PRIMARY KEY, a INT, b TEXT, c REAL, d ANY) STRICT, WITHOUT ROWID;
CREATE TRIGGER tally AFTER UPDATE OF d ON strictly WHEN new.a > old.a BEGIN
  UPDATE tallied SET a = a + 1, d = old.d WHERE id = new.id;
END;
