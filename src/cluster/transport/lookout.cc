#include "cluster/transport/lookout.hh"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <thread>

#include "base/cores.hh"
#include "cluster/transport/socket.hh"
#include "cluster/transport/tls_stream.hh"

namespace skein {
namespace {

class Lookout {
 public:
  Lookout(Credentials self, HostSpec host, Deadline due)
      : self_(std::move(self)), host_(std::move(host)), due_(due) {}

  Heed heed() {
    heeded_at_ = after(Nanos{0});
    return heed_;
  }
  const std::string& name() const { return host_.name; }
  void recall() { thread_.request_stop(); }
  bool is_out() const { return is_out_; }
  bool is_heeded() const { return is_out_ && heed_.use_count() > 1; }

  void require_answer(Deadline deadline) const {
    while (is_out_ && after(Nanos{0}) < std::min(due_, deadline)) std::this_thread::sleep_for(kGlance / 10);
    if (!is_out_) return;
    const std::string trouble = fmt::format("cannot reach host {} ({} port {}): no answer in time",
                                            host_.name, host_.address, host_.port);
    if (takes_calls_) throw Unanswered(trouble);
    throw WireError(trouble);
  }

 private:
  static constexpr Nanos kGlance = std::chrono::milliseconds{50};
  // The end of the process may have to wait this long.
  static constexpr Nanos kConnectWithin = std::chrono::milliseconds{500};
  static constexpr Nanos kShakeHandsWithin = std::chrono::seconds{2};
  static constexpr Nanos kUnheededFor = std::chrono::minutes{1};

  void keep_calling(const std::stop_token& stop) {
    name_and_pin_thread("lookout", {});
    while (after(-kUnheededFor) < heeded_at_.load() && !is_answered(stop) && !stop.stop_requested()) {
      if (is_heeded()) heeded_at_ = after(Nanos{0});
      std::this_thread::sleep_for(kGlance);
    }
    is_out_ = false;
  }

  // A refusal is an answer too.
  bool is_answered(const std::stop_token& stop) try {
    TlsStream stream{self_, connect_to(host_.address, host_.port, after(kConnectWithin)),
                     TlsStream::Role::kDialer};
    takes_calls_ = true;
    for (const Deadline end = after(kShakeHandsWithin); after(Nanos{0}) < end && !stop.stop_requested();) {
      const short events = stream.advance_handshake();
      if (events == 0) return true;
      wait_for(stream.records().descriptor(), events, after(kGlance));
    }
    return false;
  } catch (const Refused&) {
    return true;
  } catch (const NobodyListens&) {
    return true;
  } catch (const std::exception&) {
    takes_calls_ = false;
    return false;
  }

  const Credentials self_;
  const HostSpec host_;
  const Deadline due_;
  const Heed heed_ = std::make_shared<char>();
  std::atomic<Deadline> heeded_at_{after(Nanos{0})};
  std::atomic<bool> is_out_{true}, takes_calls_{false};
  std::jthread thread_{[this](const std::stop_token& stop) { keep_calling(stop); }};
};

class Lookouts {
 public:
  ~Lookouts() {
    for (const auto& [place, lookout] : posted_)
      if (lookout) lookout->recall();
  }

  Heed post(const Credentials& self, const HostSpec& host, Deadline due) {
    const std::lock_guard lock{mutex_};
    std::shared_ptr<Lookout>& lookout = posted_[{host.address, host.port}];
    if (!lookout || !lookout->is_out()) lookout = std::make_shared<Lookout>(self, host, due);
    return lookout->heed();
  }

  std::shared_ptr<const Lookout> heeded_for(const HostSpec& host) {
    const std::lock_guard lock{mutex_};
    const auto found = posted_.find({host.address, host.port});
    if (found == posted_.end() || !found->second) return nullptr;
    return found->second->is_heeded() ? found->second : nullptr;
  }

  std::vector<std::string> names() {
    const std::lock_guard lock{mutex_};
    std::vector<std::string> found;
    for (const auto& [place, lookout] : posted_)
      if (lookout && lookout->is_heeded()) found.push_back(lookout->name());
    return found;
  }

 private:
  std::mutex mutex_;
  std::map<std::pair<std::string, uint16_t>, std::shared_ptr<Lookout>> posted_;
};

Lookouts& lookouts() {
  static Lookouts all;
  return all;
}

}  // namespace

Heed post_lookout(const Credentials& self, const HostSpec& host, Deadline due) try {
  return lookouts().post(self, host, due);
} catch (const std::system_error&) {
  return nullptr;  // Out of threads. The host is then waited for each time.
}

std::vector<Heed> post_lookouts(const Credentials& self, const Cluster& cluster,
                                const std::vector<std::string>& names) {
  std::vector<Heed> heeds;
  for (const HostSpec& host : cluster.hosts) {
    if (std::ranges::count(names, host.name) > 0)
      heeds.push_back(post_lookout(self, host, after(kHostSilence)));
  }
  return heeds;
}

std::vector<std::string> names_looked_out_for() { return lookouts().names(); }

void require_not_silent(const HostSpec& host, Deadline deadline) {
  if (const auto lookout = lookouts().heeded_for(host)) lookout->require_answer(deadline);
}

}  // namespace skein
