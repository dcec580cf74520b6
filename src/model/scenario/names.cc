#include "model/scenario/names.hh"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/errors.hh"
#include "base/text.hh"
#include "base/utf8.hh"
#include "model/scenario/suggest.hh"

namespace skein {
namespace {

constexpr size_t kLongestName = 160;
constexpr size_t kLongestHostName = 63;

bool is_host_name(std::string_view name) {
  const auto is_alphanumeric = [](unsigned char letter) { return std::isalnum(letter) != 0; };
  const auto is_allowed = [&](char letter) {
    return is_alphanumeric(letter) || letter == '-' || letter == '_' || letter == '.';
  };
  return name.size() <= kLongestHostName && is_alphanumeric(name.front()) && is_alphanumeric(name.back()) &&
         std::all_of(name.begin(), name.end(), is_allowed);
}

}  // namespace

std::optional<std::string> name_problem(std::string_view name, NameUse use) {
  const auto problem = [&](std::string_view text) {
    return fmt::format("the name {} {}", excerpt(name), text);
  };
  if (name.empty()) return "the name is empty; give one";
  if (name.size() > kLongestName) return problem(fmt::format("is too long; keep to {} bytes", kLongestName));
  if (std::any_of(name.begin(), name.end(),
                  [](unsigned char letter) { return letter < ' ' || letter == 0x7f; })) {
    return problem("holds a line break or another control character; remove it");
  }
  if (!is_utf8(name)) return problem("is not UTF-8; save the file as UTF-8");
  if (use == NameUse::kPathPart && (name.starts_with('.') || name.find('/') != std::string_view::npos)) {
    return problem("cannot start with a dot or hold a slash; choose another");
  }
  if (use != NameUse::kHost) return std::nullopt;
  if (!is_host_name(name)) {
    return problem(
        "is used as a host name; write up to 63 ASCII letters and digits, with - _ or . between them");
  }
  in_addr address{};
  if (lower_case(name) == "localhost" || inet_aton(std::string{name}.c_str(), &address) != 0) {
    return problem("already stands for an address; choose another that starts with a letter");
  }
  return std::nullopt;
}

std::string read_name(Section& section, std::string_view key, NameUse use,
                      std::optional<std::string_view> fallback) {
  std::string name = section.text(key, fallback);
  if (const auto problem = name_problem(name, use)) section.refuse(key, *problem);
  return name;
}

void Names::add(const std::string& name, const std::string& origin) {
  add_alias(name, origin, count_);
  ++count_;
}

void Names::add_alias(const std::string& name, const std::string& origin, uint32_t number) {
  check_unused(name, origin);
  entries_.emplace(name, Entry{number, origin});
}

void Names::check_unused(const std::string& name, const std::string& origin) const {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return;
  throw InputError(fmt::format("{}: the name {} is taken by the {} at {}; rename one of them", origin,
                               excerpt(name), kind_, found->second.origin));
}

std::optional<uint32_t> Names::find(std::string_view name) const {
  const auto found = entries_.find(name);
  return found == entries_.end() ? std::nullopt : std::optional{found->second.number};
}

uint32_t Names::require(std::string_view name, const Section& section, std::string_view key) const {
  if (const auto number = find(name)) return *number;
  Words known;
  for (const auto& entry : entries_) known.push_back(entry.first);
  section.refuse(key, fmt::format("no {} is called {}; {}", kind_, excerpt(name), suggest(name, known)));
}

}  // namespace skein
