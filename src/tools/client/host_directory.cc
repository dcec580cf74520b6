#include "tools/client/host_directory.hh"

#include <fmt/format.h>

#include "tools/client/in_parallel.hh"

namespace skein {

HostDirectory::HostDirectory(Cluster cluster)
    : cluster_(std::move(cluster)),
      dialer_(std::make_shared<Dialer>(Credentials{cluster_.credentials, kClientName})) {}

std::unique_ptr<ControlChannel> HostDirectory::connect(size_t host, Nanos patience) const {
  return std::make_unique<ControlChannel>(
      dialer_->dial(cluster_.hosts[host], Service::kControl, after(patience)));
}

Reply HostDirectory::ask(size_t host, Nanos patience, const std::string& run) const {
  try {
    return {.status = connect(host, patience)->ask<Status>(AskStatus{run}, patience)};
  } catch (const Refused& error) {
    return {.trouble = error.what(), .refused = true};
  } catch (const NobodyListens& error) {
    return {.trouble = error.what(), .is_off = true};
  } catch (const Unanswered& error) {
    return {.trouble = error.what(), .is_stalled = true};
  } catch (const WireError& error) {
    return {.trouble = error.what()};
  }
}

std::vector<Reply> HostDirectory::survey(Nanos patience, const std::string& run) const {
  return in_parallel(size(), [&](size_t host) { return ask(host, patience, run); });
}

std::string HostDirectory::names_of(const std::vector<size_t>& hosts) const {
  std::vector<std::string_view> names;
  names.reserve(hosts.size());
  for (const size_t host : hosts) names.emplace_back(cluster_.hosts[host].name);
  return fmt::format("{}", fmt::join(names, ", "));
}

ControlMessage HostDirectory::receive_while_alive(ControlChannel& host) const {
  while (true) {
    if (std::optional<ControlMessage> message = host.try_receive(kHostSilence)) return std::move(*message);
    const Reply reply = ask(index_of(cluster_.find(host.peer())), 2 * kAnswerWithin);
    if (!reply.status) throw WireError(reply.trouble);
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
