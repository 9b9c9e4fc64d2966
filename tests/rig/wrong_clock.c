// Adds the seconds in the file SHIFT to the date. Once the file BOOT exists, it stands for the kernel's id of this boot.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int (*real)(clockid_t, struct timespec *);
static volatile long long *shift;

__attribute__((constructor)) static void start(void) {
    int file = open(SHIFT, O_RDONLY);
    shift = mmap(0, sizeof *shift, PROT_READ, MAP_SHARED, file, 0);
    close(file);
    real = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!real) start();
    int failed = real(clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += *shift;
    return failed;
}

int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    int mode = va_arg(more, int);
    va_end(more);
    return syscall(SYS_openat, AT_FDCWD, strstr(path, "/random/boot_id") && !access(BOOT, F_OK) ? BOOT : path, flags, mode);
}
