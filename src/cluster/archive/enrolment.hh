#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/ids.hh"
#include "cluster/store/store.hh"

namespace skein {

// What is saved with a run's scenario: an object with this in its name. It holds the places of the run's
// hosts.
struct RunStart {
  uint64_t order = 0;  // Greater than that of any run which one of its hosts knew of.
  uint32_t hosts = 0;
};

std::string start_name(RunStart start);
// Nothing if that is another kind of object's name.
std::optional<RunStart> start_named(std::string_view name);

// The stream of Store::enrol. If it is whole, it shows that the host's run ended there without a whole part.
// If it is torn, it shows that the host's disk was copied during the run.
std::string cut_name(HostId host);

// A whole object of this name shows that the run's first host ended before it let any host start.
inline constexpr const char* kNeverStarted = "cut-before-start";

// The first host opens that as a stream before any host stores anything of the run, so that a crash seals it.
// A disk that refuses it will refuse the run too.
class StartWatch {
 public:
  // With `has_peers`, other stores may have the scenario though this one has not.
  StartWatch(Store& store, const std::string& run, bool has_peers);
  StartWatch(const StartWatch&) = delete;
  ~StartWatch();

  // Before any host may start.
  void allow_start();
  void note_start() { has_started_ = true; }

 private:
  Store& store_;
  const std::string run_;
  const bool has_peers_;
  std::unique_ptr<ObjectWriter> mark_;
  bool has_started_ = false;
};

// Opens a host's cut before the run may start. It is a stream, which only a crash or a missing part seals.
class Enrolment {
 public:
  // Throws NotSaved. Store::enrol explains `disks`.
  Enrolment(Store& store, const std::string& run, HostId host, const Roll& disks = {});
  Enrolment(const Enrolment&) = delete;
  ~Enrolment();

  // No host starts before the first. So if that one never begins, it leaves no cut, and the run was refused.
  void begin() { may_have_begun_ = true; }

 private:
  Store& store_;
  const ObjectKey part_;
  std::unique_ptr<ObjectWriter> cut_;
  bool may_have_begun_;
};

}  // namespace skein
