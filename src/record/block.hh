#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "record/run_records.hh"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

// A part is a sequence of blocks, each of which can be checked and decoded alone:
//
//   block    "SKPB" | u32 stored size | u32 plain size | u64 checksum | one zstd frame of records
//   record   tag | varint size | fields
//   batch    128 + tag | varint size | columns
//
// Integers are little-endian. The checksum is XXH3 of the frame, seeded by the block's offset in the part.
namespace skein {

inline constexpr size_t kBlockHeaderBytes = 20;
inline constexpr size_t kMaxBlockBytes = size_t{64} << 20;
inline constexpr size_t kRecordKinds = std::variant_size_v<Record>;

// A set of kinds of record: bit n stands for Record's nth alternative.
using Kinds = uint64_t;
inline constexpr Kinds kAllKinds = ~Kinds{0};

template <typename Kind, size_t kTag = 0>
constexpr size_t tag_of() {
  if constexpr (std::is_same_v<Kind, std::variant_alternative_t<kTag, Record>>) {
    return kTag;
  } else {
    return tag_of<Kind, kTag + 1>();
  }
}

template <typename... Each>
inline constexpr Kinds kKinds = ((Kinds{1} << tag_of<Each>()) | ...);

using RecordVisitor = std::function<void(const Record&)>;
// For a reader that is quicker with many records at once. Without one, a batch's records come one by one.
using RecordBatch = std::variant<std::span<const Entry>, std::span<const Ending>, std::span<const Hop>>;
using BatchVisitor = std::function<void(const RecordBatch&)>;

// Makes one part's blocks, in order.
class BlockEncoder {
 public:
  BlockEncoder();

  void add(const Record& record);
  // `columns` are what pack_columns made of records with this tag.
  void add_batch(size_t tag, std::string_view columns);
  // The records added since the last seal, before compression.
  std::string_view plain() const { return plain_; }
  // Returns them as the part's next block.
  std::string seal();

 private:
  void add_plain(size_t tag, std::string_view bytes);

  std::shared_ptr<ZSTD_CCtx_s> compressor_;
  std::string plain_, fields_;
  std::array<std::array<uint64_t, 16>, kRecordKinds> previous_{};
  size_t batch_bytes_ = 0;  // Of plain_.
  uint64_t offset_ = 0;
};

class BlockDecoder {
 public:
  BlockDecoder();

  // The size of the whole block that starts with `header`, or nothing if no block starts so.
  static std::optional<size_t> block_size(std::string_view header);
  // Visits the wanted records of the block at `offset` in its part. False if it is damaged.
  bool decode(std::string_view block, uint64_t offset, Kinds wanted, const RecordVisitor& visit,
              const BatchVisitor& visit_batch = {});

 private:
  std::shared_ptr<ZSTD_DCtx_s> decompressor_;
  std::string plain_;
};

// Visits the wanted records of a block's plain bytes, as far as they are well formed, and says if all were.
bool decode_records(std::string_view plain, Kinds wanted, const RecordVisitor& visit,
                    const BatchVisitor& visit_batch = {});

}  // namespace skein
