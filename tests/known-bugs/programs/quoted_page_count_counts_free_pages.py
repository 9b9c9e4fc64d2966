#!/usr/bin/python3
"""With `auto_vacuum`, `PRAGMA "main".page_count` counts the free pages, so it does not fall as rows are deleted.

The controls are a local file, and the same pragma without the quotes.
Cause: `sqlite3_serialize` runs that very text, and must be given the true length. `Host::is_serialized_by` knows it by the text alone.
"""
from lib import *

serve()


def counts(db):
    db.executescript('PRAGMA auto_vacuum = FULL; CREATE TABLE log AS SELECT zeroblob(100000); DELETE FROM log')
    return [db.execute('PRAGMA %s.page_count' % name).fetchall()[0][0] for name in ('main', '"main"')]


control, (plain, quoted) = counts(local(TMP + '/control.db')), counts(connect('shop'))
need(control[0] == control[1] >= plain, 'a control failed: %s and %s' % (control, plain))
verdict(quoted != plain, 'page_count is %d with the quotes, and %d without' % (quoted, plain))
