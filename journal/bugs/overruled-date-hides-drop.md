# An overruled date hid a drop from the change feed

**Found by** an independent test of the tools for tenants.

**How it showed.** A drop through a server whose date was two days behind never reached `changes`, nor `log --cluster --since`.

**Cause.** The cluster's log went by the machine's own date.

**Fix.** It goes by the trusted date, as commits do.

**Tests.** `clocks/overruled_date_hides_drop_from_feed`.

**Cost.** None.
