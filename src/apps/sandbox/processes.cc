#include "apps/sandbox/processes.hh"

#include <fmt/format.h>

#include <charconv>
#include <filesystem>
#include <fstream>

namespace skein {
namespace {

std::vector<int> numbers_in(const std::string& folder) {
  std::vector<int> numbers;
  std::error_code gone;
  for (std::filesystem::directory_iterator entry(folder, gone), end; entry != end; entry.increment(gone)) {
    const std::string name = entry->path().filename();
    int number = 0;
    if (std::from_chars(name.data(), name.data() + name.size(), number).ec == std::errc{})
      numbers.push_back(number);
  }
  return numbers;
}

std::string in_status(pid_t process, std::string_view label) {
  std::ifstream status{fmt::format("/proc/{}/status", process)};
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(label)) return line.substr(label.size());
  }
  return "";
}

uint64_t number_in_status(pid_t process, std::string_view label, int base = 10) {
  return std::strtoull(in_status(process, label).c_str(), nullptr, base);
}

bool has_signal(pid_t process, std::string_view label, int number) {
  return (number_in_status(process, label, 16) >> (number - 1) & 1) != 0;
}

}  // namespace

std::vector<pid_t> other_process_ids() {
  std::vector<pid_t> ids = numbers_in("/proc");
  std::erase(ids, 1);
  return ids;
}

std::vector<pid_t> threads_of(pid_t process) { return numbers_in(fmt::format("/proc/{}/task", process)); }

std::vector<int> descriptors_of(pid_t process) { return numbers_in(fmt::format("/proc/{}/fd", process)); }

std::string pipe_at(pid_t process, int descriptor) {
  std::error_code gone;
  std::string name = std::filesystem::read_symlink(fmt::format("/proc/{}/fd/{}", process, descriptor), gone);
  return name.starts_with("pipe:") ? name : "";
}

pid_t parent_of(pid_t process) { return static_cast<pid_t>(number_in_status(process, "PPid:")); }

bool ignores_signal(pid_t process, int number) { return has_signal(process, "SigIgn:", number); }

bool blocks_signal(pid_t thread, int number) { return has_signal(thread, "SigBlk:", number); }

char state_of(pid_t thread) { return in_status(thread, "State:\t")[0]; }

}  // namespace skein
