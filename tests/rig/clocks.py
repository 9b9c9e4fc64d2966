"""Times, and dates that are wrong for one program."""

import datetime
import os
import sys
import tempfile
import time

from .processes import sh
from .programs import serve_at
from .script import TMP

_EPOCH = datetime.datetime(1970, 1, 1)


def wall():
    """The right date, in microseconds."""
    return time.time_ns() // 1000


def to_iso(microseconds):
    return (_EPOCH + datetime.timedelta(microseconds=microseconds)).isoformat(timespec="microseconds") + "Z"


def to_us(text):
    return (datetime.datetime.fromisoformat(text.rstrip("Z")) - _EPOCH) // datetime.timedelta(microseconds=1)


def now():
    return to_iso(wall())


def wrong_clock():
    """Returns a library for LD_PRELOAD, and a function that sets by how many seconds its date is wrong."""
    folder = tempfile.mkdtemp(prefix="clock", dir=TMP)
    library, shift = folder + "/clock.so", folder + "/shift"
    open(shift, "wb").write(bytes(8))
    source = os.path.join(os.path.dirname(__file__), "wrong_clock.c")
    sh(f"""cc -shared -fPIC -O2 -DSHIFT='"{shift}"' -DBOOT='"{TMP}/boot"' -o {library} '{source}' -ldl""")

    def set_shift(seconds):
        with open(shift, "r+b") as file:
            file.write(int(seconds).to_bytes(8, sys.byteorder, signed=True))

    return library, set_shift


def serve_with_own_clock(port, *more, at_start=0, **options):
    """Starts a server whose date can be shifted. Returns it, and a function that sets the shift in seconds."""
    library, set_shift = wrong_clock()
    set_shift(at_start)
    return serve_at(port, *more, env=dict(os.environ, LD_PRELOAD=library), **options), set_shift


def reboot():
    """Programs that start from now on with a library of `wrong_clock` are in another boot."""
    with open(TMP + "/boot", "w") as file:
        file.write(os.urandom(16).hex())
