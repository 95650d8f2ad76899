// Preloaded into a storage node. A fault is active while its file exists in FAULT_DIRECTORY.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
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
    while (is_active("block-reads")) usleep(1000);
    if (is_active("fail-wal-reads") && is_wal_segment(descriptor)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}

static int is_directory_of_node_0(int directory) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", directory);
    const char *name = readlink(link, path, sizeof path - 1) > 0 ? strrchr(path, '/') : NULL;
    return name && strcmp(name, "/node-0") == 0;
}

// The fault "inode-NAME" damages the inode of node 0's file NAME. As on ext4, the name is still listed.
static int has_damaged_inode(int directory, const char *name) {
    char fault[512];
    snprintf(fault, sizeof fault, "inode-%s", name);
    if (!is_directory_of_node_0(directory) || !is_active(fault)) return 0;
    errno = EUCLEAN;
    return 1;
}

int openat(int directory, const char *name, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = flags & O_CREAT ? va_arg(arguments, int) : 0;
    va_end(arguments);
    if (strncmp(name, "segment-", 8) == 0 && is_directory_of_node_0(directory) && is_active("fail-segment-opens")) {
        errno = EMFILE;
        return -1;
    }
    return has_damaged_inode(directory, name) ? -1 : syscall(SYS_openat, directory, name, flags, mode);
}

int renameat(int from_directory, const char *from, int to_directory, const char *to) {
    if (has_damaged_inode(from_directory, from) || has_damaged_inode(to_directory, to)) return -1;
    return syscall(SYS_renameat2, from_directory, from, to_directory, to, 0);
}

int unlinkat(int directory, const char *name, int flags) {
    return has_damaged_inode(directory, name) ? -1 : syscall(SYS_unlinkat, directory, name, flags);
}
