#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <string>

#include "dataplane/frame/peers.hh"
#include "dataplane/front/lead.hh"

namespace skein {

// Carries the feed to the front's host, and the front's progress and pairs back, at the ends of the
// background's own frames: see README.md. Any thread may call it.
class FeedPort final : public PeerPort {
 public:
  // `host` is the whole host's setup, with its clock.
  FeedPort(const EngineSetup& host, Lead& lead, PeerPort& background);

  void collect(HostId to, std::string& frame) override;
  bool receive(HostId from, std::string_view frame) override;
  void caught_up() override;
  RunTime progress() const noexcept override { return background_.progress(); }
  bool is_held_up() const noexcept override { return background_.is_held_up(); }
  bool may_need(HostSet peers) const noexcept override;
  // A longer lead outlasts the half second in which a broken link moves to a relay.
  bool is_urgent() const noexcept override {
    return setup_.network.scenario().background.lead < std::chrono::seconds{1};
  }
  Nanos patience() const noexcept override { return background_.patience(); }
  RunTime peers_progress() const noexcept override { return background_.peers_progress(); }

  // Pages go, and progress is told, once there is this much more.
  Nanos step() const { return step_; }
  // Call it before the background stops waiting for that peer.
  void lose(HostId host);
  // The end of the last page that has come. A host that is lost may have been ahead of all the others.
  RunTime fed_until() const { return fed_until_.most(); }

 private:
  enum class Kind : uint8_t { kPages, kHole, kProgress };

  // A stream of letters runs each way, cut wherever a frame is full.
  struct Peer {
    std::mutex mutex;
    std::string unsent, unread;
    size_t sent = 0;                 // Of `unsent`.
    std::atomic<RunTime> told_of{};  // The pages before this, or this progress.
    size_t sightings_told = 0;
    RunTime heard_of{};               // Its pages before this.
    Feed::Page::Sizes last_copies{};  // On the last of them.
  };

  bool is_front() const { return self_ == front_; }
  // What there is to tell of, as Peer::told_of.
  RunTime latest() const { return is_front() ? lead_.feed.read_until() : lead_.feed.written_until(); }
  bool is_due(HostId to) const;
  void write_pages(Peer& peer);
  void write_progress(Peer& peer);
  bool read(HostId from, std::string_view letter);
  bool read_pages(HostId from, RunTime time, std::string_view pages);
  bool read_progress(RunTime time, std::string_view sightings);

  const EngineSetup setup_;
  Lead& lead_;
  PeerPort& background_;
  const HostId self_, front_;
  const Nanos step_;
  std::deque<Peer> peers_;
  Marks fed_until_{peers_.size(), RunTime{}};
  std::atomic<HostSet> lost_{0};
};

}  // namespace skein
