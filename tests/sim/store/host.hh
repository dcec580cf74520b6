#pragma once

#include "cluster/protocol/protocol.hh"
#include "cluster/store/upkeep_clock.hh"
#include "sim/store/lab.hh"

namespace skein::sim {

// Joins the parts as Host does.
class LabHost {
 public:
  LabHost(Lab& lab, Process& process, size_t self, Drive& drive);

  // Returns when the process has died, or is to restart with the lab's present file.
  void live();
  void serve(const std::string& service, Socket& caller);

  bool is_restored() const { return restored_; }
  bool wants_run() const;
  // How long it has been in its present run.
  Nanos time_in_run() const { return in_run_since_ ? process_.now() - *in_run_since_ : Nanos{0}; }

  // What `cluster up` asks. The last two are for a fiber of its process.
  void restart_after_run();
  void check_store();
  std::vector<std::string> take_over(size_t staying);

 private:
  void take_part(Socket& client, const std::string& run);
  void answer(Socket& client, const ControlMessage& request);

  Lab& lab_;
  Process& process_;
  const size_t self_;
  Store store_;
  Replicator replicator_;
  Archive archive_;
  UpkeepClock upkeep_;
  bool restored_ = false, is_outdated_ = false;
  std::optional<Nanos> in_run_since_;
};

}  // namespace skein::sim
