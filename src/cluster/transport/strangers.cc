#include "cluster/transport/strangers.hh"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/ids.hh"
#include "cluster/transport/socket.hh"

namespace skein {
namespace {

// A run's start brings four callers from each host.
constexpr size_t kMaxStrangers = size_t{4} * kMaxHosts;

}  // namespace

size_t Strangers::size() const {
  size_t count = 0;
  for (const auto& [origin, callers] : by_origin_) count += callers.size();
  return count;
}

// Refusing the newest would let strangers keep everyone out.
void Strangers::add(FileDescriptor socket) {
  const std::string origin = origin_of(socket.get());
  std::list<Stranger> caller;
  caller.push_back({after(kGreetingTime), {socket.get(), POLLIN, 0}, std::move(socket)});
  std::list<Stranger>& callers = by_origin_[origin];
  callers.splice(callers.end(), caller);
  if (size() > kMaxStrangers) turn_one_away();
}

void Strangers::turn_one_away() {
  // Of origins that have as many, the one whose stranger has waited longest.
  const auto most = std::ranges::max_element(by_origin_, {}, [](const auto& each) {
    return std::pair{each.second.size(), -each.second.front().deadline.time_since_epoch()};
  });
  most->second.pop_front();
  if (most->second.empty()) by_origin_.erase(most);
}

void Strangers::wait(int listener) {
  std::vector<pollfd> wanted{{listener, POLLIN, 0}};
  Deadline first = Deadline::max();
  for (const auto& [origin, callers] : by_origin_) {
    first = std::min(first, callers.front().deadline);
    for (const Stranger& stranger : callers) wanted.emplace_back(stranger.wanted).events |= POLLRDHUP;
  }
  wait_for(wanted, first);
  auto answer = wanted.begin();
  for (auto& [origin, callers] : by_origin_) {
    for (Stranger& stranger : callers) stranger.wanted = *++answer;
  }
}

std::vector<std::unique_ptr<TlsStream>> Strangers::advance(int listener) {
  wait(listener);
  const Deadline now = after(Nanos{0});
  std::vector<std::unique_ptr<TlsStream>> known;
  for (auto next = by_origin_.begin(); next != by_origin_.end();) {
    std::list<Stranger>& callers = next->second;
    // A host that is short of a core would otherwise spend it on callers that have given up, while the rest
    // wait until they give up too.
    callers.remove_if([](const Stranger& each) { return (each.wanted.revents & POLLRDHUP) != 0; });
    const auto ready =
        std::ranges::find_if(callers, [](const Stranger& each) { return each.wanted.revents != 0; });
    if (ready != callers.end() && step(*ready)) {
      if (ready->stream) known.push_back(std::move(ready->stream));
      callers.erase(ready);
    }
    while (!callers.empty() && callers.front().deadline <= now) callers.pop_front();
    next = callers.empty() ? by_origin_.erase(next) : std::next(next);
  }
  return known;
}

bool Strangers::step(Stranger& stranger) const {
  try {
    if (!stranger.stream) {
      tune_connected(stranger.socket.get());
      stranger.stream =
          std::make_unique<TlsStream>(self_, std::move(stranger.socket), TlsStream::Role::kAnswerer);
    }
    stranger.wanted.events = stranger.stream->advance_handshake();
    return stranger.wanted.events == 0;
  } catch (const std::exception& error) {
    spdlog::debug("turned a caller away: {}", error.what());
    stranger.stream.reset();
    return true;
  }
}

}  // namespace skein
