#include "cluster/run/stored_words.hh"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/archive/part_facts.hh"
#include "cluster/archive/revisions.hh"
#include "results/verdict/evidence.hh"

namespace skein {
namespace {

std::optional<Progress> word_of(const HostFacts& facts) {
  if (!facts.ended || own_failure(facts) != nullptr) return std::nullopt;
  HostSet lost = 0;
  for (const PeerLoss& loss : facts.losses) lost |= only(loss.peer);
  return Progress{.state = RunState::kEnded,
                  .lost = lost,
                  .failing = lost,
                  .totals = facts.latest.totals,
                  .facts = facts};
}

}  // namespace

std::optional<Progress> StoredWords::on(const std::string& run) {
  const std::lock_guard lock(mutex_);
  if (const auto known = read_.find(run); known != read_.end()) return known->second;
  try {
    if (const std::optional<ObjectKey> part = find_own_part(run))
      return read_.emplace(run, word_of(read_facts(*store_.open(*part)))).first->second;
  } catch (const std::runtime_error& error) {
    spdlog::debug("cannot read this host's part of run {}: {}", run, error.what());
  }
  return std::nullopt;
}

std::optional<ObjectKey> StoredWords::find_own_part(const std::string& run) {
  if (store_.is_stalled() || !store_.was_enrolled(run)) return std::nullopt;
  std::vector<ObjectInfo> parts = store_.list(run);
  std::erase_if(parts, std::not_fn(is_whole_part));
  const std::optional<RunHeader> header =
      parts.empty() ? std::nullopt : read_header(*store_.open(parts.front().key));
  if (!header) return std::nullopt;
  const auto self = static_cast<HostId>(std::ranges::find(header->hosts, host_) - header->hosts.begin());
  const ObjectKey own{run, part_name(self)};
  return std::ranges::count(parts, own, &ObjectInfo::key) > 0 ? std::optional{own} : std::nullopt;
}

}  // namespace skein
