#include "tools/client/host_directory.hh"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "cluster/transport/lookout.hh"
#include "tools/client/in_parallel.hh"

namespace skein {

HostDirectory::HostDirectory(Cluster cluster, std::string_view key)
    : cluster_(std::move(cluster)),
      dialer_(std::make_shared<Dialer>(Credentials{cluster_.credentials, key})) {}

std::unique_ptr<ControlChannel> HostDirectory::connect(size_t host, Nanos patience, bool is_padded) const {
  const Greeting greeting{.silent = names_looked_out_for(), .is_padded = is_padded};
  return std::make_unique<ControlChannel>(dialer_->dial(cluster_.hosts[host], greeting, after(patience)));
}

Reply HostDirectory::ask(size_t host, Nanos patience, const std::string& run, bool is_padded) const {
  try {
    return {.status = connect(host, patience, is_padded)->ask<Status>(AskStatus{run}, patience)};
  } catch (const Refused& error) {
    return {.trouble = error.what(), .refused = true};
  } catch (const NobodyListens& error) {
    return {.trouble = error.what(), .is_off = true};
  } catch (const Unanswered& error) {
    return {.trouble = error.what(), .is_stalled = true};
  } catch (const Unfit& error) {
    return {.trouble = error.what(), .is_unfit = true};
  } catch (const WireError& error) {
    return {.trouble = error.what()};
  }
}

std::vector<Reply> HostDirectory::survey(Nanos patience, const std::string& run) const {
  return in_parallel(size(), [&](size_t host) { return ask(host, patience, run); });
}

std::vector<Reply> HostDirectory::call_roll(const std::string& run) const {
  const Deadline in_vain = after(kHostSilence);
  std::vector<Reply> replies = survey(kAnswerWithin, run);
  bool is_news = false;
  for (size_t host = 0; host < size(); ++host) {
    if (replies[host].is_unseen() && replies[host].time >= in_vain)
      is_news |= stop_waiting_for(cluster_.hosts[host]);
  }
  // That tells the others, so they all begin their own wait now. And their answers have aged meanwhile.
  if (!is_news) return replies;
  return in_parallel(size(), [&](size_t host) {
    return replies[host].status ? ask(host, kAnswerWithin, run) : replies[host];
  });
}

// False if that had been done already.
bool HostDirectory::stop_waiting_for(const HostSpec& host) const {
  // For a host that shakes hands at once, and was only slow with its answer.
  constexpr Nanos kLastChance = std::chrono::milliseconds{100};
  static std::mutex mutex;
  static std::vector<Heed> for_good;
  const std::lock_guard lock(mutex);
  if (std::ranges::count(names_looked_out_for(), host.name) > 0) return false;
  for_good.push_back(post_lookout(dialer_->credentials(), host, after(kLastChance)));
  return true;
}

std::string HostDirectory::names_of(const std::vector<size_t>& hosts) const {
  std::vector<std::string_view> names;
  names.reserve(hosts.size());
  for (const size_t host : hosts) names.emplace_back(cluster_.hosts[host].name);
  return fmt::format("{}", fmt::join(names, ", "));
}

ControlMessage HostDirectory::receive_while_alive(ControlChannel& host, OnStall on_stall) const {
  const bool waits = on_stall == OnStall::kWait;
  return receive_while(
      host, [&](const Reply& reply, Nanos /*silence*/) { return reply.is_stalled && waits; }, !waits);
}

// A way that drops full-size packets passes an idle host's status, but would never pass the answer.
ControlMessage HostDirectory::receive_while(
    ControlChannel& host, const std::function<bool(const Reply&, Nanos silence)>& is_worth_waiting,
    bool tries_the_way) const {
  for (Deadline silent_since = Deadline::max();;) {
    const uint64_t before = host.bytes_received();
    if (std::optional<ControlMessage> message = host.try_receive(kHostSilence)) return std::move(*message);
    const Deadline asked = after(Nanos{0});
    const bool is_padded = tries_the_way && host.bytes_received() == before;
    const Reply reply = ask(index_of(cluster_.find(host.peer())), 2 * kAnswerWithin, {}, is_padded);
    silent_since = reply.status ? Deadline::max() : std::min(silent_since, asked);
    if (!reply.status && !is_worth_waiting(reply, reply.time - silent_since)) throw WireError(reply.trouble);
  }
}

void HostDirectory::require_answer(const std::vector<Reply>& replies) const {
  for (const Reply& reply : replies) {
    if (reply.status) return;
  }
  for (const Reply& reply : replies) {
    if (reply.refused) throw Refused(reply.trouble);
  }
  throw Unreachable(fmt::format("no host answers ({}); start them with `skein cluster up {}`",
                                replies.front().trouble, cluster_.file.string()));
}

}  // namespace skein
