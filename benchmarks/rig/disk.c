/* Preloaded into a node, to give it slow disks of its own. disk.py sets and reads their panel.
 *
 * Each disk is a folder whose path is RIG_DISK and a number. A read or write there is done for real,
 * and then waits its turn at that disk's rate, whether or not the page cache served it. Those of the
 * catalog wait only while the disks are stalled: behind whole bricks at this rate, a commit would wait
 * far longer than on a real disk.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000ull
#define MOST_DISKS 64
#define UNPACED (-1)

static struct {
    _Atomic uint64_t rate, is_stalled, read, read_directly, written;
} *panel;
static const char *disk;

__attribute__((constructor)) static void open_panel(void) {
    int file = open(getenv("RIG_PANEL"), O_RDWR);
    panel = mmap(NULL, sizeof *panel, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (panel == MAP_FAILED) {
        perror("RIG_PANEL");
        _exit(1);
    }
    close(file);
    disk = getenv("RIG_DISK");
}

/* Waits out a stall if the file is on a disk. Gives that disk's number, or UNPACED. */
static int admit(int file) {
    char link[32], path[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    ssize_t length = disk ? readlink(link, path, sizeof path - 1) : -1;
    if (length < 0) return UNPACED;
    path[length] = 0;
    if (strncmp(path, disk, strlen(disk))) return UNPACED;
    const char *rest = path + strlen(disk);
    while (panel->is_stalled) usleep(10000);
    return strstr(rest, "/catalog/") ? UNPACED : atoi(rest) % MOST_DISKS;
}

static uint64_t nanoseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * SECOND + now.tv_nsec;
}

/* A disk serves one call at a time, and saves up nothing while it is idle. */
static void wait_turn(int number, uint64_t asked_at, uint64_t bytes) {
    static pthread_mutex_t queue = PTHREAD_MUTEX_INITIALIZER;
    static uint64_t free_at[MOST_DISKS];
    uint64_t rate = panel->rate;
    if (!rate) return;
    pthread_mutex_lock(&queue);
    if (free_at[number] < asked_at) free_at[number] = asked_at;
    free_at[number] += bytes * SECOND / rate;
    struct timespec done = {free_at[number] / SECOND, free_at[number] % SECOND};
    pthread_mutex_unlock(&queue);
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &done, NULL) == EINTR) continue;
}

static void count_read(int file, uint64_t bytes) {
    panel->read += bytes;
    if (fcntl(file, F_GETFL) & O_DIRECT) panel->read_directly += bytes;
}

static void count_write(int file, uint64_t bytes) { panel->written += bytes; }

#define NEXT(name)                                 \
    ({                                             \
        static __typeof__(name) *_Atomic next;     \
        if (!next) next = dlsym(RTLD_NEXT, #name); \
        next;                                      \
    })

#define PACE(name, count, ...)                          \
    {                                                   \
        int number = admit(file);                       \
        uint64_t asked_at = nanoseconds();              \
        ssize_t bytes = NEXT(name)(file, __VA_ARGS__);  \
        if (number != UNPACED && bytes > 0) {           \
            count(file, bytes);                         \
            wait_turn(number, asked_at, bytes);         \
        }                                               \
        return bytes;                                   \
    }

typedef const struct iovec *Parts;

ssize_t read(int file, void *to, size_t size) PACE(read, count_read, to, size)
ssize_t pread64(int file, void *to, size_t size, off64_t at) PACE(pread64, count_read, to, size, at)
ssize_t readv(int file, Parts to, int size) PACE(readv, count_read, to, size)
ssize_t preadv(int file, Parts to, int size, off_t at) PACE(preadv, count_read, to, size, at)
ssize_t preadv2(int file, Parts to, int size, off_t at, int flags) PACE(preadv2, count_read, to, size, at, flags)
ssize_t write(int file, const void *from, size_t size) PACE(write, count_write, from, size)
ssize_t pwrite64(int file, const void *from, size_t size, off64_t at) PACE(pwrite64, count_write, from, size, at)
ssize_t writev(int file, Parts from, int size) PACE(writev, count_write, from, size)
ssize_t pwritev(int file, Parts from, int size, off_t at) PACE(pwritev, count_write, from, size, at)

int fsync(int file) {
    admit(file);
    return NEXT(fsync)(file);
}

int fdatasync(int file) {
    admit(file);
    return NEXT(fdatasync)(file);
}
