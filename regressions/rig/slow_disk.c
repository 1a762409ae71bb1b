// For LD_PRELOAD. Delays a process's disk by the microseconds in the files that $SYNC_DELAY, $READ_DELAY, $SCAN_DELAY and $WRITE_DELAY name.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void delay(const char *variable) {
    char text[32] = {0};
    const char *path = getenv(variable);
    int file = path ? open(path, O_RDONLY | O_CLOEXEC) : -1;
    if (file < 0) return;
    syscall(SYS_read, file, text, sizeof text - 1);
    close(file);
    if (atol(text)) usleep(atol(text));
}

int fsync(int file) {
    delay("SYNC_DELAY");
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
    delay("SYNC_DELAY");
    return syscall(SYS_fdatasync, file);
}

ssize_t pread64(int file, void *into, size_t length, off64_t offset) {
    delay("READ_DELAY");
    return syscall(SYS_pread64, file, into, length, offset);
}

// A compaction reads its files in order, 32 KiB or more at a time. Sockets cannot seek.
ssize_t read(int file, void *into, size_t length) {
    if (length >= 32768 && lseek(file, 0, SEEK_CUR) >= 0) delay("SCAN_DELAY");
    return syscall(SYS_read, file, into, length);
}

ssize_t write(int file, const void *from, size_t length) {
    struct stat status;
    if (getenv("WRITE_DELAY") && file > STDERR_FILENO && !fstat(file, &status) && S_ISREG(status.st_mode)) delay("WRITE_DELAY");
    return syscall(SYS_write, file, from, length);
}
