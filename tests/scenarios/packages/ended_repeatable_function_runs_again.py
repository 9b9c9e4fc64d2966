"""A repeatable function of Python's whose hold is ended beside a cursor is called again, or fails the next transaction.
Promise: monitoring.md, "Who holds the lock".
"""

import itertools
import os
import sqlite3

from rig.by_url import connect, must, serve
from rig.connections import one
from rig.packages import package
from rig.script import need, verdict

package()
import pagefold  # noqa: E402

os.environ["PAGEFOLD_URL"] = url = serve("server").url


def goes_wrong(number, has_cursor, caught, passes_on):
    """The function catches so many errors. It may then meet one more, which it passes on."""
    name, calls, cursors = f"shop{number}", [], []
    first_user = connect(url, name, timeout=60)
    first_user.executescript("CREATE TABLE jobs(id); INSERT INTO jobs VALUES (1), (2), (3); CREATE TABLE done(id)")
    db, beside = pagefold.connect(name), pagefold.connect(name)

    def write():
        db.execute("INSERT INTO done VALUES (1)")

    def work():
        # This has it begin again under the lock.
        beside.execute("SELECT id FROM jobs").fetchall()
        calls.append(write())
        if len(calls) > 1:
            return
        cursors.extend([db.execute("SELECT id FROM jobs")] if has_cursor else [])
        need("has ended" in must(url, "locks", name, "--end"), "the hold was not ended")
        for _ in range(caught):
            try:
                write()
            except sqlite3.Error:
                pass
        passes_on and write()

    def outcome(function):
        try:
            return pagefold.transaction(db, function, repeatable=True, timeout=5) or "saved"
        except sqlite3.Error as error:
            return str(error)

    first, second = outcome(work), outcome(write)
    [it.close() for it in cursors]
    is_right = len(calls) == 1 and first != "saved" == second and one(db, "SELECT count(*) FROM done") == 1
    return not is_right and f"{has_cursor, caught, passes_on}: {len(calls)} calls, {first}; the next: {second}"


cases = itertools.product([True, False], range(4), [True, False])
wrong = [it for number, case in enumerate(cases) if (it := goes_wrong(number, *case))]
verdict(bool(wrong), "; ".join(wrong) or "each function was called once")
