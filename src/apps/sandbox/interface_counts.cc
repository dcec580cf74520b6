#include "apps/sandbox/interface_counts.hh"

#include <fcntl.h>

#include <array>
#include <charconv>

#include "base/text.hh"

namespace skein {
namespace {

std::string read_from_start(const FileDescriptor& file) {
  std::string text;
  std::array<char, 16'384> buffer{};
  ssize_t count = 0;
  while ((count = pread(file.get(), buffer.data(), buffer.size(), static_cast<off_t>(text.size()))) > 0)
    text.append(buffer.data(), static_cast<size_t>(count));
  return text;
}

}  // namespace

FileDescriptor open_interface_counts() {
  return {open("/proc/thread-self/net/dev", O_RDONLY | O_CLOEXEC), "open the interfaces' counters"};
}

// A row has a name and a colon, and then eight numbers for each direction: bytes, frames, errors, drops, ...
std::vector<InterfaceCounts> read_interface_counts(const FileDescriptor& file) {
  std::vector<InterfaceCounts> all;
  const std::string text = read_from_start(file);
  for (std::string_view rows = text; !rows.empty();) {
    const std::string_view row = take_line(rows);
    const size_t colon = row.find(':');
    if (colon == std::string_view::npos) continue;
    std::array<uint64_t, 12> numbers{};
    std::string_view rest = row.substr(colon + 1);
    for (uint64_t& number : numbers) {
      rest = trimmed(rest);
      rest = {std::from_chars(rest.begin(), rest.end(), number).ptr, rest.end()};
    }
    all.push_back({std::string{trimmed(row.substr(0, colon))}, numbers[1], numbers[3], numbers[11]});
  }
  return all;
}

}  // namespace skein
