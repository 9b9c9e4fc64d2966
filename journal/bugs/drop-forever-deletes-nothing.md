# `drop --forever` said "Dropped for good" and deleted nothing

**How it showed.** `drop shop`, and within 10 s `drop shop --forever --yes`, while the last owner died. The command succeeded, but `undrop` brought every row back.

**Found by** an independent check of the promises, on bd96986. 0f4ad6b has it too.

**Cause.** A server remembers for 10 s where a name led. The request to the remembered owner was lost, and "not found" after a lost request is taken for that request's work. So the command
never looked among the dropped. A plain `drop` could likewise miss a database that had just been given the name.

**Fix.** A drop looks the name up afresh (`Remote::open_afresh`).

**Test.** `a_drop_whose_request_is_lost_takes_no_credit_for_an_earlier_drop`.

**Cost.** A drop's look-up is never answered from memory.
