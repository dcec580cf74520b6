#include "cluster/archive/enrolment.hh"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <utility>

#include "cluster/archive/revisions.hh"

namespace skein {

std::string start_name(RunStart start) {
  return fmt::format("{}{}-{}", kStartPrefix, start.order, start.hosts);
}

std::optional<RunStart> start_named(std::string_view name) {
  if (!name.starts_with(kStartPrefix)) return std::nullopt;
  RunStart start;
  const char* const end = name.data() + name.size();
  const char* const dash = std::from_chars(name.data() + kStartPrefix.size(), end, start.order).ptr;
  if (dash != end) std::from_chars(dash + 1, end, start.hosts);
  if (start.hosts > kMaxHosts || start_name(start) != name) return std::nullopt;
  return start;
}

std::string cut_name(HostId host) { return fmt::format("{}{}", kCutPrefix, index_of(host)); }

StartWatch::StartWatch(Store& store, const std::string& run, bool has_peers)
    : store_(store), run_(run), has_peers_(has_peers) {
  try {
    mark_ = store.open_cut({run, kNeverStarted});
  } catch (const std::runtime_error& error) {
    spdlog::debug("run {}: {}", run, error.what());
  }
}

StartWatch::~StartWatch() {
  try {
    if (has_started_) return;
    if (!has_peers_ && !store_.find({run_, kScenarioObject})) {
      if (mark_) mark_->discard();
    } else if (!mark_) {
      store_.put({run_, kNeverStarted}, {});
    }
  } catch (const std::exception& error) {
    spdlog::debug("run {}: {}", run_, error.what());
  }
}

void StartWatch::allow_start() {
  if (!mark_) return;
  std::exchange(mark_, nullptr)->discard();
  store_.sync_discards();
}

Enrolment::Enrolment(Store& store, const std::string& run, HostId host, const Roll& disks)
    : store_(store), part_{run, part_name(host)}, may_have_begun_(host != HostId{0}) {
  try {
    cut_ = store.enrol({run, cut_name(host)}, disks);
  } catch (const std::system_error& error) {
    throw NotSaved(fmt::format("its start could not be saved, so the run was not started: {}", error.what()));
  }
}

Enrolment::~Enrolment() {
  try {
    const std::optional<ObjectInfo> part = store_.find(part_);
    if (!may_have_begun_ || (part && !part->torn)) cut_->discard();
  } catch (const std::exception& error) {
    spdlog::warn("run {}: {}", part_.run, error.what());
  }
}

}  // namespace skein
