#pragma once

#include <optional>
#include <set>
#include <string>

#include "apps/sandbox/lan.hh"
#include "apps/sandbox/plug.hh"
#include "dataplane/access/addresses.hh"

namespace skein {

// The tap of `skein attach --netns`, in the process's own namespace. Whatever that namespace sends to one of
// the run's addresses must leave by a cable of the run. Its routes and rules stay its owner's: skein only
// checks where they lead.
class ContainerPlug final : public TapPlug {
 public:
  ContainerPlug() : TapPlug("skein%d") {}
  ContainerPlug(const ContainerPlug&) = delete;
  ContainerPlug& operator=(const ContainerPlug&) = delete;
  ~ContainerPlug() override;

  // Sets the addresses and routes. Throws InputError if the namespace's own would win.
  void join(LanPlace place, const std::string& run, const RunAddresses& addresses);

  std::optional<std::string> find_detour() override;

 private:
  void refuse_known_detours();
  void watch_other_interfaces();
  bool is_cable(int interface);

  LanPlace place_;
  RunAddresses addresses_;
  std::string alias_;     // Of every tap that leads to this run.
  std::set<int> cables_;  // The run's taps in this namespace, as far as they have been met.
  FileDescriptor watch_;
};

}  // namespace skein
