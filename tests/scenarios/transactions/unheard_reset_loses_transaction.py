#!/usr/bin/python3
"""With PAGEFOLD_SQLITE_INTERNALS=off, `interrupted_reset_loses_transaction` still shows. That is also the control.

Cause: the extension can't tell whether the profile callback is free, and has no other way to hear that reset.
"""

import os

os.environ["PAGEFOLD_SQLITE_INTERNALS"] = "off"
__import__("interrupted_reset_loses_transaction")
