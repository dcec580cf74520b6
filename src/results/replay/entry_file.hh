#pragma once

#include "record/block.hh"
#include "results/merge/output_file.hh"

namespace skein {

// Writes the real packets that an offline run is to send, as the blocks of a part.
class EntryFile {
 public:
  explicit EntryFile(const std::filesystem::path& path) : output_(path) {}

  // In order of `sent`, then of id.
  void add(const Entry& entry) {
    encoder_.add(entry);
    if (encoder_.plain().size() >= kBlockBytes) finish();
  }
  void finish() {
    if (!encoder_.plain().empty()) output_.write(encoder_.seal());
  }

 private:
  static constexpr size_t kBlockBytes = 256 << 10;

  OutputFile output_;
  BlockEncoder encoder_;
};

}  // namespace skein
