// Keeps one core partly busy: contend NICE POLICY SLICE_US BUSY_US SLEEP_US YIELD_US.
// POLICY is that of sched_setattr. With YIELD_US above 0 it calls sched_yield that often.
#include <sched.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long get_time_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

int main(int count, char **arguments) {
    struct { uint32_t size, policy; uint64_t flags; int32_t nice; uint32_t priority; uint64_t runtime, deadline, period; }
        attributes = {48, atoi(arguments[2]), 0, atoi(arguments[1]), 0, 1000ul * atoi(arguments[3]), 0, 0};
    long busy_us = atol(arguments[4]), sleep_us = atol(arguments[5]), yield_us = atol(arguments[6]);
    if (syscall(SYS_sched_setattr, 0, &attributes, 0)) return 1;
    prctl(PR_SET_TIMERSLACK, 1000);
    srand(getpid());
    for (;;) {
        long start = get_time_us(), last_yield = start, end = start + rand() % (2 * busy_us);
        for (long now = start; now < end; now = get_time_us()) {
            for (volatile int index = 0; index < 2000; index++) {}
            if (yield_us && now - last_yield >= yield_us) { sched_yield(); last_yield = now; }
        }
        usleep(rand() % (2 * sleep_us));
    }
}
