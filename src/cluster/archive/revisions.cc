#include "cluster/archive/revisions.hh"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "record/last_entries.hh"

namespace skein {
namespace {

constexpr std::string_view kFault = "fault-", kFromCopy = "-copy";
constexpr std::string_view kPart = "part-", kExactPart = "exact-";

bool is_before(const PartPrefix& a, const PartPrefix& b) {
  return std::tie(a.name, a.bytes) < std::tie(b.name, b.bytes);
}

// How much it has of each object. A stand-in counts as its original.
std::map<std::string, uint64_t> lengths_in(const Revision& revision) {
  std::map<std::string, uint64_t> lengths;
  for (const PartPrefix& part : revision.parts) {
    uint64_t& length = lengths[original_of(part.name)];
    length = std::max(length, part.bytes);
  }
  return lengths;
}

HostSet hosts_with(std::string_view prefix, const Revision& revision) {
  const std::map<std::string, uint64_t> present = lengths_in(revision);
  HostSet hosts = 0;
  for (const HostId host : hosts_in(first_hosts(kMaxHosts))) {
    if (present.contains(fmt::format("{}{}", prefix, index_of(host)))) hosts |= only(host);
  }
  return hosts;
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartPrefix, name, bytes)
// NOLINTNEXTLINE(modernize-avoid-c-arrays)
NLOHMANN_JSON_SERIALIZE_ENUM(Author, {{Author::kHost, "host"},
                                      {Author::kClient, "client"},
                                      {Author::kOperator, "operator"}})

std::string part_name(HostId host) { return fmt::format("{}{}", kPart, index_of(host)); }

std::string mirror_name(HostId host, HostId holder) {
  return fmt::format("{}{}-on-{}", kMirrorPrefix, index_of(host), index_of(holder));
}

std::string app_files_name(HostId host) { return fmt::format("{}{}", kAppFilesPrefix, index_of(host)); }

std::string fault_name(HostId host) { return fmt::format("{}{}", kFault, index_of(host)); }

std::string rescued_files_name(HostId host, uint64_t digest, bool is_from_copy) {
  return fmt::format("{}-{:016x}{}", app_files_name(host), digest, is_from_copy ? kFromCopy : "");
}

bool is_app_files_name(std::string_view name) { return name.starts_with(kAppFilesPrefix); }

std::string output_name(HostId host, HostId holder, unsigned edition) {
  return fmt::format("{}{}-on-{}-{}", kOutputPrefix, index_of(host), index_of(holder), edition);
}

bool is_output_name(std::string_view name) { return name.starts_with(kOutputPrefix); }

bool has_edition(std::string_view name) { return is_output_name(name) && std::ranges::count(name, '-') == 4; }

std::string exact_part_name(const std::string& replay, const std::string& part) {
  return fmt::format("{}{}-{}", kExactPart, replay, part);
}

bool is_exact_part_name(std::string_view name) { return name.starts_with(kExactPart); }

bool has_exact_parts(const Revision& revision) {
  return std::ranges::any_of(revision.parts, is_exact_part_name, &PartPrefix::name);
}

const Revision* find_checked(std::span<const Revision> revisions, const Revision& saved) {
  const auto found = std::find_if(revisions.rbegin(), revisions.rend(), [&](const Revision& each) {
    return each.saved_id == saved.id && has_exact_parts(each);
  });
  return found == revisions.rend() ? nullptr : &*found;
}

bool has_length_of(const PartPrefix& counted, uint64_t bytes) {
  return is_app_files_name(counted.name) ? bytes == counted.bytes : bytes >= counted.bytes;
}

std::string original_of(const std::string& name) {
  if (is_output_name(name)) return name.substr(0, name.find("-on-"));
  if (is_app_files_name(name)) return name.substr(0, name.find('-', kAppFilesPrefix.size()));
  if (!name.starts_with(kMirrorPrefix)) return name;
  return std::string(kPart) + name.substr(kMirrorPrefix.size(), name.find("-on-") - kMirrorPrefix.size());
}

bool is_records_name(std::string_view name) {
  return name.starts_with(kPart) || name.starts_with(kMirrorPrefix);
}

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
  if (revision.author) json["author"] = *revision.author;
  return json.dump(1);
}

Revision decode_revision(std::string_view text) {
  const nlohmann::json json = nlohmann::json::parse(text);
  const std::string id = fmt::format("{:012x}", XXH3_64bits(text.data(), text.size()) >> 16);
  const std::string saved_id = json.value("saved", "");
  std::optional<Author> author;
  if (json.contains("author")) author = json["author"].get<Author>();
  return {.id = id,
          .number = json.at("number"),
          .parts = json.at("parts"),
          .copies = json.at("copies"),
          .summary = json.at("summary"),
          .saved_id = json.contains("saved") && saved_id.empty() ? id : saved_id,
          .absent = json.value("absent", HostSet{0}),
          .author = author};
}

HostSet hosts_with_files(const Revision& revision) { return hosts_with(kAppFilesPrefix, revision); }

std::map<HostId, uint64_t> digests_of_rescued_files(const Revision& revision) {
  std::map<HostId, uint64_t> digests;
  for (const PartPrefix& part : revision.parts) {
    const size_t digits = original_of(part.name).size() + 1;
    if (!is_app_files_name(part.name) || digits > part.name.size()) continue;
    for (const HostId host : hosts_in(hosts_with_files({.parts = {part}})))
      std::from_chars(part.name.data() + digits, part.name.data() + part.name.size(), digests[host], 16);
  }
  return digests;
}

HostSet hosts_with_output(const Revision& revision) { return hosts_with(kOutputPrefix, revision); }

bool is_incomplete(const Revision& revision) {
  return nlohmann::json::parse(revision.summary).at("verdict") == name_of(Verdict::kIncomplete);
}

bool has_records_of(const Revision& revision, const Revision& other) {
  const std::map<std::string, uint64_t> own = lengths_in(revision);
  return std::ranges::all_of(lengths_in(other), [&](const auto& theirs) {
    const auto found = own.find(theirs.first);
    return is_output_name(theirs.first) || (found != own.end() && found->second >= theirs.second);
  });
}

HostSet unaccounted_hosts(const Revision& revision, size_t hosts) {
  const nlohmann::json listed =
      nlohmann::json::parse(revision.summary).value("hosts", nlohmann::json::array());
  const std::map<std::string, uint64_t> present = lengths_in(revision);
  HostSet unaccounted = 0;
  for (const HostId host : hosts_in(first_hosts(std::max(hosts, listed.size())))) {
    const bool was_lost =
        index_of(host) < listed.size() && !listed[index_of(host)].value("lost_by", nlohmann::json()).empty();
    if (!was_lost && !present.contains(part_name(host))) unaccounted |= only(host);
  }
  return unaccounted;
}

bool has_every_host(const Revision& revision) {
  return !nlohmann::json::parse(revision.summary).value("hosts", nlohmann::json()).empty() &&
         unaccounted_hosts(revision) == 0;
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
    uint64_t& length = longest.try_emplace(name, bytes).first->second;
    if (!is_app_files_name(name)) length = std::max(length, bytes);
  };
  for (const Revision& revision : revisions) {
    for (const PartPrefix& part : revision.parts)
      if (!is_exact_part_name(part.name)) note(part.name, part.bytes);
  }
  for (const ObjectInfo& object : objects) {
    const std::string& name = object.key.name;
    if (is_records_name(name) || is_app_files_name(name) || is_output_name(name) ||
        name.starts_with(kFault) || name.starts_with(kLastEntriesPrefix) || name == kProofObject)
      note(name, object.bytes);
    if (is_whole_part(object)) whole.insert(name);
  }

  std::map<std::string, std::string> best_files;
  for (const auto& [name, bytes] : longest) {
    if (!is_app_files_name(name) && (!is_output_name(name) || has_edition(name))) continue;
    const auto rank = [&](const std::string& each) {
      return std::tuple(each == original_of(each), !each.ends_with(kFromCopy), longest.at(each));
    };
    std::string& best = best_files.try_emplace(original_of(name), name).first->second;
    if (rank(name) > rank(best)) best = name;
  }

  std::vector<PartPrefix> parts;
  for (const auto& [name, bytes] : longest) {
    const std::string original = original_of(name);
    const auto best = best_files.find(original);
    const bool is_outranked =
        (best != best_files.end() && best->second != name) ||
        (name.starts_with(kMirrorPrefix) && whole.contains(original)) ||
        (is_output_name(name) &&
         longest.contains(std::string(kAppFilesPrefix) + original.substr(kOutputPrefix.size())));
    if (!is_outranked) parts.push_back({name, bytes});
  }
  // An earlier one that covers them is not enough: hosts that were apart may have given two the same number.
  if (!revisions.empty() && std::ranges::includes(revisions.back().parts, parts, is_before)) return {};
  return parts;
}

}  // namespace skein
