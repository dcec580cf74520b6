#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/host_set.hh"
#include "cluster/archive/results.hh"

// The names of a run's objects, and which of them make up its result.
namespace skein {

// Hosts are numbered by their position in the run.
std::string part_name(HostId host);
std::string mirror_name(HostId host, HostId holder);
// Two objects add to a host's part: its applications' files, and why its disk did not take all of the part.
std::string app_files_name(HostId host);
std::string fault_name(HostId host);
// Only the host itself makes the first, at the run's end. What it left behind is stored under this name.
// A copy of its disk may be from any moment of the run, so the name says if it was found on one.
std::string rescued_files_name(HostId host, uint64_t digest, bool is_from_copy = false);
bool is_app_files_name(std::string_view name);
// What a mirror was sent of those files during the run. Each edition leaves out the versions that were
// replaced.
std::string output_name(HostId host, HostId holder, unsigned edition);
bool is_output_name(std::string_view name);
// Those of releases up to 0.4.0 have none.
bool has_edition(std::string_view name);

// A copy of a part of the run's replay in the exact model.
std::string exact_part_name(const std::string& replay, const std::string& part);
bool is_exact_part_name(std::string_view name);
bool has_exact_parts(const Revision& revision);
// The revision that adds those to `saved`, or null.
const Revision* find_checked(std::span<const Revision> revisions, const Revision& saved);

// Whether an object of that length gives what a revision counts. Only records can have grown since.
bool has_length_of(const PartPrefix& counted, uint64_t bytes);

// A part, or a mirror of one.
bool is_records_name(std::string_view name);
// A host seals its part whole only at the end of its run.
bool is_whole_part(const ObjectInfo& object);

bool is_revision_name(std::string_view name);
std::string revision_name(const Revision& revision);

// A revision is stored as JSON. Its id is the start of that text's digest. One with no `saved_id` is
// encoded as the run's first.
std::string encode_revision(const Revision& revision);
Revision decode_revision(std::string_view text);

HostSet hosts_with_files(const Revision& revision);
std::map<HostId, uint64_t> digests_of_rescued_files(const Revision& revision);
HostSet hosts_with_output(const Revision& revision);
bool is_incomplete(const Revision& revision);
// Whether `revision` has all of each host's records and files that `other` has.
bool has_records_of(const Revision& revision, const Revision& other);

// The hosts of the run that the revision does not account for: it has none of their records, and no other
// host lost them. The run had `hosts` of them, or as many as its records say.
HostSet unaccounted_hosts(const Revision& revision, size_t hosts = 0);
// Whether it has records, and accounts for every host.
bool has_every_host(const Revision& revision);

// The hosts of a revision's run that are not among `attendees`, or none if that cannot change which side is
// up.
HostSet absent_hosts(const Revision& revision, const std::set<std::string>& attendees);

// The parts for a new revision, or nothing if the last of `revisions` covers `objects`. A host's whole part
// stands alone. Without one, all that is left of it counts: the torn part and the mirrors. So do the files
// that it stored itself, and without them one set that was rescued, from its very disk if possible, and all
// that were mirrored.
std::optional<std::vector<PartPrefix>> parts_for_new_revision(std::span<const ObjectInfo> objects,
                                                              std::span<const Revision> revisions);

// "mirror-3-on-4" stands in for "part-3", and "files-3-DIGEST" for "files-3". "output-3-on-4-1" is one of
// "output-3". Any other name is its own.
std::string original_of(const std::string& name);

}  // namespace skein
