#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "dataplane/edge/device_gate.hh"

namespace skein {

// The rows of packets that an endpoint with a LAN has taken, while its kernel has yet to show what it did
// with them. For one thread at a time.
class LanRows {
 public:
  struct Taken {
    RealHandle packet;
    DeviceGate* gate = nullptr;
    DeviceGate::Verdict verdict;
    RunTime released{};  // These two are as for Accounts::deliver().
    uint8_t joined = 0;
  };

  explicit LanRows(Accounts& accounts) : accounts_(accounts) {}

  void add(Taken taken);
  // Sees these to their ends, though they may hold no row.
  void follow(const std::vector<std::shared_ptr<NeighbourSearch>>& searches);

  // When look() must next be called, or kNever.
  RunTime due() const;
  void look(RunTime now);
  // Writes every row, by what is known now.
  void end(RunTime now);

 private:
  void review(RunTime now, RunTime last_call);
  void settle(const Taken& taken);

  Accounts& accounts_;
  // Provisional ones, oldest first: those that have not been reviewed, and those that have once.
  std::deque<Taken> fresh_, untracked_;
  std::vector<std::shared_ptr<NeighbourSearch>> searches_;
  RunTime next_review_ = RunTime::min(), next_search_look_ = RunTime::min();
};

}  // namespace skein
