/** The path of libpagefold.so, for other bindings. */
export const extension: string;

/**
 * Loads the extension into better-sqlite3. Call it before any database is opened.
 * `files` and `writers` stand for PAGEFOLD_FILES and PAGEFOLD_WRITERS.
 * It throws if an earlier call had other files, or if a worker, or a program that has replaced `process.env`, gives settings that the process does not have.
 */
export function load(options?: { files?: string; writers?: "one" | "many" }): void;

/** Whether nothing was saved and trying again may work, even if an ORM has wrapped the error. */
export function isBusy(error: unknown): boolean;

/**
 * Wraps a request's handler, or any other function, to run it again if it fails after a busy error. That goes on
 * for `timeout` milliseconds, and only while it has committed nothing and sent no response.
 * With `writers: "many"`, the transactions that it begins after its first commit take the exclusive lock, so that it is not left half done.
 * As a handler for Express it gives its error to `next`.
 */
export function retry<A extends unknown[], R>(
  work: (...args: A) => R,
  options?: { timeout?: number },
): (...args: A) => Promise<Awaited<R>>;

/**
 * Keeps the function that is under way from being run again. Call it before an effect outside the database.
 * In a transaction that could still lose it throws a busy error instead, and `retry` begins again under the lock.
 */
export function noteEffects(): void;
