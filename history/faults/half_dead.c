/* Preloaded into every node, so that its disk or its port can fail while its process runs on.
 *
 * A node is hurt while the folder HALF_DEAD has a file named for its process id. That file holds a
 * letter, a space, and the node's folder or port:
 *   e  reads, writes and syncs fail      r  writes and syncs fail      s  they never return
 *   p  connections that others have opened to the port carry nothing
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#define NEXT(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

/* Gives the fault's letter, or 0, and leaves the whole order in `order`. */
static char fault(char order[PATH_MAX]) {
    snprintf(order, PATH_MAX, "%s/%d", getenv("HALF_DEAD"), getpid());
    int file = open(order, O_RDONLY | O_CLOEXEC);
    if (file < 0) return 0;
    ssize_t length = read(file, order, PATH_MAX - 1);
    close(file);
    if (length < 3) return 0;
    order[length] = 0;
    return order[0];
}

static int disk_fails(int file, int is_write) {
    char order[PATH_MAX], link[64], path[PATH_MAX] = {0}, kind = fault(order);
    if (!kind || kind == 'p') return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, PATH_MAX - 2) < 0) return 0;
    if (strncmp(strcat(path, "/"), order + 2, strlen(order + 2))) return 0;
    while ((kind = fault(order)) == 's') usleep(100000);
    if (kind == 'e') return errno = EIO;
    if (kind == 'r' && is_write) return errno = EROFS;
    return 0;
}

int fsync(int file) { return disk_fails(file, 1) ? -1 : NEXT(fsync)(file); }

int fdatasync(int file) { return disk_fails(file, 1) ? -1 : NEXT(fdatasync)(file); }

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    return disk_fails(file, 1) ? -1 : NEXT(pwrite64)(file, bytes, count, at);
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t at) {
    return disk_fails(file, 0) ? -1 : NEXT(pread64)(file, bytes, count, at);
}

ssize_t recv(int socket, void *bytes, size_t count, int flags) {
    char order[PATH_MAX];
    struct sockaddr_in own;
    socklen_t size = sizeof own;
    if (fault(order) == 'p' && !getsockname(socket, (struct sockaddr *)&own, &size) &&
        ntohs(own.sin_port) == atoi(order + 2)) {
        errno = ECONNRESET;
        return -1;
    }
    return NEXT(recv)(socket, bytes, count, flags);
}
