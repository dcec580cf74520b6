#include "cluster/store/outsiders.hh"

#include <fmt/format.h>

#include <charconv>

#include "cluster/transport/errors.hh"

namespace skein {
namespace {

// It is no host's name, and sorts before any.
constexpr std::string_view kSince = "(since) ";
// One result takes several surveys, and each would wait anew.
constexpr Nanos kSilentFor = std::chrono::seconds{10};

uint64_t number_after(std::string_view prefix, std::string_view text) {
  uint64_t number = 0;
  std::from_chars(text.data() + prefix.size(), text.data() + text.size(), number);
  return number;
}

}  // namespace

void Outsiders::note_file(uint64_t next_order) {
  const std::vector<std::string>& places = peers_.network().places();
  Roll file(places.begin(), places.end()), noted = store_.kin(Kin::kFile);
  if (!noted.empty() && noted.begin()->starts_with(kSince)) {
    file_since_ = number_after(kSince, noted.extract(noted.begin()).value());
    if (noted == file) return;
  }
  file_since_ = next_order;
  file.insert(fmt::format("{}{}", kSince, next_order));
  store_.note_kin(Kin::kFile, file);
}

std::shared_ptr<void> Outsiders::heed_operators_file(const std::string& run, const Roll& hosts) {
  if (hosts.empty()) return nullptr;
  Roll names;
  for (const std::string& host : hosts) names.insert(name_in(host));
  const std::lock_guard lock(mutex_);
  return {nullptr, [this, entry = operators_names_.emplace(run, std::move(names))](void* /*nothing*/) {
            const std::lock_guard again(mutex_);
            operators_names_.erase(entry);
          }};
}

bool Outsiders::is_ruled_out(const std::string& place, const ObjectKey& start) {
  // A file that is new to this store may yet be an old one.
  if (file_since_ > number_after(kStartPrefix, start.name) && !peers_.network().is_in_a_peers_file(place))
    return true;
  const std::string name = name_in(place);
  const std::lock_guard lock(mutex_);
  const auto named = operators_names_.find(start.run);
  return named != operators_names_.end() &&
         (!named->second.contains(name) || std::ranges::count(peers_.network().hosts(), name) > 0);
}

bool Outsiders::is_in_run(const std::string& place, const std::string& run) {
  std::unique_lock lock(mutex_);
  if (scheduler_.now() < not_called_before_[place]) return false;
  lock.unlock();
  const Nanos called = scheduler_.now();
  try {
    const std::unique_ptr<MessageChannel> channel = peers_.network().dial_place(place, kHostSilence);
    return !Transfer{store_, *channel}.list(run, StoreMessage::Kind::kList).running.empty();
  } catch (const std::runtime_error&) {
    lock.lock();
    if (scheduler_.now() - called >= kHostSilence) not_called_before_[place] = scheduler_.now() + kSilentFor;
    return false;
  }
}

// Files may spell one host's address in different ways, so a host that has the run's disk is no outsider.
void Outsiders::add_to(Catalog& catalog, const ObjectKey& start, const Roll& places) {
  std::vector<std::string> outside;
  for (const std::string& place : places) {
    if (std::ranges::count(peers_.network().places(), place) == 0 &&
        !catalog.attendees.contains(name_in(place)))
      outside.push_back(place);
  }
  if (outside.empty()) return;
  std::atomic<bool> is_running = false;
  scheduler_.run_together(outside.size(), [&](size_t at) {
    if (is_in_run(outside[at], start.run)) is_running = true;
  });
  if (is_running) catalog.running.insert(start.run);
  for (const std::string& place : outside) {
    const std::string name = name_in(place);
    if (is_ruled_out(place, start) || std::ranges::count(catalog.unreachable, name) > 0) continue;
    catalog.unreachable.push_back(
        fmt::format("{} (which the cluster file of {} lacks)", name, peers_.name_of(peers_.self())));
  }
}

}  // namespace skein
