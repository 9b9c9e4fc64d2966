#!/usr/bin/python3
"""`import` refuses sound files as "damaged", and advises `.recover` or a backup.

Cause: `check` in cli/src/source.rs runs the bundled SQLite's `integrity_check`, which lacks the application's tokenizers, functions and collations,
and computes some values differently from the SQLite that wrote the file."""
from lib import *

server('data')
RENAME = "; PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'porter', '%s')"
CASES = {
    'control': 'CREATE TABLE t(a); CREATE INDEX i ON t(lower(a)); INSERT INTO t VALUES (1)',
    'an index on round()': 'CREATE TABLE t(a); CREATE INDEX i ON t(round(a, 2)); INSERT INTO t VALUES (2.675)',
    'an indexed default': 'CREATE TABLE t(a); INSERT INTO t VALUES (1); ALTER TABLE t ADD b TEXT DEFAULT 0.00; CREATE INDEX i ON t(b)',
    'a real in FTS5': 'CREATE VIRTUAL TABLE f USING fts5(a); INSERT INTO f VALUES (0.1 + 0.2)',
    'FTS4 that lags behind its content': "CREATE TABLE t(a); CREATE VIRTUAL TABLE f USING fts4(a, content=t); INSERT INTO t VALUES ('x')",
    'a key with its own collation': "CREATE TABLE t(a PRIMARY KEY COLLATE mine) WITHOUT ROWID; INSERT INTO t VALUES ('a'), ('b')",
    'a column from its own function': 'CREATE TABLE t(a, b INT AS (mine(a)) NOT NULL); INSERT INTO t VALUES (1)',
    # Python can't register a tokenizer, so one is renamed.
    'its own FTS5 tokenizer': "CREATE VIRTUAL TABLE f USING fts5(a, tokenize=porter); INSERT INTO f VALUES ('x')" + RENAME % 'jieba',
    'the ICU tokenizer': "CREATE VIRTUAL TABLE f USING fts4(a, tokenize=porter); INSERT INTO f VALUES ('x')" + RENAME % 'icu',
}
refused = []
for number, (case, sql) in enumerate(CASES.items()):
    file = '%s/%d.db' % (TMP, number)
    db = sqlite3.connect(file)
    db.create_function('mine', 1, lambda a: a, deterministic=True)
    db.create_collation('mine', lambda a, b: (a < b) - (a > b))
    db.executescript(sql)
    is_sound = db.execute('PRAGMA integrity_check').fetchone() == ('ok',)
    db.close()
    if is_sound and 'damaged' in show('import', file, 'shop%d' % number).stderr:
        refused.append(case)
'control' not in refused or give_up('a plain file is refused')
verdict(refused, 'sound files are called damaged: %s' % ', '.join(refused))
