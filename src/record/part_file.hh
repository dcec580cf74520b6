#pragma once

#include <filesystem>

#include "record/block.hh"

namespace skein {

// A stretch of a part's bytes that starts at a block.
struct Extent {
  uint64_t begin = 0, end = 0;
};

// A part, or any prefix of one, on disk. Several threads may read at once, each with its own decoder.
class PartFile {
 public:
  // Gives those bytes, or fewer if the file has shrunk. Several threads may call it at once.
  using Source = std::function<std::string(uint64_t offset, size_t size)>;

  explicit PartFile(const std::filesystem::path& path);
  PartFile(std::string name, uint64_t size, Source source)
      : name_(std::move(name)), source_(std::move(source)), size_(size) {}

  const std::string& name() const { return name_; }
  uint64_t size() const { return size_; }

  // Extents that each end with the block that reaches `bytes`. It goes by the blocks' headers, and checks no
  // more.
  std::vector<Extent> cut(uint64_t bytes) const;
  // Visits the wanted records of the blocks that start in `extent`, up to the first that is torn or damaged.
  // Returns where the last good block ends.
  uint64_t read(Extent extent, BlockDecoder& decoder, Kinds wanted, const RecordVisitor& visit,
                const BatchVisitor& visit_batch = {}) const;
  // The same for blocks that have been read before. Throws if they are no longer intact.
  void read_again(Extent extent, BlockDecoder& decoder, Kinds wanted, const RecordVisitor& visit,
                  const BatchVisitor& visit_batch = {}) const;

 private:
  std::string bytes_at(uint64_t offset, size_t size) const;

  std::string name_;
  Source source_;
  uint64_t size_;
};

}  // namespace skein
