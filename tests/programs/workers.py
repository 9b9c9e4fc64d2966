"""Libraries, with a process for each writer. Its program is in `writers/`.

That takes `make`, or a writer's number and a count of rounds. A writer prints `ready`, waits for its input to end, and
then prints `done NAME` or `failed REASON` for each operation.
"""

import subprocess
import time
from contextlib import ExitStack, nullcontext
from threading import Timer

from places import HERE, LONGEST, Hung, Outcome, output


class Library:
    file, has_own_sqlite = "app.db", False

    def __init__(self, *command):
        self.command = [command[0], HERE / "writers" / command[1], *command[2:]]

    def make(self, folder):
        output(*self.command, "make", cwd=folder)

    def use(self, place, folder, writers, rounds):
        outcome, pipes = Outcome(), {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with ExitStack() as stack:
            stack.enter_context(self.beside(place, folder, writers))
            commands = [[*self.command, str(writer), str(rounds)] for writer in range(writers)]
            start = lambda it: place.start(it, folder, has_own_sqlite=self.has_own_sqlite, **pipes)
            processes = [stack.enter_context(start(command)) for command in commands]
            watchdog = Timer(LONGEST, lambda: [process.kill() for process in processes])
            watchdog.start()
            stack.callback(watchdog.cancel)

            for process in processes:
                process.stdout.readline()
            started = time.monotonic()
            for process in processes:
                process.stdin.close()
            for process in processes:
                lines = [line.strip().split(" ", 1) for line in process.stdout]
                outcome.acknowledged += [name for word, name in lines if word == "done"]
                outcome.failures.update(reason for word, reason in lines if word == "failed")
                outcome.failures += {"the writer crashed": rounds - len(lines)}
            outcome.seconds = time.monotonic() - started
            if watchdog.finished.is_set():
                raise Hung(f"the writers did not end in {LONGEST} s")
        return outcome

    def beside(self, place, folder, writers):
        return nullcontext()


class Huey(Library):
    """An operation queues a job and waits for its result. The job leaves a mark each time that it runs."""

    def beside(self, place, folder, writers):
        command = [*self.command, "consume", f"--workers={writers}", "--worker-type=process", "--max-delay=0.2"]
        return place.start(command, folder)

    def saved(self, db):
        marks = db.execute("SELECT key FROM kv WHERE key LIKE 'ran %' UNION ALL SELECT 'a job waits' FROM task")
        return [mark.split()[1] for (mark,) in marks]


class DiskCache(Library):
    """An operation takes the next number, and keeps its name under that."""

    file = "cache.db"

    def saved(self, db):
        return [name for (name,) in db.execute("SELECT value FROM Cache WHERE typeof(key) = 'integer'")]


class Orm(Library):
    """An operation reads how many seats are taken, and books the next one, in one transaction."""

    def __init__(self, name, begin, has_own_sqlite):
        super().__init__("node", "orms.js", name, begin)
        self.has_own_sqlite = has_own_sqlite

    def saved(self, db):
        rows = db.execute("SELECT guest, seat FROM bookings ORDER BY seat").fetchall()
        [(taken,)] = db.execute("SELECT taken FROM halls")
        is_right = [seat for _, seat in rows] == list(range(1, taken + 1))
        return [guest for guest, _ in rows] + ([] if is_right else ["a seat was sold twice"])


PROGRAMS = {
    "huey": Huey("python", "jobs.py"),
    "diskcache": DiskCache("python", "cache.py"),
    "drizzle": Orm("drizzle", "immediate", has_own_sqlite=True),
    "typeorm": Orm("typeorm", "deferred", has_own_sqlite=True),
    "sequelize": Orm("sequelize", "immediate", has_own_sqlite=False),
}
