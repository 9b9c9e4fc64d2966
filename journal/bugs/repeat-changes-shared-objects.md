# Preparing a repeat changed what other threads were using

**Found by** an independent test of the fixes to the packages.

**How it showed.** A loss rewound another thread's file, took back its change to a model, and emptied a cache of connections, so that nothing was saved. Measuring a file overwrote lines with no conflict.

**Cause.** [An earlier fix](repeat-has-other-inputs.md) took whatever a function can reach for its own.

**Fix.** A loss puts back only the request that the function was handed, and takes away only what that call has loaded. A file, a queue or a cache has the function run under the lock.
A changed older object stops the repeat.

**Test.** `a_repeat_in_python_starts_from_the_same_inputs`.

**Cost.** More functions take the lock, even for a cache of pure results, and more conflicts reach the caller. Raising the conflict after a cache's miss was not taken, since harmless functions would fail.
Still open: a list that another thread shortens stops the repeat, and items taken from a nested dictionary are not noticed.
