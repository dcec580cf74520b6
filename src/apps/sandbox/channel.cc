#include "apps/sandbox/channel.hh"

#include <sys/resource.h>
#include <sys/socket.h>

#include <cstring>

namespace skein {
namespace {

constexpr size_t kMostFiles = 4;

struct alignas(cmsghdr) FileSpace {
  std::array<char, CMSG_SPACE(kMostFiles * sizeof(int))> bytes{};
};

bool send_length(int socket, uint64_t length, const std::vector<int>& files) {
  ensure(files.size() <= kMostFiles, "a message carries few files");
  iovec part{&length, sizeof length};
  FileSpace space;
  msghdr header{.msg_iov = &part, .msg_iovlen = 1};
  if (!files.empty()) {
    header.msg_control = space.bytes.data();
    header.msg_controllen = CMSG_SPACE(files.size() * sizeof(int));
    cmsghdr* const rights = CMSG_FIRSTHDR(&header);
    *rights = {
        .cmsg_len = CMSG_LEN(files.size() * sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), files.data(), files.size() * sizeof(int));
  }
  return TEMP_FAILURE_RETRY(sendmsg(socket, &header, MSG_NOSIGNAL)) == sizeof length;
}

std::optional<uint64_t> receive_length(int socket, std::vector<FileDescriptor>& files) {
  uint64_t length = 0;
  iovec part{&length, sizeof length};
  FileSpace space;
  msghdr header{.msg_iov = &part,
                .msg_iovlen = 1,
                .msg_control = space.bytes.data(),
                .msg_controllen = space.bytes.size()};
  if (TEMP_FAILURE_RETRY(recvmsg(socket, &header, MSG_CMSG_CLOEXEC)) != sizeof length) return std::nullopt;
  if (const cmsghdr* const rights = CMSG_FIRSTHDR(&header)) {
    std::vector<int> numbers((rights->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(numbers.data(), CMSG_DATA(rights), numbers.size() * sizeof(int));
    for (const int number : numbers) files.emplace_back(number, "receive a file");
  }
  if ((header.msg_flags & MSG_CTRUNC) != 0) {
    throw std::runtime_error("too many files are open for this many endpoints; raise `ulimit -Hn`");
  }
  return length;
}

// Calls `transfer` on what is left of `bytes` until nothing is. False if it fails first.
template <typename Transfer>
bool transfer_all(std::vector<uint8_t>& bytes, Transfer transfer) {
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t count = TEMP_FAILURE_RETRY(transfer(bytes.data() + done, bytes.size() - done));
    if (count <= 0) return false;
    done += static_cast<size_t>(count);
  }
  return true;
}

rlimit open_file_limit() {
  rlimit limit{};
  check_call(getrlimit(RLIMIT_NOFILE, &limit), "read the limit on open files");
  return limit;
}

}  // namespace

SocketPair make_socket_pair(int type) {
  constexpr std::string_view kAttempt = "make a socket pair";
  std::array<int, 2> ends{};
  check_call(socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data()), kAttempt);
  return {{ends[0], kAttempt}, {ends[1], kAttempt}};
}

bool Channel::send(const nlohmann::json& body, const std::vector<int>& files) {
  // Not JSON text: a command or an environment need not be UTF-8.
  std::vector<uint8_t> bytes = nlohmann::json::to_cbor(body);
  const std::lock_guard lock{send_mutex_};
  return send_length(fd(), bytes.size(), files) && transfer_all(bytes, [&](uint8_t* from, size_t count) {
           return ::send(fd(), from, count, MSG_NOSIGNAL);
         });
}

std::optional<Channel::Message> Channel::receive() {
  Message message;
  const std::optional<uint64_t> length = receive_length(fd(), message.files);
  if (!length) return std::nullopt;
  std::vector<uint8_t> bytes(*length);
  if (!transfer_all(bytes, [&](uint8_t* to, size_t count) { return ::recv(fd(), to, count, 0); }))
    return std::nullopt;
  message.body = nlohmann::json::from_cbor(bytes);
  return message;
}

void Channel::hang_up() noexcept { shutdown(fd(), SHUT_RDWR); }

uint64_t raise_open_file_limit() {
  static const rlimit original = open_file_limit();
  set_open_file_limit(original.rlim_max);
  return original.rlim_cur;
}

void set_open_file_limit(uint64_t files) {
  rlimit limit = open_file_limit();
  limit.rlim_cur = std::min<rlim_t>(files, limit.rlim_max);
  check_call(setrlimit(RLIMIT_NOFILE, &limit), "set the limit on open files");
}

}  // namespace skein
