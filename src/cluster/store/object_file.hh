#pragma once

#include <xxhash.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

#include "cluster/store/disk.hh"
#include "cluster/store/object.hh"
#include "cluster/store/object_content.hh"

// One object's file, as README.md describes it. Neither class owns its file.
namespace skein {

bool is_valid(const ObjectKey& key);

// Whether the error is about one file or folder, and says nothing of the process or of the others.
bool is_unreadable(const std::system_error& error);

// The length and digest of the content so far.
class ContentSum {
 public:
  ContentSum();

  void add(std::string_view bytes);
  ObjectInfo describe(const ObjectKey& key, bool torn) const;

 private:
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_;
  uint64_t bytes_ = 0;
};

ObjectInfo describe_content(const ObjectKey& key, const ContentSource& source);

enum class BlockKind : uint32_t { kHeader = 1, kContent = 2, kSeal = 3 };
// A block's kind and length, which come before its payload.
inline constexpr size_t kBlockStart = sizeof(BlockKind) + sizeof(uint32_t);

// Throws Damaged.
void read_exactly(const DiskFile& file, char* into, size_t size, uint64_t offset);

class ObjectFileWriter {
 public:
  // Writes at `offset`, which must be the file's end.
  ObjectFileWriter(DiskFile& file, uint64_t offset) : file_(file), offset_(offset) {}

  void write_header(const ObjectKey& key, bool streamed);
  void write_content(std::string_view bytes);
  void write_seal(const ObjectInfo& info);

 private:
  void write_block(BlockKind kind, std::string_view payload);

  DiskFile& file_;
  uint64_t offset_;
  std::string block_;
};

// Every call throws Damaged on meeting anything but a sound block.
class ObjectFileReader {
 public:
  explicit ObjectFileReader(const DiskFile& file);

  const ObjectKey& key() const { return key_; }
  bool streamed() const { return streamed_; }
  // What the seal at the file's end says. Reads no content.
  ObjectInfo read_seal();
  // Empty once a seal that matches the content has been read.
  std::string_view next();
  // For the same file, opened anew.
  void go_on_in(const DiskFile& file) { file_ = &file; }
  // Reads the one block there.
  void check_block(uint64_t offset) { read_block(offset); }
  // The places of the blocks that ObjectContent describes, and of the next. Reads no content.
  std::vector<BlockPlace> map(BlockPlace first, uint64_t end) const;

  // Of the blocks read so far.
  uint64_t sound_length() const { return offset_; }
  const ContentSum& sum() const { return sum_; }

 private:
  struct Block {
    BlockKind kind;
    std::string_view payload;
  };

  // A block's kind and length, unchecked.
  std::pair<BlockKind, size_t> read_start(uint64_t offset) const;
  Block read_block(uint64_t offset);
  ObjectInfo to_seal(Block block) const;

  const DiskFile* file_;
  uint64_t size_ = 0;
  uint64_t offset_ = 0;
  ObjectKey key_;
  bool streamed_ = false;
  ContentSum sum_;
  std::string block_;
};

}  // namespace skein
