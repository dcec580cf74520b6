#include "cluster/run/mirror_feed.hh"

#include <spdlog/spdlog.h>

#include <thread>

#include "cluster/protocol/peer_protocol.hh"

namespace skein {
namespace {

// Small, so that even a thin network is seen to take some within the patience.
constexpr size_t kMirrorPiece = 256 << 10;
constexpr Nanos kLookForLoss = std::chrono::milliseconds{100};
// Looks are counted, and not the time, so that a pause of this host is not blamed on a holder.
constexpr int kLooksUntilSilent = 100;

}  // namespace

MirrorFeed::Holder& MirrorFeed::about(HostId holder) const {
  const std::lock_guard lock(listing_);
  return holders_[holder];
}

std::vector<HostId> MirrorFeed::holders() const {
  const std::lock_guard lock(listing_);
  std::vector<HostId> all;
  all.reserve(holders_.size());
  for (const auto& [holder, known] : holders_) all.push_back(holder);
  return all;
}

void MirrorFeed::add_outsider(const Credentials& credentials, const HostSpec& holder,
                              const MirrorTerms& terms, std::shared_ptr<Connection> connection) {
  about(terms.holder).outsider =
      std::make_unique<OutsideMirror>(credentials, holder, terms, std::move(connection),
                                      [this, id = terms.holder] { hear_output_taken(id); });
}

void MirrorFeed::part_with_outsiders() {
  for (const HostId holder : holders()) {
    if (const auto& outsider = about(holder).outsider) outsider->close();
  }
}

void MirrorFeed::pass_on(HostId holder, std::string message) {
  const auto& outsider = about(holder).outsider;
  outsider ? outsider->post(std::move(message)) : mesh_.send_records(holder, std::move(message));
}

size_t MirrorFeed::backlog(HostId holder) const {
  const auto& outsider = about(holder).outsider;
  return outsider ? outsider->backlog() : mesh_.records_waiting(holder);
}

void MirrorFeed::drop_backlog(HostId holder) {
  const auto& outsider = about(holder).outsider;
  outsider ? outsider->drop_backlog() : mesh_.drop_records(holder);
}

bool MirrorFeed::is_lost(HostId holder) const {
  const auto& outsider = about(holder).outsider;
  return outsider ? outsider->is_lost() : mesh_.is_lost(holder);
}

void MirrorFeed::send(HostId holder, std::string_view bytes) {
  for (size_t at = 0; at < bytes.size(); at += kMirrorPiece) {
    if (may_wait_) {
      wait_for(holder, limits_.most_behind / 8);
    } else if (backlog(holder) > limits_.most_behind) {
      give_up(holder, "it is too far behind");
    }
    if (!post(holder, encode_peer_message(PartBytes{std::string(bytes.substr(at, kMirrorPiece))}))) return;
  }
}

bool MirrorFeed::post(HostId holder, std::string message) {
  const std::lock_guard lock(posting_);
  if (about(holder).is_given_up) return false;
  pass_on(holder, std::move(message));
  return true;
}

bool MirrorFeed::has_ended(HostId holder) const { return about(holder).is_given_up || is_lost(holder); }

bool MirrorFeed::is_silent(HostId holder) const { return about(holder).looks_in_vain >= kLooksUntilSilent; }

bool MirrorFeed::is_keeping_up(HostId holder) const {
  return !has_ended(holder) && backlog(holder) < kMirrorPiece;
}

std::optional<Nanos> MirrorFeed::send_output(HostId holder, std::string_view bytes,
                                             const std::stop_token& stop) {
  const auto sent_at = std::chrono::steady_clock::now();
  if (!post(holder, encode_peer_message(OutputBytes{std::string(bytes)}))) return std::nullopt;
  std::unique_lock lock(taking_);
  Holder& known = about(holder);
  while (!taken_.wait_for(lock, stop, kLookForLoss, [&] { return known.taken_at >= sent_at; })) {
    if (stop.stop_requested() || has_ended(holder)) return std::nullopt;
    ++known.looks_in_vain;
  }
  known.looks_in_vain = 0;
  return known.taken_at - sent_at;
}

// Not as a record, which could wait behind this host's own, or be dropped with them.
void MirrorFeed::acknowledge_output(HostId sender) { mesh_.send(sender, encode_peer_message(OutputTaken{})); }

void MirrorFeed::hear_output_taken(HostId holder) {
  const std::lock_guard lock(taking_);
  about(holder).taken_at = std::chrono::steady_clock::now();
  taken_.notify_all();
}

void MirrorFeed::dismiss_output() {
  for (const HostId holder : holders()) pass_on(holder, encode_peer_message(OutputSaved{}));
}

void MirrorFeed::catch_up() {
  may_wait_ = true;
  for (const HostId holder : holders()) wait_for(holder, 0);
}

void MirrorFeed::dismiss() {
  for (const HostId holder : holders()) {
    drop_backlog(holder);
    pass_on(holder, encode_peer_message(PartSaved{}));
  }
}

void MirrorFeed::wait_for(HostId holder, size_t most_behind) {
  Deadline deadline = after(limits_.patience);
  for (size_t behind = backlog(holder); behind > most_behind && !is_lost(holder);) {
    if (std::chrono::steady_clock::now() > deadline) return give_up(holder, "it takes nothing");
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
    const size_t before = std::exchange(behind, backlog(holder));
    if (behind < before) deadline = after(limits_.patience);
  }
}

void MirrorFeed::give_up(HostId holder, std::string_view why) {
  spdlog::warn("host {} of the run mirrors no more of this host's records: {}", index_of(holder), why);
  const std::lock_guard lock(posting_);
  about(holder).is_given_up = true;
  drop_backlog(holder);
}

}  // namespace skein
