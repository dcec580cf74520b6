#include <fmt/format.h>

#include "cluster/host/host.hh"
#include "cluster/host/own_checkup.hh"
#include "cluster/transport/greeting.hh"

// A host's part in `skein doctor`.
namespace skein {
namespace {

using Json = nlohmann::ordered_json;
using Clock = std::chrono::steady_clock;
using Channels = std::vector<std::unique_ptr<ControlChannel>>;

Nanos bounded(Nanos duration) { return std::clamp<Nanos>(duration, Nanos{1}, kLongestCheckup); }

int64_t unix_ns() { return Nanos{std::chrono::system_clock::now().time_since_epoch()}.count(); }

// The peer read its clock at some time in the round trip, so the quickest one bounds the error best. A run's
// clock is set in the same way.
Json time_round_trips(ControlChannel& peer, Nanos duration) {
  constexpr size_t kFewest = 5, kMost = 1000;
  std::vector<std::pair<int64_t, int64_t>> trips;  // Each one's length, and how far the peer seemed ahead.
  for (const Deadline end = after(duration);
       trips.size() < kFewest || (trips.size() < kMost && Clock::now() < end);) {
    const Clock::time_point start = Clock::now();
    const int64_t sent = unix_ns(), theirs = peer.ask<Echo>(AskEcho{}).unix_ns;
    const int64_t length = Nanos{Clock::now() - start}.count();
    trips.emplace_back(length, theirs - sent - length / 2);
  }
  std::ranges::sort(trips);
  return {{"name", peer.peer()},
          {"median_ns", trips[trips.size() / 2].first},
          {"longest_ns", trips.back().first},
          {"clock_error_ns", trips.front().first / 2},
          {"wall_clock_ahead_ns", trips.front().second}};
}

// To all peers together, as in a run.
double send_bps(const Channels& peers, Nanos duration) {
  constexpr size_t kBallastBytes = 1 << 16;
  const ControlMessage ballast = AskEcho{std::string(kBallastBytes, '\0')};
  const Clock::time_point start = Clock::now();
  size_t sent = 0;
  for (; sent == 0 || Clock::now() - start < duration; ++sent) peers[sent % peers.size()]->send(ballast);
  // Until each has answered, some of it may be in a buffer.
  for (const auto& peer : peers) peer->send(AskEcho{});
  for (const auto& peer : peers) ControlChannel::expect<Echo>(peer->receive());
  return 8.0 * static_cast<double>(sent * kBallastBytes) / to_seconds(Clock::now() - start);
}

}  // namespace

void Host::refuse_if_busy() const {
  if (const std::string run = reserved_run(); !run.empty())
    throw std::runtime_error(fmt::format("it is busy with run {}, which measuring would disturb", run));
}

void Host::answer(ControlChannel& client, const AskCheckup& request) {
  refuse_if_busy();
  client.send(CheckupReport{check_own_machine(request).dump()});
}

void Host::answer(ControlChannel& client, const AskPeerCheckup& request) {
  refuse_if_busy();
  if (request.peers.empty() || request.peers.size() > kMaxHosts)
    throw InputError("the list of peers is unfit");
  Channels peers;
  for (const std::string& name : request.peers) {
    peers.push_back(std::make_unique<ControlChannel>(
        dial(credentials_, cluster_[cluster_.find(name)], {}, after(kHostSilence))));
  }
  Json found;
  if (request.flood) {
    found = send_bps(peers, bounded(request.duration));
  } else {
    for (const auto& peer : peers)
      found.push_back(time_round_trips(*peer, bounded(request.duration) / std::ssize(peers)));
  }
  client.send(CheckupReport{found.dump()});
}

void Host::answer(ControlChannel& client, const AskEcho& request) {
  if (request.ballast.empty()) client.send(Echo{unix_ns()});
}

}  // namespace skein
