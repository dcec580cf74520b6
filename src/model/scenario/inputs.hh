#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "base/input_file.hh"
#include "model/scenario/load.hh"
#include "model/scenario/section.hh"

namespace skein {

// Throws InputError if the file cannot be read, or is larger than `most_bytes`.
std::string read_input_file(const std::filesystem::path& path, size_t most_bytes);

// The files that a scenario names. Each is read once, and gets a name of its own under inputs/.
class Inputs {
 public:
  // Paths are relative to `folder`.
  explicit Inputs(std::filesystem::path folder) : folder_(std::move(folder)) {}
  // Paths are entries of `bundle`, which must outlive this. The disk is never read.
  explicit Inputs(const ScenarioBundle& bundle) : source_(&bundle) {}

  // Makes one file's bytes of what is at a path, or declines.
  using Gather = std::optional<std::string> (*)(const std::filesystem::path& path, size_t most_bytes);

  // Reads the file that `key` names, and points the resolved scenario at its copy.
  InputFile open(Section& section, std::string_view key, Gather gather = nullptr);
  // See Scenario::reading_bytes.
  size_t reading_bytes() const;
  ScenarioBundle take_copies() { return std::move(copies_); }

 private:
  std::string read(const std::string& path, Gather gather) const;
  std::string unused_name(const std::string& path) const;

  std::filesystem::path folder_;
  const ScenarioBundle* source_ = nullptr;
  ScenarioBundle copies_;
  std::map<std::string, std::string> copy_of_;
  size_t total_bytes_ = 0, most_trace_rows_ = 0;
};

}  // namespace skein
