#include "cluster/archive/part_facts.hh"

#include "record/block.hh"

namespace skein {
namespace {

// Stops at the first block that is not whole and sound.
void visit_until(ObjectReader& part, const RecordVisitor& visit, const std::function<bool()>& has_enough) {
  BlockDecoder decoder;
  std::string ahead;
  const auto have = [&](size_t size) {
    for (std::string_view piece; ahead.size() < size && !(piece = part.next()).empty();) ahead += piece;
    return ahead.size() >= size;
  };
  for (uint64_t offset = 0; !has_enough() && have(kBlockHeaderBytes);) {
    const std::optional<size_t> size = BlockDecoder::block_size(ahead);
    if (!size || !have(*size) || !decoder.decode({ahead.data(), *size}, offset, kAllKinds, visit)) return;
    ahead.erase(0, *size);
    offset += *size;
  }
}

}  // namespace

std::optional<RunHeader> read_header(ObjectReader& part) {
  std::optional<RunHeader> header;
  const auto take = [&](const Record& record) {
    if (const auto* const found = std::get_if<RunHeader>(&record)) header = *found;
  };
  visit_until(part, take, [&] { return header.has_value(); });
  return header;
}

HostFacts read_facts(ObjectReader& part) {
  HostFacts facts;
  visit_until(
      part, [&](const Record& record) { facts.absorb(record); }, [] { return false; });
  return facts;
}

}  // namespace skein
