#pragma once

#include "tools/client/host_directory.hh"
#include "tools/client/known_hosts.hh"

namespace skein {

// A name, address and port that the cluster file no longer has.
struct FormerHost : KnownHost {
  Reply reply;
  std::optional<Setup> setup;  // If it answers.
  bool has_moved_on = false;   // It goes by another file, with none of this one's hosts.
};

// Who is running: the hosts of the cluster file, and those that its note or any of them still has.
class HostCensus {
 public:
  explicit HostCensus(const HostDirectory& directory);

  // Nothing for a host that does not answer.
  const std::optional<Setup>& setup(size_t position) const { return setups_[position]; }
  const std::vector<FormerHost>& former() const { return former_; }
  const KnownHosts& known() const { return known_; }

  // The former hosts that answer, and have yet to hand over.
  std::vector<FormerHost> leaving() const;
  // The names of the hosts that are known to have left no runs behind at an earlier place.
  std::vector<std::string> accounted() const;
  // Whether the host is new to a cluster that has others, and has yet to be started for it.
  bool is_joining(size_t position) const;
  // The note with those that answer added, for write_known_hosts.
  KnownHosts with_those_met() const;

 private:
  void ask_after(const std::vector<KnownHost>& hosts);

  Cluster cluster_;
  KnownHosts known_;
  std::vector<std::optional<Setup>> setups_;
  std::vector<FormerHost> former_;
};

// The same keys, for other hosts.
HostDirectory directory_of(const Cluster& cluster, const std::vector<FormerHost>& hosts);
// Sorted.
std::vector<std::string> host_names(const std::vector<HostSpec>& hosts);

}  // namespace skein
