#!/usr/bin/python3
"""A lone server restarts while its date is behind, and the date is then put right. It refuses what it committed in between as expired, that much too early.

Nothing is deleted. With CONTROL=1 it does not restart.

Cause: the restart takes the tally back to the slow date (`unless_ahead` in history/src/clock.rs), so `stamp` notes too little backdating, and `window` goes by the date."""
from lib import *

library, set_offset = wrong_clock()
set_offset(0)
first = server('data', LD_PRELOAD=library)
add_rows('shop', 1)
must('retention', 'shop', '25s')
set_offset(-50)
time.sleep(30)
if not os.environ.get('CONTROL'):
    stop(first)
    server('data', port=first.port, LD_PRELOAD=library)
version = add_rows('shop', 1)
add_rows('shop', 1)
set_offset(0)
answer = ask('shop', extra='&version=%d' % version)
verdict(answer != 2, 'in a window of 25 s, a version that was replaced a moment ago gives: %s' % answer)
