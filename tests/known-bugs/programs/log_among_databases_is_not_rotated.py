#!/usr/bin/python3
"""Under a pattern that ends in `*`, a program can't rename or remove a log in that folder. The control lists the log with `!`.

Cause: the pattern matches it, and a listed file that is missing, empty or has any text in it may stand for a database.
"""
from lib import *

serve()


def is_refused(name, others):
    folder = TMP + '/' + name
    os.mkdir(folder)
    return call(under_run(others + folder + '/*=tenants/*') + ['sh', '-ec', 'echo a >app.log; mv app.log old.log'], cwd=folder).returncode != 0


need(not is_refused('control', '!*.log,'), 'the control failed')
verdict(is_refused('tenants', ''), 'the log could not be renamed')
