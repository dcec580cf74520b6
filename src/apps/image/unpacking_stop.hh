#pragma once

#include <functional>
#include <stdexcept>

namespace skein {

struct UnpackingStopped : std::runtime_error {
  UnpackingStopped()
      : std::runtime_error("the run was stopped before it started, while an image was unpacked") {}
};

// While one exists, its thread's work on any image throws UnpackingStopped soon after `is_wanted` holds.
class UnpackingStop {
 public:
  explicit UnpackingStop(std::function<bool()> is_wanted);
  UnpackingStop(const UnpackingStop&) = delete;
  ~UnpackingStop();

  // For each entry of an image, and each piece of a file.
  static void heed();
};

}  // namespace skein
