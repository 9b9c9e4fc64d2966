#!/usr/bin/python3
"""A tunnel between a running `follow` and the source is killed. `promote --source-is-down` succeeds, and both regions acknowledge
commits. Control: the tunnel is left alone.
Cause: it closes both ends, and the source took `follow` for ended, and `follow` the source (journal/two-histories.md)."""

import subprocess
import sys

from rig.by_url import elsewhere, follow, must, serve, write
from rig.processes import children
from rig.programs import free_address, port_of
from rig.regions import caught_up
from rig.script import CONTROL, give_up, verdict

TUNNEL = """
import asyncio, sys
async def carry(reader, writer):
    while data := await reader.read(1 << 16):
        writer.write(data)
    writer.close()
async def join(reader, writer):
    far_reader, far_writer = await asyncio.open_connection('127.0.0.1', sys.argv[2])
    await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer), return_exceptions=True)
async def main():
    listener = await asyncio.start_server(join, '127.0.0.1', sys.argv[1])
    print(flush=True)
    await listener.serve_forever()
asyncio.run(main())
"""
near, far = free_address(), free_address()
tunnel = subprocess.Popen([sys.executable, "-c", TUNNEL, str(port_of(near)), str(port_of(far))], stdout=subprocess.PIPE)
children.append(tunnel)
tunnel.stdout.readline()
serve("source", far, "--advertise", near)
source, follower = "pagefold://" + far, serve("follower", free_address()).url
write(source, "shop", "CREATE TABLE t(a)")
following = follow("pagefold://" + near, follower, "--json")
caught_up(following) or give_up(following.said())
CONTROL or tunnel.kill()
must(follower, "promote", "--source-is-down")
answers = [elsewhere(url, "shop", "INSERT INTO t VALUES (2)") for url in (source, follower)]
verdict(answers == [[], []], f"both regions acknowledge commits: {answers}")
