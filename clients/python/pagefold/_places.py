"""Guessing from the place in the program whether a transaction that has only read will write.

The lock must be taken before the read. But most reads after a commit lead to no write, and would all take turns.
"""

import sys
import traceback

_MOST = 10_000

# Whether any transaction that has been at a place has gone on to write.
_has_written = {}


def here():
    """Stands for the program's calls that have led here. SQLAlchemy's own differ once it has compiled a statement."""
    calls = traceback.walk_stack(sys._getframe())
    return hash(tuple((frame.f_code.co_filename, line) for frame, line in calls if not _is_sqlalchemys(frame)))


def _is_sqlalchemys(frame):
    return str(frame.f_globals.get("__name__")).startswith("sqlalchemy.")


def leads_to_write(place):
    """None if no transaction has been there yet."""
    return _has_written.get(place)


def learn(places, has_written):
    for place in places:
        if len(_has_written) >= _MOST:
            _has_written.clear()
        if has_written:
            _has_written[place] = True
        else:
            _has_written.setdefault(place, False)
