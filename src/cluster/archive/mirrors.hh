#pragma once

#include <future>
#include <map>
#include <memory>

#include "cluster/archive/archive.hh"
#include "cluster/archive/output_mirror.hh"
#include "cluster/archive/spool.hh"

namespace skein {

// The copies that this host keeps of other hosts' parts and applications' output while they are written. For
// one thread at a time.
class Mirrors {
 public:
  Mirrors(Archive& archive, std::string run, HostId self)
      : archive_(archive), run_(std::move(run)), self_(self) {}

  void append(HostId from, std::string_view bytes);
  void append_output(HostId from, std::string_view bytes);
  // False while that host's output waits for the disk, or the disk refuses its records.
  bool takes_output(HostId from) const;
  void sync_soon();
  void discard(HostId from);
  void discard_output(HostId from);
  // Seals those that were not discarded: they may be all that is left of their hosts. Returns whether there
  // are any.
  bool seal();
  // The same, and then copies them to other hosts.
  void save();

 private:
  Archive& archive_;
  std::string run_;
  HostId self_;
  std::map<HostId, Spool> spools_;
  std::map<HostId, OutputMirror> outputs_;
  std::vector<std::future<void>> discarding_;
  std::vector<ObjectKey> sealed_parts_, sealed_outputs_;
};

}  // namespace skein
