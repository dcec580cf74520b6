#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "model/scenario/scenario.hh"

namespace skein {

double bytes_in_queue(const QueueLimit& queue, double rate_bps);
double largest_packet_bytes(const Scenario& scenario);

// What a run's hosts have seen of their queues: of the packets that joined one before `joined_before`, none
// that waits through a change of rate or an outage leaves after `leave_by`.
struct SeenQueues {
  RunTime joined_before{}, leave_by{};
};

// The queues of satellites, their links, antennas and synthetic terminals fix a packet's time as it joins. So
// a change can hold only once those that it concerns have sent all that they took before it was known. This
// works that time out from the settings and the events so far, taking each queue to be full.
class QueueHorizon {
 public:
  // With the events that the scenario has so far.
  explicit QueueHorizon(const Scenario& scenario);

  // The start of the first epoch from which this change can hold. Changes to one subject keep their order.
  RunTime first_chance(const Event& change, SeenQueues seen = {});
  // The same for anything else that becomes known then, and may hand any synthetic terminal over.
  RunTime first_handover(RunTime known);
  void add(const Event& event, bool was_put_off);

 private:
  // A node, a link's two ends in order, or an area.
  using Name = std::vector<std::string>;
  // The newest event that sets something, from each time on.
  struct Setting {
    RunTime start = RunTime::min();  // That of no event.
    size_t number = 0;
    RateChange rate;
    QueueLimit queue;
    RunTime ramp_end = RunTime::min();

    bool is_newer_than(const Setting& other) const {
      return std::pair{start, number} > std::pair{other.start, other.number};
    }
  };
  using Steps = std::map<RunTime, Setting>;
  struct Subject {
    std::optional<Area> area;
    std::array<Steps, 2> rates, rains;  // By direction.
    Steps queue;
    // The least and the greatest rate that a table's rows may give it, from each time on.
    std::map<RunTime, std::pair<double, double>> listed;
  };
  // Some buckets, and the subjects whose events set them all, or may set some of them.
  struct Buckets {
    Name name;
    BucketSpec usual;
    std::vector<const Subject*> all, some;
    Direction direction = Direction::kUp;
    double spread_bps = 0, least_fraction = 1;
    Nanos pause{0};  // At each handover.
  };
  struct Limits {
    double most_bytes = 0, least_bps = 0;
    RunTime until = kNever;
  };
  struct Sender {
    std::string group;
    TerminalSettings settings;
    Direction direction = Direction::kUp;
  };
  // The packets that join before `until` have left by `horizon`.
  struct Known {
    RunTime until{}, horizon{};
  };
  struct Query {
    RunTime known{};
    SeenQueues seen;
    RunTime enough = kNever;  // Any later answer is as good as another.
  };

  void add_rates(const LinkTable& table);
  static void set(Steps& steps, RunTime until, const Setting& setting);
  static Limits limits_at(const Buckets& buckets, RunTime time);
  RunTime next_epoch(RunTime time) const;
  bool is_satellite(const std::string& name) const;
  bool may_move_terminals(const Event& event) const;
  std::vector<const Subject*> find(const std::vector<Name>& names) const;

  RunTime concerned(const Event& change, const Query& query);
  RunTime at_satellites(const Name& satellites, const Query& query);
  RunTime at_laser_links(const Name& ends, const Query& query);
  RunTime at_antennas(const std::string& gateway, const Query& query);
  RunTime at_terminals(const Event& change, const Query& query);
  RunTime until_timed_again(const Event& change, const Query& query);
  RunTime horizon(const Buckets& buckets, RunTime joined_before, const Query& query);
  RunTime drained(const Buckets& buckets, RunTime full_until) const;

  Nanos epoch_, shortest_slot_;
  BucketSpec satellite_, isl_;
  GatewaySettings gateway_;
  double packet_bytes_;
  bool chooses_by_ground_, chooses_by_capacity_;
  bool counts_every_slot_;  // Also an extra one that can bring no outage.
  bool waits_for_groups_;
  std::set<std::string> gateways_, endpoints_;
  std::set<std::string> lead_terminals_;  // Endpoints whose choices may move synthetic terminals.
  std::vector<Sender> senders_;           // Each synthetic link that has traffic.

  size_t count_ = 0;
  std::map<Name, Subject> satellites_, laser_links_, antennas_, areas_;
  std::set<RunTime> extra_slots_;
  std::map<Name, RunTime> put_off_until_;
  std::map<std::pair<Name, Direction>, Known> known_;
};

}  // namespace skein
