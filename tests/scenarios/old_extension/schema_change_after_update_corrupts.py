#!/usr/bin/python3
"""An old extension reads and updates a row, and then creates a table. Another's commit to the next row must survive.

If its snapshot moved past that commit, its delta would be applied to another content of the leaf.
"""

from lib import write_beside_neighbour

write_beside_neighbour("CREATE TABLE refunds(id INTEGER PRIMARY KEY)")
