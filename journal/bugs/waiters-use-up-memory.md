# Waiters and idle connections used up the memory that a holder needed

**Found by** outside readers of 0f4ad6b.

**How it showed.** `server/waiters_cost_returning_its_row` and `server/waiters_cost_holder_its_lock`: some 2,300 waiting writers had all of a tenant's
memory, and the server hung up on the one that they waited for. `server/idle_sockets_use_up_memory`: 490 idle processes had it all.
`security/revoked_or_read_token_shuts_out_writers`: so could a read token.

**Cause.** A waiter was charged for an answer that did not exist yet. A connection kept the buffer of its largest message. Everybody of one scope drew
on one budget, and a connection whose buffer could not grow was closed.

**Fix.** One budget, with rules for who may have which part (`server/budget.rs`).
- A request for a turn is charged for its answer when that is put together. A buffer shrinks as soon as its message is over.
- Requests that wait for other writers may have half of a tenant's memory. Beyond that a newcomer is told to try again.
- Read tokens may have half too, and have a throttle of their own.
- An eighth is a reserve for holders of reservations, and for answers that are due.
- A writer's connection is not closed because a message finds no room. The message is passed over, and refused.
- A new connection that finds no room keeps its place among the strangers, so that a holder can come back after a reset.
- A set of pages is charged at its size, and not at 16 bytes a page. That had refused for good any transaction that read 33 million pages.

**Test.** In `tests/tests/security/lines.rs`: `a_writer_that_waits_is_not_charged_for_its_answer`,
`commits_that_wait_leave_their_tenant_room_for_its_other_databases`, `the_holder_of_a_lock_commits_though_its_tenant_has_no_memory_left`,
`an_idle_connection_gives_back_the_buffer_of_its_largest_message`, `a_read_token_leaves_room_for_writers` and
`a_transaction_may_have_read_any_number_of_pages`. Also
`a_holder_can_come_back_though_its_tenant_has_no_memory_left`.

**Cost.** Those without a lock have 448 MB and no longer 512, and a scope's read tokens 224 MB. The server allocates a buffer for each message of over
16 KB. Not measured.
