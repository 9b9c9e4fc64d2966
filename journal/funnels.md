# Merging calls to etcd in a funnel

**The problem.** In [one cell of two-core machines](where-the-time-goes.md) a write to the log took 78 to 248 ms, and the leader was half full before anybody wrote.

## The queue

That leader spent 1.1 ms of its machine on a call, half in etcd and half in the tunnel, and it had 1.7 cores. A call costs that whatever it holds, since each starts a round with the
followers: a write has four messages to them and four back, a read two and two, and each message draws a bare TCP acknowledgement. So it could take some 1,500 calls a second.

29 servers each keep one write under way. That is a closed loop, in which a write takes 29 divided by the writes a second. With 1,000 reads a second, 410 writes were left, which gives 71 ms.
With no reads at all it would still be 20 to 40 ms, with the leader always full. To pace the servers only moves the wait in front of the write.

| option | on paper |
| --- | --- |
| fewer polls alone | 20 to 40 ms, as above |
| two groups on the same voters, with the leads apart | A follower costs half of what a leader does, so that gains a third. |
| cells of 15 | About 18 ms, for twice the voters. A busy database has half as many servers to choose its relays from. |
| reads at followers | Each still asks the leader for its index. Stale ones would need a judgement for each caller. |
| **merge the servers' calls on the leader's machine** | A server's call costs two packets and no round. The rounds' number no longer depends on the servers'. |

Our writes were already independent transactions within one, so merging them is concatenation. Reads become ranges in one transaction, which etcd confirms once.

## The rules

- **etcd judges all guards before it changes anything.** Two writes that each take what the other guards would both succeed. So a write joins a batch only if none before it changes a key that it guards or changes.
  One that has clashed three times is sent back, and goes to etcd itself. Otherwise 317 servers that set one key would take a round each.
- **A call holds up the next for 50 ms at most.** One that an election has dropped is not answered for seconds.
- **Writes that only delete go by themselves,** since a full group refuses any transaction with a put. So do those over 128 KB.
- **The leader is still found by asking etcd,** so an election is noticed as before. The caller names the group that it expects, and the funnel checks that on each of its own connections.
- **A funnel is given up only if its member answers and it does not,** after 230 ms. If a slow machine lost its funnel, it would be slower still. A write that was under way is then in doubt.
  The first version waited 30 ms after the member's answer, and on a machine with a load of 100 that failed dozens of takeovers. The wait now doubles each time that it is needed.
- It shares the supervisor's port, so no firewall changes. An older supervisor hangs up, and is done without.
