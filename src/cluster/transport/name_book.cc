#include "cluster/transport/name_book.hh"

#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
#include <condition_variable>
#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

namespace skein {
namespace {

constexpr Nanos kFreshFor = std::chrono::seconds{1};
// How long a look-up is waited for before its name's old address is tried, and after that has failed.
constexpr Nanos kWaitForNews = std::chrono::milliseconds{20}, kSlowLookUp = std::chrono::milliseconds{250};

class KnownName : public std::enable_shared_from_this<KnownName> {
 public:
  KnownName(std::string name, uint16_t port) : name_(std::move(name)), port_(port) {}

  // The resolver cannot be interrupted, so nothing waits for its thread.
  void refresh() {
    const std::lock_guard lock{mutex_};
    if (is_looking_ || (!addresses_.empty() && after(Nanos{0}) < fresh_until_)) return;
    std::thread{[self = shared_from_this()] { self->look_up(); }}.detach();
    is_looking_ = true;
    asked_at_ = after(Nanos{0});
  }

  SocketAddresses addresses() {
    std::unique_lock lock{mutex_};
    const uint64_t seen = look_ups_;
    const auto has_news = [&] { return !is_looking_ || look_ups_ != seen; };
    if (addresses_.empty()) changed_.wait(lock, has_news);
    changed_.wait_until(lock, asked_at_ + kWaitForNews, has_news);
    if (addresses_.empty()) throw WireError(failure_);
    return addresses_;
  }

  bool lacks(const SocketAddress& address, Deadline deadline) {
    std::unique_lock lock{mutex_};
    changed_.wait_until(lock, std::min(deadline, asked_at_ + kSlowLookUp), [&] { return !is_looking_; });
    return std::ranges::none_of(addresses_, [&](const SocketAddress& known) {
      return known.size == address.size && std::memcmp(&known.storage, &address.storage, known.size) == 0;
    });
  }

 private:
  void look_up() {
    std::unique_lock lock{mutex_, std::defer_lock};
    try {
      SocketAddresses found = resolve(name_, port_);
      lock.lock();
      addresses_ = std::move(found);
    } catch (const std::exception& error) {
      lock.lock();
      failure_ = error.what();
    }
    is_looking_ = false;
    ++look_ups_;
    fresh_until_ = after(kFreshFor);
    changed_.notify_all();
  }

  const std::string name_;
  const uint16_t port_;
  std::mutex mutex_;
  std::condition_variable changed_;
  SocketAddresses addresses_;
  std::string failure_;
  bool is_looking_ = false;
  uint64_t look_ups_ = 0;
  Deadline fresh_until_, asked_at_;
};

std::shared_ptr<KnownName> refreshed(const std::string& name, uint16_t port) {
  static std::mutex mutex;
  // It is never destroyed, since a lookout may still be calling as the process ends.
  static auto& book = *new std::map<std::pair<std::string, uint16_t>, std::shared_ptr<KnownName>>;
  const std::lock_guard lock{mutex};
  std::shared_ptr<KnownName>& known = book[{name, port}];
  if (!known) known = std::make_shared<KnownName>(name, port);
  known->refresh();
  return known;
}

std::optional<SocketAddresses> as_written(const std::string& name, uint16_t port) {
  try {
    return resolve(name, port, AI_NUMERICHOST);
  } catch (const WireError&) {
    return std::nullopt;
  }
}

}  // namespace

SocketAddresses resolve(const std::string& name, uint16_t port, int flags) {
  const addrinfo hints{.ai_flags = AI_PASSIVE | AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const char* const node = name.empty() ? nullptr : name.c_str();
  if (const int error = ::getaddrinfo(node, std::to_string(port).c_str(), &hints, &found))
    throw WireError(fmt::format("look up {}: {}", name, ::gai_strerror(error)));
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner{found, &freeaddrinfo};
  SocketAddresses addresses;
  for (; found != nullptr; found = found->ai_next) {
    SocketAddress& address = addresses.emplace_back(SocketAddress{.size = found->ai_addrlen});
    std::memcpy(&address.storage, found->ai_addr, address.size);
  }
  return addresses;
}

SocketAddresses addresses_of(const std::string& name, uint16_t port) {
  if (std::optional<SocketAddresses> written = as_written(name, port)) return std::move(*written);
  return refreshed(name, port)->addresses();
}

bool has_moved(const std::string& name, uint16_t port, const SocketAddress& from, Deadline deadline) {
  return !as_written(name, port) && refreshed(name, port)->lacks(from, deadline);
}

void look_up_ahead(const std::string& name, uint16_t port) {
  if (!as_written(name, port)) refreshed(name, port);
}

}  // namespace skein
