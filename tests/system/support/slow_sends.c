// Preloaded into a host, this holds up every tenth send on a packet socket for 5 ms. With STALL=before, it is as
// if the thread had lost its core on the way to the endpoint. With STALL=after, the endpoint was slow to react.
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static void stall_if(const char* moment) {
  if (strcmp(getenv("STALL"), moment) == 0) usleep(5000);
}

ssize_t sendmsg(int fd, const struct msghdr* message, int flags) {
  static _Atomic unsigned sends;
  const struct sockaddr* to = message->msg_name;
  const int is_chosen = to != NULL && to->sa_family == AF_PACKET && ++sends % 10 == 0;
  if (is_chosen) stall_if("before");
  const ssize_t sent = syscall(SYS_sendmsg, fd, message, flags);
  if (is_chosen) stall_if("after");
  return sent;
}
