#pragma once

#include <algorithm>
#include <atomic>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/store/catalog.hh"
#include "cluster/store/outsiders.hh"
#include "cluster/store/scrubber.hh"
#include "cluster/store/store.hh"
#include "cluster/store/store_peers.hh"
#include "cluster/store/upkeep_clock.hh"
#include "cluster/transport/listener.hh"

namespace skein {

// Synced on three hosts, or on all that are up if fewer; and on a cluster of several, on at least two.
constexpr bool is_saved(size_t copies, size_t hosts_up, size_t hosts) {
  return copies >= std::clamp<size_t>(hosts_up, hosts > 1 ? 2 : 1, kWantedCopies);
}

struct SaveReport {
  bool saved = false;
  unsigned copies = 0;                // Of the object that has fewest.
  std::vector<std::string> problems;  // Such as "h2: No space left on device".
  unsigned disks = 0;                 // That those copies are on.
};

struct RepairReport {
  unsigned damaged = 0;   // Local copies that failed their checksums.
  unsigned restored = 0;  // Fetched from peers.
  unsigned spread = 0;    // Given to peers, having had too few copies.
  std::vector<std::string> unreachable;
  std::vector<std::string> problems;
  // False if too few peers answered to know what this host should hold, or if a copy could not be restored.
  bool complete = true;
  bool met_run = false;            // This host was in a run, and so has left some copies to be made later.
  std::optional<Catalog> catalog;  // From before the repair, if the peers were asked.
};

// Keeps a host's store in step with the cluster's. Every call is thread-safe, and may wait on disks and
// peers; a silent peer costs about 2 s. Trouble with a peer is reported, not thrown.
class Replicator {
 public:
  // credentials.name() says which host this is.
  Replicator(Store& store, Cluster cluster, Credentials credentials, Arrival arrival = {});
  Replicator(Store& store, std::unique_ptr<StoreNetwork> network, Scheduler& scheduler,
             uint64_t slice_bytes = Scrubber::kSliceBytes);

  HostId self() const { return peers_.self(); }
  size_t hosts() const { return peers_.count() + 1; }
  StoreSites sites() const { return peers_.network().sites(); }
  Roll disks() const { return peers_.network().disks(); }
  Attendance& attendance() { return attendance_; }
  Outsiders& outsiders() { return outsiders_; }
  // Whether hosts that are not in its file may have written a run's result.
  bool may_lack_hosts() const { return attendance_.may_lack_hosts() || peers_.network().is_replaced(); }

  // Give it each Service::kStore caller. Returns when the caller hangs up.
  void serve(Caller& caller);
  void serve(MessageChannel& channel);

  // Copies local objects to other hosts until they are saved. Store::reserve_room explains `spare`.
  SaveReport save(const std::vector<ObjectKey>& keys, uint64_t spare = 0);
  // The same for an object that this host's disk cannot take. Throws whatever `content` does.
  SaveReport save_elsewhere(const ObjectKey& key, const ContentSource& content, uint64_t spare);
  // Gives a small local object to every host that has been answering. Repair sees to the others.
  void announce(const ObjectKey& key);
  // What all the hosts hold, this one included. With no run: of all runs.
  Catalog catalog(std::string_view run = {});
  // The same, after taking the right to write the run's result from every host that answers.
  Catalog claim(const std::string& run);
  // Makes sure of a sound local copy, from whichever host has one. False if none that answers does.
  bool fetch(const ObjectKey& key);
  // The same for an entry of a catalog, which saves asking every peer.
  bool fetch(const Holding& holding);
  // All of a small object, without making a copy here. Nothing if no holder can give it.
  std::optional<std::string> read(const Holding& holding);
  // Removes the run on every host that answers. It is `saved` only if that is all of them; the others learn
  // of it when they repair.
  // `roll` has the hosts of the client's file, which may be newer than this host's.
  SaveReport remove(const std::string& run, Roll roll = {});

  // Reads a slice of the local objects, applies tombstones, and brings every object back to three copies.
  // At start-up, call it with `is_asked`, while serve() is already answering. Without, call it every few
  // seconds: it surveys the peers only if this host knows of something amiss, or has not for some minutes.
  // Until the first call, peers are told that runs with output in unsaved/ have not ended: store that first.
  // A run ends the round, unless it `goes_on_in_run`.
  RepairReport repair(bool is_asked, bool goes_on_in_run = false);
  // Reads a slice of what is unread, if anything is. Between runs, call it as often as can be. See Scrubber.
  void read_unread();
  StoreCheck check() const { return check_; }
  // Reads every local object from the disk. While the host `is_busy` it rests for most of the time. `tell`
  // hears the percentage that is done, and may throw to end it.
  void check_everything(const std::function<bool()>& is_busy, const std::function<void(uint8_t)>& tell);
  // The hosts after the first `staying` are about to leave. Fetches each object that this host is to hold
  // without them, and returns what went wrong. The `lapsed` ones have missed removals since they left.
  std::vector<std::string> take_over(size_t staying, bool with_removals, std::set<HostId> lapsed);
  // Gives the peers the streams that this disk cannot seal, and returns why any is on none of them.
  std::vector<std::string> pass_on_unsealed();
  // No host has anything left to hand over. One that is joining goes on doing so until it has caught up.
  void end_arrival();
  // Who should mirror this host in a run. Of hosts that are as far apart from it, the run's `others` come
  // first, in their order.
  std::vector<HostId> mirror_holders(const std::string& run, std::vector<HostId> others) const;
  // For a run that has ended, or with none for all: has every host that has been answering seal what it
  // mirrors from outside.
  void close_mirrors(const std::string& run);
  // Makes the next repair survey the peers.
  void survey_soon() { amiss_ = true; }

 private:
  SaveReport spread(const std::string& run, std::vector<HostId> holders, size_t wanted,
                    const StorePeers::Work& give);
  RepairReport try_repair(bool is_asked, bool goes_on_in_run);
  void note_unread();
  std::vector<std::string> describe_unsound(bool with_unchecked);
  // Returns how many copies there then are.
  size_t mend(const Holding& holding, const Catalog& all, const StoreSites& known, RepairReport& report);
  Catalog survey(std::string_view run, StoreMessage::Kind request);
  void heed_outsiders(Catalog& catalog);
  void withdraw_removal(const std::string& run, const Roll& seen, HostId keeper);
  Roll everyone() const;
  void keep_company(bool is_settled);
  bool has_sound_copy(const ObjectInfo& info);

  Store& store_;
  Scheduler& scheduler_;
  StorePeers peers_;
  Attendance attendance_;
  Outsiders outsiders_{store_, peers_, scheduler_};
  std::set<HostId> lapsed_;        // Only in a takeover, which has a Replicator of its own.
  std::atomic<bool> amiss_{true};  // Something is known to have too few copies.
  std::atomic<StoreCheck> check_{StoreCheck::kMending};
  std::unique_ptr<Mutex> repairing_;  // Guards those below.
  Scrubber scrubber_;
  bool has_synced_names_ = false;
  unsigned damage_seen_ = 0;
  Nanos next_survey_{};
  std::optional<Nanos> first_survey_;
  bool awaits_peers_ = true;
};

}  // namespace skein
