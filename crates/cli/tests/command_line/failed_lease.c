// A preloaded library under which F_SETLEASE fails with the number in LEASE_ERRNO.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>

int fcntl(int descriptor, int command, ...) {
    if (command == F_SETLEASE) {
        errno = atoi(getenv("LEASE_ERRNO"));
        return -1;
    }
    va_list arguments;
    va_start(arguments, command);
    void *argument = va_arg(arguments, void *);
    va_end(arguments);
    int (*next)(int, int, ...) = dlsym(RTLD_NEXT, "fcntl");
    return next(descriptor, command, argument);
}
