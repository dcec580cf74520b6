#include "record/block.hh"

#include <xxhash.h>
#include <zstd.h>

#include <cstring>

#include "base/errors.hh"
#include "record/columns.hh"
#include "record/field_codec.hh"

namespace skein {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint32_t kMagic = 0x42504b53;  // "SKPB"
constexpr int kCompressionLevel = 1;
// Full batches shrink by little more, so in a block that is mostly those zstd hardly looks for anything.
constexpr int kLevelForBatches = -1000;
constexpr size_t kManyBatchBytes = 16 << 10;
constexpr uint8_t kBatchTags = 128;

struct [[gnu::packed]] BlockHeader {
  uint32_t magic, stored_size, plain_size;
  uint64_t checksum;
};
static_assert(sizeof(BlockHeader) == kBlockHeaderBytes);

BlockHeader header_of(std::string_view block) {
  BlockHeader header{};
  std::memcpy(&header, block.data(), sizeof header);
  return header;
}

template <size_t kTag>
bool decode_as(FieldDecoder decoder, Record& record) {
  return decoder.take_record(record.emplace<kTag>());
}

template <size_t... kTags>
constexpr auto decoders(std::index_sequence<kTags...> /*tags*/) {
  return std::array{&decode_as<kTags>...};
}

template <typename Kind>
bool visit_columns(std::string_view bytes, const RecordVisitor& visit, const BatchVisitor& visit_batch,
                   std::vector<Kind>& records) {
  if (!unpack_columns(bytes, records)) return false;
  if (visit_batch) {
    visit_batch(std::span<const Kind>(records));
    return true;
  }
  Record record = Kind{};
  for (const Kind& each : records) {
    std::get<Kind>(record) = each;
    visit(record);
  }
  return true;
}

}  // namespace

BlockEncoder::BlockEncoder() : compressor_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  if (!compressor_) throw std::bad_alloc();
}

void BlockEncoder::add(const Record& record) {
  fields_.clear();
  FieldEncoder encoder(fields_, previous_[record.index()]);
  std::visit([&](const auto& kind) { encoder.put(kind); }, record);
  add_plain(record.index(), fields_);
}

void BlockEncoder::add_batch(size_t tag, std::string_view columns) {
  add_plain(kBatchTags + tag, columns);
  batch_bytes_ += columns.size();
}

void BlockEncoder::add_plain(size_t tag, std::string_view bytes) {
  plain_.push_back(static_cast<char>(tag));
  put_varint(std::back_inserter(plain_), bytes.size());
  plain_ += bytes;
}

std::string BlockEncoder::seal() {
  ensure(plain_.size() <= kMaxBlockBytes, "a block is small enough to be read back");
  std::string block(kBlockHeaderBytes + ZSTD_compressBound(plain_.size()), '\0');
  char* frame = block.data() + kBlockHeaderBytes;
  const bool is_packed = batch_bytes_ > std::max(kManyBatchBytes, plain_.size() / 4 * 3);
  const size_t stored =
      ZSTD_compressCCtx(compressor_.get(), frame, block.size() - kBlockHeaderBytes, plain_.data(),
                        plain_.size(), is_packed ? kLevelForBatches : kCompressionLevel);
  if (ZSTD_isError(stored) != 0) throw std::runtime_error(ZSTD_getErrorName(stored));
  const BlockHeader header{kMagic, static_cast<uint32_t>(stored), static_cast<uint32_t>(plain_.size()),
                           XXH3_64bits_withSeed(frame, stored, offset_)};
  std::memcpy(block.data(), &header, sizeof header);
  block.resize(kBlockHeaderBytes + stored);
  offset_ += block.size();
  plain_.clear();
  previous_ = {};
  batch_bytes_ = 0;
  return block;
}

BlockDecoder::BlockDecoder() : decompressor_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  if (!decompressor_) throw std::bad_alloc();
}

std::optional<size_t> BlockDecoder::block_size(std::string_view header) {
  if (header.size() < kBlockHeaderBytes) return std::nullopt;
  const BlockHeader parsed = header_of(header);
  if (parsed.magic != kMagic || parsed.plain_size > kMaxBlockBytes ||
      parsed.stored_size > ZSTD_compressBound(parsed.plain_size))
    return std::nullopt;
  return kBlockHeaderBytes + parsed.stored_size;
}

bool BlockDecoder::decode(std::string_view block, uint64_t offset, Kinds wanted, const RecordVisitor& visit,
                          const BatchVisitor& visit_batch) {
  if (block_size(block) != block.size()) return false;
  const BlockHeader header = header_of(block);
  const std::string_view frame = block.substr(kBlockHeaderBytes);
  if (XXH3_64bits_withSeed(frame.data(), frame.size(), offset) != header.checksum) return false;
  if (ZSTD_getFrameContentSize(frame.data(), frame.size()) != header.plain_size) return false;
  plain_.resize(header.plain_size);
  const size_t size =
      ZSTD_decompressDCtx(decompressor_.get(), plain_.data(), plain_.size(), frame.data(), frame.size());
  return size == plain_.size() && decode_records(plain_, wanted, visit, visit_batch);
}

bool decode_records(std::string_view plain, Kinds wanted, const RecordVisitor& visit,
                    const BatchVisitor& visit_batch) {
  static constexpr auto kDecoders = decoders(std::make_index_sequence<kRecordKinds>());
  std::array<PreviousWords, kRecordKinds> previous{};
  Record record;
  std::tuple<std::vector<Entry>, std::vector<Ending>, std::vector<Hop>> batches;
  while (!plain.empty()) {
    const auto tag = static_cast<uint8_t>(plain.front());
    plain.remove_prefix(1);
    uint64_t size = 0;
    if (!take_varint(plain, size) || size > plain.size()) return false;
    const std::string_view bytes = plain.substr(0, size);
    plain.remove_prefix(size);
    const size_t kind = tag % kBatchTags;
    if (kind >= kRecordKinds || ((wanted >> kind) & 1) == 0) continue;
    if (tag < kBatchTags) {
      if (!kDecoders[tag](FieldDecoder(bytes, previous[tag]), record)) return false;
      visit(record);
      continue;
    }
    const auto take = [&]<typename Kind>(std::vector<Kind>& batch) {
      return kind != tag_of<Kind>() || visit_columns(bytes, visit, visit_batch, batch);
    };
    if (!std::apply([&](auto&... each) { return (take(each) && ...); }, batches)) return false;
  }
  return true;
}

}  // namespace skein
