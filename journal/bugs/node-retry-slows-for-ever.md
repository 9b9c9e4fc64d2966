# In Node, a job that scheduled its own next run grew slower each time

**Found by** outside readers of 0f4ad6b.

**How it showed.** `programs/node_retry_slows_for_ever`: after 2,000 runs an empty one took 60 ms.

**Cause.** Each attempt kept the one that had scheduled it, though that was over, and the chain was copied for every statement and timer.

**Fix.** Attempts hold no links. The running code has a list of them, and a new attempt leaves out those that are over.

**Test.** In `tests/tests/clients/package.js`: "a job that schedules its own next run can go on for ever".

**Cost.** None.
