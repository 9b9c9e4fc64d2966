"""What the applications in Python share."""

import os
import sqlite3
import sys
from contextlib import closing
from pathlib import Path

DATABASE = Path(os.environ["DATABASE"])
# Enough rows that a statement which reads a whole table shows as one.
ROWS = 500
ROUNDS = 30


def main(fill, play):
    """`play` is one round of use. It takes a number that no other round has."""
    if sys.argv[-1] == "fill":
        fill()
        play(0)
    else:
        for number in range(1, ROUNDS + 1):
            play(number)


if extension := os.environ.get("PAGEFOLD_EXTENSION"):
    with closing(sqlite3.connect(":memory:")) as loader:
        loader.enable_load_extension(True)
        loader.load_extension(extension)
