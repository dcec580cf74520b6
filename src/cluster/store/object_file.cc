#include "cluster/store/object_file.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/names.hh"
#include "cluster/transport/codec.hh"

namespace skein {
namespace {

constexpr std::string_view kFormat = "skein object 1";
constexpr size_t kMaxName = 128;
constexpr int kReadTries = 3;
constexpr size_t kBlockOverhead = kBlockStart + sizeof(uint64_t);
constexpr size_t kSealPayload = 2 * sizeof(uint64_t) + 1;

// The offset is the seed, so a sound block in the wrong place fails too.
uint64_t checksum(std::string_view block, uint64_t offset) {
  return XXH3_64bits_withSeed(block.data(), block.size(), offset);
}

}  // namespace

bool is_valid(const ObjectKey& key) {
  return is_plain_name(key.run, kMaxName) && is_plain_name(key.name, kMaxName);
}

bool is_unreadable(const std::system_error& error) {
  // EBADMSG and EUCLEAN are what file systems say of their own failed checksums.
  constexpr std::array kCodes{EIO, EACCES, EPERM, ELOOP, ESTALE, EBADMSG, EUCLEAN};
  return std::ranges::count(kCodes, error.code().value()) > 0;
}

ContentSum::ContentSum() : state_(XXH3_createState(), &XXH3_freeState) {
  if (XXH3_64bits_reset(state_.get()) != XXH_OK) throw std::bad_alloc();
}

void ContentSum::add(std::string_view bytes) {
  XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
  bytes_ += bytes.size();
}

ObjectInfo ContentSum::describe(const ObjectKey& key, bool torn) const {
  return {key, bytes_, XXH3_64bits_digest(state_.get()), torn};
}

ObjectInfo describe_content(const ObjectKey& key, const ContentSource& source) {
  ContentSum sum;
  source([&](std::string_view block) { sum.add(block); });
  return sum.describe(key, false);
}

void ObjectFileWriter::write_header(const ObjectKey& key, bool streamed) {
  write_block(BlockKind::kHeader,
              FieldWriter{}.text(kFormat).text(key.run).text(key.name).flag(streamed).take());
}

void ObjectFileWriter::write_content(std::string_view bytes) { write_block(BlockKind::kContent, bytes); }

void ObjectFileWriter::write_seal(const ObjectInfo& info) {
  write_block(BlockKind::kSeal, FieldWriter{}.number(info.bytes).number(info.digest).flag(info.torn).take());
}

void ObjectFileWriter::write_block(BlockKind kind, std::string_view payload) {
  block_.assign(FieldWriter{}.number(kind).take());
  append_text(block_, payload);
  block_.append(FieldWriter{}.number(checksum(block_, offset_)).take());
  file_.append(block_);
  offset_ += block_.size();
}

ObjectFileReader::ObjectFileReader(const DiskFile& file) : file_(&file), size_(file.size()) {
  const Block header = read_block(0);
  try {
    FieldReader fields{header.payload};
    if (header.kind != BlockKind::kHeader || fields.text() != kFormat) throw Damaged("it is not an object");
    key_.run = fields.text();
    key_.name = fields.text();
    streamed_ = fields.flag();
  } catch (const WireError&) {
    throw Damaged("its header is malformed");
  }
  if (!is_valid(key_)) throw Damaged("its header has an impossible name");
  offset_ = header.payload.size() + kBlockOverhead;
}

ObjectInfo ObjectFileReader::read_seal() {
  if (size_ < kSealPayload + kBlockOverhead) throw CutShort("it is cut short");
  const uint64_t offset = size_ - kSealPayload - kBlockOverhead;
  if (read_start(offset) != std::pair{BlockKind::kSeal, kSealPayload}) throw CutShort("it has no seal");
  return to_seal(read_block(offset));
}

std::string_view ObjectFileReader::next() {
  const Block block = read_block(offset_);
  if (block.kind == BlockKind::kContent && !block.payload.empty()) {
    offset_ += block.payload.size() + kBlockOverhead;
    sum_.add(block.payload);
    return block.payload;
  }
  const ObjectInfo sealed = to_seal(block);
  if (sealed != sum_.describe(key_, sealed.torn) || offset_ + block_.size() != size_) {
    throw Damaged("its content does not match its seal");
  }
  return {};
}

ObjectInfo ObjectFileReader::to_seal(Block block) const {
  if (block.kind != BlockKind::kSeal || block.payload.size() != kSealPayload) throw Damaged("it has no seal");
  FieldReader fields{block.payload};
  return {key_, fields.number<uint64_t>(), fields.number<uint64_t>(), fields.number<uint8_t>() != 0};
}

std::pair<BlockKind, size_t> ObjectFileReader::read_start(uint64_t offset) const {
  std::array<char, kBlockStart> start{};
  read_exactly(*file_, start.data(), start.size(), offset);
  FieldReader fields{{start.data(), start.size()}};
  const auto kind = fields.number<BlockKind>();
  return {kind, fields.number<uint32_t>()};
}

ObjectFileReader::Block ObjectFileReader::read_block(uint64_t offset) {
  const auto [kind, length] = read_start(offset);
  if (length > kMaxBlock) throw Damaged(fmt::format("the block at byte {} has an impossible length", offset));

  block_.resize(length + kBlockOverhead);
  read_exactly(*file_, block_.data(), block_.size(), offset);
  FieldReader whole{block_};
  const std::string_view covered = whole.raw(kBlockStart + length);
  if (whole.number<uint64_t>() != checksum(covered, offset)) {
    throw Damaged(fmt::format("the block at byte {} fails its checksum", offset));
  }
  return {kind, covered.substr(kBlockStart)};
}

std::vector<BlockPlace> ObjectFileReader::map(BlockPlace first, uint64_t end) const {
  std::vector<BlockPlace> blocks{first.in_file == 0 ? BlockPlace{0, offset_} : first};
  while (blocks.back().in_content < end) {
    const auto [in_content, in_file] = blocks.back();
    const auto [kind, length] = read_start(in_file);
    if (kind != BlockKind::kContent || length == 0 || length > kMaxBlock)
      throw Damaged(fmt::format("the block at byte {} has no content", in_file));
    blocks.push_back({in_content + length, in_file + length + kBlockOverhead});
  }
  return blocks;
}

void read_exactly(const DiskFile& file, char* into, size_t size, uint64_t offset) {
  for (int tries = 1;; ++tries) {
    try {
      if (file.read(into, size, offset) != size) throw CutShort("it is cut short");
      return;
    } catch (const std::system_error& error) {
      if (!is_unreadable(error)) throw;
      if (tries == kReadTries) throw Unreadable(fmt::format("the disk cannot read byte {}", offset));
    }
  }
}

}  // namespace skein
