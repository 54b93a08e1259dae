#include "base/descriptor_passing.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/error.h"

namespace lazuli {
namespace {

struct Envelope {
  Envelope() = default;
  Envelope(const Envelope&) = delete;
  Envelope& operator=(const Envelope&) = delete;

  char byte = 0;
  iovec body{&byte, sizeof byte};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &body, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
};

}  // namespace

std::pair<Descriptor, Descriptor> make_descriptor_pipe() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, ends.data()) != 0)
    throw Error("{}", system_reason());
  shutdown(ends[0], SHUT_RD);
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

bool send_descriptor(const Descriptor& pipe, const Descriptor& descriptor) {
  Envelope envelope;
  const int number = descriptor.get();
  cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header);
  *rights = {CMSG_LEN(sizeof number), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), &number, sizeof number);
  return sendmsg(pipe.get(), &envelope.header, MSG_NOSIGNAL) > 0;
}

Descriptor receive_descriptor(const Descriptor& pipe) {
  Envelope envelope;
  if (recvmsg(pipe.get(), &envelope.header, MSG_CMSG_CLOEXEC) <= 0) return {};
  int number = -1;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header))
    std::memcpy(&number, CMSG_DATA(rights), sizeof number);
  return Descriptor(number);
}

}  // namespace lazuli
