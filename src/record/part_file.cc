#include "record/part_file.hh"

#include <fcntl.h>

#include <algorithm>

#include "base/file_descriptor.hh"

namespace skein {
namespace {

constexpr size_t kReadBytes = size_t{256} << 10;

PartFile::Source source_in(const std::string& path) {
  const auto file =
      std::make_shared<FileDescriptor>(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path);
  return [file, path](uint64_t offset, size_t size) {
    std::string bytes(size, '\0');
    size_t filled = 0;
    while (filled < size) {
      const ssize_t got =
          ::pread(file->get(), bytes.data() + filled, size - filled, static_cast<off_t>(offset + filled));
      if (got < 0) throw_system_error("read " + path);
      if (got == 0) break;
      filled += static_cast<size_t>(got);
    }
    bytes.resize(filled);
    return bytes;
  };
}

}  // namespace

PartFile::PartFile(const std::filesystem::path& path)
    : name_(path), source_(source_in(name_)), size_(std::filesystem::file_size(path)) {}

std::vector<Extent> PartFile::cut(uint64_t bytes) const {
  std::vector<Extent> extents;
  for (uint64_t offset = 0;;) {
    const std::optional<size_t> size = BlockDecoder::block_size(bytes_at(offset, kBlockHeaderBytes));
    if (!size || *size > size_ - offset) return extents;
    if (extents.empty() || offset - extents.back().begin >= bytes) extents.push_back({offset});
    extents.back().end = offset += *size;
  }
}

uint64_t PartFile::read(Extent extent, BlockDecoder& decoder, Kinds wanted, const RecordVisitor& visit,
                        const BatchVisitor& visit_batch) const {
  std::string buffer;
  std::string_view ahead;  // The buffered bytes from `offset` on.
  uint64_t offset = extent.begin;
  const auto have = [&](size_t size) {
    if (ahead.size() < size)
      ahead = buffer = bytes_at(offset, std::max(size, std::min<uint64_t>(kReadBytes, extent.end - offset)));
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
    throw std::runtime_error(name_ + " changed while it was being read");
}

std::string PartFile::bytes_at(uint64_t offset, size_t size) const {
  return offset < size_ ? source_(offset, std::min<uint64_t>(size, size_ - offset)) : std::string{};
}

}  // namespace skein
