#include "apps/image/account.hh"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <optional>

#include "base/errors.hh"
#include "base/files.hh"
#include "base/text.hh"

namespace skein {
namespace {

using Fields = std::vector<std::string>;
constexpr size_t kName = 0, kId = 2, kGroupOfUser = 3, kMembersOfGroup = 3, kHome = 5;

Fields fields_of(std::string_view line, char mark) {
  Fields fields(1);
  for (const char letter : line)
    letter == mark ? void(fields.emplace_back()) : fields.back().push_back(letter);
  return fields;
}

// To the kernel the greatest number means "leave it as it is".
std::optional<uint32_t> id_in(std::string_view text) {
  uint32_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
  return error == std::errc{} && end == text.end() && id != UINT32_MAX ? std::optional{id} : std::nullopt;
}

std::vector<Fields> rows_in(const RootFolder& root, const char* name) {
  const FileDescriptor file = root.open(name);
  const std::string text = file ? read_file(fmt::format("/proc/self/fd/{}", file.get())) : "";
  std::vector<Fields> rows;
  for (std::string_view rest = text; !rest.empty();) {
    rows.push_back(fields_of(take_line(rest), ':'));
    rows.back().resize(kHome + 1);
  }
  return rows;
}

uint32_t id_named(const std::vector<Fields>& rows, std::string_view name, std::string_view kind) {
  std::optional<uint32_t> id = id_in(name);
  for (const Fields& row : rows) {
    if (!id && row[kName] == name) id = id_in(row[kId]);
  }
  if (id || name == "root") return id.value_or(0);
  throw InputError(
      fmt::format("it has no {} {}; give `user` one that it has, or a number", kind, excerpt(name)));
}

}  // namespace

ImageAccount find_account(const RootFolder& root, std::string_view wanted) {
  const size_t colon = std::min(wanted.find(':'), wanted.size());
  const std::string_view user = colon == 0 ? "0" : wanted.substr(0, colon),
                         group = wanted.substr(std::min(colon + 1, wanted.size()));
  const std::vector<Fields> users = rows_in(root, "etc/passwd"), groups = rows_in(root, "etc/group");
  ImageAccount account{.user = id_named(users, user, "user")};
  const auto own = std::ranges::find_if(users, [&](const Fields& row) {
    return id_in(user) ? id_in(row[kId]) == account.user : row[kName] == user;
  });
  if (own != users.end()) {
    account.group = id_in((*own)[kGroupOfUser]).value_or(0);
    if (!(*own)[kHome].empty()) account.home = (*own)[kHome];
    for (const Fields& row : groups) {
      const std::optional<uint32_t> id = id_in(row[kId]);
      if (id && group.empty() && std::ranges::count(fields_of(row[kMembersOfGroup], ','), (*own)[kName]) > 0)
        account.other_groups.push_back(*id);
    }
  }
  if (!group.empty()) account.group = id_named(groups, group, "group");
  return account;
}

}  // namespace skein
