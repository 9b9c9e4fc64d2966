/* Passes packets between two TUN devices, as the tunnel of a small machine does: late, and at a price in processor time.
 *
 *     tunnel INSIDE OUTSIDE MICROSECONDS
 *
 * The first two are open descriptors, and the last is half a round trip. The price is what an idle cell's leader paid on
 * such machines. How it divides between packets and bytes is a guess. */
#define _GNU_SOURCE
#include <poll.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { NANOS_A_PACKET = 45000, NANOS_A_BYTE = 7, MOST_HELD = 4096, LARGEST = 65536 };
/* Where an IPv4 packet has the third byte of its source, and of its destination. That is 1 for a machine behind a tunnel. */
enum { SOURCE_NET = 14, DESTINATION_NET = 18 };

struct way { int from, to; };
static long delay;

static long nanos(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void *carry(void *argument) {
  struct way *way = argument;
  struct { long due, length; char *bytes; } held[MOST_HELD];
  char bytes[LARGEST];
  for (size_t first = 0, end = 0;;) {
    long wait = first == end ? 999999999 : held[first % MOST_HELD].due - nanos(CLOCK_MONOTONIC);
    if (wait <= 0) {
      (void)!write(way->to, held[first % MOST_HELD].bytes, held[first % MOST_HELD].length);
      free(held[first++ % MOST_HELD].bytes);
      continue;
    }
    struct pollfd device = {way->from, end - first < MOST_HELD ? POLLIN : 0, 0};
    long length = ppoll(&device, 1, &(struct timespec){0, wait}, NULL) > 0 ? read(way->from, bytes, LARGEST) : 0;
    if (length <= DESTINATION_NET) continue;
    long paid_at = nanos(CLOCK_THREAD_CPUTIME_ID) + NANOS_A_PACKET + NANOS_A_BYTE * length;
    while (nanos(CLOCK_THREAD_CPUTIME_ID) < paid_at) {}
    held[end % MOST_HELD].due = nanos(CLOCK_MONOTONIC) + (bytes[SOURCE_NET] == bytes[DESTINATION_NET] ? delay / 2 : delay);
    held[end % MOST_HELD].length = length;
    held[end++ % MOST_HELD].bytes = memcpy(malloc(length), bytes, length);
  }
}

int main(int count, char **words) {
  if (count != 4) return 2;
  struct way out = {atoi(words[1]), atoi(words[2])}, in = {out.to, out.from};
  delay = atol(words[3]) * 1000;
  pthread_t thread;
  pthread_create(&thread, NULL, carry, &out);
  carry(&in);
}
