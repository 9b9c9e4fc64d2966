# Other releases of etcd and Ceph, names and certificates

**The problem.** Only Debian 12's etcd and Ceph had been tried, by IPv4 address. On Debian 13 no gateway started.

## Releases

Debian 13 and Debian's testing suite were each installed in a folder with `debootstrap`, and the 52 tests of `cluster/tests/rejoin` were run
there. All passed on both, with these changes:

| release | what was wrong | cure |
| --- | --- | --- |
| Ceph 18.2.7, 20.2.4 | Debian's `osd_class_dir` is relative, so OSDs found no classes. | Ask `ceph-conf` for it at each start, and make it absolute. |
| Ceph 20.2.4 | A new cluster allows only `aes256k` keys, so every command was denied. | Allow AES too, if `monmaptool` has that flag. |
| Ceph 20.2.4 | `osd_pg_stat_report_interval_max` has a new name. | Set both. |

Deriving `aes256k` keys from the secret would be better. But a machine with empty disks can't know which kind its cell was founded with,
so that needs a way to change keys, which we lack.

One cluster was also stopped and started under each of the three in turn, and kept its data. That took `ceph osd require-osd-release`
in between, of which `doctor` now reminds. etcd 3.6 and 3.7, and Ceph 17 and 19, could not be installed, and are accepted untested.

## Names

| option | verdict |
| --- | --- |
| give names to etcd and Ceph | Monitors are known only by address, and etcd's peers would wait for the resolver at each reconnection. |
| look up every machine at the start | A thousand look-ups, and one missing name would stop a supervisor in another cell. |
| **look up the own cell at the start, and the rest when needed** | Chosen. The answers are kept on disk, for a start with the resolver down. |

Within a process a name keeps its last addresses, and is looked up again on a thread of its own. With each look-up slowed to 3 s, a
commit just after a restart of etcd took 0.07 s. Before, a look-up of 1 s cut the server off.

## Certificates

One verifier (`access/src/authorities.rs`) serves the extension, etcd and S3. It reads its file at each handshake, which needs neither a
thread nor a lock, so it survives `fork`. It also accepts a certificate that is marked as an authority's, as `openssl req -x509` makes
them, if that very certificate is trusted. Whoever has its key could sign any other, so refusing it protected nothing.

## An independent check

- **The verifier of certificates** refuses a forged, expired or unauthorized link of a chain, and a certificate for clients or for no name. But for S3 it believed an authority for ever that had left its file, and for any peer
  the first authorities came back whenever the file could not be read. It now goes by the last good reading, and resumes no session with S3.
- **Writes in halves, etcd's room, the S3 transport and retirement** were read, and no fault was found. Each write keeps its own guards, and a failure after the first half counts as an unknown outcome.
- `doctor` named the limits, the quota and the missing compaction of an etcd with default settings.
- A function that is not declared deterministic was never called twice for a lone statement, whether through a default, a view, a check, a cascade or a built-in's name.
- conda-forge had no etcd after 3.4.16, so 3.6 and 3.7 are still untested.
