# A new process gave up after 2 s if the first server that it tried was down

**Found by** a run of the test suite on a loaded machine, on 63a92c4. `a_machine_is_replaced_and_all_lose_power…` failed once. Its cause was read from the message, which named the dead server.

**How it showed.** One machine of three had just died. `pagefold status` said "no server answers", though two did. An open in a new process could fail in the same way.

**Cause.** A process that has never reached its cluster takes a refused connection for a wrong address, and cuts its timeout to 2 s. The cut stayed when another server then
answered probes, or asked it to wait, but needed longer for the request.

**Fix.** The first frame from any server gives the operation its full time again.

**Test.** `a_new_process_that_first_tries_a_dead_server_waits_for_one_that_is_slow`.

**Cost.** None where no server answers. If one does but can't serve, a new process waits out `PAGEFOLD_TIMEOUT`, as it did when it happened to try that one first.
