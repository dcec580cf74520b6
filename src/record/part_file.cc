#include "record/part_file.hh"

#include <fcntl.h>

#include <algorithm>

namespace skein {
namespace {

constexpr size_t kReadBytes = size_t{64} << 10;

}  // namespace

PartFile::PartFile(const std::filesystem::path& path)
    : path_(path),
      file_(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string()),
      size_(std::filesystem::file_size(path)) {}

uint64_t PartFile::read(Extent extent, BlockDecoder& decoder, Kinds wanted, const RecordVisitor& visit,
                        const BatchVisitor& visit_batch) const {
  std::string buffer;
  std::string_view ahead;  // The buffered bytes from `offset` on.
  uint64_t offset = extent.begin;
  const auto have = [&](size_t size) {
    if (ahead.size() < size) ahead = buffer = bytes_at(offset, std::max(size, kReadBytes));
    return ahead.size() >= size;
  };
  while (offset < extent.end && have(kBlockHeaderBytes)) {
    const std::optional<size_t> size = BlockDecoder::block_size(ahead);
    if (!size || !have(*size) || !decoder.decode(ahead.substr(0, *size), offset, wanted, visit, visit_batch))
      break;
    ahead.remove_prefix(*size);
    offset += *size;
  }
  return offset;
}

void PartFile::read_again(Extent extent, BlockDecoder& decoder, Kinds wanted, const RecordVisitor& visit,
                          const BatchVisitor& visit_batch) const {
  if (read(extent, decoder, wanted, visit, visit_batch) != extent.end)
    throw std::runtime_error(path_.string() + " changed while it was being read");
}

std::string PartFile::bytes_at(uint64_t offset, size_t size) const {
  std::string bytes(std::min<uint64_t>(size, size_ - std::min(size_, offset)), '\0');
  size_t filled = 0;
  while (filled < bytes.size()) {
    const ssize_t got = ::pread(file_.get(), bytes.data() + filled, bytes.size() - filled,
                                static_cast<off_t>(offset + filled));
    if (got < 0) throw_system_error("read " + path_.string());
    if (got == 0) break;
    filled += static_cast<size_t>(got);
  }
  bytes.resize(filled);
  return bytes;
}

}  // namespace skein
