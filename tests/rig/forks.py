"""Functions that run in processes of their own. The script itself must not have loaded the extension yet."""

import json
import os
import sys
import traceback

from .script import need


def fork(work, *arguments):
    """Returns a function that waits for the process, and gives its result."""
    read, write = os.pipe()
    sys.stdout.flush()
    pid = os.fork()
    if pid == 0:
        try:
            with os.fdopen(write, "w") as out:
                json.dump(work(*arguments), out)
        except BaseException:
            traceback.print_exc()
        os._exit(0)
    os.close(write)

    def result():
        text = os.fdopen(read).read()
        os.waitpid(pid, 0)
        need(text, "a client failed")
        return json.loads(text)

    return result
