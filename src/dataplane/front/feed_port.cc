#include "dataplane/front/feed_port.hh"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <thread>

#include "base/bytes.hh"
#include "dataplane/frame/frame.hh"
#include "dataplane/front/page_bytes.hh"

namespace skein {
namespace {

// A letter is its length, its kind, a time, and what `write_body` appends.
using Length = uint64_t;

void write_letter(std::string& stream, auto kind, RunTime time, const auto& write_body) {
  const size_t start = stream.size();
  append_values(stream, Length{}, kind, time);
  write_body();
  const Length length = stream.size() - start - sizeof(Length);
  std::memcpy(&stream[start], &length, sizeof length);
}

// A step is lost from the lead in each direction. Two hosts never wait for each other while the lead is over
// two steps and two pages.
Nanos step_for(Nanos lead) {
  constexpr Nanos kLongest = std::chrono::milliseconds{10};
  return std::min(lead / 8, kLongest);
}

}  // namespace

FeedPort::FeedPort(const EngineSetup& host, Lead& lead, PeerPort& background)
    : setup_(host),
      lead_(lead),
      background_(background),
      self_(host.host),
      front_(host.placement.front.value()),
      step_(step_for(host.network.scenario().background.lead)),
      peers_(host.placement.hosts) {}

bool FeedPort::is_due(HostId to) const {
  return (is_front() || to == front_) &&
         latest() - step_ >= peers_[index_of(to)].told_of.load(std::memory_order_relaxed);
}

bool FeedPort::may_need(HostSet peers) const noexcept {
  for (HostSet left = peers; left != 0; left &= left - 1) {
    if (is_due(lowest_of(left))) return true;
  }
  return background_.may_need(peers);
}

// A frame is the background's, if one is due, a piece of the stream, and that piece's length.
void FeedPort::collect(HostId to, std::string& frame) {
  background_.collect(to, frame);
  Peer& peer = peers_[index_of(to)];
  const std::lock_guard lock{peer.mutex};
  if (peer.sent == peer.unsent.size()) {
    peer.unsent.clear();
    peer.sent = 0;
    if (is_due(to)) is_front() ? write_progress(peer) : write_pages(peer);
  }
  const std::string_view piece = std::string_view{peer.unsent}.substr(peer.sent, kFullFrame);
  if (frame.empty() && piece.empty()) return;
  peer.sent += piece.size();
  append_values(frame.append(piece), static_cast<uint32_t>(piece.size()));
}

// No page is written over before the front has read it.
void FeedPort::write_pages(Peer& peer) {
  Feed& feed = lead_.feed;
  const RunTime written = feed.written_until();
  RunTime time = peer.told_of;
  while (time < written && peer.unsent.size() < kFullFrame) {
    write_letter(peer.unsent, Kind::kPages, time, [&] {
      for (unsigned worker = 0; worker < feed.workers(); ++worker) {
        if (const Feed::Page& page = feed.page(worker, time); !is_blank(page)) append_page(page, peer.unsent);
      }
    });
    time += Feed::kPageSpan;
  }
  peer.told_of = time;
}

// The front tells the plan of a pair before it tells the feed that it has passed that time.
void FeedPort::write_progress(Peer& peer) {
  const RunTime read = peer.told_of = lead_.feed.read_until();
  write_letter(peer.unsent, Kind::kProgress, read, [&] {
    for (const auto& [time, seen] : lead_.plan.sightings_from(peer.sightings_told)) {
      append_values(peer.unsent, time, seen.pair, seen.bps);
      ++peer.sightings_told;
    }
  });
}

bool FeedPort::receive(HostId from, std::string_view frame) {
  uint32_t size = 0;
  std::string_view end = frame.substr(frame.size() - std::min(frame.size(), sizeof size));
  if (!take_values(end, size) || size > frame.size() - sizeof size) return false;
  const std::string_view own = frame.substr(0, frame.size() - sizeof size - size);
  if (!own.empty() && !background_.receive(from, own)) return false;
  if (size == 0) return true;

  Peer& peer = peers_[index_of(from)];
  const std::lock_guard lock{peer.mutex};
  if (contains(lost_, from)) return true;
  std::string_view left = peer.unread.append(frame.substr(own.size(), size));
  for (std::string_view next = left;; left = next) {
    Length length = 0;
    if (!take_values(next, length) || next.size() < length) break;
    if (!read(from, next.substr(0, length))) return false;
    next.remove_prefix(length);
  }
  peer.unread.erase(0, peer.unread.size() - left.size());
  return true;
}

bool FeedPort::read(HostId from, std::string_view letter) {
  Kind kind{};
  RunTime time{};
  if (!take_values(letter, kind, time)) return false;
  if (!is_front()) return from == front_ && kind == Kind::kProgress && read_progress(time, letter);
  if (kind == Kind::kPages) {
    if (!read_pages(from, time, letter)) return false;
    fed_until_[index_of(from)].raise_to(time + Feed::kPageSpan);
    return true;
  }
  HostId lost{};
  if (kind != Kind::kHole || !take_values(letter, lost) || index_of(lost) >= peers_.size()) return false;
  lead_.holes.open(from, lost, time, lead_.feed.read_until());
  return true;
}

bool FeedPort::read_pages(HostId from, RunTime time, std::string_view pages) {
  Feed& feed = lead_.feed;
  Peer& peer = peers_[index_of(from)];
  if (time != peer.heard_of || time >= feed.horizon()) return false;
  const unsigned writer = lead_.writer_for(from);
  Feed::Page& page = feed.page(writer, time);
  lead_.spares.renew(page, peer.last_copies);
  while (!pages.empty()) {
    if (!take_page(pages, setup_, page)) return false;
  }
  peer.last_copies = page.sizes();
  feed.note_written(writer, peer.heard_of += Feed::kPageSpan);
  return true;
}

bool FeedPort::read_progress(RunTime time, std::string_view sightings) {
  const Network& network = setup_.network;
  HotPlan::Sightings news;
  while (!sightings.empty()) {
    HotPlan::Sighting& one = news.emplace_back();
    auto& [pair, bps] = one.seen;
    if (!take_values(sightings, one.time, pair, bps) || !std::isfinite(bps) ||
        std::max(network.terminal_of(pair.from), network.terminal_of(pair.to)) >= network.endpoints())
      return false;
  }
  if (time > peers_[index_of(front_)].told_of.load()) return false;
  while (!news.empty() && !lead_.plan.try_to_learn(news)) std::this_thread::yield();
  lead_.feed.note_read(time);
  return true;
}

// In place of a lost host, the front reads blank pages, and the others follow their clocks.
void FeedPort::caught_up() {
  background_.caught_up();
  Feed& feed = lead_.feed;
  for (HostSet left = lost_; left != 0; left &= left - 1) {
    const HostId host = lowest_of(left);
    Peer& peer = peers_[index_of(host)];
    const std::lock_guard lock{peer.mutex};
    while (is_front() && read_pages(host, peer.heard_of, {})) {
    }
    if (host != front_) continue;
    const RunTime now = setup_.is_offline() ? kNever : setup_.clock->now();
    feed.note_read(std::min(feed.written_until(), now));
  }
}

void FeedPort::lose(HostId host) {
  Feed& feed = lead_.feed;
  Peer& front = peers_[index_of(front_)];
  if (is_front()) {
    // Its pages stay blank even if the log takes this host down instead.
    lead_.holes.open(host, host, feed.written_until(), feed.read_until());
  } else {
    const std::lock_guard lock{front.mutex};
    write_letter(front.unsent, Kind::kHole, feed.written_until(), [&] { append_values(front.unsent, host); });
  }
  Peer& peer = peers_[index_of(host)];
  const std::lock_guard lock{peer.mutex};
  peer.told_of = kNever;
  lost_ |= only(host);
}

}  // namespace skein
