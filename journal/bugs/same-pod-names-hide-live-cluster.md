# `recover` missed a live cluster whose servers had the same names

- **Found by** an independent tester (`same_pod_names_hide_live_cluster`).
- **How it showed.** A second site had the first one's host name and address, as the chart gives them. The first was running, without its pack store. A bare `recover` in the second asked nothing, and both took commits.
- **Cause.** A server that started deleted every contact with its host name and address, as that of its predecessor.
- **Fix.** It deletes one only if that has its own cluster's secret, or was left in the same boot and network namespace, where two servers can't have one address.
- **Test.** `regions/same_pod_names_hide_live_cluster`.
- **Cost.** A server that crashed, lost its commit store and has rebooted or got a new pod can't be told from a twin. `recover` then asks for the word, as the manual always said. Until `recover --release` its contact stays, so a server that starts without a peer first asks through the pack store for 7 s.
