#pragma once

#include <atomic>
#include <mutex>

#include "cluster/archive/log_ends.hh"
#include "cluster/archive/results.hh"
#include "cluster/archive/run_view.hh"
#include "cluster/store/replicator.hh"

namespace skein {

struct ArchiveOptions {
  Replicator* replicator = nullptr;
  // Without a replicator: the runs that other processes are writing into the store.
  std::function<std::vector<std::string>()> running = [] { return std::vector<std::string>{}; };
  // Gives the text of summary.json. If empty, the parts are merged.
  std::function<std::string(Results&, const std::string&, const Revision&)> summarize;
  Scheduler* scheduler = &system_scheduler();
};

// The results in a store. With a replicator, also those on the cluster's other hosts. Thread-safe.
//
// A run's first revision is its result, and only one is ever written. The run's own client may have it
// written on any host that took part. Anyone else must first take that right from every host that may
// have it, and know, or be told by an operator, that no result is on a disk out of sight. See
// src/cluster/store/README.md.
class Archive final : public Results {
 public:
  explicit Archive(Store& store, ArchiveOptions options = {})
      : store_(store),
        options_(std::move(options)),
        replicator_(options_.replicator),
        claiming_(options_.scheduler->new_mutex()),
        sweeping_(options_.scheduler->new_mutex()) {}

  // archive.cc
  Listing list(const std::vector<std::string>& running) override;
  Listing list_one(const std::string& run) override;
  Listing settle(const std::string& run, bool or_draft) override { return settle(run, or_draft, 0); }
  // Throws NotSaved, and changes nothing, if fewer hosts than that can be reached.
  Listing settle(const std::string& run, bool or_draft, size_t least_hosts);
  Listing keep_revision(const std::string& run, const std::string& revision) override;
  // Only for a single store.
  Listing conclude(const std::string& run) override;
  void read(const ObjectKey& key, const std::function<void(std::string_view)>& take) override;
  std::optional<PartSource> open_part(const ObjectKey& key, uint64_t bytes) override;
  std::string excerpt(const ObjectKey& key, uint64_t bytes, PacketId packet) override;
  void remove(const std::string& run) override { remove(run, {}); }
  void remove(const std::string& run, const Roll& clients_hosts);

  Store& store() { return store_; }
  LogEnds& log_ends() { return log_ends_; }
  Replicator* replicator() const { return replicator_; }
  bool is_replicated() const { return replicator_ != nullptr; }
  // Copies local objects until they are saved. With no replicator, being here is enough.
  SaveReport save(const std::vector<ObjectKey>& keys);

  // archive_order.cc
  // The least order that a new run may have. It follows the clock, so that the runs of stores that never met
  // fall into line too, but it is above that of any run here, or that maintain() has seen on a peer.
  uint64_t next_order(Nanos unix_time);
  std::string last(const std::vector<std::string>& running, bool to_remove) override;

  // archive_writing.cc
  Listing add_check(const std::string& run, const std::string& replay) override;
  Listing adopt(const std::string& run) override { return adopt(run, {}); }
  Listing adopt(const std::string& run, const Roll& clients_hosts);
  // A cluster's client concludes in two steps, so that it offers every host the same revision. The first
  // gives the result if there is one, a draft if not, and no run at all while some host is still in it.
  Listing draft(const std::string& run, size_t least_hosts);
  Listing commit(const std::string& run, const Revision& draft);
  // In place of the second step. The client promises to have no revision written.
  void leave_to_hosts(const std::string& run);
  // Repairs the store. If enough hosts answer, it also concludes runs whose clients have not, and adds
  // revisions for late parts. Unless `at_once`, it leaves a client, and the hosts before this one, time to do
  // so first.
  RepairReport maintain(bool is_asked, bool at_once);

  // A host's presence in a run, from before it stores anything until it has stored all that it will.
  class Presence {
   public:
    Presence(Archive& archive, std::string run);
    Presence(const Presence&) = delete;
    ~Presence();

   private:
    Replicator* replicator_;
    std::string run_;
  };

 private:
  struct Watched {
    std::vector<ObjectInfo> covered;  // The run's objects when maintain() last found nothing to do for it.
    size_t rounds_waited = 0;
  };

  // archive.cc
  size_t hosts() const { return replicator_ != nullptr ? replicator_->hosts() : 1; }
  Catalog catalog(const std::string& run);
  // Throws unless the run exists and enough hosts answer.
  RunView look_up(const std::string& run, size_t least_hosts) {
    return look_up(catalog(run), run, least_hosts);
  }
  RunView look_up(const Catalog& catalog, const std::string& run, size_t least_hosts) const;
  bool bring(const Holding& holding);
  std::vector<Revision> read_revisions(RunView& view);
  StoredRun describe(RunView view, std::vector<std::string>& notes);
  Listing settle(RunView view, bool or_draft);
  void drop_rivals(const RunView& view, const std::vector<Revision>& revisions);
  std::vector<ObjectKey> bring_sources(const std::string& run, const Revision& revision);
  Listing keep(StoredRun stored, std::vector<std::string> notes);

  // archive_order.cc
  using Place = std::tuple<uint64_t, std::string, std::string>;
  Place place_of(RunView view);
  void put_in_order(std::vector<RunView>& views);
  bool has_begun(RunView view);
  bool is_replay(RunView view);
  bool may_have_followed(RunView view, const RunView& last_run);

  // archive_writing.cc
  std::string summarize(const std::string& run, const Revision& revision);
  Revision compose(const RunView& view, Revision revision);
  Revision compose_first(const RunView& view, Author author);
  // Before a first revision is made of `view`.
  void add_open_mirrors(RunView& view);
  bool put_first(const std::string& run, const Revision& revision);
  // Throws RecordsMissing unless `first` accounts for every host of the run and for its files, and `view`
  // shows that the run cannot have been saved before.
  void require_records(const RunView& view, const Revision& first) const;
  bool may_lack_hosts() const { return is_replicated() && replicator_->may_lack_hosts(); }
  bool sees_every_author(const RunView& view) const;
  void conclude_with_every_author(RunView& view, Author author);
  void add_late_revision(const RunView& view, std::vector<Revision>& revisions);
  bool needs_revision(RunView view);

  Store& store_;
  const ArchiveOptions options_;
  Replicator* const replicator_;
  const std::unique_ptr<Mutex> claiming_;  // Held from a claim until the write that uses it.
  const std::unique_ptr<Mutex> sweeping_;  // Guards `watched_`.
  std::map<std::string, Watched> watched_;
  LogEnds log_ends_;
  std::atomic<uint64_t> greatest_order_seen_ = 0;
};

// A run has no result, and what is in the store is too little to make one. The rest may be in a backup, or on
// a disk that is not mounted.
class RecordsMissing : public NotSaved {
 public:
  using NotSaved::NotSaved;
};

// In the failure of a removal that has taken effect on some hosts, by which a client knows it.
inline constexpr std::string_view kPartlyRemoved = "is not yet removed from every host";

}  // namespace skein
