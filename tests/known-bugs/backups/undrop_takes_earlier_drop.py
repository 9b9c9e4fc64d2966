#!/usr/bin/python3
"""A name is dropped twice, and the date was ahead at the first drop. Once that date has come, `undrop` takes the first for the last."""
from lib import *

library, set_offset = wrong_clock()
set_offset(0)
server('data', LD_PRELOAD=library)
set_offset(10)
add_rows('shop', 3, 'first')
must('drop', 'shop')
set_offset(0)
add_rows('shop', 3, 'second')
must('drop', 'shop')
time.sleep(10)
show('undrop', 'shop')
back = ask('shop', 'SELECT text FROM t')
verdict(back == 'first', 'after dropping the second shop, undrop has brought back the %s' % back)
