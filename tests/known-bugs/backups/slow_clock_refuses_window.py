#!/usr/bin/python3
"""One of three machines' dates is 50 s behind. What its server commits meanwhile is refused as expired up to some 5 s before the window ends.

With CONTROL=1 the date stays right. It needs etcd, and takes two minutes.

Cause: `compare_with` (history/src/clock.rs) takes the others' reports for the present, though they are seconds old. So `latest` is
too early, and `stamp` (history/src/time.rs) notes too little backdating, or none."""
from lib import *

WINDOW = 40
library, set_offset = wrong_clock()
set_offset(0)
group, port = etcd('etcd'), free_port()
addresses = ['127.0.0.%d:%d' % (n + 1, port) for n in range(3)]


def start(n, **env):
    words = ['serve', '--data', TMP + '/s%d' % n, '--listen', addresses[n], '--etcd', group.url, '--packs', TMP + '/packs']
    p = subprocess.Popen([BIN + '/pagefold', *words], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=dict(os.environ, **env))
    children.append(p)
    p.stdout.readline() or give_up('a server did not start')
    return p


def info():
    found = json.loads(must('info', 'shop', '--json'))
    return found[0] if isinstance(found, list) else found


start(0, LD_PRELOAD=library)
os.environ['PAGEFOLD_URL'] = 'pagefold://' + ','.join(addresses)
add_rows('shop', 1)
must('retention', 'shop', '%ds' % WINDOW)
for n in 1, 2:
    start(n)
db = connect('shop', timeout=60)
time.sleep(22)
date_error, made = time.time() - time.monotonic(), {}
set_offset(0 if os.environ.get('CONTROL') else -50)
for _ in range(60):
    began = time.monotonic()
    db.execute('UPDATE t SET filling = randomblob(200)')
    made[int(db.execute('PRAGMA pagefold_version').fetchone()[0])] = began
    time.sleep(0.5)
set_offset(0)

youngest, end = WINDOW * 2, time.monotonic() + WINDOW + 2
while time.monotonic() < end:
    oldest = info()['oldest_version']
    if oldest in made and time.monotonic() - made[oldest] < youngest and not isinstance(ask('shop', extra='&version=%d' % (oldest - 1)), int):
        youngest = min(youngest, time.monotonic() - made[oldest])
    time.sleep(0.2)
abs(time.time() - time.monotonic() - date_error) < 0.2 or give_up("this machine's own date has jumped")
youngest < WINDOW * 2 or give_up('nothing has expired')
verdict(youngest < WINDOW - 0.2, 'in a window of %d s, a version was refused %.1f s after it was replaced' % (WINDOW, youngest))
