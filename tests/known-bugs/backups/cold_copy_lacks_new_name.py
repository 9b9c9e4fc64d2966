#!/usr/bin/python3
"""A cold copy of etcd is put back. A database that was created after the copy opens empty, and takes commits.

Cause: `seed` in server/src/catalog.rs runs once for a catalog, and the copy says that it has. With `control` as a second argument the group is empty instead."""
from lib import *

group, port = etcd('etcd'), free_port()
start = lambda: server('data', '--etcd', group.url, '--packs', TMP + '/packs', port=port)
running = start()


def while_all_is_stopped(work):
    global group, running
    time.sleep(2)
    for process in running, group:
        process.terminate(), process.wait()
    work()
    url, group = group.url, subprocess.Popen(group.args, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    group.url = url
    children.append(group)
    running = start()


def take_cold_copy():
    shutil.copytree(TMP + '/etcd', TMP + '/cold')


def put_cold_copy_back():
    shutil.rmtree(TMP + '/etcd')
    shutil.copytree(TMP + '/cold', TMP + '/etcd')


for name in 'gone', 'again':
    add_rows(name, 2)
    must('gc', name)
while_all_is_stopped(take_cold_copy)
must('drop', 'gone', '--forever', '--yes')
must('drop', 'again')
for name in 'again', 'new':
    add_rows(name, 5)
    must('gc', name)
while_all_is_stopped((lambda: shutil.rmtree(TMP + '/etcd')) if 'control' in sys.argv else put_cold_copy_back)
wrong = []
try:
    run('new', 'CREATE TABLE IF NOT EXISTS t(a)')
    wrong.append('before the recovery, new opens with %s rows of 5' % ask('new'))
except sqlite3.Error:
    pass
show('recover', '--yes')
names = sorted(it['name'] for it in json.loads(must('list', '--json')))
if names != ['again', 'new'] or (ask('again'), ask('new')) != (5, 5):
    wrong.append('afterwards there are %s' % names)
verdict(wrong, '; '.join(wrong))
