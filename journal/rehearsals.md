# Rehearsals for the whole fleet

[The last runs](where-the-time-goes.md) found that etcd's leader is the wall on machines of two cores. One machine can count its calls, but can't say what they cost where each packet passes a tunnel.

## The questions

1. What does a smaller cell gain by itself, with no other change?
2. What do the cuts in etcd's traffic gain, and does a write then meet its limit at a cell's share of the load?
3. With relays on by default, does the busiest database settle, and carry 5,900 a second within the limits?
4. How long is the p99 abnormal after a rack loses power?
5. Do a few hundred servers start, load and serve untended?

The first four need about 47 machines, an eleventh of the fleet.

## Cells of eleven

This is 75bab9c5 without link-time optimization, on 33 storage and 14 application machines of two cores, with 360 databases of 8.6 GB. The only change was `--cell-size 11`: three cells of three voters and eight servers.
Each row is one run of 45 s at 7,300 a second. Answers were checked, but not the databases afterwards.

