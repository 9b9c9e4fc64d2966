# A purge overlooked two caches, and waited for one that did not exist

**Found by** an independent test of the operator's tools, and the second by reading.

| how it showed | cause | fix |
| --- | --- | --- |
| A server that was only paused during `--forget-stopped-servers` was not asked once it had stopped. | It put its cache on record every ten minutes. | It looks for that record with each report, and before it leaves. If it was forgotten, it also tidies its whole cache. |
| A spare that started between a purge's list and its calls answered for the old disk. | Only the list told the two apart. | A server that is called refuses while another cache is on record at its address. |
| Every purge failed after a folder or a host was renamed. | Those names were the cache's identity. | `cache.place`, beside the cache, keeps the identity for as long as the folder is the same one, and either the address or the names are. |

**Not chosen.** A random id in the folder would be shared by the clones of a disk. So a disk that comes back with another address and other names still needs `--forget-stopped-servers`.

**Tests.** In tests/scenarios/erasure: `purge_overlooks_server_that_was_silent`, `spare_starts_during_purge` and `renamed_cache_fails_every_purge`.

**Cost.** A server with a cache reads one more key with each report.
