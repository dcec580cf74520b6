#pragma once

#include <string>
#include <string_view>

#include "record/block.hh"

namespace skein {

// Reads a part that comes in pieces of any size. Nothing counts from the first damaged block on.
class PartStream {
 public:
  // Visits the records of each block that `bytes` complete.
  void take(std::string_view bytes, const RecordVisitor& visit);

 private:
  BlockDecoder decoder_;
  std::string ahead_;
  uint64_t offset_ = 0;
  bool is_damaged_ = false;
};

}  // namespace skein
