#!/usr/bin/python3
"""An admin can have a held database that is lost come back as it was earlier, without its later commits.

The admin keeps a checkpoint, and hands it in after a loss of the commit store. The server adopts it, though the pack store has a newer
one under a hold. The hold survives, but on the shorter history, and `recover` then takes the database for present.

Cause: only the command chooses the newest checkpoint. `Archive::adopt` (history/src/checkpoint/adopt.rs) takes the hold from the stored
checkpoints, and does not ask that the one handed in has all their commits, since a recovery around damage may rightly have fewer."""
from forge import *

FENCE, RESERVE, ADOPT, PUBLISH = 5, 7, 9, 10
old = guarded('data')
add_rows('shop', 50)
must('hold', 'shop', '--until', '2099-01-01T00:00:00Z')
must('gc', 'shop')
id = json.loads(must('info', 'shop', '--json'))['id']
early = open(max(glob.glob('%s/data/packs/checkpoints/%s/*' % (TMP, id))), 'rb').read()
add_rows('shop', 5, 'evidence')
must('gc', 'shop')
stop(old)
shutil.rmtree(TMP + '/data/commits')

steps, lost = Steps(server('data', '--token-keys', TMP + '/trusted').port), num(int(id, 16))
steps.ask(FENCE, lost) or give_up('Fence: %r' % steps.refusal)
new = num((steps.ask(RESERVE, blob(b'shop') + num(1) + lost) or give_up('Reserve: %r' % steps.refusal)).num())
if steps.ask(ADOPT, new + blob(early) + b'\0'):
    steps.ask(PUBLISH, new) or give_up('Publish: %r' % steps.refusal)
done = show('recover', '--yes')
rows = ask('shop')
verdict(rows != 55, 'the held database had 55 rows, and has %s after a `recover` that exits with %d' % (rows, done.returncode))
