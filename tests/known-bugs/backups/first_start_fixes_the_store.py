#!/usr/bin/python3
"""A server is started once without --packs, stores nothing, and is then given its real pack store, which it refuses."""
from lib import *

p = server('a', *(['--packs', TMP + '/real'] if sys.argv[2:] else []))
p.terminate(), p.wait()
server('a', '--packs', TMP + '/real')
add_rows('shop', 1)
verdict(show('gc', 'shop').returncode, 'a cluster that has never had a database refuses its pack store')
