"""Data that a release has left whose programs are no longer built.

`SCRIPT FOLDER_OF_ITS_PROGRAMS record` puts it in `samples`, under the script's name.
"""

import subprocess

from .processes import end_children
from .script import CONTROL, IS_RECORDING, SAMPLE, TMP, leave

# A sample keeps its history for this long.
FOR_EVER = "500years"


def stored(make, *names):
    """Fills these places in TMP from the sample. The control has this release `make` them, which stops all that it starts."""
    if IS_RECORDING or CONTROL:
        make()
    else:
        subprocess.run(["tar", "-xJf", SAMPLE, "--no-same-owner", "-C", TMP], check=True)
    if IS_RECORDING:
        end_children()
        subprocess.run(["tar", "-cJf", SAMPLE, "--sparse", "--owner=0", "--group=0", "-C", TMP, *names], check=True)
        leave(0, f"recorded {SAMPLE}")
