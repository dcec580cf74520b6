#pragma once

#include <unordered_map>
#include <utility>

#include "record/records.hh"

namespace skein {

// Sets Entry::tie, for entries that come in order of `sent`. It counts from 1.
class Ties {
 public:
  void number(Entry& entry) {
    if (std::exchange(instant_, entry.sent) != entry.sent) {
      first_sender_ = entry.from;
      of_first_ = 0;
      if (!of_others_.empty()) of_others_ = decltype(of_others_){};
    }
    entry.tie = ++(entry.from == first_sender_ ? of_first_ : of_others_[entry.from]);
  }

 private:
  RunTime instant_ = kNever;
  // How many each has sent at that instant. Most instants have one sender.
  NodeId first_sender_ = kNoNode;
  uint32_t of_first_ = 0;
  std::unordered_map<NodeId, uint32_t> of_others_;
};

}  // namespace skein
