#!/usr/bin/python3
"""An old extension writes beside a cursor and another's new index, and one answer is lost. The database must stay sound.

Its new pages have been renumbered. It writes on with the old numbers unless it is told that its pages were altered.
"""

from lib import CONTROL, batch_beside_index_build


def break_connection(link):
    link.reset_after = None if CONTROL else 3000


batch_beside_index_build(before_first_update=break_connection)
