/* Preloaded, it makes a process pay for its network in processor time, as on a small machine whose packets go through a tunnel.
 *
 * The prices add up to the 270 µs a transaction that were measured on 500 such machines. How they divide between calls and
 * bytes is a guess. Rust's sockets use only these four calls. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>

static const long NANOS_A_CALL = 35000, NANOS_A_BYTE = 7;

/* By the thread's own clock, so that waiting for the core pays nothing. */
static long nanos_run(void) {
  struct timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static ssize_t pay_for(ssize_t bytes) {
  if (bytes > 0) {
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
  return pay_for(next(fd, bytes, length, flags));
}

ssize_t recv(int fd, void *bytes, size_t length, int flags) {
  NEXT(recv);
  return pay_for(next(fd, bytes, length, flags));
}

ssize_t sendmsg(int fd, const struct msghdr *message, int flags) {
  NEXT(sendmsg);
  return pay_for(next(fd, message, flags));
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
  NEXT(writev);
  struct stat status;
  ssize_t written = next(fd, parts, count);
  return written > 0 && !fstat(fd, &status) && S_ISSOCK(status.st_mode) ? pay_for(written) : written;
}
