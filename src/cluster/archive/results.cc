#include "cluster/archive/results.hh"

#include <fcntl.h>
#include <fmt/format.h>

#include <map>

#include "base/bytes.hh"
#include "base/file_descriptor.hh"
#include "base/files.hh"
#include "cluster/archive/revisions.hh"
#include "cluster/archive/saved_revision.hh"
#include "cluster/transport/codec.hh"
#include "record/last_entries.hh"
#include "record/part_stream.hh"
#include "results/merge/part.hh"

namespace skein {
namespace {

// Gives `take` as much of the object as the revision counts.
void read_prefix(Results& results, const std::string& run, const PartPrefix& part,
                 const std::function<void(std::string_view)>& take) {
  uint64_t missing = part.bytes, length = 0;
  results.read({run, part.name}, [&](std::string_view piece) {
    length += piece.size();
    piece = piece.substr(0, missing);
    take(piece);
    missing -= piece.size();
  });
  if (missing > 0)
    throw StoreError(fmt::format("only the beginning of {}/{} is within reach", run, part.name));
  if (!has_length_of(part, length))
    throw StoreError(fmt::format("the copy of {}/{} within reach is not the result's", run, part.name));
}

// Of each host's longest copy.
std::vector<PartSource> gather_excerpts(Results& results, const std::string& run, const Revision& revision,
                                        const TemporaryFolder& folder, PacketId packet) {
  std::map<std::filesystem::path, uint64_t> longest;
  for (const PartPrefix& part : revision.parts) {
    if (!is_records_name(part.name) && !(is_last_entry(packet) && part.name.starts_with(kLastEntriesPrefix)))
      continue;
    const std::string excerpt = results.excerpt({run, part.name}, part.bytes, packet);
    std::string_view records = excerpt;
    uint64_t intact = 0;
    if (!take_values(records, intact))
      throw StoreError(fmt::format("an excerpt of {} is cut short", part.name));
    const std::filesystem::path path = folder.path() / original_of(part.name);
    if (intact < longest[path]) continue;
    longest[path] = intact;
    write_file(path, records);
  }
  std::vector<PartSource> excerpts;
  excerpts.reserve(longest.size());
  for (const auto& [path, intact] : longest) excerpts.push_back({path});
  return excerpts;
}

bool has_controller(std::span<const PartSource> parts) {
  return std::ranges::any_of(read_parts(parts),
                             [](const Part& part) { return part.header && part.header->has_controller; });
}

}  // namespace

const Revision& StoredRun::usual() const {
  if (standing == Standing::kDisputed) throw NotSaved(describe_dispute(*this));
  const Revision* const found = find_saved(revisions, true);
  if (found == nullptr) throw NotSaved(fmt::format("the result of run {} is not within reach", run));
  const Revision* const checked = find_checked(revisions, *found);
  return checked != nullptr ? *checked : *found;
}

const Revision& StoredRun::revision(std::string_view id) const {
  if (id.empty() || (id == "latest" && standing == Standing::kDisputed)) return usual();
  if (id == "latest") return revisions.back();
  std::vector<std::string> known;
  for (const Revision& each : revisions) {
    if (each.id == id) return each;
    known.push_back(each.id);
  }
  throw InputError(fmt::format("run {} has no revision {}; it has {}", run, id, fmt::join(known, ", ")));
}

std::string describe_dispute(const StoredRun& run) {
  std::vector<std::string> ids;
  for (const Revision* const claim : best_claims(run.revisions, true)) ids.push_back(claim->id);
  return fmt::format(
      "run {} has the results {}, and nothing shows which was saved first; `skein fetch --revision ID` gives "
      "each",
      run.run, fmt::join(ids, " and "));
}

void StoreSight::widen(const StoreSight& other) {
  unreached &= other.unreached;
  std::erase_if(unreachable,
                [&](const std::string& name) { return std::ranges::count(other.unreachable, name) == 0; });
  has_every_run = has_every_run || other.has_every_run || unreached == 0;
  has_every_removal = has_every_removal || other.has_every_removal || unreached == 0;
}

std::string advice_to_adopt(const std::string& run) {
  return fmt::format("if no more of it will turn up, `skein save {}` makes the draft its result", run);
}

std::string silence_of(const std::vector<std::string>& unreachable) {
  return fmt::format("{} did not answer", fmt::join(unreachable, ", "));
}

std::vector<std::string> notes_of(const Listing& listing) {
  std::vector<std::string> notes;
  const std::string silence = silence_of(listing.sight.unreachable);
  if (!listing.sight.has_every_run) notes.push_back(silence + ", and may hold runs that no other host does");
  if (!listing.sight.has_every_removal && !listing.runs.empty()) {
    notes.push_back(fmt::format(
        "cannot tell whether {} been removed: {}, and no host that did has caught up since it started",
        listing.runs.size() == 1 ? fmt::format("run {} has", listing.runs[0].run) : "any of these runs has",
        silence));
  }
  notes.insert(notes.end(), listing.notes.begin(), listing.notes.end());
  for (const StoredRun& run : listing.runs) notes.insert(notes.end(), run.notes.begin(), run.notes.end());
  return notes;
}

void refuse_missing(const std::string& run) {
  throw InputError(fmt::format("there is no run \"{}\"; `skein runs` lists them", run));
}

void refuse_unended(const std::string& run) {
  throw InputError(fmt::format("run {} has not ended; wait for it, or end it with `skein stop`", run));
}

// Names and contents alternate.
std::string encode_bundle(const ScenarioBundle& bundle) {
  std::string bytes;
  for (const auto& [name, content] : bundle) bytes += FieldWriter().text(name).text(content).take();
  return bytes;
}

ScenarioBundle decode_bundle(std::string_view bytes) {
  ScenarioBundle bundle;
  for (FieldReader reader(bytes); !reader.rest().empty();) {
    const std::string name{reader.text()};
    bundle[name] = reader.text();
  }
  return bundle;
}

ScenarioBundle read_bundle(Results& results, const std::string& run) {
  std::string bytes;
  results.read({run, kScenarioObject}, [&](std::string_view piece) { bytes += piece; });
  return decode_bundle(bytes);
}

ResultSources gather(Results& results, const std::string& run, const Revision& revision,
                     const TemporaryFolder& folder, Selection selection) {
  ResultSources sources{.run = run,
                        .scenario = read_bundle(results, run),
                        .copies = revision.copies,
                        .absent = revision.absent,
                        .with_files = hosts_with_files(revision),
                        .saved_summary = revision.summary,
                        .with_output = hosts_with_output(revision),
                        .rescued_files = digests_of_rescued_files(revision)};
  // Whether a proof holds for a packet depends on all of the run.
  const std::optional<PacketId> packet =
      std::ranges::count(revision.parts, kProofObject, &PartPrefix::name) == 0 ? selection.only_packet()
                                                                               : std::nullopt;
  if (packet) {
    sources.parts = gather_excerpts(results, run, revision, folder, *packet);
    if (!has_controller(sources.parts)) return sources;
    sources.parts.clear();  // A route then depends on all its answers so far.
  }
  size_t count = 0;
  for (const PartPrefix& part : revision.parts) {
    if (auto in_place =
            is_records_name(part.name) ? results.open_part({run, part.name}, part.bytes) : std::nullopt) {
      sources.parts.push_back(std::move(*in_place));
      continue;
    }
    const bool is_output = is_output_name(part.name), is_indexed = has_edition(part.name);
    const bool is_copied = selection.is_whole() || !(is_output || is_app_files_name(part.name));
    if (!is_copied && !is_indexed) continue;
    const std::filesystem::path path = folder.path() / std::to_string(count++);
    const std::string attempt = "write " + path.string();
    const FileDescriptor file{::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), attempt};
    MirrorIndex index;
    PartStream records;
    read_prefix(results, run, part, [&](std::string_view piece) {
      if (is_copied) write_all(file.get(), piece, attempt);
      if (is_indexed) records.take(piece, [&](const Record& record) { index.take(record); });
    });
    if (part.name == kProofObject) {
      sources.proof = path;
    } else if (is_exact_part_name(part.name)) {
      sources.exact_parts.push_back({path});
    } else if (is_indexed) {
      index.finish();
      sources.mirrors.push_back({std::move(index), path});
    } else if (is_output) {
      sources.outputs.push_back(path);
    } else {
      sources.parts.push_back({path});
    }
  }
  return sources;
}

}  // namespace skein
