# Nothing checks that a function is repeatable (open)

**Found by** an independent test of the packages.

**How it showed.** A function that was declared repeatable popped its input, and its repeat saved an empty value (`packages/repeatable_function_uses_input_up`).

**What was tried.** [Looking at all that it can reach](../functions-run-once.md) failed three times. So a small trial on a local database compared two calls' statements instead, up to their first read, after which they may rightly differ.

| the function saves | wanted | the check |
| --- | --- | --- |
| a popped value | refuse | refuses |
| a new UUID, or the time | accept | **refuses** |
| a popped value, after a read | refuse | **accepts** |

**Why nothing can work.** A new id and a stream's next chunk both reach us as a value that differs. A function that finds its list empty sends what one does that finds the seat taken. Only its author knows which it is.
The one safe course is never to repeat, and that is the default.
