// For LD_PRELOAD. While the file that $THIN_WHILE names exists, writes of over 4 MB go at 5 MB a second.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int file, const void *from, size_t length, off64_t offset) {
    if (length > 4000000 && !access(getenv("THIN_WHILE"), F_OK)) usleep(length / 5);
    return syscall(SYS_pwrite64, file, from, length, offset);
}
