"""A script's arguments, its scratch folder and its verdict.

A script is run as `SCRIPT BIN_FOLDER [control]`. It exits with 1 while its bug shows, with 0 once the behaviour is right, and
with 2 if it could not tell. `control` leaves the trigger out. KEEP=1 keeps the scratch folder, with all logs.
"""

import atexit
import ctypes
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

from .processes import end_children

if len(sys.argv) < 2:
    print(f"usage: {sys.argv[0]} BIN_FOLDER [control]")
    sys.exit(2)


def _same_folder_each_time():
    """Stores note where they are, so a sample has to be where it was made. Only this script sees what is there."""
    new_mounts, folder = 0x20000, "/tmp/pagefold-sample"
    os.makedirs(folder, exist_ok=True)
    if ctypes.CDLL(None).unshare(new_mounts):
        print("SET-UP FAILED: this needs a mount namespace")
        sys.exit(2)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", folder], check=True)
    return folder


BIN = os.path.abspath(sys.argv[1])
CONTROL = "control" in sys.argv[2:]
# See `stored`.
IS_RECORDING = "record" in sys.argv[2:]
SAMPLE = Path(__file__).resolve().with_name("samples") / (Path(sys.argv[0]).stem + ".tar.xz")
TMP = _same_folder_each_time() if IS_RECORDING or SAMPLE.exists() else os.path.realpath(tempfile.mkdtemp(prefix="pagefold-bug-"))
# These are called at the end, once all processes have gone.
cleanups = []

_pid = os.getpid()
_leaving = threading.RLock()


@atexit.register
def clean():
    if os.getpid() != _pid:
        return
    end_children()
    for undo in cleanups:
        undo()
    if os.environ.get("KEEP"):
        print("kept", TMP, file=sys.stderr)
    else:
        shutil.rmtree(TMP, ignore_errors=True)


def leave(code, text):
    """Threads may still be blocked inside SQLite, so this does not wait for them. The first caller decides."""
    _leaving.acquire()
    print(text, flush=True)
    clean()
    os._exit(code)


def verdict(shown, text):
    leave(1 if shown else 0, ("BUG: " if shown else "ok, not shown: ") + text)


def give_up(why):
    leave(2, f"SET-UP FAILED: {why}")


def need(condition, why):
    if not condition:
        give_up(why)


def succeeded(done):
    """What a process has printed. Gives up unless it has ended well."""
    need(done.returncode == 0, f"{done.args[:4]} failed: {(done.stdout + done.stderr)[-1500:]}")
    return done.stdout


def wait_for(condition, seconds=30, pause=0.2):
    """The first true answer of `condition`, or its last."""
    end = time.time() + seconds
    while not (answer := condition()) and time.time() < end:
        time.sleep(pause)
    return answer


def in_thread(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def run_again(*before, **env):
    """Starts the script anew, under the command in `before` and with more variables."""
    clean()
    words = [*before, sys.executable, "-B", *sys.argv]
    os.execvpe(words[0], words, dict(os.environ, **env))


def give_up_if_a_thread_fails():
    threading.excepthook = lambda it: _give_up_on_error(it.exc_type, it.exc_value, it.exc_traceback)


def give_up_if_terminated():
    signal.signal(signal.SIGTERM, lambda *_: give_up("terminated"))


def _give_up_on_error(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    give_up(repr(error))


sys.excepthook = _give_up_on_error
os.environ["PATH"] += ":/usr/sbin:/sbin"
# All that a script talks to is on this machine.
for _name in [it for it in os.environ if it.lower().endswith("_proxy")]:
    del os.environ[_name]
