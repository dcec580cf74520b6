#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hh"
#include "base/time.hh"
#include "cluster/store/roll.hh"
#include "cluster/store/site.hh"

// How a store reaches the others. Every failure is a WireError.
namespace skein {

// Whole messages, in order.
class MessageChannel {
 public:
  virtual ~MessageChannel() = default;

  virtual void send(std::string_view message, Nanos patience) = 0;
  virtual std::string receive(Nanos patience) = 0;
};

// Thread-safe.
class StoreNetwork {
 public:
  virtual ~StoreNetwork() = default;

  // Every host of the cluster, in the file's order.
  virtual const std::vector<std::string>& hosts() const = 0;
  // The same, as a Roll has them.
  virtual const std::vector<std::string>& roll_entries() const { return hosts(); }
  // The same, each with all that it takes to call it.
  virtual const std::vector<std::string>& places() const { return hosts(); }
  virtual HostId self() const = 0;
  // Throws Refused if the host is there but says no.
  virtual std::unique_ptr<MessageChannel> dial(HostId host, Nanos patience) = 0;
  // The same for a place that is not in the file.
  virtual std::unique_ptr<MessageChannel> dial_place(const std::string& place, Nanos patience) = 0;
  // As each host last told. One that has not is taken to share a disk with those at its address.
  virtual StoreSites sites() const = 0;
  // The identities of this host's disk, and of the others. See kOlderThan.
  virtual Roll disks() const { return {}; }
  // Whether some peer, when last heard, had a cluster file without this host.
  virtual bool is_disowned() const { return false; }
  // Whether that file also had a host that this one's lacks.
  virtual bool is_replaced() const { return false; }
  // Whether the peer's file, when it was last heard, had this host at this very place.
  virtual bool is_known_to(HostId /*peer*/) const { return true; }
  // Whether some peer's file had that place, or its name if this host's file lacks that.
  virtual bool is_in_a_peers_file(const std::string& /*place*/) const { return false; }
  // To be called first on a channel that `caller` has dialled.
  virtual void welcome(const std::string& /*caller*/, MessageChannel& /*channel*/) {}
};

}  // namespace skein
