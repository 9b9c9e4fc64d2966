"""Other processes, which end with the script."""

import contextlib
import glob
import os
import signal
import subprocess

children = []


def spawn(words, **options):
    process = subprocess.Popen([*map(str, words)], **options)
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
