#include "cluster/host/host.hh"

namespace skein {
namespace {

// What is left of a whole feed for a reader who has come so far.
Live rest_of(Live whole, const LiveBookmark& read) {
  const auto drop_read = [](auto& items, uint64_t count, uint64_t taken) {
    const uint64_t unread = std::min<uint64_t>(count - std::min(count, taken), items.size());
    items.erase(items.begin(), items.end() - static_cast<ptrdiff_t>(unread));
  };
  drop_read(whole.flows, whole.bookmark.flows, read.flows);
  drop_read(whole.handovers, whole.bookmark.handovers, read.handovers);
  drop_read(whole.seconds, whole.bookmark.seconds, read.seconds);
  drop_read(whole.notices, whole.bookmark.notices, read.notices);
  if (read.node_samples == whole.bookmark.node_samples) whole.nodes.clear();
  return whole;
}

}  // namespace

HostRun& Host::started_run(const std::string& id) {
  HostRun& run = started_run();
  if (run.id() != id) throw std::runtime_error("that run has ended");
  return run;
}

void Host::answer(ControlChannel& client, const AskLive& request) {
  std::shared_lock lock(mutex_);
  const Live live = last_live_ && last_live_->first.header.run == request.run
                        ? rest_of(last_live_->second, request.bookmark)
                        : started_run(request.run).live().read(request.bookmark);
  lock.unlock();
  client.send(live);
}

void Host::answer(ControlChannel& client, const AskScene& request) {
  std::shared_lock lock(mutex_);
  Scene scene;
  if (last_live_ && last_live_->first.header.run == request.run) {
    scene = last_live_->first;
  } else {
    const HostRun& run = started_run(request.run);
    scene = {run.header(), machine_id(), run.layout().threads.own_cores};
  }
  lock.unlock();
  client.send(scene);
}

}  // namespace skein
