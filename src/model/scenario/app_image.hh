#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace skein {

// The image that an application runs in.
struct AppImage {
  std::string path;    // From the folder in which applications start.
  std::string digest;  // Empty if the scenario names none, and was not loaded for a run.
  std::string user;    // Empty for the image's own.
  bool uses_entry_point = false;
  std::optional<std::vector<std::string>> arguments;  // In place of those that the image gives that.
  std::vector<std::string> environment;               // The application's `env`, as KEY=VALUE.
};

// Throws InputError.
using DigestOfImage = std::function<std::string(const AppImage& image)>;

}  // namespace skein
