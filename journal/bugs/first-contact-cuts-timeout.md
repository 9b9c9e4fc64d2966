# A new process gave up after 2 s if the first server that it tried was down

**Found by** a run of the test suite on a loaded machine, on 63a92c4. `a_machine_is_replaced_and_all_lose_power…` failed once. Its cause was read from the message, which named the dead server.

**How it showed.** One machine of three had just died. `pagefold status` said "no server answers", though two did. An open in a new process could fail in the same way.

**Cause.** A process that has never reached its cluster takes a refused connection for a wrong address, and cuts its timeout to 2 s. The cut stayed when another server then
answered probes, or asked it to wait, but needed longer for the request.

**Fix.** The first frame from any server gives the operation its full time again.

An independent tester of that fix found that a new process could still give up without trying a live server, if a dead one's name took 3 s to fail: 7 of 12 opens did.
So the timeout is now cut only once every server in the URL has failed.

**Test.** `a_new_process_that_first_tries_a_dead_server_waits_for_one_that_is_slow` and `a_new_process_does_not_give_up_before_it_has_tried_every_server`.

**Cost.** A wrong URL is reported after one try of each of its servers, and 2 s more. If one answers but can't serve, a new process waits out `PAGEFOLD_TIMEOUT`, as it did when it happened to try that one first.
