# A date that is a little ahead refuses the oldest part of the window

**Found by** the clock scenario of an independent tester of the promises, on be8351f.

**How it showed.** One of three machines' dates was 50 s ahead, which is too little to be overruled. Under a window of 40 s its server refused versions
that were younger than that as expired. They opened again once the date was right. Nothing was deleted.

**Cause.** A refusal can be undone, so the window goes by the date, up to five minutes past the time that collection believes. Otherwise a lone server's restart would reopen
times that had expired.

**Still open.** `backups/fast_clock_refuses_window` shows it. No fix was tried: it would give up that rule for restarts.
