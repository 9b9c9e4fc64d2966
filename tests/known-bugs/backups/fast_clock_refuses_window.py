#!/usr/bin/python3
"""While an owner's date is ahead and not overruled, it refuses the oldest part of the window as expired, up to five minutes of it.

Nothing is deleted: the version opens again once the date is right.

Cause: `window` (history/src/time.rs) takes the date at its word up to `SMALL_STEP`, so that a restart does not reopen what had expired."""
from lib import *

library, set_offset = wrong_clock()
set_offset(0)
server('data', LD_PRELOAD=library)
add_rows('shop', 5)
must('retention', 'shop', '200s')
set_offset(250)
ahead = ask('shop', extra='&version=3')
set_offset(0)
right = ask('shop', extra='&version=3')
isinstance(right, int) or give_up('with the date put right, the version gives %s' % right)
verdict(ahead != right, 'a version that is seconds old, in a window of 200 s, gives: %s' % ahead)
