#pragma once

#include <set>

#include "base/scheduler.hh"
#include "tools/client/host_directory.hh"
#include "tools/client/outage.hh"

namespace skein {

// A cluster's results. Any host can answer, so each call tries them in turn.
class ClusterResults final : public Results {
 public:
  static constexpr Nanos kAskAgainAfter = std::chrono::milliseconds{200};

  // Sends a host a request, and gives `hear` each answer until it returns true. Throws WireError.
  using Call = std::function<void(size_t host, const ControlMessage& request,
                                  const std::function<bool(ControlMessage)>& hear)>;

  ClusterResults(Call call, std::vector<size_t> hosts, Scheduler& scheduler)
      : call_(std::move(call)), hosts_(std::move(hosts)), scheduler_(scheduler) {}
  ClusterResults(const HostDirectory& directory, std::vector<size_t> hosts);
  // Uses the hosts that answered.
  ClusterResults(const HostDirectory& directory, const std::vector<Reply>& replies);

  // From now on, a call that meets an outage waits for its end. `outage` must outlive this.
  void bear(OutageWait& outage) { outage_ = &outage; }

  Listing list(const std::vector<std::string>& running) override;
  Listing list_one(const std::string& run) override;
  std::string last(const std::vector<std::string>& running, bool to_remove) override;
  Listing settle(const std::string& run, bool or_draft) override;
  Listing adopt(const std::string& run) override;
  Listing keep_revision(const std::string& run, const std::string& revision) override;
  Listing add_check(const std::string& run, const std::string& replay) override;
  Listing conclude(const std::string& run) override;
  // Its two steps. The first gives the result if there is one, or else a draft, or no run before its end.
  Listing draft_of_up_side(const std::string& run);
  Listing commit(const std::string& run, Listing listing);
  // In place of the second. It does nothing if no host will note it.
  void leave_to_hosts(const std::string& run);
  void read(const ObjectKey& key, const std::function<void(std::string_view)>& take) override;
  std::string excerpt(const ObjectKey& key, uint64_t bytes, PacketId packet) override;
  void remove(const std::string& run) override;

 private:
  // Stops at the first host for which `attempt` returns true. Throws the first failure if none does.
  // Hosts that are catching up are waited for only then, and not if another has found fault with the request.
  void try_hosts(const std::vector<size_t>& hosts, const std::function<bool(size_t)>& attempt);
  std::vector<size_t> those_back(std::vector<size_t> silent, bool is_first_round);
  template <typename Answer>
  Answer ask(size_t host, const ControlMessage& request);
  template <typename Answer>
  Answer ask_any(const ControlMessage& request);
  void read_pieces(const ControlMessage& request, const std::function<void(std::string_view)>& take);
  // The listing of one host on each side of a partition that `sight` is not of.
  std::vector<Listing> list_beyond(const StoreSight& sight, const std::vector<std::string>& running);
  Listing best_answer(const std::vector<size_t>& hosts, const ControlMessage& request);
  // `request` is given the number of hosts that one must reach to answer.
  Listing ask_best_placed(const std::vector<size_t>& hosts,
                          const std::function<ControlMessage(uint32_t)>& request);

  Call call_;
  std::vector<size_t> hosts_;  // The last one that served comes first.
  Scheduler& scheduler_;
  OutageWait* outage_ = nullptr;
  std::vector<Reply> replies_;  // If it was given them.
  std::vector<std::string> roll_;
  bool has_told_of_wait_ = false;
  std::set<size_t> silent_;  // Those that did not answer the latest request.
};

}  // namespace skein
