/* Preloaded into every process of an isolated round, so that faults can single one out.
 * It is C because it must run inside etcd and Ceph too, before their own code. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define PIDS (1 << 22)

static int (*real_clock_gettime)(clockid_t, struct timespec *);
/* By how many seconds this process's wall clock is wrong: its slot in a file that the injector writes. */
static const volatile int32_t *skew;

__attribute__((constructor)) static void start(void) {
    /* nftables can match a socket's group but not its process, so each process becomes a group.
     * The kernel forgets the parent-death signal when the group changes. */
    int death_signal = 0;
    prctl(PR_GET_PDEATHSIG, &death_signal);
    if (setgid(getpid()) != 0) abort();
    prctl(PR_SET_PDEATHSIG, death_signal);

    /* A write over the file size limit should fail as on a full disk, not kill. */
    signal(SIGXFSZ, SIG_IGN);

    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    const char *path = getenv("PAGEFOLD_AUDIT_CLOCKS");
    int file = path ? open(path, O_RDONLY) : -1;
    if (file < 0) return;
    int32_t *skews = mmap(NULL, PIDS * sizeof *skews, PROT_READ, MAP_SHARED, file, 0);
    if (skews != MAP_FAILED) skew = skews + getpid();
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real_clock_gettime ? real_clock_gettime(clock, time) : syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && skew && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec += *skew;
    return result;
}
