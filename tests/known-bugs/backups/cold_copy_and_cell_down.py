#!/usr/bin/python3
"""A cold copy of the first etcd group is put back while another cell's pack store is down. A database that was created after the copy opens empty.

Cause: `seed_if_due` in server/src/catalog.rs needs every cell to learn the pack store's names, and does not let a cell that is down stop the others.
The same happens if the database's own cell, or the only one, is down.
With `control` as a second argument, the cell is up."""
from lib import *

first, second = etcd('first'), etcd('second')
start = lambda: server('data', '--etcd', first.url, '--etcd', second.url, '--packs', '%s/one\n%s/two' % (TMP, TMP))
running = start()


def while_all_is_stopped(work):
    global first, running
    for process in running, first:
        process.terminate(), process.wait()
    work()
    url, first = first.url, subprocess.Popen(first.args, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    first.url = url
    children.append(first)
    running = start()


def put_cold_copy_back():
    shutil.rmtree(TMP + '/first')
    shutil.copytree(TMP + '/cold', TMP + '/first')
    if 'control' not in sys.argv:
        os.rename(TMP + '/two', TMP + '/away')
        open(TMP + '/two', 'w').close()


add_rows('shop', 1)
while_all_is_stopped(lambda: shutil.copytree(TMP + '/first', TMP + '/cold'))
for name in 'abcdefgh':
    add_rows(name, 5)
    must('gc', name)
    if json.loads(must('info', name, '--json'))['group'] == 0:
        break
else:
    give_up('no database was placed in the first group')
while_all_is_stopped(put_cold_copy_back)
try:
    run(name, 'CREATE TABLE IF NOT EXISTS t(a)')
except sqlite3.Error as error:
    verdict(False, str(error))
verdict(ask(name) != 5, 'it opens with %s rows of 5' % ask(name))
