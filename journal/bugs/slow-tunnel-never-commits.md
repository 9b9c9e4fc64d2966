# A commit never got through a slow tunnel

**Found by** an independent test of failover, on 5645dc8.

**How it showed.** Through a forwarder of 1 Mbit/s, a commit of 0.8 MB was begun again every 5 s.

**Cause.** The client's probes wait behind its request, and a server said nothing while it read one.

**Fix.** A server gives a sign of life every 100 ms for as long as a request's bytes keep coming.

**Test.** `a_commit_takes_as_long_as_a_slow_tunnel_needs`.

**Cost.** Ten small frames a second during such a request.
