#pragma once

#include <utility>
#include <vector>

#include "dataplane/engine/due_list.hh"

namespace skein {

// Counts one window's releases, and how late they were. The clock is read after the window has run, so every
// release is judged by the last of them.
class LatenessMeter {
 public:
  // The front counts only real packets, since the background has counted the others.
  LatenessMeter(ReleaseCounts& counts, bool only_real) : counts_(counts), only_real_(only_real) {}

  // For releases that are not in the DueList. The caller fills in their times from the window's start.
  uint32_t* note(size_t count) {
    if (others_ns_.size() < others_ + count) [[unlikely]]
      others_ns_.resize(2 * (others_ + count));
    return others_ns_.data() + std::exchange(others_, others_ + count);
  }
  // For one of the DueList's that has crossed a link, and that will be released again at the same router.
  void leave_out(const Packet& packet, RunTime time) {
    if (!only_real_ || packet.is_real()) left_out_.push_back(time);
  }
  // Offline there is no `now`.
  void stop(DueList& due, RunTime window_start, std::optional<RunTime> now);

 private:
  void judge(std::span<const Packet> packets, size_t releases, RunTime window_start, RunTime now);

  ReleaseCounts& counts_;
  const bool only_real_;
  std::vector<uint32_t> others_ns_ = std::vector<uint32_t>(4096);
  size_t others_ = 0;
  std::vector<RunTime> left_out_;
};

}  // namespace skein
