#include "cluster/archive/mirrors.hh"

#include <spdlog/spdlog.h>

#include "cluster/archive/revisions.hh"
#include "cluster/archive/superseded_mirrors.hh"

namespace skein {
namespace {

constexpr Spool::Limits kMirrorLimits{.when_full = Spool::WhenFull::kWaitUnlessStalled};

void seal_as_torn(Spool& spool) { spool.seal(true); }
void seal_as_torn(OutputMirror& mirror) { mirror.seal(); }

template <typename Stream>
void seal_all(Archive& archive, std::map<HostId, Stream>& spools, std::vector<ObjectKey>& keys) {
  for (auto& [from, spool] : spools) {
    try {
      seal_as_torn(spool);
    } catch (const std::exception& error) {
      spdlog::error("cannot keep all of {}: {}", spool.key().name, error.what());
    }
    if (archive.store().find(spool.key())) keys.push_back(spool.key());
  }
  spools.clear();
}

// The caller's thread also sends this host's own records, so it must not wait for a disk that does not
// answer.
template <typename Stream>
void discard_soon(Store& store, std::map<HostId, Stream>& spools, HostId from,
                  std::vector<std::future<void>>& discarding) {
  auto mirror = spools.extract(from);
  if (!mirror) return;
  const auto discard = [&store, mirror = std::make_shared<decltype(mirror)>(std::move(mirror))] {
    try {
      mirror->mapped().discard();
    } catch (const std::exception& error) {
      spdlog::warn("cannot delete {}: {}", mirror->mapped().key().name, error.what());
    }
    drop_mirrors_like(store, mirror->mapped().key());
  };
  discarding.push_back(std::async(std::launch::async | std::launch::deferred, discard));
}

}  // namespace

void Mirrors::append(HostId from, std::string_view bytes) {
  const ObjectKey key{run_, mirror_name(from, self_)};
  spools_.try_emplace(from, archive_.store(), key, kMirrorLimits).first->second.append(bytes);
}

void Mirrors::append_output(HostId from, std::string_view bytes) {
  outputs_.try_emplace(from, archive_.store(), run_, from, self_).first->second.append(bytes);
}

bool Mirrors::takes_output(HostId from) const {
  if (const auto spool = spools_.find(from); spool != spools_.end() && spool->second.is_refused())
    return false;
  const auto found = outputs_.find(from);
  return found == outputs_.end() || !found->second.is_behind();
}

void Mirrors::sync_soon() {
  for (auto& [from, spool] : spools_) spool.sync_soon();
  for (auto& [from, spool] : outputs_) spool.sync_soon();
}

void Mirrors::discard(HostId from) { discard_soon(archive_.store(), spools_, from, discarding_); }

void Mirrors::discard_output(HostId from) { discard_soon(archive_.store(), outputs_, from, discarding_); }

bool Mirrors::seal() {
  for (const std::future<void>& each : discarding_) each.wait();
  discarding_.clear();
  seal_all(archive_, spools_, sealed_parts_);
  seal_all(archive_, outputs_, sealed_outputs_);
  return !sealed_parts_.empty() || !sealed_outputs_.empty();
}

// Apart, so that a host with no room for the output still takes the records.
void Mirrors::save() {
  seal();
  for (std::vector<ObjectKey>* const keys : {&sealed_parts_, &sealed_outputs_}) {
    if (!keys->empty()) archive_.save(*keys);
    keys->clear();
  }
}

}  // namespace skein
