# A drop whose outcome was unknown was carried out after its caller had looked

**Found by** an independent tester: `gateway/unknown_drop_comes_later`.

**How it showed.** A link stalled as the drop was sent. The caller got `SQLITE_IOERR_FSYNC`, found the database and wrote to it. The link then delivered, and the database was gone.

**Cause.** Only commits expired.

**Fix.** [Every change expires](../changes-expire.md).

**Test.** `tenants/late_changes_do_nothing` and `tenants/late_write_to_etcd_gives_no_name`, which fail on 0.2.0.

**Cost.** A command that has had no answer may fail up to one timeout later. Each change looks its name up afresh. The gateway takes a minute to report a child that was killed.
