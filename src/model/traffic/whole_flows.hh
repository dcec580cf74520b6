#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "model/routing/course.hh"

namespace skein {

// The flows that a sample runs whole in one slot, and how far: see model/placement/whole_chooser.hh.
class WholeFlows {
 public:
  WholeFlows(std::size_t flows, std::size_t routers, std::size_t columns)
      : is_whole(flows), row_words_(columns / 64 + 1), row_of_(routers), past_(row_words_) {}

  // No hot bucket lies on the way from that router to that column.
  void note_past(NodeId router, uint32_t column) {
    uint32_t& row = row_of_[index_of(router)];
    if (row == 0) {
      row = static_cast<uint32_t>(past_.size());
      past_.resize(past_.size() + row_words_);
    }
    past_[row + column / 64] |= uint64_t{1} << column % 64;
  }
  // Whether that has been noted for a packet's router and column.
  bool is_past(Course course) const {
    return (past_[row_of_[index_of(course.node())] + course.column() / 64] >> course.column() % 64 & 1) != 0;
  }

  std::vector<uint8_t> is_whole;  // For each of Demand::flows(). 0 for one that is never sampled.
  // Of those flows: their packets, the hops that these take whole, and the hops of all flows that can be
  // sampled, with no sample. None is taken to be dropped.
  double packets_per_s = 0, hops_per_s = 0, all_hops_per_s = 0;

 private:
  std::size_t row_words_;
  std::vector<uint32_t> row_of_;  // Where each router's bits start. The first row is empty.
  std::vector<uint64_t> past_;
};

}  // namespace skein
