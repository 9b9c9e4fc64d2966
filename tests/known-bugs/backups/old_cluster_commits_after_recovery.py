#!/usr/bin/python3
"""An old cluster that is alive can still acknowledge commits after another has recovered its database in place. The new one never has them.

It does so for as long as it is cut off from the pack store, and for up to 5 s if the recovery was killed and run again at once.

Cause: the old servers learn of a recovery only from the pack store, where they look every 5 s (server/src/recovery/watch.rs). The command
waits 10 s for that (recovery/src/recover), but only in the run that fences."""
from lib import *


def cut_off(store):
    os.rename(store, store + '.moved')
    open(store, 'w').close()
    server('new-cut_off', '--packs', store + '.moved')


def run_again(store):
    server('new-run_again', '--packs', store)
    first = subprocess.Popen([BIN + '/pagefold', 'recover', '--yes'], stdout=subprocess.DEVNULL)
    children.append(first)
    # The new id has a folder once it is adopted.
    while len([it for it in glob.glob(store + '/checkpoints/*') if os.listdir(it)]) < 2 and first.poll() is None:
        time.sleep(0.02)
    time.sleep(0.2)
    stop(first)


def takes_commit(scene):
    store = TMP + '/packs-' + scene.__name__
    old = server('old-' + scene.__name__, '--packs', store)
    add_rows('shop', 5)
    must('gc', 'shop')
    db = connect('shop')
    scene(store)
    must('recover', '--yes')
    ask('shop') == 5 or give_up('shop was not recovered')
    try:
        return db.execute("INSERT INTO t(text) VALUES ('late')").rowcount == 1
    except sqlite3.Error:
        return False
    finally:
        db.close(), stop(old)


shown = [scene.__name__ for scene in (cut_off, run_again) if takes_commit(scene)]
verdict(shown, 'the old cluster acknowledged a commit after the recovery in these cases: %s' % (', '.join(shown) or 'none'))
