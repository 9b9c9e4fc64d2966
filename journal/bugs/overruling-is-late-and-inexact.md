# A wrong clock was overruled late, inexactly, or by the dead

**Found by** independent tests of machines and of backups.

**How it showed.** An overruled server dated commits up to 4 s early. For 20 s after a restart of all, or after a long pause, it was not overruled.
And dead servers' last reports overruled a right date for a minute, in which an expired token was taken too.

**Cause.** The others' heartbeats were taken for the present, and were compared only every 10 s. The verdict lapsed after a minute. Any two reports
bore a date out.

**Fix.** An overruled server counts on from its last sound date while the heartbeats allow for that, and reads them every 50 ms for one beat to learn just
when they are made. Each sample is compared, and a starting server looks twice a second. A verdict stands until the clock steps. At a start, only a
server that takes a connection bears a date out.

**Tests.** `clocks/overruled_clock_misdates_commits`, `clocks/restart_does_not_overrule_wrong_clock` and `clocks/dead_reports_overrule_right_date`.

**Cost.** Up to 30 more reads of the members after a start, and 100 every five minutes while overruled. A start takes up to 0.3 s longer if a machine is off.
