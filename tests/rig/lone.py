"""For scripts about writers beside each other on one server. Their connections wait 20 s for a lock."""

from . import connections
from .script import give_up_if_a_thread_fails

BUSY_TIMEOUT = 20

give_up_if_a_thread_fails()


def connect(name, extra="", timeout=BUSY_TIMEOUT, **options):
    return connections.connect(name, extra, timeout=timeout, **options)


def python(code, *arguments):
    """Starts another process that has the extension, and `connect`."""
    return connections.start_python(code, *arguments, busy_timeout=BUSY_TIMEOUT)


def elsewhere(name, *statements):
    """Runs statements in a new process, which has no cache. Returns the last one's rows, or the error's text."""
    answer = connections.in_new_process(name, statements, BUSY_TIMEOUT, timeout=100)
    return answer if connections.failed(answer) else [*map(tuple, answer)]
