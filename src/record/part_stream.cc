#include "record/part_stream.hh"

namespace skein {

void PartStream::take(std::string_view bytes, const RecordVisitor& visit) {
  if (is_damaged_) return;
  ahead_ += bytes;
  std::string_view rest = ahead_;
  while (rest.size() >= kBlockHeaderBytes) {
    const std::optional<size_t> size = BlockDecoder::block_size(rest);
    if (size && *size > rest.size()) break;
    is_damaged_ = !size || !decoder_.decode(rest.substr(0, *size), offset_, kAllKinds, visit);
    if (is_damaged_) return;
    rest.remove_prefix(*size);
    offset_ += *size;
  }
  ahead_.erase(0, ahead_.size() - rest.size());
}

}  // namespace skein
