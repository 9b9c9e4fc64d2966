#!/usr/bin/python3
"""Under a pattern that ends in `*`, a program can't remove an empty lock file in that folder. The control lists it with `!`.

Cause: the pattern matches it, and a listed file that is missing or empty may stand for a database.
"""
from lib import *

serve()


def is_refused(name, others):
    folder = TMP + '/' + name
    os.mkdir(folder)
    return call(under_run(others + folder + '/*=tenants/*') + ['sh', '-ec', 'touch app.lock; rm app.lock'], cwd=folder).returncode != 0


need(not is_refused('control', '!*.lock,'), 'the control failed')
verdict(is_refused('tenants', ''), 'the lock file could not be removed')
