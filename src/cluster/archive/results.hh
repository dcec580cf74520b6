#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/host_set.hh"
#include "cluster/archive/folders.hh"
#include "cluster/store/attendance.hh"
#include "cluster/store/object.hh"
#include "results/merge/merge.hh"

namespace skein {

// A torn object may later be replaced by a longer copy, so a revision says how much of it counts.
struct PartPrefix {
  std::string name;
  uint64_t bytes = 0;
};

// One version of a run's result, which never changes: the list of parts that are merged to give it.
struct Revision {
  std::string id;
  uint32_t number = 0;  // One more than the greatest that its maker knew of.
  std::vector<PartPrefix> parts;
  uint32_t copies = 0;
  std::string summary;  // The text of summary.json.
  // The id of the run's saved result, which is this one's own if it came first. Release 0.1.0 left it empty.
  std::string saved_id;
  HostSet absent = 0;            // Hosts that had died since the run, if that decides which side is up.
  std::optional<Author> author;  // Of a first revision. Releases up to 0.3.0 did not record it.
};

// What is known of a run's result.
enum class Standing : uint8_t {
  kFixed,     // The run has a result, which will never change.
  kDraft,     // There is none yet. `revisions` may hold a provisional one, which is not stored.
  kDisputed,  // It has several first revisions, and nothing shows which was saved.
  kRunning,   // Only in listings, as are those below.
  kUnknown,   // It may be on hosts that did not answer.
  kLost,      // It cannot be fetched.
};

struct StoredRun {
  std::string run;
  std::vector<Revision> revisions;  // As sort_revisions has them. Only a listing may have none.
  bool saved = false;
  uint32_t copies = 0;
  Standing standing = Standing::kFixed;
  uint64_t order = 0;              // As in RunStart. Only in listings.
  bool has_records = false;        // A run that never began has none. Only in listings.
  std::vector<std::string> notes;  // Why it cannot be fetched, if so. Only in listings.
  uint32_t disks = 0;              // That the copies are on.

  // The saved result, with its check if it has one: what plain `fetch` gives.
  // Throws NotSaved if it is disputed.
  const Revision& usual() const;
  // By its id, "latest", or "" for usual(). Throws InputError.
  const Revision& revision(std::string_view id) const;
};

// How much of a cluster an answer rests on.
struct StoreSight {
  uint32_t hosts = 1;                                   // In the cluster file.
  HostSet unreached = 0;                                // By position in it.
  std::vector<std::string> unreachable;                 // Their names.
  bool has_every_run = true, has_every_removal = true;  // As in Catalog.

  // Adds that of a host on another side of a partition.
  void widen(const StoreSight& other);
};

struct Listing {
  std::vector<StoredRun> runs;
  std::vector<std::string> notes;
  std::vector<std::string> removed;  // The runs that have a tombstone. Only from list().
  StoreSight sight;                  // From list() and settle(). A draft has `unreachable`.
};

// All the trouble that the user should hear of.
std::vector<std::string> notes_of(const Listing& listing);

// Something could not be stored as safely as promised, or needs hosts that do not answer: exit status 5.
class NotSaved : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The runs that a store, or a cluster of stores, holds.
class Results {
 public:
  virtual ~Results() = default;

  // Oldest first, without the `running` ones that have no result. It writes only the revision of a run that
  // was deserted in a store without a cluster.
  virtual Listing list(const std::vector<std::string>& running) = 0;
  // The same of one run, but only if it has a revision. It reads no part.
  virtual Listing list_one(const std::string& run) = 0;
  // The id of the latest that has ended. Throws NotSaved if hosts that do not answer may have a later one.
  // If it is asked `to_remove` that run, it also throws whenever the user may mean another.
  virtual std::string last(const std::vector<std::string>& running, bool to_remove) = 0;
  // One run's result, which is also copied until it is saved. Throws InputError if there is no such run. If
  // the result may be on hosts that do not answer, it throws NotSaved, or with `or_draft` gives a draft.
  virtual Listing settle(const std::string& run, bool or_draft) = 0;
  // Copies one revision of a settled run until it is saved. `saved` and `copies` then speak of that one.
  virtual Listing keep_revision(const std::string& run, const std::string& revision) = 0;
  // As settle(), for the client that started the run, which may call it once. It alone can fix a result
  // without every host.
  virtual Listing conclude(const std::string& run) = 0;
  // As settle(), on the operator's word that nothing more of the run will turn up. If it has no result though
  // every host answers, its draft becomes that.
  virtual Listing adopt(const std::string& run) = 0;
  // Gives a settled run that awaits its check a revision with the records of `replay`, its replay in the
  // exact model. Then as settle().
  virtual Listing add_check(const std::string& run, const std::string& replay) = 0;
  // Gives `take` the object's bytes, in pieces.
  virtual void read(const ObjectKey& key, const std::function<void(std::string_view)>& take) = 0;
  // The first `bytes` of a part, if this process can read them where they are stored.
  virtual std::optional<PartSource> open_part(const ObjectKey& /*key*/, uint64_t /*bytes*/) {
    return std::nullopt;
  }
  // As excerpt_of_part.
  virtual std::string excerpt(const ObjectKey& key, uint64_t bytes, PacketId packet) = 0;
  // Throws NotSaved unless every host has recorded it.
  virtual void remove(const std::string& run) = 0;
};

// Names the revisions that may each be the run's result.
std::string describe_dispute(const StoredRun& run);

// For the end of a message that says that a run has no result.
std::string advice_to_adopt(const std::string& run);

// Such as "h1, h2 did not answer".
std::string silence_of(const std::vector<std::string>& unreachable);

// Throws the InputError for asking about a run that was removed, or never was.
[[noreturn]] void refuse_missing(const std::string& run);
// Throws the InputError for asking about the result of a run that is under way.
[[noreturn]] void refuse_unended(const std::string& run);

inline constexpr const char* kScenarioObject = "scenario";
// What a replay showed of a loose run whose parts are of format 2.
inline constexpr const char* kProofObject = "proof";
// Ends the id of a replay.
inline constexpr const char* kReplaySuffix = "-replay";

std::string encode_bundle(const ScenarioBundle& bundle);
ScenarioBundle decode_bundle(std::string_view bytes);
ScenarioBundle read_bundle(Results& results, const std::string& run);

// Makes a revision ready to merge. What cannot be read in place is copied into `folder`, but only as much as
// `selection` needs: applications' files may not fit twice. For one packet, that is what excerpt_of_part
// gives.
ResultSources gather(Results& results, const std::string& run, const Revision& revision,
                     const TemporaryFolder& folder, Selection selection = Selection::whole());

}  // namespace skein
