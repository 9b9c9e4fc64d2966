#!/usr/bin/python3
"""An import that is killed while it checks its working copy leaves that copy in TMPDIR for ever. Only its owner can read it.

Cause: SQLite needs the copy to have a name until the check is over (crates/cli/src/source.rs), and no later import looks for old ones.
"""
from lib import *
import glob

serve()
local(TMP + '/app.db', '''PRAGMA journal_mode = WAL; CREATE TABLE t(v UNIQUE);
    WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 200000) INSERT INTO t SELECT randomblob(20) FROM c''').close()
os.mkdir(TMP + '/tmp')
copies = lambda: glob.glob('*/*', root_dir=TMP + '/tmp', include_hidden=True)
importer = spawn([BIN + '/pagefold', 'import', TMP + '/app.db', 'shop'], env=dict(os.environ, TMPDIR=TMP + '/tmp'))
while not copies() and importer.poll() is None:
    time.sleep(0.001)
importer.kill(), importer.wait()
must(pf('import', TMP + '/app.db', 'again', TMPDIR=TMP + '/tmp'))
verdict(copies(), 'left in TMPDIR, even after another import: %s' % copies())
