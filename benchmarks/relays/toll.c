/* Preloaded, it makes a process pay for its network in processor time, as on a small machine whose packets go through a tunnel.
 *
 * The prices add up to the 270 µs a transaction that were measured on 500 such machines. How they divide between calls and
 * bytes is a guess. Rust's sockets use only these four calls.
 *
 * It counts the calls and bytes of each direction in the file that TOLL_COUNTS names. With TOLL_FREE it only counts. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

static const long NANOS_A_CALL = 35000, NANOS_A_BYTE = 7;

enum Direction { OUT, IN };
static struct { _Atomic long calls, bytes; } *counts;
static int is_free;

__attribute__((constructor)) static void map_counts(void) {
  int file = open(getenv("TOLL_COUNTS"), O_RDWR | O_CREAT, 0644);
  if (ftruncate(file, 2 * sizeof *counts)) abort();
  counts = mmap(0, 2 * sizeof *counts, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
  is_free = getenv("TOLL_FREE") != 0;
}

/* By the thread's own clock, so that waiting for the core pays nothing. */
static long nanos_run(void) {
  struct timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static ssize_t pay_for(enum Direction direction, ssize_t bytes) {
  if (bytes > 0) {
    counts[direction].calls++;
    counts[direction].bytes += bytes;
    if (is_free) return bytes;
    long paid_at = nanos_run() + NANOS_A_CALL + NANOS_A_BYTE * bytes;
    while (nanos_run() < paid_at) {}
  }
  return bytes;
}

#define NEXT(name)               \
  static __typeof__(name) *next; \
  if (!next) next = dlsym(RTLD_NEXT, #name)

ssize_t send(int fd, const void *bytes, size_t length, int flags) {
  NEXT(send);
  return pay_for(OUT, next(fd, bytes, length, flags));
}

ssize_t recv(int fd, void *bytes, size_t length, int flags) {
  NEXT(recv);
  return pay_for(IN, next(fd, bytes, length, flags));
}

ssize_t sendmsg(int fd, const struct msghdr *message, int flags) {
  NEXT(sendmsg);
  return pay_for(OUT, next(fd, message, flags));
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
  NEXT(writev);
  struct stat status;
  ssize_t written = next(fd, parts, count);
  return written > 0 && !fstat(fd, &status) && S_ISSOCK(status.st_mode) ? pay_for(OUT, written) : written;
}
