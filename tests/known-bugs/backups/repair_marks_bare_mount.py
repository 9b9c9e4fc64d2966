#!/usr/bin/python3
"""`recover --from` on a lone server whose mount is missing takes the bare mount point, though it fails. Commits are then folded
there, and the real store is refused. With a second argument, `control`, no recovery is run."""
from lib import *

p = server('a', '--packs', TMP + '/real')
add_rows('shop', 3)
must('backup', '--to', TMP + '/backup')
add_rows('shop', 3)
must('gc', 'shop')
p.terminate(), p.wait()
p = server('a', '--packs', TMP + '/bare')
sys.argv[2:] or show('recover', '--from', TMP + '/backup', '--verify')
p.terminate(), p.wait()
server('a', '--packs', TMP + '/real')
add_rows('shop', 1)
verdict(show('gc', 'shop').returncode, 'the cluster refuses its own pack store')
