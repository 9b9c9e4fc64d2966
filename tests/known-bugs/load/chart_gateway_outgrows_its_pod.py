#!/usr/bin/python3
"""The chart limits a gateway's pod to 2 GiB and leaves `--memory` at 4 GiB, so tenants within their limits get it killed.

Three tenants each fill a temporary table of 800 MB, and the process then holds more than the pod may.

Cause: deploy/chart/templates/gateways.yaml passes no `--memory`, and no value sets that option.

Control: the gateway gets `--memory` of half of the pod's limit.
"""

import json
import re
import ssl
import urllib.request

from rig.chart import chart_file, chart_secrets
from rig.gateway import gateway, token
from rig.programs import serve
from rig.script import CONTROL, TMP, verdict
from rig.usage import peak_memory

limit = int(re.search(r"gateway:.*?limits: \{ memory: (\d+)Gi", chart_file("values.yaml"), re.S)[1]) << 30
if "--memory" in chart_file("templates/gateways.yaml"):
    verdict(False, "the chart sets --memory")
options = chart_secrets()
serve(*options)
ours = gateway(*options, *["--memory=%s" % (limit // 2)] * CONTROL)
tls = ssl.create_default_context(cafile=TMP + "/tls.crt")
FILL = """CREATE TEMP TABLE report AS WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 800)
    SELECT zeroblob(1000000) FROM c"""
for tenant in "ann", "bob", "eve":
    body = {"requests": [{"type": "execute", "stmt": {"sql": sql}} for sql in ("CREATE TABLE t(x)", FILL)]}
    request = urllib.request.Request(
        f"https://127.0.0.1:{ours.port}/db/{tenant}/v2/pipeline",
        json.dumps(body).encode(),
        {"Authorization": "Bearer " + token(tenant, "write")},
    )
    print(tenant, [result.get("error", "ok") for result in json.load(urllib.request.urlopen(request, context=tls))["results"]])
held = peak_memory(ours) << 20
verdict(held > limit, f"the gateway has held {held >> 20} MiB, and its pod may have {limit >> 20}")
