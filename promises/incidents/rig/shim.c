// For LD_PRELOAD. Shifts the wall clock by CLOCK_SHIFT_S, and by the seconds that CLOCK_JUMP_FILE holds as a long.
// Delays each sync by the milliseconds in SYNC_DELAY_FILE, or fails it if they are negative.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { STEP_MS = 20 };

static long shift_s;
static const volatile long *jump_s;
static int (*real_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void set_up(void) {
    const char *shift = getenv("CLOCK_SHIFT_S");
    shift_s = shift ? atol(shift) : 0;
    const char *jump = getenv("CLOCK_JUMP_FILE");
    if (jump) jump_s = mmap(NULL, sizeof(long), PROT_READ, MAP_SHARED, open(jump, O_RDONLY), 0);
    real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real_clock) set_up();
    int result = real_clock(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += shift_s + (jump_s ? *jump_s : 0);
    return result;
}

static long delay_ms(void) {
    const char *path = getenv("SYNC_DELAY_FILE");
    FILE *file = path ? fopen(path, "r") : NULL;
    long ms = 0;
    if (!file) return 0;
    if (fscanf(file, "%ld", &ms) != 1) ms = 0;
    fclose(file);
    return ms;
}

// The file is read again at each step, so that a hung sync returns when its disk recovers.
static int slowly(long call, int fd) {
    if (delay_ms() < 0) {
        errno = EIO;
        return -1;
    }
    for (long waited = 0; waited < delay_ms(); waited += STEP_MS) usleep(STEP_MS * 1000);
    return syscall(call, fd);
}

int fsync(int fd) { return slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
