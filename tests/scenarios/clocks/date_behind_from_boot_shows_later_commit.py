#!/usr/bin/python3
"""A lone server's date is an hour behind from its first start, and is put right after a commit. `at=` almost an hour before that
commit has it.

Cause: every reading is that of a right date that then stepped ahead, or of a virtual machine that was paused for an hour. After
either, the earlier times must open (journal/doubtful-times.md)."""

import time

from rig.backups import add_rows, ask, server
from rig.clocks import wrong_clock
from rig.script import verdict

library, set_offset = wrong_clock()
set_offset(-3600)
server("data", LD_PRELOAD=library)
add_rows("shop", 5)
time.sleep(2)
when = time.strftime("&at=%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 3600))
set_offset(0)
found = ask("shop", extra=when)
verdict(found == 5, f"almost an hour before its first rows, at= gives {found}")
