#!/usr/bin/python3
"""With the cluster's URL in Django's `HOST`, `PAGEFOLD_TOKEN_FILE` is ignored, though `PAGEFOLD_TOKEN` works.

`DatabaseWrapper.uri` (clients/python/pagefold/django/base.py) passes only that variable on, and `Settings::redirect` drops the
file for servers that `PAGEFOLD_URL` does not name. The control has the token in `PAGEFOLD_TOKEN`.
"""

import os

from rig.applications import py, serve
from rig.packages import must
from rig.programs import pf
from rig.script import CONTROL, TMP, verdict

with open(TMP + "/keys", "w") as keys:
    print(must(pf("token", "keygen", TMP + "/key")), file=keys)
serve(None, "--token-keys", TMP + "/keys")
token = must(pf("token", "--key", TMP + "/key", "--database", "*", "--access", "write", "--expires", "1h"))
with open(TMP + "/token", "w") as file:
    file.write(token)
os.environ.update({"PAGEFOLD_TOKEN": token} if CONTROL else {"PAGEFOLD_TOKEN_FILE": TMP + "/token"})
PROGRAM = """
    from django.conf import settings
    from django.db import Error, connection
    settings.configure(DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': 'shop', 'HOST': sys.argv[2]}})
    try:
        connection.cursor().execute('CREATE TABLE t(v)')
    except Error as error:
        print(error)
"""
error = must(py(PROGRAM, os.environ.pop("PAGEFOLD_URL")))
verdict(error, error or "it connected")
