#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "cluster/store/disk.hh"
#include "cluster/store/object.hh"

namespace skein {

// Where a block of an object starts: in its content, and in this copy's file.
struct BlockPlace {
  uint64_t in_content = 0, in_file = 0;
};

// An object's content, read at any place by any thread. No checksum is compared, so this is for content that
// has its own. It throws Damaged if the blocks do not fit together.
class ObjectContent {
 public:
  // From the block at `first`, or else the very first, to the one that has the byte before `end`.
  ObjectContent(std::unique_ptr<DiskFile> file, BlockPlace first, uint64_t end)
      : file_(std::move(file)), first_(first), end_(end) {}

  std::string read(uint64_t offset, size_t size);
  BlockPlace block_with(uint64_t offset) { return *find(offset); }

 private:
  std::vector<BlockPlace>::const_iterator find(uint64_t offset);

  const std::unique_ptr<DiskFile> file_;
  const BlockPlace first_;
  const uint64_t end_;
  std::mutex mapping_;
  std::vector<BlockPlace> blocks_;  // And where the last ends. It is filled on first use.
};

}  // namespace skein
