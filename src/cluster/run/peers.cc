#include "cluster/run/peers.hh"

namespace skein {

Peers::Peers(const Credentials& credentials, const MeshSettings& settings, Archive& archive)
    : intake_(archive, settings.run, settings.self), self_(settings.self), powers_(settings.hosts.size()) {
  MeshEvents& events = *this;
  mesh_.emplace(credentials, settings, events);
  feed_.emplace(*mesh_, settings.offline);
}

void Peers::broadcast(const PeerMessage& message) {
  // It must not overtake the records that it ends.
  if (std::holds_alternative<PartSaved>(message)) return feed_->dismiss();
  mesh_->broadcast(encode_peer_message(message));
}

bool Peers::has_peer_with_disk() const {
  return (first_hosts(powers_.size()) & ~only(self_) & ~mesh_->lost() & ~stalled_) != 0;
}

std::vector<HostPower> Peers::exchange_powers(HostPower own) {
  broadcast(own);
  std::unique_lock lock(mutex_);
  powers_[index_of(self_)] = own;
  std::vector<HostPower> all;
  for (const std::optional<HostPower>& power : powers_) {
    while (!power) {
      if (!news_.losses.empty() || mesh_->tenure() == Tenure::kLost)
        throw KnockOn("a host was lost before the start");
      changed_.wait_for(lock, std::chrono::milliseconds{100});
    }
    all.push_back(*power);
  }
  return all;
}

std::future<ChangeOutcome> Peers::request_change(ChangeRequest request) {
  const auto promise = std::make_shared<std::promise<ChangeOutcome>>();
  std::future<ChangeOutcome> outcome = promise->get_future();
  const std::lock_guard lock(mutex_);
  news_.requests.push_back(
      {std::move(request), [promise](const ChangeOutcome& answer) { promise->set_value(answer); }});
  wake();
  return outcome;
}

News Peers::wait_for_news(Nanos longest) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, longest, [&] { return is_urgent_; });
  is_urgent_ = false;
  return std::exchange(news_, {});
}

void Peers::message(HostId from, std::string_view message) {
  try {
    take(from, decode_peer_message(message));
  } catch (const std::exception& error) {
    mesh_->cut(from, error.what());
  }
}

void Peers::records(HostId from, std::string_view message) {
  try {
    if (intake_.take(from, message)) feed_->acknowledge_output(from);
  } catch (const std::exception& error) {
    mesh_->cut(from, error.what());
  }
}

void Peers::lost(HostId peer, std::string_view why) {
  const std::lock_guard lock(mutex_);
  news_.losses.push_back({peer, std::string(why)});
  wake();
}

void Peers::take(HostId from, PeerMessage message) {
  if (std::holds_alternative<OutputTaken>(message)) return feed_->hear_output_taken(from);
  if (const auto* const disk = std::get_if<DiskState>(&message)) {
    disk->is_stalled ? stalled_ |= only(from) : stalled_ &= ~only(from);
    return;
  }
  const auto* const progress = std::get_if<Progress>(&message);
  if (progress != nullptr && progress->facts.host != from) throw WireError("it sent another host's facts");

  const std::lock_guard lock(mutex_);
  if (const auto* const power = std::get_if<HostPower>(&message)) {
    powers_[index_of(from)] = *power;
    return changed_.notify_all();
  }
  if (is_any_of<AgreedStart, Stop, Round, Confirmation, LoadReport>(message)) wake();
  news_.messages.push_back({from, std::move(message)});
}

void Peers::wake_run() {
  const std::lock_guard lock(mutex_);
  wake();
}

void Peers::wake() {
  is_urgent_ = true;
  changed_.notify_all();
}

}  // namespace skein
