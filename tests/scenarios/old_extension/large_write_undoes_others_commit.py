#!/usr/bin/python3
"""An old extension reads and updates a row, and goes on to a large write. Another's commit to the next row must survive.

Its request for its trees offers to move the snapshot, and leaves out the leaf that it has changed.
"""

from lib import write_beside_neighbour

write_beside_neighbour("UPDATE events SET what = lower(what)")
