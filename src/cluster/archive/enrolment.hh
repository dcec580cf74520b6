#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/ids.hh"
#include "cluster/store/store.hh"

namespace skein {

// What is saved with a run's scenario: an empty object, whose name says it all.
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
