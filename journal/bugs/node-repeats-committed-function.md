# Node repeated a function that had saved something elsewhere

**Found by** a review of the manual, and reproduced by an independent test.

**How it showed.** 200 sales saved 211 charges in a second database. A function for Knex that read a request's stream found it empty in its repeat.

**Cause.** Only `noteEffects()` kept a function from being repeated.

**Fix.** A write on another connection is an effect, so the function first begins again under the lock. On a second connection to the same database that would wait for
itself, so there the function is only not repeated. Reading a stream that the function has not made is an effect too. A function can't send `COMMIT`, or write once its transaction has ended.

**Test.** `in_node_a_caller_is_told_what_was_saved`.

**Cost.** Such functions take turns.

Counting the process's commits, as Python does, would blame a function for other requests' commits while it awaits. Writes by a worker or a child process are not seen.
