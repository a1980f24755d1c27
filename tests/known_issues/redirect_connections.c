// Preloaded into an analyst's process. Sends its connections for 127.0.0.1 to 127.0.0.2.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netinet/in.h>

int connect(int descriptor, const struct sockaddr *address, socklen_t size) {
    int (*next)(int, const struct sockaddr *, socklen_t) = dlsym(RTLD_NEXT, "connect");
    if (address->sa_family != AF_INET) return next(descriptor, address, size);
    struct sockaddr_in target = *(const struct sockaddr_in *)address;
    if (target.sin_addr.s_addr == htonl(INADDR_LOOPBACK)) {
        target.sin_addr.s_addr = htonl(INADDR_LOOPBACK + 1);
    }
    return next(descriptor, (struct sockaddr *)&target, size);
}
