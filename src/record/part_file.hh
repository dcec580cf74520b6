#pragma once

#include <filesystem>

#include "base/file_descriptor.hh"
#include "record/block.hh"

namespace skein {

// A stretch of a part's bytes that starts at a block.
struct Extent {
  uint64_t begin = 0, end = 0;
};

// A part, or any prefix of one, on disk. Several threads may read at once, each with its own decoder.
class PartFile {
 public:
  explicit PartFile(const std::filesystem::path& path);

  const std::filesystem::path& path() const { return path_; }
  uint64_t size() const { return size_; }

  // Visits the wanted records of the blocks that start in `extent`, up to the first that is torn or damaged.
  // Returns where the last good block ends.
  uint64_t read(Extent extent, BlockDecoder& decoder, Kinds wanted, const RecordVisitor& visit,
                const BatchVisitor& visit_batch = {}) const;
  // The same for blocks that have been read before. Throws if they are no longer intact.
  void read_again(Extent extent, BlockDecoder& decoder, Kinds wanted, const RecordVisitor& visit,
                  const BatchVisitor& visit_batch = {}) const;

 private:
  std::string bytes_at(uint64_t offset, size_t size) const;

  std::filesystem::path path_;
  FileDescriptor file_;
  uint64_t size_;
};

}  // namespace skein
