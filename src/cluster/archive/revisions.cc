#include "cluster/archive/revisions.hh"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

namespace skein {
namespace {

constexpr std::string_view kAppFiles = "files-", kFault = "fault-";
constexpr std::string_view kPart = "part-", kMirror = "mirror-";

// "mirror-3-on-4" is a copy of "part-3".
std::string original_of(const std::string& mirror) {
  return std::string(kPart) + mirror.substr(kMirror.size(), mirror.find("-on-") - kMirror.size());
}

bool is_before(const PartPrefix& a, const PartPrefix& b) {
  return std::tie(a.name, a.bytes) < std::tie(b.name, b.bytes);
}

bool is_incomplete(const nlohmann::json& summary) {
  return summary.at("verdict") == name_of(Verdict::kIncomplete);
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartPrefix, name, bytes)

std::string part_name(HostId host) { return fmt::format("{}{}", kPart, index_of(host)); }

std::string mirror_name(HostId host, HostId holder) {
  return fmt::format("{}{}-on-{}", kMirror, index_of(host), index_of(holder));
}

std::string app_files_name(HostId host) { return fmt::format("{}{}", kAppFiles, index_of(host)); }

std::string fault_name(HostId host) { return fmt::format("{}{}", kFault, index_of(host)); }

bool is_whole_part(const ObjectInfo& object) { return object.key.name.starts_with(kPart) && !object.torn; }

bool is_revision_name(std::string_view name) { return name.starts_with(kRevisionPrefix); }

std::string revision_name(const Revision& revision) { return std::string(kRevisionPrefix) + revision.id; }

std::string encode_revision(const Revision& revision) {
  nlohmann::json json{{"format", kResultFormat},
                      {"number", revision.number},
                      {"saved", revision.saved_id == revision.id ? "" : revision.saved_id},
                      {"parts", revision.parts},
                      {"copies", revision.copies},
                      {"summary", revision.summary}};
  if (revision.absent != 0) json["absent"] = revision.absent;
  return json.dump(1);
}

Revision decode_revision(std::string_view text) {
  const nlohmann::json json = nlohmann::json::parse(text);
  const std::string id = fmt::format("{:012x}", XXH3_64bits(text.data(), text.size()) >> 16);
  const std::string saved_id = json.value("saved", "");
  return {.id = id,
          .number = json.at("number"),
          .parts = json.at("parts"),
          .copies = json.at("copies"),
          .summary = json.at("summary"),
          .saved_id = json.contains("saved") && saved_id.empty() ? id : saved_id,
          .absent = json.value("absent", HostSet{0})};
}

// Two hosts may make a later revision of the same number. The better-kept one comes first.
void sort_revisions(std::vector<Revision>& revisions) {
  std::sort(revisions.begin(), revisions.end(), [](const Revision& a, const Revision& b) {
    return std::tie(a.number, b.copies, a.id) < std::tie(b.number, a.copies, b.id);
  });
}

const Revision* find_saved(std::span<const Revision> revisions, bool all) {
  for (const Revision& witness : revisions) {
    if (witness.saved_id.empty()) continue;
    const auto found = std::ranges::find(revisions, witness.saved_id, &Revision::id);
    return found == revisions.end() ? nullptr : &*found;
  }
  // Release 0.1.0 gave the first that was not `incomplete`, or else the latest.
  for (const Revision& each : revisions) {
    if (!is_incomplete(nlohmann::json::parse(each.summary))) return all || each.number == 1 ? &each : nullptr;
  }
  return all && !revisions.empty() ? &revisions.back() : nullptr;
}

bool accounts_for_every_host(const Revision& revision) {
  const nlohmann::json summary = nlohmann::json::parse(revision.summary);
  if (is_incomplete(summary)) return false;
  std::set<std::string> present;
  for (const PartPrefix& part : revision.parts)
    present.insert(part.name.starts_with(kMirror) ? original_of(part.name) : part.name);
  const nlohmann::json& hosts = summary.at("hosts");
  for (size_t host = 0; host < hosts.size(); ++host) {
    const bool was_lost = !hosts[host].value("lost_by", nlohmann::json::array()).empty();
    if (!was_lost && !present.contains(part_name(static_cast<HostId>(host)))) return false;
  }
  return true;
}

HostSet absent_hosts(const Revision& revision, const std::set<std::string>& attendees) {
  if (attendees.empty()) return 0;
  const nlohmann::json hosts = nlohmann::json::parse(revision.summary).at("hosts");
  HostSet absent = 0;
  bool matters = false;
  for (size_t host = 0; host < hosts.size(); ++host) {
    if (attendees.contains(hosts[host].value("name", ""))) continue;
    absent |= only(static_cast<HostId>(host));
    matters |= hosts[host].value("state", "") == "up" && !hosts[host].at("lost_by").empty();
  }
  return matters ? absent : 0;
}

std::optional<std::vector<PartPrefix>> parts_for_new_revision(std::span<const ObjectInfo> objects,
                                                              std::span<const Revision> revisions) {
  std::map<std::string, uint64_t> longest;
  std::set<std::string> whole;
  const auto note = [&](const std::string& name, uint64_t bytes) {
    longest[name] = std::max(longest[name], bytes);
  };
  for (const Revision& revision : revisions) {
    for (const PartPrefix& part : revision.parts) note(part.name, part.bytes);
  }
  for (const ObjectInfo& object : objects) {
    const std::string& name = object.key.name;
    if (name.starts_with(kPart) || name.starts_with(kMirror) || name.starts_with(kAppFiles) ||
        name.starts_with(kFault) || name == kProofObject)
      note(name, object.bytes);
    if (is_whole_part(object)) whole.insert(name);
  }

  std::vector<PartPrefix> parts;
  for (const auto& [name, bytes] : longest) {
    if (!name.starts_with(kMirror) || !whole.contains(original_of(name))) parts.push_back({name, bytes});
  }
  for (const Revision& revision : revisions) {
    if (std::includes(revision.parts.begin(), revision.parts.end(), parts.begin(), parts.end(), is_before))
      return {};
  }
  return parts;
}

}  // namespace skein
