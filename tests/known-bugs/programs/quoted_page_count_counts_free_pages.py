#!/usr/bin/python3
"""With `auto_vacuum`, where SQLite is linked into the program, `PRAGMA "main".page_count` counts the free pages.

The program is Node with better-sqlite3. The control is the same pragma without the quotes.
Cause: `sqlite3_serialize` runs that very text, and must be given the true length. The stack tells the two apart only if SQLite is a library of its own.
"""
from lib import *

serve()
PROGRAM = '''
const Database = require('better-sqlite3');
new Database(':memory:').loadExtension(process.argv[1]);
const db = new Database('file:shop?vfs=pagefold');
db.exec('PRAGMA auto_vacuum = FULL; CREATE TABLE log AS SELECT zeroblob(100000); DELETE FROM log');
console.log(['main', '"main"'].map((name) => db.pragma(name + '.page_count', { simple: true })).join(' '));
'''
done = call(['node', '-e', PROGRAM, BIN + '/libpagefold'], cwd=TMP, NODE_PATH=PACKAGES + '/node_modules', SQLITE_USE_URI='1')
plain, quoted = map(int, must(done).split())
need(plain == 2, 'the control counts %d pages' % plain)
verdict(quoted != plain, 'page_count is %d with the quotes, and %d without' % (quoted, plain))
