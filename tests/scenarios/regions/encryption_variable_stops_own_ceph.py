#!/usr/bin/python3
"""deploy.md says to set AWS_SERVER_SIDE_ENCRYPTION and AWS_SSE_KMS_KEY_ID for a bucket, such as the backup's. If the
supervisor's environment has them too, its own Ceph is now asked for KMS as well, and no pack is stored. settings.md says that
AWS_* is for "an S3 of your own". Cause: s3.rs `inherited` keeps the encryption settings for every URL with keys and an
endpoint, and so for the supervisors' own."""

import os

from rig.by_url import elsewhere, say, spawn
from rig.script import CONTROL, TMP, give_up, verdict, wait_for

if not CONTROL:
    os.environ.update(AWS_SERVER_SIDE_ENCRYPTION="aws:kms", AWS_SSE_KMS_KEY_ID="backups")
cluster = spawn("", "cluster", "up", "--data", TMP + "/cluster", "--servers", "1", "--port", "17433")


def url():
    return [it.split("=", 1)[1].strip() for it in cluster.said().splitlines() if "PAGEFOLD_URL=" in it]


wait_for(lambda: url() or cluster.poll() is not None, 150)
print(cluster.said()[-1500:])
url = (url() or ["pagefold://127.0.0.1:17433"])[0]
answer = elsewhere(url, "shop", "CREATE TABLE t AS SELECT 1")
folded, status = say(url, "gc", "shop"), say(url, "status")
cluster.terminate(), cluster.wait(90)
folded.returncode == 0 or "400 Bad" in status.stdout + folded.stderr + cluster.said() or give_up("it failed for another reason")
verdict(folded.returncode != 0, f"nothing can be stored; the write gave {answer}")
