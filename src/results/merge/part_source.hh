#pragma once

#include "record/part_file.hh"

namespace skein {

struct Part;

// A part, or any prefix of one.
struct PartSource {
  std::filesystem::path path;
  std::optional<PartFile> file;              // In place of `path`.
  std::function<void(const Part&)> on_read;  // It may be empty.
};

}  // namespace skein
