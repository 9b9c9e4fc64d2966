# The console showed and saved misleading answers

**Found by** an independent test of the console.

**How it showed.** It called a stopped cluster well while a filter had the focus, and said "Nothing differs" of the oldest kept commit. Its CSV lacked the kind
of change, and cut values and digests. It followed the wrong row for a null key. Its filter missed `Émile`, a time that it showed opened the version before, and
no screen had a whole long value. An outage needed a reload, and wide tables skipped rows.

**Cause.** Saving, filtering and following worked on what was drawn, or on SQLite's text, and not on the values. A refresh was dropped under the focus.

**Fix.** A cell keeps its kind and its whole value, which `values.js` shows and saves. The filter matches what is shown. A row with a null in its key is
followed as `rowid=7`. Figures are taken down once the next are 5 s late, and every error offers to try again.

**Test.** `what_it_shows_and_saves_is_whole_and_true` and `it_says_when_the_cluster_is_out_and_recovers`, in Chromium.

**Cost.** An answer has up to 8 MB of long values. Past that, or with rows left out, Compare refuses to save.
