#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/protocol/control_channel.hh"
#include "cluster/store/site.hh"
#include "cluster/transport/cluster.hh"
#include "cluster/transport/dialer.hh"

namespace skein {

// What one host said when all were asked for their status.
struct Reply {
  std::optional<Status> status;
  std::string trouble;      // If there is no status.
  bool refused = false;     // It is there, but has other credentials or another version.
  bool is_off = false;      // Its machine answers, and no host runs there.
  bool is_stalled = false;  // Its machine took the call.
  bool is_unfit = false;    // It says that it is of no use for now.
  Deadline time = after(Nanos{0});

  // Whether it could be in a run, unseen.
  bool is_unseen() const { return !status && !is_off; }
  bool has_spoken() const { return status || refused || is_unfit; }
  bool is_catching_up() const { return status && status->is_catching_up; }
  bool wants_a_gap() const { return status && status->wants_a_gap; }
  // Whether it goes by a cluster file with so few hosts that it would be content with too few copies.
  bool counts_too_few(size_t hosts) const {
    return status && status->hosts_in_file < std::min<size_t>(hosts, kWantedCopies);
  }
  // Whether it can be given a run, once it has ended any other.
  bool is_ready() const { return status && !status->is_catching_up; }
};

// For when every host of a run stands still. A sweep has other hosts on which to do the run.
enum class OnStall : uint8_t { kWait, kGiveUp };

// A cluster's hosts, as a client reaches them. Thread-safe.
class HostDirectory {
 public:
  // How long a host that is merely busy may take to answer.
  static constexpr Nanos kAnswerWithin = kHostSilence + std::chrono::milliseconds{500};

  // `key` names the credentials that it calls with.
  explicit HostDirectory(Cluster cluster, std::string_view key = kClientName);

  const Cluster& cluster() const { return cluster_; }
  size_t size() const { return cluster_.hosts.size(); }

  std::unique_ptr<ControlChannel> connect(size_t host, Nanos patience = kAnswerWithin,
                                          bool is_padded = false) const;
  // A host that has finished `run` gives its last word on that one.
  Reply ask(size_t host, Nanos patience = kAnswerWithin, const std::string& run = {},
            bool is_padded = false) const;
  // Asks all at once.
  std::vector<Reply> survey(Nanos patience = kAnswerWithin, const std::string& run = {}) const;
  // The same. But until a host that was silent answers again, this process does not wait for it any more, and
  // other hosts wait for it only once on this process's behalf.
  std::vector<Reply> call_roll(const std::string& run = {}) const;
  // Such as "h1, h2".
  std::string names_of(const std::vector<size_t>& hosts) const;
  // Throws unless some host answered.
  void require_answer(const std::vector<Reply>& replies) const;

  // A host that is working on an answer, such as the merge of a long run, still answers other questions.
  // These wait for as long as it does, or with kWait for as long as its machine takes calls for it.
  ControlMessage receive_while_alive(ControlChannel& host, OnStall on_stall = OnStall::kGiveUp) const;
  // Or for as long as `is_worth_waiting` says so of each failure to answer. With `tries_the_way`, the
  // questions need full-size packets.
  ControlMessage receive_while(ControlChannel& host,
                               const std::function<bool(const Reply&, Nanos silence)>& is_worth_waiting,
                               bool tries_the_way = false) const;
  template <typename Answer>
  Answer ask_patiently(ControlChannel& host, const ControlMessage& request,
                       OnStall on_stall = OnStall::kGiveUp) const {
    host.send(request);
    return ControlChannel::expect<Answer>(receive_while_alive(host, on_stall));
  }

 private:
  bool stop_waiting_for(const HostSpec& host) const;

  Cluster cluster_;
  std::shared_ptr<Dialer> dialer_;
};

// No host of a cluster answers.
class Unreachable : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Fewer hosts answer than a run needs, so it was not started.
class TooFewHosts : public Unreachable {
 public:
  using Unreachable::Unreachable;
};

}  // namespace skein
