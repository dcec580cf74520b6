#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "record/records.hh"

// The records that come with every real packet are stored in batches, a field at a time. That is as small as
// rows under zstd, and several times quicker to write and to read. README.md has the layout.
// `Kind` is Entry, Ending or Hop.
namespace skein {

inline constexpr size_t kBatchRecords = 128;

// Appends 1 to kBatchRecords records to `bytes`. It uses `records` as scratch space.
template <typename Kind>
void pack_columns(std::span<Kind> records, std::string& bytes);

// Replaces `records`. False if the bytes are malformed. Fields past their end keep their defaults.
template <typename Kind>
bool unpack_columns(std::string_view bytes, std::vector<Kind>& records);

}  // namespace skein
