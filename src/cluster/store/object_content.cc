#include "cluster/store/object_content.hh"

#include <algorithm>
#include <cstring>

#include "cluster/store/object_file.hh"

namespace skein {

std::vector<BlockPlace>::const_iterator ObjectContent::find(uint64_t offset) {
  if (offset < first_.in_content || offset >= end_) throw Damaged("it has no such byte");
  if (const std::lock_guard lock(mapping_); blocks_.empty())
    blocks_ = ObjectFileReader{*file_}.map(first_, end_);
  return std::prev(std::ranges::upper_bound(blocks_, offset, {}, &BlockPlace::in_content));
}

// Blocks can be tiny, so all are read at once, and then what lies between their payloads is taken out.
std::string ObjectContent::read(uint64_t offset, size_t size) {
  if (size == 0) return {};
  const auto in_file = [](const BlockPlace& block, uint64_t at) {
    return block.in_file + kBlockStart + (at - block.in_content);
  };
  auto block = find(offset);
  const uint64_t start = in_file(*block, offset), end = offset + size;
  std::string bytes(in_file(*find(end - 1), end) - start, '\0');
  read_exactly(*file_, bytes.data(), bytes.size(), start);
  for (++block; block->in_content < end; ++block) {
    std::memmove(&bytes[block->in_content - offset], &bytes[in_file(*block, block->in_content) - start],
                 std::min(end, block[1].in_content) - block->in_content);
  }
  bytes.resize(size);
  return bytes;
}

}  // namespace skein
