#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/store/attendance.hh"
#include "cluster/store/store.hh"
#include "cluster/store/store_network.hh"

// The conversation between two stores.
namespace skein {

struct StoreMessage {
  enum class Kind : uint8_t {
    kList,   // `text` is a run, or empty. Answered with the Inventory's items, then kDone.
    kGet,    // Answered with kInfo, kBlock for each block, then kDone.
    kOffer,  // Answered with kDone if the object is held; or with kGet, and kDone once it is synced.
    kInfo,
    kBlock,
    kDone,
    kFailed,  // In place of any answer. `text` says why.
    kYield,   // `text` is a run, whose result the caller wants to write. Answered as kList is.
    kDamaged,
    kRunning,  // `text` is the run.
    kCaughtUp,
    kAttended,
    kWitness,
    kYieldToAttendee,  // As kYield, from a host that has attended the run.
    kBusy,          // Before an Inventory's items: the host will first read a file of a backup, of that size.
    kCloseMirrors,  // `text` is a run. Answered with kDone after OpenMirrors::close.
    kMirrored,
    kVouches,
    kUnsealed,
    kKin,  // `text` is a Roll, as it is in the next and in kWithdrawn, and in a kInfo or kOffer of a
           // tombstone.
    kNotedDisks,
    kDisk,
    kWithdrawn,
    kEcho,  // Answered with itself, then kDone.
    // As kOffer. But if the object is on its way from elsewhere, it is answered with kComing, then kDone.
    kOfferInRepair,
    kComing,
  };

  Kind kind = Kind::kDone;
  ObjectInfo info;
  std::string_view text;
  uint64_t spare = 0;  // Of kOffer: see Store::reserve_room.

  bool operator==(const StoreMessage&) const = default;
};

std::string encode(const StoreMessage& message);
// The result points into `bytes`. Throws WireError.
StoreMessage decode_store_message(std::string_view bytes);

// What one host has, of one run or of all.
struct Inventory {
  std::vector<ObjectInfo> objects;
  std::vector<ObjectKey> damaged;
  std::vector<std::string> running;  // Runs that it may yet store more of.
  bool caught_up = false;            // See Attendance.
  bool attended = false;             // The one run that was asked about.
  bool witness = false;              // It was in that run, and certainly has the disk that it had then.
  RunNotes notes;                    // On that run.
  std::string disk;                  // See Store::disk_identity.
  bool has_unsealed = false;         // Some stream of that run, as on a disk that has turned read-only.
  Roll kin;                          // Only of a host that `cluster up` is putting back.
  RollsByRun rolls, withdrawn;       // Of its tombstones, and of those that it has withdrawn.

  // With no run: of all runs.
  void add(Store& store, std::string_view run, const Store::WillRead& will_read = {});
};

// `request` is kList, or one of the two that first take away the host's right to write the run's result.
Inventory take_inventory(Store& store, Attendance& attendance, std::string_view run,
                         StoreMessage::Kind request, const Store::WillRead& will_read = {});

// One end of it. A StoreError or std::system_error leaves the connection fit for use; a WireError does not.
class Transfer {
 public:
  Transfer(Store& store, MessageChannel& channel) : store_(store), channel_(channel) {}

  // Throws WireError unless the link carries many full-size packets each way, as promptly as a call.
  void try_link();
  Inventory list(std::string_view run, StoreMessage::Kind request);
  // Returns when the other end has the object synced.
  void give(const ObjectInfo& info, uint64_t spare = 0);
  // The same for an object that is not in this store.
  void give(const ObjectInfo& info, const ContentSource& content, uint64_t spare);
  // As the first, but it returns at once if another host is sending it too. Returns whether it is there.
  bool give_in_repair(const ObjectInfo& info);
  void give_tombstone(const std::string& run, const Roll& roll);
  void close_mirrors(std::string_view run);
  void take(const ObjectKey& key);
  std::string read(const ObjectKey& key);

  // Answers requests until the other end hangs up, which is a WireError.
  [[noreturn]] void serve(Attendance& attendance);

 private:
  using Kind = StoreMessage::Kind;

  // Sends kDone after `work`, or kFailed if it throws.
  void reply(const std::function<void()>& work);
  void answer(const StoreMessage& request, Attendance& attendance);
  void send_inventory(const Inventory& inventory);
  bool offer(const StoreMessage& message, const std::function<void()>& send_content);
  void accept(const StoreMessage& offer, Attendance& attendance);
  // Throws unless what `keep` was given is the object that it returns.
  ObjectInfo download(const ObjectKey& key, const std::function<void(std::string_view)>& keep);
  void send_object(const ObjectKey& key);
  void send(const StoreMessage& message);
  // kFailed is thrown as a StoreError.
  StoreMessage receive();
  // The next message, which must be of one of the two kinds.
  StoreMessage receive(Kind one, Kind other);
  void allow_for(uint64_t bytes);

  Store& store_;
  MessageChannel& channel_;
  std::string received_;
  Nanos patience_ = std::chrono::seconds{10};
};

}  // namespace skein
