#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/agreement/change_log.hh"
#include "cluster/protocol/peer_protocol.hh"

// All that RunLife asks of the world outside it. A simulator stands in for both.
namespace skein {

// What has come from the other hosts. A host's loss comes after its last message.
struct News {
  struct Message {
    HostId from{};
    PeerMessage body;
  };
  struct Loss {
    HostId peer{};
    std::string why;
  };
  struct Request {
    ChangeRequest change;
    ChangeLog::Answer answer;
  };
  std::vector<Message> messages;
  std::vector<Loss> losses;
  std::vector<Request> requests;  // From this host's own clients and applications.
};

class RunTransport {
 public:
  virtual ~RunTransport() = default;

  // Reliable and ordered, to each peer that is not lost.
  virtual void broadcast(const PeerMessage& message) = 0;
  // The loss follows in the News.
  virtual void cut(HostId peer, std::string_view why) = 0;
  // Peers that are lost, or suspected.
  virtual HostSet out_of_reach() const = 0;
  // Peers whose connections have been reset, as by their death or by a firewall.
  virtual HostSet reset_peers() const { return 0; }
  // How far the packets from every peer that is not lost have come in.
  virtual RunTime peers_progress() const { return kNever; }
  // This host stood still for so long that the others have given it up. No more News will come. After a
  // long stall, it waits until that is known.
  virtual bool was_paused() const = 0;
  // Says goodbye, which ends both directions. A peer that does not answer in time is cut.
  virtual void leave(Nanos patience) = 0;
};

// This host's share of the emulation, and its records.
class RunWork {
 public:
  virtual ~RunWork() = default;

  virtual AgreedStart start_after(Nanos lead) const = 0;
  virtual void begin(const AgreedStart& start) = 0;

  // The run's clock, and how far the packets have been moved. Neither is below 0.
  virtual RunTime now() const = 0;
  virtual RunTime progress() = 0;
  virtual Totals totals() = 0;
  virtual HostFacts facts() = 0;
  virtual Effort take_effort() { return {}; }
  virtual std::vector<EpochDigest> take_digests() = 0;
  // Writes the records that have fallen due. True if a second has been completed.
  virtual bool keep_records(RunTime end) = 0;
  virtual void record(const Stop& stop) = 0;
  virtual void record(const News::Loss& loss) = 0;
  // Packets for that host are dropped from now on.
  virtual void lose(HostId peer) = 0;
  // Another host has lost these.
  virtual void expect_loss(HostSet /*hosts*/) {}
  virtual ChangeTarget& sky() = 0;
  // Given every host's latest Progress, at each step of one host. Returns at once.
  virtual std::optional<MoveRequest> better_placement(std::span<const Progress> hosts) = 0;

  // Before the start: whether the controller has yet to give its first answer.
  virtual bool awaits_controller() { return false; }
  virtual void take_loads(HostId /*from*/, const LoadReport& /*report*/) {}
  // What the controller has for the log, given the hosts that it has up and the peers that are lost.
  virtual std::optional<LoggedAnswer> next_answer(HostSet /*up*/, HostSet /*lost*/) { return std::nullopt; }
  // The log will take no more of those.
  virtual void await_no_answers() {}

  virtual void stop_traffic(RunTime time) = 0;
  // Returns at once.
  virtual void stop_applications() = 0;
  virtual bool applications_have_ended() const = 0;
  // Takes in what the endpoints have sent so far, and nothing after that. Returns at once.
  virtual void close_entry() = 0;
  // Whether the last real packet has entered.
  virtual bool is_entry_closed() const = 0;
  // The most run time that a packet may rightly go between two releases, given the changes so far.
  virtual Nanos longest_hop() = 0;
  // Whether it holds no packet, and will make no synthetic one.
  virtual bool is_empty() = 0;
  // Releases nothing more, and kills the applications. The work may also fence itself, after a pause.
  virtual void fence() = 0;
  virtual bool is_fenced() const = 0;
  // Returns those that have ended since the last call.
  virtual std::vector<HostStall> record_stalls() = 0;

  // Stops the emulation, and writes its last records. From `first_stop` some host may have stopped its
  // applications.
  virtual void finish(RunTime end, RunTime first_stop) = 0;
  // Ends this host's part, and returns whether it is saved.
  virtual bool save_part() = 0;
};

}  // namespace skein
