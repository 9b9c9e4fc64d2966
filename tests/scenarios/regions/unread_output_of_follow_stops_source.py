#!/usr/bin/python3
"""The source takes no writes while nobody reads what `follow` prints: a log collector hangs, or Ctrl-S was typed.

Both regions and the link between them are sound.

Cause: `keep_in_touch` runs on the one thread that also prints the lag and the warnings, with a write that blocks
(recovery/src/region/follow.rs, `follow`, and cli/src/commands/follow.rs, `show_some`). After 10 s the source is in doubt.

Control: the terminal is not stopped.
"""

import os
import pty
import subprocess
import termios
import time

from rig.by_url import elsewhere
from rig.processes import children
from rig.regions import regions
from rig.script import BIN, CONTROL, verdict

source, follower = regions("shop")
screen, terminal = pty.openpty()
words = [BIN + "/pagefold", "follow", "--from", source.url]
children.append(subprocess.Popen(words, stdout=terminal, stderr=terminal, env=dict(os.environ, PAGEFOLD_URL=follower.url)))
os.read(screen, 1000)
time.sleep(2)
CONTROL or termios.tcflow(terminal, termios.TCOOFF)
time.sleep(18)
answer = elsewhere(source.url, "shop", "INSERT INTO t VALUES (2)")
verdict(answer != [], f"a write to the source gives {answer}")
