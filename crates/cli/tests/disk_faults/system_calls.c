// Preloaded into a storage node. A fault is active while its file exists in FAULT_DIRECTORY.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_active(const char *fault) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", FAULT_DIRECTORY, fault);
    return access(path, F_OK) == 0;
}

static int is_wal_segment(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    const char *name = readlink(link, path, sizeof path - 1) > 0 ? strrchr(path, '/') : NULL;
    return name && strncmp(name, "/wal-", 5) == 0 && strncmp(name, "/wal-root", 9) != 0;
}

int fdatasync(int descriptor) {
    while (is_active("block-wal-fsync") && is_wal_segment(descriptor)) usleep(1000);
    return syscall(SYS_fdatasync, descriptor);
}

int fsync(int descriptor) {
    struct stat status;
    if (is_active("fail-directory-fsync") && fstat(descriptor, &status) == 0 && S_ISDIR(status.st_mode)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fsync, descriptor);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    if (is_active("fail-wal-reads") && is_wal_segment(descriptor)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
