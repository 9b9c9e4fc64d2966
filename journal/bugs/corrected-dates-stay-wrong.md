# Servers kept a wrong date after all machines were put right

- **Found by** the test suite. `clocks/count_begun_ahead_leaps_with_date` failed its set-up once, and often took a minute longer than it should.
- **How it showed.** Three machines were 40 days ahead, and were put right together. In one run of four, a server still said a minute later that no other was up, and refused every `move`.
  In another, a hold of an hour was given 40 days more.
- **Cause.** A step is overruled until the others' new reports bear it out. Meanwhile those look 40 days old, and a server deletes any report that is older than an hour, its own too.
  Two such servers each deleted their reports as soon as they had made them, so neither heard the two machines that it takes to change its mind.
- **Fix.** A report is deleted only if it is old by both the agreed date and the machine's own.
- **Test.** `servers_whose_dates_are_all_put_right_at_once_go_on_hearing_each_other`, which fails at the first deleted report without the fix.
  The script's moves then succeeded at once in 8 runs of 8.
- **Cost.** A server whose own date is behind leaves a dead one's report to the others.
