#include "tools/client/store_audit.hh"

#include <fmt/format.h>

#include <atomic>

#include "tools/client/in_parallel.hh"

namespace skein {

namespace {

// A host declines to give its status for its own key, which shows that it is alive all the same.
ControlMessage receive_while_alive(const HostDirectory& directory, ControlChannel& host) {
  for (;;) {
    try {
      return directory.receive_while_alive(host);
    } catch (const HostDeclined&) {
      continue;
    }
  }
}

std::vector<std::string> trouble_from_each(const HostDirectory& directory, const ControlMessage& request,
                                           Trouble wanted,
                                           const std::function<void(size_t host, uint8_t percent)>& hear) {
  const std::vector<Done> answers = in_parallel(directory.size(), [&](size_t host) {
    const std::shared_ptr<void> end(nullptr, [&](void* /*nothing*/) { hear(host, 100); });
    try {
      const std::unique_ptr<ControlChannel> channel = directory.connect(host);
      for (channel->send(request);;) {
        ControlMessage message = receive_while_alive(directory, *channel);
        const auto* const done = std::get_if<WorkDone>(&message);
        if (done != nullptr) {
          hear(host, done->percent);
          continue;
        }
        auto answer = ControlChannel::expect<Done>(std::move(message));
        return wanted == Trouble::kAll ? answer : Done{};
      }
    } catch (const std::runtime_error& error) {
      return Done{{error.what()}};
    }
  });
  std::vector<std::string> trouble;
  for (size_t host = 0; host < answers.size(); ++host) {
    for (const std::string& note : answers[host].notes)
      trouble.push_back(directory.cluster().hosts[host].name + ": " + note);
  }
  return trouble;
}

}  // namespace

std::vector<std::string> trouble_from_each(const HostDirectory& directory, const ControlMessage& request) {
  return trouble_from_each(directory, request, Trouble::kAll, [](size_t /*host*/, uint8_t /*percent*/) {});
}

std::vector<std::string> check_stores(const HostDirectory& directory, const AskRepair& request,
                                      Trouble wanted) {
  constexpr std::chrono::seconds kShownEvery{5};
  std::vector<std::atomic<uint8_t>> percents(directory.size());
  auto trouble = std::async(std::launch::async, [&] {
    return trouble_from_each(directory, request, wanted,
                             [&](size_t host, uint8_t percent) { percents[host] = percent; });
  });
  while (trouble.wait_for(kShownEvery) == std::future_status::timeout) {
    const auto slowest = std::ranges::min_element(percents, {}, [](const auto& each) { return each.load(); });
    WorkWatch::report(
        {"checking the store of " + directory.cluster().hosts[slowest - percents.begin()].name, *slowest});
  }
  WorkWatch::report({.percent = 100});
  return trouble.get();
}

std::vector<std::string> broken_results(const Listing& listing) {
  std::vector<std::string> lines;
  for (const StoredRun& stored : listing.runs) {
    if (stored.standing != Standing::kLost) continue;
    lines.push_back(
        fmt::format("{}; bring back a host or a backup that has it, or give it up with `skein rm {}`",
                    stored.notes.at(0), stored.run));
  }
  return lines;
}

std::set<std::string> runs_short_of_copies(const Listing& listing) {
  std::set<std::string> runs;
  for (const StoredRun& stored : listing.runs) {
    if (stored.standing == Standing::kFixed && stored.copies < std::min(kWantedCopies, listing.sight.hosts))
      runs.insert(stored.run);
  }
  return runs;
}

std::set<std::string> saved_runs_in(const Listing& listing) {
  std::set<std::string> runs;
  for (const StoredRun& stored : listing.runs) {
    if (stored.saved) runs.insert(stored.run);
  }
  return runs;
}

}  // namespace skein
