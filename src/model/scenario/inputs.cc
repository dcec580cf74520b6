#include "model/scenario/inputs.hh"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "base/file_descriptor.hh"
#include "base/text.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/presets.hh"
#include "model/scenario/suggest.hh"

namespace skein {
namespace {

constexpr std::string_view kPresetPrefix = "preset:";
constexpr size_t kLongestFileName = 100;

}  // namespace

std::string read_input_file(const std::filesystem::path& path, size_t most_bytes) {
  const auto refuse_past_limit = [&](size_t size) {
    if (size <= most_bytes) return;
    throw InputError(fmt::format("{} passes the limit of {} MB; use a smaller file", path.string(),
                                 most_bytes / 1'000'000));
  };
  try {
    const FileDescriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open"};
    if (is_regular_file(path)) refuse_past_limit(file_size(path));
    std::string bytes;
    std::array<char, 65536> buffer{};
    while (const ssize_t count = check_call(::read(file.get(), buffer.data(), buffer.size()), "read")) {
      bytes.append(buffer.data(), static_cast<size_t>(count));
      refuse_past_limit(bytes.size());  // A pipe has no size to check beforehand.
    }
    return bytes;
  } catch (const std::system_error& error) {
    throw InputError(
        fmt::format("cannot read {}: {}; check the path", path.string(), error.code().message()));
  }
}

InputFile Inputs::open(Section& section, std::string_view key, Gather gather) {
  const std::string path = section.text(key);
  if (!copy_of_.contains(path)) {
    std::string bytes;
    try {
      bytes = read(path, gather);
    } catch (const InputError& error) {
      section.refuse(key, error.what());
    }
    total_bytes_ += bytes.size();
    copy_of_[path] = copies_.emplace(unused_name(path), std::move(bytes)).first->first;
  }
  if (key == "trace") {
    const auto rows = static_cast<size_t>(std::ranges::count(copies_.at(copy_of_[path]), '\n'));
    most_trace_rows_ = std::max(most_trace_rows_, rows);
  }
  section.resolve(key, toml_string(copy_of_[path]));
  return {path.starts_with(kPresetPrefix) ? path : (folder_ / path).string(), copies_.at(copy_of_[path])};
}

// A host has each file as it was sent and as it is read. An XML file or a trace is also parsed whole, one at
// a time.
size_t Inputs::reading_bytes() const {
  constexpr size_t kCopies = 2, kBytesForTag = 64, kBytesForTraceRow = 400;
  size_t parsed = kBytesForTraceRow * most_trace_rows_;
  for (const auto& [name, bytes] : copies_) {
    if (const auto tags = static_cast<size_t>(std::ranges::count(bytes, '<')); tags > 0)
      parsed = std::max(parsed, bytes.size() + kBytesForTag * tags);
  }
  return kCopies * total_bytes_ + parsed;
}

std::string Inputs::read(const std::string& path, Gather gather) const {
  if (path.starts_with(kPresetPrefix)) {
    const std::string name = path.substr(kPresetPrefix.size());
    if (const auto bytes = find_preset(name, ".csv")) return std::string{*bytes};
    throw InputError(
        fmt::format("there is no built-in list {}; {}", excerpt(name), suggest(name, preset_names(".csv"))));
  }
  if (source_ == nullptr) {
    const size_t room = kMaxInputBytes - std::min(total_bytes_, kMaxInputBytes);
    std::optional<std::string> gathered = gather == nullptr ? std::nullopt : gather(folder_ / path, room);
    return gathered ? std::move(*gathered) : read_input_file(folder_ / path, room);
  }
  const auto found = source_->find(path);
  if (found == source_->end())
    throw InputError(fmt::format("the saved scenario has no file {}", excerpt(path)));
  return found->second;
}

std::string Inputs::unused_name(const std::string& path) const {
  std::string name = path.starts_with(kPresetPrefix) ? path.substr(kPresetPrefix.size()) + ".csv"
                                                     : std::filesystem::path{path}.filename().string();
  name.erase(0, name.size() - std::min(name.size(), kLongestFileName));
  for (char& letter : name) {
    if (std::isalnum(static_cast<unsigned char>(letter)) == 0 && letter != '.' && letter != '-') letter = '_';
  }
  if (name.empty() || name.starts_with('.')) name.insert(0, "file");
  std::string unused = "inputs/" + name;
  for (size_t number = 2; copies_.contains(unused); ++number)
    unused = fmt::format("inputs/{}-{}", number, name);
  return unused;
}

}  // namespace skein
