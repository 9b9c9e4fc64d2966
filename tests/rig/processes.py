"""Other processes, which end with the script."""

import contextlib
import glob
import os
import signal
import subprocess
import time

children = []


class Process(subprocess.Popen):
    def send_signal(self, number):
        """After SIGSTOP it returns once the process has stopped."""
        super().send_signal(number)
        if number == signal.SIGSTOP:
            await_stop(self.pid)


def await_stop(pid):
    """The other threads go on, and answer requests, until the one that takes the signal is scheduled."""
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline and not set(thread_states(pid)) <= set("TtZX"):
        time.sleep(0.001)


def thread_states(pid):
    for path in glob.glob(f"/proc/{pid}/task/*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError), open(path) as stat:
            yield stat.read().rpartition(") ")[2][:1]


def freeze_group(leader):
    """Stops a process and the others of its group, and waits for that."""
    os.killpg(leader, signal.SIGSTOP)
    family = [leader]
    for pid in family:
        family += kids(pid)
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(pid) == leader:
                await_stop(pid)


def spawn(words, **options):
    process = Process([*map(str, words)], **options)
    children.append(process)
    return process


def call(words, cwd=None, input=None, timeout=120, **env):
    """Runs a program to its end, with more variables."""
    feed = dict(stdin=subprocess.DEVNULL) if input is None else dict(input=input)
    return subprocess.run(
        [*map(str, words)], capture_output=True, text=True, cwd=cwd, env=dict(os.environ, **env), timeout=timeout, **feed
    )


def run(words, limit=30, **env):
    """As `call`, but a program that takes too long has only failed."""
    try:
        return call(words, timeout=limit, **env)
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(words, 124, "", f"no answer in {limit:.0f} s")


def sh(script, **options):
    return subprocess.run(["sh", "-ec", script], check=True, capture_output=True, text=True, **options).stdout


def send(pid, number):
    """Signals a process, if there is one."""
    if pid:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def kids(pid):
    found = []
    # The process, a thread or a child may end at any moment.
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError), open(path) as listed:
            found += map(int, listed.read().split())
    return found


def has_open(process, folder, text):
    """Whether a file that it has open in a folder has these bytes, though the file may have no name."""
    for link in glob.glob(f"/proc/{process.pid}/fd/*"):
        with contextlib.suppress(OSError):
            if os.readlink(link).startswith(str(folder)) and text in open(link, "rb").read():
                return True
    return False


def kill(*processes):
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


def kill_tree(process):
    """Kills a process that we started, and its children."""
    if process.poll() is None:
        process.send_signal(signal.SIGSTOP)
        for pid in kids(process.pid):
            send(pid, signal.SIGKILL)
    kill(process)


def stop(process):
    process.terminate()
    process.wait(30)


def end_children():
    for process in reversed(children):
        is_running = process.poll() is None
        kill_tree(process)
        if is_running:
            # Its group, if it led one.
            send(-process.pid, signal.SIGKILL)
