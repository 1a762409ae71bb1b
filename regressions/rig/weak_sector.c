/* One block of one file fails so many reads, and then reads well. */
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The rig defines these. Without them, nothing fails. */
#ifndef FAILURES
enum { DEVICE = 0, INODE = 0, BLOCK = 0, FAILURES = 0 };
#endif

enum { START = BLOCK * 4096, END = START + 4096 };
static int failures = FAILURES;

/* As from a disk, a read that reaches the sector is short, and one that begins in it fails. */
static int fails(int file, off64_t offset, size_t *length) {
    struct stat it;
    if (!failures || fstat(file, &it) || it.st_dev != DEVICE || it.st_ino != INODE || offset >= END) return 0;
    if (offset >= START) return failures--, errno = EIO, 1;
    if (offset + *length > START) *length = START - offset;
    return 0;
}

ssize_t read(int file, void *into, size_t length) {
    return fails(file, lseek(file, 0, SEEK_CUR), &length) ? -1 : syscall(SYS_read, file, into, length);
}

ssize_t pread64(int file, void *into, size_t length, off64_t offset) {
    return fails(file, offset, &length) ? -1 : syscall(SYS_pread64, file, into, length, offset);
}
