#pragma once

#include <fmt/format.h>

#include <deque>
#include <future>
#include <map>

#include "cluster/mesh/mesh.hh"
#include "cluster/transport/relay.hh"
#include "support/wire_testing.hh"

namespace skein {

// A host with a make-believe engine. It notes down all that happens to it, as lines such as "lost 2".
class TestHost final : public MeshEvents, public PeerPort {
 public:
  void message(HostId from, std::string_view text) override {
    if (text == "jam") jammed.wait(true);
    note("message", from, text);
  }
  void lost(HostId peer, std::string_view why) override { note("lost", peer, why); }
  void left(HostId peer) override { note("left", peer, ""); }
  void paused() override { note("paused", HostId{0}, ""); }
  void records(HostId from, std::string_view text) override {
    jammed.wait(true);
    note("records", from, text);
  }
  void records_ended(HostId peer) override { note("records ended", peer, ""); }

  void collect(HostId to, std::string& message) override {
    const std::lock_guard lock{mutex_};
    if (frames_[to].empty()) return;
    message += frames_[to].front();
    frames_[to].pop_front();
  }
  bool receive(HostId from, std::string_view text) override {
    jammed.wait(true);
    return note("frame", from, text);
  }
  void caught_up() override {}
  RunTime progress() const noexcept override { return {}; }
  RunTime peers_progress() const noexcept override { return {}; }
  bool is_held_up() const noexcept override { return false; }

  void make_frame(unsigned to, std::string frame) {
    const std::lock_guard lock{mutex_};
    frames_[static_cast<HostId>(to)].push_back(std::move(frame));
  }

  // The texts of one kind of note about one peer, in order.
  std::vector<std::string> notes(std::string_view kind, unsigned peer) {
    const std::lock_guard lock{mutex_};
    return notes_[fmt::format("{} {}", kind, peer)];
  }
  bool comes_to_see(std::string_view kind, unsigned peer, size_t count = 1) {
    return eventually([&] {
      const std::lock_guard lock{mutex_};
      return notes_[fmt::format("{} {}", kind, peer)].size() >= count;
    });
  }

  std::atomic<bool> jammed{false};

 private:
  bool note(std::string_view kind, HostId peer, std::string_view text) {
    const std::lock_guard lock{mutex_};
    notes_[fmt::format("{} {}", kind, index_of(peer))].emplace_back(text);
    return text != "malformed";
  }

  std::mutex mutex_;
  std::map<HostId, std::deque<std::string>> frames_;
  std::map<std::string, std::vector<std::string>> notes_;
};

class TestRun {
 public:
  explicit TestRun(unsigned count, MeshSettings settings = {}) : hosts(count), meshes(count), lab_(count) {
    for (size_t host = 0; host < count; ++host) {
      listeners_.push_back(lab_.listen(host, [this, host](Caller& caller) {
        if (!caller.greeting().onward.empty()) return relay_call(caller, lab_.cluster);
        const std::lock_guard lock{mutex_};
        meshes[host] ? meshes[host]->adopt(caller) : caller.refuse("no such run");
      }));
    }
    settings.run = "test";
    settings.hosts = lab_.cluster.hosts;
    settings_ = std::move(settings);
  }

  Mesh& create(size_t host) {
    const std::lock_guard lock{mutex_};
    MeshSettings settings = settings_;
    settings.self = static_cast<HostId>(host);
    if (host == 1 && port_from_second_to_first != 0) settings.hosts[0].port = port_from_second_to_first;
    meshes[host] = std::make_unique<Mesh>(lab_.credentials(host), settings, hosts[host]);
    return *meshes[host];
  }

  // Does it on every host at once.
  void everywhere(const std::function<void(size_t)>& act) {
    std::vector<std::future<void>> acts;
    for (size_t host = 0; host < hosts.size(); ++host)
      acts.push_back(std::async(std::launch::async, act, host));
    for (std::future<void>& each : acts) each.get();
  }

  void connect() {
    everywhere([this](size_t host) { create(host).connect(patiently()); });
  }
  void start() {
    for (size_t host = 0; host < hosts.size(); ++host) meshes[host]->start(hosts[host]);
  }
  void kill(size_t host) {
    const std::lock_guard lock{mutex_};
    meshes[host].reset();
  }

  const TestCluster& lab() const { return lab_; }

  std::vector<TestHost> hosts;
  std::vector<std::unique_ptr<Mesh>> meshes;
  uint16_t port_from_second_to_first = 0;  // Set it to put a proxy between them.

 private:
  TestCluster lab_;
  MeshSettings settings_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Listener>> listeners_;
};

}  // namespace skein
