#pragma once

#include "record/block.hh"
#include "record/columns.hh"
#include "results/merge/output_file.hh"

namespace skein {

// Writes the real packets that an offline run is to send, as the blocks of a part.
class EntryFile {
 public:
  explicit EntryFile(const std::filesystem::path& path) : output_(path) {}

  // Before any entry, and in order.
  void add(const LoggedAnswer& answer) {
    encoder_.add(answer);
    finish();
  }
  // In order of `sent`, then of id.
  void add(const Entry& entry) {
    batch_.push_back(entry);
    if (batch_.size() == kBatchRecords) pack();
    if (encoder_.plain().size() >= kBlockBytes) finish();
  }
  // Of a packet that its receiver did not take.
  void add_refusal(const Ending& packet) { encoder_.add(packet); }
  void finish() {
    if (!batch_.empty()) pack();
    if (!encoder_.plain().empty()) output_.write(encoder_.seal());
  }

 private:
  static constexpr size_t kBlockBytes = 32 << 10;

  void pack() {
    std::string columns;
    pack_columns<Entry>(batch_, columns);
    encoder_.add_batch(tag_of<Entry>(), columns);
    batch_.clear();
  }

  OutputFile output_;
  BlockEncoder encoder_;
  std::vector<Entry> batch_;
};

}  // namespace skein
