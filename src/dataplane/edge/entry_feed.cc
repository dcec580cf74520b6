#include "dataplane/edge/entry_feed.hh"

#include <utility>

#include "base/errors.hh"

namespace skein {

EntryFeed::EntryFeed(const std::filesystem::path& file, std::function<bool(const Entry&)> wanted)
    : wanted_(std::move(wanted)) {
  if (file.empty()) return;
  file_.emplace(file);
  file_->read_again({0, file_->size()}, decoder_, kKinds<Ending>, [this](const Record& record) {
    const auto& refused = std::get<Ending>(record);
    refusals_.emplace(refused.entry.id, refused.detail);
  });
  refill();
}

std::optional<Entry> EntryFeed::take_before(RunTime time) {
  if (is_spent() || ready_.front().sent >= time) return std::nullopt;
  const Entry entry = ready_.front();
  ready_.pop_front();
  refill();
  return entry;
}

Detail EntryFeed::refusal_of(PacketId packet) const {
  const auto found = refusals_.find(packet);
  return found == refusals_.end() ? Detail::kNone : found->second;
}

void EntryFeed::refill() {
  while (ready_.empty() && file_ && offset_ < file_->size()) {
    const uint64_t end =
        file_->read({offset_, offset_ + 1}, decoder_, kKinds<Entry>, [this](const Record& record) {
          if (const auto& entry = std::get<Entry>(record); wanted_(entry)) ready_.push_back(entry);
        });
    ensure(end > std::exchange(offset_, end), "recorded entries stay intact");
  }
}

}  // namespace skein
