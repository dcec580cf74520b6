#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "record/part_file.hh"

namespace skein {

// Reads a file of recorded entries, a block at a time.
class EntryFeed {
 public:
  // It passes over those that are not `wanted`. Throws if the file is damaged. An empty path gives none.
  EntryFeed(const std::filesystem::path& file, std::function<bool(const Entry&)> wanted);

  // The next in order of time, if it was sent before `time`.
  std::optional<Entry> take_before(RunTime time);
  bool is_spent() const { return ready_.empty(); }
  // Why the receiver did not take that packet, wherever it entered, or kNone.
  Detail refusal_of(PacketId packet) const;
  // Gives up the rest.
  void close() { ready_.clear(); }

 private:
  void refill();

  std::optional<PartFile> file_;
  BlockDecoder decoder_;
  std::function<bool(const Entry&)> wanted_;
  uint64_t offset_ = 0;
  std::deque<Entry> ready_;
  std::map<PacketId, Detail> refusals_;
};

}  // namespace skein
