#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

namespace skein {

// Some hosts, each by its name and either its address or its disk.
//
// A tombstone's has the addresses of those that the run was removed from. They stand for the cluster, which
// has no identity that outlasts every edit and copy of its file. It is empty if they are not known, as for a
// tombstone of 0.5.0 or on a full disk.
using Roll = std::set<std::string>;
using RollsByRun = std::map<std::string, Roll>;

// For a host that is down, a roll of disks has this and a time, written as a disk's identity is. Its disk is
// lost only if it turns up with a newer one: most such hosts stay down.
inline constexpr char kOlderThan = '<';

// Among the kin of a host that is being added: it handed all its runs over, and has not served since. So no
// cluster counts on its copies.
inline constexpr const char* kHandedOver = "(handed-over)";

inline std::string roll_entry(const std::string& name, const std::string& trait) {
  return name + ' ' + trait;
}
inline std::string name_in(const std::string& entry) { return entry.substr(0, entry.find(' ')); }

inline std::string text_of(const Roll& roll) {
  std::string text;
  for (const std::string& host : roll) (text += host) += '\n';
  return text;
}

inline Roll roll_in(std::string_view text) {
  Roll roll;
  for (size_t end = 0; (end = text.find('\n')) != std::string_view::npos; text.remove_prefix(end + 1))
    roll.emplace(text.substr(0, end));
  return roll;
}

}  // namespace skein
